//! The coordinator: one replica of the cluster's state, with the HTTP API and the hosts' endpoints.
//!
//! Every decision is a [`sandplane_lifecycle::Command`] that is checked when it is applied, so the
//! replicas need no coordination beyond the log. Each serves the API, turns host reports into
//! commands and collects garbage. Only the leader grants leases.

mod api;
mod archive_progress;
mod backlog;
mod catalog_records;
mod changes;
mod controllers;
mod dashboard;
mod gate;
mod handle;
mod history;
mod hosts;
mod initialization;
mod log_comparison;
mod metrics;
mod node;
mod peers;
mod resume_times;
mod state_machine;
mod tombstones;
mod unreported;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use parking_lot::Mutex;
use sandplane_archive::Archive;
use sandplane_consensus::{ReplicaConfig, ReplicaError};
use sandplane_lifecycle::{ArchivePosition, ClusterState, InvalidTimeout, TimelineId, Timeouts};
use sandplane_protocol::server::finish_router;
use sandplane_runtime::{Disk, ObjectStore, Runtime, Task};

pub use crate::api::access::{ApiTokens, SharedToken};
pub use crate::controllers::recovery::{RecoveryOptions, create_empty_backup, decode_backup};
use crate::controllers::recovery::{joint_restart, store_binding};
use crate::controllers::{collection, placement, recovery, verification};
use crate::node::Node;
pub use crate::node::ReturnedBinding;
pub use crate::state_machine::AppliedCommand;

/// Default of [`CoordinatorConfig::sweep_interval`].
pub const DEFAULT_SWEEP_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Default of [`CoordinatorConfig::deleted_retention`].
pub const DEFAULT_DELETED_RETENTION: Duration = Duration::from_secs(12 * 3600);

/// Default of [`CoordinatorConfig::segments_per_base`]: about three minutes of a busy cluster.
pub const DEFAULT_SEGMENTS_PER_BASE: u64 = 2048;

/// Default of [`CoordinatorConfig::max_requests`].
pub const DEFAULT_MAX_REQUESTS: usize = 8192;

/// Limit on a request to the store for which a client waits.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// The default of [`CoordinatorConfig::pressure_idle_time`]. It exceeds the gaps between the requests of
/// a working agent.
pub const DEFAULT_PRESSURE_IDLE_TIME: Duration = Duration::from_secs(15);

/// Settings of a coordinator.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// The replica's identity and peers.
    pub replica: ReplicaConfig,
    /// Authenticates API calls.
    pub api_tokens: ApiTokens,
    /// The cluster's timeouts.
    pub timeouts: Timeouts,
    /// The replicas examine every session's objects once in this time. That finds late PUTs and
    /// whatever the collection after each change missed.
    pub sweep_interval: Duration,
    /// A deleted session keeps its record for 1 to 2 times this after its last VM is destroyed, and
    /// so does a failed create.
    pub deleted_retention: Duration,
    /// While requests find no host, a VM can be evicted after this long without activity. Zero disables that.
    pub pressure_idle_time: Duration,
    /// The archived log gets a new base after this many segments.
    pub segments_per_base: u64,
    /// Gives up what the object store lacks of this timeline and the earlier ones, so that sessions can
    /// be saved again and those whose snapshots are missing become dead. Off by default, since a wrong
    /// bucket or an unmounted volume looks the same; set it once the loss is certain. The next timeline
    /// is later, so it works once. See `journal/archived-log.md`.
    pub abandoned_timeline: Option<TimelineId>,
    /// The object store's endpoint and bucket.
    pub store_address: String,
    /// Makes every cold resume wait until its activation is archived. Then no resume is stale even if all
    /// replicas' disks go back unnoticed while the VM's host is silent. Off by default, because it adds
    /// the archive's lag to each cold resume, and stops cached resumes in an outage of the store. Turn it
    /// on if the replicas' disks can be reverted together, as by a hypervisor. The leader's value applies.
    /// See `journal/archive-waits.md`.
    pub awaits_activations: bool,
    /// The operator's statements about a recovery.
    pub recovery: RecoveryOptions,
    /// Limit on API requests that wait for a host. Each class of open API requests is limited to a
    /// fraction of it. Requests of hosts and replicas do not count.
    pub max_requests: usize,
    /// [`RulesVersion::LATEST`](sandplane_lifecycle::RulesVersion::LATEST), except in tests of a rolling upgrade.
    pub supported_rules: sandplane_lifecycle::RulesVersion,
}

