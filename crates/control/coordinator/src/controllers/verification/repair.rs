//! Asking the hosts to store a damaged object again from their caches, before any verdict (R30).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{FutureExt, StreamExt, future, stream};
use sandplane_lifecycle::{ClusterState, LeaseState, SessionId, SnapshotRef};
use sandplane_protocol::node::{HostIdentity, RepairObject};
use sandplane_snapshot::{RestoreError, SnapshotEngine};
use sandplane_testpoint::is_bug_planted;

use crate::handle::ClusterHandle;

/// Covers a PUT and a GET of one pack. A later repair revives the session at its next recheck.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_REQUESTS: usize = 128;

/// Repeats `read` for as long as a host repairs each object that it finds damaged. Once `is_root` is
/// false, the object may be missing because it was collected, and is not stored again.
pub(super) async fn read_with_repairs<T, F: Future<Output = Result<T, RestoreError>>>(
    cluster: &ClusterHandle,
    is_root: impl Fn(&ClusterState) -> bool,
    read: impl Fn() -> F,
) -> Result<T, RestoreError> {
    repair_needed_objects(cluster, |_| future::ready(cluster.read(&is_root)), read).await
}

/// Like [`read_with_repairs`] for a `snapshot` of the session `id`. A checkpoint can replace it during
/// each read, so an object also counts as needed if the latest saved snapshot refers to it.
pub(super) async fn read_session_with_repairs<F: Future<Output = Result<(), RestoreError>>>(
    (cluster, engine): (&ClusterHandle, &SnapshotEngine),
    id: &SessionId,
    snapshot: &SnapshotRef,
    read: impl Fn() -> F,
) -> Result<(), RestoreError> {
    let get_saved = || cluster.read(|state| Some(state.get_session(id)?.saved()?.snapshot.clone()));
    let is_needed = |key: String| async move {
        let Some(saved) = get_saved() else { return false };
        saved == *snapshot
            || (engine.read_references(&saved).await.is_ok_and(|keys| keys.contains(&key))
                && get_saved() == Some(saved))
    };
    repair_needed_objects(cluster, is_needed, read).await
}

async fn repair_needed_objects<T, N: Future<Output = bool>, F>(
    cluster: &ClusterHandle,
    is_needed: impl Fn(String) -> N,
    read: impl Fn() -> F,
) -> Result<T, RestoreError>
where
    F: Future<Output = Result<T, RestoreError>>,
{
    let mut repaired_keys = BTreeSet::new();
    loop {
        let object = match read().await {
            Err(RestoreError::Corrupt(object)) => object,
            result => return result,
        };
        let may_repair = is_bug_planted("r16_repair_restores_collected_object")
            || is_needed(object.key.clone()).await;
        if !may_repair
            || !repaired_keys.insert(object.key.clone())
            || !repair_object(cluster, &object.key).await
        {
            return Err(RestoreError::Corrupt(object));
        }
    }
}

/// Returns whether a host has repaired the object `key`. No replica tracks caches, so it asks them all.
async fn repair_object(cluster: &ClusterHandle, key: &str) -> bool {
    let recipients: Vec<_> = cluster.read(|state| {
        let hosts = state.hosts().filter(|host| host.lease().state == LeaseState::Live);
        let hosts =
            hosts.filter(|host| host.get_inventory().is_some_and(|inventory| inventory.keeps_pins));
        let identify_host = |host: &sandplane_lifecycle::Host| {
            let (cluster, incarnation) = (state.id()?.clone(), host.incarnation());
            Some((
                host.url().to_owned(),
                HostIdentity { cluster, host: host.id().clone(), incarnation },
            ))
        };
        hosts.filter_map(identify_host).collect()
    });
    let mut calls = Vec::new();
    for (url, recipient) in recipients {
        calls.push(async move {
            let client = cluster.create_host_client(&recipient.host);
            let request = RepairObject { recipient, key: key.to_owned() };
            client.call_and_close(&url, &request, REPAIR_TIMEOUT).await.unwrap_or(false)
        });
    }
    stream::iter(calls).buffer_unordered(MAX_CONCURRENT_REQUESTS).any(future::ready).boxed().await
}
