//! Offering a rollback for a VM whose host cannot read its unsaved pages.
//!
//! The VM is kept like that of a lost host, until a client accepts the rollback. A resume that does
//! not accept it returns to the VM, and its host reports it as present for each new attempt to save it.
//! A session without a snapshot to roll back to is dead meanwhile, and any resume returns to its VM.

use sandplane_testpoint::record_coverage;

use super::session::{Contact, Eviction};
use super::transaction::Transaction;
use super::{Integrity, LeaseState, Refusal, ResumeFence, ResumeOptions, Session};

impl Session {
    /// Returns whether it is idle or dead although its host holds its VM, because that VM cannot be saved.
    pub fn is_vm_unsavable(&self) -> bool {
        let unsavable_vm = self.extension().version4.unsavable_vm;
        self.activated.as_ref().is_some_and(|vm| Some(vm.placement.vm) == unsavable_vm)
    }

    /// Gives up the eviction of the leased VM, which is frozen for it. It waits while a rollback
    /// could replace that VM with a damaged snapshot.
    fn mark_vm_unsavable(&mut self) {
        let is_rollback_unsafe = self.is_unverified
            || self.saved().is_some_and(|it| !it.is_corrupt() && it.integrity != Integrity::Intact);
        let Some(vm) = self.activated.as_mut().filter(|_| !is_rollback_unsafe) else { return };
        if vm.eviction.is_some_and(|eviction| eviction != Eviction::Exit) {
            record_coverage("unsavable_vm_kept");
            vm.contact = Contact::Lost;
            let id = vm.placement.vm;
            self.extension_mut().version4.unsavable_vm = Some(id);
        }
    }

    pub(super) fn clear_unsavable_vm(&mut self) {
        if self.is_vm_unsavable() {
            self.extension_mut().version4.unsavable_vm = None;
        }
    }
}

impl Transaction<'_> {
    /// Applies a host's report that it cannot save the VM of `session`. A snapshot that may need pages
    /// of a damaged template is verified first, and the host repeats the report meanwhile.
    pub(super) fn record_unsavable_vm(&self, session: &mut Session) {
        if session.saved().is_some_and(|it| it.integrity == Integrity::Intact)
            && session.extension().last_vm.is_template_suspect
            && self.state.get_template_damage_index(session)
                > Some(session.extension().verified_index)
        {
            session.request_verification(self.index());
        }
        session.mark_vm_unsavable();
    }

    /// Makes `session` active on its unsavable VM, unless `options` accept a possible rollback or that
    /// VM's agent has no lease. Returns whether it did.
    pub(super) fn return_to_unsavable_vm(
        &self,
        session: &mut Session,
        options: &ResumeOptions,
        fence: Option<ResumeFence>,
    ) -> Result<bool, Refusal> {
        let is_return = session.is_vm_unsavable()
            && !(options.allow_rollback && session.is_rollback_required())
            && !session.is_unverified
            && session.starting.is_none();
        let Some(vm) = session.activated.as_ref().filter(|_| is_return) else { return Ok(false) };
        let host = &self.state.hosts[&vm.placement.host];
        if host.incarnation != vm.placement.incarnation || host.lease().state >= LeaseState::Expired
        {
            return Ok(false);
        }
        options.epoch.map_or(Ok(()), |epoch| session.check_epoch(epoch))?;
        if fence.is_some_and(|fence| fence.eviction_count < session.attempt) {
            return Err(Refusal::LaterEviction(session.attempt));
        }
        session.clear_unsavable_vm();
        session.clear_deferred_drain();
        if host.is_draining() {
            session.defer_drain();
        }
        session.epoch = session.epoch.next();
        if let Some(vm) = &mut session.activated {
            (vm.contact, vm.eviction, vm.resume_index) = (Contact::Leased, None, self.index());
        }
        Ok(true)
    }
}
