//! Checks at each committed command.

use std::sync::Arc;
use std::time::Duration;

use sandplane_coordinator::AppliedCommand;
use sandplane_lifecycle::{
    ClusterId, Command, DeadReason, Epoch, HostCommand, IntegrityCommand, Intent, PlacementCommand,
    RecoveryCommand, RecoveryPhase, ReplayStep, SavedSnapshot, Session, SessionCommand, SessionId,
    SessionState, SnapshotBasis, VmEvent, VmId,
};
use sandplane_testpoint::record_coverage;
use sandplane_vm::Geometry;

use super::catalog::get_entry_parent;
use super::expiry::ExpiryEvent;
use super::hosts::HostChange;
use super::restore::restore_snapshot;
use super::resumes::check_late_duplicate;
use super::tenants::check_tenant;
use super::truth::{SessionTruth, VerifiedSnapshot, VmTruth};
use super::undisturbed::check_binding;
use super::vms::{check_running_vms, find_assignment};
use super::{Finding, Monitor, MonitorState, require};
use crate::{Invariant, Trigger};

impl Monitor {
    /// Applies a command when the first replica does, before any node can act on it.
    pub(crate) fn observe_command(&self, applied: AppliedCommand) {
        let AppliedCommand { term, index, command } = applied;
        let state = &mut *self.state.lock();
        let MonitorState { committed, log, completed_resumes, .. } = state;
        let checksum = crate::archive_check::compute_command_checksum(term, &command);
        if log.last_key_value().is_some_and(|(last_index, _)| index <= *last_index) {
            if log.get(&index) != Some(&checksum) {
                let message = format!("index {index} was applied before, but not as {command:?}");
                self.report_violation(Invariant::Consensus, "log_diverged", None, message);
            }
            return;
        }
        log.insert(index, checksum);
        self.record_metrics(|recorder, _| recorder.observe_term(term));

        self.report_result(None, self.check_damage_evidence(&command));
        let previous_state = committed.clone();
        let described = self.timeline.is_enabled().then(|| describe_command(&command));
        let rollback_epoch = match &command {
            Command::Session(SessionCommand::Resume(_, options, _)) if options.allow_rollback => {
                options.epoch
            }
            Command::Session(SessionCommand::Resume(id, options, _)) => {
                let has_consent = committed.get_session(id).is_some_and(|session| {
                    session.rollback_policy() == sandplane_lifecycle::RollbackPolicy::Automatic
                });
                options.epoch.or(options.loss_epoch).filter(|_| has_consent)
            }
            _ => None,
        };
        let is_late_duplicate = completed_resumes.is_late_duplicate(&command);
        let examined_index = match &command {
            Command::Integrity(IntegrityCommand::RecordVerification { examined_index, .. }) => {
                Some(*examined_index)
            }
            _ => None,
        };
        // The threshold is the configured one, whatever the command and the assignment say.
        let early_idle_time = match &command {
            Command::Placement(PlacementCommand::EvictEarly { .. }) => self.pressure_idle_time,
            _ => None,
        };
        let is_late_search = matches!(
            command,
            Command::Recovery(RecoveryCommand::RecordLateSearch { .. })
                | Command::Integrity(IntegrityCommand::RecordUnreportedSnapshot { .. })
        );
        let is_lease_command = matches!(
            command,
            Command::Host(HostCommand::DegradeLease { .. })
                | Command::Host(HostCommand::ConfirmLost(..))
        );
        let confirmed_host = match &command {
            Command::Host(HostCommand::ConfirmLost(host, ..)) => Some(host.clone()),
            _ => None,
        };
        let (host_command, rewrites) = (HostChange::new(&command), list_rewrites(&command));
        let entry_parent = get_entry_parent(&command);
        let expiry_event = ExpiryEvent::from_command(&command);
        let (outcome, effect) = committed.apply(term, index, command);
        let expiry_event = expiry_event.filter(|_| outcome.is_ok());
        self.check_expiry(state, &previous_state, expiry_event, &effect.sessions);
        if let Some(parent) = entry_parent {
            state.observe_entry(parent, &outcome);
        }
        for (session, text) in described.into_iter().flatten() {
            let refusal = outcome.as_ref().err().map(|it| format!("; refused: {it}"));
            let text = format_args!("commits {index}: {text}{}", refusal.unwrap_or_default());
            self.timeline.record(session.as_ref(), text);
        }
        state.archived_states.add_state(index, &state.committed);
        for id in &effect.sessions {
            self.report_result(Some(id), state.check_shown_snapshot(id));
            self.report_result(Some(id), check_tenant(&previous_state, &state.committed, id));
        }
        self.report_result(None, state.releases.check_command(&previous_state, &state.committed));
        let host_result = match &host_command {
            Some(command) => self.check_host_command(state, &previous_state, command, &outcome),
            None => (effect.sessions.iter())
                .try_for_each(|id| self.check_session_hosts(state, &previous_state, id)),
        };
        let MonitorState {
            committed,
            sessions,
            preloaded,
            undisturbed,
            expiry_deadline,
            damage,
            catalog,
            fault_log,
            ..
        } = state;
        if previous_state.recovery_phase().is_some_and(|phase| !phase.admits_reports()) {
            self.report_result(None, host_result);
            let phase = committed.recovery_phase();
            if phase == previous_state.recovery_phase() {
                return;
            }
            if phase == Some(RecoveryPhase::Adopting) {
                catalog.observe_import(committed);
            }
            for (id, truth) in sessions {
                let record = committed.get_record(id);
                let result = match phase {
                    Some(RecoveryPhase::Archiving) => {
                        self.check_replayed_session(committed, truth, record.as_deref())
                    }
                    Some(RecoveryPhase::Adopting) => {
                        catalog.observe_imported_session(truth, record.as_deref());
                        // A first VM that was activated but never started has nothing to save.
                        let is_unsaved = truth.get_saved_contents().is_none();
                        for vm in truth.vms.values_mut() {
                            vm.is_discarded |= is_unsaved && vm.answered_sequence == 0;
                        }
                        self.check_recovered_session(committed, truth, record.as_deref())
                    }
                    _ => break,
                };
                record.inspect(|record| self.record_session(record));
                self.report_result(Some(id), result);
            }
            return;
        }
        for id in &effect.sessions {
            let (previous, record) = (previous_state.get_record(id), committed.get_record(id));
            let (Some(cluster), Some(record)) = (committed.id(), record.as_deref()) else {
                continue;
            };
            self.record_session(record);
            self.record_metrics(|recorder, now| recorder.observe_session(now, record));
            let change = Change { previous: previous.as_deref(), record };
            let load_truth = || self.load_initial_truth(preloaded, cluster, change.previous);
            let truth = sessions.entry(id.clone()).or_insert_with(load_truth);
            catalog.observe_session(truth, record);
            if let Some(host) = &confirmed_host {
                for vm in truth.vms.values_mut().filter(|vm| vm.has_crashed) {
                    vm.is_confirmed_lost |= host.as_str() == format!("host-{}", vm.host);
                }
            }
            if let Some(previous) = change.previous {
                self.report_result(Some(id), truth.observe_acceptance(committed, previous, record));
            }
            if truth.lost_record.is_some() {
                self.report_result(
                    Some(id),
                    self.check_recovered_session(committed, truth, Some(record)),
                );
                if committed.recovery_phase().is_none()
                    && committed.get_former_lease_duration().is_none()
                {
                    self.report_result(Some(id), check_running_vms(truth, Some(record)));
                }
                continue;
            }
            let records = (change.previous, record);
            let host = record.host().and_then(|host| committed.get_host(host));
            let is_host_draining = host.is_some_and(|host| host.is_draining());
            for result in [
                check_binding(undisturbed, record),
                change.check_epoch(),
                change.check_rollback_request(rollback_epoch),
                if is_late_duplicate { check_late_duplicate(records) } else { Ok(()) },
                self.check_saved_snapshot(cluster, truth, record),
                self.check_verdict((cluster, damage), truth, records, examined_index),
                self.check_rewrite(
                    (cluster, damage),
                    truth,
                    records,
                    rewrites.contains(id),
                    is_late_search,
                ),
                self.check_final_snapshot((cluster, damage), truth, records, is_host_draining),
                self.check_rollback_target((cluster, damage), truth, records),
                truth.unreported.check_rollback(records, || {
                    damage.has_had_damage(id) || fault_log.has_had_damaged_reads
                }),
                self.check_migration((cluster, damage), truth, records),
                change.check_activation(truth),
                change.check_idle_eviction(
                    truth,
                    self.world.now(),
                    self.idle_timeout,
                    early_idle_time,
                ),
                change.check_loss(truth, is_lease_command && self.world.now() < *expiry_deadline),
                check_clean_idle(truth, record),
                check_running_vms(
                    truth,
                    Some(record).filter(|it| !truth.may_run_on_former_lease(committed, it)),
                ),
            ] {
                self.report_result(Some(id), result);
            }
        }
        // A broken promise comes before its cause.
        self.report_result(None, host_result);
    }

