//! The plot of commit latency against load.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;

const SIZE_PIXELS: (u32, u32) = (720, 400);
/// The axes extend this much beyond the largest values.
const AXIS_FACTOR: f64 = 1.1;
/// A larger rate or latency is refused.
const MAX_VALUE: f64 = 1e12;

/// Each point holds the updates per second, then p50 and p99 in milliseconds.
pub fn write_latency_plot(title: &str, points: &[[f64; 3]], output: &Path) -> Result<()> {
    ensure!(!points.is_empty(), "points is empty, expected at least one");
    for &value in points.as_flattened() {
        ensure!(
            value > 0.0 && value <= MAX_VALUE,
            "a point has the value {value}, expected above 0 and at most {MAX_VALUE}"
        );
    }
    let find_axis_end =
        |column: usize| points.iter().map(|point| point[column]).fold(1.0, f64::max) * AXIS_FACTOR;
    curlew_storage::files::check_output_path("output", output, |text| text.contains("<svg"))?;
    let area = SVGBackend::new(output, SIZE_PIXELS).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..find_axis_end(0), 0.0..find_axis_end(2))?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(("sans-serif", 15))
        .x_desc("Updates per second")
        .y_desc("Commit latency, ms")
        .x_label_formatter(&|rate| format!("{rate:.0}"))
        .y_label_formatter(&|latency_ms| format!("{latency_ms:.0}"))
        .draw()?;
    for (column, label, color) in [
        (2, "p99", RGBColor(213, 94, 0)),
        (1, "p50", RGBColor(0, 114, 178)),
    ] {
        let style = color.filled().stroke_width(2);
        let line = LineSeries::new(points.iter().map(|point| (point[0], point[column])), style);
        chart
            .draw_series(line.point_size(3))?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font(("sans-serif", 15))
        .background_style(WHITE)
        .border_style(BLACK)
        .draw()?;
    area.present()
        .with_context(|| format!("cannot write {}", output.display()))
}
