//! Recording what the hosts' streams say about their health, and returning unhealthy hosts to
//! placement once they answer as promptly as the others.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use sandplane_lifecycle::{ClusterState, Host, HostHealth, HostId, LeaseState};
use sandplane_testpoint::record_coverage;

use super::relay::{get_stream_state, refresh_relayed_streams};
use super::search::Search;
use super::{
    PROBE_TIMEOUT, ProbeScope, SLOWNESS_FACTOR, is_stream_working, probe_host, record_health,
};
use crate::node::Node;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Number of consecutive rounds in which a host must be healthy, so that a flapping one stays out.
const REQUIRED_ROUND_COUNT: u32 = 3;
/// Number of healthy hosts whose fastest reply sets the timeout of a round.
const REFERENCE_HOST_COUNT: usize = 3;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_HOSTS: usize = 256;

/// Probes the unhealthy hosts in rounds while this replica leads.
pub(super) async fn update_host_health(node: &Node) {
    let mut pass_counts = BTreeMap::new();
    loop {
        node.runtime.sleep(ROUND_INTERVAL).await;
        refresh_relayed_streams(node).await;
        pass_counts = match node.replica.leader_term() {
            Some(_) => join(record_stream_states(node), run_round(node, &pass_counts)).await.1,
            None => BTreeMap::new(),
        };
    }
}

/// Commits the problems that hosts report, and marks the hosts whose stream has closed.
async fn record_stream_states(node: &Node) {
    let find_problem = |host: &Host| {
        let health = get_stream_state(node, host)?.health;
        let is_new = health != HostHealth::Healthy && health != host.health();
        (is_new && host.lease().state == LeaseState::Live).then(|| (host.clone(), health))
    };
    let problems: Vec<_> = node.read(Clone::clone).hosts().filter_map(find_problem).collect();
    let record = |(host, health)| async move { record_health(node, &host, health).await };
    stream::iter(problems).for_each_concurrent(MAX_CONCURRENT_HOSTS, record).await;
}

/// Returns the hosts that send heartbeats and are healthy, or are not.
pub(crate) fn list_live_hosts(
    state: &ClusterState,
    is_healthy: bool,
) -> impl Iterator<Item = &Host> {
    state.hosts().filter(move |host| {
        (host.health() == HostHealth::Healthy) == is_healthy
            && host.lease().state == LeaseState::Live
    })
}

/// Returns the number of consecutive rounds that each unhealthy host has passed.
async fn run_round(node: &Node, pass_counts: &BTreeMap<HostId, u32>) -> BTreeMap<HostId, u32> {
    let state = node.read(Clone::clone);
    let hosts = list_live_hosts(&state, false).filter(|host| is_stream_working(node, host));
    let hosts: Vec<_> = hosts.cloned().collect();
    drop(state);
    if hosts.is_empty() {
        return BTreeMap::new();
    }
    let timeout = measure_timeout(node).await;
    let examine_host = |host: Host| async move {
        // A new agent must show that the fault has ended, but need not be as prompt as other hosts.
        let is_inherited = host.is_health_inherited();
        let awaits_disk = is_inherited && host.health() == HostHealth::DiskStalled;
        let scope = ProbeScope { restoring_vm: None, awaits_disk };
        let timeout = if is_inherited { timeout.max(PROBE_TIMEOUT) } else { timeout };
        if probe_host(node, &host, scope, timeout).await != HostHealth::Healthy {
            return (host.id().clone(), 0);
        }
        let pass_count = pass_counts.get(host.id()).map_or(1, |count| count + 1);
        if pass_count >= REQUIRED_ROUND_COUNT {
            record_coverage("unhealthy_host_recovered");
            record_health(node, &host, HostHealth::Healthy).await;
        }
        (host.id().clone(), pass_count % REQUIRED_ROUND_COUNT)
    };
    stream::iter(hosts).map(examine_host).buffer_unordered(MAX_CONCURRENT_HOSTS).collect().await
}

/// Returns the time within which a host is about as prompt as the healthy ones.
async fn measure_timeout(node: &Node) -> Duration {
    let mut rng = node.runtime.create_rng();
    let references: Vec<Host> = node.read(|state| {
        let hosts = list_live_hosts(state, true).sample(&mut rng, REFERENCE_HOST_COUNT);
        hosts.into_iter().cloned().collect()
    });
    let mut search = Search::new(node);
    search.add_candidates(references, false);
    let latency = search.receive_replies().await;
    latency.map_or(PROBE_TIMEOUT, |latency| MIN_PROBE_TIMEOUT.max(latency * SLOWNESS_FACTOR))
}
