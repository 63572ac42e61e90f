//! Drawing a cluster and a load from a seed.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sandplane_consensus::Tuning;
use sandplane_host::RestoreMode;
use sandplane_lifecycle::{CheckpointPolicy, MAX_CLOCK_DRIFT_PPM, TemplateName, Timeouts, VmSize};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_runtime_sim::{NetworkConfig, StoreConfig};
use sandplane_snapshot::{EngineConfig, UploadOrder};
use sandplane_throttle::{ByteSize, Latency, StoreProfile};
use sandplane_workload::{Entropy, Extent, Fill, RandomLoadConfig};

use super::faults::generate_faults;
use super::{Plan, family, tenants};
use crate::{ClusterConfig, Node};

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(45);
/// One of this many seeds loses all replicas.
const RECOVERY_SEED_INTERVAL: u64 = 10;
/// One of this many seeds has a session with the automatic rollback policy.
const AUTOMATIC_ROLLBACK_SEED_INTERVAL: u64 = 5;
/// The stream of random numbers for a rolling upgrade.
const UPGRADE_STREAM: u64 = 28_000;
/// The stream of random numbers that decides whether sessions are forked.
const FAMILY_STREAM: u64 = 35_000;
/// The stream of random numbers for capacity pressure.
const PRESSURE_STREAM: u64 = 37_000;
/// The stream of random numbers for the settings of pins.
const PIN_STREAM: u64 = 30_000;
/// The stream of random numbers that decides whether there are tenants.
const TENANT_STREAM: u64 = 41_000;
/// Clock rate error in the runs that break the drift bound.
const UNBOUNDED_DRIFT_PPM: i32 = 400_000;

/// Draws from small sets and from ranges that span orders of magnitude.
pub(super) trait Draw: RngExt {
    fn draw_one<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random_range(0..values.len())]
    }

    /// Draws a log-uniform number with integer arithmetic, which is the same on every platform.
    fn draw_magnitude(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (min, max) = range.into_inner();
        let low = min << self.random_range(0..=((max - 1) / min).max(1).ilog2());
        self.random_range(low..=max.min(low * 2))
    }

    fn draw_millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.draw_magnitude(range))
    }
}

impl Draw for ChaCha8Rng {}

impl Plan {
    /// Draws the plan of `seed`.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let host_count = rng.random_range(1..=4);
        let dead_host_count =
            if rng.random_bool(0.2) { rng.random_range(0..host_count) } else { 0 };
        let mut cluster = generate_cluster(rng, host_count);
        generate_pin_settings(seed, &mut cluster);
        cluster.outdated_nodes = generate_outdated_nodes(seed, &cluster);
        let load = generate_load(rng, seed, cluster.timeouts.idle_timeout);
        // The surviving hosts have room for every session, and for one rollback.
        let max_vms =
            load.session_count.div_ceil(host_count - dead_host_count) + rng.draw_one(&[1, 2, 16]);
        let has_family = draw_feature(seed, FAMILY_STREAM, 0.25);
        let has_tenants = draw_feature(seed, TENANT_STREAM, 0.2);
        cluster.capacity.max_vms = (max_vms
            + usize::from(has_family) * family::MAX_VM_COUNT
            + usize::from(has_tenants) * tenants::MAX_VM_COUNT)
            as u32;
        if !has_family && !has_tenants {
            add_capacity_pressure(seed, &mut cluster, load.session_count / host_count);
        }
        let has_automatic_rollback = seed % AUTOMATIC_ROLLBACK_SEED_INTERVAL == 1;
        cluster.capacity.max_vms +=
            u32::from(has_automatic_rollback) * super::automatic_rollback::MAX_VM_COUNT;
        cluster.guest_send_interval = seed.is_multiple_of(3).then_some(Duration::from_millis(200));
        let dead_replica = rng.draw_one(&[Node::Leader, Node::Replica(1), Node::Replica(3)]);
        Self {
            seed,
            has_recoveries: seed % RECOVERY_SEED_INTERVAL == RECOVERY_SEED_INTERVAL - 1,
            load,
            has_family,
            has_automatic_rollback,
            has_expiry: false,
            migration_interval: None,
            has_tenants,
            client_count: rng.random_range(1..=5),
            client_timeout: rng.draw_millis(500..=16_000),
            duration: FAULT_PHASE_DURATION,
            dead_hosts: (1..=dead_host_count).collect(),
            dead_replica: rng.random_bool(0.15).then_some(dead_replica),
            has_foreign_vm: rng.random_bool(0.2),
            drains_all_hosts: rng.random_bool(0.4),
            faults: generate_faults(seed, &cluster, FAULT_PHASE_DURATION),
            cluster: ClusterConfig {
                segments_per_base: rng.draw_one(&[2, 16, cluster.segments_per_base]),
                is_condition_ignored: rng.random_bool(0.15),
                ..cluster
            },
        }
        .add_migrations()
        .add_expiry()
    }
}

