//! The coordinators' replicated state machine.

mod abandoned_uploads;
mod adoption;
mod backup_check;
mod command;
mod drain;
mod encoding;
mod extension;
mod history;
mod host;
mod host_commands;
mod integrity;
mod inventory;
mod limits;
mod lost_log;
mod placement;
mod record_hint;
mod records;
mod recovered_spec;
mod recovery;
mod reported_records;
mod reports;
mod resume;
mod resume_stage;
mod retention;
mod rules;
mod search;
mod session;
mod session_commands;
mod shared_specs;
mod store_binding;
mod template_damage;
mod tombstones;
mod transaction;
mod unsavable;

use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

pub use self::command::{
    Accepted, Command, Effect, NewSession, Outcome, Refusal, Registration, ResumeOptions,
};
use self::extension::Version4ClusterFields;
pub use self::history::SessionEvent;
pub use self::host::{Host, Lease, LeaseId, LeaseState};
pub use self::integrity::Integrity;
use self::integrity::VerificationKey;
pub use self::inventory::VmInventory;
use self::placement::{AvailableHosts, HostRing, RebalancingBudget, TemplateHosts};
pub use self::record_hint::RecordHint;
use self::records::SessionRecords;
pub use self::recovery::{FoundSnapshot, RecoveryPhase, RecoveryStep};
pub use self::resume::{CallId, ResumeFence};
pub use self::resume_stage::ResumeStage;
pub use self::retention::Retention;
pub use self::rules::RulesVersion;
pub use self::search::{FoundManifest, SearchResult};
pub use self::session::{SavedSnapshot, Session, SessionSpec, StartFailure, Template};
use self::shared_specs::SharedSpecs;
pub use self::store_binding::{BindingBasis, StoreId};
pub use self::template_damage::TemplateDamage;
use self::tombstones::Removals;
use self::transaction::Transaction;
use crate::{ClusterId, HostId, LogIndex, SessionId, SessionState, TemplateName, Term};

/// Every session, host and template. The maps are persistent, so a clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterState {
    id: Option<ClusterId>,
    rules_version: RulesVersion,
    sessions: SessionRecords,
    hosts: OrdMap<HostId, Arc<Host>>,
    templates: OrdMap<TemplateName, Arc<Template>>,
    damaged_templates: OrdMap<TemplateName, TemplateDamage>,
    /// The existing sessions, indexed by `SessionState as usize`. The idle ones are only counted:
    /// they are the majority, so a scan of all sessions finds them.
    sessions_by_state: [OrdSet<SessionId>; SessionState::ALL.len()],
    idle_count: usize,
    deleted_count: usize,
    /// The records that clients cannot see.
    hidden_sessions: OrdSet<SessionId>,
    pending_verifications: OrdSet<VerificationKey>,
    shared_specs: SharedSpecs,
    /// The healthy hosts that accept VMs.
    available_hosts: AvailableHosts,
    /// The other hosts that accept VMs.
    unhealthy_hosts: AvailableHosts,
    /// Every host.
    host_ring: HostRing,
    template_hosts: TemplateHosts,
    rebalancing_budget: RebalancingBudget,
    /// Every host, by the log index at which its current lease generation began.
    lease_order: OrdSet<(LogIndex, HostId)>,
    epoch_alarm_count: u64,
    recovery_phase: Option<RecoveryPhase>,
    /// Above every epoch and incarnation that was issued before the latest restore, or 0.
    counter_floor: u64,
    removals: Removals,
    version4: Version4ClusterFields,
}

