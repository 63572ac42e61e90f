//! `sandplane host`.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser;
use rustix::process::{Signal, getpid, kill_process};
use sandplane_client::parse_base_url;
use sandplane_host::{
    Agent, AgentError, DEFAULT_CACHE_PURGE_INTERVAL, DEFAULT_EVICTION_GRACE_PERIOD,
    DEFAULT_MAX_REQUESTS, HostConfig, RestoreMode,
};
use sandplane_lifecycle::{CheckpointPolicy, HostId, Zone};
use sandplane_protocol::node::Fenced;
use sandplane_runtime::DEFAULT_SPARE_CONNECTIONS;
use sandplane_runtime_tokio::{DirectoryDisk, S3Config, S3Store, get_connection_limit};
use sandplane_snapshot::EngineConfig;
use tokio::signal::unix::{SignalKind, signal};

use crate::arguments::{S3Arguments, format_duration, parse_duration, parse_size};
use crate::commands::capacity::{CapacityArguments, read_machine_memory};
use crate::commands::driver::DriverArguments;
use crate::credentials::HostTokenArguments;
use crate::network_arguments::NetworkArguments;
use crate::node::NodeProcess;
use crate::store_access::StoreAccess;

/// Set for an agent whose predecessor has received SIGUSR1.
const SHUTDOWN_VARIABLE: &str = "_SANDPLANE_SHUTDOWN";
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_LOCK_RETRIES: usize = 60;