fn generate_cluster(rng: &mut ChaCha8Rng, host_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig { host_count, ..ClusterConfig::default() };
    let lease_duration = rng.draw_millis(1000..=24_000);
    config.timeouts = Timeouts {
        idle_timeout: rng.draw_millis(500..=16_000),
        suspect_timeout: rng.draw_millis(1000..=10_000),
        lease_duration,
        host_lost_timeout: lease_duration + rng.draw_millis(250..=16_000),
    };
    config.tuning = generate_tuning(rng);
    config.sweep_interval = rng.draw_millis(2000..=16_000);
    config.eviction_grace_period = rng.draw_millis(1..=5000);
    if rng.random_bool(0.5) {
        config.checkpoints = CheckpointPolicy {
            idle_delay: rng.draw_millis(100..=8000) * rng.draw_one(&[0, 1, 1]),
            interval: rng.draw_millis(500..=16_000) * rng.draw_one(&[0, 1, 1]),
            max_unsaved_age: rng.draw_millis(2000..=30_000) * rng.draw_one(&[0, 1, 1]),
            precopy_rounds: rng.random_range(0..=3),
            precopy_min_bytes: rng.draw_one(&[0, 1, 8192]),
        };
    }
    config.page_bytes = rng.draw_one(&[512, 4096]);
    config.engine = generate_engine(rng, config.page_bytes);
    config.restore_mode = rng.draw_one(&[RestoreMode::Lazy, RestoreMode::Lazy, RestoreMode::Eager]);
    config.cache_bytes = rng.draw_one(&[0, 0, 20_000, config.cache_bytes]);
    config.guest_time_per_mib = rng.draw_one(&[1, 1000, 50_000]) * Duration::from_millis(1);
    config.counts_dirty_pages = rng.random_bool(0.75);
    config.vm_latencies.control = Duration::from_micros(50)..=rng.draw_millis(1..=32);
    config.vm_latencies.request = Duration::from_micros(100)..=rng.draw_millis(1..=128);
    config.machine.disk.sync_latency = Duration::from_micros(rng.draw_magnitude(250..=16_000));
    config.network = NetworkConfig {
        max_latency: Duration::from_micros(rng.draw_magnitude(300..=16_000)),
        max_late_delay: rng.draw_millis(1000..=30_000),
        retransmit_probability: rng.draw_one(&[0.0, 0.3, 1.0]),
        cancel_probability: rng.draw_one(&[0.0, 0.5, 1.0]),
        ..NetworkConfig::default()
    };
    config.store = generate_store(rng);
    config.max_task_delay = Duration::from_micros(rng.draw_one(&[0, 200, 2000]));
    config.buggify_probability = rng.draw_one(&[0.0, 0.25, 0.75]);
    let bound = MAX_CLOCK_DRIFT_PPM as i32;
    let max_drift =
        rng.draw_one(&[0, 0, 0, 100, 100, bound, bound, bound, bound, UNBOUNDED_DRIFT_PPM]);
    let replicas = (1..=config.replica_count).map(Node::Replica);
    // A lease outlasts its expiry most easily if the hosts' clocks are slow and the leader's is fast.
    let is_worst_case = rng.random_bool(0.5);
    // With short heartbeat intervals, the leader also notices an expiry without delay.
    if is_worst_case && max_drift == bound && rng.random() {
        config.timeouts.suspect_timeout = Duration::from_secs(1);
    }
    for node in replicas.chain((1..=host_count).map(Node::Host)) {
        let drift = rng.random_range(-max_drift..=max_drift);
        let drift = match node {
            Node::Host(_) if is_worst_case => -max_drift,
            _ if is_worst_case => max_drift,
            _ => rng.draw_one(&[-max_drift, drift, max_drift]),
        };
        config.clock_drifts_ppm.insert(node, drift);
    }
    config
}

