//! `sandplane dev`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use sandplane_lifecycle::{CellNumber, SessionId};
use sandplane_local_cluster::{
    ClusterOptions, LocalCluster, get_cell_directory, has_used_external_store,
};
use sandplane_runtime_tokio::{S3Store, create_runtime};
use sandplane_snapshot::{EngineConfig, SnapshotEngine};
use sandplane_throttle::{Latency, StoreProfile};
use sandplane_vm_process::{find_vm_processes, terminate_all_vms};
use tokio::signal::unix::{SignalKind, signal};

use crate::arguments::{
    DEFAULT_CLUSTER_DIRECTORY, S3Arguments, ThrottleArguments, TimeoutArguments, parse_duration,
};
use crate::commands::cell::add_local_cells;
use crate::commands::driver::DriverArguments;
use crate::commands::template::wait_for_cluster_marker;
use crate::logging::LogArguments;
use crate::output::{format_table, print_diagnostic};
use crate::signals::StopSignals;

pub(crate) const EXTERNAL_STORE_HEADING: &str = "External object store, instead of the local one";

#[derive(clap::Args)]
#[command(
    after_help = "The store's defaults are 100MB up, 1GB down, 85MB for each request and 26ms of latency."
)]
pub(crate) struct DevArguments {
    /// Directory of all data, logs and secrets, and of cluster.json
    #[arg(long, env = "SANDPLANE_DATA_DIR", value_name = "DIR", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    data_dir: PathBuf,
    /// Number of hosts
    #[arg(long, env = "SANDPLANE_HOSTS", value_name = "N", default_value_t = 3,
        value_parser = clap::value_parser!(u16).range(1..=1000))]
    hosts: u16,
    /// Number of cells, each with its own coordinators and hosts; more than one get a router. Existing cells always start
    #[arg(long, env = "SANDPLANE_CELLS", value_name = "N", default_value_t = 1,
        value_parser = clap::value_parser!(u8).range(1..=i64::from(CellNumber::MAX.0)))]
    cells: u8,
    /// Number of zones, named zone-1 and up, which the hosts join in turn
    #[arg(long, env = "SANDPLANE_ZONES", value_name = "N", default_value_t = 0)]
    zones: u16,
    /// First of the consecutive ports of the coordinators, the store and the hosts; 0 picks free ports
    #[arg(long, env = "SANDPLANE_PORT", value_name = "P", default_value_t = 7401)]
    port: u16,
    /// Maximum number of VMs on each host [default: 64]
    #[arg(long, env = "SANDPLANE_MAX_VMS", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    max_vms: Option<u32>,
    /// Make a drain evict every VM, instead of migrating those in use
    #[arg(long, env = "SANDPLANE_EVICT_ON_DRAIN")]
    evict_on_drain: bool,
    #[command(flatten)]
    timeouts: TimeoutArguments,
    #[command(flatten)]
    throttle: ThrottleArguments,
    /// How long to wait for running sessions to be saved after SIGINT or SIGTERM
    #[arg(long, env = "SANDPLANE_SHUTDOWN_TIMEOUT", value_name = "DURATION", default_value = "5s",
        value_parser = parse_duration)]
    shutdown_timeout: Duration,
    /// Kill the VMs that are not saved at the end, instead of leaving them for the next start
    #[arg(long, env = "SANDPLANE_DISCARD_UNSAVED")]
    discard_unsaved: bool,
    /// Use a store that lacks this cluster's objects; sessions whose snapshots it lacks become dead
    #[arg(long, env = "SANDPLANE_ACCEPT_EMPTY_STORE")]
    accept_empty_store: bool,
    #[command(flatten, next_help_heading = EXTERNAL_STORE_HEADING)]
    s3: S3Arguments,
    #[command(flatten, next_help_heading = "VM driver")]
    driver: DriverArguments,
}

/// Returns the options of a cluster of this executable. Unless `s3` names a store, it has a local
/// one that behaves like a remote one.
pub(crate) fn create_default_options(
    data_dir: &Path,
    s3: &S3Arguments,
) -> anyhow::Result<ClusterOptions> {
    let program = std::env::current_exe().context("cannot find the sandplane executable")?;
    let latency = Latency::Constant(Duration::from_millis(26));
    let store_profile = StoreProfile {
        upload_bandwidth: Some(ByteSize::mb(100)),
        download_bandwidth: Some(ByteSize::gb(1)),
        connection_bandwidth: Some(ByteSize::mb(85)),
        get_latency: latency,
        put_latency: latency,
        ..StoreProfile::default()
    };
    let external_store = s3.s3_endpoint.is_some().then(|| s3.read_config()).transpose()?;
    Ok(ClusterOptions { external_store, store_profile, ..ClusterOptions::new(program, data_dir) })
}

