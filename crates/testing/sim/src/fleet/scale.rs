//! Scaled-down data that is charged at its full size.
//!
//! A simulated page of 64 bytes stands for `bytes_per_page` bytes. The engine runs one request at a
//! time, which stands for the `operation_concurrency` parallel requests of a real host: it gets
//! that many connections and cores, and is charged the latency of each round of real requests.
//! Only the range reads of a working set, which decide a resume's latency, are sent one by one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use sandplane_lifecycle::{Capacity, CheckpointPolicy, VmSize};
use sandplane_runtime_sim::{
    CpuConfig, DiskConfig, MachineConfig, NetworkConfig, StoreConfig, StoreTransfer, TransferCost,
    World,
};
use sandplane_snapshot::{EngineConfig, measure_pack_range};
use sandplane_throttle::{ByteSize, RequestKind, StoreProfile};
use sandplane_vm::PAGE_BYTES;
use sandplane_workload::DataScale;
use sandplane_workload::file::{COORDINATOR_COUNT, Content, Workload};

use super::{SESSION_PREFIX, Scenario};
use crate::{Cluster, ClusterConfig};

const SCALED_PAGE_BYTES: u32 = 64;
const INITIAL_VERSION_COUNT: u64 = 64;
const PAGES_PER_SCALED_PACK: u32 = 32;
/// Approximate length of the frame of one scaled page, which zstd cannot shrink, with its checksum.
const SCALED_FRAME_BYTES: f64 = 80.0;
/// Requests of this duration at a prefix's rate pass at once.
const PREFIX_BURST_DURATION: Duration = Duration::from_secs(1);

/// Converts between a scenario's sizes and the simulated ones.
#[derive(Clone, Copy)]
pub(super) struct Scale<'a> {
    scenario: &'a Scenario,
    /// Number of the workload's bytes that one simulated byte stands for.
    factor: u64,
    /// Number of parallel real requests or jobs that a simulated one stands for.
    lane_count: u64,
}

