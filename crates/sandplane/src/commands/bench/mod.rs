//! `sandplane bench`.

mod counters;
mod environment;
mod images;
mod machine;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use sandplane_client::{ClientConfig, parse_base_url};
use sandplane_local_cluster::{
    ClusterDescription, HostLinks, LocalCluster, read_text_file, read_token_file,
};
use sandplane_local_store::AdminClient;
use sandplane_runtime_tokio::create_runtime;
use sandplane_workload::file::{MAX_FILE_BYTES, Time, Workload};
use sandplane_workload::report::Report;
use sandplane_workload::{CheckReport, DataScale, Recorder, RunContext, run_workload};
use serde::Serialize;

use self::counters::Counters;
use self::environment::{RealEnvironment, check_local_action};
use self::machine::{Machine, choose_temporary_directory};
use super::check::{create_history_writer, require_no_violation};
use super::dev::create_default_options;
use crate::arguments::{ConnectionArguments, S3Arguments, parse_positive_duration};
use crate::output::{OutputFormat, print_diagnostic, print_line};
use crate::signals::StopSignals;

#[derive(clap::Args)]
#[command(after_help = "Without --cluster or --coordinators, it starts a cluster in $TMPDIR, \
                        or else in /dev/shm or /tmp, and removes it afterwards. \
                        workloads/README.md describes the file.")]
pub(crate) struct BenchArguments {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Replaces the file's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Replaces the file's duration
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    duration: Option<Duration>,
    /// Another release's executable, which runs the coordinators and hosts and uploads the templates
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// With --coordinators: comma-separated base URLs of the hosts, whose metrics are reported
    #[arg(long, value_name = "URLS", value_delimiter = ',', value_parser = parse_base_url, requires_all = ["coordinators", "metrics_token_file"])]
    host_urls: Vec<String>,
    /// File with the metrics token of --host-urls
    #[arg(long, value_name = "FILE", requires = "host_urls")]
    metrics_token_file: Option<PathBuf>,
    /// With --coordinators: file with the admin token of the `sandplane store` at --s3-endpoint,
    /// whose profile the workload then replaces
    #[arg(long, value_name = "FILE", requires_all = ["coordinators", "s3_endpoint"])]
    store_admin_token_file: Option<PathBuf>,
    /// Limit the connections to each host of the started cluster to the file's `host.network_bandwidth`
    /// and `host.round_trip_time`
    #[arg(long, conflicts_with_all = ["cluster", "coordinators"])]
    limit_host_links: bool,
    /// Record every request and response for `sandplane check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Only validate the workload file, and print its parsed values
    #[arg(long, conflicts_with_all = ["history", "json"])]
    dry_run: bool,
    /// Only write the first session's own memory and disk as raw files, to DIR/before and, after
    /// the writes of one work period, to DIR/after
    #[arg(long, value_name = "DIR", conflicts_with_all = ["history", "json", "dry_run"])]
    export_session: Option<PathBuf>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(
        flatten,
        next_help_heading = "Object store, instead of the local one or for templates with --coordinators"
    )]
    s3: S3Arguments,
}

#[derive(Serialize)]
struct BenchReport {
    #[serde(flatten)]
    run: Report,
    #[serde(flatten)]
    counters: Counters,
    /// `None` unless this command started the cluster.
    machine: Option<Machine>,
    /// By host id. Empty unless this command started the cluster.
    host_peak_resident_bytes: BTreeMap<String, u64>,
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.run.to_string().trim_end())?;
        self.counters.fmt(formatter)?;
        if let Some(&bytes) = self.host_peak_resident_bytes.values().max() {
            write!(formatter, "\npeak resident memory of an agent: {}", ByteSize(bytes))?;
        }
        self.machine.iter().try_for_each(|machine| write!(formatter, "\nmachine: {machine}"))
    }
}

