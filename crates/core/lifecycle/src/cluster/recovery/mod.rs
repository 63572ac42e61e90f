//! Recovering a cluster whose coordinators have lost their state.
//!
//! [`replay`] continues from the archived log. The *importer* is for a bucket without one: it rebuilds the
//! sessions of a backup from the store's listings and from the hosts' VMs, none of which is provably
//! current. A session that may have had a later VM is *unverified*, and thereby `rollback_required`, until
//! a client accepts what was found. Both raise all counters above those that the lost cluster can have issued.

pub(crate) mod adoption;
pub(crate) mod backup_check;
pub(crate) mod command;
mod destinations;
mod fields;
pub(crate) mod lost_log;
mod policies;
pub(crate) mod record_hint;
pub(crate) mod recovered_spec;
pub(crate) mod replay;
pub(crate) mod reported_records;
pub(crate) mod search;
mod templates;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};
use serde::{Deserialize, Serialize};

pub(crate) use self::fields::{ClusterFields, HostFields, SessionFields};
use super::session::transitions::validate_size;
use super::transaction::Transaction;
use super::{
    ClusterState, Lease, LeaseState, Refusal, RulesVersion, SearchResult, Session, SessionSpec,
    Template,
};
use crate::{
    Attempt, Epoch, Generation, Incarnation, NetworkPolicy, SessionId, SessionNetwork, SnapshotId,
    SnapshotOrigin, SnapshotRef, VmId, VmSize,
};

/// More than the lost cluster can have added to any counter after the backup.
pub(crate) const COUNTER_GAP: u64 = 1 << 32;
/// Limit on the term by which the wall time raises a floor that is ahead of it. One unit is a millisecond,
/// so the term rises while the floor is less than 62 times [`COUNTER_GAP`] ahead.
const MAX_FLOOR_OFFSET: u64 = 1 << 28;
/// Limit on the wall clock's contribution. It keeps counters exact as JSON numbers, below 2^53.
const MAX_UNIX_MICROS: u64 = (1 << 53) - (1 << 48);
/// No cluster has issued a higher epoch, whatever a host reports.
pub(crate) const MAX_ISSUED_EPOCH: Epoch = Epoch(MAX_UNIX_MICROS + (1 << 47));

/// A step of a recovery. Clients are refused until the last has ended. Each recovery begins with
/// [`Self::Loading`]; only the importer has the first three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryPhase {
    /// The state is a backup, and no host is accepted.
    Restored,
    /// The counters are raised. The lost cluster's leases run out, and then the store is searched.
    Reconciling {
        /// The longest lease that the lost cluster is known to have granted.
        lease_duration: Duration,
    },
    /// Hosts report the lost cluster's VMs, before any client can roll their sessions back.
    Adopting,
    /// The state is a backup or has lost commands, and the archive is being replayed.
    Loading,
    /// The state is the archive's. The hosts confirm its end, and a new timeline is opened there.
    Fencing,
    /// The hosts stop following the former timeline, and describe their VMs.
    Surveying,
    /// The state is recovered. The agents remain witnesses until it is archived.
    Archiving,
    /// The agents exit, register again and report their VMs.
    Reconnecting,
}

impl RecoveryPhase {
    /// Returns whether hosts may register, and hold leases.
    pub(crate) fn admits_hosts(self) -> bool {
        matches!(self, Self::Reconciling { .. }) || self.admits_reports()
    }

    /// Returns whether hosts' reports apply.
    pub fn admits_reports(self) -> bool {
        matches!(self, Self::Adopting | Self::Reconnecting)
    }

    pub(crate) fn awaits_evidence(self) -> bool {
        matches!(self, Self::Fencing | Self::Surveying)
    }
}

