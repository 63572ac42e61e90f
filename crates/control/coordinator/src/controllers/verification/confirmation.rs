//! Asking the other replicas before a snapshot is recorded as corrupt. The leader's own link to the
//! store may be what damages its reads. Only a replica that uses the cluster's store gives a result: a
//! copy of the bucket can lack an intact snapshot, or have one that is damaged since.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::SnapshotRef;
use sandplane_protocol::rpc::{Rpc, RpcError};
use sandplane_snapshot::{RestoreError, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;

use super::named_snapshots::FailedReads;
use crate::gate::RecoveryGate;
use crate::handle::ClusterHandle;

/// The time for which each attempt waits for a peer that does not report a read in progress. The first are
/// short, because a message can be lost. After the last the leader's read decides alone, and a later recheck
/// can correct it.
const PEER_READ_TIMEOUT_SECONDS: [u64; 4] = [2, 4, 8, 16];
/// The same for a leader that cannot read for itself, so that a peer can finish a large snapshot.
const DELEGATED_READ_TIMEOUT_SECONDS: [u64; 7] = [2, 4, 8, 16, 32, 128, 512];

const PROGRESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The least such time once a peer has reported its read, which another attempt would start again.
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(16);
/// Limit on one attempt, whatever the peer reports.
const MAX_READ_TIME: Duration = Duration::from_secs(6 * 3600);

/// Leader to replica: reads all that a restore of the snapshot needs.
#[derive(Numbered)]
pub(crate) struct ReadSnapshot(SnapshotRef);

impl Rpc for ReadSnapshot {
    const PATH: &'static str = "/node/v5/read-snapshot";
    /// Whether it can be restored, or `None` if the store did not answer or may not be the cluster's.
    type Reply = Option<bool>;
}

/// Leader to replica: asks whether a [`ReadSnapshot`] is in progress. A read that stalls ends by itself.
#[derive(Numbered)]
pub(crate) struct IsReadingSnapshot(pub(crate) SnapshotRef);

impl Rpc for IsReadingSnapshot {
    const PATH: &'static str = "/node/v5/is-reading-snapshot";
    type Reply = bool;
}

/// Answers [`ReadSnapshot`].
#[derive(Default)]
pub(crate) struct PeerReader {
    /// Set once the cluster has an id. It shares its limits with this replica's own verifications.
    pub(super) engine: OnceLock<SnapshotEngine>,
    /// The snapshot of each read in progress.
    open_reads: Mutex<Vec<Weak<SnapshotRef>>>,
    pub(super) failed_reads: FailedReads,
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
        let snapshot = Arc::new(snapshot);
        self.open_reads.lock().retain(|read| read.strong_count() > 0);
        self.open_reads.lock().push(Arc::downgrade(&snapshot));
        is_restorable(&engine.verify(&snapshot).await)
    }

    pub(crate) fn is_reading(&self, snapshot: &SnapshotRef) -> bool {
        self.open_reads.lock().iter().filter_map(Weak::upgrade).any(|read| *read == *snapshot)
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
    let config = &cluster.config.replica;
    for timeout in timeout_seconds.iter().copied().map(Duration::from_secs) {
        let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
        let mut replies: FuturesUnordered<_> =
            peers.map(|(_, url)| read_on_peer(cluster, url, snapshot, timeout)).collect();
        let mut has_timed_out = false;
        while let Some(reply) = replies.next().await {
            match reply {
                Some(Ok(Some(is_intact))) => return Some(is_intact),
                reply => has_timed_out |= matches!(reply, None | Some(Err(RpcError::Timeout(_)))),
            }
        }
        if !has_timed_out {
            break;
        }
    }
    None
}

/// Returns the reply of the peer at `url`, or `None` once that has reported no read for `timeout`.
async fn read_on_peer(
    cluster: &ClusterHandle,
    url: &str,
    snapshot: &SnapshotRef,
    mut timeout: Duration,
) -> Option<Result<Option<bool>, RpcError>> {
    let (runtime, client) = (&cluster.runtime, cluster.create_replica_client());
    let (request, poll) = (ReadSnapshot(snapshot.clone()), IsReadingSnapshot(snapshot.clone()));
    let wait_for_progress = async || loop {
        runtime.sleep(PROGRESS_POLL_INTERVAL).await;
        let reply = client.call(url, &poll, MIN_PROGRESS_TIMEOUT / 4).await;
        if matches!(reply, Ok(true)) && !is_bug_planted("r20_slow_peer_is_ignored") {
            return;
        }
    };
    let stall = async {
        while runtime.timeout(timeout, wait_for_progress()).await.is_ok() {
            timeout = timeout.max(MIN_PROGRESS_TIMEOUT);
        }
    };
    match select(pin!(client.call(url, &request, MAX_READ_TIME)), pin!(stall)).await {
        Either::Left((reply, _)) => Some(reply),
        Either::Right(_) => None,
    }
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
