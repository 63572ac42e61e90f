//! The work periods that a session had before the measurement.

use rand::Rng;
use rand::seq::SliceRandom;
use sandplane_protocol::guest::ByteRange;

use super::layout::{DeviceLayout, round_randomly};
use super::population::{InitialSession, Population, Stream};
use crate::content::Extent;

/// A work period before the measurement. Its first answer reads the initial working set.
#[derive(Clone, Debug)]
pub struct InitialPeriod {
    /// `false`: it ran on the VM that was created for the session.
    pub is_resume: bool,
    /// What it read after its first answer.
    pub later_reads: Vec<ByteRange>,
    /// What it wrote, in order.
    pub writes: Vec<Extent>,
}

impl Population {
    /// Returns the periods of the session with `index`, oldest first. They depend only on its class
    /// and its version.
    pub fn list_initial_periods(&self, index: u32) -> Vec<InitialPeriod> {
        let InitialSession { layouts, version, resume_count, .. } = self.describe_session(index);
        let working_set = self.get_initial_working_set(index);
        let draw_period = |number: u64| {
            let mut rng = self.create_rng(version as u32, Stream::History, number);
            let is_resume = number > 0;
            let read_set = if is_resume { &working_set[..] } else { &[] };
            InitialPeriod {
                is_resume,
                later_reads: self.draw_first_minute_reads(index, layouts, read_set, &mut rng),
                writes: self.draw_writes(index, layouts, &mut rng),
            }
        };
        let first_number = u64::from(!self.get_class(index).sandbox.has_initial_work);
        (first_number..=resume_count).map(draw_period).collect()
    }

    /// Draws what the first minute after a return reads in addition to `working_set`.
    pub(super) fn draw_first_minute_reads(
        &self,
        index: u32,
        layouts: [DeviceLayout; 2],
        working_set: &[ByteRange],
        rng: &mut impl Rng,
    ) -> Vec<ByteRange> {
        let factor = self.get_class(index).working_set.first_minute_factor.0 - 1.0;
        let page_count = round_randomly(self.scale.count_pages(working_set) as f64 * factor, rng);
        let mut reads = self.draw_reads(index, layouts, page_count, rng);
        reads.shuffle(rng);
        reads
    }
}
