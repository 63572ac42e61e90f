//! Continuing from the archived log (R29).
//!
//! The archive lacks only a *tail* of commands whose effects did not wait for it. For each session
//! that is at most one activation, from its archived snapshot, on a host with an archived lease. The
//! agent process that carried it out is its *witness*. If every such agent answers, the recovered state
//! is exact. Otherwise each session that could have had such a VM is unverified.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet, Vector};
use sandplane_encoding::Numbered;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::RecoveryPhase;
use crate::cluster::session::{Eviction, Placement};
use crate::cluster::transaction::Transaction;
use crate::{
    ArchivePosition, Attempt, ClusterId, ClusterState, Epoch, Generation, Host, HostId,
    Incarnation, LeaseId, LeaseState, Refusal, Session, SessionId, TimelineId, VmEvidence,
    truncate_message,
};

/// More than the number of entries in a tail.
const INDEX_GAP: u64 = 1 << 36;

/// A command that is valid in one phase of a replay.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub enum ReplayStep {
    /// Adds a chunk of an encoded state. The first chunk replaces an earlier upload.
    #[tag(1)]
    AppendImage {
        /// Identifies the chunks of one encoding.
        #[tag(1)]
        upload_id: u64,
        /// The number of earlier chunks.
        #[tag(2)]
        chunk_index: u64,
        /// The chunk.
        #[tag(3)]
        data: Arc<[u8]>,
    },
    /// Replaces the state with the upload of this id, which is the archive's state at this position.
    #[tag(2)]
    InstallImage(u64, ArchivePosition),
    /// States that a new timeline follows the installed state in the archive.
    #[tag(3)]
    StartSurvey {
        /// The position of its first segment.
        #[tag(1, required)]
        opening: ArchivePosition,
        /// Whether the operator has given up archived commands that followed it.
        #[tag(2)]
        has_gap: bool,
    },
    /// Records a fenced host's VMs, or `None` if its answering process is no witness.
    #[tag(4)]
    RecordEvidence(HostId, Option<Vec<VmEvidence>>),
    /// Raises every counter, and applies the evidence of all hosts.
    #[tag(5)]
    Conclude {
        /// A lower bound of the new counters, from [`ClusterState::choose_counter_floor`].
        #[tag(1)]
        min_floor: u64,
        /// The proposer's lease duration.
        #[tag(2)]
        lease_duration: Duration,
    },
    /// States that the conclusion with this counter floor is archived, so that the witnesses may exit.
    #[tag(6)]
    AdmitHosts(u64),
    /// Ends the recovery.
    #[tag(7)]
    AdmitClients,
    /// States that the leases from before this counter floor have expired.
    #[tag(8)]
    AllowRollbacks(u64),
    /// Begins the search of a bucket that has no usable archive.
    #[tag(9)]
    StartImport,
    /// Records what the recovery waits for, and the operator's next step.
    #[tag(10)]
    RecordWaitCause(String),
}

/// The progress of a replay. It has the default value at all other times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Numbered)]
pub(crate) struct ReplayProgress {
    #[tag(1)]
    upload_id: u64,
    #[tag(2)]
    chunks: Vector<Arc<[u8]>>,
    #[tag(3)]
    installed_position: Option<ArchivePosition>,
    /// The hosts that an operator has confirmed to be off.
    #[tag(4)]
    lost_hosts: OrdSet<HostId>,
    /// Whether each host that has answered is a witness.
    #[tag(5)]
    answers: OrdMap<HostId, bool>,
    #[tag(6)]
    has_gap: bool,
    #[tag(7)]
    latest_vms: OrdMap<SessionId, LatestVm>,
    #[tag(8)]
    wait_cause: Option<Arc<str>>,
    #[tag(9)]
    pub(crate) timeline: Option<TimelineId>,
}

/// A VM of which a witness shows that no later VM of its session has run.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
struct LatestVm {
    #[tag(1, required)]
    placement: Placement,
    #[tag(2)]
    has_exited: bool,
}

impl ClusterState {
    /// Returns a state that has only the id of the cluster whose archive is to be replayed.
    pub fn with_id(id: ClusterId) -> Self {
        Self { id: Some(id), ..Self::default() }
    }

    /// Marks the state from which a new Raft group starts. It refuses everything until it is recovered.
    pub fn mark_for_recovery(&mut self) {
        (self.recovery.index_offset, self.recovery.lost_log_index) = (0, None);
        self.recovery.may_lack_revocations = !self.has_version6_rules();
        self.start_replay();
    }

