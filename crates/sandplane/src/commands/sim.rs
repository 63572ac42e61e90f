//! `sandplane sim`: deterministic simulation of a cluster.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::num::NonZeroUsize;
use std::ops::{ControlFlow, Range};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use sandplane_sim::swarm::{EXPECTED_COVERAGE, MIN_SEEDS_FOR_COVERAGE, Plan};
use sandplane_sim::{RunOptions, RunReport, render_report, run_sweep};

use crate::output::{print_diagnostic, print_line};

/// Number of timeline entries that are printed before a violation, without `--timeline`.
const TIMELINE_TAIL_LENGTH: usize = 200;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true).args(["seed", "seeds"]))]
pub(crate) struct SimArguments {
    /// The scenario: `swarm`
    #[arg(long, value_name = "NAME_OR_FILE")]
    scenario: String,
    /// Run one seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Run the seeds from A up to but excluding B
    #[arg(long, value_name = "A..B", value_parser = parse_seed_range)]
    seeds: Option<Range<u64>>,
    /// Print one line of JSON for each seed
    #[arg(long)]
    json: bool,
    /// Print the timeline of all sessions, also if the seed passes
    #[arg(long, conflicts_with_all = ["seeds", "json"])]
    timeline: bool,
    /// Write one self-contained HTML page with plots of the run
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    report: Option<PathBuf>,
    /// Number of seeds that run at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Enable a deliberate bug, in a build with the `planted-bugs` feature
    #[arg(long, value_name = "NAME", hide = !cfg!(feature = "planted-bugs"))]
    planted_bug: Option<String>,
}

fn parse_seed_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected A..B, such as 0..1000")?;
    let range = start.parse()?..end.parse()?;
    ensure!(!range.is_empty(), "the range is empty, because it excludes its end");
    Ok(range)
}

pub(crate) fn run_sim(arguments: &SimArguments) -> anyhow::Result<ExitCode> {
    ensure!(
        arguments.scenario == "swarm",
        "unknown scenario {:?}; expected swarm",
        arguments.scenario
    );
    ensure!(
        cfg!(feature = "planted-bugs") || arguments.planted_bug.is_none(),
        "--planted-bug needs a build with `--features planted-bugs`"
    );
    let options = RunOptions {
        planted_bug: arguments.planted_bug.clone(),
        records_timeline: arguments.timeline,
        records_metrics: arguments.report.is_some(),
    };
    let has_passed = match (arguments.seed, arguments.seeds.clone()) {
        (Some(seed), _) => run_one_seed(arguments, seed, &options)?,
        (None, Some(seeds)) => run_seeds(arguments, seeds, &options)?,
        (None, None) => bail!("either --seed or --seeds is required"),
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_one_seed(arguments: &SimArguments, seed: u64, options: &RunOptions) -> anyhow::Result<bool> {
    let write_page = |page: &str| {
        let Some(path) = &arguments.report else { return Ok(()) };
        std::fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))
    };
    // A path that cannot be written fails before the run, which can take minutes.
    write_page("")?;
    let report = Plan::generate(seed).run(options);
    if arguments.report.is_some() {
        write_page(
            &render_report(&arguments.scenario, &report).map_err(anyhow::Error::from_boxed)?,
        )?;
    }
    report.timeline.iter().try_for_each(print_line)?;
    print_report(arguments, &report)?;
    if !report.violations.is_empty() && !arguments.timeline {
        print_diagnostic(explain_failure(&report, options));
    }
    Ok(report.violations.is_empty())
}

