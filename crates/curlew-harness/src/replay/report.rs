//! Computes the JSON report from the outcomes, the relay logs and the samples.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_testnet::ProxyCounters;
use curlew_types::{NodeIndex, OperatorId};
use hdrhistogram::Histogram;
use serde::Serialize;
use serde_json::Value;

use super::readers::RelayLog;
use super::sampler::Sample;
use super::writers::{Outcome, Status};
use crate::byzantine::Behavior;
use crate::history::Verdict;

/// Recorded for an update that never arrived, and reported as `null`.
const INFINITE_LATENCY: Duration = Duration::from_secs(1 << 20);

/// Each field is `None` if it is infinite or there are no values.
#[derive(Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// Summarizes latencies, each with its number of updates.
fn compute_percentiles(latencies: impl Iterator<Item = (Duration, u64)>) -> Percentiles {
    let mut histogram = Histogram::<u64>::new(3).expect("3 significant digits are supported");
    for (latency, count) in latencies {
        histogram
            .record_n(latency.as_micros() as u64, count)
            .expect("the histogram resizes itself");
    }
    let get_quantile_ms = |quantile| {
        let latency_us = histogram.value_at_quantile(quantile);
        (!histogram.is_empty() && Duration::from_micros(latency_us) < INFINITE_LATENCY)
            .then_some(latency_us as f64 / 1e3)
    };
    Percentiles {
        p50: get_quantile_ms(0.5),
        p99: get_quantile_ms(0.99),
        max: get_quantile_ms(1.0),
    }
}

/// Counts of updates, and their latencies.
#[derive(Serialize)]
pub struct Summary {
    pub submitted_count: u64,
    pub committed_count: u64,
    pub failed_count: u64,
    pub unavailable_count: u64,
    pub overloaded_count: u64,
    pub commit_latency_ms: Percentiles,
    pub edge_latency_ms: Percentiles,
    /// From submission to the refusal, for the updates in `unavailable_count`.
    pub unavailable_latency_ms: Percentiles,
}

#[derive(Serialize)]
pub struct Interval {
    start_s: f64,
    end_s: f64,
    /// From `start_s` to the first receipt after it.
    first_commit_ms: Option<f64>,
    #[serde(flatten)]
    summary: Summary,
    regions: Vec<Summary>,
}

#[derive(Serialize)]
pub struct AttackReport {
    pub node: NodeIndex,
    pub behavior: Behavior,
    pub counts: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub summary: Summary,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// P5: 99% of the updates whose clients could reach a quorum committed within 2 s.
    pub meets_latency_promise: bool,
    pub longest_commit_gap_ms: f64,
    pub term_change_count: usize,
    pub node_cpu_cores: f64,
    pub harness_cpu_cores: f64,
    pub max_node_rss_mib: f64,
    pub wide_area_bytes: u64,
    pub submission_lateness_ms: Percentiles,
    pub regions: Vec<Summary>,
    pub intervals: Vec<Interval>,
    pub operators: BTreeMap<OperatorId, Summary>,
    #[serde(flatten)]
    pub details: Details,
}

/// The parts of the report that need no computation.
#[derive(Serialize)]
pub struct Details {
    pub table_load_s: f64,
    /// From the start of the empty relays until all have stored the table.
    pub relay_load_s: f64,
    pub compressed_table_bytes: usize,
    pub faults: Vec<Value>,
    pub byzantine: Vec<AttackReport>,
    pub proxy: ProxyCounters,
    pub samples: Vec<Sample>,
}

pub struct Measurements {
    pub start: Instant,
    pub region_count: usize,
    pub outcomes: Vec<Outcome>,
    pub relays: Vec<Arc<RelayLog>>,
}

impl Measurements {
    /// Summarizes the requests that `filter` selects. With a `region`, commits are those of its
    /// clients, and installs those of its relays.
    fn summarize(&self, region: Option<usize>, filter: &dyn Fn(&Outcome) -> bool) -> Summary {
        let is_in_region = |other| region.is_none_or(|region| region == other);
        let iter_selected = || self.outcomes.iter().filter(|outcome| filter(outcome));
        let iter_regional = || iter_selected().filter(|outcome| is_in_region(outcome.region));
        let count_updates = |matches: fn(Status) -> bool| {
            iter_regional()
                .filter(|outcome| matches(outcome.status))
                .map(|outcome| outcome.update_count)
                .sum()
        };
        let commit_latencies = iter_regional().filter_map(|outcome| match outcome.status {
            Status::Committed(_) => Some((
                outcome.finished_at - outcome.scheduled_at,
                outcome.update_count,
            )),
            Status::Failed => Some((INFINITE_LATENCY, outcome.update_count)),
            Status::Unavailable | Status::Overloaded => None,
        });
        let edge_latencies = self
            .relays
            .iter()
            .filter(|relay| is_in_region(relay.region))
            .flat_map(|relay| {
                let installs = relay.installs.borrow();
                iter_selected().filter_map(move |outcome| {
                    let Status::Committed(height) = outcome.status else {
                        return None;
                    };
                    let install = installs
                        .get(installs.partition_point(|(_, installed)| *installed < height));
                    Some((
                        install.map_or(INFINITE_LATENCY, |(time, _)| {
                            *time - (self.start + outcome.scheduled_at)
                        }),
                        outcome.update_count,
                    ))
                })
            });
        Summary {
            submitted_count: count_updates(|_| true),
            committed_count: count_updates(|status| matches!(status, Status::Committed(_))),
            failed_count: count_updates(|status| status == Status::Failed),
            unavailable_count: count_updates(|status| status == Status::Unavailable),
            overloaded_count: count_updates(|status| status == Status::Overloaded),
            commit_latency_ms: compute_percentiles(commit_latencies),
            edge_latency_ms: compute_percentiles(edge_latencies),
            unavailable_latency_ms: compute_percentiles(
                iter_regional()
                    .filter(|outcome| outcome.status == Status::Unavailable)
                    .map(|outcome| {
                        (
                            outcome.finished_at - outcome.scheduled_at,
                            outcome.update_count,
                        )
                    }),
            ),
        }
    }