/// Draws from its own stream, so that the other settings of `seed` do not depend on it.
fn generate_outdated_nodes(seed: u64, config: &ClusterConfig) -> Option<Vec<Node>> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(UPGRADE_STREAM);
    let replicas = (1..=config.replica_count).map(Node::Replica);
    let nodes = replicas.chain((1..=config.host_count).map(Node::Host));
    // It delays the switch until the faults begin, when every host has registered.
    let outdated_replica = Node::Replica(rng.random_range(1..=config.replica_count));
    rng.random_bool(0.25)
        .then(|| nodes.filter(|&node| node == outdated_replica || rng.random_bool(0.2)).collect())
}

/// In some seeds, gives the hosts fewer slots than their `session_share`, so that resumes need early evictions.
fn add_capacity_pressure(seed: u64, config: &mut ClusterConfig, session_share: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(PRESSURE_STREAM);
    // A rollback needs a slot beside that of the VM which it replaces.
    if session_share > 2 && rng.random_bool(0.5) {
        config.capacity.max_vms = rng.random_range(2..session_share) as u32;
        config.pressure_idle_time = rng.draw_millis(100..=2000);
    }
}

fn draw_feature(seed: u64, stream: u64, probability: f64) -> bool {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(stream);
    rng.random_bool(probability)
}

/// Draws from its own stream, so that the other settings of `seed` do not depend on it.
fn generate_pin_settings(seed: u64, config: &mut ClusterConfig) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(PIN_STREAM);
    config.engine.pins_packs = rng.random_bool(0.7);
    if rng.random() {
        config.engine.max_pin_age = rng.draw_millis(500..=30_000);
    }
}

fn generate_tuning(rng: &mut ChaCha8Rng) -> Tuning {
    let defaults = Tuning::default();
    let slowdown = rng.draw_one(&[1, 2]);
    Tuning {
        heartbeat_interval: defaults.heartbeat_interval * slowdown,
        election_timeout: defaults.election_timeout * slowdown,
        max_pending_operations: rng.draw_one(&[8, 64, defaults.max_pending_operations]),
        snapshot_threshold: rng.draw_one(&[8, 40, defaults.snapshot_threshold]),
        retained_entry_count: rng.draw_one(&[0, 4, 100]),
        segment_bytes: rng.draw_one(&[512, 8192, defaults.segment_bytes]),
        snapshot_chunk_bytes: rng.draw_one(&[500, defaults.snapshot_chunk_bytes]),
        ..defaults
    }
}