    fn record_session(&self, record: &Session) {
        if self.timeline.is_enabled() {
            let vms = record.assignments().map(|(host, assignment)| {
                format!(
                    "; VM {} on {host}/{}: {:?}",
                    assignment.vm, assignment.incarnation, assignment.intent
                )
            });
            let text = format_args!(
                "session is {} at epoch {}, saved {}{}{}",
                record.state(),
                record.epoch(),
                record.saved_id().map_or("none".to_owned(), |id| id.to_string()),
                if record.is_rollback_required() { ", rollback required" } else { "" },
                vms.collect::<String>()
            );
            self.timeline.record(Some(record.id()), text);
        }
    }

    /// Restores a newly recorded snapshot from the store alone, and compares it with its capture.
    pub(super) fn check_saved_snapshot(
        &self,
        cluster: &ClusterId,
        truth: &mut SessionTruth,
        record: &Session,
    ) -> Result<(), Finding> {
        if record.dead_reason() == Some(DeadReason::Deleted) {
            truth.earlier_saves.extend(truth.saved.take());
            (truth.base, truth.is_delete_committed) = (None, true);
            truth.vms.values_mut().for_each(|vm| vm.is_discarded = true);
            return Ok(());
        }
        let previous_id = truth.get_saved_id();
        require!(
            record.saved_id() >= previous_id,
            P1,
            "saved_snapshot_regressed",
            "the saved snapshot went from {previous_id:?} to {:?}",
            record.saved_id()
        );
        let Some(SavedSnapshot { id, snapshot, .. }) =
            record.saved().filter(|saved| Some(saved.id) != previous_id)
        else {
            return Ok(());
        };
        let geometry = Geometry { size: record.spec().size, page_bytes: self.page_bytes };
        let (contents, keys) =
            restore_snapshot(&self.store, cluster, snapshot, geometry).map_err(|error| {
                Finding {
                    invariant: Invariant::P1,
                    rule: "saved_snapshot_not_restorable",
                    message: format!("snapshot {id} was recorded, but its restore fails: {error}"),
                }
            })?;
        require!(
            truth.captures.get(id) == Some(&contents),
            P1,
            "saved_contents_differ",
            "snapshot {id} was recorded, but differs from the VM at its capture"
        );
        truth.captures = truth.captures.split_off(id);
        let confirmed_id = record.get_archived_snapshot().map(|saved| saved.id);
        truth.earlier_saves.extend(truth.saved.take());
        truth.earlier_saves.retain(|saved| Some(saved.id) >= confirmed_id);
        let keys = Arc::new(keys);
        truth.vms.values_mut().for_each(|vm| vm.saved_keys.push(keys.clone()));
        truth.saved = Some(VerifiedSnapshot { id: *id, contents, keys });
        if let Some(vm) = truth.vms.get(&id.vm) {
            self.fire_trigger(Trigger::Record, vm.host);
        }
        Ok(())
    }
}

