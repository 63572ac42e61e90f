//! The lease on a second clock.
//!
//! A hypervisor can stop `CLOCK_BOOTTIME` while it pauses the machine. The pause then shows only as
//! a forward step of the wall clock. Any other step looks the same, so a step ends no lease and
//! freezes no VM: guest traffic only waits for the next grant, which brings the current assignments.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use super::CoordinatorLink;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Guest traffic waits for a grant for this many stall timeouts, so that it outlasts a lost heartbeat.
const MAX_WAIT_FACTOR: u32 = 3;

impl CoordinatorLink {
    pub(super) fn read_wall_millis(&self) -> i64 {
        self.runtime.wall_time().as_millisecond()
    }

    /// Records an applied grant of `duration`, whose heartbeat was sent at `sent_at_millis`.
    pub(super) fn set_wall_deadline(&self, sent_at_millis: i64, duration: Duration) {
        let deadline = sent_at_millis.saturating_add_unsigned(duration.as_millis() as u64);
        self.wall_deadline_millis.store(deadline, Ordering::Release);
    }

    /// Returns whether the latest grant has ended according to the wall clock.
    pub(crate) fn has_wall_deadline_passed(&self) -> bool {
        self.read_wall_millis() >= self.wall_deadline_millis.load(Ordering::Acquire)
            && !is_bug_planted("r10_lease_ignores_wall_clock")
    }

    /// Waits until a grant has moved the wall deadline, for at most a few heartbeats.
    pub(crate) async fn wait_for_wall_deadline_renewal(&self) {
        let timeout = self.state.lock().get_stall_timeout() * MAX_WAIT_FACTOR;
        let deadline = self.runtime.now() + timeout;
        while self.has_wall_deadline_passed() && self.runtime.now() < deadline {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
