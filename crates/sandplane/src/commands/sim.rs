//! `sandplane sim`: deterministic simulation of a cluster.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::num::NonZeroUsize;
use std::ops::{ControlFlow, Range};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use humantime::format_duration;
use indicatif::{ProgressBar, ProgressStyle};
use sandplane_lifecycle::SessionId;
use sandplane_sim::fleet::ResultTable;
use sandplane_sim::swarm::{EXPECTED_COVERAGE, MIN_SEEDS_FOR_COVERAGE, Plan};
use sandplane_sim::{PLANTED_BUGS, RunOptions, RunReport, render_report, run_sweep};

use super::sim_scenario::SimScenario;
use crate::output::{StdoutClosed, format_rows, print_diagnostic, print_line};

/// Number of timeline entries that are printed before a violation, without `--timeline`.
const TIMELINE_TAIL_LENGTH: usize = 200;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true).args(["seed", "seeds", "print"]))]
pub(crate) struct SimArguments {
    /// `swarm`, `idle-wave`, `fleet-roll`, `heartbeat-partition`, `replica-race`, another built-in
    /// scenario, or a scenario file
    #[arg(long, value_name = "NAME_OR_FILE")]
    scenario: String,
    /// Run one seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Run the seeds from A up to but excluding B
    #[arg(long, value_name = "A..B", value_parser = parse_seed_range)]
    seeds: Option<Range<u64>>,
    /// Print the scenario's file, to copy and edit it, and run nothing
    #[arg(long)]
    print: bool,
    /// Run a scenario file at its reduced size: by default a 25th of its hosts and sessions
    #[arg(long, conflicts_with = "print")]
    reduced: bool,
    /// Run only a scenario file's detailed size: a reduced fleet with real requests and faults
    #[arg(long, conflicts_with_all = ["print", "reduced"])]
    detailed: bool,
    /// Stop a scenario file's run this long after its warm-up, without the final checks
    #[arg(long, value_name = "DURATION", value_parser = crate::arguments::parse_duration)]
    stop_after: Option<Duration>,
    /// Print one line of JSON for each seed
    #[arg(long)]
    json: bool,
    /// Print the timeline of all sessions, also if the seed passes
    #[arg(long, conflicts_with_all = ["seeds", "json"])]
    timeline: bool,
    /// Limit the timeline to this session, which a fleet-size run needs to fit in memory
    #[arg(long, value_name = "ID", requires = "timeline")]
    session: Option<SessionId>,
    /// Write one self-contained HTML page with plots of the run
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    report: Option<PathBuf>,
    /// Number of seeds that run at once [default: as many as the cores and the memory allow]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Enable a deliberate bug, in a build with the `planted-bugs` feature
    #[arg(long, value_name = "NAME", hide = PLANTED_BUGS.is_empty(), value_parser = parse_planted_bug)]
    planted_bug: Option<String>,
}

fn parse_seed_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected A..B, such as 0..1000")?;
    let range = start.parse()?..end.parse()?;
    ensure!(!range.is_empty(), "the range is empty, because it excludes its end");
    Ok(range)
}

fn parse_planted_bug(name: &str) -> anyhow::Result<String> {
    ensure!(!PLANTED_BUGS.is_empty(), "this needs a build with `--features planted-bugs`");
    let names: Vec<_> = PLANTED_BUGS.iter().map(|bug| bug.name).collect();
    ensure!(names.contains(&name), "expected one of {}", names.join(", "));
    Ok(name.to_owned())
}

pub(crate) fn run_sim(arguments: &SimArguments) -> anyhow::Result<ExitCode> {
    // The next seed needs the freed memory again, so it is never returned to the kernel.
    // A periodic collection visits the whole heap, which at its default rate is an eighth of a fleet's time.
    // SAFETY: `mi_option_set` takes no pointers, and no other thread reads the options yet.
    unsafe {
        mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_purge_delay, -1);
        mimalloc::sys::mi_option_set(mimalloc::sys::mi_option_generic_collect, 1_000_000);
    }
    let mut scenario = SimScenario::load(&arguments.scenario, arguments.stop_after)?;
    if arguments.reduced || arguments.detailed {
        let SimScenario::File { scenario, .. } = &mut scenario else {
            bail!("--reduced and --detailed apply to scenario files, not to swarm")
        };
        **scenario = match arguments.detailed {
            true => scenario.to_detailed().context("invalid scenario at its detailed size")?,
            false => scenario.to_reduced().context("invalid scenario at its reduced size")?,
        };
    }
    if arguments.print {
        let SimScenario::File { text, .. } = &scenario else {
            bail!("swarm has no scenario file: the seed picks its configuration")
        };
        return print_line(text.trim_end()).map(|()| ExitCode::SUCCESS);
    }
    let options = RunOptions {
        planted_bug: arguments.planted_bug.clone(),
        records_timeline: arguments.timeline,
        timeline_session: arguments.session.clone(),
        records_metrics: arguments.report.is_some(),
    };
    let has_passed = match (arguments.seed, arguments.seeds.clone()) {
        (Some(seed), _) => run_one_seed(arguments, &scenario, seed, &options)?,
        (None, Some(seeds)) => run_seeds(arguments, &scenario, seeds, &options)?,
        (None, None) => bail!("either --seed or --seeds is required"),
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_one_seed(
    arguments: &SimArguments,
    scenario: &SimScenario,
    seed: u64,
    options: &RunOptions,
) -> anyhow::Result<bool> {
    let write_page = |page: &str| {
        let Some(path) = &arguments.report else { return Ok(()) };
        std::fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))
    };
    // A path that cannot be written fails before the run, which can take minutes.
    write_page("")?;
    let report = scenario.run(seed, options);
    if arguments.report.is_some() {
        write_page(
            &render_report(&arguments.scenario, &report).map_err(anyhow::Error::from_boxed)?,
        )?;
    }
    let printed = report.timeline.iter().try_for_each(print_line);
    let printed = printed.and_then(|()| print_report(arguments, &report));
    // The timeline omits the detailed run.
    if !report.violations.is_empty() && (!arguments.timeline || report.fails_only_in_detail) {
        print_diagnostic(explain_failure(arguments, scenario, &report, options));
    }
    combine_results(report.violations.is_empty(), printed)
}

