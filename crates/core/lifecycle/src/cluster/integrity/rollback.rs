//! Keeping the VM that a rollback gives up until the saved snapshot is known to be intact.
//!
//! That VM can hold the only intact copy of a saved page. So the host that restores its replacement
//! first reads the whole snapshot from the store, and the activation waits for the coordinators' verdict
//! on any report of damage.

use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, Integrity, LeaseId, Refusal, RulesVersion, SavedSnapshot, Session, VmId,
};

impl Session {
    /// After a recovery, a host that is away can have a VM without a record.
    fn may_have_former_vm(&self) -> bool {
        (self.activated.is_some() && !self.extension().last_vm.is_confirmed_lost)
            || self.is_unverified
    }

    /// Returns whether the host of its starting VM must verify the saved snapshot.
    pub(crate) fn is_verified_rollback(&self) -> bool {
        let epoch = self.starting.as_ref().and_then(|vm| vm.rollback_epoch);
        epoch.is_some()
            && epoch == self.extension().integrity.verified_rollback_epoch
            && self.may_have_former_vm()
    }

    /// Returns whether `vm` is being restored, and its host need not verify the saved snapshot.
    pub fn is_starting_without_verification(&self, vm: VmId) -> bool {
        (self.starting.as_ref().is_some_and(|starting| starting.placement.vm == vm)
            && !self.is_verified_rollback())
            || self.get_migration_vms().is_some_and(|vms| vms.destination == vm)
    }

    /// Returns whether its starting VM is restored, and is activated by the verdict on its snapshot.
    pub fn is_rollback_waiting(&self) -> bool {
        let waiting_vm = self.extension().integrity.waiting_vm;
        self.starting.as_ref().is_some_and(|vm| Some(vm.placement.vm) == waiting_vm)
    }
}

impl ClusterState {
    /// Refuses a rollback that gives up a VM while the saved snapshot may be damaged.
    pub(crate) fn check_rollback_target(&self, session: &Session) -> Result<(), Refusal> {
        let may_be_damaged =
            session.saved().is_some_and(|saved| saved.integrity != Integrity::Intact)
                || self.is_template_damage_unexamined(session);
        if session.may_have_former_vm()
            && session.saved.is_some()
            && may_be_damaged
            && self.rules_version >= RulesVersion::Version4
        {
            return Err(Refusal::AwaitingVerification);
        }
        Ok(())
    }
}

impl Transaction<'_> {
    /// Records that the VMs under `lease` are gone with their machine, so that their rollbacks verify nothing.
    pub(crate) fn record_confirmed_loss(&mut self, lease: &LeaseId) {
        if !self.state.has_version5_rules() {
            return;
        }
        self.update_sessions_on_host(&lease.host, |_, session| {
            if session.activated.as_ref().is_some_and(|vm| vm.placement.follows(lease)) {
                session.extension_mut().last_vm.is_confirmed_lost = true;
            }
        });
    }

    /// Makes each host of the rollback that has just started verify the saved snapshot.
    pub(crate) fn require_host_verification(&self, session: &mut Session) {
        if session.may_have_former_vm()
            && session.saved.is_some()
            && self.state.has_version5_rules()
        {
            session.extension_mut().integrity.verified_rollback_epoch =
                session.starting.as_ref().and_then(|vm| vm.rollback_epoch);
        }
    }

    /// Handles a restored VM whose activation [`ClusterState::check_rollback_target`] refuses.
    pub(crate) fn defer_activation(&self, session: &mut Session) {
        let cause = "the saved snapshot may be damaged, so the rollback keeps the former VM";
        if !self.state.has_version5_rules() {
            let vm = self.abandon_starting_vm(session, cause);
            // A retry on a host with corrupt reads would make the snapshot suspect again.
            if let Some(vm) = vm.filter(|vm| !vm.legacy_refusing_hosts.is_empty()) {
                session.extension_mut().placement.legacy.rollback_retry_host =
                    Some(vm.placement.host);
            }
        } else if session.saved().is_some_and(SavedSnapshot::is_corrupt) {
            self.abandon_starting_vm(session, cause);
        } else {
            if session.pending_verification().is_none() {
                session.request_verification(self.index());
            }
            session.extension_mut().integrity.waiting_vm =
                session.starting.as_ref().map(|vm| vm.placement.vm);
        }
    }
}
