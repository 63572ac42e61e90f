//! Passing the archive's end between replicas, so that only the writer needs the store.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sandplane_archive::ArchiveEnd;
use sandplane_encoding::Numbered;
use sandplane_lifecycle::ClusterState;
use sandplane_protocol::rpc::Rpc;

use crate::handle::ClusterHandle;

const TIMEOUT: Duration = Duration::from_secs(1);

/// Tells a replica the end that the sender has stored, if any, and asks for the end that it knows.
#[derive(Numbered)]
pub(crate) struct ExchangeArchiveEnd(Option<ArchiveEnd>);

impl Rpc for ExchangeArchiveEnd {
    const PATH: &'static str = "/node/v5/archive-end";
    type Reply = Option<ArchiveEnd>;
}

impl ExchangeArchiveEnd {
    pub(crate) async fn answer(self, cluster: &ClusterHandle) -> Option<ArchiveEnd> {
        if let Some(end) = self.0 {
            adopt_peer_end(cluster, end).await;
        }
        cluster.archive.get_end()
    }
}

fn get_timeout(cluster: &ClusterHandle) -> Duration {
    TIMEOUT * cluster.replica.get_slowdown_factor()
}

/// Returns one call for each peer.
fn call_peers(
    cluster: &ClusterHandle,
    end: Option<ArchiveEnd>,
) -> Vec<impl Future<Output = Option<ArchiveEnd>> + use<>> {
    // One distant replica does not raise the slowdown factor.
    let (config, timeout) = (&cluster.config.replica, 30 * get_timeout(cluster));
    let peers = config.peers.iter().filter(|(id, _)| **id != config.id);
    let calls = peers.map(|(_, url)| {
        let (client, url) = (cluster.create_replica_client(), url.clone());
        async move { client.call(&url, &ExchangeArchiveEnd(end), timeout).await.ok().flatten() }
    });
    calls.collect()
}

/// Records `end`, and sends it to the peers. One that misses it asks later.
pub(super) fn announce_end(cluster: &ClusterHandle, end: ArchiveEnd) {
    cluster.archive.record_end(end);
    let (runtime, timeout) = (cluster.runtime.clone(), get_timeout(cluster));
    let calls = join_all(call_peers(cluster, Some(end)));
    cluster.runtime.spawn_detached(async move { drop(runtime.timeout(timeout, calls).await) });
}

/// Adopts the end of each peer, as it answers.
pub(crate) async fn query_peers(cluster: &ClusterHandle) {
    let mut replies = FuturesUnordered::from_iter(call_peers(cluster, None));
    while let Some(reply) = replies.next().await {
        if let Some(end) = reply {
            adopt_peer_end(cluster, end).await;
        }
    }
}

/// The sender can be a replica of a former cluster, and the message can be older than a loss of the log.
async fn adopt_peer_end(cluster: &ClusterHandle, end: ArchiveEnd) {
    let apply = cluster.replica.wait_until_applied(end.position.index);
    if cluster.runtime.timeout(get_timeout(cluster), apply).await.is_ok()
        && cluster.read(ClusterState::store_id) == Some(end.position.timeline)
        && super::compare_last_commands(cluster, &end) != Some(false)
    {
        cluster.archive.record_end(end);
    }
}
