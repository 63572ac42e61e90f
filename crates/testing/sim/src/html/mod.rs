//! The self-contained HTML page of one run.

mod chart;

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::style::RGBColor;
use sandplane_lifecycle::{HostState, SessionState};

use self::chart::{Axis, COLORS, MarkRow, Series, draw_bars, draw_lines, format_number};
use crate::fleet::ResultTable;
use crate::metrics::compute_quantile;
use crate::{Annotation, RunReport, Sample, Span};

/// Longer runs are aggregated, which limits the size of the page.
const MAX_POINT_COUNT: usize = 500;
/// Number of time intervals for which percentiles are computed.
const PERCENTILE_INTERVAL_COUNT: f64 = 60.0;
/// A longer table cell is text, which may wrap.
const MAX_FIGURE_LENGTH: usize = 24;

type Rendered = Result<Markup, Box<dyn Error + Send + Sync>>;

/// Renders the page of a run with `RunOptions::records_metrics`. It loads no other resource.
pub fn render_report(
    scenario_name: &str,
    report: &RunReport,
) -> Result<String, Box<dyn Error + Send + Sync>> {
    let metrics = &report.metrics;
    let start = metrics.samples.first().map_or(0.0, |sample| sample.time.as_secs_f64());
    let page = Page { report, seconds: start..report.simulated_seconds.max(start + 1.0) };
    let title = format!("{scenario_name}, seed {}", report.seed);
    let missed_bounds = list_missed_bounds(report);
    let markup = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Sandplane simulation: " (title) }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                h1 {
                    (title) ": "
                    @if !report.violations.is_empty() { span.failed { "failed" } }
                    @else if missed_bounds.is_empty() { span.passed { "passed" } }
                    @else { span.missed { "passed, with missed bounds" } }
                }
                p {
                    (report.host_count) " hosts, " (report.session_count) " sessions, "
                    (format!("{:.1}", report.simulated_seconds)) " simulated seconds, "
                    (report.event_count) " events, trace hash " (report.trace_hash) ". "
                    "All figures are simulated."
                }
                @for violation in &report.violations { p.failed { (violation) } }
                @for bound in &missed_bounds { p.missed { "Expected failure: " (bound) } }
                (page.render_annotations()?)
                (page.render_states()?)
                (page.render_transfers()?)
                @if !metrics.returns.is_empty() {
                    (page.render_percentiles("Resume latency", "From a user's return to an evicted \
                        session to the first verified answer", &metrics.returns)?)
                }
                (page.render_percentiles("Resume latency in the coordinator", "From the commit of \
                    a resume or create to that of the VM's activation", &metrics.list_restore_spans())?)
                (page.render_percentiles("Upload duration", "From the capture until the snapshot \
                    is stored or the upload is stopped", &metrics.uploads)?)
                (page.render_tables())
            }
        }
    };
    Ok(markup.into_string())
}

/// Describes each measurement that only its `known_max` or `known_min` lets pass.
fn list_missed_bounds(RunReport { measurements, .. }: &RunReport) -> Vec<String> {
    let describe_bound = |(key, &bound): (&String, &f64)| {
        let (name, relation) = (key.strip_suffix("_exceeds_max").zip(Some("at most")))
            .or(key.strip_suffix("_below_min").zip(Some("at least")))?;
        let (value, bound) = (format_number(*measurements.get(name)?), format_number(bound));
        Some(format!("{name} is {value}; expected {relation} {bound}"))
    };
    measurements.iter().filter_map(describe_bound).collect()
}

fn get_time_range(Annotation { start, duration, .. }: &Annotation) -> Range<f64> {
    start.as_secs_f64()..start.saturating_add(*duration).as_secs_f64()
}

struct Page<'a> {
    report: &'a RunReport,
    /// The time axis of every chart.
    seconds: Range<f64>,
}

