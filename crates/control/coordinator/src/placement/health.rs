//! Returning unhealthy hosts to placement once they answer as promptly as the others.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use sandplane_lifecycle::{ClusterState, Host, HostHealth, HostId, LeaseState};
use sandplane_testpoint::record_coverage;

use super::search::Search;
use super::{PROBE_TIMEOUT, SLOWNESS_FACTOR, probe_host, record_health};
use crate::node::Node;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Number of consecutive rounds in which a host must be healthy, so that a flapping one stays out.
const REQUIRED_ROUND_COUNT: u32 = 3;
/// Number of healthy hosts whose fastest reply sets the timeout of a round.
const REFERENCE_HOST_COUNT: usize = 3;
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_PROBES: usize = 256;

/// Probes the unhealthy hosts in rounds while this replica leads.
pub(super) async fn update_host_health(node: &Node) {
    let mut pass_counts = BTreeMap::new();
    loop {
        node.runtime.sleep(ROUND_INTERVAL).await;
        pass_counts = match node.replica.leader_term() {
            Some(_) => run_round(node, &pass_counts).await,
            None => BTreeMap::new(),
        };
    }
}

/// Returns the hosts that send heartbeats and are healthy, or are not.
fn list_live_hosts(state: &ClusterState, is_healthy: bool) -> impl Iterator<Item = &Host> {
    state.hosts().filter(move |host| {
        (host.health() == HostHealth::Healthy) == is_healthy
            && host.lease().state == LeaseState::Live
    })
}

/// Returns the number of consecutive rounds that each unhealthy host has passed.
async fn run_round(node: &Node, pass_counts: &BTreeMap<HostId, u32>) -> BTreeMap<HostId, u32> {
    let hosts: Vec<_> = node.read(|state| list_live_hosts(state, false).cloned().collect());
    if hosts.is_empty() {
        return BTreeMap::new();
    }
    let timeout = measure_timeout(node).await;
    let examine_host = |host: Host| async move {
        if probe_host(node, &host, None, timeout).await != HostHealth::Healthy {
            return (host.id().clone(), 0);
        }
        let pass_count = pass_counts.get(host.id()).map_or(1, |count| count + 1);
        if pass_count >= REQUIRED_ROUND_COUNT {
            record_coverage("unhealthy_host_recovered");
            record_health(node, &host, HostHealth::Healthy).await;
        }
        (host.id().clone(), pass_count % REQUIRED_ROUND_COUNT)
    };
    stream::iter(hosts).map(examine_host).buffer_unordered(MAX_CONCURRENT_PROBES).collect().await
}

/// Returns the time within which a host is about as prompt as the healthy ones.
async fn measure_timeout(node: &Node) -> Duration {
    let mut rng = node.runtime.create_rng();
    let references: Vec<Host> = node.read(|state| {
        let hosts = list_live_hosts(state, true).sample(&mut rng, REFERENCE_HOST_COUNT);
        hosts.into_iter().cloned().collect()
    });
    let mut search = Search::new(node);
    search.add_candidates(references);
    let latency = search.receive_replies().await;
    latency.map_or(PROBE_TIMEOUT, |latency| MIN_PROBE_TIMEOUT.max(latency * SLOWNESS_FACTOR))
}