impl ClusterState {
    /// Applies the log entry at `term` and `index`.
    pub fn apply(&mut self, term: Term, index: LogIndex, command: Command) -> (Outcome, Effect) {
        if let Err(refusal) = command.validate() {
            return (Err(refusal), Effect::default());
        }
        let cause = command.get_cause(self);
        let mut transaction = Transaction::new(self, index, cause);
        let session_id = command.get_session_id().cloned();
        let result = match command {
            Command::Recover(step) => transaction.apply_recovery_step(step),
            _ if !command.is_allowed_in(
                transaction.state.recovery_phase,
                transaction.state.rules_version,
            ) =>
            {
                Err(Refusal::Recovering)
            }
            _ if transaction.state.is_refused_after_log_loss(&command) => Err(Refusal::LogLost),
            Command::RecordLostLog(counter_floor) => transaction.record_lost_log(counter_floor),
            Command::Initialize(id) => {
                transaction.state.id.get_or_insert(id);
                Ok(())
            }
            Command::BindStore(id, addresses, basis) => {
                transaction.state.bind_store(id, addresses, basis)
            }
            Command::ConfirmStore(id) => transaction
                .state
                .confirm_store(id)
                .map(|()| transaction.apply_deferred_retirements()),
            Command::RecordStoreAcceptance(replica_id, label) => {
                transaction.state.record_store_acceptance(replica_id, label);
                Ok(())
            }
            Command::UpgradeRules(version) => {
                transaction.upgrade_rules(version);
                Ok(())
            }
            Command::AddTemplate(template) => transaction.add_template(template),
            Command::AbandonUpload(name, upload_id) => transaction.abandon_upload(name, upload_id),
            Command::ReportTemplateDamage(name) => transaction.report_template_damage(name),
            Command::ClearTemplateDamage(name, report_index) => {
                transaction.clear_template_damage(&name, report_index)
            }
            Command::CreateSession(request) => transaction.create_session(request, None),
            Command::CreateUnusedSession(request, index) => {
                transaction.create_session(request, Some(index))
            }
            Command::RemoveRecords(ids) => {
                transaction.remove_records(&ids);
                Ok(())
            }
            Command::ScheduleRemovals(ids, time) => {
                transaction.schedule_removals(&ids, time);
                Ok(())
            }
            Command::NoteUnrecordedCapture(id, capture) => {
                transaction.note_unrecorded_capture(&id, capture)
            }
            Command::RecordLookup { session, removal_index, has_tombstone } => {
                transaction.record_lookup(session, removal_index, has_tombstone)
            }
            Command::Resume(id, options) => transaction.resume(&id, options, None),
            Command::FencedResume(id, options, fence) => {
                transaction.resume(&id, options, Some(fence))
            }
            Command::Evict(id, epoch) | Command::HastenDrain(id, epoch) => {
                transaction.evict(&id, epoch)
            }
            Command::SetIdleTimeout(id, timeout) => {
                transaction.set_idle_timeout(&id, None, timeout)
            }
            Command::UpdateIdleTimeout { session, generation, timeout } => {
                transaction.set_idle_timeout(&session, Some(generation), timeout)
            }
            Command::RequestVerification(id) => transaction.request_verification(&id),
            Command::RecordVerification { session, snapshot, examined_index, damage } => {
                transaction.record_verification(&session, snapshot, examined_index, damage)
            }
            Command::Checkpoint(id, epoch) => transaction.checkpoint(&id, epoch),
            Command::Delete(id, epoch) => transaction.delete(&id, epoch),
            Command::ApproveCollection { session, epoch, saved } => {
                transaction.state.approve_collection(&session, epoch, saved)
            }
            Command::RegisterHost(registration) => {
                transaction.register_host(registration, false, crate::HostHealth::Healthy)
            }
            Command::RegisterRestrictedHost { registration, has_unassigned_vms, is_disk_full } => {
                let health = if is_disk_full {
                    crate::HostHealth::DiskFull
                } else {
                    crate::HostHealth::Healthy
                };
                transaction.register_host(registration, has_unassigned_vms, health)
            }
            Command::Report { host, incarnation, unix_millis, reports } => {
                transaction.apply_reports(&host, incarnation, unix_millis, reports)
            }
            Command::ReportInventory { host, incarnation, inventory } => {
                transaction.record_inventory(&host, incarnation, inventory)
            }
            Command::RecordManifest(id, manifest) => transaction.record_manifest(&id, &manifest),
            Command::RecordLateSearch { session, unix_millis, result } => {
                transaction.record_late_search(&session, result, unix_millis)
            }
            Command::SetDraining { host, generation, is_draining } => {
                transaction.set_draining(&host, generation, is_draining)
            }
            Command::ClaimDrain(host, generation, id) => {
                transaction.claim_drain(&host, generation, id)
            }
            Command::ConfirmLost(host, incarnation) => transaction.confirm_lost(&host, incarnation),
            Command::DegradeLease { term: observed_term, .. }
            | Command::RecordSilence { term: observed_term, .. }
                if observed_term != term =>
            {
                Err(Refusal::StaleObservation)
            }
            Command::DegradeLease { lease, state, .. } => transaction.degrade_lease(&lease, state),
            Command::RenewLease(lease) => transaction.renew_lease(&lease),
            Command::RecordSilence { lease, silence, .. } => {
                transaction.record_silence(&lease, silence)
            }
            Command::SetHostHealth { host, incarnation, health } => {
                transaction.set_host_health(&host, incarnation, health)
            }
            Command::MoveRestore { session, vm, targets } => {
                transaction.move_restore(&session, vm, &targets)
            }
        };
        if let (Some(id), Err(refusal)) = (session_id, &result) {
            transaction.record_rejection(&id, refusal.to_string());
            if *refusal == Refusal::AwaitingDrain {
                transaction.effect.resume_stages.push((id, ResumeStage::AwaitingDrain));
            }
        }
        (result.map(|()| transaction.accepted), transaction.effect)
    }

