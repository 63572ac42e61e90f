//! Settling and leaks in a fleet, in which some session reaches its idle timeout at any instant.
//! Each session, VM and object is therefore followed until it passes its check once.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_lifecycle::{BASE_SETTLING_TIME, Session, SessionId, SessionState};
use sandplane_snapshot::count_pack_pages;
use sandplane_throttle::ByteSize;
use sandplane_workload::file::{FaultKind, FaultTarget};

use super::Scenario;
use super::scale::Scale;
use crate::Cluster;
use crate::monitor::{SessionTruth, VmTruth};
use crate::settling::CheckResult;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until the load and the faults of the timeline that starts now have ended, and then until
/// every session that is unsettled at that time has settled.
pub(super) async fn check_settling(scenario: &Scenario, cluster: &Cluster) {
    let world = cluster.world();
    let fault_ends =
        scenario.list_node_faults().map(|(at, fault)| at + fault.duration.unwrap_or_default().0);
    world.sleep(fault_ends.fold(scenario.workload.duration.0, Duration::max)).await;
    let healed_at = world.now();
    let mut ids: Vec<_> = cluster.monitor().state.lock().sessions.keys().cloned().collect();
    ids.retain(|id| cluster.check_session_settled(id).is_err());
    let deadline = healed_at + compute_bound(scenario, cluster, &ids);
    wait_until_each(cluster, deadline, ids, |id| cluster.check_session_settled(id)).await;
    cluster.monitor().state.lock().settling_time = Some(world.now() - healed_at);
    cluster.wait_until_ready(deadline).await;
}

/// Returns the uncompressed bytes that an unsettled session has to upload and to download.
fn count_pending_bytes(
    scale: Scale<'_>,
    cluster: &Cluster,
    record: &Session,
    truth: &SessionTruth,
) -> [u64; 2] {
    let to_bytes =
        |page_count| scale.to_full_bytes(page_count * u64::from(cluster.config().page_bytes));
    let is_uploading =
        |vm: &&VmTruth| vm.process.as_ref().is_some_and(|it| it.get_open_capture().is_some());
    let upload_pages =
        truth.get_activated_vm().filter(is_uploading).map(|vm| vm.captured_page_count);
    let keys = truth.saved.iter().flat_map(|saved| saved.keys.iter());
    let keys = keys.filter(|_| record.state() == SessionState::Resuming);
    let restore_pages = keys.filter_map(|key| count_pack_pages(&cluster.store().get_object(key)?));
    [to_bytes(upload_pages.unwrap_or(0)), to_bytes(restore_pages.sum())]
}

/// Returns the settling bound of the sessions `ids`: their bytes pass the store and their hosts.
fn compute_bound(scenario: &Scenario, cluster: &Cluster, ids: &[SessionId]) -> Duration {
    let (scale, config) = (Scale::new(scenario), cluster.config());
    let (mut upload_bytes, mut download_bytes) = (0, 0);
    let mut bytes_by_host = BTreeMap::<_, u64>::new();
    let state = cluster.monitor().state.lock();
    for record in ids.iter().filter_map(|id| state.committed.get_record(id)) {
        let truth = &state.sessions[record.id()];
        let [upload, download] = count_pending_bytes(scale, cluster, record, truth);
        upload_bytes += upload;
        download_bytes += download;
        *bytes_by_host.entry(record.host()).or_default() += upload + download;
    }
    let compute_time = |byte_count: u64, limits: &[Option<ByteSize>]| {
        let bandwidth = limits.iter().flatten().min().map_or(f64::INFINITY, |limit| limit.0 as f64);
        Duration::from_secs_f64(byte_count as f64 / bandwidth)
    };
    let (store, host) = (cluster.get_store_profile(), &scenario.workload.host);
    let store_time = compute_time(upload_bytes, &[store.upload_bandwidth])
        .max(compute_time(download_bytes, &[store.download_bandwidth]));
    let host_time = compute_time(
        bytes_by_host.values().copied().max().unwrap_or(0),
        &[Some(host.network_bandwidth), Some(host.disk_bandwidth), store.connection_bandwidth],
    );
    let has_lost_host = scenario.list_node_faults().any(|(_, fault)| {
        fault.target == FaultTarget::Host
            && (fault.duration.is_none() || fault.kind == FaultKind::EraseDisk)
    });
    config.timeouts.compute_settling_bound(store_time.max(host_time), has_lost_host)
}

/// Waits until every VM and object that nothing needs now has been removed.
pub(super) async fn check_leaks(scenario: &Scenario, cluster: &Cluster) {
    let deadline = cluster.world().now() + BASE_SETTLING_TIME;
    let vms = cluster.list_vms().into_iter().collect();
    wait_until_each(cluster, deadline, vms, |(host, key)| cluster.check_vm_leak(*host, key)).await;

    // A late PUT, or a change whose collecting replica was down, waits for a sweep.
    let settings = &scenario.settings;
    let deadline = deadline + settings.max_late_delay.0 + settings.sweep_interval.0;
    let keys = cluster.store().list_keys();
    wait_until_each(cluster, deadline, keys, |key| cluster.check_object_leak(key)).await;
}

/// Waits until `check` has passed once for each of `items`, and reports a violation at `deadline`.
async fn wait_until_each<T>(
    cluster: &Cluster,
    deadline: Duration,
    mut items: Vec<T>,
    check: impl Fn(&T) -> CheckResult,
) {
    loop {
        items.retain(|item| check(item).is_err());
        let Some(item) = items.first() else { return };
        if cluster.world().now() >= deadline {
            return cluster.require_by(deadline, || check(item)).await;
        }
        cluster.world().sleep(POLL_INTERVAL).await;
    }
}
