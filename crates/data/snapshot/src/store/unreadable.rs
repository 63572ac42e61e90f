//! Separating an object that cannot be read from a store that is down or congested.
//!
//! A store that detects bit rot cuts the response or answers 503, and a host can corrupt each response
//! differently. Neither gives a verdict on the object, but no snapshot may rely on it.

use std::time::Duration;

use sandplane_runtime::Instant;

use super::requests::Operation;

/// Number of consecutive failures after each of which the store must supply the cluster's marker.
const REQUIRED_MARKER_READS: u32 = 5;
/// Failures count once they have lasted for `stall_timeout` divided by this.
const FAILURE_TIMEOUT_DIVISOR: u32 = 3;
/// A congested store throttles some prefixes only, so a 503 counts after this many `stall_timeout`s.
const THROTTLING_TIMEOUT_FACTOR: u32 = 4;

/// The consecutive failed reads of one byte range.
#[derive(Default)]
pub(crate) struct FailedReads {
    /// Time of the first one since the marker was last unreadable.
    start_time: Option<Instant>,
    marker_read_count: u32,
}

impl FailedReads {
    /// Records a failed read of the object `key`, and returns whether the range is unreadable although
    /// the store answers. The failures of an object that was recently found unreadable count at once.
    pub(crate) async fn record_failure(
        &mut self,
        operation: &Operation<'_>,
        key: &str,
        is_throttled: bool,
    ) -> bool {
        if !operation.rejects_unreadable_objects {
            return false;
        }
        let unreadable_objects = &operation.engine.unreadable_objects;
        let (now, stall_timeout) =
            (operation.engine.runtime.now(), operation.engine.config.stall_timeout);
        let throttling_timeout = stall_timeout.saturating_mul(THROTTLING_TIMEOUT_FACTOR);
        let elapsed = now - Instant::default();
        let verdict_time = unreadable_objects.get_number(key).map(Duration::from_millis);
        let timeout = match is_throttled {
            _ if verdict_time.is_some_and(|it| elapsed.saturating_sub(it) < throttling_timeout) => {
                Duration::ZERO
            }
            true => throttling_timeout,
            false => stall_timeout / FAILURE_TIMEOUT_DIVISOR,
        };
        if now - *self.start_time.get_or_insert(now) < timeout {
            self.marker_read_count = 0;
        } else if operation.probe_marker().await == Ok(true) {
            self.marker_read_count += 1;
        } else {
            *self = Self::default();
        }
        let is_unreadable = self.marker_read_count >= REQUIRED_MARKER_READS;
        if is_unreadable {
            unreadable_objects.add_object(key, elapsed.as_millis() as u64);
        }
        is_unreadable
    }
}
