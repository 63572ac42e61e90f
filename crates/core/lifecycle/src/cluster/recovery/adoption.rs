//! Deciding on the VMs that hosts have without an assignment.

use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use crate::cluster::session::{Contact, Eviction, Placement};
use crate::cluster::transaction::Transaction;
use crate::{
    ClusterState, DeadReason, Handover, Host, Integrity, LeaseState, LogIndex, Refusal,
    RulesVersion, SavedSnapshot, Session, SessionSpec, SnapshotId, SnapshotRef, VmContents,
    VmOrigin, VmSize,
};

impl Transaction<'_> {
    /// Decides on a VM that is not in its session's record.
    pub(crate) fn handle_unassigned_vm(
        &mut self,
        session: &mut Session,
        reporter: Placement,
        contents: &VmContents,
        unix_millis: i64,
    ) {
        let is_known = session.unretired_placements().any(|placement| placement.vm == reporter.vm)
            || session.placements().any(|placement| placement.is_same_vm(&reporter));
        if is_known || session.has_epoch_alarm() {
            return;
        }
        let is_other_session =
            session.deleted_at_epoch.is_none() && reporter.vm.0 < session.first_epoch.0;
        // A snapshot of a destination shows that it was activated.
        let saved_id = session.saved_id();
        let handover =
            contents.get_handover().filter(|_| saved_id.is_none_or(|id| id.vm != reporter.vm));
        // A VM runs only after every earlier VM of its session was retired.
        let newest_vm = match session.get_unconfirmed_destination() {
            Some((_, adopted)) if handover.is_none() => Some(adopted.get_source_vm()),
            _ => session.activated.as_ref().map(|vm| vm.placement.vm),
        };
        let has_later_save = saved_id.is_some_and(|id| {
            handover.map_or(id.vm > reporter.vm, |it| it.is_superseded_by(reporter.vm, id))
        });
        let last_rollback = session.extension().recovery.last_rollback;
        let is_superseded = newest_vm > Some(reporter.vm)
            || has_later_save
            || last_rollback.is_some_and(|it| it.has_discarded_vm(reporter.vm))
            // A late duplicate of its report must not adopt a VM that was saved and destroyed.
            || session.extension().recovery.adopted_vm >= Some(reporter.vm);
        let may_hold_writes = is_other_session || (session.is_unverified && !is_superseded);
        if !may_hold_writes || *contents == VmContents::Disposable {
            session.stop_awaiting_vm(&reporter);
            // A former bucket can lack the hint of a rollback that has continued on this VM.
            if self.state.get_unconfirmed_store_id().is_some()
                && *contents != VmContents::Disposable
            {
                return;
            }
            // Except in a restore, a VM leaves the record only after its retirement.
            record_coverage("forgotten_vm_retired");
            if !self.has_version4_rules() || self.state.hosts[&reporter.host].can_add_retirement() {
                session.retire(reporter, false);
            }
            return;
        }
        if !is_other_session && self.state.may_have_discarded_vm(session, reporter.vm) {
            // It stays frozen, and its host reports it again.
            return;
        }
        if *contents == VmContents::Unresponsive && !is_other_session {
            return session.await_vm(reporter);
        }
        let is_leased = self.state.hosts[&reporter.host].lease().state < LeaseState::Expired;
        if let Some(size) = contents.get_written_size()
            && !is_other_session
            && is_leased
            && session.starting.is_none()
            && handover.is_none_or(|handover| !self.wait_for_source(session, &reporter, handover))
        {
            let origin = contents.get_origin();
            self.adopt_for_eviction(session, reporter, size, origin, handover, unix_millis);
        }
    }

    /// Removes the activated VM's assignment. Its agent still follows that, so the VM stays frozen, and is
    /// not reported as unassigned.
    fn defer_retirement(&mut self, session: &mut Session) {
        if let Some(vm) = session.activated.take() {
            self.update_host(&vm.placement.host, |host| {
                host.recovery.deferred_retirement_count += 1
            });
            session.extension_mut().recovery.deferred_retirements.push(vm.placement);
            session.clear_deferred_drain();
        }
    }

    /// Retires the VMs that newer ones have replaced before the store's confirmation.
    pub(crate) fn apply_deferred_retirements(&mut self) {
        let sessions = self.state.sessions.clone();
        let sessions = sessions.list_after(None);
        for session in
            sessions.filter(|it| !it.extension().recovery.deferred_retirements.is_empty())
        {
            let mut session = Arc::unwrap_or_clone(session);
            for vm in std::mem::take(&mut session.extension_mut().recovery.deferred_retirements) {
                if !session.placements().any(|placement| placement.is_same_vm(&vm)) {
                    session.retire(vm, false);
                }
            }
            self.store_session(session);
        }
        for host in self.state.hosts.clone().values() {
            if host.recovery.deferred_retirement_count > 0 {
                self.update_host(&host.id, |host| host.recovery.deferred_retirement_count = 0);
            }
        }
    }

    /// Saves a VM of the lost cluster. It stays frozen unless a client accepts its state.
    fn adopt_for_eviction(
        &mut self,
        session: &mut Session,
        placement: Placement,
        size: VmSize,
        origin: Option<&VmOrigin>,
        handover: Option<&Handover>,
        unix_millis: i64,
    ) {
        // Only the hints of a confirmed store show whether it supersedes the activated VM.
        let is_store_confirmed = self.state.get_unconfirmed_store_id().is_none();
        let lineage = origin.and_then(|origin| origin.lineage.as_ref());
        let first_epoch = lineage.map(|lineage| lineage.first_epoch).unwrap_or_default();
        // The VM of an earlier session with this id is not superseded, so it is saved first.
        match session.activated.as_deref().filter(|vm| vm.placement.vm.0 < first_epoch.0) {
            Some(vm) if vm.contact == Contact::Lost && is_store_confirmed => {
                session.activated = None
            }
            Some(_) => return session.await_vm(placement),
            None if is_store_confirmed => session.retire_activated_vm(),
            None => self.defer_retirement(session),
        }
        record_coverage("vm_after_backup_adopted");
        session.spec = Arc::new(SessionSpec { size, ..SessionSpec::clone(&session.spec) });
        session.epoch = session.epoch.next();
        session.set_activated_vm(placement.clone(), self.index(), None);
        session.start_eviction(Eviction::Forced);
        if self.state.rules_version < RulesVersion::Version4 {
            return;
        }
        session.stop_awaiting_vm(&placement);
        let fields = &mut session.extension_mut().recovery;
        fields.unconfirmed_destination = handover.map(|it| Box::new((placement.vm, it.clone())));
        if handover.is_none() {
            fields.adopted_vm = Some(placement.vm);
        }
        self.confirm_destination_without_source(session);
        let base = origin.and_then(|origin| origin.base.as_ref());
        let template = base.filter(|base| base.snapshot_id().is_none());
        self.apply_lineage(session, size, lineage, template);
        if let Some(base) = base {
            session.recover_inherited_snapshot(base, unix_millis);
        }
        self.learn_platform(session, &placement.host);
        session.set_template_suspect(self.state.has_damaged_template(session));
        if let Some(vm) = &mut session.activated
            && origin.is_some()
            && !is_bug_planted("r16_adoption_forgets_base")
        {
            vm.base = base.filter(|base| base.snapshot_id().is_some()).cloned();
        }
    }
}

