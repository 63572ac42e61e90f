//! What to start.

use std::fmt::Debug;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use sandplane_lifecycle::{CheckpointPolicy, Timeouts};
use sandplane_runtime_tokio::S3Config;
use sandplane_throttle::StoreProfile;

use crate::ClusterError;

/// The local store's node id.
pub const STORE_ID: &str = "store";
/// The local store's bucket.
pub const BUCKET: &str = "sandplane";
/// The region that requests to the local store are signed for.
pub const REGION: &str = "us-east-1";
/// The local store's access key id.
pub const STORE_ACCESS_KEY_ID: &str = "sandplane";

/// Puts a proxy between nodes.
pub trait ProxyFactory: Debug + Send + Sync {
    /// Returns the address at which node `source` reaches node `target`, which listens on
    /// `address`. `source` is `None` for the one address that a host advertises to everyone.
    fn create_proxy(
        &self,
        source: Option<&str>,
        target: &str,
        address: SocketAddr,
    ) -> Result<SocketAddr, ClusterError>;
}

/// Settings of a [`LocalCluster`](crate::LocalCluster).
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `sandplane` executable.
    pub program: PathBuf,
    /// The executable of the local store, if it is not `program`.
    pub store_program: Option<PathBuf>,
    /// Holds all files of the cluster. State from an earlier run is kept.
    pub data_dir: PathBuf,
    /// Number of hosts, named `host-1` and up.
    pub host_count: u16,
    /// Number of zones, named `zone-1` and up, which the hosts join in turn. With 0 they have none.
    pub zone_count: u16,
    /// The first of `4 + host_count` consecutive ports, or 0 for any free ports.
    pub port: u16,
    /// The coordinators' timeouts.
    pub timeouts: Timeouts,
    /// An existing bucket to use instead of starting the local store. It needs an `endpoint`.
    pub external_store: Option<S3Config>,
    /// The local store's initial bandwidth and latency.
    pub store_profile: StoreProfile,
    /// Additional keys for each coordinator's configuration file.
    pub coordinator_settings: toml::Table,
    /// Additional keys for each host's configuration file.
    pub host_settings: toml::Table,
    /// Without it, nodes connect to each other directly.
    pub proxy_factory: Option<Arc<dyn ProxyFactory>>,
    /// Leaves the VM processes when the cluster stops or fails to start, for the next one to adopt.
    pub keeps_vms: bool,
    /// Accepts an empty store at this start, also if the directory has used an external one.
    /// The default is `true` while the cluster has only used its local store.
    pub accepts_empty_store: Option<bool>,
    /// Leaves `cluster.json` to [`crate::LocalCluster::start_router`].
    pub awaits_router: bool,
}

impl ClusterOptions {
    /// Returns options for 3 hosts on free ports, the default timeouts and an unthrottled store.
    pub fn new(program: impl Into<PathBuf>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            store_program: None,
            data_dir: data_dir.into(),
            host_count: 3,
            zone_count: 0,
            port: 0,
            timeouts: Timeouts::default(),
            external_store: None,
            store_profile: StoreProfile::default(),
            coordinator_settings: toml::Table::new(),
            // The hosts share one machine, and their VMs are sparse. Only `max_vms` limits them.
            host_settings: ["max_memory", "max_disk"]
                .map(|key| (key.to_owned(), i64::MAX.into()))
                .into_iter()
                .collect(),
            proxy_factory: None,
            keeps_vms: false,
            accepts_empty_store: None,
            awaits_router: false,
        }
    }

    /// Adds `policy` to `host_settings`.
    pub fn set_checkpoint_policy(&mut self, policy: CheckpointPolicy) {
        let settings = [
            ("checkpoint_idle_delay", format!("{}ms", policy.idle_delay.as_millis())),
            ("max_unsaved_age", format!("{}ms", policy.max_unsaved_age.as_millis())),
            ("checkpoint_interval", format!("{}ms", policy.interval.as_millis())),
            ("precopy_rounds", policy.precopy_rounds.to_string()),
            ("precopy_min_size", policy.precopy_min_bytes.to_string()),
        ];
        self.host_settings.extend(settings.map(|(key, value)| (key.to_owned(), value.into())));
    }
}
