//! Admitting guest requests and their responses.

use std::time::Duration;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{HostView, VmMachine};
use crate::{Epoch, Instant};

/// Proof that a guest request was admitted.
#[derive(Debug, PartialEq, Eq)]
pub struct RequestTicket {
    abort_count: u64,
    is_stream: bool,
}

/// A guest request was refused before it reached the VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// The request's token belongs to an earlier binding.
    #[error(
        "the token is for epoch {presented}, but the session is at epoch {current}; call resume"
    )]
    StaleEpoch {
        /// The token's epoch.
        presented: Epoch,
        /// The assignment's epoch.
        current: Epoch,
    },
    /// The VM is frozen, gone or not yet running under that epoch.
    #[error("the VM is not serving this binding; call resume")]
    NotServing,
    /// The VM is frozen for its migration, whose end decides about the request.
    #[error("the VM is moving to another host; call resume")]
    Migrating,
}

impl VmMachine {
    /// Admits a request that carries a token for `epoch`. The request is activity until
    /// [`finish_request`](Self::finish_request).
    pub fn admit_request(
        &mut self,
        epoch: Epoch,
        host: &HostView,
    ) -> Result<RequestTicket, AdmissionError> {
        let current = self.assignment().ok_or(AdmissionError::NotServing)?.epoch;
        if epoch < current && !is_bug_planted("r1_host_accepts_old_token") {
            return Err(AdmissionError::StaleEpoch { presented: epoch, current });
        }
        if self.is_closed_for_migration() {
            return Err(AdmissionError::Migrating);
        }
        if epoch > current || self.is_eviction_accepted() || !self.is_running(host) {
            return Err(AdmissionError::NotServing);
        }
        self.open_request_count += 1;
        self.checkpoints.record_activity(host.now);
        self.last_activity = host.now;
        Ok(RequestTicket { abort_count: self.abort_count, is_stream: false })
    }

    /// Records that a limit on open requests has refused one for `epoch`. If the timeout deletes the session, that
    /// is activity, or else the error tells the client to resume (R42).
    pub fn record_refused_request(
        &mut self,
        epoch: Epoch,
        host: &HostView,
    ) -> Result<(), AdmissionError> {
        if self.assignment().is_some_and(|assignment| assignment.deletes_on_timeout) {
            match self.admit_request(epoch, host) {
                Ok(ticket) => _ = self.finish_request(&ticket, host.now),
                Err(AdmissionError::Migrating) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Records that the response to `ticket` need not end by itself, so that a migration cuts it at once.
    /// Returns whether one was waiting for it.
    pub fn mark_stream(&mut self, ticket: &mut RequestTicket) -> bool {
        if ticket.abort_count == self.abort_count && !std::mem::replace(&mut ticket.is_stream, true)
        {
            self.open_stream_count += 1;
        }
        self.is_closed_for_migration()
    }

    /// Returns whether response data may be sent now. It may not once the lease has expired or a
    /// freeze has begun, so no write is acknowledged after the final capture.
    pub fn may_respond(&self, ticket: &RequestTicket, host: &HostView) -> bool {
        (ticket.abort_count == self.abort_count && self.is_running(host))
            || is_bug_planted("r11_no_check_before_response")
    }

    /// Ends an admitted request. Returns whether an eviction or a migration was waiting for it.
    pub fn finish_request(&mut self, ticket: &RequestTicket, now: Instant) -> bool {
        if ticket.abort_count != self.abort_count {
            return false;
        }
        self.open_request_count -= 1;
        self.open_stream_count -= u32::from(ticket.is_stream);
        self.last_activity = now;
        self.is_eviction_accepted() || self.is_closed_for_migration()
    }

    /// Returns the time since the last activity, or `None` while a request is open.
    pub fn get_idle_time(&self, now: Instant) -> Option<Duration> {
        (self.open_request_count == 0).then(|| now.max(self.last_activity) - self.last_activity)
    }

    pub(super) fn may_evict_early(&self, host: &HostView) -> bool {
        let min_idle_time = self.assignment().and_then(|assignment| assignment.early_idle_time);
        min_idle_time.is_some() && self.get_idle_time(host.now) >= min_idle_time
    }

    pub(super) fn abort_requests(&mut self) {
        if self.open_request_count > 0 {
            record_coverage("open_request_aborted");
            (self.open_request_count, self.open_stream_count) = (0, 0);
            self.abort_count += 1;
        }
    }
}
