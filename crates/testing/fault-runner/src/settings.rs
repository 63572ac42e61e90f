//! The cluster, the clients and the load of a run.

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use sandplane_client::ClientConfig;
use sandplane_lifecycle::{SessionId, Timeouts, VmSize};
use sandplane_local_cluster::{ClusterDescription, ClusterOptions};
use sandplane_protocol::guest::{ByteRange, Device};
use sandplane_throttle::{Latency, StoreProfile};
use sandplane_vm::{Geometry, PAGE_BYTES};
use sandplane_workload::{Entropy, Extent, Fill, RandomLoadConfig, TemplateImage};
use toml::toml;

use crate::FaultKind;
use crate::schedule::Round;

/// Short enough that a fault can outlast each of them.
pub(crate) const TIMEOUTS: Timeouts = Timeouts {
    idle_timeout: Duration::from_secs(2),
    suspect_timeout: Duration::from_secs(1),
    lease_duration: Duration::from_secs(3),
    host_lost_timeout: Duration::from_secs(6),
};
pub(crate) const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
pub(crate) const VM_SIZE: VmSize = VmSize { memory_bytes: 1 << 20, disk_bytes: 2 << 20 };
pub(crate) const STORE_BANDWIDTH: ByteSize = ByteSize::mb(20);
pub(crate) const CLIENT_COUNT: u64 = 32;
const CLIENT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Parameters of a [`FaultRunner`](crate::FaultRunner).
#[derive(Clone, Debug)]
pub struct RunnerConfig {
    /// The `sandplane` executable.
    pub program: PathBuf,
    /// An empty directory for the cluster's files.
    pub data_dir: PathBuf,
    /// Determines the faults, their times and the clients' choices.
    pub seed: u64,
    /// Number of hosts. At least 3, because one can be lost while another is drained.
    pub host_count: u16,
    /// No fault is active later than this after the cluster's start.
    pub duration: Duration,
    /// How long the faults of one round last.
    pub round_duration: Duration,
    /// The kinds of fault to inject.
    pub fault_kinds: Vec<FaultKind>,
}

pub(crate) fn create_store_profile() -> StoreProfile {
    let latency =
        Latency::LogNormal { p50: Duration::from_millis(10), p99: Duration::from_millis(80) };
    StoreProfile {
        upload_bandwidth: Some(STORE_BANDWIDTH),
        download_bandwidth: Some(STORE_BANDWIDTH),
        get_latency: latency,
        put_latency: latency,
        ..StoreProfile::default()
    }
}

pub(crate) fn create_cluster_options(config: &RunnerConfig) -> ClusterOptions {
    let sweep_interval = format!("{}s", SWEEP_INTERVAL.as_secs());
    let evict_on_drain = config.seed.is_multiple_of(2);
    ClusterOptions {
        host_count: config.host_count,
        host_settings: toml! { evict_on_drain = evict_on_drain },
        timeouts: TIMEOUTS,
        store_profile: create_store_profile(),
        coordinator_settings: toml! { sweep_interval = sweep_interval },

        ..ClusterOptions::new(&config.program, &config.data_dir)
    }
}

/// Returns timeouts with which a client soon gives up on a faulty node, and so keeps the others
/// under load.
pub(crate) fn create_client_config(description: &ClusterDescription) -> ClientConfig {
    ClientConfig {
        timeout: CLIENT_TIMEOUT,
        transfer_timeout: CLIENT_TIMEOUT,
        guest_timeout: CLIENT_TIMEOUT,
        max_hedge_delay: Duration::from_millis(200),
        ..description.create_client_config()
    }
}

/// Returns the base image of some of the load's sessions.
pub fn create_template() -> TemplateImage {
    let page_words = NonZeroU16::new(PAGE_BYTES as u16 / 8).expect("a page has several words");
    let entropy = Entropy { page_words, random_pages: 51, random_words: 16, structured_words: 0 };
    let create_extent = |(device, key)| Extent {
        range: ByteRange { device, offset: 1000, length: VM_SIZE.memory_bytes / 2 },
        fill: Fill { key, entropy },
    };
    TemplateImage {
        name: "base".parse().expect("letters are a valid name"),
        geometry: Geometry { size: VM_SIZE, page_bytes: PAGE_BYTES },
        extents: [(Device::Memory, 1), (Device::Disk, 2)].map(create_extent).into(),
        working_set: Default::default(),
    }
}

pub(crate) fn create_load_config(round: &Round, id_prefix: SessionId) -> RandomLoadConfig {
    let pause_duration = TIMEOUTS.idle_timeout / if round.has_idle_sessions { 1 } else { 20 };
    let TemplateImage { name, extents, .. } = create_template();
    RandomLoadConfig {
        template: Some((name, extents)),
        id_prefix,
        session_count: 16,
        size: VM_SIZE,
        max_transfer_bytes: 256 << 10,
        max_think_time: Duration::from_millis(120),
        rollback_probability: 0.1,
        ..RandomLoadConfig::new(round.load_seed, pause_duration)
    }
}
