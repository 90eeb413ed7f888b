//! Computes the JSON report from the outcomes, the relay logs and the samples.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_simulator::byzantine::Behavior;
use curlew_testnet::ProxyCounters;
use curlew_types::{NodeIndex, OperatorId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::cpu::ThreadUsage;
use super::outcomes::{Outcome, ReadOutcome, Reply, Status};
use super::phases::PhaseTable;
use super::sampler::{Sample, set_bytes_per_update};
use super::summary::{
    Percentiles, RelayInstalls, Summary, WINDOW_S, compute_percentiles, count_trace_seconds,
    find_first_commit_ms, select_period,
};
use super::timeline::Timeline;
use crate::history::{History, Verdict};

/// A run in which the host took more of the CPU time is marked.
const MAX_CPU_STEAL_FRACTION: f64 = 0.02;

#[derive(Clone, clap::Args)]
pub struct ReportOptions {
    /// Report these operators' requests separately.
    #[arg(long, value_delimiter = ',')]
    pub report_operators: Vec<OperatorId>,
}

/// The requests that were scheduled in one period.
#[derive(Serialize)]
pub struct Interval {
    start_s: f64,
    end_s: f64,
    /// From `start_s` to the first receipt after it.
    first_commit_ms: Option<f64>,
    /// Whether P5 holds in each of `regions`.
    meets_latency_promise: bool,
    #[serde(flatten)]
    summary: Summary,
    regions: Vec<Summary>,
}

/// The updates that were scheduled in one second, and the term at its end.
#[derive(Serialize)]
pub struct Second {
    start_s: u32,
    submitted_count: u64,
    committed_count: u64,
    /// Updates whose receipts arrived in this second, whenever they were scheduled.
    pub receipt_count: u64,
    commit_latency_ms: Percentiles,
    pub opened_connection_count: u64,
    pub hedged_request_count: u64,
    pub announced_request_count: u64,
    term: u64,
    pub proposer: NodeIndex,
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
    /// P5: 99% of the updates whose clients could reach a quorum committed within 2 s, in each
    /// window and region.
    pub meets_latency_promise: bool,
    pub client_count: usize,
    /// The fraction of the runnable CPU time that the host took.
    pub cpu_steal_fraction: f64,
    pub exceeds_cpu_steal_limit: bool,
    pub cpu_idle_fraction: f64,
    /// `None` if it is infinite.
    pub worst_region_p99_ms: Option<f64>,
    pub longest_commit_gap_ms: f64,
    pub term_change_count: usize,
    pub node_cpu_cores: f64,
    pub harness_cpu_cores: f64,
    /// By thread name.
    pub node_thread_cores: BTreeMap<String, f64>,
    pub harness_thread_cores: BTreeMap<String, f64>,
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
    /// From the last fault action, or the start, until all subscribers stay current. `None` if the
    /// last sample has one that is not.
    pub subscribers_current_after_s: Option<f64>,
    pub submission_lateness_ms: Percentiles,
    pub regions: Vec<Summary>,
    pub intervals: Vec<Interval>,
    pub windows: Vec<Interval>,
    pub seconds: Vec<Second>,
    pub operators: BTreeMap<OperatorId, Summary>,
    #[serde(flatten)]
    pub details: Details,
    pub samples: Vec<Sample>,
    /// Sorted by `scheduled_at`.
    #[serde(skip)]
    pub outcomes: Vec<Outcome>,
    #[serde(skip)]
    pub relays: Vec<RelayInstalls>,
}

/// The parts of the report that need no computation.
#[derive(Default, Serialize)]
pub struct Details {
    pub table_load_s: f64,
    pub compressed_table_bytes: usize,
    /// Of each term since the start of the trace.
    pub proposers: Vec<NodeIndex>,
    pub faults: Vec<Value>,
    pub byzantine: Vec<AttackReport>,
    pub proxy: Option<ProxyCounters>,
    pub phases: Vec<PhaseTable>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Measurements {
    pub region_count: usize,
    pub client_count: usize,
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

    fn summarize_regions(&self, outcomes: &[Outcome]) -> Vec<Summary> {
        (0..self.region_count)
            .map(|region| Summary::new(outcomes.iter(), &self.relays, Some(region)))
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

    fn summarize_interval(&self, period_s: Range<f64>) -> Interval {
        let outcomes = select_period(&self.outcomes, &period_s);
        let regions = self.summarize_regions(outcomes);
        Interval {
            start_s: period_s.start,
            end_s: period_s.end,
            first_commit_ms: find_first_commit_ms(self.outcomes.iter(), period_s.start),
            meets_latency_promise: regions.iter().all(Summary::meets_latency_promise),
            summary: Summary::new(outcomes.iter(), &self.relays, None),
            regions,
        }
    }

    fn summarize_seconds(&self, end_s: f64) -> Vec<Second> {
        let summarize_second = |start_s: u32| {
            let period_s = f64::from(start_s)..f64::from(start_s + 1);
            let summary = Summary::new(select_period(&self.outcomes, &period_s).iter(), &[], None);
            let [previous, sample] = [period_s.start, period_s.end].map(|time_s| {
                let index = (self.samples).partition_point(|sample| sample.time_s < time_s);
                &self.samples[index.min(self.samples.len() - 1)]
            });
            Second {
                start_s,
                submitted_count: summary.submitted_count,
                committed_count: summary.committed_count,
                receipt_count: 0,
                commit_latency_ms: summary.commit_latency_ms,
                opened_connection_count: sample.opened_connection_count
                    - previous.opened_connection_count,
                hedged_request_count: sample.hedged_request_count - previous.hedged_request_count,
                announced_request_count: sample.announced_request_count
                    - previous.announced_request_count,
                term: sample.term,
                proposer: sample.proposer,
            }
        };
        let mut seconds: Vec<_> = (0..=end_s as u32).map(summarize_second).collect();
        for outcome in &self.outcomes {
            if let Reply::Receipt(_) = outcome.reply {
                seconds[outcome.finished_at.as_secs() as usize].receipt_count +=
                    outcome.update_count;
            }
        }
        seconds
    }

    pub fn build_report(
        mut self,
        verdict: Verdict,
        details: Details,
        fault_times_s: &[f64],
        options: &ReportOptions,
    ) -> Report {
        self.outcomes
            .sort_by_cached_key(|outcome| outcome.scheduled_at);
        set_bytes_per_update(&mut self.samples, &self.outcomes, self.subscriber_count);
        let last_sample = self
            .samples
            .last()
            .expect("the sampler returns at least one sample");
        let finish_times = self.outcomes.iter().map(|outcome| outcome.finished_at);
        let end_s = (last_sample.time_s).max(finish_times.max().unwrap_or_default().as_secs_f64());
        let mut boundaries_s = [&[0.0], fault_times_s, &[end_s]].concat();
        boundaries_s.dedup();
        let summary = Summary::new(self.outcomes.iter(), &self.relays, None);
        let regions = self.summarize_regions(&self.outcomes);
        let windows: Vec<_> = (0..count_trace_seconds(&self.outcomes))
            .step_by(WINDOW_S as usize)
            .map(|start_s| {
                self.summarize_interval(f64::from(start_s)..f64::from(start_s + WINDOW_S))
            })
            .collect();
        let (cpu_steal_fraction, cpu_idle_fraction) = last_sample
            .machine
            .compute_fractions(self.samples[0].machine);
        let compute_cores = |threads: &BTreeMap<String, ThreadUsage>| {
            threads
                .iter()
                .map(|(name, usage)| (name.clone(), usage.cpu_s / last_sample.time_s))
                .collect()
        };
        let node_time_s = self.integrate_samples(|_| 1.0);
        let wide_area_bytes = details.proxy.as_ref().map(|_| last_sample.wide_area_bytes);
        Report {
            worst_region_p99_ms: regions
                .iter()
                .filter(|region| region.committed_count + region.failed_count > 0)
                .try_fold(0.0, |worst: f64, region| {
                    Some(worst.max(region.commit_latency_ms.p99?))
                }),
            meets_latency_promise: summary.promised_count > 0
                && windows.iter().all(|window| window.meets_latency_promise),
            client_count: self.client_count,
            cpu_steal_fraction,
            exceeds_cpu_steal_limit: cpu_steal_fraction > MAX_CPU_STEAL_FRACTION,
            cpu_idle_fraction,
            node_thread_cores: compute_cores(&last_sample.node_threads),
            harness_thread_cores: compute_cores(&last_sample.harness_threads),
            windows,
            seconds: self.summarize_seconds(end_s),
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
            subscribers_current_after_s: (self.samples.iter().rev())
                .take_while(|sample| sample.subscribers.current_count == self.subscriber_count)
                .last()
                .map(|sample| (sample.time_s - fault_times_s.last().unwrap_or(&0.0)).max(0.0)),
            submission_lateness_ms: compute_percentiles(
                self.outcomes
                    .iter()
                    .map(|outcome| (outcome.lateness, outcome.update_count)),
            ),
            regions,
            intervals: boundaries_s
                .windows(2)
                .map(|bounds| self.summarize_interval(bounds[0]..bounds[1]))
                .collect(),
            operators: options
                .report_operators
                .iter()
                .map(|&operator| {
                    let outcomes = self
                        .outcomes
                        .iter()
                        .filter(|outcome| outcome.operator == operator);
                    (operator, Summary::new(outcomes, &self.relays, None))
                })
                .collect(),
            summary,
            verdict,
            details,
            samples: self.samples,
            outcomes: self.outcomes,
            relays: self.relays,
        }
    }
}

impl Report {
    pub fn write_json(&self, path: &Path) -> Result<()> {
        let is_report = |text: &str| text.contains("\"violation_count\"");
        curlew_storage::files::check_output_path("--report", path, is_report)?;
        std::fs::write(path, serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns Markdown.
    pub fn format_phase_tables(&self) -> String {
        String::from_iter(self.details.phases.iter().map(|table| format!("{table}\n")))
    }

    /// Writes the report, prints its phases and summary, and returns an error if it has a violation.
    pub fn publish_result(&self, path: &Path) -> Result<()> {
        self.write_json(path)?;
        println!(
            "{}{}",
            self.format_phase_tables(),
            self.format_summary_line()
        );
        ensure!(
            self.verdict.violation_count == 0,
            "violation_count is {}; the first is {:?}",
            self.verdict.violation_count,
            self.verdict.violations[0]
        );
        Ok(())
    }

    pub fn format_summary_line(&self) -> String {
        let format_optional =
            |value: Option<f64>| value.map_or("null".to_owned(), |value| format!("{value:.1}"));
        let summary = &self.summary;
        format!(
            "committed={} failed={} unavailable={} overloaded={} violations={} commit_p50_ms={} commit_p99_ms={} worst_region_ms={} edge_ms={} \
             gap_ms={:.0} term_changes={} node_cores={:.2} harness_cores={:.2} mean_rss_mib={:.0} rss_mib={:.0} wide_area_mb={} \
             wide_area_bytes_per_update={} bls_per_node_s={:.1} ed25519_per_node_s={:.1} lateness_ms={} meets_latency_promise={} \
             cpu_steal_fraction={:.3}{}",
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
            self.meets_latency_promise,
            self.cpu_steal_fraction,
            if self.exceeds_cpu_steal_limit {
                " exceeds_cpu_steal_limit=true"
            } else {
                ""
            },
        )
    }
}

#[cfg(test)]
pub mod tests {
    use curlew_types::Height;

    use super::*;

    pub const COMMITTED: Status = Status::Committed(Height::new(1, 1, 1));

    /// Each request is (scheduled second, region, status, latency in ms, update count).
    pub fn build_test_report(requests: &[(u64, usize, Status, u64, u64)]) -> Report {
        let outcomes = requests.iter().map(
            |&(start_s, region, status, latency_ms, update_count)| Outcome {
                scheduled_at: Duration::from_secs(start_s),
                finished_at: Duration::from_millis(start_s * 1000 + latency_ms),
                region,
                update_count,
                reply: match status {
                    Status::Committed(height) => Reply::Receipt(height),
                    _ => Reply::Unavailable,
                },
                status,
                is_latency_promised: status != Status::Unavailable,
                ..Outcome::default()
            },
        );
        let measurements = Measurements {
            region_count: 2,
            outcomes: outcomes.collect(),
            samples: vec![Sample::default()],
            ..Measurements::default()
        };
        let options = ReportOptions {
            report_operators: Vec::new(),
        };
        measurements.build_report(Verdict::default(), Details::default(), &[], &options)
    }

    #[test]
    fn count_every_miss_with_quorum_against_latency_promise() {
        for (status, latency_ms, update_count, expected) in [
            (COMMITTED, 2000, 2, true),
            (COMMITTED, 2001, 1, true),
            (COMMITTED, 2001, 2, false),
            (Status::Failed, 1, 2, false),
            (Status::Overloaded, 1, 2, false),
            (Status::Unavailable, 3000, 2, true),
        ] {
            let report = build_test_report(&[
                (0, 0, COMMITTED, 1, 99),
                (0, 0, status, latency_ms, update_count),
            ]);
            assert_eq!(
                report.meets_latency_promise, expected,
                "{update_count} updates {status:?} after {latency_ms} ms"
            );
        }
        assert!(!build_test_report(&[]).meets_latency_promise);
    }

    #[test]
    fn measure_time_from_last_fault_until_subscribers_stay_current() {
        for (current_counts, expected) in [
            ([2, 0, 2, 1, 2, 2], Some(2.5)),
            ([2, 2, 2, 2, 2, 2], Some(0.0)),
            ([2, 2, 2, 2, 2, 1], None),
        ] {
            let build_sample = |(second, current_count)| {
                let mut sample = Sample::default();
                (sample.time_s, sample.subscribers.current_count) = (second as f64, current_count);
                sample
            };
            let measurements = Measurements {
                subscriber_count: 2,
                samples: (current_counts.into_iter().enumerate().map(build_sample)).collect(),
                ..Measurements::default()
            };
            let options = ReportOptions {
                report_operators: Vec::new(),
            };
            let (verdict, details) = Default::default();
            let report = measurements.build_report(verdict, details, &[0.5, 1.5], &options);
            assert_eq!(report.subscribers_current_after_s, expected);
        }
    }

    #[test]
    fn judge_latency_promise_in_each_window_and_region() {
        let report = build_test_report(&[
            (12, 1, COMMITTED, 3000, 2),
            (9, 1, COMMITTED, 1500, 1000),
            (10, 0, COMMITTED, 1, 1000),
            (19, 1, COMMITTED, 1, 98),
        ]);
        assert!(report.regions.iter().all(Summary::meets_latency_promise));
        assert!(report.windows[1].summary.meets_latency_promise());
        let windows = report.windows.iter().map(|window| {
            (
                window.start_s,
                window.summary.submitted_count,
                window.meets_latency_promise,
            )
        });
        assert_eq!(
            windows.collect::<Vec<_>>(),
            [(0.0, 1000, true), (10.0, 1100, false)]
        );
        assert!(!report.meets_latency_promise);
        let second = &report.seconds[10];
        assert_eq!((second.submitted_count, second.receipt_count), (1000, 2000));
    }
}
