//! The memory for output that one stream of a command has yet to read while another is ahead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const MAX_BACKLOG_BYTES: u64 = 64 << 20;
/// All backlogs together use at most the guest's memory divided by this.
const MEMORY_DIVISOR: u64 = 8;

/// Shared by all commands.
#[derive(Clone)]
pub(super) struct BacklogBudget {
    used_bytes: Arc<AtomicU64>,
    max_bytes: u64,
}

impl BacklogBudget {
    pub(super) fn new(max_bytes: u64) -> Self {
        Self { used_bytes: Arc::default(), max_bytes }
    }

    pub(super) fn from_memory_size() -> Self {
        // SAFETY: `sysconf` has no preconditions.
        let page_count = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) };
        let memory_bytes = u64::try_from(page_count).unwrap_or(0) * super::log_file::PAGE_BYTES;
        Self::new((memory_bytes / MEMORY_DIVISOR).min(MAX_BACKLOG_BYTES))
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) < self.max_bytes
    }

    /// Records that one command's backlog has changed from `previous_bytes` to `current_bytes`.
    pub(super) fn update_usage(&self, previous_bytes: u64, current_bytes: u64) {
        self.used_bytes.fetch_add(current_bytes.wrapping_sub(previous_bytes), Ordering::Relaxed);
    }
}
