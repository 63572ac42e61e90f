//! Scaled-down data that is charged at its full size.
//!
//! A simulated page of a few bytes stands for `bytes_per_page` bytes. With *fine* pages the engine
//! sends the requests that a real host sends. With *coarse* pages a simulated pack stands for many
//! real ones, which costs little enough for a whole fleet, but a page is larger than a working set.

use std::time::Duration;

use sandplane_lifecycle::{Capacity, CheckpointPolicy, VmSize};
use sandplane_runtime_sim::{
    CpuConfig, DiskConfig, DiskThrottle, MachineConfig, NetworkConfig, StoreConfig, StoreTransfer,
    TransferCost,
};
use sandplane_snapshot::EngineConfig;
use sandplane_throttle::{ByteSize, Link, LinkLimits, RequestKind, StoreProfile};
use sandplane_vm_sim::{Latencies, PageCosts};
use sandplane_workload::DataScale;
use sandplane_workload::file::{COORDINATOR_COUNT, Content};

use super::Scenario;
use super::file::DiskLimits;
use super::store_costs::{MAX_SEQUENTIAL_BYTES, PackCostModel, count_full_bytes};
use crate::{Cluster, ClusterConfig, Node};

/// The largest `bytes_per_page` of fine pages.
pub(super) const MAX_FINE_PAGE_BYTES: u64 = 128 << 10;
/// Approximate length of a frame's header and checksum. zstd cannot shrink a scaled frame.
const FRAME_OVERHEAD_BYTES: u32 = 25;
/// Length of a page's hash in its pack's index. It is negligible only beside a real page.
const PAGE_HASH_BYTES: u32 = 16;
const PAGES_PER_FINE_FRAME: u32 = 4;
/// The workload's bytes that one coarse pack stands for.
const COARSE_PACK_BYTES: u32 = 1 << 30;
/// The most pages of one coarse background read.
const PAGES_PER_COARSE_READ: u32 = 8;

const FINE_SCALE: DataScale = DataScale {
    page_bytes: 16,
    bytes_per_page: MAX_FINE_PAGE_BYTES,
    max_write_run_count: 8,
    initial_version_count: 256,
};
const COARSE_SCALE: DataScale = DataScale { page_bytes: 8, max_write_run_count: 1, ..FINE_SCALE };

/// Converts between a scenario's sizes and the simulated ones.
#[derive(Clone, Copy)]
pub(super) struct Scale<'a> {
    scenario: &'a Scenario,
    data: DataScale,
    /// Number of the workload's bytes that one simulated byte stands for.
    factor: u64,
}

