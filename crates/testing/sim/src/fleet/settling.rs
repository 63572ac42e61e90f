//! Settling and leaks in a fleet, in which some session reaches its idle timeout at any instant.
//! Each session, VM and object is therefore followed until it passes its check once.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join;
use sandplane_lifecycle::{BASE_SETTLING_TIME, HostId, SessionId, SessionState};
use sandplane_snapshot::count_pack_pages;
use sandplane_throttle::ByteSize;
use sandplane_workload::file::{FaultKind, FaultTarget};

use super::Scenario;
use super::progress::Progress;
use super::scale::Scale;
use crate::Cluster;
use crate::monitor::{MonitorState, SessionTruth, VmTruth};
use crate::settling::CheckResult;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Waits until the load and the faults of the timeline that starts now have ended, and then until
/// every session that is unsettled at that time has settled.
pub(super) async fn check_settling(scenario: &Scenario, cluster: &Cluster) {
    let world = cluster.world();
    let fault_ends =
        scenario.list_node_faults().map(|(at, fault)| at + fault.duration.unwrap_or_default().0);
    world.sleep(fault_ends.fold(scenario.workload.duration.0, Duration::max)).await;
    let healed_at = world.now();
    let deadline = wait_until_settled(scenario, cluster, |_| true).await;
    cluster.monitor().state.lock().settling_time = Some(world.now() - healed_at);
    cluster.wait_until_ready(deadline).await;
}

/// Waits until each session that is unsettled now, and for which `is_awaited` holds, has settled.
/// Reports a violation at the settling bound, which counts from now, or when a session has stalled
/// for as long as the pending transfers allow. Returns the time of that bound.
pub(super) async fn wait_until_settled(
    scenario: &Scenario,
    cluster: &Cluster,
    is_awaited: impl Fn(&SessionId) -> bool,
) -> Duration {
    let start = cluster.world().now();
    let mut ids: Vec<_> = cluster.monitor().state.lock().sessions.keys().cloned().collect();
    ids.retain(|id| cluster.check_session_settled(id).is_err());
    let mut pending = PendingPages::default();
    ids.iter().for_each(|id| pending.add_session(cluster, id));
    let count_uploaded_bytes = create_upload_counter(scenario, cluster);
    let compute_deadline =
        || start + pending.compute_bound(scenario, cluster, count_uploaded_bytes());
    ids.retain(is_awaited);
    let max_stalled_time = pending.compute_stall_bound(scenario, cluster);
    let check = |id: &_| cluster.check_session_settled(id);
    let settling = wait_until_each(cluster, &compute_deadline, ids.clone(), check);
    join(settling, require_progress(cluster, ids, max_stalled_time)).await;
    compute_deadline()
}

/// Waits until each of `ids` has settled once, and reports one that stalls for `max_stalled_time`.
async fn require_progress(cluster: &Cluster, ids: Vec<SessionId>, max_stalled_time: Duration) {
    let mut sessions: Vec<_> = ids.into_iter().map(|id| (id, Progress::default())).collect();
    while !sessions.is_empty() {
        cluster.world().sleep(POLL_INTERVAL).await;
        sessions.retain_mut(|(id, progress)| {
            let Err((_, mut finding)) = cluster.check_session_settled(id) else { return false };
            progress.record_poll(cluster, id, POLL_INTERVAL);
            let is_stuck = progress.stalled_time > max_stalled_time;
            if is_stuck {
                finding.message += &format!("; it made no progress for {max_stalled_time:.0?}");
                cluster.monitor().report_result(Some(id), Err(finding));
            }
            !is_stuck
        });
    }
}

/// Returns a function that counts the bytes which the store receives from now on. Uploads that
/// begin later share its bandwidth with the pending ones. The count is limited to the size of the
/// captures, so that repeated PUTs cannot extend a bound without end.
fn create_upload_counter(scenario: &Scenario, cluster: &Cluster) -> impl Fn() -> u64 {
    let bytes_per_page = Scale::new(scenario).get_data_scale().bytes_per_page;
    let sum_pages = |count_pages: fn(&SessionTruth) -> u64| -> u64 {
        cluster.monitor().state.lock().sessions.values().map(count_pages).sum()
    };
    let link = cluster.store().model().upload_link();
    let earlier_bytes = link.measure_total_bytes();
    let earlier_page_count = sum_pages(|it| it.captured_page_total - count_uploading_pages(it));
    move || {
        let page_count = sum_pages(|it| it.captured_page_total) - earlier_page_count;
        (link.measure_total_bytes() - earlier_bytes).min(page_count * bytes_per_page)
    }
}

/// Returns the number of pages in the open capture of a session's VM.
fn count_uploading_pages(truth: &SessionTruth) -> u64 {
    let is_uploading =
        |vm: &&VmTruth| vm.process.as_ref().is_some_and(|it| it.get_open_capture().is_some());
    truth.get_activated_vm().filter(is_uploading).map_or(0, |vm| vm.captured_page_count)
}

fn count_missing_pages(truth: &SessionTruth) -> u64 {
    let process = truth.get_activated_vm().and_then(|vm| vm.process.as_ref());
    process.map_or(0, |it| it.get_missing_pages().iter().map(|pages| pages.len()).sum())
}

/// The uncompressed pages that the unsettled sessions have to transfer.
#[derive(Default)]
struct PendingPages {
    upload_count: u64,
    download_count: u64,
    counts_by_host: BTreeMap<Option<HostId>, u64>,
}