    fn summarize_regions(&self, filter: &dyn Fn(&Outcome) -> bool) -> Vec<Summary> {
        (0..self.region_count)
            .map(|region| self.summarize(Some(region), filter))
            .collect()
    }

    /// Returns the longest time in which no client got a receipt although one was waiting for it.
    fn find_longest_commit_gap(&self) -> Duration {
        let mut ended: Vec<&Outcome> = self
            .outcomes
            .iter()
            .filter(|outcome| matches!(outcome.status, Status::Committed(_) | Status::Failed))
            .collect();
        ended.sort_by_key(|outcome| outcome.finished_at);
        let commit_times: Vec<Duration> = ended
            .iter()
            .filter(|outcome| outcome.status != Status::Failed)
            .map(|outcome| outcome.finished_at)
            .collect();
        let (mut longest_gap, mut waiting_since) = (Duration::ZERO, Duration::MAX);
        for outcome in ended.into_iter().rev() {
            waiting_since = waiting_since.min(outcome.scheduled_at);
            let earlier_commits =
                &commit_times[..commit_times.partition_point(|time| *time < outcome.finished_at)];
            longest_gap = longest_gap.max(
                outcome.finished_at
                    - waiting_since.max(earlier_commits.last().copied().unwrap_or_default()),
            );
        }
        longest_gap
    }

    fn summarize_interval(&self, start_s: f64, end_s: f64) -> Interval {
        let filter =
            |outcome: &Outcome| (start_s..end_s).contains(&outcome.scheduled_at.as_secs_f64());
        let first_commit_ms = self
            .outcomes
            .iter()
            .filter(|outcome| matches!(outcome.status, Status::Committed(_)))
            .map(|outcome| (outcome.finished_at.as_secs_f64() - start_s) * 1e3)
            .filter(|delay_ms| *delay_ms >= 0.0)
            .reduce(f64::min);
        Interval {
            start_s,
            end_s,
            first_commit_ms,
            summary: self.summarize(None, &filter),
            regions: self.summarize_regions(&filter),
        }
    }

    pub fn build_report(
        &self,
        verdict: Verdict,
        details: Details,
        fault_times_s: &[f64],
        operators: &[OperatorId],
    ) -> Report {
        let last_sample = details
            .samples
            .last()
            .expect("the sampler returns at least one sample");
        let mut boundaries_s = [&[0.0], fault_times_s, &[last_sample.time_s]].concat();
        boundaries_s.dedup();
        let summary = self.summarize(None, &|_| true);
        Report {
            meets_latency_promise: summary
                .commit_latency_ms
                .p99
                .is_some_and(|p99| p99 <= 2000.0),
            longest_commit_gap_ms: self.find_longest_commit_gap().as_secs_f64() * 1e3,
            term_change_count: details
                .samples
                .iter()
                .map(|sample| sample.term)
                .collect::<BTreeSet<_>>()
                .len()
                - 1,
            node_cpu_cores: last_sample.node_cpu_s / last_sample.time_s,
            harness_cpu_cores: last_sample.harness_cpu_s / last_sample.time_s,
            max_node_rss_mib: details
                .samples
                .iter()
                .map(|sample| sample.max_node_rss_mib)
                .fold(0.0, f64::max),
            wide_area_bytes: last_sample.wide_area_bytes,
            submission_lateness_ms: compute_percentiles(
                self.outcomes
                    .iter()
                    .map(|outcome| (outcome.lateness, outcome.update_count)),
            ),
            regions: self.summarize_regions(&|_| true),
            intervals: boundaries_s
                .windows(2)
                .map(|bounds| self.summarize_interval(bounds[0], bounds[1]))
                .collect(),
            operators: operators
                .iter()
                .map(|&operator| {
                    (
                        operator,
                        self.summarize(None, &|outcome| outcome.operator == operator),
                    )
                })
                .collect(),
            summary,
            verdict,
            details,
        }
    }
}

impl Report {
    pub fn format_summary_line(&self) -> String {
        let format_ms =
            |value: Option<f64>| value.map_or("null".to_owned(), |ms| format!("{ms:.1}"));
        let summary = &self.summary;
        let worst_region_p99 = self
            .regions
            .iter()
            .filter(|region| region.committed_count + region.failed_count > 0)
            .try_fold(0.0, |worst: f64, region| {
                Some(worst.max(region.commit_latency_ms.p99?))
            });
        format!(
            "committed={} failed={} unavailable={} overloaded={} violations={} commit_p50_ms={} commit_p99_ms={} worst_region_ms={} edge_ms={} \
             gap_ms={:.0} term_changes={} node_cores={:.2} harness_cores={:.2} rss_mib={:.0} wide_area_mb={:.1}",
            summary.committed_count,
            summary.failed_count,
            summary.unavailable_count,
            summary.overloaded_count,
            self.verdict.violation_count,
            format_ms(summary.commit_latency_ms.p50),
            format_ms(summary.commit_latency_ms.p99),
            format_ms(worst_region_p99),
            format_ms(summary.edge_latency_ms.p99),
            self.longest_commit_gap_ms,
            self.term_change_count,
            self.node_cpu_cores,
            self.harness_cpu_cores,
            self.max_node_rss_mib,
            self.wide_area_bytes as f64 / 1e6,
        )
    }
}
