//! What to start.

use std::path::PathBuf;

use sandplane_lifecycle::Timeouts;
use sandplane_throttle::StoreProfile;

/// The local store's bucket.
pub const BUCKET: &str = "sandplane";
/// The region that requests to the local store are signed for.
pub const REGION: &str = "us-east-1";
/// The local store's access key id.
pub const STORE_ACCESS_KEY_ID: &str = "sandplane";

/// Settings of a [`LocalCluster`](crate::LocalCluster).
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `sandplane` executable.
    pub program: PathBuf,
    /// Holds all files of the cluster. State from an earlier run is kept.
    pub data_dir: PathBuf,
    /// Number of hosts, named `host-1` and up.
    pub host_count: u16,
    /// The first of `4 + host_count` consecutive ports, or 0 for any free ports.
    pub port: u16,
    /// The coordinators' timeouts.
    pub timeouts: Timeouts,
    /// The store's initial bandwidth and latency.
    pub store_profile: StoreProfile,
    /// Additional keys for each coordinator's configuration file.
    pub coordinator_settings: toml::Table,
    /// Additional keys for each host's configuration file.
    pub host_settings: toml::Table,
}

impl ClusterOptions {
    /// Returns options for 3 hosts on free ports, the default timeouts and an unthrottled store.
    pub fn new(program: impl Into<PathBuf>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            data_dir: data_dir.into(),
            host_count: 3,
            port: 0,
            timeouts: Timeouts::default(),
            store_profile: StoreProfile::default(),
            coordinator_settings: toml::Table::new(),
            host_settings: toml::Table::new(),
        }
    }
}
