//! Recording what the hosts' streams say about their health, and returning unhealthy hosts to
//! placement once they answer as promptly as the others.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use sandplane_lifecycle::{ClusterState, Host, HostFaults, HostHealth, HostId, LeaseState};
use sandplane_scheduler::health::{REQUIRED_PASS_COUNT, compute_recheck_timeout, merge_faults};
use sandplane_testpoint::record_coverage;

use super::search::Search;
use super::{Observer, ProbeScope};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Number of healthy hosts whose fastest reply sets the timeout of a round.
const REFERENCE_HOST_COUNT: usize = 3;
const MAX_CONCURRENT_HOSTS: usize = 256;

/// Probes the unhealthy hosts in rounds.
pub(super) async fn update_host_health(observer: &Observer<'_>) {
    let mut pass_counts = BTreeMap::new();
    loop {
        observer.cluster.runtime.sleep(ROUND_INTERVAL).await;
        if observer.cluster.is_leader() {
            observer.refresh_relayed_streams().await;
            pass_counts =
                join(record_stream_states(observer), run_round(observer, &pass_counts)).await.1;
        }
    }
}

fn list_live_hosts(state: &ClusterState) -> impl Iterator<Item = &Host> {
    state.hosts().filter(|host| host.lease().state == LeaseState::Live)
}

/// Commits the faults that hosts report, and marks the hosts whose stream has closed.
async fn record_stream_states(observer: &Observer<'_>) {
    let find_change = |host: &Host| {
        let faults = observer.get_stream_state(host)?.faults;
        let is_new = !faults.is_empty() && merge_faults(host.faults(), faults) != host.faults();
        is_new.then(|| (host.clone(), faults))
    };
    let changes: Vec<_> =
        list_live_hosts(&observer.cluster.read(Clone::clone)).filter_map(find_change).collect();
    let record = |(host, faults)| async move { observer.record_faults(&host, faults).await };
    stream::iter(changes).for_each_concurrent(MAX_CONCURRENT_HOSTS, record).await;
}

/// Returns the number of consecutive rounds that each unhealthy host has passed.
async fn run_round(
    observer: &Observer<'_>,
    pass_counts: &BTreeMap<HostId, u32>,
) -> BTreeMap<HostId, u32> {
    let hosts: Vec<_> = list_live_hosts(&observer.cluster.read(Clone::clone))
        .filter(|host| !host.faults().is_empty() && observer.is_stream_working(host))
        .cloned()
        .collect();
    if hosts.is_empty() {
        return BTreeMap::new();
    }
    let reference_latency = measure_reference_latency(observer).await;
    let examine_host = |host: Host| async move {
        let scope = ProbeScope {
            restoring_vm: None,
            awaits_disk: host.faults().contains(HostHealth::DiskStalled),
        };
        let timeout = compute_recheck_timeout(host.faults(), reference_latency);
        if !observer.probe_host(&host, scope, timeout).await.is_empty() {
            return (host.id().clone(), 0);
        }
        let pass_count = pass_counts.get(host.id()).map_or(1, |count| count + 1);
        if pass_count >= REQUIRED_PASS_COUNT {
            record_coverage("unhealthy_host_recovered");
            observer.record_faults(&host, HostFaults::default()).await;
        }
        (host.id().clone(), pass_count % REQUIRED_PASS_COUNT)
    };
    stream::iter(hosts).map(examine_host).buffer_unordered(MAX_CONCURRENT_HOSTS).collect().await
}

/// Returns the latency of the fastest of a few healthy hosts.
async fn measure_reference_latency(observer: &Observer<'_>) -> Option<Duration> {
    let mut rng = observer.cluster.runtime.create_rng();
    let references: Vec<Host> = observer.cluster.read(|state| {
        let hosts = list_live_hosts(state).filter(|host| host.faults().is_empty());
        hosts.sample(&mut rng, REFERENCE_HOST_COUNT).into_iter().cloned().collect()
    });
    let mut search = Search::new(observer);
    search.add_candidates(references, false);
    search.receive_replies().await
}