impl Session {
    /// Returns whether the activated VM is one of the lost cluster's.
    pub(crate) fn has_adopted_vm(&self) -> bool {
        let adopted_vm = self.extension().recovery.adopted_vm;
        self.activated.as_ref().is_some_and(|vm| Some(vm.placement.vm) == adopted_vm)
            || self.get_unconfirmed_destination().is_some()
    }

    /// Gives a fork without a saved snapshot the `base` of its VM, if another session wrote that. No
    /// listing of the fork's objects shows it, and the VM can end before its upload does.
    fn recover_inherited_snapshot(&mut self, base: &SnapshotRef, unix_millis: i64) {
        if self.saved.is_none()
            && base.get_id_in(&self.id) == Some(SnapshotId::INHERITED)
            && !is_bug_planted("r35_adoption_forgets_inherited_snapshot")
        {
            record_coverage("fork_snapshot_recovered");
            self.saved = Some(Arc::new(SavedSnapshot {
                id: SnapshotId::INHERITED,
                snapshot: base.clone(),
                unix_millis,
                covered_index: LogIndex::default(),
                integrity: Integrity::Intact,
            }));
        }
    }

    pub(super) fn await_vm(&mut self, placement: Placement) {
        let awaited_vm = &mut self.extension_mut().recovery.awaited_vm;
        if awaited_vm.as_ref().is_none_or(|awaited| awaited.vm <= placement.vm) {
            *awaited_vm = Some(placement);
        }
    }

    pub(super) fn stop_awaiting_vm(&mut self, placement: &Placement) {
        if self.extension().recovery.awaited_vm.as_ref().is_some_and(|it| it.is_same_vm(placement))
        {
            self.extension_mut().recovery.awaited_vm = None;
        }
    }
}

impl ClusterState {
    /// Returns the `dead_reason` that clients see. The record of a recovered session with a damaged
    /// snapshot does not show whether a host may still report a VM that revives it.
    pub fn get_dead_reason(&self, session: &Session) -> Option<DeadReason> {
        let reason = session.dead_reason()?;
        if reason == DeadReason::VmUnsavable && self.is_activated_vm_lost(session) {
            return Some(DeadReason::HostLost);
        }
        let may_have_vm = |host: &Host| {
            // Hosts are never removed, so one that was drained for good must not count.
            self.is_incarnation_before_restore(host.incarnation)
                && (!host.is_draining || session.last_host.as_ref() == Some(&host.id))
        };
        // Only version 4 raises the eviction count. An earlier release's recovery keeps its answers (R24).
        let is_damage_only_cause = reason == DeadReason::HostLost
            && session.attempt.0 >= self.counter_floor
            && session.saved.is_some()
            && session.activated.is_none()
            && self.check_vms_adopted(session).is_ok()
            && !self.hosts().any(may_have_vm);
        Some(if is_damage_only_cause { DeadReason::SnapshotCorrupt } else { reason })
    }

    /// Refuses a rollback that could give up a VM of the former cluster unseen, or while it runs.
    pub(crate) fn check_recovered_rollback(&self, session: &Session) -> Result<(), Refusal> {
        if self.recovery.former_lease_duration.is_some() {
            return Err(Refusal::AwaitingFormerLeases);
        }
        self.check_vms_adopted(session)
    }

    /// Refuses the rollback of a recovered session while a host that holds a lease may have a newer
    /// VM of it, which the rollback would give up.
    fn check_vms_adopted(&self, session: &Session) -> Result<(), Refusal> {
        if !session.is_unverified || self.rules_version < RulesVersion::Version4 {
            return Ok(());
        }
        let awaited_host = session.extension().recovery.awaited_vm.as_ref().and_then(|vm| {
            let host = self.get_host(&vm.host)?;
            // A late report can name a VM that has been destroyed since.
            let may_have_vm = host.incarnation == vm.incarnation && !host.has_only_assigned_vms();
            (may_have_vm && host.lease().state < LeaseState::Expired).then_some(host)
        });
        match awaited_host.or_else(|| self.find_unreported_host()) {
            Some(host) => Err(Refusal::AwaitingVm(host.id.clone())),
            None => Ok(()),
        }
    }
}