/// A command that is valid in one [`RecoveryPhase`].
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum RecoveryStep {
    /// Raises every counter, and makes every session unverified.
    #[tag(1)]
    Begin {
        /// A lower bound of the new counters, from [`ClusterState::choose_counter_floor`].
        #[tag(1)]
        unix_micros: u64,
        /// The proposer's lease duration.
        #[tag(2)]
        lease_duration: Duration,
    },
    /// [`Self::RecordSearch`] before [`RulesVersion::Version4`]. Only earlier logs have it.
    #[tag(2)]
    RecordSnapshots {
        /// The proposer's wall time, for display.
        #[tag(1)]
        unix_millis: i64,
        /// The results of the search.
        #[tag(2)]
        sessions: Vec<(SessionId, Option<FoundSnapshot>)>,
    },
    /// States that the lost cluster's leases have expired and that the whole store was searched.
    #[tag(3)]
    StartAdoption,
    /// Admits clients, once each host that holds a lease has reported its VMs.
    #[tag(4)]
    Finish,
    /// Records what the store has of each of some sessions.
    #[tag(5)]
    RecordSearch {
        /// The proposer's wall time, for display.
        #[tag(1)]
        unix_millis: i64,
        /// The results of the search.
        #[tag(2)]
        sessions: Vec<(SessionId, SearchResult)>,
    },
    /// Registers a template that the store records, unless its name is used.
    #[tag(6)]
    RecordTemplate(Box<Template>),
    /// Applies the hints that the store has, after the search of their sessions.
    #[tag(7)]
    ApplyHints(Vec<super::RecordHint>),
    /// Adopts the id and the cells of the region that the store records, unless the backup's are later.
    #[tag(8)]
    RecordRegion(crate::ClusterId, crate::Region),
    /// Applies the store's record of a name or a fork, before the search. It needs rules version 6.
    #[tag(20)]
    RecordCatalogEntry(Box<crate::CatalogRecord>),
    /// Deletes the tenants and revokes the keys that the store records so. Only rules version 6 writes such records.
    #[tag(9)]
    RecordRemovals(Vec<crate::TenantName>, Vec<crate::KeyHash>),
    /// Unregisters those of some builds without a manifest that nothing uses, after the search. It needs rules version 6.
    #[tag(21)]
    RecordMissingBuilds(Vec<crate::TemplateName>),
}

/// A session's snapshot that a listing of the store showed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundSnapshot {
    /// The snapshot.
    pub snapshot: SnapshotRef,
    /// The size of the captured VM.
    pub size: VmSize,
    /// The base image to which it refers.
    pub template: Option<SnapshotRef>,
}

impl SnapshotId {
    /// Returns whether a recovery has raised the counters between the start of `vm` and this capture.
    pub fn follows_recovery_of(self, vm: VmId) -> bool {
        self.incarnation.0.saturating_sub(vm.0) >= COUNTER_GAP / 2
    }

    /// Returns whether this capture may follow a rollback that has discarded `vm`, despite its higher id.
    pub fn may_supersede(self, vm: VmId) -> bool {
        self.vm < vm && self.follows_recovery_of(vm)
    }
}

impl ClusterState {
    /// Returns the lowest sequence number with which the archived log may continue. After an import, a
    /// former replica can still store the successor of a lost segment, which must not look like the end.
    pub fn get_min_archive_sequence(&self) -> u64 {
        if self.recovery.is_imported { self.counter_floor } else { 0 }
    }

    /// Returns whether a recovery needs the agents as witnesses, so that none may be answered or fenced.
    pub fn is_refusing_hosts(&self) -> bool {
        self.recovery_phase.is_some_and(|phase| !phase.admits_hosts())
    }

    /// Returns whether a recovery is in progress that has not turned to the importer.
    pub fn is_replaying(&self) -> bool {
        use RecoveryPhase::{Adopting, Reconciling, Restored};
        !matches!(self.recovery_phase, None | Some(Restored | Reconciling { .. } | Adopting))
    }

    /// Begins the importer's first phase, in which each earlier release began a recovery.
    pub fn mark_restored(&mut self) {
        self.recovery_phase = Some(RecoveryPhase::Restored);
        self.store.backup_store_id = self.store_id();
        if std::mem::take(&mut self.store.is_store_accepted) {
            self.store.acceptance_counter_floor = self.counter_floor;
        }
        for id in self.hosts.clone().keys() {
            let host = self.hosts.get_mut(id).expect("the key is from this map");
            let previous_availability = host.get_availability();
            Arc::make_mut(host).inventory = None;
            let availability = host.get_availability();
            self.index_host(id, Some(previous_availability), availability);
        }
    }

    /// Returns the phase of the recovery from a backup, while one is in progress.
    pub fn recovery_phase(&self) -> Option<RecoveryPhase> {
        self.recovery_phase
    }

    /// Returns whether the latest restored backup has a store id.
    pub fn has_backup_store_id(&self) -> bool {
        self.store.backup_store_id.is_some()
    }

    /// Returns whether `incarnation` was issued before the latest restore.
    pub fn is_incarnation_before_restore(&self, incarnation: Incarnation) -> bool {
        self.recovery_phase == Some(RecoveryPhase::Restored) || incarnation.0 <= self.counter_floor
    }

