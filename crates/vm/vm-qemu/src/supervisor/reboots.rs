//! Whether a guest that has shut down boots again.

use std::io;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::machine::Machine;

/// The VM exits after this many consecutive boots that end or time out before the guest's init answers.
const MAX_FAILED_BOOT_COUNT: u32 = 3;
const BOOT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A capture waits this long for a boot that is blocked by a full disk.
const BLOCKED_BOOT_TIMEOUT: Duration = Duration::from_secs(30);
/// Console lines with these words are those of the guest's init and kernel that explain a stop.
const FAILURE_MARKERS: [&str; 2] = ["Error: ", "Kernel panic"];

pub(super) struct Reboots {
    has_boot_files: bool,
    reboot_count: watch::Sender<u64>,
    failed_boot_count: u32,
    boot_timeout: Duration,
    /// For how long the current boot has executed, and when that was last updated.
    boot_progress: Option<(Duration, Instant)>,
}

impl Reboots {
    pub(super) fn new(
        has_boot_files: bool,
        boot_timeout: Duration,
        reboot_count: watch::Sender<u64>,
    ) -> Self {
        Self {
            has_boot_files,
            reboot_count,
            failed_boot_count: 0,
            boot_timeout,
            boot_progress: None,
        }
    }

    /// Records that the guest was booting at `now`, and waited for nothing on the host. This counts
    /// for at most `poll_interval`, because a longer gap means that it was stopped or blocked.
    pub(super) fn record_boot_poll(&mut self, now: Instant, poll_interval: Duration) {
        let (duration, polled_at) = self.boot_progress.unwrap_or((Duration::ZERO, now));
        self.boot_progress = Some((duration + (now - polled_at).min(poll_interval), now));
    }

    /// Returns whether a capture that began at `start_time` should save the disk without waiting for
    /// the boot, whose space only an eviction may free. It must not if a boot from that disk has failed.
    pub(super) fn is_boot_blocked(&self, start_time: Instant, now: Instant) -> bool {
        let progress_time = self.boot_progress.map_or(start_time, |(_, it)| it.max(start_time));
        self.failed_boot_count == 0 && now - progress_time >= BLOCKED_BOOT_TIMEOUT
    }

    /// Returns whether a guest that had booted has shut down in this VM. Otherwise a guest that is
    /// booting came from a snapshot that was also booting.
    pub(super) fn has_rebooted(&self) -> bool {
        *self.reboot_count.borrow() > 0
    }

    pub(super) fn has_boot_timed_out(&self) -> bool {
        self.boot_progress.is_some_and(|(duration, _)| duration >= self.boot_timeout)
    }

    /// Records that the guest of `machine` has shut down. Fails if it does not boot again.
    pub(super) async fn record_shutdown(&mut self, machine: Machine) -> io::Result<()> {
        let (was_booting, has_timed_out) = (machine.is_booting(), self.has_boot_timed_out());
        self.boot_progress = None;
        let console = machine.terminate().await;
        let is_failure = |line: &&str| FAILURE_MARKERS.iter().any(|it| line.contains(it));
        let details: String =
            console.lines().filter(is_failure).flat_map(|it| ["; ", it]).collect();
        if !self.has_boot_files {
            return Err(io::Error::other(format!(
                "the guest rebooted, powered off, halted or panicked, and cannot boot again because \
                 its template has no boot files; a template that this release builds has them{details}"
            )));
        }
        if was_booting {
            return self.record_failed_boot(&match has_timed_out {
                true => format!("its init did not answer in {:?}{details}", self.boot_timeout),
                false => format!("it stopped before its init answered{details}"),
            });
        }
        self.failed_boot_count = 0;
        self.reboot_count.send_modify(|count| *count += 1);
        Ok(())
    }

    /// Fails if no attempt is left.
    pub(super) fn record_failed_boot(&mut self, cause: &str) -> io::Result<()> {
        self.failed_boot_count += 1;
        match self.failed_boot_count {
            ..MAX_FAILED_BOOT_COUNT => Ok(()),
            count => {
                Err(io::Error::other(format!("the guest failed to boot {count} times: {cause}")))
            }
        }
    }

    /// Returns how long to wait before the next boot.
    pub(super) fn get_boot_delay(&self) -> Duration {
        BOOT_RETRY_DELAY * self.failed_boot_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_polls_does_not_count_towards_the_boot_timeout() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut reboots = Reboots::new(true, 3 * second, watch::Sender::new(0));
        for (seconds, expected) in [(0, false), (1, false), (1, false), (9000, false), (9001, true)]
        {
            reboots.record_boot_poll(start + seconds * second, second);
            assert_eq!(reboots.has_boot_timed_out(), expected, "after {seconds} s");
        }
    }

    #[test]
    fn only_a_boot_without_progress_and_without_a_failure_is_blocked() {
        let start = Instant::now();
        let [first, second] = [1, 2].map(|count| start + count * BLOCKED_BOOT_TIMEOUT);
        let mut reboots = Reboots::new(true, Duration::MAX, watch::Sender::new(0));
        assert!(reboots.is_boot_blocked(start, first));
        reboots.record_boot_poll(first, Duration::ZERO);
        assert!(!reboots.is_boot_blocked(start, first) && reboots.is_boot_blocked(start, second));
        assert!(!reboots.is_boot_blocked(second, second));
        reboots.record_failed_boot("a panic").unwrap();
        assert!(!reboots.is_boot_blocked(start, second));
    }
}