impl<'a> Scale<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        match scenario.settings.bytes_per_page {
            None => Self { scenario, factor: 1, lane_count: 1 },
            Some(ByteSize(bytes)) => Self {
                scenario,
                factor: bytes / u64::from(SCALED_PAGE_BYTES),
                lane_count: EngineConfig::default().operation_concurrency as u64,
            },
        }
    }

    fn is_scaled(self) -> bool {
        self.factor > 1
    }

    pub(super) fn get_data_scale(self) -> DataScale {
        match self.scenario.settings.bytes_per_page {
            None => DataScale::FULL,
            Some(ByteSize(bytes_per_page)) => DataScale {
                page_bytes: SCALED_PAGE_BYTES,
                bytes_per_page,
                max_run_count: 1,
                initial_version_count: INITIAL_VERSION_COUNT,
            },
        }
    }

    pub(super) fn to_simulated_bytes(self, byte_count: u64) -> u64 {
        byte_count / self.factor
    }

    pub(super) fn create_cluster_config(self) -> ClusterConfig {
        let Scenario { workload, settings } = self.scenario;
        let (host, defaults) = (&workload.host, ClusterConfig::default());
        let core_count = u64::from(host.core_count.get());
        // With two jobs at a time, a working set seldom waits for a whole pack of another VM.
        let cores_per_job = core_count.div_ceil(2).min(self.lane_count);
        let scale_rate = |rate: ByteSize| rate.0 as f64 * cores_per_job as f64 / self.factor as f64;
        let cpu = CpuConfig {
            core_count: (core_count / cores_per_job) as usize,
            compress_rate: scale_rate(host.compress_rate),
            decompress_rate: scale_rate(host.decompress_rate),
            ..CpuConfig::default()
        };
        let disk = DiskConfig {
            sync_latency: host.fsync_latency.0,
            bandwidth: host.disk_bandwidth.0,
            ..DiskConfig::default()
        };
        let checkpoints = workload.cluster.get_checkpoint_policy();
        let max_vms = host.max_vms.get();
        let max_bytes = u64::from(max_vms).saturating_mul(VmSize::MAX_BYTES);
        ClusterConfig {
            replica_count: COORDINATOR_COUNT as usize,
            host_count: workload.cluster.host_count.get() as usize,
            timeouts: workload.cluster.get_timeouts(),
            sweep_interval: settings.sweep_interval.0,
            capacity: Capacity { max_vms, memory_bytes: max_bytes, disk_bytes: max_bytes },
            checkpoints: CheckpointPolicy {
                precopy_min_bytes: self.to_simulated_bytes(checkpoints.precopy_min_bytes),
                ..checkpoints
            },
            restore_mode: settings.restore_mode,
            engine: self.create_engine_config(),
            cache_bytes: self.to_stored_bytes(host.cache_size.0),
            page_bytes: if self.is_scaled() { SCALED_PAGE_BYTES } else { PAGE_BYTES },
            guest_time_per_mib: defaults.guest_time_per_mib * self.factor as u32,
            machine: MachineConfig {
                network_bandwidth: host.network_bandwidth.0,
                cpu,
                disk,
                ..MachineConfig::default()
            },
            network: NetworkConfig {
                min_latency: host.round_trip_time.0.mul_f64(0.4),
                max_latency: host.round_trip_time.0.mul_f64(0.6),
                max_late_delay: settings.max_late_delay.0,
                ..NetworkConfig::default()
            },
            store: StoreConfig::default(),
            ..defaults
        }
    }

    /// Converts a size of compressed data, at the default compression ratio.
    fn to_stored_bytes(self, byte_count: u64) -> u64 {
        if !self.is_scaled() {
            return byte_count;
        }
        let page_count = byte_count as f64 * Content::default().compression_ratio.get()
            / self.get_data_scale().bytes_per_page as f64;
        (page_count * SCALED_FRAME_BYTES).round() as u64
    }

    fn create_engine_config(self) -> EngineConfig {
        let hedge_percent = self.scenario.settings.hedge_percent;
        let defaults = EngineConfig { hedge_percent, ..EngineConfig::default() };
        if !self.is_scaled() {
            return defaults;
        }
        let scale_size = |byte_count: u32| self.to_simulated_bytes(byte_count.into()) as u32;
        EngineConfig {
            frame_bytes: SCALED_PAGE_BYTES,
            pack_bytes: PAGES_PER_SCALED_PACK * SCALED_PAGE_BYTES,
            operation_concurrency: 1,
            prefetch_concurrency: 1,
            range_bytes: self.to_stored_bytes(defaults.range_bytes.into()).max(1) as u32,
            read_around_bytes: scale_size(defaults.read_around_bytes),
            working_set_bytes: scale_size(defaults.working_set_bytes),
            working_set_slack_bytes: scale_size(defaults.working_set_slack_bytes),
            ..defaults
        }
    }

    /// Applies `profile` to the store, and charges each pack the cost of what it stands for.
    pub(super) fn charge_store(self, cluster: &Cluster, profile: &StoreProfile) {
        let widen = |ByteSize(bandwidth)| ByteSize(bandwidth.saturating_mul(self.lane_count));
        let connection_bandwidth = profile.connection_bandwidth.map(widen);
        cluster.set_store_profile(StoreProfile { connection_bandwidth, ..profile.clone() });
        if self.is_scaled() {
            let mut model = PackCostModel {
                workload: self.scenario.workload.clone(),
                profile: profile.clone(),
                bytes_per_page: self.get_data_scale().bytes_per_page,
                lane_count: self.lane_count,
                rng: cluster.world().create_rng("pack latencies"),
                world: cluster.world().clone(),
                prefix_queues: Default::default(),
            };
            cluster.store().set_cost_model(move |transfer| model.compute_cost(transfer));
        }
    }

    /// Charges each host's disk for the pages of its restores and uploads, in order of arrival.
    pub(super) fn charge_disks(self, cluster: &Cluster) {
        let bandwidth = self.scenario.workload.host.disk_bandwidth.0 as f64;
        let (factor, lane_count) = (self.factor as f64, self.lane_count as u32);
        let working_set_bytes = u64::from(cluster.config().engine.working_set_bytes);
        for number in 1..=cluster.config().host_count {
            let (world, queue) = (cluster.world().clone(), Mutex::new(Queue::default()));
            cluster.get_vms(number).set_disk_model(Arc::new(move |byte_count| {
                let service_time = Duration::from_secs_f64(byte_count as f64 * factor / bandwidth);
                let wait = queue.lock().enqueue(world.now(), service_time);
                // A real disk interleaves the small writes of a working set with larger transfers.
                let is_small = factor > 1.0 && byte_count <= working_set_bytes;
                let wait = if is_small { Duration::ZERO } else { wait };
                // All but one lane's share overlaps the network transfer of the other lanes.
                world.sleep(wait + service_time / lane_count).boxed()
            }));
        }
    }
}

