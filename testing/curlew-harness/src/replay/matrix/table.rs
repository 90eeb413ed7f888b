//! The rows of the matrix, and their Markdown form.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::replay::report::{Report, Second};

pub const HEADER: &str = "| Run | Result | Figures (limits) | Failed | Violations | p50; p99 ms | Term changes | Most connections; hedges; announcements per second | Node; harness cores | Idle | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
    /// The figure is only reported.
    Any,
}

impl Target {
    pub fn is_met_by(self, value: Option<f64>) -> bool {
        match self {
            Self::AtMost(limit) => value.is_some_and(|value| value <= limit),
            Self::AtLeast(limit) => value.is_some_and(|value| value >= limit),
            Self::Any => true,
        }
    }

    fn format_limit(self, label: &str) -> String {
        match self {
            Self::AtMost(limit) => format!(" ({label} <={limit})"),
            Self::AtLeast(limit) => format!(" ({label} >={limit})"),
            Self::Any => String::new(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Figure {
    name: String,
    /// `None` if it is infinite or has no values.
    pub value: Option<f64>,
    aim: Target,
    /// A run that misses this has failed.
    requirement: Target,
}

impl Figure {
    pub fn new(name: &str, value: impl Into<Option<f64>>, aim: Target) -> Self {
        Self {
            name: name.to_owned(),
            value: value.into(),
            aim,
            requirement: Target::Any,
        }
    }

    pub fn with_requirement(self, requirement: Target) -> Self {
        Self {
            requirement,
            ..self
        }
    }

    fn get_result(&self) -> RunResult {
        match [self.requirement, self.aim].map(|target| target.is_met_by(self.value)) {
            [false, _] => RunResult::Failed,
            [true, false] => RunResult::Missed,
            [true, true] => RunResult::Met,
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
        let emphasis = match self.get_result() {
            RunResult::Met => "",
            RunResult::Missed => "*",
            _ => "**",
        };
        write!(
            formatter,
            "{emphasis}{}={}{emphasis}{}{}",
            self.name,
            format_value(self.value),
            self.requirement.format_limit("must"),
            self.aim.format_limit("aim"),
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunResult {
    Met,
    /// Every requirement holds, but an aim does not.
    Missed,
    /// An update has failed, or a figure misses its requirement.
    Failed,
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
    failed_count: u64,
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
        let find_maximum =
            |get_count: fn(&Second) -> u64| report.seconds.iter().map(get_count).max().unwrap_or(0);
        Self {
            name,
            failed_count: summary.failed_count,
            result: match report.verdict.violation_count {
                0 if has_failures => RunResult::Failed,
                0 => (figures.iter().map(Figure::get_result).max()).unwrap_or(RunResult::Met),
                _ => RunResult::Violated,
            },
            figures,
            remark: (drop_count + error_count > 0).then(|| {
                format!(
                    "[proxy: overload_drop_count={drop_count} connection_error_count={error_count}]"
                )
            }),
            columns: format!(
                " {} | {} | {}; {} | {} | {}; {}; {} | {:.1}; {:.1} | {:.0}% | {:.1}%{} |",
                summary.failed_count,
                report.verdict.violation_count,
                format_value(summary.commit_latency_ms.p50),
                format_value(summary.commit_latency_ms.p99),
                report.term_change_count,
                find_maximum(|second| second.opened_connection_count),
                find_maximum(|second| second.hedged_request_count),
                find_maximum(|second| second.announced_request_count),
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

    /// Returns the result, the figures that have a requirement or miss their aim, and any failed updates.
    pub fn format_summary(&self) -> String {
        let mut summary = format!("{} {:?}", self.name, self.result);
        for figure in &self.figures {
            if !matches!(figure.requirement, Target::Any) || figure.get_result() != RunResult::Met {
                summary += &format!(" {}={}", figure.name, format_value(figure.value));
            }
        }
        if self.failed_count > 0 {
            summary += &format!(" failed={}", self.failed_count);
        }
        summary
    }

    pub fn from_error(name: String, error: &anyhow::Error) -> Self {
        Self {
            name,
            result: RunResult::Error,
            figures: Vec::new(),
            failed_count: 0,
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replay::outcomes::Status;
    use crate::replay::report::tests::{COMMITTED, build_test_report};

    #[test]
    fn fail_run_for_requirement_or_failed_update_but_not_for_aim() {
        for (status, value, expected) in [
            (COMMITTED, Some(1000.0), "run Met p99_ms=1000"),
            (COMMITTED, Some(2000.0), "run Missed p99_ms=2000"),
            (COMMITTED, Some(2001.0), "run Failed p99_ms=2001"),
            (COMMITTED, None, "run Failed p99_ms=none"),
            (
                Status::Failed,
                Some(1000.0),
                "run Failed p99_ms=1000 failed=1",
            ),
        ] {
            let figure = Figure::new("p99_ms", value, Target::AtMost(1000.0))
                .with_requirement(Target::AtMost(2000.0));
            let report = build_test_report(&[(0, 0, status, 1, 1)]);
            let row = Row::new("run".to_owned(), &report, vec![figure], false);
            assert_eq!(row.format_summary(), expected);
        }
    }
}
