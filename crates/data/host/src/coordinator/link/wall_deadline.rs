//! The lease on the other clocks.
//!
//! A hypervisor can stop `CLOCK_BOOTTIME` while it pauses the machine. The pause then shows only as
//! a forward step of the wall clock or of the RTC. Any other step looks the same, so a step ends no
//! lease and freezes no VM: guest traffic only waits for the next grant, which brings the current
//! assignments. A backward step is left out, because it would cancel a pause.

use std::sync::atomic::Ordering;
use std::time::Duration;

use sandplane_testpoint::is_bug_planted;

use super::CoordinatorLink;
use super::forward_clock::ForwardClock;

const HARDWARE_CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const WALL_TOLERANCE_MILLIS: i64 = 100;
/// The clock's resolution, plus the time that a read may take.
const HARDWARE_TOLERANCE_MILLIS: i64 = 1000 + HARDWARE_CLOCK_TIMEOUT.as_millis() as i64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Guest traffic waits for a grant for this many stall timeouts, so that it outlasts a lost heartbeat.
const MAX_WAIT_FACTOR: u32 = 3;

/// The readings of the clocks that can step, when a heartbeat was sent.
pub(super) struct WallTimes {
    wall_millis: i64,
    hardware_seconds: Option<u64>,
}

/// The latest grant on the hardware clock.
#[derive(Default)]
pub(super) struct HardwareDeadline {
    deadline_seconds: Option<u64>,
    latest_seconds: Option<u64>,
    clock: ForwardClock,
}

impl CoordinatorLink {
    fn read_wall_millis(&self) -> i64 {
        // The lock keeps the readings in order.
        let mut clock = self.wall_clock.lock();
        let wall_millis = self.runtime.wall_time().as_millisecond();
        clock.correct_reading(wall_millis, self.runtime.now(), WALL_TOLERANCE_MILLIS)
    }

    /// Reads the hardware clock, if there is one, for [`Self::has_wall_deadline_passed`].
    pub(crate) async fn sample_hardware_clock(&self) -> Option<u64> {
        let read = self.runtime.read_hardware_clock()?;
        let seconds = self.runtime.timeout(HARDWARE_CLOCK_TIMEOUT, read).await.ok()??;
        let (mut hardware, now) = (self.hardware_deadline.lock(), self.runtime.now());
        let millis = i64::try_from(seconds.checked_mul(1000)?).ok()?;
        let millis = hardware.clock.correct_reading(millis, now, HARDWARE_TOLERANCE_MILLIS);
        hardware.latest_seconds = Some(millis.unsigned_abs() / 1000);
        hardware.latest_seconds
    }

    pub(super) async fn read_wall_times(&self) -> WallTimes {
        let wall_millis = self.read_wall_millis();
        WallTimes { wall_millis, hardware_seconds: self.sample_hardware_clock().await }
    }

    /// Records an applied grant of `duration`, whose heartbeat was sent at `sent_at`.
    pub(super) fn set_wall_deadline(&self, sent_at: WallTimes, duration: Duration) {
        let deadline = sent_at.wall_millis.saturating_add_unsigned(duration.as_millis() as u64);
        self.wall_deadline_millis.store(deadline, Ordering::Release);
        // The clock counts whole seconds, and must not end a lease early.
        let duration_seconds = duration.as_millis().div_ceil(1000) as u64 + 1;
        self.hardware_deadline.lock().deadline_seconds =
            sent_at.hardware_seconds.map(|seconds| seconds.saturating_add(duration_seconds));
    }

    /// Returns whether the latest grant has ended according to the wall clock, or to the latest
    /// sample of the hardware clock.
    pub(crate) fn has_wall_deadline_passed(&self) -> bool {
        let HardwareDeadline { deadline_seconds, latest_seconds, .. } =
            *self.hardware_deadline.lock();
        (self.read_wall_millis() >= self.wall_deadline_millis.load(Ordering::Acquire)
            || (deadline_seconds.is_some() && latest_seconds >= deadline_seconds))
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
