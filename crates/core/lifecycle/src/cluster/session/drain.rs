//! Returning to a VM on a draining host, without keeping the drain from ending.
//!
//! A return defers the VM's eviction. The VM serves while its host uploads and reads back most of its
//! data. The host then reports it as ready, and no return cancels the eviction that follows.

use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

use super::Eviction;
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Epoch, HostId, Session, SessionState};

/// A drain's eviction that a return has interrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeferredDrain {
    /// The epoch of the first interrupted eviction.
    pub(crate) epoch: Epoch,
    /// Whether the host has reported that little is left to transfer.
    pub(crate) is_ready: bool,
}

impl Session {
    /// Returns whether a return has interrupted the drain of its VM.
    pub fn has_deferred_drain(&self) -> bool {
        self.extension().deferred_drain.is_some()
    }

    /// Returns whether its deferred drain has reached the eviction that no return cancels.
    pub(crate) fn is_drain_ready(&self) -> bool {
        self.extension().deferred_drain.is_some_and(|drain| drain.is_ready)
    }

    /// Records that a return interrupts the eviction of the current epoch.
    pub(crate) fn defer_drain(&mut self) {
        record_coverage("drain_deferred");
        let drain = DeferredDrain { epoch: self.epoch, is_ready: false };
        self.extension_mut().deferred_drain.get_or_insert(drain);
    }

    /// Starts the eviction that ends a deferred drain.
    pub(crate) fn continue_drain(&mut self) {
        if self.has_deferred_drain() && !is_bug_planted("r27_deferred_drain_never_continues") {
            self.extension_mut().deferred_drain.iter_mut().for_each(|it| it.is_ready = true);
            self.start_eviction(Eviction::Drain);
        }
    }

    pub(crate) fn clear_deferred_drain(&mut self) {
        if self.has_deferred_drain() {
            self.extension_mut().deferred_drain = None;
        }
    }
}

impl ClusterState {
    /// Returns whether `session` is being evicted from a draining host.
    pub fn is_being_drained(&self, session: &Session) -> bool {
        let host = session.host().and_then(|host| self.get_host(host));
        session.state() == SessionState::Evicting && host.is_some_and(|host| host.is_draining())
    }

    /// Returns whether a resume of `session` must wait for its eviction: its VM has exited, its host is
    /// shutting down, or its drain is in the last phase.
    pub fn is_eviction_irrevocable(&self, session: &Session) -> bool {
        let host = session.host().and_then(|host| self.get_host(host));
        let is_deferrable = self.rules_version >= crate::RulesVersion::Version4
            && host.and_then(|it| it.get_inventory()).is_none_or(|it| !it.is_shutting_down)
            && !session.is_drain_ready();
        (session.state() == SessionState::Evicting && session.is_vm_exiting())
            || (self.is_being_drained(session) && !is_deferrable)
    }
}

impl Transaction<'_> {
    /// Lets the VMs that serve on an undrained host stay there.
    pub(crate) fn cancel_deferred_drains(&mut self, id: &HostId) {
        self.update_sessions_on_host(id, |_, session| {
            if session.activated.as_ref().is_some_and(|vm| vm.placement.host == *id) {
                session.clear_deferred_drain();
            }
        });
    }
}
