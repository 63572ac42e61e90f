//! Recovering a migration's destination that has received its last round, but has never run.
//!
//! If the migration completed, that VM is the only copy of its source's unsaved writes. If it was aborted,
//! the source has later writes, although its id is lower. So the VM ranks just below its source: it is
//! adopted *unconfirmed*, and is not saved, since its snapshot would supersede the source. Only the
//! source's absence or a client's consent confirms it.

use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::cluster::session::{Contact, Placement};
use crate::cluster::transaction::Transaction;
use crate::{Handover, Host, Session, SnapshotId, VmId};

impl Handover {
    pub(super) fn get_source_vm(&self) -> VmId {
        self.last_capture.vm
    }

    /// Returns whether `capture` is later than the state that `destination` has received.
    pub(super) fn is_superseded_by(&self, destination: VmId, capture: SnapshotId) -> bool {
        // The ids between the two belong to earlier destinations of the same source.
        capture.vm > destination
            || (capture.vm == self.get_source_vm() && capture > self.last_capture)
    }
}

impl Session {
    /// Returns the activated VM and its handover, if that VM is an unconfirmed destination.
    pub(crate) fn get_unconfirmed_destination(&self) -> Option<(VmId, &Handover)> {
        let (vm, handover) = self.extension().recovery.unconfirmed_destination.as_deref()?;
        (self.activated.as_ref()?.placement.vm == *vm).then_some((*vm, handover))
    }

    /// Makes an unconfirmed destination an ordinary adopted VM, which is saved.
    pub(crate) fn confirm_destination(&mut self) {
        if let Some((vm, _)) = self.get_unconfirmed_destination() {
            let fields = &mut self.extension_mut().recovery;
            (fields.unconfirmed_destination, fields.adopted_vm) = (None, Some(vm));
        }
    }
}

impl Transaction<'_> {
    /// Confirms an unconfirmed destination once its source's host has shown all of its VMs.
    pub(crate) fn confirm_destination_without_source(&self, session: &mut Session) {
        let Some((_, handover)) = session.get_unconfirmed_destination() else { return };
        if self.state.get_host(&handover.source_host).is_some_and(Host::has_only_assigned_vms)
            || is_bug_planted("r34_recovery_saves_aborted_destination")
        {
            record_coverage("destination_outlived_source");
            session.confirm_destination();
        }
    }

    /// Returns whether the activated VM is the source of `destination`, and may exist. The destination then
    /// stays frozen, and its host reports it again.
    pub(super) fn wait_for_source(
        &self,
        session: &mut Session,
        destination: &Placement,
        handover: &Handover,
    ) -> bool {
        let activated = session.activated.as_deref();
        let Some(source) = activated.filter(|vm| vm.placement.vm == handover.get_source_vm())
        else {
            return false;
        };
        // After an abandoned timeline, the record can name a source that has been destroyed.
        let host = &self.state.hosts[&source.placement.host];
        let is_leased = source.contact == Contact::Leased;
        if session.extension().last_vm.absent_in == Some(host.incarnation) {
            return false;
        }
        if !is_leased && self.state.is_incarnation_before_restore(host.incarnation) {
            // It is not retired. The host's next agent gets no assignment for it, and so reports it.
            session.activated = None;
            return false;
        }
        if is_leased && self.state.is_incarnation_before_restore(source.placement.incarnation) {
            session.await_vm(destination.clone());
        } else {
            session.stop_awaiting_vm(destination);
        }
        true
    }
}