/// A cluster that this command started.
struct OwnCluster {
    // Dropped first, which ends the processes that use `directory`.
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

pub(crate) async fn run_bench(arguments: BenchArguments) -> anyhow::Result<()> {
    let path = &arguments.workload;
    let mut workload: Workload = read_text_file(path, MAX_FILE_BYTES)?
        .parse()
        .with_context(|| format!("invalid workload {}", path.display()))?;
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    if let Some(duration) = arguments.duration {
        workload.set_duration(Time(duration));
    }
    if arguments.dry_run {
        return print_line(format_args!("{workload:#?}"));
    }
    if let Some(directory) = &arguments.export_session {
        return images::export_session(workload, directory);
    }
    let mut signals = StopSignals::install_with_hangup()?;
    let mut own_cluster = None;
    if !arguments.connection.is_cluster_named() {
        let start = signals.run_until_signal(start_own_cluster(&workload, &arguments));
        own_cluster = Some(start.await.context("interrupted")??);
    }
    let connection = &arguments.connection;
    let (description, mut client_config) = match &own_cluster {
        Some(own) => {
            let description = own.cluster.get_description();
            let config = description.create_client_config();
            (Some(description), config)
        }
        None => (
            connection
                .coordinators
                .is_empty()
                .then(|| connection.read_description())
                .transpose()?,
            connection.create_client_config()?,
        ),
    };
    workload.apply_timeouts(&mut client_config);
    let context = create_context(client_config.clone(), &arguments, own_cluster.is_none())?;
    let metrics_token_file = match &own_cluster {
        Some(own) => Some(own.directory.path().join("secrets/metrics-token")),
        None => arguments.metrics_token_file.clone(),
    };
    let controls_store = own_cluster.is_some() || arguments.store_admin_token_file.is_some();
    let environment = RealEnvironment {
        arguments: &arguments,
        client: &context.client,
        store_admin: create_store_admin(&arguments, description.as_ref(), &client_config)?,
        store_profile: controls_store.then_some(&workload.store),
        client_config,
        description,
        own_cluster: own_cluster.as_ref().map(|own| &own.cluster),
        metrics_token: metrics_token_file.as_deref().map(read_token_file).transpose()?,
        counter_samples: Default::default(),
    };
    let run = async {
        if own_cluster.is_none() {
            context.client.get_cluster().await.context("cannot reach the cluster")?;
            print_diagnostic("Using the running cluster; `cluster` and `host` do not change it.");
        }
        environment.lift_store_bandwidth().await?;
        Ok(run_workload(&workload, &context, &environment).await?)
    };
    let result = signals.run_until_signal(run).await.context("interrupted").flatten();
    let (run, failure) = match result {
        Ok(report) => (report, Ok(())),
        Err(error) => {
            let report = context.progress.create_partial_report(Some(context.runtime.now()));
            if report.latencies.is_empty() {
                return Err(error);
            }
            environment.sample_counters(1).await;
            // An interrupted audit is no violation, so only one that was already found is reported.
            let violations = context.recorder.get_first_violation().into_iter().collect();
            (
                Report { check: CheckReport { violations, ..Default::default() }, ..report },
                Err(error),
            )
        }
    };
    let hosts = own_cluster.iter().flat_map(|own| own.cluster.get_description().hosts);
    let report = BenchReport {
        run,
        counters: environment.get_counters(),
        machine: own_cluster.as_ref().map(|own| Machine::describe(own.directory.path())),
        host_peak_resident_bytes: hosts
            .filter_map(|host| Some((host.id, read_peak_resident_bytes(host.pid)?)))
            .collect(),
    };
    let printed = arguments.format.print_result(&report, &report);
    failure.and(require_no_violation(&report.run.check)).and(printed)
}

async fn start_own_cluster(
    workload: &Workload,
    arguments: &BenchArguments,
) -> anyhow::Result<OwnCluster> {
    for (index, entry) in workload.timeline.iter().enumerate() {
        check_local_action(&entry.action).with_context(|| format!("`timeline[{index}]`"))?;
    }
    let directory = tempfile::Builder::new()
        .prefix("sandplane-bench-")
        .tempdir_in(choose_temporary_directory())?;
    let cluster = start_cluster(workload, directory.path(), arguments).await?;
    print_diagnostic(format_args!(
        "Started 3 coordinators and {} hosts with {} in {}.",
        workload.cluster.host_count,
        arguments.s3.s3_endpoint.as_deref().unwrap_or("the local store"),
        directory.path().display()
    ));
    Ok(OwnCluster { cluster, directory })
}

fn create_store_admin(
    arguments: &BenchArguments,
    description: Option<&ClusterDescription>,
    client_config: &ClientConfig,
) -> anyhow::Result<Option<AdminClient>> {
    let Some(token_file) = &arguments.store_admin_token_file else {
        return Ok(description.and_then(|it| it.create_store_admin(create_runtime()).ok()));
    };
    let url = arguments.s3.read_config()?.endpoint.unwrap_or_default();
    let runtime = arguments.connection.create_runtime(client_config)?;
    Ok(Some(AdminClient::new(runtime, url, read_token_file(token_file)?)))
}

async fn start_cluster(
    workload: &Workload,
    directory: &Path,
    arguments: &BenchArguments,
) -> anyhow::Result<LocalCluster> {
    let mut options = create_default_options(directory, &arguments.s3)?;

    if let Some(program) = &arguments.program {
        options.store_program = Some(std::mem::replace(&mut options.program, program.clone()));
    } else {
        // A workload's drains measure evictions. Another program may lack the setting.
        options.host_settings.insert("evict_on_drain".to_owned(), true.into());
    }
    options.host_count = u16::try_from(workload.cluster.host_count.get())
        .ok()
        .filter(|count| *count <= 1000)
        .context("`cluster.host_count` must be at most 1000 for a local cluster")?;
    options.timeouts = workload.cluster.get_timeouts();
    options.set_checkpoint_policy(workload.cluster.get_checkpoint_policy());
    options.store_profile = workload.store.clone();
    let max_vms = workload.host.max_vms.get();
    options.host_settings.insert("max_vms".into(), max_vms.into());
    options
        .host_settings
        .insert("cache_size".into(), format!("{}B", workload.host.cache_size.0).into());
    if arguments.limit_host_links {
        let bandwidth = workload.host.network_bandwidth.0.try_into();
        options.proxy_factory = Some(Arc::new(HostLinks {
            bandwidth: bandwidth.context("`host.network_bandwidth` must not be 0")?,
            round_trip_time: workload.host.round_trip_time.0,
        }));
    }
    Ok(LocalCluster::start(&options).await?)
}

fn create_context(
    config: ClientConfig,
    arguments: &BenchArguments,
    deletes_sessions: bool,
) -> anyhow::Result<RunContext> {
    let runtime = create_runtime();
    let writer = arguments.history.as_deref().map(create_history_writer).transpose()?;
    Ok(RunContext {
        client: arguments.connection.connect(config)?,
        recorder: Recorder::new(runtime.clone(), writer),
        progress: Default::default(),
        scale: DataScale::FULL,
        id_prefix: format!("bench-{:012x}", runtime.random_u64() >> 16).parse()?,
        deletes_sessions,
        runtime,
    })
}

/// Returns `None` if the process has exited.
fn read_peak_resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
