//! What a simulated cluster consists of, and how one run is observed.

use std::collections::BTreeMap;
use std::time::Duration;

use sandplane_consensus::Tuning;
use sandplane_host::RestoreMode;
use sandplane_lifecycle::{
    Capacity, CheckpointPolicy, MAX_CLOCK_DRIFT_PPM, SessionId, Timeouts, VmSize, Zone,
};
use sandplane_runtime_sim::{MachineConfig, NetworkConfig, StoreConfig};
use sandplane_snapshot::EngineConfig;

use crate::Node;

/// The machines of a cluster and the settings of its nodes. The default has three hosts and
/// production settings.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// Number of coordinator replicas.
    pub replica_count: usize,
    /// Number of hosts.
    pub host_count: usize,
    /// Number of zones, which hosts and replicas join in turn. With 0 they have none.
    pub zone_count: usize,
    /// The cluster's timeouts.
    pub timeouts: Timeouts,
    /// Raft's timing and sizes.
    pub tuning: Tuning,
    /// Interval in which each replica examines every session's objects.
    pub sweep_interval: Duration,
    /// Number of segments between the bases of the archived log.
    pub segments_per_base: u64,
    /// Whether the stores ignore `If-None-Match`.
    pub is_condition_ignored: bool,
    /// Minimum time for which a deleted session keeps its record.
    pub deleted_retention: Duration,
    /// See [`sandplane_coordinator::CoordinatorConfig::awaits_activations`].
    pub awaits_activations: bool,
    /// Limit on the open API requests of each replica.
    pub max_requests: usize,
    /// See [`sandplane_coordinator::CoordinatorConfig::pressure_idle_time`].
    pub pressure_idle_time: Duration,
    /// Limits of each host.
    pub capacity: Capacity,
    /// How long a forced eviction waits for open guest requests.
    pub eviction_grace_period: Duration,
    /// Whether drains migrate busy VMs. Disabled by default.
    pub migrates_vms: bool,
    /// Size of one read from a migration's source.
    pub migration_read_bytes: u32,
    /// When hosts save running VMs without a request. Disabled by default.
    pub checkpoints: CheckpointPolicy,
    /// Settings of each host's snapshot engine. By default, evictions read back instead of pinning.
    pub engine: EngineConfig,
    /// When hosts activate a restored VM.
    pub restore_mode: RestoreMode,
    /// Limit on each host's cache.
    pub cache_bytes: u64,
    /// Page size of every VM.
    pub page_bytes: u32,
    /// Latencies of VM operations.
    pub vm_latencies: sandplane_vm_sim::Latencies,
    /// Time for which a guest request is busy for each MiB that it reads, writes or hashes.
    pub guest_time_per_mib: Duration,
    /// Whether the VM driver can count dirty pages.
    pub counts_dirty_pages: bool,
    /// How often each guest sends datagrams through its gateway, if at all.
    pub guest_send_interval: Option<Duration>,
    /// Hardware of every machine.
    pub machine: MachineConfig,
    /// Clock rate errors in parts per million, which replace that of `machine`.
    pub clock_drifts_ppm: BTreeMap<Node, i32>,
    /// The network without faults.
    pub network: NetworkConfig,
    /// The object store without faults.
    pub store: StoreConfig,
    /// See `World::set_max_task_delay`.
    pub max_task_delay: Duration,
    /// Share of the `buggify` sites that are enabled.
    pub buggify_probability: f64,
    /// Simulates a rolling upgrade (R28): the next release is installed on every machine, and these
    /// nodes run the present one until they restart.
    pub outdated_nodes: Option<Vec<Node>>,
    /// The latest rules that those nodes support.
    pub outdated_rules: sandplane_lifecycle::RulesVersion,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        let vm = sandplane_vm_sim::MachineConfig::default();
        let max_vms = 64;
        Self {
            replica_count: 3,
            host_count: 3,
            zone_count: 0,
            timeouts: Timeouts::default(),
            tuning: Tuning::default(),
            segments_per_base: sandplane_coordinator::DEFAULT_SEGMENTS_PER_BASE,
            sweep_interval: sandplane_coordinator::DEFAULT_SWEEP_INTERVAL,
            is_condition_ignored: false,
            deleted_retention: sandplane_coordinator::DEFAULT_DELETED_RETENTION,
            pressure_idle_time: sandplane_coordinator::DEFAULT_PRESSURE_IDLE_TIME,
            awaits_activations: false,
            max_requests: sandplane_coordinator::DEFAULT_MAX_REQUESTS,
            capacity: Capacity {
                max_vms,
                memory_bytes: u64::from(max_vms) * VmSize::DEFAULT.memory_bytes,
                disk_bytes: u64::from(max_vms) * VmSize::DEFAULT.disk_bytes,
            },
            eviction_grace_period: sandplane_host::DEFAULT_EVICTION_GRACE_PERIOD,
            migrates_vms: false,
            migration_read_bytes: sandplane_host::MAX_MIGRATION_READ_BYTES,
            checkpoints: CheckpointPolicy::DISABLED,
            restore_mode: RestoreMode::Lazy,
            cache_bytes: sandplane_host::DEFAULT_CACHE_BYTES,
            engine: EngineConfig { pins_packs: false, ..EngineConfig::default() },
            page_bytes: vm.page_bytes,
            vm_latencies: vm.latencies,
            guest_time_per_mib: vm.guest_time_per_mib,
            counts_dirty_pages: vm.counts_dirty_pages,
            guest_send_interval: vm.guest_send_interval,
            machine: MachineConfig::default(),
            clock_drifts_ppm: BTreeMap::new(),
            network: NetworkConfig::default(),
            store: StoreConfig::default(),
            max_task_delay: Duration::ZERO,
            buggify_probability: 0.0,
            outdated_nodes: None,
            outdated_rules: sandplane_lifecycle::RulesVersion::LATEST,
        }
    }
}