/// A coordinator cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A timeout is out of range.
    #[error(transparent)]
    Timeout(#[from] InvalidTimeout),
    /// A token has two roles.
    #[error(transparent)]
    SharedToken(#[from] SharedToken),
    /// The replica cannot start.
    #[error(transparent)]
    Replica(#[from] sandplane_consensus::StartError),
}

/// A running coordinator.
#[derive(Clone)]
pub struct Coordinator {
    node: Arc<Node>,
    tasks: Arc<Mutex<Vec<Task<()>>>>,
}

impl Coordinator {
    /// Loads `disk` and starts the replica. It joins its cluster once [`Self::router`] is served.
    pub async fn start(
        config: CoordinatorConfig,
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        store: Arc<dyn ObjectStore>,
    ) -> Result<Self, StartError> {
        config.timeouts.validate()?;
        config.api_tokens.check_distinct(&config.replica.node_tokens)?;
        let node = Arc::new(Node::start(config, runtime.clone(), disk).await?);
        let (lease_node, comparison_node) = (node.clone(), node.clone());
        let tasks = vec![
            runtime.spawn(async move { lease_node.get_lease_controller().expire_leases().await }),
            runtime
                .spawn(async move { joint_restart::run_log_comparisons(&comparison_node).await }),
            runtime.spawn(api::wait::watch_quorum(node.clone())),
            runtime.spawn(resume_times::record_resume_times(node.clone())),
            runtime.spawn(hosts::push::push_assignments(node.clone())),
            runtime.spawn(run_capacity_queue(node.clone())),
            runtime.spawn(run_placement(node.clone())),
            runtime.spawn(run_store_tasks(node.clone(), store)),
        ];
        Ok(Self { node, tasks: Arc::new(Mutex::new(tasks)) })
    }

    /// Returns the API, the hosts' endpoints and the replicas' endpoints.
    pub fn router(&self) -> Router {
        let node = &self.node;
        let require_caught_up = from_fn_with_state(node.clone(), node::require_caught_up);
        let router = api::create_router(node)
            .merge(hosts::create_router(node).route_layer(require_caught_up))
            .merge(peers::create_router(node))
            .merge(dashboard::create_router());
        let router = finish_router(router.merge(node.replica.router()), node.runtime.clone());
        api::scope::add_authentication(node.clone(), router)
    }

    /// Reads this replica's state, which is committed but may be stale.
    pub fn read_state<T>(&self, reader: impl FnOnce(&ClusterState) -> T) -> T {
        self.node.read(reader)
    }

    /// Returns whether the replica has caught up and is in contact with a quorum.
    pub fn is_ready(&self) -> bool {
        self.node.is_ready()
    }

    /// Returns the end of the archived log, as far as this replica knows.
    pub fn get_archive_position(&self) -> Option<ArchivePosition> {
        self.node.archive.get_end().map(|end| end.position)
    }

    /// Returns whether the replica believes that it is the leader.
    pub fn is_leader(&self) -> bool {
        self.node.is_leader()
    }

    /// Completes when the replica has stopped because of an error. The process should then exit.
    pub async fn wait_for_failure(&self) -> ReplicaError {
        self.node.replica.wait_for_failure().await
    }

    /// Hands over the leadership and stops. The router must be served until this returns. The result is
    /// for [`ReplicaConfig::restart_proof`].
    pub async fn shut_down(&self) -> Option<sandplane_consensus::RestartProof> {
        self.tasks.lock().clear();
        let proof = self.node.replica.shut_down().await;
        self.node.host_streams.close_all();
        // Only this process knows of a joint restart whose comparison has not ended.
        let has_open_comparison = self.node.replica.get_joint_recovery_count() > 0
            && self.node.get_comparison_stage() != log_comparison::ComparisonStage::Finished;
        proof.filter(|_| !has_open_comparison)
    }
}

async fn run_capacity_queue(node: Arc<Node>) {
    controllers::pressure::relieve_pressure(&node, &node.capacity_queue).await;
}

async fn run_placement(node: Arc<Node>) {
    placement::observe_hosts(&node, &node.host_streams, &*node).await;
}

/// Runs the work that needs the cluster's id.
async fn run_store_tasks(node: Arc<Node>, store: Arc<dyn ObjectStore>) {
    let cluster = initialization::initialize_cluster(&node).await;
    let archived_log = node
        .archived_log
        .get_or_init(|| Archive::new(node.runtime.clone(), store.clone(), &cluster));
    let verifier = verification::Verifier::new(
        &node,
        &*node,
        &node.peer_reader,
        store.clone(),
        cluster.clone(),
    );
    let engine = sandplane_snapshot::SnapshotEngine::new(
        node.runtime.clone(),
        store,
        cluster,
        Default::default(),
    );
    let engine = node.engine.get_or_init(|| engine).clone();
    let engines = [&engine, &verifier.engine, &verifier.retry_engine];
    // It wakes at each commit, which would poll every loop below.
    let _archiver = node.runtime.spawn({
        let (node, archived_log, engine) = (node.clone(), archived_log.clone(), engine.clone());
        async move { controllers::archive::run_archiver(&node, &archived_log, &engine).await }
    });
    futures::join!(
        controllers::rules::upgrade_rules(&node),
        controllers::expiry::availability::track_availability(&node, &engine),
        controllers::expiry::expire_sessions(&node),
        store_binding::follow_store_id(&node, &engines),
        store_binding::maintain_store_binding(&node, &engine),
        recovery::run_recovery(&node, &engine),
        verifier.verify_pending_snapshots(),
        verifier.verify_reported_templates(),
        verifier.recheck_dead_sessions(),
        verifier.recheck_template_sessions(),
        collection::run_collector(&node, &engine),
        controllers::waits::run_wait_controller(&node),
        tombstones::look_up_reported_sessions(&node),
        unreported::examine_ended_leases(&node),
    );
}
