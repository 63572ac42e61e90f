//! Copies of resumes that arrive after their session was evicted or has lost its VM.

use std::time::Duration;

use rand::RngExt;

use super::Generator;
use crate::swarm::settings::Draw;
use crate::{Fault, FaultKind, MessageFault};

const LATE_RESUME_PROBABILITY: f64 = 0.15;

impl Generator<'_> {
    /// Returns no faults in most runs. In the others every resume arrives twice, and VMs crash
    /// about once between a request and its copy.
    pub(super) fn draw_late_resumes(&mut self, phase: Duration) -> Vec<Fault> {
        if !self.rng.random_bool(LATE_RESUME_PROBABILITY) {
            return Vec::new();
        }
        let delay = self.rng.draw_millis(1000..=6000);
        let kind = FaultKind::Messages("/resume".to_owned(), MessageFault::DuplicateRequest(delay));
        let mut faults =
            vec![Fault { start: Duration::ZERO, trigger: None, duration: phase, kind }];
        for start in (1..).map(|index| delay * index).take_while(|&start| start < phase) {
            let kind = FaultKind::VmCrash(self.draw_host_number());
            faults.push(Fault { start, trigger: None, duration: delay / 4, kind });
        }
        faults
    }
}
