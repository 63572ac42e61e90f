//! Finding out whether this host can carry out restores. The result affects only placement.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join, select_ok};
use parking_lot::Mutex;
use sandplane_lifecycle::{HostFaults, HostHealth, SessionId, StoreId, VmId};
use sandplane_protocol::node::ProbeHost;
use sandplane_runtime::{Disk, Instant, Runtime, StoreError};
use sandplane_snapshot::ObjectCache;
use tokio::sync::Notify;

use crate::disk_probe::{DISK_TIMEOUT, DiskProbe};
use crate::host::Host;
use crate::write_access::WriteAccess;

const WATCH_INTERVAL: Duration = Duration::from_secs(2);
/// The store is unreachable if no read of the cluster marker ends within this.
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
/// Number of concurrent reads of the marker, so that one slow request decides nothing.
const MARKER_READ_COUNT: usize = 2;
/// The disk is full with less than this available. The cache has given way long before.
const MIN_AVAILABLE_BYTES: u64 = 64 << 20;
/// A restore is stalled if it has open driver operations, and none has ended for this long.
const DRIVER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a probe waits for the assignment of the VM that it names.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a probe waits for the verdict on the agent's first PUT.
const WRITE_VERDICT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a missed challenge counts. A DNS name or a proxy can be corrected without a new challenge.
const MISSED_CHALLENGE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a migration waits for the verdict of a challenge.
const CHALLENGE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The latest findings about the host.
pub(crate) struct HealthMonitor {
    /// The cache's directory, which shares its file system with the VMs.
    disk: Arc<dyn Disk>,
    cache: Arc<ObjectCache>,
    disk_probe: DiskProbe,
    pub(crate) write_access: Arc<WriteAccess>,
    /// When and for which store id a replica confirmed a miss, unless a challenge was found since.
    challenge_missed_at: Mutex<Option<(Instant, StoreId)>>,
    /// Signals that the host may need a new challenge.
    pub(crate) challenge_signal: Notify,
    faults: Mutex<HostFaults>,
}

impl HealthMonitor {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        cache: Arc<ObjectCache>,
        disk_probe: DiskProbe,
        write_access: Arc<WriteAccess>,
    ) -> Self {
        Self {
            disk,
            cache,
            disk_probe,
            write_access,
            challenge_missed_at: Mutex::default(),
            challenge_signal: Notify::new(),
            faults: Mutex::default(),
        }
    }

    /// A miss under an earlier id does not count: a copy lacks the marker of `store_id`.
    fn is_store_a_copy(&self, now: Instant, store_id: Option<StoreId>) -> bool {
        let miss = *self.challenge_missed_at.lock();
        miss.is_some_and(|(time, id)| Some(id) == store_id && now - time < MISSED_CHALLENGE_TIMEOUT)
    }

    /// Measures the free space for a registration, which a disk that stalls must not hold back.
    pub(crate) async fn is_disk_full_at_start(&self, runtime: &Runtime) -> bool {
        runtime.timeout(DISK_TIMEOUT, self.is_disk_full()).await.unwrap_or(false)
    }

    async fn is_disk_full(&self) -> bool {
        self.disk.get_space().await.is_ok_and(|space| space.available_bytes < MIN_AVAILABLE_BYTES)
    }
}

impl Host {
    /// Returns the result of the latest check.
    pub(crate) fn get_faults(&self) -> HostFaults {
        *self.health_monitor.faults.lock()
    }

    /// Returns whether the host's store has passed its challenge and has the current marker. It waits for
    /// the verdict of the first challenge.
    pub(crate) async fn has_cluster_store(&self) -> bool {
        let (engine, runtime) = (&self.engine, &self.runtime);
        let deadline = runtime.now() + CHALLENGE_TIMEOUT;
        while !engine.has_passed_challenge()
            && !self.health_monitor.is_store_a_copy(runtime.now(), engine.get_store_id())
            && runtime.now() < deadline
        {
            runtime.sleep(POLL_INTERVAL).await;
        }
        engine.is_store_proven().await == Ok(true)
    }

    /// Answers a `FindStoreChallenge`. A miss alone proves nothing: the replica deletes the challenge
    /// after its timeout, and the request or the lookup can be later than that.
    pub(crate) async fn find_challenge(&self, nonce: u64) -> Result<bool, StoreError> {
        let is_found = self.engine.answer_challenge(nonce).await?;
        if is_found {
            *self.health_monitor.challenge_missed_at.lock() = None;
            self.scrub_signal.notify_one();
        }
        Ok(is_found)
    }

    /// Applies a `ConfirmChallengeMiss`, unless the cluster has replaced `store_id`.
    pub(crate) fn record_challenge_miss(&self, store_id: StoreId) {
        if Some(store_id) >= self.engine.get_store_id() {
            *self.health_monitor.challenge_missed_at.lock() = Some((self.runtime.now(), store_id));
            self.engine.record_challenge_miss();
            self.health_monitor.challenge_signal.notify_one();
        }
    }

