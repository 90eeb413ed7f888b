//! Computes the JSON report from the outcomes, the relay logs and the samples.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_testnet::ProxyCounters;
use curlew_types::{Height, NodeIndex, OperatorId};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::outcomes::{Outcome, ReadOutcome, Status};
use super::sampler::{Sample, set_bytes_per_update};
use super::timeline::Timeline;
use crate::byzantine::Behavior;
use crate::history::{History, Verdict};

/// Recorded for an update that never arrived, and reported as `null`.
const INFINITE_LATENCY: Duration = Duration::from_secs(1 << 20);
/// The limit of P5.
const PROMISED_LATENCY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct ReportOptions {
    /// The JSON report to write.
    #[arg(long)]
    report: PathBuf,
    /// Report these operators' requests separately.
    #[arg(long, value_delimiter = ',')]
    report_operators: Vec<OperatorId>,
}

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

/// Unlike the percentiles, this counts an update that was dropped as `overloaded` as late.
fn check_latency_promise(outcomes: &[Outcome]) -> bool {
    let (mut timely_count, mut late_count) = (0, 0);
    for outcome in outcomes {
        let is_timely = outcome.finished_at - outcome.scheduled_at <= PROMISED_LATENCY;
        match outcome.status {
            Status::Unavailable => {}
            Status::Committed(_) if is_timely => timely_count += outcome.update_count,
            _ => late_count += outcome.update_count,
        }
    }
    timely_count > 0 && timely_count >= 99 * late_count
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
    /// `None` if it is infinite.
    pub worst_region_p99_ms: Option<f64>,
    pub longest_commit_gap_ms: f64,
    pub term_change_count: usize,
    pub node_cpu_cores: f64,
    pub harness_cpu_cores: f64,
    pub max_node_rss_mib: f64,
    /// The mean over nodes and time.
    pub mean_node_rss_mib: f64,
    pub bls_verifications_per_node_s: f64,
    pub ed25519_verifications_per_node_s: f64,
    /// `None` without the proxy.
    pub wide_area_bytes: Option<u64>,
    pub wide_area_bytes_per_update: Option<f64>,
    /// From the start of the empty relays until all have stored the table.
    pub relay_load_s: f64,
    pub submission_lateness_ms: Percentiles,
    pub regions: Vec<Summary>,
    pub intervals: Vec<Interval>,
    pub operators: BTreeMap<OperatorId, Summary>,
    #[serde(flatten)]
    pub details: Details,
    pub samples: Vec<Sample>,
}

/// The parts of the report that need no computation.
#[derive(Serialize)]
pub struct Details {
    pub table_load_s: f64,
    pub compressed_table_bytes: usize,
    pub faults: Vec<Value>,
    pub byzantine: Vec<AttackReport>,
    pub proxy: Option<ProxyCounters>,
}

/// The views that one relay installed, in order. Times count from the start of the trace.
#[derive(Serialize, Deserialize)]
pub struct RelayInstalls {
    pub region: usize,
    pub installs: Vec<(Duration, Height)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Measurements {
    pub region_count: usize,
    pub subscriber_count: usize,
    pub relay_load_s: f64,
    pub outcomes: Vec<Outcome>,
    pub read_outcomes: Vec<ReadOutcome>,
    pub relays: Vec<RelayInstalls>,
    /// Not empty once the trace has been played.
    pub samples: Vec<Sample>,
}

impl Measurements {
    /// Sets the status of each outcome, and adds the replies to isolated clients to `history`.
    pub fn judge_replies(&mut self, timeline: &Timeline, history: &mut History) {
        for outcome in &mut self.outcomes {
            outcome.judge_reply(timeline, history);
        }
        for outcome in self.read_outcomes.drain(..) {
            outcome.judge_reply(timeline, history);
        }
    }

