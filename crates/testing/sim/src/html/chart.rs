//! Charts over simulated time, as SVG.

use std::error::Error;
use std::ops::Range;

use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

const SIZE: (u32, u32) = (1000, 240);
const FONT: (&str, u32) = ("sans-serif", 15);
const LABEL_WIDTH: u32 = 70;
const GRID_COLOR: RGBColor = RGBColor(232, 232, 232);
const ROW_HEIGHT: u32 = 26;
const MARK_COLOR: RGBColor = RGBColor(250, 240, 224);

/// The Okabe-Ito palette, whose colors differ under color blindness too.
pub(super) const COLORS: [RGBColor; 7] = [
    RGBColor(230, 159, 0),
    RGBColor(0, 158, 115),
    RGBColor(213, 94, 0),
    RGBColor(0, 114, 178),
    RGBColor(204, 121, 167),
    RGBColor(0, 0, 0),
    RGBColor(86, 180, 233),
];

pub(super) type ChartResult = Result<String, Box<dyn Error + Send + Sync>>;

/// One line of a chart.
pub(super) struct Series {
    pub(super) label: String,
    pub(super) color: RGBColor,
    /// Seconds and value.
    pub(super) points: Vec<(f64, f64)>,
}

/// The vertical axis of a chart.
#[derive(Clone, Copy)]
pub(super) enum Axis {
    Linear,
    /// Points with the value 0 are omitted.
    Logarithmic,
}

/// Formats an axis label or a measurement with at most three decimals.
pub(super) fn format_number(value: f64) -> String {
    format!("{value:.3}").trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// Draws `series` as lines over the times in `seconds`, and shades the times in `marks`.
pub(super) fn draw_lines(
    seconds: Range<f64>,
    axis: Axis,
    series: &[Series],
    marks: &[Range<f64>],
) -> ChartResult {
    let values = series.iter().flat_map(|it| &it.points).map(|&(_, value)| value);
    let values = values.filter(|&value| value > 0.0);
    let max = values.clone().reduce(f64::max).unwrap_or(1.0);
    match axis {
        Axis::Linear => draw_on_axis(seconds, 0.0..max * 1.05, 0.0..max * 1.05, series, marks),
        Axis::Logarithmic => {
            let min = 10_f64.powf(values.fold(max, f64::min).log10().floor());
            let values = min..(max * 1.5).max(min * 10.0);
            draw_on_axis(seconds, values.clone().log_scale(), values, series, marks)
        }
    }
}

fn draw_on_axis<Y>(
    seconds: Range<f64>,
    axis: Y,
    values: Range<f64>,
    series: &[Series],
    marks: &[Range<f64>],
) -> ChartResult
where
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        let mut chart = create_builder(&area).build_cartesian_2d(seconds.clone(), axis)?;
        chart.draw_series(marks.iter().map(|mark| {
            let corners = [(mark.start, values.start), (get_bar_end(mark, &seconds), values.end)];
            Rectangle::new(corners, MARK_COLOR.filled())
        }))?;
        chart
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(GRID_COLOR)
            .label_style(FONT)
            .y_labels(6)
            .x_label_formatter(&|&value| format_seconds(value))
            .y_label_formatter(&|&value| format_number(value))
            .draw()?;
        for Series { color, points, .. } in series {
            for run in points.split(|&(_, value)| value < values.start) {
                chart.draw_series(match *run {
                    [point] => LineSeries::new([point], color.filled()).point_size(2),
                    _ => LineSeries::new(run.iter().copied(), color.stroke_width(2)),
                })?;
            }
        }
    }
    Ok(svg)
}

/// Draws one labelled row for each of `rows`, with a bar for each of its time ranges.
pub(super) fn draw_bars(seconds: Range<f64>, rows: &[(&str, Vec<Range<f64>>)]) -> ChartResult {
    let mut svg = String::new();
    {
        let size = (SIZE.0, ROW_HEIGHT * rows.len() as u32 + 40);
        let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        let mut chart =
            create_builder(&area).build_cartesian_2d(seconds.clone(), -(rows.len() as f64)..0.0)?;
        chart
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(GRID_COLOR)
            .label_style(FONT)
            .disable_y_mesh()
            .disable_y_axis()
            .x_label_formatter(&|&value| format_seconds(value))
            .draw()?;
        for (index, (name, bars)) in rows.iter().enumerate() {
            let (top, color) = (-(index as f64), COLORS[index % COLORS.len()]);
            chart.draw_series(bars.iter().map(|bar| {
                let corners = [(bar.start, top - 0.1), (get_bar_end(bar, &seconds), top - 0.9)];
                Rectangle::new(corners, color.mix(0.45).filled())
            }))?;
            let label = name.replace('_', " ");
            chart.draw_series([Text::new(label, (seconds.start, top - 0.25), FONT)])?;
        }
    }
    Ok(svg)
}

/// Returns where `bar` ends on the axis `seconds`. An instantaneous one stays visible.
fn get_bar_end(bar: &Range<f64>, seconds: &Range<f64>) -> f64 {
    bar.end.max(bar.start + (seconds.end - seconds.start) / 300.0).min(seconds.end)
}

fn create_builder<'a, 'b, B: DrawingBackend>(
    area: &'a DrawingArea<B, plotters::coord::Shift>,
) -> ChartBuilder<'a, 'b, B> {
    let mut builder = ChartBuilder::on(area);
    builder.margin_top(10).margin_right(30).x_label_area_size(28).y_label_area_size(LABEL_WIDTH);
    builder
}

fn format_seconds(value: f64) -> String {
    format!("{} s", format_number(value))
}
