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
/// The height of a mark's stripe above the lines.
const STRIPE_HEIGHT: u32 = 6;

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

/// The name and the time ranges of one kind of fault or wave.
pub(super) type MarkRow<'a> = (&'a str, Vec<Range<f64>>);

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

/// Draws `series` as lines over the times in `seconds`, below a stripe for each row of `marks`.
pub(super) fn draw_lines(
    seconds: Range<f64>,
    axis: Axis,
    series: &[Series],
    marks: &[MarkRow<'_>],
) -> ChartResult {
    let values = series.iter().flat_map(|it| &it.points).map(|&(_, value)| value);
    let values = values.filter(|&value| value > 0.0);
    let max = values.clone().reduce(f64::max).unwrap_or(1.0);
    match axis {
        Axis::Linear => draw_on_axis(seconds, 0.0..max * 1.05, 0.0..max * 1.05, series, marks),
        Axis::Logarithmic => {
            let min = 10_f64.powf(values.fold(max, f64::min).log10().floor());
            let values = min..(max * 1.5).max(min * 10.0);
            let axis = values.clone().log_scale().with_key_points(list_logarithmic_ticks(&values));
            draw_on_axis(seconds, axis, values, series, marks)
        }
    }
}

/// Returns the labels of a logarithmic axis that starts at a power of 10. A short one also gets the factors 2 and 5.
fn list_logarithmic_ticks(values: &Range<f64>) -> Vec<f64> {
    let factors = if values.end / values.start < 500.0 { &[1.0, 2.0, 5.0][..] } else { &[1.0] };
    let powers = (0..).map(|exponent| values.start * 10_f64.powi(exponent));
    let ticks = powers.flat_map(|power| factors.iter().map(move |factor| power * factor));
    ticks.take_while(|&tick| tick <= values.end).collect()
}

fn draw_on_axis<Y>(
    seconds: Range<f64>,
    axis: Y,
    values: Range<f64>,
    series: &[Series],
    marks: &[MarkRow<'_>],
) -> ChartResult
where
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let mut svg = String::new();
    {
        let stripes_height = STRIPE_HEIGHT * marks.len() as u32;
        let size = (SIZE.0, SIZE.1 + stripes_height);
        let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        let mut chart = (create_builder(&area).margin_top(10 + stripes_height))
            .build_cartesian_2d(seconds.clone(), axis)?;
        for (index, (_, ranges)) in marks.iter().enumerate() {
            let (top, color) = (index as i32 * STRIPE_HEIGHT as i32, COLORS[index % COLORS.len()]);
            for range in ranges {
                let [(left, bottom), (right, _)] = [range.start, get_bar_end(range, &seconds)]
                    .map(|time| chart.backend_coord(&(time, values.start)));
                let corners = [(left, top), (right, top + STRIPE_HEIGHT as i32 - 1)];
                area.draw(&Rectangle::new(corners, color.mix(0.6).filled()))?;
                area.draw(&PathElement::new([(left, top), (left, bottom)], color.mix(0.6)))?;
            }
        }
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
pub(super) fn draw_bars(seconds: Range<f64>, rows: &[MarkRow<'_>]) -> ChartResult {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logarithmic_axis_of_one_decade_has_several_labels() {
        let series =
            [Series { label: String::new(), color: BLACK, points: vec![(1.0, 0.12), (2.0, 0.5)] }];
        let svg = draw_lines(0.0..100.0, Axis::Logarithmic, &series, &[]).unwrap();
        for label in ["0.1", "0.2", "0.5", "1"] {
            assert!(svg.lines().any(|line| line == label), "no label {label} in {svg}");
        }
    }
}
