//! The rows of the matrix, and their Markdown form.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::replay::report::Report;

pub const HEADER: &str = "| Run | Result | Figures (targets) | Failed | Violations | p50; p99 ms | Term changes | Node; harness cores | Idle | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
    /// The figure is only reported.
    Any,
}

#[derive(Serialize, Deserialize)]
pub struct Figure {
    name: String,
    /// `None` if it is infinite or has no values.
    pub value: Option<f64>,
    target: Target,
}

impl Figure {
    pub fn new(name: &str, value: impl Into<Option<f64>>, target: Target) -> Self {
        Self {
            name: name.to_owned(),
            value: value.into(),
            target,
        }
    }

    fn meets_target(&self) -> bool {
        match self.target {
            Target::AtMost(limit) => self.value.is_some_and(|value| value <= limit),
            Target::AtLeast(limit) => self.value.is_some_and(|value| value >= limit),
            Target::Any => true,
        }
    }
}

fn format_value(value: Option<f64>) -> String {
    match value {
        Some(value) if value < 20.0 && value.fract() != 0.0 => format!("{value:.2}"),
        Some(value) => format!("{value:.0}"),
        None => "none".to_owned(),
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let emphasis = if self.meets_target() { "" } else { "**" };
        write!(
            formatter,
            "{emphasis}{}={}{emphasis}",
            self.name,
            format_value(self.value)
        )?;
        match self.target {
            Target::AtMost(limit) => write!(formatter, " (<={limit})"),
            Target::AtLeast(limit) => write!(formatter, " (>={limit})"),
            Target::Any => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunResult {
    Met,
    Missed,
    /// The history violates P1 to P4.
    Violated,
    /// The replay did not finish.
    Error,
}

#[derive(Serialize, Deserialize)]
pub struct Row {
    name: String,
    pub result: RunResult,
    pub figures: Vec<Figure>,
    /// The cause of an error, or why the harness distorted the figures.
    remark: Option<String>,
    /// The columns after the figures.
    columns: String,
}

impl Row {
    pub fn new(name: String, report: &Report, figures: Vec<Figure>, allows_failures: bool) -> Self {
        let summary = &report.summary;
        let has_failures = summary.failed_count > 0 && !allows_failures;
        let proxy = report.details.proxy.clone().unwrap_or_default();
        let (drop_count, error_count) = (proxy.overload_drop_count, proxy.connection_error_count);
        Self {
            name,
            result: match report.verdict.violation_count {
                0 if !has_failures && figures.iter().all(Figure::meets_target) => RunResult::Met,
                0 => RunResult::Missed,
                _ => RunResult::Violated,
            },
            figures,
            remark: (drop_count + error_count > 0).then(|| {
                format!(
                    "[proxy: overload_drop_count={drop_count} connection_error_count={error_count}]"
                )
            }),
            columns: format!(
                " {} | {} | {}; {} | {} | {:.1}; {:.1} | {:.0}% | {:.1}%{} |",
                summary.failed_count,
                report.verdict.violation_count,
                format_value(summary.commit_latency_ms.p50),
                format_value(summary.commit_latency_ms.p99),
                report.term_change_count,
                report.node_cpu_cores,
                report.harness_cpu_cores,
                report.cpu_idle_fraction * 100.0,
                report.cpu_steal_fraction * 100.0,
                if report.exceeds_cpu_steal_limit {
                    " (high)"
                } else {
                    ""
                },
            ),
        }
    }

    pub fn from_error(name: String, error: &anyhow::Error) -> Self {
        Self {
            name,
            result: RunResult::Error,
            figures: Vec::new(),
            remark: Some(format!("{error:#}")),
            columns: String::new(),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let figures: Vec<_> = self
            .figures
            .iter()
            .map(Figure::to_string)
            .chain(self.remark.clone())
            .collect();
        write!(
            formatter,
            "| {} | {:?} | {} |{}",
            self.name,
            self.result,
            figures.join(", "),
            self.columns
        )
    }
}
