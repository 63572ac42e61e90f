//! Events that hosts report. One that is outdated or duplicated changes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::{Contact, Eviction, Placement};
use crate::cluster::recovery::MAX_ISSUED_EPOCH;
use crate::cluster::transaction::Transaction;
use crate::{
    Candidate, Epoch, HostId, Incarnation, Integrity, LeaseState, MigrationVms, Refusal,
    RestoreFailure, RestoreFailureKind, RulesVersion, SavedSnapshot, Session, SessionId,
    SnapshotBasis, SnapshotOrigin, SnapshotPurpose, SnapshotRef, StoredSnapshot, VmContents,
    VmEvent, VmReport,
};

impl Transaction<'_> {
    pub(crate) fn apply_reports(
        &mut self,
        host: &HostId,
        incarnation: Incarnation,
        unix_millis: i64,
        reports: Vec<VmReport>,
        candidates: &BTreeMap<SessionId, Vec<Candidate>>,
    ) -> Result<(), Refusal> {
        self.state.require_host(host)?.check_incarnation(incarnation)?;
        for report in reports {
            let is_unassigned = matches!(report.event, VmEvent::Unassigned(_));
            if is_unassigned && !self.admit_reported_session(host, &report.session) {
                continue;
            }
            let Some(mut session) = self.find_reported_session(&report) else { continue };
            let reporter = Placement { vm: report.vm, host: host.clone(), incarnation };
            let (id, epoch, attempt) =
                (session.id.clone(), report.epoch, report.event.get_attempt());
            let is_stale = epoch < session.epoch || attempt.is_some_and(|it| it != session.attempt);
            let change_count = self.effect.sessions.len();
            self.cause = report.event.get_cause();
            self.delays_vms = report.event.delays_vms();
            if session.is_migration_destination(&reporter) {
                self.cause = crate::EventCause::Migration;
            }
            if report.epoch > session.get_issued_epoch() {
                self.raise_epoch_alarm(&mut session, report.epoch);
            } else if self.state.is_log_lost() {
                continue;
            } else if let VmEvent::Unassigned(contents) = &report.event {
                self.handle_unassigned_vm(&mut session, reporter, contents, unix_millis);
            } else {
                self.record_template_suspicion(&session, &report.event);
                if session.starting.as_ref().is_some_and(|vm| vm.placement == reporter) {
                    self.record_restore_failures(&session, &report.event);
                }
                let candidates = candidates.get(&id).map(Vec::as_slice).unwrap_or_default();
                self.apply_event(&mut session, reporter, report, unix_millis, candidates);
            }
            self.store_session(session);
            if is_stale && self.effect.sessions.len() == change_count {
                let eviction = attempt.map(|it| format!(", eviction {it}")).unwrap_or_default();
                let reason =
                    format!("host {host} reported for the outdated epoch {epoch}{eviction}");
                self.record_rejection(&id, reason);
            }
        }
        Ok(())
    }

    /// Returns the session of `report`. A VM that has run is evidence of a session that is missing
    /// from the state.
    fn find_reported_session(&mut self, report: &VmReport) -> Option<Session> {
        let record = self.state.copy_record(&report.session);
        match &report.event {
            VmEvent::Unassigned(_) if self.state.get_required_lookup(&report.session).is_some() => {
                self.effect.unknown_sessions.push(report.session.clone());
                None
            }
            VmEvent::Unassigned(
                VmContents::Written(size)
                | VmContents::Traced(size, _)
                | VmContents::Received(size, ..),
            ) => {
                // The VM stays frozen, and `fleet verify` lists it.
                if self.state.is_reported_id_foreign(&report.session) {
                    return None;
                }
                let is_hidden = record.is_some_and(|session| !session.exists());
                let mut session = self.get_recovered_session(&report.session, *size);
                // A placeholder's epoch covers removed records, but no VM of a failed create has run.
                if is_hidden
                    && report.vm.0 > self.state.counter_floor
                    && self.state.rules_version >= RulesVersion::Version4
                {
                    self.raise_epoch_alarm(&mut session, report.epoch);
                }
                Some(session)
            }
            // The record approves the VM's destruction, and stays invisible to clients.
            VmEvent::Unassigned(VmContents::Disposable) if record.is_none() => {
                Some(self.state.create_placeholder(report.session.clone()))
            }
            _ => record,
        }
    }

    /// The state is older than what a host or the store has seen. Until a delete or a restore, no
    /// VM of the session starts or is retired by a snapshot, and no object of it is collected.
    pub(crate) fn raise_epoch_alarm(&mut self, session: &mut Session, epoch: Epoch) {
        // A delete or a restore continues counting from this value.
        let epoch = epoch.min(MAX_ISSUED_EPOCH);
        if Some(epoch) > session.alarm_epoch {
            record_coverage("epoch_alarm_raised");
            session.alarm_epoch = Some(epoch);
            self.abandon_starting_vm(session, &Refusal::EpochAlarm.to_string());
            self.effect.epoch_alarms.push((session.id.clone(), epoch));
        }
    }

    fn apply_event(
        &self,
        session: &mut Session,
        reporter: Placement,
        report: VmReport,
        unix_millis: i64,
        candidates: &[Candidate],
    ) {
        let is_starting = session.starting.as_ref().is_some_and(|vm| vm.placement == reporter);
        let is_destination = session.is_migration_destination(&reporter);
        let is_activated =
            session.activated.as_ref().is_some_and(|vm| vm.placement.is_same_vm(&reporter));
        let is_current =
            report.epoch == session.epoch || is_bug_planted("r2_accepts_stale_completion");
        let migration_vms = session.get_migration_vms();
        let is_source_of =
            |destination| migration_vms == Some(MigrationVms { source: reporter.vm, destination });
        match report.event {
            VmEvent::Restored if is_starting => self.activate(session),
            VmEvent::RestoreFailed(failure) if is_starting => {
                self.handle_restore_failure(session, &failure, candidates)
            }
            VmEvent::Restored if is_destination => self.complete_migration(session),
            VmEvent::RestoreFailed(failure) if is_destination => {
                self.fail_migration(session, &failure)
            }
            VmEvent::MigrationStalled(destination) if is_source_of(destination) => {
                session.abort_migration("the transfer made no progress")
            }
            VmEvent::MigrationTooSlow(destination) if is_source_of(destination) => session
                .abort_migration(
                    "it cannot end between the checkpoints that max_unsaved_age requires",
                ),
            VmEvent::MigrationStalled(_) | VmEvent::MigrationTooSlow(_) => {}
            VmEvent::Departing { .. } if is_activated => {
                self.start_departure(session, &report.event, candidates)
            }
            VmEvent::Present if is_activated && is_current => {
                self.adopt(session, reporter);
                self.confirm_destination_without_source(session);
            }
            VmEvent::Located if is_activated && is_current && self.is_lease_covered(session) => {
                record_coverage("unconfirmed_vm_adopted");
                self.adopt(session, reporter);
            }
            VmEvent::Exited if is_activated => session.record_exit(),
            VmEvent::ExitedWithReason(reason) if is_activated => {
                session.record_exit();
                session.extension_mut().last_vm.exit_reason = Some(reason);
            }
            VmEvent::DamageFound if is_activated => session.request_verification(self.index()),
            // The same incarnation reported it, so that report was late and the VM is destroyed.
            VmEvent::Absent
                if session.has_adopted_vm()
                    && session.unretired_placements().any(|it| *it == reporter)
                    && is_activated =>
            {
                session.record_exit();
            }
            VmEvent::Absent if is_activated => {
                session.extension_mut().last_vm.absent_in = Some(reporter.incarnation);
            }
            // It counts under any epoch, or frequent returns could outdate every report.
            VmEvent::DrainReady if is_activated => session.continue_drain(),
            VmEvent::Rebooted { count } if is_activated => session.record_reboots(count),
            VmEvent::Destroyed { was_found } => session.retired.retain_mut(|vm| {
                if !vm.placement.is_same_vm(&reporter) {
                    return true;
                }
                vm.is_reported_absent = true;
                // It may still run under the lease of an earlier incarnation.
                vm.may_answer && !was_found && vm.placement != reporter
            }),
            event if is_current => self.apply_binding_event(session, &reporter, event, unix_millis),
            _ => record_coverage("stale_report_rejected"),
        }
    }

    /// Applies an event that counts only from the leased VM of the current binding.
    fn apply_binding_event(
        &self,
        session: &mut Session,
        reporter: &Placement,
        event: VmEvent,
        unix_millis: i64,
    ) {
        let is_migrating = session.get_migration().is_some();
        let leased_vm = session
            .activated
            .as_mut()
            .filter(|vm| vm.placement == *reporter && vm.contact == Contact::Leased);
        let Some(vm) = leased_vm else { return };
        match event {
            VmEvent::Serving => vm.confirmed_epoch = session.epoch,
            VmEvent::Idle { resume_index } if resume_index == vm.resume_index => {
                self.start_idle_eviction(session, &reporter.host);
            }
            VmEvent::Unsavable => self.record_unsavable_vm(session),
            VmEvent::Exiting => session.start_eviction(Eviction::Exit),
            VmEvent::EvictionRefused(attempt)
                if attempt == session.attempt && vm.eviction == Some(Eviction::Idle) =>
            {
                record_coverage("idle_eviction_refused");
                vm.eviction = None;
            }
            // The copy of a sealed bucket may lack the snapshot. Its host repeats the report.
            VmEvent::SnapshotStored(_)
                if self.state.get_seal_index().is_some()
                    && !is_bug_planted("r15_former_store_snapshot_is_recorded") => {}
            VmEvent::SnapshotStored(stored) if stored.purpose == SnapshotPurpose::MigrationBase => {
                let previous_id = session.saved_id();
                self.record_snapshot(session, stored, unix_millis);
                if session.saved_id() != previous_id {
                    self.restart_migration(session);
                }
            }
            // The destination restores the saved snapshot, and receives only the later writes.
            VmEvent::SnapshotStored(_)
                if is_migrating && !is_bug_planted("r33_base_is_replaced") => {}
            VmEvent::SnapshotStored(stored) => self.record_snapshot(session, stored, unix_millis),
            _ => {}
        }
    }

    pub(crate) fn activate(&self, session: &mut Session) {
        // The damage may have been reported after the rollback began.
        if self.state.check_rollback_target(session).is_err() {
            return self.defer_activation(session);
        }
        let Some(starting) = session.starting.take() else { return };
        if starting.rollback_epoch.is_some() {
            record_coverage("rollback_completed");
            session.retire_activated_vm();
            let has_time = self.state.has_version5_rules();
            session.count_rollback(
                session.saved().filter(|_| has_time).map(|saved| saved.unix_millis),
            );
            if self.has_version4_rules() {
                session.record_rollback(starting.placement.vm);
            }
        }
        if session.is_platform_unknown() {
            self.learn_platform(session, &starting.placement.host);
        }
        session.set_activated_vm(starting.placement, self.index(), starting.rollback_epoch);
        session.set_template_suspect(self.state.has_damaged_template(session));
        session.clear_restore_attempts();
        session.was_activated = true;
        session.has_lost_vm = false;
        if session.extension().recovery.unrecorded_capture.is_some() {
            session.extension_mut().recovery.unrecorded_capture = None;
        }
        session.is_unverified = false;
        session.start_failure = None;
    }

    fn handle_restore_failure(
        &self,
        session: &mut Session,
        failure: &RestoreFailure,
        candidates: &[Candidate],
    ) {
        match failure.kind {
            RestoreFailureKind::Other | RestoreFailureKind::NoSpace => {}
            RestoreFailureKind::DamagedRead
                if !self.state.has_version5_rules() && self.is_retrying_failed_host(session) => {}
            RestoreFailureKind::DamagedRead if !is_bug_planted("r20_host_read_is_verdict") => {
                session.request_verification(self.index());
            }
            RestoreFailureKind::DamagedRead | RestoreFailureKind::Version2Corrupt => {
                self.abandon_starting_vm(session, &failure.message);
                return session.mark_corrupt(self.index());
            }
        }
        self.replace_starting_vm(session, failure.kind.into(), &failure.message, candidates);
    }

    /// Returns whether the lease that the activated VM follows ends no later than that of its host's
    /// current incarnation, which was granted after it.
    fn is_lease_covered(&self, session: &Session) -> bool {
        session.activated.as_ref().is_some_and(|vm| {
            let host = &self.state.hosts[&vm.placement.host];
            let previous_lease = host.get_lease(vm.placement.incarnation);
            vm.contact != Contact::Leased
                || previous_lease.is_some_and(|lease| lease.duration <= host.lease().duration)
        })
    }

    /// Puts the activated VM under the reporting incarnation's lease.
    fn adopt(&self, session: &mut Session, reporter: Placement) {
        let is_leased = self.state.hosts[&reporter.host].lease().state < LeaseState::Expired;
        // While a rollback is in progress the VM stays frozen, in case the rollback fails.
        let Some(vm) =
            session.activated.as_mut().filter(|_| is_leased && session.starting.is_none())
        else {
            return;
        };
        vm.placement = reporter;
        if vm.contact != Contact::Leased {
            record_coverage("unreachable_vm_returned");
            vm.contact = Contact::Leased;
            session.epoch = session.epoch.next();
            if vm.eviction.is_some() {
                session.attempt = session.attempt.next();
            }
            if session.extension().last_vm.is_confirmed_lost {
                session.extension_mut().last_vm.is_confirmed_lost = false;
            }
            session.clear_unsavable_vm();
            session.clear_restore_attempts();
        }
    }

    /// Records a snapshot on top of the saved one. A final snapshot retires its VM.
    ///
    /// A frozen VM's snapshot is a checkpoint during its read-back. It is reported again for each later
    /// checkpoint request, and then as final.
    fn record_snapshot(&self, session: &mut Session, stored: StoredSnapshot, unix_millis: i64) {
        let has_suspect_parent = session.has_suspect_parent();
        let Some(vm) = &mut session.activated else { return };
        let saved = session.saved.as_deref();
        let saved_id = saved.map(|saved| saved.id);
        let is_final = match stored.purpose {
            SnapshotPurpose::Checkpoint | SnapshotPurpose::MigrationBase => false,
            SnapshotPurpose::Eviction(attempt)
                if attempt == session.attempt && vm.eviction.is_some() =>
            {
                true
            }
            SnapshotPurpose::Eviction(_) if is_bug_planted("r2_accepts_stale_completion") => true,
            SnapshotPurpose::Eviction(_) => {
                return record_coverage("stale_eviction_completion_rejected");
            }
            SnapshotPurpose::Exit => true,
        };
        let inherits_damage = stored.basis == SnapshotBasis::Incremental && has_suspect_parent;
        // A VM that has exited cannot rewrite the snapshot.
        let is_irreplaceable = stored.purpose == SnapshotPurpose::Exit
            && self.state.rules_version >= RulesVersion::Version3;
        let builds_on_saved = stored.parent == saved_id && (!inherits_damage || is_irreplaceable);
        let is_successor = (builds_on_saved && Some(stored.id) > saved_id)
            || is_bug_planted("r2_records_older_snapshot");
        let is_repeated = Some(stored.id) == saved_id
            && self.state.rules_version >= RulesVersion::Version4
            && (!inherits_damage || is_irreplaceable);
        if !(is_successor || is_repeated) || (is_final && session.alarm_epoch.is_some()) {
            return;
        }
        let covered_index = if is_final { Some(self.index()) } else { stored.checkpoint };
        vm.pending_checkpoint = vm.pending_checkpoint.filter(|&index| Some(index) > covered_index);
        let covered_index =
            covered_index.max(saved.map(|saved| saved.covered_index)).unwrap_or_default();
        if let Some(saved) = session.saved.as_mut().filter(|_| is_repeated) {
            Arc::make_mut(saved).covered_index = covered_index;
            if is_final {
                self.complete_eviction(session, stored.purpose != SnapshotPurpose::Exit);
            }
            return;
        }
        let origin = SnapshotOrigin::Session { session: session.id.clone(), id: stored.id };
        session.saved = Some(Arc::new(SavedSnapshot {
            id: stored.id,
            snapshot: SnapshotRef { origin, manifest: stored.manifest },
            unix_millis,
            covered_index,
            integrity: Integrity::Intact,
        }));
        session.set_template_suspect(false);
        if inherits_damage || stored.basis == SnapshotBasis::Partial {
            record_coverage("partial_snapshot_recorded");
            session.set_integrity(Integrity::Incomplete);
            session.request_verification(self.index());
        }
        if is_final {
            self.complete_eviction(session, stored.purpose != SnapshotPurpose::Exit);
        }
    }
}

impl Session {
    fn record_exit(&mut self) {
        self.retire_activated_vm();
        self.has_lost_vm = true;
    }

    /// Raises the activated VM's reboot count to `count`, and the session's total with it.
    pub(crate) fn record_reboots(&mut self, count: u64) {
        let extension = self.extension_mut();
        let new_count = count.saturating_sub(extension.last_vm.reboot_count);
        extension.last_vm.reboot_count += new_count;
        extension.reboot_count = extension.reboot_count.saturating_add(new_count);
    }
}
