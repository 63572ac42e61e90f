//! `sandplane bench`.

mod counters;
mod environment;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytesize::ByteSize;
use sandplane_client::ClientConfig;
use sandplane_local_cluster::{LocalCluster, read_text_file, read_token_file};
use sandplane_runtime_tokio::create_runtime;
use sandplane_workload::file::{MAX_FILE_BYTES, Workload};
use sandplane_workload::report::Report;
use sandplane_workload::{DataScale, Recorder, RunContext, run_workload};
use serde::Serialize;

use self::counters::ClusterCounters;
use self::environment::{RealEnvironment, check_local_action};
use super::check::{create_history_writer, require_no_violation};
use super::dev::create_default_options;
use crate::arguments::{ConnectionArguments, S3Arguments};
use crate::output::{OutputFormat, print_diagnostic, print_line};
use crate::signals::StopSignals;

#[derive(clap::Args)]
#[command(after_help = "Without --cluster or --coordinators, it starts a cluster in $TMPDIR and \
                        removes it afterwards. docs/workloads.md describes the file.")]
pub(crate) struct BenchArguments {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Replaces the file's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Record every request and response for `sandplane check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Only validate the workload file, and print its parsed values
    #[arg(long, conflicts_with_all = ["history", "json"])]
    dry_run: bool,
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
    /// Empty unless this command started the cluster.
    #[serde(flatten)]
    counters: ClusterCounters,
    /// By host id. Empty unless this command started the cluster.
    host_peak_resident_bytes: BTreeMap<String, u64>,
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.run.to_string().trim_end())?;
        self.counters.fmt(formatter)?;
        self.host_peak_resident_bytes.iter().try_for_each(|(host, &bytes)| {
            write!(formatter, "\npeak resident memory of agent {host}: {}", ByteSize(bytes))
        })
    }
}

pub(crate) async fn run_bench(arguments: BenchArguments) -> anyhow::Result<()> {
    let path = &arguments.workload;
    let mut workload: Workload = read_text_file(path, MAX_FILE_BYTES)?
        .parse()
        .with_context(|| format!("invalid workload {}", path.display()))?;
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    if arguments.dry_run {
        return print_line(format_args!("{workload:#?}"));
    }
    let mut signals = StopSignals::install()?;
    let bench = async {
        match arguments.connection.is_cluster_named() {
            true => run_on_named_cluster(&workload, &arguments).await,
            false => run_on_own_cluster(&workload, &arguments).await,
        }
    };
    let report = signals.run_until_signal(bench).await.context("interrupted")??;
    let printed = arguments.format.print_result(&report, &report);
    require_no_violation(&report.run.check).and(printed)
}

async fn run_on_named_cluster(
    workload: &Workload,
    arguments: &BenchArguments,
) -> anyhow::Result<BenchReport> {
    let connection = &arguments.connection;
    let description =
        connection.coordinators.is_empty().then(|| connection.read_description()).transpose()?;
    let context = create_context(workload, connection.create_client_config()?, arguments)?;
    let environment = RealEnvironment {
        client: &context.client,
        description,
        s3: &arguments.s3,
        own_cluster: None,
        metrics_token: None,
        counter_samples: Default::default(),
    };
    context.client.get_cluster().await.context("cannot reach the cluster")?;
    print_diagnostic("Using the running cluster; `cluster`, `host` and `store` do not change it.");
    let run = run_workload(workload, &context, &environment).await?;
    Ok(BenchReport {
        run,
        counters: environment.get_counters(),
        host_peak_resident_bytes: BTreeMap::new(),
    })
}

async fn run_on_own_cluster(
    workload: &Workload,
    arguments: &BenchArguments,
) -> anyhow::Result<BenchReport> {
    for (index, entry) in workload.timeline.iter().enumerate() {
        check_local_action(&entry.action).with_context(|| format!("`timeline[{index}]`"))?;
    }
    let directory = tempfile::Builder::new().prefix("sandplane-bench-").tempdir()?;
    let cluster = start_cluster(workload, directory.path(), &arguments.s3).await?;
    let description = cluster.get_description();
    print_diagnostic(format_args!(
        "Started 3 coordinators and {} hosts with {} in {}.",
        description.hosts.len(),
        arguments.s3.s3_endpoint.as_deref().unwrap_or("the local store"),
        directory.path().display()
    ));
    let context = RunContext {
        deletes_sessions: false,
        ..create_context(workload, description.create_client_config(), arguments)?
    };
    let environment = RealEnvironment {
        client: &context.client,
        description: Some(description),
        s3: &arguments.s3,
        own_cluster: Some(&cluster),
        metrics_token: Some(read_token_file(&directory.path().join("secrets/metrics-token"))?),
        counter_samples: Default::default(),
    };
    let run = run_workload(workload, &context, &environment).await?;
    let hosts = cluster.get_description().hosts.into_iter();
    let host_peak_resident_bytes =
        hosts.filter_map(|host| Some((host.id, read_peak_resident_bytes(host.pid)?))).collect();
    Ok(BenchReport { run, counters: environment.get_counters(), host_peak_resident_bytes })
}

async fn start_cluster(
    workload: &Workload,
    directory: &Path,
    s3: &S3Arguments,
) -> anyhow::Result<LocalCluster> {
    let mut options = create_default_options(directory, s3)?;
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
    // Only `max_vms` limits placement, whatever the sandboxes' sizes.
    for key in ["max_memory", "max_disk"] {
        options.host_settings.insert(key.into(), i64::MAX.into());
    }
    Ok(LocalCluster::start(&options).await?)
}

fn create_context(
    workload: &Workload,
    mut config: ClientConfig,
    arguments: &BenchArguments,
) -> anyhow::Result<RunContext> {
    let runtime = create_runtime();
    let writer = arguments.history.as_deref().map(create_history_writer).transpose()?;
    workload.apply_timeouts(&mut config);
    Ok(RunContext {
        client: arguments.connection.connect(config)?,
        recorder: Recorder::new(runtime.clone(), writer),
        progress: Default::default(),
        scale: DataScale::FULL,
        id_prefix: format!("bench-{:012x}", runtime.random_u64() >> 16).parse()?,
        deletes_sessions: true,
        runtime,
    })
}

/// Returns `None` if the process has exited.
fn read_peak_resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