/// Returns the sessions for which `command` reports a snapshot that does not build on its parent.
fn list_rewrites(command: &Command) -> Vec<SessionId> {
    let Command::Host(HostCommand::Report { reports, .. }) = command else { return Vec::new() };
    let rewrites = reports.iter().filter(|report| {
        matches!(&report.event, VmEvent::SnapshotStored(it) if it.basis != SnapshotBasis::Incremental)
    });
    rewrites.map(|report| report.session.clone()).collect()
}

/// Returns a line for each session that `command` names, or one for the cluster.
fn describe_command(command: &Command) -> Vec<(Option<SessionId>, String)> {
    let session = match command {
        Command::Recovery(RecoveryCommand::Replay(ReplayStep::AppendImage {
            chunk_index, ..
        })) => {
            return vec![(None, format!("AppendImage({chunk_index})"))];
        }
        Command::Host(HostCommand::Report { host, incarnation, reports, .. }) => {
            let describe = |report: &sandplane_lifecycle::VmReport| {
                let event = match &report.event {
                    VmEvent::SnapshotStored(it) => {
                        format!("SnapshotStored({}, {:?})", it.id, it.purpose)
                    }
                    event => format!("{event:?}"),
                };
                let (vm, epoch) = (report.vm, report.epoch);
                let text =
                    format!("{host}/{incarnation} reports VM {vm} at epoch {epoch}: {event}");
                (Some(report.session.clone()), text)
            };
            return reports.iter().map(describe).collect();
        }
        Command::Session(SessionCommand::Create(request, _)) => Some(&request.id),
        Command::Session(SessionCommand::StartRetention(it) | SessionCommand::Expire(it)) => {
            Some(&it.session)
        }
        Command::Session(SessionCommand::Resume(session, ..))
        | Command::Session(SessionCommand::Evict(session, _))
        | Command::Session(SessionCommand::Checkpoint(session, _))
        | Command::Session(SessionCommand::UpdateIdleTimeout { session, .. })
        | Command::Session(SessionCommand::UpdateMaxUnsavedAge { session, .. })
        | Command::Session(SessionCommand::UpdateExpiryPolicy { session, .. })
        | Command::Session(SessionCommand::PostponeExpiry(session))
        | Command::Integrity(IntegrityCommand::RequestVerification(session))
        | Command::Integrity(IntegrityCommand::RecordVerification { session, .. })
        | Command::Integrity(IntegrityCommand::RecordUnreportedSnapshot { session, .. })
        | Command::Placement(PlacementCommand::MoveRestore { session, .. })
        | Command::Placement(PlacementCommand::EvictEarly { session, .. })
        | Command::Placement(PlacementCommand::Migrate { session, .. })
        | Command::Session(SessionCommand::Delete(session, _))
        | Command::Session(SessionCommand::ApproveCollection { session, .. }) => Some(session),
        _ => None,
    };
    vec![(session.cloned(), format!("{command:?}"))]
}