impl Page<'_> {
    fn list_mark_rows(&self) -> Vec<MarkRow<'static>> {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for annotation in &self.report.metrics.annotations {
            rows.entry(annotation.name).or_default().push(get_time_range(annotation));
        }
        rows.into_iter().collect()
    }

    fn render_annotations(&self) -> Rendered {
        let rows = self.list_mark_rows();
        Ok(html! {
            h2 { "Faults and waves" }
            @if rows.is_empty() { p { "None." } }
            @else {
                p { "The other charts show these times as stripes of the same colors." }
                figure { (PreEscaped(draw_bars(self.seconds.clone(), &rows)?)) }
            }
        })
    }

    fn render_states(&self) -> Rendered {
        let sessions = SessionState::ALL.iter().zip(COLORS).map(|(&state, color)| {
            self.plot_gauge(state.as_str(), color, |it| it.session_counts[state as usize])
        });
        let hosts = HostState::ALL.iter().zip(COLORS.into_iter().skip(1)).map(|(&state, color)| {
            self.plot_gauge(state.as_str(), color, |it| it.host_counts[state as usize])
        });
        let is_used = |series: &Series| series.points.iter().any(|&(_, value)| value > 0.0);
        let sessions: Vec<_> = sessions.filter(is_used).collect();
        let hosts: Vec<_> = hosts.filter(is_used).collect();
        let (axis, unit) = match self.report.session_count {
            0..=100 => (Axis::Linear, "Number of sessions"),
            _ => (Axis::Logarithmic, "Number of sessions, on a logarithmic scale"),
        };
        Ok(html! {
            (self.render_chart("Sessions by state", unit, axis, &sessions)?)
            (self.render_chart("Hosts by state", "Number of hosts. A host is draining until it has no \
                pin, whereas drain_seconds ends with its last VM", Axis::Linear, &hosts)?)
        })
    }

    fn render_transfers(&self) -> Rendered {
        let uploads = [self.plot_gauge("uploads", COLORS[2], |sample| sample.upload_count)];
        let mut rates = [
            self.plot_rate("into the store", COLORS[2], |sample| sample.uploaded_bytes),
            self.plot_rate("out of the store", COLORS[3], |sample| sample.downloaded_bytes),
        ];
        let peak = rates.iter().flat_map(|it| &it.points).fold(0.0, |peak, it| it.1.max(peak));
        let units = [(1e9, "GB/s"), (1e6, "MB/s"), (1e3, "kB/s")];
        let (divisor, unit) = units.into_iter().find(|it| peak >= it.0).unwrap_or((1.0, "B/s"));
        rates.iter_mut().flat_map(|it| &mut it.points).for_each(|point| point.1 /= divisor);
        Ok(html! {
            (self.render_chart("Uploads in flight", "Open captures", Axis::Linear, &uploads)?)
            (self.render_chart("Store bandwidth", unit, Axis::Linear, &rates)?)
        })
    }

    fn render_percentiles(&self, title: &str, definition: &str, spans: &[Span]) -> Rendered {
        let width = (self.seconds.end - self.seconds.start) / PERCENTILE_INTERVAL_COUNT;
        let mut intervals = BTreeMap::<_, Vec<_>>::new();
        for span in spans {
            let index = (span.start.as_secs_f64() - self.seconds.start) / width;
            intervals.entry(index as u32).or_default().push(*span);
        }
        let quantiles = [("p50", 0.5), ("p90", 0.9), ("p99", 0.99)];
        let plot_quantile = |((label, quantile), color): ((&str, f64), _)| {
            let compute_seconds = |spans: &[Span]| {
                compute_quantile(spans, quantile).unwrap_or_default().as_secs_f64()
            };
            // An empty interval has the value 0, which leaves a gap in the line.
            let points = (0..PERCENTILE_INTERVAL_COUNT as u32).map(|index| {
                let spans = intervals.get(&index).map_or(&[][..], Vec::as_slice);
                (self.seconds.start + (f64::from(index) + 0.5) * width, compute_seconds(spans))
            });
            let label = format!("{label} (whole run: {} s)", format_number(compute_seconds(spans)));
            Series { label, color, points: points.collect() }
        };
        let colors = [COLORS[3], COLORS[0], COLORS[2]];
        let series: Vec<_> = quantiles.into_iter().zip(colors).map(plot_quantile).collect();
        let count = spans.len();
        let max = format_number(compute_quantile(spans, 1.0).unwrap_or_default().as_secs_f64());
        let description = format!(
            "{definition}, in seconds by start time, on a logarithmic scale. Count: {count}, longest: {max} s"
        );
        self.render_chart(title, &description, Axis::Logarithmic, &series)
    }

    fn render_tables(&self) -> Markup {
        let RunReport { measurements, metrics, .. } = self.report;
        html! {
            @if !measurements.is_empty() {
                h2 { "Measurements" }
                table {
                    @for (name, &value) in measurements {
                        tr { td { (name) } td.number { (format_number(value)) } }
                    }
                }
            }
            @for ResultTable { title, header, rows } in self.report.list_tables() {
                h2 { (title) }
                figure { table {
                    tr { @for name in header { th { (name) } } }
                    @for row in rows {
                        tr { @for cell in row { td.text[cell.len() > MAX_FIGURE_LENGTH] { (cell) } } }
                    }
                } }
            }
            @if !metrics.annotations.is_empty() {
                h2 { "Schedule" }
                table {
                    tr { th { "Start" } th { "Duration" } th { "Event" } }
                    @for Annotation { start, duration, description, .. } in &metrics.annotations {
                        tr {
                            td.number { (format!("{:.1} s", start.as_secs_f64())) }
                            td.number {
                                @if *duration == std::time::Duration::MAX { "permanent" }
                                @else if duration.is_zero() { "–" }
                                @else { (format!("{:.1} s", duration.as_secs_f64())) }
                            }
                            td { (description) }
                        }
                    }
                }
            }
        }
    }

    fn render_chart(&self, title: &str, unit: &str, axis: Axis, series: &[Series]) -> Rendered {
        let marks = self.list_mark_rows();
        Ok(html! {
            h2 { (title) }
            p { (unit) "." }
            p.legend {
                @for Series { label, color: RGBColor(red, green, blue), .. } in series {
                    span { i style={ "background: rgb(" (red) "," (green) "," (blue) ")" } {} (label) }
                    " "
                }
            }
            figure { (PreEscaped(draw_lines(self.seconds.clone(), axis, series, &marks)?)) }
        })
    }

    fn get_samples_per_point(&self) -> usize {
        self.report.metrics.samples.len().div_ceil(MAX_POINT_COUNT).max(1)
    }

    /// Plots the maximum of each point's samples, so that no peak disappears.
    fn plot_gauge(&self, label: &str, color: RGBColor, read: impl Fn(&Sample) -> usize) -> Series {
        let chunks = self.report.metrics.samples.chunks(self.get_samples_per_point());
        let points = chunks.map(|chunk| {
            (chunk[0].time.as_secs_f64(), chunk.iter().map(&read).max().unwrap_or(0) as f64)
        });
        Series { label: label.to_owned(), color, points: points.collect() }
    }

    /// Plots the increase of a counter per second.
    fn plot_rate(&self, label: &str, color: RGBColor, read: impl Fn(&Sample) -> u64) -> Series {
        let samples = self.report.metrics.samples.iter().step_by(self.get_samples_per_point());
        let points = samples.clone().zip(samples.skip(1)).map(|(before, after)| {
            let seconds = (after.time - before.time).as_secs_f64();
            (after.time.as_secs_f64(), (read(after) - read(before)) as f64 / seconds)
        });
        Series { label: label.to_owned(), color, points: points.collect() }
    }
}