fn run_seeds(
    arguments: &SimArguments,
    seeds: Range<u64>,
    options: &RunOptions,
) -> anyhow::Result<bool> {
    let seed_count = seeds.end - seeds.start;
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left {msg}")?;
    let progress = ProgressBar::new(seed_count).with_style(style);
    let (started_at, mut simulated_seconds) = (Instant::now(), 0.0);
    let (mut first_failure, mut failure_count) = (None, 0);
    let mut unreached: BTreeSet<_> = EXPECTED_COVERAGE.iter().copied().collect();
    let visit = |report: RunReport| {
        progress.inc(1);
        simulated_seconds += report.simulated_seconds;
        unreached.retain(|name| !report.coverage.contains_key(name));
        if (arguments.json || !report.violations.is_empty())
            && let Err(error) = progress.suspend(|| print_report(arguments, &report))
        {
            return ControlFlow::Break(error);
        }
        if !report.violations.is_empty() {
            failure_count += 1;
            progress.set_message(format!("({failure_count} failed)"));
            first_failure.get_or_insert(report);
        }
        ControlFlow::Continue(())
    };
    let outcome = run_sweep(seeds, thread_count, |seed| Plan::generate(seed).run(options), visit);
    progress.finish_and_clear();
    outcome.break_value().map_or(Ok(()), Err)?;

    let elapsed_seconds = started_at.elapsed().as_secs_f64();
    if let Some(report) = &first_failure {
        print_diagnostic(explain_failure(report, options));
    }
    let lacks_coverage = seed_count >= MIN_SEEDS_FOR_COVERAGE && !unreached.is_empty();
    if lacks_coverage {
        print_diagnostic(format_args!(
            "error: no seed reached {}",
            Vec::from_iter(unreached).join(", ")
        ));
    }
    let summary = format!(
        "{} of {seed_count} seeds passed: {simulated_seconds:.0} simulated seconds in \
         {elapsed_seconds:.1} s on {thread_count} threads",
        seed_count - failure_count
    );
    if arguments.json {
        print_diagnostic(summary)
    } else {
        print_line(summary)?
    }
    Ok(failure_count == 0 && !lacks_coverage)
}

fn print_report(arguments: &SimArguments, report: &RunReport) -> anyhow::Result<()> {
    if arguments.json {
        return print_line(serde_json::to_string(report)?);
    }
    let RunReport { seed, host_count, session_count, simulated_seconds, event_count, .. } = report;
    let verdict = if report.violations.is_empty() { "passed" } else { "FAILED" };
    print_line(format_args!(
        "seed {seed} {verdict}: {host_count} hosts, {session_count} sessions, \
         {simulated_seconds:.1} simulated seconds, {event_count} events, trace hash {}",
        report.trace_hash
    ))?;
    report.violations.iter().try_for_each(|violation| print_line(format_args!("  {violation}")))
}

/// Shrinks a failed run, and describes its timeline, its faults and how to replay it.
fn explain_failure(report: &RunReport, options: &RunOptions) -> String {
    let plan = Plan::generate(report.seed);
    let shrunk = plan.shrink(&report.violations[0], options);
    let rerun = shrunk.run(&RunOptions { records_timeline: true, ..options.clone() });
    let session = rerun.violations.first().and_then(|violation| violation.session.as_ref());
    let mut entries = rerun.timeline;
    entries.retain(|entry| entry.session.is_none() || entry.session.as_ref() == session);
    let omitted_count = entries.len().saturating_sub(TIMELINE_TAIL_LENGTH);

    let mut text = String::new();
    let mut add_line = |line: &dyn std::fmt::Display| writeln!(text, "{line}").unwrap_or_default();
    add_line(&format_args!(
        "\ntimeline with the minimal faults ({omitted_count} earlier entries omitted):"
    ));
    entries[omitted_count..].iter().for_each(|entry| add_line(entry));
    rerun.violations.iter().for_each(|violation| add_line(violation));
    add_line(&format_args!("\nminimal faults ({} of {}):", shrunk.faults.len(), plan.faults.len()));
    shrunk.faults.iter().for_each(|fault| add_line(&format_args!("  {fault}")));
    let bug = options.planted_bug.as_ref().map(|name| format!(" --planted-bug {name}"));
    format!(
        "{text}\nreplay: sandplane sim --scenario swarm --seed {}{}",
        report.seed,
        bug.unwrap_or_default()
    )
}
