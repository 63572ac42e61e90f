//! The tables of a scenario's report, for the terminal and the HTML page.

use super::{FaultInterval, ReturnPhase, TailCause};
use crate::RunReport;

/// A table of text.
pub struct ResultTable {
    /// What it shows.
    pub title: &'static str,
    /// The names of its columns.
    pub header: Vec<&'static str>,
    /// Its rows.
    pub rows: Vec<Vec<String>>,
}

fn format_millis(seconds: f64) -> String {
    format!("{:.0}", seconds * 1e3)
}

fn format_interval(interval: &FaultInterval) -> Vec<String> {
    let FaultInterval { name, start_seconds, seconds, count, miss_count, .. } = interval;
    let mut row = vec![name.clone(), format!("{start_seconds:.1}"), format!("{seconds:.1}")];
    row.extend([count, miss_count].map(ToString::to_string));
    row.extend(interval.latency_seconds.map(format_millis));
    row.push(interval.recovery_seconds.map_or("-".to_owned(), format_millis));
    row
}

fn format_cause(cause: &TailCause) -> Vec<String> {
    let TailCause { class, phase, count, session, start_seconds, .. } = cause;
    let mut row = vec![class.to_string(), phase.as_str().to_owned(), count.to_string()];
    row.extend(cause.mean_phase_seconds.into_iter().chain([cause.max_seconds]).map(format_millis));
    row.push(format!("{session} at {start_seconds:.3} s"));
    row
}

impl RunReport {
    /// Returns the tables that have rows.
    pub fn list_tables(&self) -> impl Iterator<Item = ResultTable> {
        let intervals = ResultTable {
            title: "Cold resumes in each interval of a fault, in ms",
            header: vec![
                "interval",
                "start (s)",
                "length (s)",
                "count",
                "misses",
                "p50",
                "p99",
                "max",
                "recovery",
            ],
            rows: self.fault_intervals.iter().map(format_interval).collect(),
        };
        let phases = ReturnPhase::ALL.map(ReturnPhase::as_str);
        let causes = ResultTable {
            title: "The slowest 1% of each class by longest phase, with the mean of each phase in ms",
            header: [&["class", "longest phase", "count"][..], &phases, &["max", "slowest"]]
                .concat(),
            rows: self.tail_causes.iter().map(format_cause).collect(),
        };
        [intervals, causes].into_iter().filter(|table| !table.rows.is_empty())
    }
}
