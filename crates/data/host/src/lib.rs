//! The host agent: it drives its VMs toward their assignments, reports what it observes, and
//! proxies guest requests.
//!
//! Every decision is made by [`sandplane_lifecycle::VmMachine`]. This crate performs the actions,
//! with one task for heartbeats, one for reports and one for each VM. After a restart the agent
//! learns its state from the coordinator and from the VMs. It can lose all that it stores.

mod cache_purge;
mod coordinator;
mod disk_probe;
mod event_stream;
mod health;
mod host;
mod metrics;
mod peers;
mod proxy;
mod scrub;
mod server;
mod shutdown;
mod store_challenge;
mod vm;
mod write_access;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use futures::future::Shared;
use sandplane_lifecycle::{Capacity, CheckpointPolicy, HostId, VmPlatform};
use sandplane_protocol::TokenSet;
use sandplane_protocol::node::Fenced;
use sandplane_runtime::{Disk, ObjectStore, Runtime, Task};
use sandplane_snapshot::{EngineConfig, ObjectCache};
use sandplane_vm::{VmDriver, VmError};

pub use crate::coordinator::link;
use crate::coordinator::{foreign_vms, handler, log_position, registration, reporter};
use crate::host::Host;
pub use crate::vm::paging::CapturedRewritePart;

/// Default of [`HostConfig::eviction_grace_period`].
pub const DEFAULT_EVICTION_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Default of [`HostConfig::max_requests`].
pub const DEFAULT_MAX_REQUESTS: usize = 4096;

/// Default of [`HostConfig::cache_bytes`].
pub const DEFAULT_CACHE_BYTES: u64 = 10 << 30;

/// Default of [`HostConfig::cache_purge_interval`].
pub const DEFAULT_CACHE_PURGE_INTERVAL: Duration = Duration::from_secs(20);

/// When a restored VM is activated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoreMode {
    /// Once its predicted working set is installed. Other pages are loaded while it runs.
    #[default]
    Lazy,
    /// Once every page is installed, so that it never waits for the object store.
    Eager,
}

/// Limit on the pages in one reply of a migration's source.
pub const MAX_MIGRATION_READ_BYTES: u32 = 1 << 20;

/// Settings of a host agent.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The host's name, unique in the cluster.
    pub id: HostId,
    /// The group of hosts with which it can fail.
    pub zone: Option<sandplane_lifecycle::Zone>,
    /// Base URL at which coordinators and clients reach the agent, without a trailing slash.
    pub url: String,
    /// Base URLs of the coordinators, without trailing slashes.
    pub coordinator_urls: Vec<String>,
    /// The host's own tokens. They authenticate messages to and from the coordinators, and verify
    /// binding tokens.
    pub host_tokens: TokenSet,
    /// Open `/metrics`, as `host_tokens` do.
    pub metrics_tokens: TokenSet,
    /// Limits on the host's VMs.
    pub capacity: Capacity,
    /// The platform of its VMs, or `None` for stand-in VMs.
    pub platform: Option<VmPlatform>,
    /// How long a forced eviction waits for open guest requests.
    pub eviction_grace_period: Duration,
    /// Whether a drain migrates the VMs that are in use. Otherwise it evicts them too.
    pub migrates_vms: bool,
    /// Size of one read from a migration's source: [`MAX_MIGRATION_READ_BYTES`], unless pages are scaled down.
    pub migration_read_bytes: u32,
    /// When running VMs are saved without a request.
    pub checkpoints: CheckpointPolicy,
    /// The endpoint and bucket of its object store.
    pub store_address: String,
    /// Settings of uploads and restores.
    pub snapshot: EngineConfig,
    /// When a restored VM is activated.
    pub restore_mode: RestoreMode,
    /// Limit on the cache of templates and snapshots. 0 disables the cache.
    pub cache_bytes: u64,
    /// Maximum time between two removals of deleted sessions from the cache.
    pub cache_purge_interval: Duration,
    /// Open guest requests beyond this many get 429, as do those beyond a quarter of it to one VM.
    pub max_requests: usize,
    /// [`RulesVersion::LATEST`](sandplane_lifecycle::RulesVersion::LATEST), except in tests of a rolling upgrade.
    pub supported_rules: sandplane_lifecycle::RulesVersion,
}

/// The agent cannot continue. Its VMs are kept, and freeze when its lease ends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AgentError {
    /// `coordinator_urls` is empty.
    #[error("at least one coordinator URL is required")]
    NoCoordinators,
    /// The driver cannot list the host's VMs.
    #[error("cannot list the host's VMs: {0}")]
    ListVms(VmError),
    /// The coordinators no longer accept this agent.
    #[error(transparent)]
    Fenced(#[from] Fenced),
}