/// A failed run outranks a closed standard output, which exits with 0.
fn combine_results(has_passed: bool, printed: anyhow::Result<()>) -> anyhow::Result<bool> {
    match printed {
        Err(error) if has_passed || !error.is::<StdoutClosed>() => Err(error),
        _ => Ok(has_passed),
    }
}

fn run_seeds(
    arguments: &SimArguments,
    scenario: &SimScenario,
    seeds: Range<u64>,
    options: &RunOptions,
) -> anyhow::Result<bool> {
    let seed_count = seeds.end - seeds.start;
    let thread_count = arguments.threads.map_or_else(|| scenario.choose_thread_count(), Ok)?;
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left {msg}")?;
    let progress = ProgressBar::new(seed_count).with_style(style);
    let (started_at, mut simulated_seconds) = (Instant::now(), 0.0);
    let (mut first_failure, mut failure_count, mut visited_count) = (None, 0, 0);
    let mut unreached: BTreeSet<_> = EXPECTED_COVERAGE.iter().copied().collect();
    let visit = |report: RunReport| {
        progress.inc(1);
        visited_count += 1;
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
    let outcome = run_sweep(seeds, thread_count, |seed| scenario.run(seed, options), visit);
    progress.finish_and_clear();
    if let ControlFlow::Break(error) = outcome {
        // This replaces the error's type, because a closed standard output exits with 0.
        bail!("the sweep ended after {visited_count} of {seed_count} seeds: {error:#}");
    }

    let elapsed_seconds = started_at.elapsed().as_secs_f64();
    if let Some(report) = &first_failure {
        print_diagnostic(explain_failure(arguments, scenario, report, options));
    }
    let is_swarm = matches!(scenario, SimScenario::Swarm);
    let lacks_coverage = is_swarm && seed_count >= MIN_SEEDS_FOR_COVERAGE && !unreached.is_empty();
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
    let printed = if arguments.json {
        print_diagnostic(summary);
        Ok(())
    } else {
        print_line(summary)
    };
    combine_results(failure_count == 0 && !lacks_coverage, printed)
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
    for (name, value) in &report.measurements {
        let precision = if value.fract() == 0.0 { 0 } else { 3 };
        print_line(format_args!("  {name:<48}{value:>12.precision$}"))?;
    }
    for ResultTable { title, header, rows } in report.list_tables() {
        print_line(format_args!("\n{title}\n{}", format_rows(header, rows)))?;
    }
    report.violations.iter().try_for_each(|violation| print_line(format_args!("  {violation}")))
}

/// A scenario file's run can take minutes, so it is not repeated unasked.
fn explain_failure(
    arguments: &SimArguments,
    scenario: &SimScenario,
    report: &RunReport,
    options: &RunOptions,
) -> String {
    if matches!(scenario, SimScenario::Swarm) {
        return explain_swarm_failure(report, options);
    }
    let bug = options.planted_bug.as_ref().map(|name| format!(" --planted-bug {name}"));
    let session = report.violations[0].session.as_ref();
    let timeline = session.map(|id| format!(" --timeline --session {id}"));
    let size = match arguments.detailed || report.fails_only_in_detail {
        true => Some(" --detailed".to_owned()),
        false => arguments.reduced.then(|| " --reduced".to_owned()),
    };
    let limit = arguments
        .stop_after
        .map(|it| format!(" --stop-after {}", format_duration(it).to_string().replace(' ', "")));
    let flags: String = [size, limit, bug, timeline].into_iter().flatten().collect();
    format!("replay: sandplane sim --scenario {} --seed {}{flags}", arguments.scenario, report.seed)
}

/// Shrinks a failed run, and describes its timeline, its faults and how to replay it.
fn explain_swarm_failure(report: &RunReport, options: &RunOptions) -> String {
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