    /// Returns the space that a new VM can use, unless the disk does not say.
    pub(crate) async fn measure_usable_bytes(&self) -> Option<u64> {
        let space = self
            .runtime
            .timeout(DISK_TIMEOUT, self.health_monitor.disk.get_space())
            .await
            .ok()?
            .ok()?;
        // What the cache still has on a full disk is pinned.
        let is_full = space.available_bytes < MIN_AVAILABLE_BYTES;
        let evictable_bytes = if is_full { 0 } else { self.health_monitor.cache.get_used_bytes() };
        Some(space.available_bytes.saturating_add(evictable_bytes))
    }

    /// Answers a `ProbeHost`. A slow disk shows only here and not in heartbeats, so the leader records it
    /// only after a restore was overdue while another host had no fault.
    pub(crate) async fn answer_probe(&self, probe: ProbeHost) -> HostFaults {
        let disk_probe = &self.health_monitor.disk_probe;
        disk_probe.start_probe();
        if probe.awaits_disk {
            disk_probe.wait_for_verdict().await;
        }
        let concerns_disk = probe.awaits_disk || probe.restoring_vm.is_some();
        let faults = match probe.restoring_vm {
            Some(key) => self.check_restore_health(key).await,
            None => self.check_placement_health().await,
        };
        match concerns_disk && disk_probe.is_slow() {
            true => faults | HostHealth::DiskStalled.into(),
            false => faults,
        }
    }

    /// Checks whether the host can complete the restore of VM `key`.
    async fn check_restore_health(&self, key: (SessionId, VmId)) -> HostFaults {
        let find_slot = async {
            loop {
                if let Some(slot) = self.state.lock().vms.get(&key) {
                    return slot.clone();
                }
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        };
        let Ok(slot) = self.runtime.timeout(ASSIGNMENT_TIMEOUT, find_slot).await else {
            return HostHealth::Unresponsive.into();
        };
        let downloaded_bytes = self.engine.stats().downloaded_bytes;
        let previous_bytes = slot.probed_download_bytes.swap(downloaded_bytes, Ordering::Relaxed);
        let faults = self.check_health(downloaded_bytes == previous_bytes).await;
        let is_hung = slot.driver_progress.get_stall_time() > DRIVER_TIMEOUT;
        if is_hung { faults | HostHealth::DriverStalled.into() } else { faults }
    }

    /// Checks whether the host can take new VMs, which it cannot before one of its PUTs has succeeded.
    async fn check_placement_health(&self) -> HostFaults {
        let access = &self.health_monitor.write_access;
        let faults = self.check_health(true).await;
        if !faults.is_empty() || access.has_verdict() {
            return faults;
        }
        let verdict = async {
            while !access.has_verdict() {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        };
        match self.runtime.timeout(WRITE_VERDICT_TIMEOUT, verdict).await {
            Ok(()) => self.check_health(false).await,
            Err(_) => HostHealth::StoreUnreachable.into(),
        }
    }

    /// Measures the free space, and reads from the store if `is_store_in_doubt`.
    async fn check_health(&self, is_store_in_doubt: bool) -> HostFaults {
        let check_store = async { !is_store_in_doubt || self.read_marker().await };
        let monitor = &self.health_monitor;
        let (is_disk_full, is_store_readable) = join(monitor.is_disk_full(), check_store).await;
        let now = self.runtime.now();
        let is_denied = monitor.write_access.get_denial().is_some();
        let is_store_unreachable = !is_store_readable
            || monitor.is_store_a_copy(now, self.engine.get_store_id())
            || (!is_denied && monitor.write_access.are_puts_stalled());
        let findings = [
            (HostHealth::StoreUnreachable, is_store_unreachable),
            (HostHealth::WriteDenied, is_denied),
            // A write to a full disk can block too.
            (HostHealth::DiskStalled, !is_disk_full && monitor.disk_probe.is_stalled()),
            (HostHealth::DiskFull, is_disk_full),
        ];
        let faults = findings
            .into_iter()
            .filter_map(|(fault, is_present)| is_present.then_some(fault))
            .collect();
        let mut recorded_faults = monitor.faults.lock();
        if std::mem::replace(&mut *recorded_faults, faults) != faults {
            self.link.set_health(faults);
            tracing::warn!(health = %faults, "host health changed");
        }
        faults
    }

    async fn read_marker(&self) -> bool {
        let reads = [(); MARKER_READ_COUNT].map(|()| Box::pin(self.engine.has_cluster_marker()));
        matches!(self.runtime.timeout(STORE_TIMEOUT, select_ok(reads)).await, Ok(Ok((true, _))))
    }
}

/// Checks the host periodically. It reads from the store only until it has seen the marker, while the host is
/// unhealthy, or after an interval in which requests were open or sent and none transferred data.
pub(crate) async fn watch_health(host: Arc<Host>) {
    loop {
        let before = host.engine.stats();
        host.runtime.sleep(WATCH_INTERVAL).await;
        host.health_monitor.disk_probe.start_recovery_probe();
        let after = host.engine.stats();
        let has_progress = after.downloaded_bytes > before.downloaded_bytes
            || after.uploaded_bytes > before.uploaded_bytes;
        // Peers would hide the loss of the store from a host that keeps taking VMs.
        let has_work = after.requests > before.requests
            || after.peer_bytes > before.peer_bytes
            || before.uploads_in_flight + before.restores_in_flight > 0;
        let is_unhealthy = !host.get_faults().is_empty() || host.engine.is_marker_unconfirmed();
        host.check_health(is_unhealthy || (has_work && !has_progress)).await;
    }
}