    pub(super) fn start_replay(&mut self) {
        self.recovery.deferred_comparison = None;
        self.recovery_phase = Some(RecoveryPhase::Loading);
        self.recovery.replay = ReplayProgress::default();
    }

    /// Returns the amount by which the index of each command exceeds that of its Raft entry.
    pub fn get_index_offset(&self) -> u64 {
        self.recovery.index_offset
    }

    /// Returns the position of the archived state that the current recovery has installed.
    pub fn get_replayed_position(&self) -> Option<ArchivePosition> {
        self.recovery.replay.installed_position
    }

    /// Returns the id of the image that the current recovery uploads, and its number of chunks.
    pub fn get_image_upload(&self) -> Option<(u64, u64)> {
        let ReplayProgress { upload_id, chunks, .. } = &self.recovery.replay;
        (!chunks.is_empty()).then_some((*upload_id, chunks.len() as u64))
    }

    /// Returns the timeline that the current recovery has committed. The archive may not have it yet.
    pub fn get_recovery_timeline(&self) -> Option<TimelineId> {
        self.recovery.replay.timeline
    }

    /// Returns whether the state includes every command that any recovered cluster has archived.
    pub fn has_whole_history(&self) -> bool {
        self.recovery.whole_history_floor == self.counter_floor
            && self.recovery_phase.is_none()
            && !self.is_log_lost()
    }

    /// Returns the latest [`ReplayStep::RecordWaitCause`] of the current phase.
    pub fn get_recovery_wait_cause(&self) -> Option<&str> {
        self.recovery.replay.wait_cause.as_deref()
    }

    /// Returns the longest lease that the former cluster may have granted, until that has expired.
    pub fn get_former_lease_duration(&self) -> Option<Duration> {
        self.recovery.former_lease_duration
    }

    /// Returns whether the current recovery needs the answer of `host`, and lacks it.
    pub fn awaits_evidence_of(&self, host: &Host) -> bool {
        let replay = &self.recovery.replay;
        host.has_lease()
            && !replay.lost_hosts.contains(&host.id)
            && !replay.answers.contains_key(&host.id)
    }

    /// Returns whether the current recovery has recorded an answer of `host`.
    pub fn has_evidence_of(&self, host: &HostId) -> bool {
        self.recovery.replay.answers.contains_key(host)
    }

    fn has_all_witnesses(&self) -> bool {
        let replay = &self.recovery.replay;
        let mut hosts = self.hosts().filter(|host| host.has_lease());
        (!replay.has_gap && hosts.all(|host| replay.answers.get(&host.id) == Some(&true)))
            || is_bug_planted("r14_restored_session_is_current")
    }
}

impl Host {
    /// Returns whether its current incarnation may run VMs.
    pub fn has_lease(&self) -> bool {
        self.lease().state < LeaseState::Expired
    }
}

impl Session {
    /// Returns whether `evidence` about the VM at `placement` shows that no later VM has run.
    fn is_latest_vm(&self, placement: &Placement, evidence: &VmEvidence) -> bool {
        if self.is_unverified || !self.exists() || self.deleted_at_epoch.is_some() {
            return false;
        }
        if let Some(vm) = self.activated.as_ref().filter(|vm| vm.placement.is_same_vm(placement)) {
            // A former cluster that still runs could complete an eviction or a migration after the answer.
            let is_migrating =
                self.get_migration().is_some() && !is_bug_planted("r34_recovery_thaws_source");
            return evidence.is_current && vm.eviction.is_none() && !is_migrating;
        }
        let is_starting = self.starting.as_ref().is_some_and(|vm| vm.placement == *placement);
        evidence.may_have_run
            && (is_starting || placement.vm.0 > self.epoch.0)
            && !is_bug_planted("r29_recovery_ignores_tail_vm")
    }
}

