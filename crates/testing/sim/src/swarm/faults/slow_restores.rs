//! Hosts that send heartbeats, but whose restores block or delay their replies.

use std::time::Duration;

use rand::RngExt;
use sandplane_runtime_sim::Bottleneck;

use super::Generator;
use crate::swarm::settings::Draw;
use crate::{Fault, FaultKind};

const SLOW_RESTORE_PROBABILITY: f64 = 0.1;

impl Generator<'_> {
    /// Returns no fault in most runs, and otherwise a stalled host disk or slow links.
    pub(super) fn draw_slow_restores(&mut self, phase: Duration) -> Option<Fault> {
        self.rng.random_bool(SLOW_RESTORE_PROBABILITY).then(|| {
            let kind = match self.rng.random() {
                true => FaultKind::StalledSync(self.draw_host()),
                false => FaultKind::SlowHostLinks(Bottleneck {
                    bandwidth: self.rng.draw_magnitude(1000..=100_000),
                    queue_delay: self.rng.draw_millis(100..=1000),
                }),
            };
            let start = phase.mul_f64(self.rng.random());
            Fault { start, trigger: None, duration: self.rng.draw_millis(1000..=32_000), kind }
        })
    }
}