/// A resource that serves its users one at a time.
#[derive(Default)]
struct Queue {
    busy_until: Duration,
}

impl Queue {
    /// Returns the time until the service begins.
    fn enqueue(&mut self, now: Duration, service_time: Duration) -> Duration {
        let wait = self.busy_until.saturating_sub(now);
        self.busy_until = now + wait + service_time;
        wait
    }
}

struct PackCostModel {
    workload: Workload,
    profile: StoreProfile,
    bytes_per_page: u64,
    lane_count: u64,
    rng: ChaCha8Rng,
    world: World,
    /// By first key segment, for reads and for writes. Requests above a prefix's rate wait here,
    /// where real ones are refused and retried.
    prefix_queues: [BTreeMap<String, Queue>; 2],
}

impl PackCostModel {
    fn compute_cost(&mut self, transfer: &StoreTransfer<'_>) -> TransferCost {
        let StoreTransfer { kind, key, object, ref range } = *transfer;
        let page_count = measure_pack_range(object, range.clone()).unwrap_or(0.0);
        let full_bytes = (page_count * self.bytes_per_page as f64) as u64;
        if full_bytes == 0 {
            return TransferCost { delay: Duration::ZERO, byte_count: range.len() as u64 };
        }
        let ratio = find_content(&self.workload, key).compression_ratio.get();
        let stored_bytes = full_bytes as f64 / ratio;
        let request_count = full_bytes.div_ceil(EngineConfig::default().pack_bytes.into());
        let round_count = request_count.div_ceil(self.lane_count);

        let profile = &self.profile;
        let (latency, rate, queues) = match (kind, &mut self.prefix_queues) {
            (RequestKind::Read, [reads, _]) => {
                (profile.get_latency, profile.prefix_get_rate, reads)
            }
            (RequestKind::Write, [_, writes]) => {
                (profile.put_latency, profile.prefix_put_rate, writes)
            }
        };
        // The store has charged the first round's latency.
        let mut delay: Duration = (1..round_count).map(|_| latency.sample(&mut self.rng)).sum();
        if let Some(ByteSize(bandwidth)) = profile.connection_bandwidth {
            // The last round leaves some connections unused.
            let unused_count = round_count * self.lane_count - request_count;
            let unused_bytes = stored_bytes * unused_count as f64 / request_count as f64;
            delay += Duration::from_secs_f64(unused_bytes / (self.lane_count * bandwidth) as f64);
        }
        if let (Some(rate), Some((prefix, _))) = (rate, key.split_once('/')) {
            let service_time = Duration::from_secs_f64(request_count as f64 / f64::from(rate));
            let queue = queues.entry(prefix.to_owned()).or_default();
            let wait = queue.enqueue(self.world.now(), service_time);
            delay = delay.max(wait.saturating_sub(PREFIX_BURST_DURATION));
        }
        TransferCost { delay, byte_count: stored_bytes as u64 }
    }
}

/// Returns how well the data of the session or template in `key` compresses.
fn find_content(workload: &Workload, key: &str) -> Content {
    let mut segments = key.split('/').skip(2);
    let (kind, name) = (segments.next(), segments.next().and_then(|name| name.rsplit_once('-')));
    let content = match (kind, name) {
        (Some("templates"), Some((family, _))) => {
            workload.templates.iter().find(|it| it.name.as_str() == family).map(|it| it.content)
        }
        (_, Some((SESSION_PREFIX, index))) => {
            let class = index.parse().ok().and_then(|index| workload.find_class(index));
            class.map(|class| class.sandbox.content)
        }
        _ => None,
    };
    content.unwrap_or_default()
}