impl Transaction<'_> {
    pub(crate) fn apply_replay_step(&mut self, step: ReplayStep) -> Result<(), Refusal> {
        use RecoveryPhase::{Archiving, Fencing, Loading, Reconnecting, Surveying};
        let (phase, floor) = (self.state.recovery_phase, self.state.counter_floor);
        let replay = &mut self.state.recovery.replay;
        let installed_index = replay.installed_position.map(|position| position.index);
        match (phase, step) {
            (Some(_), ReplayStep::RecordWaitCause(cause)) => {
                replay.wait_cause = Some(truncate_message(cause).into());
            }
            (Some(Loading), ReplayStep::StartImport) => {
                *replay = ReplayProgress::default();
                self.state.recovery.is_imported = true;
                self.state.mark_restored();
            }
            (Some(Loading | Fencing), ReplayStep::AppendImage { upload_id, chunk_index, data }) => {
                if chunk_index == 0 {
                    (replay.upload_id, replay.chunks) = (upload_id, Vector::new());
                }
                if (upload_id, chunk_index) != (replay.upload_id, replay.chunks.len() as u64) {
                    return Err(Refusal::StaleObservation);
                }
                replay.chunks.push_back(data);
            }
            (Some(Loading | Fencing), ReplayStep::InstallImage(upload_id, position))
                if upload_id == replay.upload_id && Some(position.index) >= installed_index =>
            {
                self.install_image(position)?;
            }
            (Some(Fencing), ReplayStep::StartSurvey { opening, has_gap })
                if Some(opening.timeline) == replay.timeline
                    && Some(opening.index) == installed_index =>
            {
                replay.has_gap = has_gap;
                self.set_recovery_phase(Some(Surveying));
            }
            (Some(Surveying), ReplayStep::RecordEvidence(host, vms)) => {
                self.record_evidence(host, vms)?;
            }
            (Some(Surveying), ReplayStep::Conclude { min_floor, lease_duration }) => {
                self.conclude_replay(min_floor, lease_duration)?;
            }
            (Some(Archiving), ReplayStep::AdmitHosts(expected)) if expected == floor => {
                self.set_recovery_phase(Some(Reconnecting));
            }
            (Some(Reconnecting), ReplayStep::AdmitClients) => self.set_recovery_phase(None),
            (None, ReplayStep::AllowRollbacks(expected)) if expected == floor => {
                self.state.recovery.former_lease_duration = None;
            }
            _ => return Err(Refusal::StaleObservation),
        }
        Ok(())
    }

    pub(crate) fn set_recovery_phase(&mut self, phase: Option<RecoveryPhase>) {
        if std::mem::replace(&mut self.state.recovery_phase, phase) != phase {
            self.state.recovery.replay.wait_cause = None;
        }
    }

    /// Stops waiting for the evidence of a host. Its leases end with the conclusion.
    pub(crate) fn give_up_evidence(
        &mut self,
        id: &HostId,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        self.state.require_host(id)?.check_incarnation(incarnation)?;
        let replay = &mut self.state.recovery.replay;
        if replay.answers.contains_key(id) {
            return Err(Refusal::HostAlive(id.clone()));
        }
        replay.lost_hosts.insert(id.clone());
        Ok(())
    }

    fn install_image(&mut self, position: ArchivePosition) -> Result<(), Refusal> {
        if position.index.0 > u64::MAX / 2 {
            return Err(Refusal::OutOfRange(format!("the image has index {}", position.index)));
        }
        let chunks = std::mem::take(&mut self.state.recovery.replay.chunks);
        let mut bytes = Vec::with_capacity(chunks.iter().map(|chunk| chunk.len()).sum());
        chunks.into_iter().for_each(|chunk| bytes.extend_from_slice(&chunk));
        let mut image: ClusterState = sandplane_encoding::decode(&bytes)
            .map_err(|error| Refusal::OutOfRange(format!("the image is malformed: {error}")))?;
        let index_increase = (position.index.0 + INDEX_GAP).saturating_sub(self.index().0);
        image.recovery.index_offset = self.state.recovery.index_offset + index_increase;
        (image.recovery.lost_log_index, image.recovery.deferred_comparison) = (None, None);
        image.recovery.replay = ReplayProgress {
            installed_position: Some(position),
            timeline: self.state.recovery.replay.timeline,
            lost_hosts: self.state.recovery.replay.lost_hosts.clone(),
            ..ReplayProgress::default()
        };
        image.recovery_phase = Some(RecoveryPhase::Fencing);
        image.recovery.may_lack_revocations = self.state.recovery.may_lack_revocations;
        image.store = self.state.store.clone();
        *self.state = image;
        Ok(())
    }

    /// The first answer counts. It refutes an operator's statement that the host is off.
    fn record_evidence(
        &mut self,
        host: HostId,
        vms: Option<Vec<VmEvidence>>,
    ) -> Result<(), Refusal> {
        let incarnation = self.state.require_host(&host)?.incarnation;
        let replay = &mut self.state.recovery.replay;
        if replay.answers.contains_key(&host) {
            return Ok(());
        }
        replay.answers.insert(host.clone(), vms.is_some());
        replay.lost_hosts.remove(&host);
        for evidence in vms.into_iter().flatten() {
            let placement = Placement { vm: evidence.vm, host: host.clone(), incarnation };
            let record = self.state.get_record(&evidence.session);
            let latest_vms = &mut self.state.recovery.replay.latest_vms;
            if record.is_some_and(|session| session.is_latest_vm(&placement, &evidence))
                && latest_vms.get(&evidence.session).is_none_or(|vm| vm.placement.vm < placement.vm)
            {
                latest_vms.insert(
                    evidence.session,
                    LatestVm { placement, has_exited: evidence.has_exited },
                );
            }
        }
        Ok(())
    }

    fn conclude_replay(&mut self, min_floor: u64, lease_duration: Duration) -> Result<(), Refusal> {
        if self.state.hosts().any(|host| self.state.awaits_evidence_of(host)) {
            return Err(Refusal::StaleObservation);
        }
        let has_all_witnesses = self.state.has_all_witnesses();
        record_coverage(if has_all_witnesses {
            "recovery_is_exact"
        } else {
            "recovery_lacks_witness"
        });
        let replay = std::mem::take(&mut self.state.recovery.replay);
        let leases = self.state.hosts().flat_map(|host| host.leases.values());
        let lease_duration = leases.map(|lease| lease.duration).fold(lease_duration, Ord::max);
        self.state.recovery.former_lease_duration =
            self.state.recovery.former_lease_duration.max(Some(lease_duration));
        let floor = self.state.compute_counter_floor(min_floor);
        if !replay.has_gap && self.state.recovery.whole_history_floor == self.state.counter_floor {
            self.state.recovery.whole_history_floor = floor;
        }
        (self.state.counter_floor, self.state.recovery.is_imported) = (floor, false);
        if replay.has_gap && self.state.has_version6_rules() {
            self.require_region_confirmation();
        }
        let may_lack_revocations = std::mem::take(&mut self.state.recovery.may_lack_revocations);
        if replay.has_gap && (may_lack_revocations || self.state.has_version6_rules()) {
            self.suspend_keys();
        }
        // The iterator frees each record once it is replaced.
        for mut session in self.state.sessions.clone().into_sessions().map(Arc::unwrap_or_clone) {
            // If it has never run, the next agent reports it as unassigned.
            session.starting = None;
            session.forget_migration();
            session.clear_restore_attempts();
            if replay.has_gap && session.exists() {
                self.reset_policies(&mut session);
            }
            match replay.latest_vms.get(&session.id) {
                Some(vm) => self.adopt_latest_vm(&mut session, vm),
                None if has_all_witnesses || session.deleted_at_epoch.is_some() => {}
                None if self.state.get_session(&session.id).is_none() => {}
                None => self.require_consent(&mut session, replay.has_gap),
            }
            (session.epoch, session.alarm_epoch) = (Epoch(floor), None);
            session.attempt = session.attempt.max(Attempt(floor));
            session.extension_mut().idle_timeout_generation = Generation(floor);
            self.store_session(session);
            self.effect = Default::default();
        }
        for (id, host) in self.state.hosts.clone() {
            self.update_host(&id, |host| {
                (host.generation, host.inventory, host.awaits_inventory) =
                    (Generation(floor), None, true);
                host.silences.clear();
            });
            if replay.lost_hosts.contains(&id) {
                for (incarnation, lease) in host.leases() {
                    // The loss of an earlier lease can remove a later one that no VM follows.
                    self.degrade_lease(&LeaseId::new(&host, incarnation, lease), LeaseState::Lost)
                        .ok();
                }
            }
        }
        self.effect = Default::default();
        self.set_recovery_phase(Some(RecoveryPhase::Archiving));
        Ok(())
    }

    /// Repeats the lost activation of `vm`. Its predecessor's final snapshot is the archived one.
    fn adopt_latest_vm(&self, session: &mut Session, vm: &LatestVm) {
        if session.unretired_placements().any(|placement| placement.is_same_vm(&vm.placement)) {
            return;
        }
        record_coverage("tail_vm_adopted");
        session.retire_activated_vm();
        session.set_activated_vm(vm.placement.clone(), self.index(), None);
        session.set_template_suspect(self.state.has_damaged_template(session));
        (session.was_activated, session.start_failure) = (true, None);
        session.has_lost_vm = vm.has_exited;
        if vm.has_exited {
            session.retire_activated_vm();
        }
    }

    /// Marks a session that may have had a later VM. Its activated VM is saved, and stays frozen.
    fn require_consent(&self, session: &mut Session, has_gap: bool) {
        let has_all_saves = !has_gap && !session.needs_search();
        let adopted_vm = session.extension().recovery.adopted_vm;
        self.mark_unverified(session);
        let fields = &mut session.extension_mut().recovery;
        (fields.adopted_vm, fields.has_all_saves) = (adopted_vm, has_all_saves);
        session.start_eviction(Eviction::Forced);
    }
}