#[derive(clap::Args)]
pub(crate) struct HostArguments {
    /// The host's name, unique in the cluster
    #[arg(long, env = "SANDPLANE_ID", value_name = "NAME")]
    id: HostId,
    /// The group of hosts with which it can fail, such as an availability zone
    #[arg(long, env = "SANDPLANE_ZONE", value_name = "NAME")]
    zone: Option<Zone>,
    /// Comma-separated base URLs of the coordinators
    #[arg(long, env = "SANDPLANE_COORDINATORS", value_name = "URLS", required = true, value_delimiter = ',',
        value_parser = parse_base_url)]
    coordinators: Vec<String>,
    /// Address to listen on
    #[arg(
        long,
        env = "SANDPLANE_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7405"
    )]
    listen: SocketAddr,
    /// Base URL at which coordinators and clients reach this host [default: from --listen]
    #[arg(long, env = "SANDPLANE_ADVERTISE_URL", value_name = "URL", value_parser = parse_base_url)]
    advertise_url: Option<String>,
    /// Directory of the VMs' memory and disk files
    #[arg(long, env = "SANDPLANE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    capacity: CapacityArguments,
    /// How long a forced eviction waits for open guest requests
    #[arg(long, env = "SANDPLANE_EVICTION_GRACE_PERIOD", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(DEFAULT_EVICTION_GRACE_PERIOD))]
    eviction_grace_period: Duration,
    /// Make a drain evict every VM, instead of migrating those in use; for hosts that cannot reach each other
    #[arg(long, env = "SANDPLANE_EVICT_ON_DRAIN")]
    evict_on_drain: bool,
    /// Checkpoint a VM this long after its last request, or after half of the idle timeout if that
    /// is shorter; 0s for never
    #[arg(long, env = "SANDPLANE_CHECKPOINT_IDLE_DELAY", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(CheckpointPolicy::DEFAULT.idle_delay))]
    checkpoint_idle_delay: Duration,
    /// Checkpoint a busy VM whose unsaved work is this old; 0s for never
    #[arg(long, env = "SANDPLANE_CHECKPOINT_INTERVAL", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(CheckpointPolicy::DEFAULT.interval))]
    checkpoint_interval: Duration,
    /// Save each write of a sandbox in use within this time, unless its session has its own bound; 0s,
    /// or a --checkpoint-interval of 0s, for no bound
    #[arg(long, env = "SANDPLANE_MAX_UNSAVED_AGE", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(CheckpointPolicy::DEFAULT.max_unsaved_age))]
    max_unsaved_age: Duration,
    /// Maximum number of checkpoints that a drain takes before it freezes a serving VM
    #[arg(long, env = "SANDPLANE_PRECOPY_ROUNDS", value_name = "N",
        default_value_t = CheckpointPolicy::DEFAULT.precopy_rounds)]
    precopy_rounds: u32,
    /// A drain freezes a VM at once if less than this is dirty
    #[arg(long, env = "SANDPLANE_PRECOPY_MIN_SIZE", value_name = "SIZE", value_parser = parse_size,
        default_value_t = CheckpointPolicy::DEFAULT.precopy_min_bytes)]
    precopy_min_size: u64,
    /// Answer 429 beyond this many open guest requests, or a quarter of them to one VM; at most a
    /// quarter of the open-file limit
    #[arg(long, env = "SANDPLANE_MAX_REQUESTS", value_name = "N", default_value_t = DEFAULT_MAX_REQUESTS,
        value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    max_requests: usize,
    /// Limit on the cache of templates and snapshots in the data directory, which also shrinks when
    /// the disk has little free space; 0 disables it
    #[arg(long, env = "SANDPLANE_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size,
        default_value = "10GiB")]
    cache_size: u64,
    /// Load every page of a VM before it runs, so that it never waits for the object store
    #[arg(long, env = "SANDPLANE_EAGER_RESTORE")]
    eager_restore: bool,
    /// Make each eviction read back all that its VM holds, instead of pinning it in the cache; for an object
    /// store without redundancy
    #[arg(long, env = "SANDPLANE_READ_BACK")]
    read_back: bool,
    /// Limit on second requests, as a percentage of the object store reads for which a VM waits; 0
    /// disables them, and 100 sends each such read twice at once
    #[arg(long, env = "SANDPLANE_HEDGE_PERCENT", value_name = "N", default_value_t = EngineConfig::default().hedge_percent,
        value_parser = RangedU64ValueParser::<u32>::new().range(..=100))]
    hedge_percent: u32,
    /// Restore only from this host's cache and the object store. Resumes on another host are then several
    /// times slower (journal/peer-reads.md), so use it only where hosts cannot reach each other
    #[arg(long, env = "SANDPLANE_NO_PEER_READS")]
    no_peer_reads: bool,
    /// Limit on the unused object store connections that are kept established for the next resume
    #[arg(long, env = "SANDPLANE_STORE_SPARE_CONNECTIONS", value_name = "N", default_value_t = DEFAULT_SPARE_CONNECTIONS)]
    store_spare_connections: usize,
    #[command(flatten)]
    release: crate::release_arguments::ReleaseArguments,
    #[command(flatten)]
    s3: S3Arguments,
    #[command(flatten)]
    tokens: HostTokenArguments,
    #[command(flatten, next_help_heading = "VM driver")]
    driver: DriverArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub(crate) async fn run_host(arguments: HostArguments) -> anyhow::Result<()> {
    ensure!(
        arguments.advertise_url.is_some() || !arguments.listen.ip().is_unspecified(),
        "--advertise-url is required with --listen {}",
        arguments.listen
    );
    let transport = &arguments.network.transport;
    transport.check_urls("--coordinators", &arguments.coordinators)?;
    transport.check_urls("--advertise-url", &arguments.advertise_url)?;
    arguments.capacity.validate()?;
    let (host_tokens, metrics_tokens) = arguments.tokens.read_tokens(&arguments.id)?;
    let s3_config = arguments.s3.read_config()?;
    let store_url = s3_config.get_request_endpoint().unwrap_or_default();
    let store_address = s3_config.format_address();
    let store = Arc::new(S3Store::new(S3Config {
        spare_connections: arguments.store_spare_connections,
        ..s3_config
    })?);
    let data_disk =
        Arc::new(retry_while_locked(|| DirectoryDisk::open(&arguments.data_dir)).await?);
    sandplane_vm_process::require_adoptable_vms(&arguments.data_dir).await?;
    // A cache write past the file size limit must fail without ending the agent.
    let _file_size_signal = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    let mut shutdown_signal = signal(SignalKind::user_defined1())?;
    let cache_disk = Arc::new(retry_while_locked(|| data_disk.open_subdirectory("cache")).await?);
    let process = NodeProcess::bind(
        arguments.listen,
        &arguments.network.server,
        &arguments.network.transport,
    )?;
    let cluster = super::driver::ClusterUrls {
        client: sandplane_protocol::rpc::RpcClient::new(process.get_runtime(), host_tokens.clone()),
        coordinator_urls: arguments.coordinators.clone(),
        store_url,
    };
    let (driver, platform) =
        arguments.driver.open_driver(arguments.data_dir.clone(), cluster).await?;
    let capacity = arguments.capacity.compute_capacity(read_machine_memory()?, platform.is_some());
    tracing::info!(capacity.max_vms, capacity.memory_bytes, capacity.disk_bytes, "host capacity");
    let (store_access, first_probe) = StoreAccess::watch(store.clone());
    // With VMs to keep running, the lease must not wait for a store that may be stalled.
    if driver.list_vms().await?.is_empty() {
        first_probe.await?.context("check the --s3-* settings")?;
    }
    let config = HostConfig {
        id: arguments.id.clone(),
        zone: arguments.zone,
        url: arguments.advertise_url.unwrap_or(process.get_url()?),
        coordinator_urls: arguments.coordinators,
        host_tokens: host_tokens.clone(),
        metrics_tokens: metrics_tokens.clone(),
        capacity,
        platform,
        eviction_grace_period: arguments.eviction_grace_period,
        migrates_vms: !arguments.evict_on_drain,
        migration_read_bytes: sandplane_host::MAX_MIGRATION_READ_BYTES,
        checkpoints: CheckpointPolicy {
            idle_delay: arguments.checkpoint_idle_delay,
            interval: arguments.checkpoint_interval,
            max_unsaved_age: arguments.max_unsaved_age,
            precopy_rounds: arguments.precopy_rounds,
            precopy_min_bytes: arguments.precopy_min_size,
        },
        store_address,
        snapshot: EngineConfig {
            pins_packs: !arguments.read_back,
            hedge_percent: arguments.hedge_percent,
            peer_hedge_delay: EngineConfig::default()
                .peer_hedge_delay
                .filter(|_| !arguments.no_peer_reads),
            ..EngineConfig::default()
        },
        restore_mode: if arguments.eager_restore { RestoreMode::Eager } else { RestoreMode::Lazy },
        cache_bytes: arguments.cache_size,
        cache_purge_interval: DEFAULT_CACHE_PURGE_INTERVAL,
        max_requests: arguments.max_requests.min(get_connection_limit()),
        supported_rules: arguments.release.get_supported_rules()?,
    };
    let process = process.with_store_reload(store.clone()).with_reload(move || {
        let (new_host_tokens, new_metrics_tokens) = arguments.tokens.read_tokens(&arguments.id)?;
        host_tokens.replace(&new_host_tokens);
        metrics_tokens.replace(&new_metrics_tokens);
        Ok(())
    });
    let agent =
        Agent::start(config, process.get_runtime(), driver, store, cache_disk, data_disk.clone());
    let is_shutting_down = Cell::new(std::env::var_os(SHUTDOWN_VARIABLE).is_some());
    let run_until_saved = async {
        if !is_shutting_down.get() {
            shutdown_signal.recv().await;
            is_shutting_down.set(true);
        }
        tracing::info!("saving all VMs before the machine shuts down");
        agent.evict_all_vms().await;
        tracing::info!("all VMs are saved");
    };
    let failure = async {
        tokio::select! {
            error = agent.wait_for_failure() => return match error {
                AgentError::Fenced(Fenced::StateRestored | Fenced::MissedRemoval | Fenced::OtherCluster)
                    if is_shutting_down.get() => {
                    tracing::warn!(%error, "restarting the agent to continue the shutdown");
                    restart_agent()
                }
                error => error.into(),
            },
            () = run_until_saved => {}
        }
        // The signal closes the server as at any other stop.
        match kill_process(getpid(), Signal::TERM) {
            Ok(()) => std::future::pending().await,
            Err(error) => anyhow::Error::new(error).context("cannot stop the agent"),
        }
    };
    // After SIGINT or SIGTERM the VMs keep running, and the next agent adopts them.
    process.serve_router(store_access.add_readiness_check(agent.router()), failure, async {}).await
}

