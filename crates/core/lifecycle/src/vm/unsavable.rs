//! Deciding that a VM cannot be saved for now, so that a client can return to it or choose a rollback.

use std::time::Duration;

use super::{HostView, Process, VmMachine};
use crate::Instant;

/// A VM is unsavable once this many captures in a row were unreadable.
const MAX_UNREADABLE_CAPTURES: u32 = 3;
/// The delay before the next attempt doubles with each further one.
const INITIAL_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

/// The unreadable captures since a snapshot was stored or the VM was assigned to serve.
#[derive(Debug, Default)]
pub(super) struct UnreadableCaptures {
    count: u32,
    /// Until this time the VM is unsavable.
    pub(super) retry_time: Option<Instant>,
}

impl UnreadableCaptures {
    /// A capture that fails before `retry_time` belongs to the same attempt, and restarts its delay.
    pub(super) fn add_capture(&mut self, now: Instant) {
        if self.retry_time.is_none_or(|time| time <= now) {
            self.count = self.count.saturating_add(1);
        }
        self.retry_time = self.count.checked_sub(MAX_UNREADABLE_CAPTURES).map(|exponent| {
            now + (INITIAL_RETRY_DELAY * 2u32.saturating_pow(exponent)).min(MAX_RETRY_DELAY)
        });
    }
}

impl VmMachine {
    /// Returns whether the VM's eviction cannot end.
    pub(super) fn is_unsavable(&self, host: &HostView) -> bool {
        self.unreadable_captures.retry_time.is_some_and(|time| host.now < time)
            && self.is_eviction_accepted()
            && self.process == Process::Alive(super::RunState::Frozen)
    }
}
