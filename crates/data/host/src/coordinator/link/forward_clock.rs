//! A clock that can step, without its backward steps.

/// Compares each reading with `CLOCK_BOOTTIME`. Two steps between the same readings count as their sum.
#[derive(Default)]
pub(super) struct ForwardClock {
    /// The difference from `CLOCK_BOOTTIME` at the latest reading.
    offset_millis: Option<i64>,
    /// The sum of the backward steps.
    correction_millis: i64,
}

impl ForwardClock {
    /// Returns `clock_millis` plus all backward steps so far. A decrease of the offset by up to
    /// `tolerance_millis` is the inaccuracy of a reading, whose sum would grow with their number.
    pub(super) fn correct_reading(
        &mut self,
        clock_millis: i64,
        boot_time: sandplane_lifecycle::Instant,
        tolerance_millis: i64,
    ) -> i64 {
        let offset_millis = clock_millis.saturating_sub_unsigned(boot_time.as_nanos() / 1_000_000);
        let previous_millis = self.offset_millis.replace(offset_millis).unwrap_or(offset_millis);
        let step_millis = previous_millis.saturating_sub(offset_millis);
        if step_millis > tolerance_millis {
            self.correction_millis = self.correction_millis.saturating_add(step_millis);
        }
        clock_millis.saturating_add(self.correction_millis)
    }
}