impl ClusterConfig {
    /// Returns whether all clocks are within the drift bound, without which P3 and P5 do not hold.
    pub fn has_bounded_drift(&self) -> bool {
        let mut drifts = self.clock_drifts_ppm.values().chain([&self.machine.clock_drift_ppm]);
        drifts.all(|drift| drift.unsigned_abs() <= MAX_CLOCK_DRIFT_PPM)
    }

    /// Returns the zone of a host or a replica: `zone-1` for the first of each, and so on in turn.
    pub fn get_zone(&self, node: Node) -> Option<Zone> {
        let (Node::Host(number) | Node::Replica(number)) = node else { return None };
        let index = (number - 1).checked_rem(self.zone_count)?;
        Some(format!("zone-{}", index + 1).parse().expect("`zone-N` is a valid zone"))
    }

    pub(crate) fn get_cache_purge_interval(&self) -> Duration {
        self.sweep_interval.min(sandplane_host::DEFAULT_CACHE_PURGE_INTERVAL)
    }

    /// Returns the rates of the slowest and of the fastest clock, relative to true time.
    pub(crate) fn get_clock_rate_range(&self) -> (f64, f64) {
        let drifts = self.clock_drifts_ppm.values().chain([&self.machine.clock_drift_ppm]);
        let rates = drifts.map(|&drift| 1.0 + f64::from(drift) / 1e6);
        rates.fold((1.0, 1.0), |(min, max), rate| (rate.min(min), rate.max(max)))
    }
}

/// Settings of one run that are not part of its scenario.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// The deliberate bug to enable. It has no effect without the `planted-bugs` feature.
    pub planted_bug: Option<String>,
    /// Whether to record `RunReport::timeline`, which does not change the run.
    pub records_timeline: bool,
    /// Limits the timeline to this session and to the events of no session.
    pub timeline_session: Option<SessionId>,
    /// Whether to record `RunReport::metrics`, which does not change the run.
    pub records_metrics: bool,
}
