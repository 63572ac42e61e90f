//! `sandplane check`.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use sandplane_workload::history::HistoryWriter;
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

/// Also fails if nothing was compared. Check this before the result of printing, because a closed
/// standard output exits with 0.
pub(super) fn require_no_violation(report: &CheckReport) -> anyhow::Result<()> {
    let count = report.violations.len();
    ensure!(count == 0, "{count} of {} sessions violate a promise", report.session_count);
    ensure!(report.verified_answer_count > 0, "no answer of a guest was verified");
    Ok(())
}

/// Creates the file that `--history` names.
pub(crate) fn create_history_writer(path: &Path) -> anyhow::Result<HistoryWriter> {
    let writer = File::create(path).map(BufWriter::new).and_then(HistoryWriter::new);
    writer.with_context(|| format!("cannot write {}", path.display()))
}