pub(crate) async fn run_dev(arguments: DevArguments, log: &LogArguments) -> anyhow::Result<()> {
    let mut options = create_default_options(&arguments.data_dir, &arguments.s3)?;
    ensure!(
        options.external_store.is_none() || arguments.throttle.is_empty(),
        "the --store-* flags throttle the local store, which --s3-endpoint replaces"
    );
    options.host_count = arguments.hosts;
    options.zone_count = arguments.zones;
    options.port = arguments.port;
    options.keeps_vms = true;
    options.accepts_empty_store = arguments.accept_empty_store.then_some(true);
    options.timeouts = arguments.timeouts.get_timeouts()?;
    options.store_profile = arguments.throttle.update_profile(options.store_profile);
    options
        .host_settings
        .extend(arguments.max_vms.map(|count| ("max_vms".to_owned(), count.into())));
    if arguments.evict_on_drain {
        options.host_settings.insert("evict_on_drain".to_owned(), true.into());
    }
    options.host_settings.extend(arguments.driver.to_host_settings()?);
    for settings in [&mut options.coordinator_settings, &mut options.host_settings] {
        settings.extend(log.to_settings());
    }

    let mut signals = StopSignals::install()?;
    let mut child_exits = signal(SignalKind::child())?;
    let start = start_cells(&options, arguments.cells);
    let Some(cells) = signals.run_until_signal(start).await.transpose()? else {
        return Ok(());
    };
    print_nodes(&cells, &arguments.data_dir);
    while signals.run_until_signal(child_exits.recv()).await.is_some() {
        for (index, cluster) in cells.iter().enumerate() {
            for (id, status) in cluster.reap_exited_nodes()? {
                let (command, name) =
                    (cluster.get_node(&id)?.argv.join(" "), format_node_name(index, &id));
                print_diagnostic(format_args!(
                    "node {name} exited ({status}); restart it with: {command}"
                ));
            }
        }
    }
    let unsaved_ids = save_sessions(&cells, &mut signals, arguments.shutdown_timeout).await;
    let host_directories = cells.iter().map(LocalCluster::list_host_directories);
    let host_directories = host_directories.collect::<Result<Vec<_>, _>>()?.concat();
    // Only without nodes is it certain which VMs are left: a request can resume a session at any time.
    drop(cells);
    handle_remaining_vms(&host_directories, unsaved_ids, arguments.discard_unsaved).await
}

/// Starts at least `min_count` cells, and a router unless there is only one.
async fn start_cells(options: &ClusterOptions, min_count: u8) -> anyhow::Result<Vec<LocalCluster>> {
    let exists = |number: &u8| get_cell_directory(&options.data_dir, *number).exists();
    let cell_count = (2..=CellNumber::MAX.0).take_while(exists).last().unwrap_or(1).max(min_count);
    let first_options = ClusterOptions { awaits_router: cell_count > 1, ..options.clone() };
    let mut cells = vec![start_cluster(&first_options).await?];
    if cell_count == 1 {
        return Ok(cells);
    }
    let first = cells[0].get_description();
    let start_cell = async |number| start_cluster(&options.prepare_cell(&first, number)?).await;
    cells.extend(try_join_all((2..=cell_count).map(start_cell)).await?);
    let clients = Vec::from_iter(cells.iter().map(|cell| cell.client().clone()));
    add_local_cells(&clients[0], &clients, &|| Ok(first.read_s3_config()?)).await?;
    let urls = clients.iter().flat_map(|client| client.get_urls().to_vec()).collect();
    cells[0].start_router(options.get_port_after_cells(cell_count)?, urls).await?;
    Ok(cells)
}

fn format_node_name(cell_index: usize, id: &str) -> String {
    if cell_index == 0 { id.to_owned() } else { format!("cell-{}/{id}", cell_index + 1) }
}

