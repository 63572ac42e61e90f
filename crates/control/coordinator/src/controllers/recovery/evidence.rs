//! Asking the hosts what they know of the log.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use sandplane_lifecycle::{ClusterState, Host, HostId, TimelineId};
use sandplane_protocol::node::{GetHostEvidence, HostEvidence};

use crate::handle::ClusterHandle;
use crate::peers::QUERY_TIMEOUT;

const MAX_CONCURRENT_QUERIES: usize = 256;

/// Returns the answers of the selected hosts of `state`. Each that answers refuses the timelines before
/// `fence` from then on. The timeout grows with `attempt_count`, so that a distant host is heard too.
pub(super) async fn collect_evidence(
    cluster: &ClusterHandle,
    state: &ClusterState,
    is_selected: impl Fn(&Host) -> bool,
    fence: Option<TimelineId>,
    attempt_count: u32,
) -> BTreeMap<HostId, HostEvidence> {
    let timeout = QUERY_TIMEOUT * attempt_count.clamp(1, 8);
    let query_host = async |(host, url): (HostId, String)| {
        let request = GetHostEvidence { cluster: state.id()?.clone(), host, timeline: fence };
        let reply = cluster.create_host_client(&request.host).call(&url, &request, timeout).await;
        Some((request.host, reply.ok()?))
    };
    let hosts = state.hosts().filter(|host| is_selected(host));
    let targets = Vec::from_iter(hosts.map(|host| (host.id().clone(), host.url().to_owned())));
    let queries = stream::iter(targets).map(query_host).buffer_unordered(MAX_CONCURRENT_QUERIES);
    queries.collect::<Vec<_>>().await.into_iter().flatten().collect()
}
