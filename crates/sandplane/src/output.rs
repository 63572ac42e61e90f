//! Tables and JSON on standard output, and diagnostics on standard error.

use std::fmt::{self, Display};
use std::io::{self, Write};

use comfy_table::{Row, Table, presets};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

/// The reader of standard output has gone, as in `sandplane ... | head`.
#[derive(Debug)]
pub(crate) struct StdoutClosed;

impl Display for StdoutClosed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("standard output is closed")
    }
}

impl std::error::Error for StdoutClosed {}

/// Chooses between a table and JSON.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct OutputFormat {
    /// Print JSON instead of a table
    #[arg(long, global = true)]
    json: bool,
}

impl OutputFormat {
    pub(crate) fn is_json(self) -> bool {
        self.json
    }

    /// Prints `value` as one line of JSON, or else `text`.
    pub(crate) fn print_result(
        self,
        value: &impl Serialize,
        text: impl Display,
    ) -> anyhow::Result<()> {
        if self.json { print_line(serde_json::to_string(value)?) } else { print_line(text) }
    }
}

/// Aligns `rows` below `header`, without borders.
pub(crate) fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_rows(header, rows)
}

/// Like [`format_table`], for a number of columns that is not constant.
pub(crate) fn format_rows(
    header: impl Into<Row>,
    rows: impl IntoIterator<Item: Into<Row>>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

/// Returns a bar that is drawn while standard error is a terminal. `counter` is a template.
pub(crate) fn create_progress_bar(length: u64, counter: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{wide_bar}} {counter} {{eta}} {{msg}}"));
    ProgressBar::new(length).with_style(style.expect("the template is valid"))
}

/// Formats a table cell that may be empty.
pub(crate) fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub(crate) fn print_line(text: impl Display) -> anyhow::Result<()> {
    write_stdout(format!("{text}\n").as_bytes())
}

pub(crate) fn write_stdout(data: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(data).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

/// Prints a line to standard error. A failure is ignored, because it cannot be reported.
pub(crate) fn print_diagnostic(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}