/// Starts the nodes, and fails if their store is not the one that holds the cluster's objects.
async fn start_cluster(options: &ClusterOptions) -> anyhow::Result<LocalCluster> {
    let cluster = LocalCluster::start(options).await?;
    if has_used_external_store(&options.data_dir)? {
        let store = Arc::new(S3Store::new(cluster.get_description().read_s3_config()?)?);
        let id = cluster.client().get_cluster().await?.id;
        let engine = SnapshotEngine::new(create_runtime(), store, id, EngineConfig::default());
        wait_for_cluster_marker(cluster.client(), &engine).await.context(
            "cannot use the object store; if its contents are lost for good, add --accept-empty-store",
        )?;
        let status = cluster.client().get_store_status().await?;
        ensure!(
            status.is_sealed || !status.is_address_changed,
            "the object store's address has changed; if it has all of the cluster's objects, add --accept-empty-store"
        );
    }
    Ok(cluster)
}

fn print_nodes(cells: &[LocalCluster], data_dir: &Path) {
    let descriptions = Vec::from_iter(cells.iter().map(LocalCluster::get_description));
    let nodes = (descriptions.iter().enumerate())
        .flat_map(|(index, description)| description.list_nodes().map(move |node| (index, node)));
    let rows = nodes.map(|(index, node)| {
        [
            format_node_name(index, &node.id),
            node.url.clone(),
            node.pid.to_string(),
            node.log_file.display().to_string(),
        ]
    });
    print_diagnostic(format_table(["NODE", "URL", "PID", "LOG"], rows));
    print_diagnostic(format_args!(
        "\nThe cluster is ready. Ctrl-C saves the sessions and stops it. In another shell, try:\n  \
         sandplane session create --cluster {}",
        data_dir.display()
    ));
}

/// Lets the final uploads run at full speed. After a failure they run at the throttled speed.
async fn remove_throttle(cluster: &LocalCluster) {
    if let Ok(admin) = cluster.get_description().create_store_admin(create_runtime()) {
        admin.set_profile(&StoreProfile::default()).await.ok();
    }
}

/// Returns the sessions that were unsaved in the last listing, if there was one.
async fn save_sessions(
    cells: &[LocalCluster],
    signals: &mut StopSignals,
    timeout: Duration,
) -> Option<BTreeSet<SessionId>> {
    let mut unsaved_ids = vec![None; cells.len()];
    print_diagnostic("Saving the running sessions; a second signal skips this.");
    let saving = async {
        let saves = cells.iter().zip(&mut unsaved_ids).map(|(cell, ids)| cell.save_sessions(ids));
        tokio::select! {
            results = futures::future::join_all(saves) => results.into_iter().collect::<Result<(), _>>(),
            never = async { remove_throttle(&cells[0]).await; std::future::pending().await } => never,
        }
    };
    let saving = tokio::time::timeout(timeout, saving);
    if let Some(Ok(Err(error))) = signals.run_until_signal(saving).await {
        print_diagnostic(format_args!("warning: cannot list the sessions: {error}"));
    }
    Some(unsaved_ids.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}

fn join_ids<'a>(ids: impl IntoIterator<Item = &'a SessionId>) -> String {
    Vec::from_iter(ids.into_iter().map(SessionId::as_str)).join(", ")
}

async fn handle_remaining_vms(
    host_directories: &[PathBuf],
    unsaved_ids: Option<BTreeSet<SessionId>>,
    discards_vms: bool,
) -> anyhow::Result<()> {
    let (mut session_ids, mut pids) = (BTreeSet::new(), Vec::new());
    for directory in host_directories {
        for vm in find_vm_processes(directory).await.context("cannot list the remaining VMs")? {
            session_ids.insert(vm.key.session.clone());
            pids.push(vm.get_pid().to_string());
        }
        if discards_vms {
            terminate_all_vms(directory).await?;
        }
    }
    match unsaved_ids.map(|ids| join_ids(ids.difference(&session_ids))) {
        Some(ids) if !ids.is_empty() => print_diagnostic(format_args!(
            "warning: these sessions have no VM, and may have lost writes: {ids}"
        )),
        Some(_) if pids.is_empty() => print_diagnostic("All sessions are saved."),
        Some(_) => {}
        None => print_diagnostic(
            "warning: the sessions were not listed, so any whose VM has crashed is not named",
        ),
    }
    if pids.is_empty() {
        return Ok(());
    }
    let ids = join_ids(&session_ids);
    if discards_vms {
        print_diagnostic(format_args!(
            "warning: these sessions are not saved, and lose their writes since their last snapshot: {ids}"
        ));
    } else {
        print_diagnostic(format_args!(
            "The remaining VMs keep their state until the next `sandplane dev` on this directory \
             adopts them. A reboot loses it, and so does: kill -KILL {}\n\
             warning: these sessions are not saved: {ids}",
            pids.join(" ")
        ));
    }
    Ok(())
}