impl PendingPages {
    fn add_session(&mut self, cluster: &Cluster, id: &SessionId) {
        let MonitorState { committed, sessions, .. } = &*cluster.monitor().state.lock();
        let (Some(record), truth) = (committed.get_record(id), &sessions[id]) else { return };
        let upload_count = count_uploading_pages(truth);
        let count_saved_pages = || -> u64 {
            let keys = truth.saved.iter().flat_map(|saved| saved.keys.iter());
            keys.filter_map(|key| count_pack_pages(&cluster.store().get_object(key)?)).sum()
        };
        let download_count = match record.state() {
            SessionState::Resuming => count_saved_pages(),
            // The eviction reads back the stored pages that the VM holds.
            SessionState::Evicting => {
                count_saved_pages().saturating_sub(count_missing_pages(truth))
            }
            _ => 0,
        };
        self.upload_count += upload_count;
        self.download_count += download_count;
        *self.counts_by_host.entry(record.host().cloned()).or_default() +=
            upload_count + download_count;
    }

    /// Returns the settling bound: these pages pass the store and their hosts, and the store has
    /// received `uploaded_bytes` of all uploads.
    fn compute_bound(
        &self,
        scenario: &Scenario,
        cluster: &Cluster,
        uploaded_bytes: u64,
    ) -> Duration {
        let [upload_time, download_time, host_time] = self.compute_times(scenario, cluster);
        let upload_bandwidth = cluster.get_store_profile().upload_bandwidth;
        // At any instant, either the store or the host limits a host's uploads.
        let shared_time = compute_transfer_time(uploaded_bytes, &[upload_bandwidth]) + host_time;
        add_fixed_times(scenario, cluster, upload_time.max(download_time).max(shared_time))
    }

    /// Returns how long a session can be unsettled while its upload does not advance. It is the
    /// bound of a store that accepts uploads at once, so no later work extends it.
    fn compute_stall_bound(&self, scenario: &Scenario, cluster: &Cluster) -> Duration {
        let [_, download_time, host_time] = self.compute_times(scenario, cluster);
        add_fixed_times(scenario, cluster, download_time.max(host_time))
    }

    /// Returns the times of the store's uploads, of its downloads, and of the busiest host.
    fn compute_times(&self, scenario: &Scenario, cluster: &Cluster) -> [Duration; 3] {
        let bytes_per_page = Scale::new(scenario).get_data_scale().bytes_per_page;
        let compute_time = |page_count: u64, limits: &[Option<ByteSize>]| {
            compute_transfer_time(page_count * bytes_per_page, limits)
        };
        let (store, host) = (cluster.get_store_profile(), &scenario.workload.host);
        let upload_time = compute_time(self.upload_count, &[store.upload_bandwidth]);
        let download_time = compute_time(self.download_count, &[store.download_bandwidth]);
        let host_time = compute_time(
            self.counts_by_host.values().copied().max().unwrap_or(0),
            &[Some(host.network_bandwidth), Some(host.disk_bandwidth), store.connection_bandwidth],
        );
        [upload_time, download_time, host_time]
    }
}

/// Returns the settling bound of `scenario` for `transfer_time`.
fn add_fixed_times(scenario: &Scenario, cluster: &Cluster, transfer_time: Duration) -> Duration {
    let has_lost_host = scenario.list_node_faults().any(|(_, fault)| {
        fault.target == FaultTarget::Host
            && (fault.duration.is_none() || fault.kind == FaultKind::EraseDisk)
    });
    cluster.config().timeouts.compute_settling_bound(transfer_time, has_lost_host)
}

fn compute_transfer_time(byte_count: u64, limits: &[Option<ByteSize>]) -> Duration {
    let bandwidth = limits.iter().flatten().min().map_or(f64::INFINITY, |it| it.0 as f64);
    Duration::from_secs_f64(byte_count as f64 / bandwidth)
}

/// Waits until every VM and object that nothing needs now has been removed.
pub(super) async fn check_leaks(scenario: &Scenario, cluster: &Cluster) {
    let deadline = cluster.world().now() + BASE_SETTLING_TIME;
    let vms = cluster.list_vms().into_iter().collect();
    wait_until_each(cluster, || deadline, vms, |(host, key)| cluster.check_vm_leak(*host, key))
        .await;

    // A late PUT, or a change whose collecting replica was down, waits for a sweep.
    let settings = &scenario.settings;
    let deadline = deadline + settings.max_late_delay.0 + settings.sweep_interval.0;
    let keys = cluster.store().list_keys();
    wait_until_each(cluster, || deadline, keys, |key| cluster.check_object_leak(key)).await;
}

/// Waits until `check` has passed once for each of `items`, and reports a violation at the
/// deadline. That is computed again when it is reached, and may have moved.
async fn wait_until_each<T>(
    cluster: &Cluster,
    compute_deadline: impl Fn() -> Duration,
    mut items: Vec<T>,
    check: impl Fn(&T) -> CheckResult,
) {
    let mut deadline = compute_deadline();
    loop {
        items.retain(|item| check(item).is_err());
        let Some(item) = items.first() else { return };
        if cluster.world().now() >= deadline {
            deadline = compute_deadline();
        }
        if cluster.world().now() >= deadline {
            return cluster.require_by(deadline, || check(item)).await;
        }
        cluster.world().sleep(POLL_INTERVAL).await;
    }
}