fn generate_engine(rng: &mut ChaCha8Rng, page_bytes: u32) -> EngineConfig {
    if rng.random_bool(0.2) {
        return EngineConfig::default();
    }
    let pack_bytes = rng.draw_one(&[4096, 8192, 32_768]);
    let config = EngineConfig {
        frame_bytes: pack_bytes.min(page_bytes * rng.draw_one(&[1, 2, 8])),
        pack_bytes,
        working_set_bytes: page_bytes * rng.draw_one(&[0, 4, 16, 1024]),
        working_set_slack_bytes: page_bytes * rng.draw_one(&[0, 4]),
        upload_order: rng.draw_one(&[UploadOrder::ShortestFirst, UploadOrder::Fifo]),
        upload_buffer_bytes: pack_bytes * rng.draw_one(&[2, 8, 1024]),
        restore_buffer_bytes: pack_bytes * rng.draw_one(&[2, 8, 1024]),
        max_requests: rng.draw_one(&[2, 8, 128]),
        operation_concurrency: rng.draw_one(&[1, 4, 16]),
        range_bytes: rng.draw_one(&[1000, 1 << 20]),
        hedge_percent: rng.draw_one(&[0, 30, 100]),
        read_around_bytes: page_bytes * rng.draw_one(&[0, 4, 128]),
        prefetch_buffer_bytes: pack_bytes * rng.draw_one(&[1, 1024]),
        prefetch_concurrency: rng.draw_one(&[1, 24]),
        stall_timeout: rng.draw_millis(2000..=30_000),
        ..EngineConfig::default()
    };
    let batch_bytes = config.range_bytes;
    EngineConfig { urgent_batch_bytes: batch_bytes, install_chunk_bytes: batch_bytes, ..config }
}

/// Slow stores make transfers last for seconds, so that other events fall within them.
fn generate_store(rng: &mut ChaCha8Rng) -> StoreConfig {
    let p50 = rng.draw_millis(1..=70);
    let latency = Latency::LogNormal { p50, p99: p50 * 3 };
    let bandwidth = Some(ByteSize(rng.draw_one(&[16_000, 100_000, 100_000_000])));
    let profile = StoreProfile {
        upload_bandwidth: bandwidth,
        download_bandwidth: bandwidth.map(|size| ByteSize(size.0 * 4)),
        get_latency: latency,
        put_latency: latency,
        stall_probability: rng.draw_one(&[0.0, 0.01]),
        stall_duration: Duration::from_secs(1),
        ..StoreProfile::default()
    };
    StoreConfig {
        spare_connections: 0,
        connection_slowdown_percent: 0,
        profile,
        list_page_size: rng.draw_one(&[2, 7, 1000]),
        stall_timeout: rng.draw_millis(500..=10_000),
    }
}

/// Fills the start of each device.
fn generate_template(rng: &mut ChaCha8Rng, size: VmSize) -> (TemplateName, Vec<Extent>) {
    let devices = [(Device::Memory, size.memory_bytes), (Device::Disk, size.disk_bytes)];
    let extents = devices.map(|(device, device_bytes)| Extent {
        range: ByteRange { device, offset: 0, length: rng.random_range(1..=device_bytes) },
        fill: Fill { key: rng.random(), entropy: Entropy::MAX },
    });
    ("base".parse().expect("the name is valid"), extents.into())
}

fn generate_load(rng: &mut ChaCha8Rng, seed: u64, idle_timeout: Duration) -> RandomLoadConfig {
    let background_bytes = VmSize::ALIGNMENT_BYTES * rng.draw_one(&[0, 0, 1, 2]);
    let mut draw_size = || VmSize::ALIGNMENT_BYTES * rng.random_range(1..=8);
    let size = VmSize { memory_bytes: draw_size() + background_bytes, disk_bytes: draw_size() };
    RandomLoadConfig {
        session_count: rng.random_range(1..=6),
        popularity_skew: rng.draw_one(&[0.0, 1.0, 2.0]),
        size,
        template: rng.random::<bool>().then(|| generate_template(rng, size)),
        max_transfer_bytes: rng.draw_one(&[100, 6000, 20_000]),
        max_think_time: rng.draw_millis(125..=2000),
        rollback_probability: rng.draw_one(&[0.0, 0.3, 1.0]),
        drains_hosts: rng.random(),
        max_idle_timeout_seconds: rng.draw_one(&[0, 0, 3, 16]),
        background_bytes,
        ..RandomLoadConfig::new(seed, idle_timeout)
    }
}
