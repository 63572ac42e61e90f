//! Where a local cluster keeps its files, and the description of its machine in the report.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::Serialize;

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";

/// Returns `$TMPDIR` if it is set. Otherwise returns the shared memory directory if that has more
/// free space than the default, because nodes that share a disk wait for each other's write-back.
pub(super) fn choose_temporary_directory() -> PathBuf {
    let get_free_bytes = |path: &Path| {
        rustix::fs::statvfs(path).map_or(0, |stats| stats.f_bavail.saturating_mul(stats.f_frsize))
    };
    let (default, shared) = (std::env::temp_dir(), PathBuf::from(SHARED_MEMORY_DIRECTORY));
    let is_shared_better =
        std::env::var_os("TMPDIR").is_none() && get_free_bytes(&shared) > get_free_bytes(&default);
    if is_shared_better { shared } else { default }
}

/// What a figure from a local cluster depends on besides the workload.
#[derive(Debug, Serialize)]
pub(super) struct Machine {
    kernel: String,
    core_count: usize,
    has_files_in_memory: bool,
}

impl Machine {
    /// Describes this machine, with the cluster's files in `directory`.
    pub(super) fn describe(directory: &Path) -> Self {
        let kernel = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
        Self {
            kernel: kernel.trim().to_owned(),
            core_count: std::thread::available_parallelism().map_or(1, usize::from),
            has_files_in_memory: rustix::fs::statfs(directory)
                .is_ok_and(|stats| stats.f_type == libc::TMPFS_MAGIC),
        }
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let medium = if self.has_files_in_memory { "tmpfs" } else { "one disk" };
        write!(formatter, "{} cores, Linux {}, files on {medium}", self.core_count, self.kernel)
    }
}
