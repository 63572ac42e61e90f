//! Asking the other replicas before a snapshot is recorded as corrupt. The leader's own link to the
//! store may be what damages its reads. Only a replica that uses the cluster's store gives a result: a
//! copy of the bucket can lack an intact snapshot, or have one that is damaged since.

use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::SnapshotRef;
use sandplane_protocol::rpc::{Rpc, RpcError};
use sandplane_snapshot::{RestoreError, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;

use crate::gate::RecoveryGate;
use crate::handle::ClusterHandle;

/// The timeout of each attempt. The first are short, because a message can be lost. After the last the
/// leader's read decides alone, and a later recheck can correct it.
const PEER_READ_TIMEOUT_SECONDS: [u64; 4] = [2, 4, 8, 16];
/// The same for a leader that cannot read for itself, so that a peer can finish a large snapshot.
const DELEGATED_READ_TIMEOUT_SECONDS: [u64; 7] = [2, 4, 8, 16, 32, 128, 512];

/// Leader to replica: reads all that a restore of the snapshot needs.
#[derive(Numbered)]
pub(crate) struct ReadSnapshot(SnapshotRef);

impl Rpc for ReadSnapshot {
    const PATH: &'static str = "/node/v5/read-snapshot";
    /// Whether it can be restored, or `None` if the store did not answer or may not be the cluster's.
    type Reply = Option<bool>;
}

/// Answers [`ReadSnapshot`].
#[derive(Default)]
pub(crate) struct PeerReader {
    /// Set once the cluster has an id. It shares its limits with this replica's own verifications.
    pub(super) engine: OnceLock<SnapshotEngine>,
}

impl PeerReader {
    pub(crate) async fn read_snapshot(
        &self,
        gate: &dyn RecoveryGate,
        ReadSnapshot(snapshot): ReadSnapshot,
    ) -> Option<bool> {
        let engine = self.engine.get()?;
        if !gate.has_cluster_store().await {
            return None;
        }
        is_restorable(&engine.verify(&snapshot).await)
    }
}

/// Returns `None` if `result` says nothing about the snapshot.
pub(super) fn is_restorable(result: &Result<(), RestoreError>) -> Option<bool> {
    match result {
        Ok(()) => Some(true),
        Err(RestoreError::Corrupt(_) | RestoreError::Incompatible(_)) => Some(false),
        Err(RestoreError::Stalled(_) | RestoreError::MarkerMissing | RestoreError::Writer(_)) => {
            None
        }
    }
}

/// Returns whether the first peer that reaches a result reads `snapshot` intact.
pub(super) async fn is_intact_on_peer(cluster: &ClusterHandle, snapshot: &SnapshotRef) -> bool {
    !is_bug_planted("r20_leader_read_is_verdict")
        && read_on_peers(cluster, snapshot, &PEER_READ_TIMEOUT_SECONDS).await == Some(true)
}

/// Replaces the leader's own read of `snapshot`, and returns whether a peer finds it restorable.
pub(super) async fn delegate_read(cluster: &ClusterHandle, snapshot: &SnapshotRef) -> Option<bool> {
    // A peer can read a manifest only by its whole digest.
    if snapshot.manifest.is_truncated() {
        return None;
    }
    read_on_peers(cluster, snapshot, &DELEGATED_READ_TIMEOUT_SECONDS).await
}

/// Returns the first result that a peer reaches. It makes one attempt for each of `timeout_seconds`.
async fn read_on_peers(
    cluster: &ClusterHandle,
    snapshot: &SnapshotRef,
    timeout_seconds: &[u64],
) -> Option<bool> {
    let (config, client) = (&cluster.config.replica, cluster.create_replica_client());
    let request = ReadSnapshot(snapshot.clone());
    for timeout in timeout_seconds.iter().copied().map(Duration::from_secs) {
        let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
        let mut replies: FuturesUnordered<_> =
            peers.map(|(_, url)| client.call(url, &request, timeout)).collect();
        let mut has_timed_out = false;
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(Some(is_intact)) => return Some(is_intact),
                reply => has_timed_out |= matches!(reply, Err(RpcError::Timeout(_))),
            }
        }
        if !has_timed_out {
            break;
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_that_cannot_be_decoded_is_not_restorable() {
        let error = RestoreError::Incompatible("manifest has version 200".to_owned());
        assert_eq!(is_restorable(&Err(error)), Some(false));
    }
}
