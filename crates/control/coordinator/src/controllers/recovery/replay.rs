//! The steps of a recovery from the archived log (R29).

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_archive::{ArchiveEnd, ArchiveError, LoadProgress, Replay};
use sandplane_lifecycle::{
    ArchivePosition, BindingBasis, ClusterState, Generation, Host, HostId, Instant, Refusal,
    ReplayStep, TimelineId,
};
use sandplane_protocol::ApiError;
use sandplane_protocol::node::HostEvidence;
use sandplane_testpoint::{is_bug_planted, record_coverage};

use super::evidence::collect_evidence;
use super::image_upload::ImageUploader;
use super::store_binding::{BindingError, generate_timeline, get_archived_log};
use super::store_witnesses::find_replica_witnesses;
use super::timelines::commit_timeline;
use super::{
    POLL_INTERVAL, RecoveryError, STORE_TIMEOUT, choose_counter_floor, commit_step, wait_for_engine,
};
use crate::node::Node;
use crate::state_machine::ArchivedState;

const MAX_UNKNOWN_GENERATIONS: u64 = 1000;
const MAX_NAMED_HOST_COUNT: usize = 20;
/// A race with a former cluster's writer that lasts this long is reported, and then repeated.
const MAX_RACE_DURATION: Duration = Duration::from_secs(10);

/// Why a recovery cannot continue yet. `fleet status` shows the message.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReplayError {
    #[error(
        "the bucket has no archived log of this cluster; check the cluster id, --s3-endpoint and \
         --s3-bucket, or, if the cluster never ran this release or was lost in its first seconds, \
         restart the replicas with --restore-without-archive"
    )]
    NoArchive,
    #[error(
        "{0}; put the object back, or restore a backup with --restore-without-archive, after which \
         every session requires a rollback"
    )]
    UnusableArchive(ArchiveError),
    #[error(
        "timeline {0} of the archived log is sealed, so the cluster has moved to another bucket; give \
         the replicas that bucket, or give it up with --abandon-timeline {0}"
    )]
    Sealed(TimelineId),
    #[error(
        "{source_name} knows archived commands of timeline {timeline} that this bucket lacks, so it is an \
         outdated copy; give the replicas the cluster's latest bucket, or give those commands up with \
         --abandon-timeline {timeline}"
    )]
    Outdated { source_name: String, timeline: TimelineId },
    #[error(
        "the archived log continues in timeline {0}, so another cluster has replaced this one; stop \
         these replicas, and use --restore-cluster with empty directories only if that cluster is gone"
    )]
    Replaced(TimelineId),
    #[error(
        "the object store ignores If-None-Match, so it cannot fence the former replicas; stop them for \
         good, and restart these with --former-replicas-stopped"
    )]
    NoFence,
    #[error("the former replicas still write the archived log; stop them")]
    FormerClusterWrites,
    #[error(
        "{count} hosts have not answered: {names}; start their agents, or power each off and run \
         `sandplane fleet confirm-lost HOST --incarnation N`"
    )]
    SilentHosts { count: usize, names: String },
    #[error(
        "the recovered state is not archived yet; check that the replicas can write to the object store"
    )]
    Unarchived,
    #[error("{0}; check the replicas' access to the object store")]
    Store(ArchiveError),
    #[error("cannot open a timeline in the object store: {0}")]
    Binding(#[from] BindingError),
    #[error(transparent)]
    Import(#[from] RecoveryError),
    #[error(transparent)]
    Commit(#[from] ApiError),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl From<ArchiveError> for ReplayError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Store(_) => Self::Store(error),
            ArchiveError::Conflict => Self::FormerClusterWrites,
            _ => Self::UnusableArchive(error),
        }
    }
}

/// Performs the steps. It holds only a cache, so any replica can continue at any time.
pub(super) struct Replayer<'a> {
    node: &'a Node,
    replay: Option<Replay<ArchivedState>>,
    load_progress: LoadProgress<ArchivedState>,
    uploader: ImageUploader<'a>,
    /// The number of consecutive queries that a required host has not answered.
    failed_query_count: u32,
}

