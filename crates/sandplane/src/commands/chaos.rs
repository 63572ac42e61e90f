//! `sandplane chaos`: fault injection into a local cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use sandplane_fault_runner::{FaultKind, FaultRunner, RunnerConfig, create_template};
use sandplane_lifecycle::InvalidDuration;
use sandplane_runtime_tokio::create_runtime;
use sandplane_workload::GeneratedCapture;
use sandplane_workload::history::HistoryWriter;

use super::check::create_history_writer;
use super::template::upload_template;
use crate::arguments::{parse_duration, parse_positive_duration};
use crate::output::{OutputFormat, print_diagnostic};
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub(crate) struct ChaosArguments {
    /// Determines the faults and the load [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How long to inject faults; the last round's checks follow
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = parse_run_duration)]
    duration: Duration,
    /// Heal and check the cluster after this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_run_duration)]
    round_duration: Duration,
    /// Number of hosts
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(3..=64))]
    hosts: u16,
    /// Comma-separated kinds of fault [default: all]
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// Write every request and response to this file, for `sandplane check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    output: OutputFormat,
}

fn parse_run_duration(text: &str) -> Result<Duration, String> {
    let is_too_long = match parse_duration(text) {
        Ok(duration) => duration > Duration::from_hours(7 * 24),
        Err(error) => error == InvalidDuration::TooLong,
    };
    if is_too_long {
        Err("expected at most 7 days".to_owned())
    } else {
        parse_positive_duration(text)
    }
}

pub(crate) async fn run_chaos(arguments: ChaosArguments) -> anyhow::Result<()> {
    let mut signals = StopSignals::install_with_hangup()?;
    let history = arguments.history.as_deref().map(create_history_writer).transpose()?;
    let directory = tempfile::Builder::new().prefix("sandplane-chaos-").tempdir()?;
    let config = RunnerConfig {
        program: std::env::current_exe().context("cannot find the sandplane executable")?,
        data_dir: directory.path().to_owned(),
        seed: arguments.seed.unwrap_or_else(|| create_runtime().random_u64() >> 32),
        host_count: arguments.hosts,
        duration: arguments.duration,
        round_duration: arguments.round_duration,
        fault_kinds: match arguments.faults.is_empty() {
            true => FaultKind::ALL.to_vec(),
            false => arguments.faults,
        },
    };
    print_diagnostic(format_args!(
        "Running seed {} in {}.",
        config.seed,
        config.data_dir.display()
    ));
    let runner = signals.run_until_signal(start_runner(config, history)).await;
    let mut runner = runner.context("interrupted")??;
    let (report, keeps_files) = match signals.run_until_signal(runner.run_rounds()).await {
        Some(Ok(())) => (runner.finish(None), false),
        Some(Err(failure)) => (runner.finish(Some(failure.to_string())), true),
        None => (runner.finish(Some("interrupted".to_owned())), false),
    };
    if keeps_files {
        print_diagnostic(format_args!("The nodes' logs are in {}.", directory.keep().display()));
    }
    let printed = arguments.output.print_result(&report, &report);
    match report.failure {
        Some(failure) => bail!(failure),
        None => printed,
    }
}

async fn start_runner(
    config: RunnerConfig,
    history: Option<HistoryWriter>,
) -> anyhow::Result<FaultRunner> {
    let (runner, image) = (FaultRunner::start(config, history).await?, create_template());
    let s3_config = runner.cluster().get_description().read_s3_config()?;
    let capture = Arc::new(GeneratedCapture::new(create_runtime(), image.geometry, &image.extents));
    upload_template(
        runner.cluster().client(),
        s3_config,
        image.name.into(),
        None,
        capture,
        Default::default(),
    )
    .await?;
    Ok(runner)
}