/// A running host agent.
#[derive(Clone)]
pub struct Agent {
    router: Router,
    task: Shared<Task<AgentError>>,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    registered: Arc<OnceLock<Arc<Host>>>,
}

impl Agent {
    /// Starts the agent. It registers in the background, and retries until a coordinator answers.
    /// `data_disk` holds the files that must survive a deletion of those in `cache_disk`.
    pub fn start(
        config: HostConfig,
        runtime: Runtime,
        driver: Arc<dyn VmDriver>,
        store: Arc<dyn ObjectStore>,
        cache_disk: Arc<dyn Disk>,
        data_disk: Arc<dyn Disk>,
    ) -> Self {
        let registered = Arc::new(OnceLock::new());
        let router =
            server::create_router(&config, &runtime, registered.clone(), data_disk.clone());
        let task = runtime.spawn(run_agent(
            config,
            runtime.clone(),
            driver.clone(),
            store,
            cache_disk,
            data_disk,
            registered.clone(),
        ));
        Self { router, task: task.shared(), runtime, driver, registered }
    }

    /// Returns the agent's HTTP routes.
    pub fn router(&self) -> Router {
        self.router.clone()
    }

    /// Drains the host until the agent's next start, and completes when every VM is saved. It waits
    /// for the coordinators and the store without a timeout.
    pub async fn evict_all_vms(&self) {
        shutdown::evict_all_vms(&self.runtime, &*self.driver, &self.registered).await;
    }

    /// Completes when the agent cannot continue. The process should then exit.
    pub async fn wait_for_failure(&self) -> AgentError {
        self.task.clone().await
    }
}

async fn run_agent(
    config: HostConfig,
    runtime: Runtime,
    driver: Arc<dyn VmDriver>,
    store: Arc<dyn ObjectStore>,
    cache_disk: Arc<dyn Disk>,
    data_disk: Arc<dyn Disk>,
    registered: Arc<OnceLock<Arc<Host>>>,
) -> AgentError {
    let store = Arc::new(write_access::WriteAccess::new(store, runtime.clone()));
    let cache = ObjectCache::open_pinned(runtime.clone(), cache_disk.clone(), config.cache_bytes);
    let (cache, cache_pin) = cache.await;
    let disk_probe = disk_probe::DiskProbe::new(
        runtime.clone(),
        cache_disk.clone(),
        cache.clone(),
        config.snapshot.pack_bytes,
    );
    let health_monitor =
        health::HealthMonitor::new(cache_disk.clone(), cache.clone(), disk_probe, store.clone());
    let read_position = log_position::read_log_position(&*data_disk);
    let position = runtime.timeout(log_position::READ_TIMEOUT, read_position).await;
    let position = position.unwrap_or_else(|_| Err(std::io::ErrorKind::TimedOut.into()));
    let registration = registration::register_host(
        config,
        runtime,
        driver,
        store,
        (cache.clone(), cache_pin),
        health_monitor,
        position,
    );
    let host = match registration.await {
        Ok(host) => registered.get_or_init(|| host),
        Err(error) => return error,
    };
    let _space_task = host.runtime.spawn(cache.clone().watch_free_space());
    // The first inventory must announce the pins.
    let _scrub_task = host.engine.may_keep_pins().then(|| {
        host.link.set_pin_status(None);
        scrub::update_pin_status(host);
        host.runtime.spawn(scrub::run_scrub(host.clone()))
    });
    let _challenge_task = host.runtime.spawn(store_challenge::request_challenges(host.clone()));
    let _report_task = host.runtime.spawn(reporter::examine_vms(host.clone()));
    let _foreign_vm_task = host.runtime.spawn(foreign_vms::watch_foreign_vms(host.clone()));
    let _lease_task = host.runtime.spawn(handler::watch_lease(host.clone()));
    let _health_task = host.runtime.spawn(health::watch_health(host.clone()));
    let _clean_time_task = host
        .runtime
        .spawn(metrics::unsaved_age::record_clean_times(host.clone(), cache_disk.clone()));
    let _position_task =
        host.runtime.spawn(log_position::write_log_positions(host.clone(), data_disk));
    let _access_task = host.runtime.spawn(write_access::watch_write_access(host.clone()));
    let _purge_task = host.runtime.spawn(cache_purge::run_cache_purges(host.clone(), cache));
    host.link.clone().run().await.into()
}
