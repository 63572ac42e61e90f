//! The coordinators' replicated state machine.
//!
//! Each subject has a directory. Its `command.rs` defines and dispatches its commands, and its
//! `fields.rs` has its part of the records. Each of those types has its own tags, so a new command or
//! field changes one subject's files.

pub(crate) mod archive;
pub(crate) mod catalog;
pub(crate) mod cell;
pub(crate) mod command;
pub(crate) mod encoding;
pub(crate) mod host;
pub(crate) mod integrity;
mod outcome;
pub(crate) mod placement;
pub(crate) mod recovery;
mod rules;
pub(crate) mod session;
pub(crate) mod store;
pub(crate) mod tenant;
pub(crate) mod transaction;

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};

pub use self::archive::command::ArchiveCommand;
pub use self::archive::exceptions::ArchiveWait;
pub use self::catalog::Template;
pub use self::catalog::command::CatalogCommand;
pub use self::catalog::entries::{SavePoint, Source};
pub use self::catalog::forks::ForkRequest;
pub use self::catalog::loans::Loan;
pub use self::catalog::records::CatalogRecord;
pub use self::catalog::snapshots::NamedSnapshot;
pub use self::catalog::template_damage::TemplateDamage;
pub use self::command::Command;
pub use self::host::command::{HostCommand, Registration};
pub use self::host::inventory::VmInventory;
pub use self::host::{Host, Lease, LeaseId, LeaseState};
pub use self::integrity::Integrity;
use self::integrity::VerificationKey;
pub use self::integrity::command::IntegrityCommand;
pub use self::integrity::unreported::{UnreportedLookup, UnreportedSnapshot};
pub use self::outcome::{Accepted, Effect, Outcome, Refusal};
pub use self::placement::command::PlacementCommand;
use self::placement::{AvailableHosts, HostRing, TemplateHosts};
pub use self::recovery::command::RecoveryCommand;
pub use self::recovery::lost_log::DeferredComparison;
pub use self::recovery::record_hint::RecordHint;
pub use self::recovery::replay::ReplayStep;
pub use self::recovery::search::{FoundManifest, SearchResult};
pub use self::recovery::{FoundSnapshot, RecoveryPhase, RecoveryStep};
pub use self::rules::RulesVersion;
pub use self::session::command::{NewSession, ResumeOptions, SessionCommand};
pub use self::session::history::SessionEvent;
use self::session::records::SessionRecords;
pub use self::session::resume::{CallId, ResumeFence};
pub use self::session::resume_plan::ResumePlan;
pub use self::session::resume_stage::ResumeStage;
pub use self::session::retention::Retention;
use self::session::shared_specs::SharedSpecs;
use self::session::tombstones::Removals;
pub use self::session::{SavedSnapshot, Session, SessionSpec, StartFailure};
pub use self::store::command::StoreCommand;
pub use self::store::{BindingBasis, InvalidTimelineId, StoreId};
use crate::legacy::placement::RebalancingBudget;
use crate::{ClusterId, HostId, LogIndex, SessionId, SessionState, TemplateName};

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
    rollback_required_count: usize,
    /// The records that clients cannot see.
    hidden_sessions: OrdSet<SessionId>,
    pending_verifications: OrdSet<VerificationKey>,
    /// The keys of [`Session::get_expiry_key`].
    expiring_sessions: OrdSet<(i64, SessionId)>,
    shared_specs: SharedSpecs,
    /// The healthy hosts that accept VMs.
    available_hosts: AvailableHosts,
    /// The other hosts that accept VMs.
    unhealthy_hosts: AvailableHosts,
    /// The `available_hosts` that have not entered their reserve for resumes.
    drain_destinations: AvailableHosts,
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
    /// The time that leaders have counted while any record was removable.
    retention_time: Duration,
    catalog: catalog::ClusterFields,
    recovery: recovery::ClusterFields,
    store: store::ClusterFields,
    archive: archive::ClusterFields,
    tenant: tenant::ClusterFields,
    cell: cell::CellFields,
    usage: tenant::usage::UsageIndex,
}

impl ClusterState {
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
            (None, None) => Box::new(self.sessions.list_after(cursor.cloned())),
            (None, Some(SessionState::Idle)) => {
                Box::new(self.sessions.list_idle_after(cursor.cloned()))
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

    /// Returns the number of sessions whose resume needs a rollback.
    pub fn count_rollback_required_sessions(&self) -> usize {
        self.rollback_required_count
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
