//! `sandplane coordinator`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_long;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::builder::RangedU64ValueParser;
use sandplane_client::parse_base_url;
use sandplane_consensus::{ReplicaConfig, Tuning};
use sandplane_coordinator::{
    Coordinator, CoordinatorConfig, DEFAULT_DELETED_RETENTION, DEFAULT_MAX_REQUESTS,
    DEFAULT_SWEEP_INTERVAL, RecoveryOptions, create_empty_backup,
};
use sandplane_lifecycle::ClusterId;
use sandplane_runtime_tokio::{DirectoryDisk, S3Store, get_connection_limit};

use crate::arguments::{
    S3Arguments, TimeoutArguments, format_duration, parse_duration, parse_positive_duration,
};
use crate::credentials::CoordinatorTokenArguments;
use crate::network_arguments::NetworkArguments;
use crate::node::NodeProcess;
use crate::proof_file::ProofFile;

#[derive(clap::Args)]
pub(crate) struct CoordinatorArguments {
    /// This replica's position in --coordinators, from 1
    #[arg(long, env = "SANDPLANE_ID", value_name = "N")]
    id: u64,
    /// Comma-separated base URLs of all replicas, in the same order on each
    #[arg(long, env = "SANDPLANE_COORDINATORS", value_name = "URLS", required = true, value_delimiter = ',',
        value_parser = parse_base_url)]
    coordinators: Vec<String>,
    /// Address to listen on
    #[arg(
        long,
        env = "SANDPLANE_LISTEN",
        value_name = "IP:PORT",
        default_value = "127.0.0.1:7401"
    )]
    listen: SocketAddr,
    /// Directory of the replicated log
    #[arg(long, env = "SANDPLANE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Directory on a tmpfs in which a clean shutdown leaves its proof, so that the next start does not
    /// wait for every peer
    #[arg(long, env = "SANDPLANE_RUNTIME_DIR", value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// Look for unreferenced objects of every session once in this time
    #[arg(long, env = "SANDPLANE_SWEEP_INTERVAL", value_name = "DURATION", value_parser = parse_positive_duration,
        default_value = format_duration(DEFAULT_SWEEP_INTERVAL))]
    sweep_interval: Duration,
    /// Keep a deleted session readable for at least this long; its id is never reused
    #[arg(long, env = "SANDPLANE_DELETED_RETENTION", value_name = "DURATION", value_parser = parse_positive_duration,
        default_value = format_duration(DEFAULT_DELETED_RETENTION))]
    deleted_retention: Duration,
    /// While requests find no host, evict the least recently used VMs after this long without activity;
    /// 0s for never
    #[arg(long, env = "SANDPLANE_PRESSURE_IDLE_TIME", value_name = "DURATION", value_parser = parse_duration,
        default_value = format_duration(sandplane_coordinator::DEFAULT_PRESSURE_IDLE_TIME))]
    pressure_idle_time: Duration,
    /// Make every cold resume wait for the archived log; use it if all replicas' disks can be reverted together
    #[arg(long, env = "SANDPLANE_ARCHIVE_ACTIVATIONS")]
    archive_activations: bool,
    /// Limit on API requests that wait for a host, of which each class of open requests gets a
    /// fraction; at most a quarter of the open-file limit
    #[arg(long, env = "SANDPLANE_MAX_REQUESTS", value_name = "N", default_value_t = DEFAULT_MAX_REQUESTS,
        value_parser = RangedU64ValueParser::<usize>::new().range(1..=DEFAULT_MAX_REQUESTS as u64))]
    max_requests: usize,
    /// Recover the cluster of this file of `fleet backup`. Every replica needs the same file and an
    /// empty --data-dir; it is ignored once any replica holds data
    #[arg(long, env = "SANDPLANE_RESTORE", value_name = "FILE")]
    restore: Option<PathBuf>,
    /// Like --restore, without a file: recover the cluster with this id from its archived log
    #[arg(long, env = "SANDPLANE_RESTORE_CLUSTER", value_name = "ID", conflicts_with_all = ["restore", "restore_without_archive"])]
    restore_cluster: Option<ClusterId>,
    /// If the bucket has no usable archived log, rebuild the sessions from the backup and the stored
    /// snapshots. Every session then requires a rollback
    #[arg(long, env = "SANDPLANE_RESTORE_WITHOUT_ARCHIVE")]
    restore_without_archive: bool,
    /// State that the recovered cluster's former replicas cannot return; a store that ignores
    /// If-None-Match needs it
    #[arg(long, env = "SANDPLANE_FORMER_REPLICAS_STOPPED")]
    former_replicas_stopped: bool,
    /// Comma-separated ids of replicas that are gone for good, so that this one starts without
    /// them. Unsafe if this replica's --data-dir was emptied or rolled back
    #[arg(long, env = "SANDPLANE_LOST_PEERS", value_name = "IDS", value_delimiter = ',')]
    lost_peers: Vec<u64>,
    /// Continue although the bucket lacks a part of timeline ID, or all of it; sessions whose
    /// snapshots it lacks become dead. The replica's log names the ID
    #[arg(long, env = "SANDPLANE_ABANDON_TIMELINE", value_name = "ID")]
    abandon_timeline: Option<sandplane_lifecycle::TimelineId>,
    #[command(flatten)]
    timeouts: TimeoutArguments,
    #[command(flatten)]
    release: crate::release_arguments::ReleaseArguments,
    #[command(flatten)]
    s3: S3Arguments,
    #[command(flatten)]
    tokens: CoordinatorTokenArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Makes the allocator return freed memory sooner and in smaller parts, which saves a sixth of a large
