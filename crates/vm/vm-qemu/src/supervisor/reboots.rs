//! Whether a guest that has shut down boots again.

use std::io;
use std::time::Duration;

use tokio::sync::watch;

use crate::machine::Machine;

/// The VM exits after this many consecutive boots that end before the guest's init answers.
const MAX_FAILED_BOOT_COUNT: u32 = 3;
const BOOT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Console lines with these words are those of the guest's init and kernel that explain a stop.
const FAILURE_MARKERS: [&str; 2] = ["Error: ", "Kernel panic"];

pub(super) struct Reboots {
    has_boot_files: bool,
    reboot_count: watch::Sender<u64>,
    failed_boot_count: u32,
}

impl Reboots {
    pub(super) fn new(has_boot_files: bool, reboot_count: watch::Sender<u64>) -> Self {
        Self { has_boot_files, reboot_count, failed_boot_count: 0 }
    }

    /// Records that the guest of `machine` has shut down. Fails if it does not boot again.
    pub(super) async fn record_shutdown(&mut self, machine: Machine) -> io::Result<()> {
        let was_booting = machine.is_booting();
        let console = machine.terminate().await;
        let is_failure = |line: &&str| FAILURE_MARKERS.iter().any(|it| line.contains(it));
        let details: String =
            console.lines().filter(is_failure).flat_map(|it| ["; ", it]).collect();
        if !self.has_boot_files {
            return Err(io::Error::other(format!(
                "the guest rebooted, powered off or panicked, and cannot boot again because its \
                 template has no boot files; a template that this release builds has them{details}"
            )));
        }
        if was_booting {
            return self
                .record_failed_boot(&format!("it stopped before its init answered{details}"));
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
