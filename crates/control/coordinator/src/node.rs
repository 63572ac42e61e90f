//! Assembles a coordinator: its replica, and the state that the handlers share with each controller.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::middleware::Next;
use sandplane_archive::Archive;
use sandplane_consensus::StartError;
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_protocol::ApiError;
use sandplane_runtime::{Disk, Request, Response, Runtime};
use sandplane_snapshot::SnapshotEngine;

use crate::CoordinatorConfig;
use crate::api::admission::Admission;
use crate::backlog::CommitBacklog;
use crate::controllers::collection::CollectionStatus;
use crate::controllers::expiry::FailedRequests;
use crate::controllers::expiry::availability::Availability;
use crate::controllers::expiry::host_urls::HostUrls;
use crate::controllers::leases::{LeaseController, Leases};
use crate::controllers::pressure::CapacityQueue;
use crate::controllers::recovery::{RecoveryState, mark_backup_for_recovery};
use crate::controllers::verification::confirmation::PeerReader;
use crate::handle::ClusterHandle;
use crate::hosts::HostStreams;
use crate::resume_times::ResumeTimes;

/// The event that a replica publishes to the simulator before a resume returns a binding.
pub struct ReturnedBinding(pub SessionId, pub Epoch);

/// The state of the HTTP handlers.
pub(crate) struct Node {
    cluster: ClusterHandle,
    pub(crate) admission: Admission,
    pub(crate) availability: Availability,
    pub(crate) failed_requests: FailedRequests,
    pub(crate) host_urls: HostUrls,
    /// The named snapshots whose latest change may lack its record in the store.
    pub(crate) unrecorded_names: crate::changes::WorkSet<sandplane_lifecycle::SnapshotName>,
    /// Set once the cluster has an id.
    pub(crate) engine: OnceLock<SnapshotEngine>,
    /// Set before `engine`.
    pub(crate) archived_log: OnceLock<Archive>,
    pub(crate) host_streams: HostStreams,
    pub(crate) resume_times: ResumeTimes,
    pub(crate) collection: CollectionStatus,
    pub(crate) leases: Leases,
    pub(crate) capacity_queue: CapacityQueue,
    pub(crate) recovery: RecoveryState,
    pub(crate) peer_reader: PeerReader,
}

impl Node {
    pub(crate) async fn start(
        mut config: CoordinatorConfig,
        runtime: Runtime,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, StartError> {
        let backup = config.replica.backup.take().map(mark_backup_for_recovery).transpose();
        config.replica.backup = backup.map_err(StartError::Backup)?;
        let admission = Admission::new(&config);
        let backlog = CommitBacklog::new(admission.get_backlog_refusal_count());
        Ok(Self {
            admission,
            availability: Availability::default(),
            failed_requests: FailedRequests::default(),
            host_urls: HostUrls::default(),
            unrecorded_names: crate::changes::WorkSet::new(),
            engine: OnceLock::new(),
            archived_log: OnceLock::new(),
            host_streams: HostStreams::new(),
            resume_times: ResumeTimes::new(runtime.now()),
            collection: CollectionStatus::default(),
            leases: Leases::new(),
            capacity_queue: CapacityQueue::default(),
            recovery: RecoveryState::default(),
            peer_reader: PeerReader::default(),
            cluster: ClusterHandle::start(config, runtime, disk, backlog).await?,
        })
    }

    pub(crate) fn get_lease_controller(&self) -> LeaseController<'_> {
        LeaseController { cluster: self, gate: self, leases: &self.leases }
    }
}

impl Deref for Node {
    type Target = ClusterHandle;

    fn deref(&self) -> &ClusterHandle {
        &self.cluster
    }
}

/// Middleware for [`ClusterHandle::check_caught_up`].
pub(crate) async fn require_caught_up(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    node.check_caught_up()?;
    Ok(next.run(request).await)
}