impl<'a> Replayer<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        let (load_progress, uploader) = (LoadProgress::default(), ImageUploader::new(node));
        Self { node, replay: None, load_progress, uploader, failed_query_count: 0 }
    }

    /// Frees what was read of the archive.
    pub(super) fn clear_cache(&mut self) {
        (self.replay, self.load_progress) = Default::default();
    }

    /// Replaces the state with the archive's, or starts the importer.
    pub(super) async fn load_archive(&mut self) -> Result<(), ReplayError> {
        let node = self.node;
        let end = match self.replay_to_end().await {
            Err(ReplayError::NoArchive | ReplayError::UnusableArchive(_))
                if node.config.recovery.allows_import =>
            {
                return commit_step(node, ReplayStep::StartImport).await;
            }
            result => result?,
        };
        let (state, position) = (node.read(Clone::clone), end.position);
        check_seal(&state, &end)?;
        if let Some(timeline) = state.store_id() {
            if state.is_log_lost() && timeline < position.timeline {
                return Err(ReplayError::Replaced(position.timeline));
            }
            // A later timeline that has commands begins above the backup, or with an import.
            let is_comparable = timeline == position.timeline || end.is_opening();
            if (timeline > position.timeline
                || (is_comparable && state.get_confirmed_archive_index() > position.index))
                && !state.is_timeline_abandoned(timeline)
            {
                return Err(ReplayError::Outdated {
                    source_name: "the backup".to_owned(),
                    timeline,
                });
            }
        }
        self.install_replay().await
    }

    /// Opens a timeline at the archive's end, once the hosts have shown that no other bucket has more.
    pub(super) async fn fence_former_cluster(&mut self) -> Result<(), ReplayError> {
        let (node, start_time) = (self.node, self.node.runtime.now());
        let (archive, state) = (get_archived_log(node).await, node.read(Clone::clone));
        if !archive.probe_condition().await? && !node.config.recovery.are_former_replicas_stopped {
            return Err(ReplayError::NoFence);
        }
        // The hosts answer before the end is read, because a former cluster may still extend the archive.
        let answers = collect_evidence(node, &state, |_| true, None, self.failed_query_count).await;
        let mut end = self.replay_to_end().await?;
        check_seal(&state, &end)?;
        let installed = state.get_replayed_position().ok_or(Refusal::StaleObservation)?;
        let mut has_gap = state.is_timeline_abandoned(installed.timeline);
        for (host, evidence) in &answers {
            has_gap |= check_host_position(&state, host, evidence, end.position)?;
        }
        self.check_silent_hosts(&state, &answers)?;
        // The timeline is committed first, so that all replicas open the same one.
        let host_timelines =
            answers.values().map(|evidence| evidence.position.as_ref()?.log.timeline);
        let known_timelines =
            [state.store_id(), state.get_abandoned_timeline(), Some(end.position.timeline)];
        let latest_timeline = host_timelines.chain(known_timelines).flatten().max();
        let addresses = find_replica_witnesses(node, wait_for_engine(node).await).await?;
        let timeline = match state.get_recovery_timeline() {
            Some(timeline) if Some(timeline) == latest_timeline => timeline,
            _ if end.is_sealed() => generate_timeline(node, latest_timeline.map(skip_generations)),
            _ => generate_timeline(node, latest_timeline),
        };
        commit_timeline(node, &state, timeline, addresses, BindingBasis::Replay).await?;
        if is_bug_planted("r29_recovery_skips_fence") {
            end.position.timeline = timeline;
        }
        while end.position.timeline < timeline {
            check_seal(&state, &end)?;
            end = match archive.open_timeline(Some(&end), timeline).await {
                Err(ArchiveError::Conflict) => {
                    record_coverage("recovery_races_former_cluster");
                    self.replay_to_end().await?
                }
                result => result?,
            };
            if node.runtime.now() > start_time + MAX_RACE_DURATION {
                break;
            }
        }
        if end.position.timeline != timeline {
            return Err(ReplayError::FormerClusterWrites);
        }
        if installed.index != end.position.index {
            self.install_replay().await?;
        }
        commit_step(node, ReplayStep::StartSurvey { opening: end.position, has_gap }).await
    }

    /// Fences the hosts, and commits their evidence and its conclusion.
    pub(super) async fn survey_hosts(&mut self) -> Result<(), ReplayError> {
        let (node, state) = (self.node, self.node.read(Clone::clone));
        let position = state.get_replayed_position().ok_or(Refusal::StaleObservation)?;
        // A host that was confirmed to be off is asked too, because its answer would spare every consent.
        let answers = collect_evidence(
            node,
            &state,
            Host::has_lease,
            state.store_id(),
            self.failed_query_count,
        )
        .await;
        let record_evidence = async |(host, evidence): (HostId, HostEvidence)| {
            let has_gap = check_host_position(&state, &host, &evidence, position)?;
            let incarnation = evidence.position.map(|position| position.identity.incarnation);
            let is_witness =
                incarnation == state.get_host(&host).map(Host::incarnation) && !has_gap;
            let vms = if is_bug_planted("r29_restarted_agent_is_witness") {
                Some(evidence.vms.unwrap_or_default())
            } else if is_witness {
                evidence.vms
            } else {
                None
            };
            commit_step(node, ReplayStep::RecordEvidence(host, vms)).await
        };
        let new_answers =
            answers.clone().into_iter().filter(|(host, _)| !state.has_evidence_of(host));
        futures::future::try_join_all(Vec::from_iter(new_answers.map(record_evidence))).await?;
        self.check_silent_hosts(&state, &answers)?;
        let (min_floor, lease_duration) =
            (choose_counter_floor(node, 0), node.config.timeouts.lease_duration);
        commit_step(node, ReplayStep::Conclude { min_floor, lease_duration }).await
    }

    /// Lets the agents exit and register again, once a later recovery no longer needs them as witnesses.
    pub(super) async fn admit_hosts(&self, floor: u64) -> Result<(), ReplayError> {
        let (node, timeline) = (self.node, self.node.read(ClusterState::store_id));
        // The first segment after an opening has a base, which is written after the conclusion.
        let base = node
            .archive
            .wait_for_end(|end| Some(end.position.timeline) == timeline && !end.is_opening());
        node.runtime.timeout(STORE_TIMEOUT, base).await.map_err(|_| ReplayError::Unarchived)?;
        commit_step(node, ReplayStep::AdmitHosts(floor)).await
    }

    /// Ends the recovery once every host has reported its VMs, and at the latest at `deadline`.
    pub(super) async fn admit_clients(&self, deadline: Instant) -> Result<(), ReplayError> {
        let node = self.node;
        while node.runtime.now() < deadline
            && node.read(|state| state.find_unreported_host().is_some())
        {
            node.runtime.sleep(POLL_INTERVAL).await;
        }
        commit_step(node, ReplayStep::AdmitClients).await
    }

    /// A failure of the store discards nothing that was read.
    async fn replay_to_end(&mut self) -> Result<ArchiveEnd, ReplayError> {
        if self.replay.is_none() {
            self.uploader.wait_for_other_upload().await;
        }
        let archive = get_archived_log(self.node).await;
        archive.restore_hidden_commands().await?;
        let result = match self.replay.take() {
            Some(mut replay) => {
                let result = archive.replay_further(&mut replay).await;
                self.replay = Some(replay);
                result
            }
            None => archive.continue_load(&mut self.load_progress).await.map(|it| self.replay = it),
        };
        if !matches!(result, Ok(()) | Err(ArchiveError::Store(_))) {
            self.clear_cache();
        }
        result?;
        self.replay.as_ref().map(|replay| replay.end).ok_or(ReplayError::NoArchive)
    }

    async fn install_replay(&mut self) -> Result<(), ReplayError> {
        self.uploader.install_image(self.replay.clone().ok_or(ReplayError::NoArchive)?).await
    }

    fn check_silent_hosts(
        &mut self,
        state: &ClusterState,
        answers: &BTreeMap<HostId, HostEvidence>,
    ) -> Result<(), ReplayError> {
        let hosts = state
            .hosts()
            .filter(|host| state.awaits_evidence_of(host) && !answers.contains_key(host.id()));
        let mut names = Vec::from_iter(
            hosts.map(|host| format!("{} (incarnation {})", host.id(), host.incarnation())),
        );
        let count = names.len();
        if count == 0 {
            self.failed_query_count = 0;
            return Ok(());
        }
        self.failed_query_count += 1;
        if count > MAX_NAMED_HOST_COUNT {
            names.splice(MAX_NAMED_HOST_COUNT.., ["...".to_owned()]);
        }
        Err(ReplayError::SilentHosts { count, names: names.join(", ") })
    }
}