/// Returns the VM that the record names as holding the session's latest writes.
pub(crate) fn find_activated_vm(record: &Session) -> Option<VmId> {
    let mut assignments = record.assignments().map(|(_, assignment)| assignment);
    assignments.find(|it| !matches!(it.intent, Intent::Restore | Intent::Retire)).map(|it| it.vm)
}

/// A session's record before and after one command.
struct Change<'a> {
    previous: Option<&'a Session>,
    record: &'a Session,
}

impl Change<'_> {
    fn check_epoch(&self) -> Result<(), Finding> {
        let Some(previous) = self.previous else { return Ok(()) };
        let (before, after) = (previous.epoch(), self.record.epoch());
        let is_rebound = self.record.state() == SessionState::Resuming
            && (previous.state() != SessionState::Resuming
                || previous.host() != self.record.host());
        require!(
            after > before || (after == before && !is_rebound),
            P3,
            "epoch_not_raised",
            "the epoch went from {before} to {after} as the session became {}",
            self.record.state()
        );
        if (previous.state(), self.record.state()) == (SessionState::Evicting, SessionState::Active)
        {
            record_coverage("eviction_cancelled");
        }
        Ok(())
    }

    /// Checks that a rollback starts only by a command that accepts one at the current epoch.
    fn check_rollback_request(&self, accepted_epoch: Option<Epoch>) -> Result<(), Finding> {
        let Some(previous) = self.previous.filter(|previous| {
            previous.is_rollback_required()
                || (previous.exists() && previous.dead_reason().is_some())
        }) else {
            return Ok(());
        };
        require!(
            self.record.state() != SessionState::Resuming
                || accepted_epoch == Some(previous.epoch()),
            P5,
            "unrequested_rollback",
            "a rollback started at epoch {}, but the command accepts one at {accepted_epoch:?}",
            previous.epoch()
        );
        Ok(())
    }

    /// Checks that a newly activated VM starts from the saved snapshot, and that this snapshot has
    /// every write that its predecessor acknowledged unless this is a rollback or a migration.
    fn check_activation(&self, truth: &mut SessionTruth) -> Result<(), Finding> {
        let Some(id) = find_activated_vm(self.record).filter(|&id| Some(id) != truth.activated_id)
        else {
            return Ok(());
        };
        let is_rollback =
            self.previous.is_some_and(|it| it.rollback_count() < self.record.rollback_count());
        let is_migration =
            super::migrations::find_completed_migration(self.previous, self.record).is_some();
        let writes_are_saved =
            if is_rollback || is_migration { Ok(()) } else { check_writes_saved(truth) };
        let predecessor = truth.activated_id.replace(id).and_then(|id| truth.vms.get_mut(&id));
        if let Some(predecessor) = predecessor {
            predecessor.is_discarded |= is_rollback;
        }
        truth.vms.retain(|other, vm| {
            *other >= id || vm.process.is_some() || Some(*other) >= truth.last_run_id
        });
        truth.base = truth.saved.clone();
        let saved_id = truth.get_saved_id();
        let restored_from = truth.vms.get_mut(&id).and_then(|vm| {
            vm.was_activated = true;
            vm.restored_from
        });
        require!(
            restored_from == Some(saved_id),
            P1,
            "resumed_from_older_snapshot",
            "VM {id} was activated with contents {restored_from:?}, but {saved_id:?} is saved"
        );
        writes_are_saved
    }

    /// Notes a resume as activity, and checks that an eviction for idleness does not complete
    /// shortly after activity. An agent that restarts has forgotten the earlier activity.
    /// `early_idle_time` replaces the idle timeout if the command starts an early eviction.
    fn check_idle_eviction(
        &self,
        truth: &mut SessionTruth,
        now: Duration,
        default_idle_timeout: Duration,
        early_idle_time: Option<Duration>,
    ) -> Result<(), Finding> {
        let Some(vm) = truth.activated_id.and_then(|id| truth.vms.get_mut(&id)) else {
            return Ok(());
        };
        let is_active = self.record.state() == SessionState::Active;
        // A change of the timeout does not cancel an eviction that the host has accepted.
        let limit = if is_active { Duration::MAX } else { vm.min_idle_timeout };
        vm.min_idle_timeout = self.record.idle_timeout().unwrap_or(default_idle_timeout).min(limit);
        let (id, idle_timeout) = (vm.key.vm, vm.min_idle_timeout);
        let (Some(before), Some(after)) =
            (find_assignment(self.previous, id), find_assignment(Some(self.record), id))
        else {
            return Ok(());
        };
        vm.min_idle_timeout = early_idle_time.unwrap_or(Duration::MAX).min(idle_timeout);
        let is_timeout_update = self.previous.map(Session::idle_timeout_generation)
            != Some(self.record.idle_timeout_generation());
        if after.resume_index > before.resume_index && (is_active || !is_timeout_update) {
            vm.last_use = Some((now, after.incarnation));
        }
        let is_evicted = matches!(before.intent, Intent::Evict { is_forced: false, .. })
            && self.record.state() == SessionState::Idle
            && after.intent == Intent::Retire
            && !vm.has_crashed;
        if let Some((used_at, _)) =
            vm.last_use.filter(|(_, it)| is_evicted && *it == before.incarnation)
        {
            // The margin covers a host clock that breaks the drift bound.
            require!(
                now - used_at >= idle_timeout / 2,
                P2,
                "evicted_while_in_use",
                "VM {id} was evicted as idle {:?} after its last use, but idle_timeout is {idle_timeout:?}",
                now - used_at
            );
        }
        Ok(())
    }

    /// Checks that the session is given up only as far as the truth requires.
    fn check_loss(&self, truth: &SessionTruth, may_leases_expire: bool) -> Result<(), Finding> {
        let record = self.record;
        // `check_verdict` examines the cause of `snapshot_corrupt`.
        let is_given_up = record.is_rollback_required()
            || matches!(
                record.dead_reason(),
                Some(DeadReason::VmExited | DeadReason::HostLost | DeadReason::VmUnsavable)
            );
        if !is_given_up || !record.exists() {
            return Ok(());
        }
        if find_activated_vm(record).is_none() {
            require!(
                truth.get_activated_vm().is_some_and(|vm| vm.has_crashed),
                P4,
                "needless_loss",
                "the session is {} without its VM {:?}, which has not crashed",
                record.state(),
                truth.activated_id
            );
        } else if self.previous.is_some_and(|previous| {
            matches!(previous.state(), SessionState::Active | SessionState::Evicting)
        }) {
            let process = truth.get_activated_vm().and_then(|vm| vm.process.as_ref());
            require!(
                may_leases_expire
                    || truth.get_activated_vm().is_some_and(VmTruth::is_lost)
                    || (record.is_vm_unsavable()
                        && process.is_none_or(|it| it.has_failed_capture_read())),
                P4,
                "needless_expiry",
                "the session became {} although no fault has ended its lease",
                record.state()
            );
        }
        Ok(())
    }
}

fn check_writes_saved(truth: &SessionTruth) -> Result<(), Finding> {
    let saved_sequence = truth.saved.as_ref().map_or(0, |saved| saved.contents.write_sequence);
    let answered_sequence = truth.get_activated_vm().map_or(0, |vm| vm.answered_sequence);
    require!(
        answered_sequence <= saved_sequence,
        P5,
        "answered_writes_not_saved",
        "VM {:?} answered at write_sequence {answered_sequence}, but a resume without rollback \
         starts at {saved_sequence}",
        truth.activated_id
    );
    Ok(())
}

pub(super) fn check_clean_idle(truth: &SessionTruth, record: &Session) -> Result<(), Finding> {
    if record.state() != SessionState::Idle {
        return Ok(());
    }
    require!(truth.saved.is_some(), P4, "idle_without_snapshot", "the session is idle and unsaved");
    if record.is_rollback_required() { Ok(()) } else { check_writes_saved(truth) }
}