    /// Returns the value to which a restore of this backup raises the counters. `stored_floor` is the
    /// highest of all earlier restores of the cluster, which the backup may not know. The wall time
    /// covers the restores of releases that stored none.
    ///
    /// The result rises with `unix_micros` even while it is ahead of that, because restores into two
    /// copies of a bucket have the same `stored_floor`.
    pub fn choose_counter_floor(&self, unix_micros: u64, stored_floor: u64) -> u64 {
        let stored_floor =
            if is_bug_planted("r1_restore_repeats_counters") { 0 } else { stored_floor };
        let min_floor = self.compute_counter_floor(stored_floor.saturating_add(COUNTER_GAP));
        let lead_millis = (min_floor + MAX_FLOOR_OFFSET).saturating_sub(unix_micros) / 1000;
        let offset = MAX_FLOOR_OFFSET.saturating_sub(lead_millis);
        self.compute_counter_floor(unix_micros.max(min_floor + offset))
    }

    fn compute_counter_floor(&self, min_floor: u64) -> u64 {
        (self.find_highest_counter() + COUNTER_GAP).max(min_floor.min(MAX_UNIX_MICROS))
    }

    pub(crate) fn find_highest_counter(&self) -> u64 {
        let epochs = self
            .sessions
            .list_after(None)
            .map(|it| it.epoch.max(it.alarm_epoch.unwrap_or_default()));
        let hosts = self.hosts().map(|host| host.incarnation.0.max(host.generation.0));
        epochs
            .map(|epoch| epoch.0)
            .chain(hosts)
            .fold(self.counter_floor.max(self.removals.max_epoch.0), u64::max)
    }
}

