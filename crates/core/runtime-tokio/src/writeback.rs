//! Whether the kernel is close to throttling the processes that write files.

use std::time::Duration;

use parking_lot::Mutex;
use sandplane_runtime::Instant;

use crate::read_boot_clock;

/// The kernel's counters are read at most this often.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// The time and the result of the latest sample.
static LATEST_SAMPLE: Mutex<Option<(Instant, bool)>> = Mutex::new(None);

/// Returns whether the unwritten pages exceed the threshold at which background writeback starts.
/// The kernel makes every writer sleep from halfway between that threshold and its limit.
pub(crate) fn is_writeback_congested() -> bool {
    let (now, mut sample) = (read_boot_clock(), LATEST_SAMPLE.lock());
    if sample.is_none_or(|(time, _)| now - time >= SAMPLE_INTERVAL) {
        let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
        *sample = Some((now, exceeds_threshold(&counters) == Some(true)));
    }
    sample.is_some_and(|(_, is_congested)| is_congested)
}

fn exceeds_threshold(counters: &str) -> Option<bool> {
    let get_counter = |name| {
        let mut rows = counters.lines().filter_map(|line| line.split_once(' '));
        rows.find(|(key, _)| *key == name)?.1.parse::<u64>().ok()
    };
    let unwritten_count = get_counter("nr_dirty")? + get_counter("nr_writeback")?;
    Some(unwritten_count > get_counter("nr_dirty_background_threshold")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dirty_pages_and_pages_in_writeback_count_against_the_background_threshold() {
        let format_counters = |dirty_count| {
            format!(
                "nr_dirty_threshold 200\nnr_dirty {dirty_count}\nnr_writeback_temp 9\n\
                 nr_writeback 40\nnr_dirty_background_threshold 100\n"
            )
        };
        assert_eq!(exceeds_threshold(&format_counters(60)), Some(false));
        assert_eq!(exceeds_threshold(&format_counters(61)), Some(true));
        let counters = std::fs::read_to_string("/proc/vmstat").expect("Linux has /proc/vmstat");
        assert!(exceeds_threshold(&counters).is_some(), "a counter is missing");
    }
}