/// Repeats `open` while its directory is locked, at most [`MAX_LOCK_RETRIES`] times. A killed agent's
/// child holds the lock until its exec, before which a scan of the processes would miss that VM.
async fn retry_while_locked(
    open: impl Fn() -> io::Result<DirectoryDisk>,
) -> io::Result<DirectoryDisk> {
    for _ in 0..MAX_LOCK_RETRIES {
        match open() {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                tokio::time::sleep(LOCK_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
    open()
}

/// Replaces this process with an agent that continues the shutdown. No supervisor restarts one while the
/// machine shuts down. Returns only the failure.
fn restart_agent() -> anyhow::Error {
    let mut arguments = std::env::args_os();
    let mut command = std::process::Command::new("/proc/self/exe");
    command.arg0(arguments.next().unwrap_or_default()).args(arguments).env(SHUTDOWN_VARIABLE, "1");
    anyhow::Error::new(command.exec()).context("cannot restart the agent")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn locked_directory_opens_only_after_its_release() {
        let directory = tempfile::tempdir().unwrap();
        let open = || DirectoryDisk::open(directory.path());
        let holder = open().unwrap();
        assert_eq!(retry_while_locked(open).await.unwrap_err().kind(), io::ErrorKind::ResourceBusy);
        let holder = Cell::new(Some(holder));
        retry_while_locked(|| open().inspect_err(|_| drop(holder.take()))).await.unwrap();
    }
}
