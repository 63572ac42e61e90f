//! `sandplane check`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use sandplane_workload::{CheckReport, check_history};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub(crate) struct CheckArguments {
    /// A file from `sandplane bench --history`
    history: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

pub(crate) fn run_check(arguments: &CheckArguments) -> anyhow::Result<ExitCode> {
    let path = arguments.history.display();
    let file = File::open(&arguments.history).with_context(|| format!("cannot open {path}"))?;
    let report =
        check_history(BufReader::new(file)).with_context(|| format!("invalid history {path}"))?;
    let printed = arguments.format.print_result(&report, report.to_string().trim_end());
    require_no_violation(&report).and(printed).map(|()| ExitCode::SUCCESS)
}

/// Check this before the result of printing, because a closed standard output exits with 0.
pub(super) fn require_no_violation(report: &CheckReport) -> anyhow::Result<()> {
    let count = report.violations.len();
    ensure!(count == 0, "{count} of {} sessions violate a promise", report.session_count);
    Ok(())
}