impl<'a> Scale<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let data = match scenario.settings.bytes_per_page {
            None => DataScale::FULL,
            Some(ByteSize(bytes_per_page @ ..=MAX_FINE_PAGE_BYTES)) => {
                DataScale { bytes_per_page, ..FINE_SCALE }
            }
            Some(ByteSize(bytes_per_page)) => DataScale { bytes_per_page, ..COARSE_SCALE },
        };
        Self { scenario, data, factor: data.bytes_per_page / u64::from(data.page_bytes) }
    }

    fn is_scaled(self) -> bool {
        self.factor > 1
    }

    pub(super) fn is_coarse(self) -> bool {
        self.data.bytes_per_page > MAX_FINE_PAGE_BYTES
    }

    pub(super) fn get_data_scale(self) -> DataScale {
        self.data
    }

    fn to_simulated_bytes(self, byte_count: u64) -> u64 {
        byte_count / self.factor
    }

    pub(super) fn create_cluster_config(self) -> ClusterConfig {
        let Scenario { workload, settings } = self.scenario;
        let (host, defaults) = (&workload.host, ClusterConfig::default());
        let core_count = u64::from(host.core_count.get());
        // A coarse job stands for many. With two at a time, a working set seldom waits for a whole pack of another VM.
        let cores_per_job = if self.is_coarse() { core_count.div_ceil(2) } else { 1 };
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
            max_requests: settings.max_requests.get() as usize,
            capacity: Capacity { max_vms, memory_bytes: max_bytes, disk_bytes: max_bytes },
            checkpoints: CheckpointPolicy {
                precopy_min_bytes: self.to_simulated_bytes(checkpoints.precopy_min_bytes),
                ..checkpoints
            },
            restore_mode: settings.restore_mode,
            migrates_vms: settings.migrate_on_drain,
            migration_read_bytes: (self.to_simulated_bytes(defaults.migration_read_bytes.into())
                as u32)
                .max(self.data.page_bytes),
            engine: self.create_engine_config(),
            cache_bytes: self.to_cached_bytes(host.cache_size.0),
            page_bytes: self.data.page_bytes,
            vm_latencies: Latencies {
                create: host.vm_create_time.0 / 2..=host.vm_create_time.0 * 3 / 2,
                ..Latencies::default()
            },
            guest_time_per_mib: Duration::from_secs_f64(
                (self.factor << 20) as f64 / host.guest_rate.0 as f64,
            ),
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
                connect_timeout: Some(sandplane_runtime::CONNECT_TIMEOUT),
                // A real server cancels the handler when the client closes the connection.
                cancel_probability: 1.0,
                ..NetworkConfig::default()
            },
            store: StoreConfig {
                connection_slowdown_percent: settings.connection_slowdown_percent,
                ..StoreConfig::default()
            },
            ..defaults
        }
    }

    /// Converts a size of compressed data, at the default compression ratio.
    fn to_stored_bytes(self, byte_count: u64) -> u64 {
        if !self.is_scaled() {
            return byte_count;
        }
        let plain_bytes = byte_count as f64 * Content::default().compression_ratio.get();
        let frame_count = plain_bytes / self.factor as f64 / f64::from(self.get_frame_bytes());
        (frame_count * f64::from(self.get_frame_bytes() + FRAME_OVERHEAD_BYTES)).round() as u64
    }

    /// Like [`Self::to_stored_bytes`] for whole packs, which have an index.
    fn to_cached_bytes(self, byte_count: u64) -> u64 {
        let stored_bytes = self.to_stored_bytes(byte_count);
        if !self.is_scaled() {
            return stored_bytes;
        }
        let frame_count = stored_bytes / u64::from(self.get_frame_bytes() + FRAME_OVERHEAD_BYTES);
        let page_count = frame_count * u64::from(self.get_frame_bytes() / self.data.page_bytes);
        stored_bytes + page_count * u64::from(PAGE_HASH_BYTES)
    }

    fn get_frame_bytes(self) -> u32 {
        self.data.page_bytes * if self.is_coarse() { 1 } else { PAGES_PER_FINE_FRAME }
    }

    fn create_engine_config(self) -> EngineConfig {
        let hedge_percent = self.scenario.settings.hedge_percent;
        let defaults = EngineConfig { hedge_percent, ..EngineConfig::default() };
        if !self.is_scaled() {
            return defaults;
        }
        let scale_size = |byte_count: u32| self.to_simulated_bytes(byte_count.into()) as u32;
        let fine = EngineConfig {
            frame_bytes: self.get_frame_bytes(),
            pack_bytes: scale_size(defaults.pack_bytes),
            range_bytes: self.to_stored_bytes(defaults.range_bytes.into()).max(1) as u32,
            read_around_bytes: scale_size(defaults.read_around_bytes),
            urgent_batch_bytes: scale_size(defaults.urgent_batch_bytes),
            // A VM shares its install rate among its chunks, so smaller ones would only add events.
            install_chunk_bytes: u32::MAX,
            prefetch_read_bytes: scale_size(defaults.prefetch_read_bytes),
            // An index does not shrink, so a read with one would seem faster per byte than others.
            prefetches_indexes: false,
            working_set_bytes: scale_size(defaults.working_set_bytes),
            working_set_slack_bytes: scale_size(defaults.working_set_slack_bytes),
            ..defaults
        };
        if !self.is_coarse() {
            return fine;
        }
        EngineConfig {
            pack_bytes: scale_size(COARSE_PACK_BYTES),
            operation_concurrency: 1,
            prefetch_read_bytes: (PAGES_PER_COARSE_READ * self.data.page_bytes)
                .min(scale_size(MAX_SEQUENTIAL_BYTES)),
            ..fine
        }
    }

    /// Returns the settings with which templates are stored. A host copies each pack with one
    /// request, and the monitor restores large frames faster.
    pub(super) fn create_template_config(self) -> EngineConfig {
        let config = self.create_engine_config();
        let classes = &self.scenario.workload.classes;
        let is_read = classes.iter().any(|class| class.working_set.template_share.get() > 0.0);
        let has_large_frames = self.is_scaled() && !is_read;
        let max_pack_bytes = self.to_simulated_bytes(MAX_SEQUENTIAL_BYTES.into()) as u32;
        EngineConfig {
            frame_bytes: if has_large_frames {
                config.prefetch_read_bytes
            } else {
                config.frame_bytes
            },
            pack_bytes: config.pack_bytes.min(max_pack_bytes),
            ..config
        }
    }

    /// Applies `profile` to the store, and charges each pack the cost of what it stands for.
    pub(super) fn charge_store(self, cluster: &Cluster, profile: &StoreProfile) {
        cluster.set_store_profile(profile.clone());
        let (world, workload) = (cluster.world(), &self.scenario.workload);
        let mut model = PackCostModel::new(world, workload, profile, self.data.bytes_per_page);
        let is_scaled = self.is_scaled();
        if is_scaled {
            let (store, workload, bytes_per_page) =
                (cluster.store().clone(), workload.clone(), self.data.bytes_per_page);
            let factor = self.factor;
            cluster.get_peer_links().set_cost_model(move |key, range| {
                if key == sandplane_protocol::migration::MIGRATION_PATH {
                    return range.len() as u64 * factor;
                }
                let object = store.get_object(key).unwrap_or_default();
                count_full_bytes(&workload, bytes_per_page, key, &object, range)
            });
        }
        cluster.store().set_cost_model(move |transfer| match is_scaled {
            true => model.compute_cost(transfer),
            false => TransferCost::from_bytes(transfer.range.len() as u64),
        });
    }

    /// Gives the ranges of working sets their latency, from which the hosts learn their hedge
    /// delays. All other transfers stay free.
    pub(super) fn charge_warm_up(self, cluster: &Cluster) {
        let latency = self.scenario.workload.store.get_latency;
        let range_bytes = cluster.config().engine.range_bytes as usize;
        let mut rng = cluster.world().create_rng("warm-up latencies");
        cluster.store().set_cost_model(move |StoreTransfer { kind, key, range, .. }| {
            let is_urgent = *kind == RequestKind::Read
                && (range.len() <= range_bytes || key.ends_with(".manifest"));
            let delay = if is_urgent { latency.sample(&mut rng) } else { Duration::ZERO };
            TransferCost { delay, ..TransferCost::from_bytes(0) }
        });
    }

    /// Applies `limits` to the cache of host `number` and, separately, to the disks of its VMs.
    pub(super) fn set_disk_limits(
        self,
        cluster: &Cluster,
        number: usize,
        limits: Option<DiskLimits>,
    ) {
        let throttle = limits.map(|DiskLimits { bandwidth, operation_rate }| DiskThrottle {
            bandwidth: self.to_stored_bytes(bandwidth.0).max(1),
            operation_rate: operation_rate.get(),
        });
        cluster.get_machine(Node::Host(number)).disk().set_throttle(throttle);
        let bandwidth =
            limits.map_or(self.scenario.workload.host.disk_bandwidth, |it| it.bandwidth);
        cluster.get_vms(number).set_disk_bandwidth(bandwidth.0);
    }

    /// Charges each host's disk and VMs for the pages of their restores and uploads.
    pub(super) fn charge_pages(self, cluster: &Cluster) {
        let host = &self.scenario.workload.host;
        let limits =
            LinkLimits { bandwidth: Some(host.disk_bandwidth.0), transfer_bandwidth: None };
        for number in 1..=cluster.config().host_count {
            cluster.get_vms(number).set_page_costs(PageCosts {
                disk: Link::new(cluster.operator_runtime(), limits),
                install_rate: host.install_rate.0,
                scale_factor: self.factor,
            });
        }
    }
}