/// Returns a timeline above the unknown successors of the sealed `timeline`. A silent host may know one
/// of them, and would refuse an earlier timeline for ever.
fn skip_generations(timeline: TimelineId) -> TimelineId {
    TimelineId {
        generation: Generation(timeline.generation.0 + MAX_UNKNOWN_GENERATIONS),
        ..timeline
    }
}

/// Fails if the cluster has continued in another bucket. Returns whether the operator has given that up.
fn check_seal(state: &ClusterState, end: &ArchiveEnd) -> Result<bool, ReplayError> {
    if end.is_sealed() && !state.is_timeline_abandoned(end.position.timeline) {
        return Err(ReplayError::Sealed(end.position.timeline));
    }
    Ok(end.is_sealed())
}

/// Fails if `host` knows an archived position after `end`. Returns whether the operator has given that up.
fn check_host_position(
    state: &ClusterState,
    host: &HostId,
    evidence: &HostEvidence,
    end: ArchivePosition,
) -> Result<bool, ReplayError> {
    let archived = evidence.position.as_ref().and_then(|position| position.log.archived);
    match archived.filter(|position| position.is_later_than(end)) {
        Some(ArchivePosition { timeline, .. }) if !state.is_timeline_abandoned(timeline) => {
            Err(ReplayError::Outdated { source_name: format!("host {host}"), timeline })
        }
        later_position => Ok(later_position.is_some()),
    }
}
