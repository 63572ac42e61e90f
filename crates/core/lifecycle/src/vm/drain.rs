//! Deciding when a VM whose drain a return has deferred is ready for its last eviction.

use std::time::Duration;

use super::{HostView, Upload, VmMachine};
use crate::{Assignment, Instant, Intent};

/// A returning client has the VM for at least this long.
const MIN_SERVICE_DURATION: Duration = Duration::from_secs(1);

/// The progress of a deferred drain that waits for its host's report.
#[derive(Debug)]
pub(super) struct DeferredDrain {
    start_time: Instant,
    /// The VM's number of uploads at `start_time`.
    upload_count: u64,
    /// Whether the pre-copy and the read-back of the parent have ended.
    is_transferred: bool,
}

impl VmMachine {
    pub(super) fn follow_deferred_drain(&mut self, assignment: &Assignment, now: Instant) {
        let (start_time, upload_count) = (now, self.upload_count);
        let drain = (self.deferred_drain.take()).unwrap_or(DeferredDrain {
            start_time,
            upload_count,
            is_transferred: false,
        });
        self.deferred_drain = assignment.awaits_drain_readiness.then_some(drain);
        let is_return = matches!(assignment.intent, Intent::Serve { .. }) && assignment.is_drain;
        let is_final = |it: &&Upload| it.is_latest_state && !it.is_from_earlier_eviction_epoch;
        if let Some(upload) = self.upload.as_ref().filter(is_final).filter(|_| is_return) {
            self.ended_read_backs.interrupted_upload.get_or_insert(upload.id);
        }
    }

    /// Notes whether the transfers have ended, given whether the pre-copy `has_converged`.
    ///
    /// Evict calls and checkpoints can keep an upload in flight at all times, so theirs count as rounds.
    pub(super) fn update_deferred_drain(&mut self, has_converged: bool, host: &HostView) {
        let Some(drain) = &self.deferred_drain else { return };
        let round_count = self.upload_count - drain.upload_count;
        // The last upload cannot start before the one in flight ends, so the VM serves until then.
        let is_uploaded = (has_converged && self.upload.is_none())
            || round_count > host.checkpoints.precopy_rounds.into();
        let is_read_back = self.get_read_back_plan().is_none_or(|plan| plan.is_final);
        self.deferred_drain
            .iter_mut()
            .for_each(|it| it.is_transferred |= is_uploaded && is_read_back);
    }

    /// Returns the time from which a deferred drain is ready, once that is known.
    pub(super) fn get_drain_ready_time(&self) -> Option<Instant> {
        let drain = self.deferred_drain.as_ref().filter(|drain| drain.is_transferred)?;
        Some(drain.start_time + MIN_SERVICE_DURATION)
    }
}