/// replica's memory; see `journal/replica-memory.md`. It must be called before any thread starts.
pub(crate) fn configure_allocator() {
    use mimalloc::sys;
    const PURGE_DELAY_MILLIS: c_long = 100;
    const MIN_PURGE_KIB: c_long = 64;
    // SAFETY: `mi_option_set` takes no pointers, and no other thread reads the options yet.
    unsafe {
        sys::mi_option_set(sys::mi_option_purge_delay, PURGE_DELAY_MILLIS);
        sys::mi_option_set(sys::mi_option_arena_purge_min_size, MIN_PURGE_KIB);
        sys::mi_option_set(sys::mi_option_page_reclaim_on_free, 1);
    }
}

pub(crate) async fn run_coordinator(arguments: CoordinatorArguments) -> anyhow::Result<()> {
    arguments.network.transport.check_urls("--coordinators", &arguments.coordinators)?;
    let id = arguments.id;
    let peers: BTreeMap<u64, String> = (1..).zip(arguments.coordinators).collect();
    ensure!(
        peers.contains_key(&id),
        "--id is {id}, but --coordinators lists replicas 1 to {}",
        peers.len()
    );
    ensure!(
        peers.values().collect::<BTreeSet<_>>().len() == peers.len(),
        "--coordinators lists a URL twice"
    );
    let s3_config = arguments.s3.read_config()?;
    let (api_tokens, node_tokens) = arguments.tokens.read_tokens()?;
    let mut config = CoordinatorConfig {
        replica: ReplicaConfig {
            id,
            peers,
            node_tokens: node_tokens.clone(),
            lost_peers: arguments.lost_peers.into_iter().collect(),
            backup: None,
            restart_proof: None,
            tuning: Tuning::default(),
        },
        api_tokens: api_tokens.clone(),
        timeouts: arguments.timeouts.get_timeouts()?,
        segments_per_base: sandplane_coordinator::DEFAULT_SEGMENTS_PER_BASE,
        pressure_idle_time: arguments.pressure_idle_time,
        sweep_interval: arguments.sweep_interval,
        deleted_retention: arguments.deleted_retention,
        awaits_activations: arguments.archive_activations,
        abandoned_timeline: arguments.abandon_timeline,
        store_address: s3_config.format_address(),
        recovery: RecoveryOptions {
            allows_import: arguments.restore_without_archive,
            are_former_replicas_stopped: arguments.former_replicas_stopped,
        },
        max_requests: arguments.max_requests.min(get_connection_limit()),
        supported_rules: arguments.release.get_supported_rules()?,
    };
    let operator_tokens = api_tokens.operator.clone();
    let store = Arc::new(S3Store::new(s3_config)?);
    let disk = Arc::new(DirectoryDisk::open(&arguments.data_dir)?);
    match (&arguments.restore, arguments.restore_cluster) {
        (None, None) => {}
        _ if sandplane_consensus::has_stored_state(&*disk).await? => {
            tracing::warn!("ignoring --restore, because --data-dir holds data");
        }
        (Some(path), _) => config.replica.backup = Some(read_backup(path)?),
        (None, Some(cluster)) => config.replica.backup = Some(create_empty_backup(cluster)),
    }
    let process = NodeProcess::bind(
        arguments.listen,
        &arguments.network.server,
        &arguments.network.transport,
    )?
    .with_store_reload(store.clone())
    .with_reload(move || {
        let (new_api_tokens, new_node_tokens) = arguments.tokens.read_tokens()?;
        api_tokens.replace(&new_api_tokens);
        node_tokens.replace(&new_node_tokens);
        Ok(())
    });
    let proof_file = (arguments.runtime_dir.as_ref())
        .map(|directory| ProofFile::open(directory, &arguments.data_dir, id))
        .transpose()?;
    if let Some(file) = &proof_file {
        config.replica.restart_proof = file.take_proof()?;
    }
    let coordinator = Coordinator::start(config, process.get_runtime(), disk, store).await?;
    let (runtime, replica) = (process.get_runtime(), coordinator.clone());
    let read_leader_state = move || replica.is_leader().then(|| replica.read_state(Clone::clone));
    let _convergence = runtime.spawn(sandplane_router::follow_first_cell(
        runtime.clone(),
        operator_tokens,
        read_leader_state,
    ));
    let failure = async { coordinator.wait_for_failure().await.into() };
    let shut_down = async {
        if let Some((proof, file)) = coordinator.shut_down().await.zip(proof_file) {
            file.store_proof(proof);
        }
    };
    process.serve_router(coordinator.router(), failure, shut_down).await
}

fn read_backup(path: &Path) -> anyhow::Result<Bytes> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.into())
}