impl Transaction<'_> {
    /// Records that a recovery has given up a bucket, and with it the records of its revocations.
    pub(crate) fn record_abandoned_revocations(&mut self) {
        use RecoveryPhase::{Adopting, Loading, Reconciling, Restored};
        match self.state.recovery_phase {
            _ if !self.state.has_version6_rules() => {}
            Some(Loading | Restored | Reconciling { .. }) => {
                self.state.recovery.may_lack_revocations = true;
            }
            None | Some(Adopting) if self.state.recovery.is_imported => self.suspend_keys(),
            // The conclusion of a replay knows whether its archive has a gap.
            _ => {}
        }
    }

    pub(crate) fn apply_recovery_step(&mut self, step: RecoveryStep) -> Result<(), Refusal> {
        let phase = match (self.state.recovery_phase, step) {
            (
                Some(RecoveryPhase::Restored),
                RecoveryStep::Begin { unix_micros, lease_duration },
            ) => {
                let leases = self.state.hosts().flat_map(|host| host.leases.values());
                let lease_duration = leases.map(|it| it.duration).fold(lease_duration, Ord::max);
                self.raise_counters(unix_micros);
                Some(RecoveryPhase::Reconciling { lease_duration })
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordSnapshots { unix_millis, sessions },
            ) => {
                for (id, found) in sessions {
                    self.record_search_result(&id, found, unix_millis);
                }
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordSearch { unix_millis, sessions },
            ) => {
                for (id, result) in sessions {
                    self.record_search(&id, result, unix_millis);
                }
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordTemplate(template),
            ) => {
                if validate_size(template.size).is_ok() {
                    self.recover_template(template.snapshot, template.size);
                }
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordRegion(id, region),
            ) => {
                self.recover_region(id, region)?;
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordRemovals(tenants, keys),
            ) => {
                self.record_removals(&tenants, keys);
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordCatalogEntry(record),
            ) => {
                self.recover_catalog_record(*record);
                phase
            }
            (
                phase @ Some(RecoveryPhase::Reconciling { .. }),
                RecoveryStep::RecordMissingBuilds(names),
            ) if self.state.has_version6_rules() => {
                self.unregister_missing_builds(&names);
                phase
            }
            (phase @ Some(RecoveryPhase::Reconciling { .. }), RecoveryStep::ApplyHints(hints)) => {
                hints.into_iter().for_each(|hint| self.add_record_hint(hint));
                phase
            }
            (Some(RecoveryPhase::Reconciling { .. }), RecoveryStep::StartAdoption) => {
                if std::mem::take(&mut self.state.recovery.may_lack_revocations) {
                    self.suspend_keys();
                }
                Some(RecoveryPhase::Adopting)
            }
            (Some(RecoveryPhase::Adopting), RecoveryStep::Finish)
                if self.state.rules_version < RulesVersion::Version4
                    || self.state.find_unreported_host().is_none() =>
            {
                None
            }
            _ => return Err(Refusal::StaleObservation),
        };
        self.set_recovery_phase(phase);
        Ok(())
    }

    /// Also forgets every VM. Hosts report the ones that still exist as unassigned.
    fn raise_counters(&mut self, unix_micros: u64) {
        let floor = self.state.compute_counter_floor(unix_micros);
        if self.state.has_version6_rules() {
            self.state.recovery.backup_counter_floor = self.state.counter_floor;
        }
        (self.state.counter_floor, self.state.recovery.lost_log_index) = (floor, None);
        self.state.recovery.unapplied_hints.clear();
        let is_version4 = self.state.rules_version >= RulesVersion::Version4;
        if is_version4 {
            self.require_lookups();
        }
        self.require_region_confirmation();
        for mut session in self.state.sessions.clone().list_after(None).map(Arc::unwrap_or_clone) {
            session.forget_migration();
            (session.starting, session.activated, session.retired) = (None, None, Vec::new());
            (session.start_failure, session.alarm_epoch) = (None, None);
            session.epoch = Epoch(floor);
            if !session.exists() {
                session.first_epoch = Epoch(floor);
            } else if session.deleted_at_epoch.is_none() {
                self.reset_policies(&mut session);
                self.mark_unverified(&mut session);
            }
            self.store_session(session);
        }
        for id in self.state.hosts.clone().keys() {
            self.update_host(id, |host| {
                let is_lost = is_version4 && host.lease().state == LeaseState::Lost;
                let state = if is_lost { LeaseState::Lost } else { LeaseState::Expired };
                let lease = Lease { state, ..*host.lease() };
                (host.incarnation, host.generation) = (Incarnation(floor), Generation(floor));
                host.start_nonce = floor;
                host.recovery.reported_sessions.clear();
                host.recovery.deferred_retirement_count = 0;
                host.leases = BTreeMap::from([(host.incarnation, lease)]);
            });
        }
        self.effect = Default::default();
    }

    fn mark_unverified(&self, session: &mut Session) {
        session.was_activated = true;
        session.is_unverified = !is_bug_planted("r14_restored_session_is_current");
        // A client that compares counts must notice the next rollback, whatever it saw last.
        let floor = self.state.counter_floor;
        session.rollback_count = floor;
        if self.state.rules_version >= RulesVersion::Version4 {
            // Hosts and late resumes name evictions by their number.
            session.attempt = session.attempt.max(Attempt(floor));
            let extension = session.extension_mut();
            (extension.idle_timeout_generation, extension.reboot_count) =
                (Generation(floor), floor);
            (extension.recovery.adopted_vm, extension.recovery.awaited_vm) = (None, None);
            (extension.recovery.read_capture, extension.recovery.has_all_saves) = (None, false);
            extension.recovery.deferred_retirements.clear();
        }
        if self.state.has_version5_rules() {
            // A VM can have a policy that the state has lost. Generation 0 would deny that.
            session.extension_mut().network.generation = Generation(floor.max(1));
        }
    }

    /// Returns the record of a session of the lost cluster, which may have been created after the
    /// backup. The metadata of such a session is lost.
    pub(crate) fn get_recovered_session(&self, id: &SessionId, size: VmSize) -> Session {
        let spec = SessionSpec { size, template: None, metadata: Default::default() };
        let mut session = match self.state.copy_record(id) {
            Some(session) if session.exists() => return session,
            Some(session) if session.spec.size == size => session,
            Some(session) => Session { spec: Arc::new(spec), ..session },
            None => Session::new(id.clone(), spec, self.state.counter_floor),
        };
        record_coverage("session_after_backup_recovered");
        session.first_epoch = Epoch::default();
        if self.state.rules_version >= RulesVersion::Version4 {
            session.reset_spec(size);
        }
        if self.state.has_version5_rules() {
            // Neither a VM nor a snapshot records the policy.
            session.extension_mut().network =
                SessionNetwork::new(NetworkPolicy::CLOSED, Generation::default());
        }
        self.reset_policies(&mut session);
        self.mark_unverified(&mut session);
        session
    }

    /// Returns the template of a found snapshot, and registers it if its name is unused.
    pub(crate) fn recover_template(
        &mut self,
        snapshot: SnapshotRef,
        size: VmSize,
    ) -> Option<Arc<Template>> {
        let SnapshotOrigin::Template { name, .. } = snapshot.origin.clone() else { return None };
        let mut builds = self.state.templates.values();
        if let Some(build) = builds.find(|build| (build.size, &build.snapshot) == (size, &snapshot))
        {
            return Some(build.clone());
        }
        let template = Arc::new(Template { name: name.clone(), size, snapshot });
        let registered = self.state.templates.entry(name).or_insert_with(|| template.clone());
        Some(if *registered == template { registered.clone() } else { template })
    }
}
