//! Offering a rollback for a VM whose host cannot read its unsaved pages.
//!
//! The VM is kept like that of a lost host, until a client accepts the rollback. A resume that does
//! not accept it returns to the VM, and its host reports it as present for each new attempt to save it.
//! A session without a snapshot to roll back to is dead meanwhile, and any resume returns to its VM.
//!
//! The VM can hold the only intact copy of saved pages, so a rollback is offered only after a
//! verification of the snapshot. After a restore from a backup, the first acceptance returns to the VM.

use sandplane_testpoint::record_coverage;

use crate::cluster::session::{Contact, Eviction};
use crate::cluster::transaction::Transaction;
use crate::{ClusterState, Integrity, LeaseState, LogIndex, ResumeOptions, Session, SnapshotId};

impl Session {
    /// Returns whether it is idle or dead although its host holds its VM, because that VM cannot be saved.
    pub fn is_vm_unsavable(&self) -> bool {
        let unsavable_vm = self.extension().integrity.unsavable_vm;
        self.activated.as_ref().is_some_and(|vm| Some(vm.placement.vm) == unsavable_vm)
    }

    /// Returns whether a resume with `options` would replace its unsavable VM with the saved snapshot.
    pub fn would_discard_unsavable_vm(&self, options: &ResumeOptions) -> bool {
        self.is_vm_unsavable()
            && options.allow_rollback
            && self.is_rollback_required()
            && !self.is_unverified
    }

    /// Returns whether its VM was reported as unsavable since the latest resume and the latest save.
    pub fn has_unsavable_report(&self) -> bool {
        let verification = self.extension().integrity.unsavable_verification;
        verification.is_some() && verification == self.get_unsavable_verification()
    }

    fn get_unsavable_verification(&self) -> Option<(LogIndex, SnapshotId)> {
        self.activated.as_ref().map(|vm| vm.resume_index).zip(self.saved_id())
    }

    /// Gives up the eviction of the leased VM, which is frozen for it. It waits while a rollback
    /// could replace that VM with a damaged snapshot.
    fn mark_vm_unsavable(&mut self) {
        let is_rollback_unsafe =
            self.saved().is_some_and(|it| !it.is_corrupt() && it.integrity != Integrity::Intact);
        let Some(vm) = self.activated.as_mut().filter(|_| !is_rollback_unsafe) else { return };
        if vm.eviction.is_some_and(|eviction| eviction != Eviction::Exit) {
            record_coverage("unsavable_vm_kept");
            vm.contact = Contact::Lost;
            let id = vm.placement.vm;
            self.extension_mut().integrity.unsavable_vm = Some(id);
        }
    }

    pub(crate) fn clear_unsavable_vm(&mut self) {
        if self.is_vm_unsavable() {
            self.extension_mut().integrity.unsavable_vm = None;
        }
    }
}

impl ClusterState {
    /// Returns whether the lease that the activated VM of `session` follows is lost.
    pub(crate) fn is_activated_vm_lost(&self, session: &Session) -> bool {
        session.activated.as_ref().is_some_and(|vm| {
            let lease = self.hosts[&vm.placement.host].get_lease(vm.placement.incarnation);
            lease.is_none_or(|lease| lease.state == LeaseState::Lost)
        })
    }
}

impl Transaction<'_> {
    /// Applies a host's report that it cannot save the VM of `session`. The saved snapshot is verified
    /// first, and again after a later report about its template. The host repeats the report meanwhile.
    pub(crate) fn record_unsavable_vm(&self, session: &mut Session) {
        let is_template_unexamined = self.state.is_template_damage_unexamined(session);
        if session.saved().is_some_and(|it| it.integrity == Integrity::Intact)
            && (is_template_unexamined || !session.has_unsavable_report())
        {
            session.request_verification(self.index());
        }
        session.extension_mut().integrity.unsavable_verification =
            session.get_unsavable_verification();
        session.mark_vm_unsavable();
    }

    /// Makes `session` active on its unsavable VM.
    pub(crate) fn return_to_unsavable_vm(&self, session: &mut Session) {
        let is_draining = (session.activated.as_ref())
            .is_some_and(|vm| self.state.hosts[&vm.placement.host].is_draining());
        session.clear_unsavable_vm();
        session.clear_deferred_drain();
        if is_draining {
            session.defer_drain();
        }
        session.epoch = session.epoch.next();
        if let Some(vm) = &mut session.activated {
            (vm.contact, vm.eviction, vm.resume_index) = (Contact::Leased, None, self.index());
        }
    }
}
