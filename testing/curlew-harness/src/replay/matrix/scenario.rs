//! One scenario: a workload, its faults, and its figures with their targets.

use std::ops::Range;
use std::rc::Rc;

use super::figures::compute_percent;
use super::table::{Figure, Target};
use crate::replay::ReplaySettings;
use crate::replay::actions::{Action, ScheduledAction};
use crate::replay::outcomes::Outcome;
use crate::replay::report::Report;
use crate::workload::WorkloadSpec;

/// The clients have opened their connections by the start of this period, and no scenario that
/// compares with it has a fault before its end.
pub const HEALTHY_PERIOD_S: Range<f64> = 2.0..4.0;

/// The end of the trace.
pub const END_S: f64 = f64::INFINITY;
/// P5.
pub const PROMISED_P99_MS: Target = Target::AtMost(2000.0);
/// The p99 of a cluster that has recovered, in percent of its p99 before the fault.
pub const HEALTHY_P99_PERCENT: Target = Target::AtMost(120.0);
/// The time that a cluster has for its recovery, once a fault beyond its limits has ended.
pub const RECOVERY_S: f64 = 5.0;

type FigureBuilder = Rc<dyn Fn(&Report) -> Option<Figure>>;

#[derive(Clone)]
pub struct Scenario {
    pub name: String,
    pub group: &'static str,
    pub workload: WorkloadSpec,
    pub settings: ReplaySettings,
    pub seed: u64,
    pub actions: Vec<ScheduledAction>,
    /// Whether the load exceeds the capacity on purpose.
    pub allows_failures: bool,
    /// Whether it uses the first figure of the closest earlier scenario that does not set this.
    pub needs_baseline: bool,
    figures: Vec<FigureBuilder>,
}

impl Scenario {
    pub fn new(workload: WorkloadSpec, settings: ReplaySettings, seed: u64) -> Self {
        Self {
            name: String::new(),
            group: "",
            workload,
            settings,
            seed,
            actions: Vec::new(),
            allows_failures: false,
            needs_baseline: false,
            figures: Vec::new(),
        }
    }

    /// Returns a copy whose trace lasts at least `duration_s`.
    pub fn build_variant(&self, name: &str, duration_s: u32) -> Self {
        let mut variant = Self {
            name: name.to_owned(),
            ..self.clone()
        };
        variant.workload.duration_s = self.workload.duration_s.max(Some(duration_s));
        variant
    }

    pub fn with_changes(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    pub fn with_action(mut self, at_s: impl Into<f64>, action: impl Into<Action>) -> Self {
        self.actions.push(ScheduledAction {
            at_s: at_s.into(),
            applied_s: None,
            seed: self.seed,
            action: action.into(),
        });
        self
    }

    pub fn with_figure_builder<T: Into<Option<Figure>>>(
        mut self,
        build_figure: impl Fn(&Report) -> T + 'static,
    ) -> Self {
        self.figures
            .push(Rc::new(move |report| build_figure(report).into()));
        self
    }

    pub fn with_figure<T: Into<Option<f64>>>(
        self,
        name: &str,
        target: Target,
        measure: impl Fn(&Report) -> T + 'static,
    ) -> Self {
        let name = name.to_owned();
        self.with_figure_builder(move |report| Figure::new(&name, measure(report), target))
    }

    /// Sets the requirement of the last figure.
    pub fn with_requirement(mut self, requirement: Target) -> Self {
        let build_figure = self
            .figures
            .pop()
            .expect("a figure precedes its requirement");
        self.with_figure_builder(move |report| {
            Some(build_figure(report)?.with_requirement(requirement))
        })
    }

    /// P5 must hold in every window, and `aim_ms` should.
    pub fn with_window_limit(self, aim_ms: u32) -> Self {
        self.with_figure("window_p99_ms", Target::AtMost(aim_ms.into()), |report| {
            report.find_worst_window_p99_ms(0.0, |_| true)
        })
        .with_requirement(PROMISED_P99_MS)
    }

    /// The quorum returns at `start_s`. Even a run that then breaks P5 must keep it after `RECOVERY_S`.
    pub fn with_promise_after_recovery(self, start_s: f64) -> Self {
        self.with_figure("recovered_p99_ms", Target::Any, move |report| {
            report.find_worst_window_p99_ms(start_s + RECOVERY_S, |_| true)
        })
        .with_requirement(PROMISED_P99_MS)
    }

    pub fn with_gap_limit(self, limit_ms: u32) -> Self {
        self.with_figure("commit_gap_ms", Target::AtMost(limit_ms.into()), |report| {
            report.longest_commit_gap_ms
        })
    }

    /// The p99 of the selected requests from `find_start_s` must be within 20% of the healthy one.
    pub fn with_healthy_p99_from(
        self,
        find_start_s: impl Fn(&Report) -> Option<f64> + 'static,
        is_selected: fn(&Outcome) -> bool,
    ) -> Self {
        let compute_healthy_ms =
            |report: &Report| report.compute_p99_ms(HEALTHY_PERIOD_S, |_| true);
        self.with_figure("healthy_p99_ms", Target::Any, compute_healthy_ms)
            .with_figure("later_p99_percent", HEALTHY_P99_PERCENT, move |report| {
                compute_percent(
                    report.compute_p99_ms(find_start_s(report)?..f64::INFINITY, is_selected),
                    compute_healthy_ms(report),
                )
            })
    }

    /// The quorum returns at `start_s`. Latency must be healthy 2 s after the first commit.
    pub fn with_recovery_limit(self, start_s: f64, limit_ms: u32) -> Self {
        self.with_figure(
            "first_commit_ms",
            Target::AtMost(limit_ms.into()),
            move |report| report.find_first_commit_ms(start_s),
        )
        .with_healthy_p99_from(
            move |report| Some(start_s + report.find_first_commit_ms(start_s)? / 1e3 + 2.0),
            |_| true,
        )
        .with_window_limit(2000)
        .with_promise_after_recovery(start_s)
    }

    pub fn compute_figures(&self, report: &Report) -> Vec<Figure> {
        self.figures
            .iter()
            .filter_map(|build_figure| build_figure(report))
            .collect()
    }
}