    /// Returns the integral over time of the sum over nodes of a value whose mean is `get_mean`.
    fn integrate_samples(&self, get_mean: fn(&Sample) -> f64) -> f64 {
        let integrate_pair = |pair: &[Sample]| {
            (pair[1].time_s - pair[0].time_s)
                * pair[1].measured_node_count as f64
                * get_mean(&pair[1])
        };
        self.samples.windows(2).map(integrate_pair).sum()
    }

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
                let installs = &relay.installs;
                iter_selected().filter_map(move |outcome| {
                    let Status::Committed(height) = outcome.status else {
                        return None;
                    };
                    let install = installs
                        .get(installs.partition_point(|(_, installed)| *installed < height));
                    Some((
                        install.map_or(INFINITE_LATENCY, |(time, _)| {
                            time.saturating_sub(outcome.scheduled_at)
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
        mut self,
        verdict: Verdict,
        details: Details,
        fault_times_s: &[f64],
        options: &ReportOptions,
    ) -> Report {
        set_bytes_per_update(&mut self.samples, &self.outcomes, self.subscriber_count);
        let last_sample = self
            .samples
            .last()
            .expect("the sampler returns at least one sample");
        let finish_times = self.outcomes.iter().map(|outcome| outcome.finished_at);
        let end_s = (last_sample.time_s).max(finish_times.max().unwrap_or_default().as_secs_f64());
        let mut boundaries_s = [&[0.0], fault_times_s, &[end_s]].concat();
        boundaries_s.dedup();
        let summary = self.summarize(None, &|_| true);
        let regions = self.summarize_regions(&|_| true);
        let node_time_s = self.integrate_samples(|_| 1.0);
        let wide_area_bytes = details.proxy.as_ref().map(|_| last_sample.wide_area_bytes);
        Report {
            worst_region_p99_ms: regions
                .iter()
                .filter(|region| region.committed_count + region.failed_count > 0)
                .try_fold(0.0, |worst: f64, region| {
                    Some(worst.max(region.commit_latency_ms.p99?))
                }),
            meets_latency_promise: check_latency_promise(&self.outcomes),
            longest_commit_gap_ms: self.find_longest_commit_gap().as_secs_f64() * 1e3,
            term_change_count: self
                .samples
                .iter()
                .map(|sample| sample.term)
                .collect::<BTreeSet<_>>()
                .len()
                - 1,
            node_cpu_cores: last_sample.node_cpu_s / last_sample.time_s,
            harness_cpu_cores: last_sample.harness_cpu_s / last_sample.time_s,
            max_node_rss_mib: self
                .samples
                .iter()
                .map(|sample| sample.max_node_rss_mib)
                .fold(0.0, f64::max),
            mean_node_rss_mib: self.integrate_samples(|sample| sample.mean_node_rss_mib)
                / node_time_s,
            bls_verifications_per_node_s: last_sample.bls_verification_count as f64 / node_time_s,
            ed25519_verifications_per_node_s: last_sample.ed25519_verification_count as f64
                / node_time_s,
            wide_area_bytes,
            wide_area_bytes_per_update: wide_area_bytes
                .map(|bytes| bytes as f64 / summary.committed_count as f64),
            relay_load_s: self.relay_load_s,
            submission_lateness_ms: compute_percentiles(
                self.outcomes
                    .iter()
                    .map(|outcome| (outcome.lateness, outcome.update_count)),
            ),
            regions,
            intervals: boundaries_s
                .windows(2)
                .map(|bounds| self.summarize_interval(bounds[0], bounds[1]))
                .collect(),
            operators: options
                .report_operators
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
            samples: self.samples,
        }
    }
}

impl Report {
    /// Writes the report, prints its summary, and returns an error if it has a violation.
    pub fn publish_result(&self, options: &ReportOptions) -> Result<()> {
        std::fs::write(&options.report, serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", options.report.display()))?;
        println!("{}", self.format_summary_line());
        ensure!(
            self.verdict.violation_count == 0,
            "violation_count is {}; the first is {:?}",
            self.verdict.violation_count,
            self.verdict.violations[0]
        );
        Ok(())
    }

    fn format_summary_line(&self) -> String {
        let format_optional =
            |value: Option<f64>| value.map_or("null".to_owned(), |value| format!("{value:.1}"));
        let summary = &self.summary;
        format!(
            "committed={} failed={} unavailable={} overloaded={} violations={} commit_p50_ms={} commit_p99_ms={} worst_region_ms={} edge_ms={} \
             gap_ms={:.0} term_changes={} node_cores={:.2} harness_cores={:.2} mean_rss_mib={:.0} rss_mib={:.0} wide_area_mb={} \
             wide_area_bytes_per_update={} bls_per_node_s={:.1} ed25519_per_node_s={:.1} lateness_ms={}",
            summary.committed_count,
            summary.failed_count,
            summary.unavailable_count,
            summary.overloaded_count,
            self.verdict.violation_count,
            format_optional(summary.commit_latency_ms.p50),
            format_optional(summary.commit_latency_ms.p99),
            format_optional(self.worst_region_p99_ms),
            format_optional(summary.edge_latency_ms.p99),
            self.longest_commit_gap_ms,
            self.term_change_count,
            self.node_cpu_cores,
            self.harness_cpu_cores,
            self.mean_node_rss_mib,
            self.max_node_rss_mib,
            format_optional(self.wide_area_bytes.map(|bytes| bytes as f64 / 1e6)),
            format_optional(self.wide_area_bytes_per_update),
            self.bls_verifications_per_node_s,
            self.ed25519_verifications_per_node_s,
            format_optional(self.submission_lateness_ms.p99),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replay::outcomes::Reply;

    #[test]
    fn count_every_miss_with_quorum_against_latency_promise() {
        let build_outcome = |status, latency_ms, update_count| Outcome {
            scheduled_at: Duration::ZERO,
            finished_at: Duration::from_millis(latency_ms),
            lateness: Duration::ZERO,
            region: 0,
            operator: 0,
            update_count,
            reply: Reply::Unavailable,
            status,
        };
        let committed = Status::Committed(Height::default());
        for (status, latency_ms, update_count, expected) in [
            (committed, 2000, 2, true),
            (committed, 2001, 1, true),
            (committed, 2001, 2, false),
            (Status::Failed, 1, 2, false),
            (Status::Overloaded, 1, 2, false),
            (Status::Unavailable, 3000, 2, true),
        ] {
            let outcomes = [
                build_outcome(committed, 1, 99),
                build_outcome(status, latency_ms, update_count),
            ];
            assert_eq!(
                check_latency_promise(&outcomes),
                expected,
                "{update_count} updates {status:?} after {latency_ms} ms"
            );
        }
        assert!(!check_latency_promise(&[]));
    }
}