    /// Returns the cluster's id, once it is initialized.
    pub fn id(&self) -> Option<&ClusterId> {
        self.id.as_ref()
    }

    /// Returns a session that clients can see.
    pub fn get_session(&self, id: &SessionId) -> Option<Arc<Session>> {
        self.get_record(id).filter(|session| session.exists())
    }

    /// Returns a session's record, also if its create failed.
    pub fn get_record(&self, id: &SessionId) -> Option<Arc<Session>> {
        self.sessions.get(id)
    }

    /// Returns the sessions after `cursor` that are in `state` and on `host`, in ascending order.
    pub fn list_sessions<'a>(
        &'a self,
        state: Option<SessionState>,
        host: Option<&'a HostId>,
        cursor: Option<&SessionId>,
    ) -> impl Iterator<Item = Arc<Session>> + use<'a> {
        let range = (cursor.cloned().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let sessions: Box<dyn Iterator<Item = Arc<Session>>> = match (host, state) {
            (Some(host), _) => {
                let ids = self.get_host(host).map(|host| host.list_session_ids(cursor));
                Box::new(ids.into_iter().flatten().filter_map(|id| self.get_record(&id)))
            }
            (None, None | Some(SessionState::Idle)) => {
                Box::new(self.sessions.list_after(cursor.cloned()))
            }
            (None, Some(state)) => {
                let ids = self.sessions_by_state[state as usize].range(range);
                Box::new(ids.filter_map(|id| self.get_record(id)))
            }
        };
        sessions.filter(move |session| {
            session.exists()
                && state.is_none_or(|state| session.state() == state)
                && host.is_none_or(|host| session.host() == Some(host))
        })
    }

    /// Returns the id of every record in ascending order. Failed creates count.
    pub fn list_session_ids(&self) -> impl Iterator<Item = &SessionId> {
        self.sessions.ids()
    }

    /// Returns the id at `position` in ascending order. Failed creates count.
    pub fn get_session_id_at(&self, position: usize) -> Option<&SessionId> {
        self.sessions.ids().nth(position)
    }

    /// Returns the number of sessions in `state`.
    pub fn count_sessions(&self, state: SessionState) -> usize {
        match state {
            SessionState::Idle => self.idle_count,
            _ => self.sessions_by_state[state as usize].len(),
        }
    }

    /// Returns the number of dead sessions that a client has deleted.
    pub fn count_deleted_sessions(&self) -> usize {
        self.deleted_count
    }

    /// Returns the number of sessions with an epoch alarm.
    pub fn epoch_alarm_count(&self) -> u64 {
        self.epoch_alarm_count
    }

    /// Returns a host.
    pub fn get_host(&self, id: &HostId) -> Option<&Host> {
        self.hosts.get(id).map(Arc::as_ref)
    }

    /// Returns a host, or the refusal that names it.
    pub fn require_host(&self, id: &HostId) -> Result<&Host, Refusal> {
        self.get_host(id).ok_or_else(|| Refusal::UnknownHost(id.clone()))
    }

    /// Returns a session that clients can see, or the refusal that names it.
    pub fn require_session(&self, id: &SessionId) -> Result<Arc<Session>, Refusal> {
        self.get_session(id).ok_or_else(|| Refusal::UnknownSession(id.clone()))
    }

    /// Returns all hosts in ascending order.
    pub fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.hosts.values().map(Arc::as_ref)
    }

    /// Returns the hosts that registered or renewed their lease after `since_index`, newest first,
    /// each with the log index at which it last did.
    pub(crate) fn list_lease_starts(
        &self,
        since_index: LogIndex,
    ) -> impl Iterator<Item = &(LogIndex, HostId)> {
        self.lease_order.iter().rev().take_while(move |(index, _)| *index > since_index)
    }

    /// Returns all templates in ascending order.
    pub fn templates(&self) -> impl Iterator<Item = &Template> {
        self.templates.values().map(Arc::as_ref)
    }
}
