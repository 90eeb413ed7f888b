//! Counts and latencies of a set of requests.

use std::ops::Range;
use std::time::Duration;

use curlew_types::Height;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::outcomes::{Outcome, PROMISED_LATENCY, Status};

/// Recorded for an update that never arrived, and reported as `null`.
pub const INFINITE_LATENCY: Duration = Duration::from_secs(1 << 20);
/// P5 is judged in windows of this length.
pub const WINDOW_S: u32 = 10;

/// Each field is `None` if it is infinite or there are no values.
#[derive(Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// Summarizes latencies, each with its number of updates.
pub fn compute_percentiles(latencies: impl Iterator<Item = (Duration, u64)>) -> Percentiles {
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

/// Returns the requests that were scheduled in `period_s`. `outcomes` is sorted by that time.
pub fn select_period<'a>(outcomes: &'a [Outcome], period_s: &Range<f64>) -> &'a [Outcome] {
    let find_index =
        |time_s| outcomes.partition_point(|outcome| outcome.scheduled_at.as_secs_f64() < time_s);
    &outcomes[find_index(period_s.start)..find_index(period_s.end.max(period_s.start))]
}

/// Returns the number of seconds in which the sorted `outcomes` were scheduled.
pub fn count_trace_seconds(outcomes: &[Outcome]) -> u32 {
    outcomes
        .last()
        .map_or(0, |last| last.scheduled_at.as_secs() as u32 + 1)
}

/// Returns the time from `start_s` to the first receipt after it.
pub fn find_first_commit_ms<'a>(
    outcomes: impl Iterator<Item = &'a Outcome>,
    start_s: f64,
) -> Option<f64> {
    outcomes
        .filter(|outcome| matches!(outcome.status, Status::Committed(_)))
        .map(|outcome| (outcome.finished_at.as_secs_f64() - start_s) * 1e3)
        .filter(|delay_ms| *delay_ms >= 0.0)
        .reduce(f64::min)
}

/// The views that one relay installed, in order. Times count from the start of the trace.
#[derive(Serialize, Deserialize)]
pub struct RelayInstalls {
    pub region: usize,
    pub installs: Vec<(Duration, Height)>,
}

/// Counts of updates, and their latencies.
#[derive(Serialize)]
pub struct Summary {
    pub submitted_count: u64,
    pub committed_count: u64,
    pub failed_count: u64,
    pub unavailable_count: u64,
    pub overloaded_count: u64,
    /// The updates to which P5 applies.
    pub promised_count: u64,
    /// Those of them without a receipt within 2 s, also if they were dropped as `overloaded`.
    pub late_count: u64,
    pub commit_latency_ms: Percentiles,
    pub edge_latency_ms: Percentiles,
    /// From submission to the refusal, for the updates in `unavailable_count`.
    pub unavailable_latency_ms: Percentiles,
}

impl Summary {
    /// With a `region`, commits are those of its clients, and installs those of its relays.
    pub fn new<'a>(
        outcomes: impl Iterator<Item = &'a Outcome> + Clone,
        relays: &[RelayInstalls],
        region: Option<usize>,
    ) -> Self {
        let is_in_region = |other| region.is_none_or(|region| region == other);
        let regional: Vec<_> = outcomes
            .clone()
            .filter(|outcome| is_in_region(outcome.region))
            .collect();
        let count_updates = |matches: fn(&Outcome) -> bool| {
            let selected = regional.iter().filter(|outcome| matches(outcome));
            selected.map(|outcome| outcome.update_count).sum()
        };
        let summarize_latency = |get_latency: fn(&Outcome) -> Option<Duration>| {
            compute_percentiles(
                regional
                    .iter()
                    .filter_map(|outcome| Some((get_latency(outcome)?, outcome.update_count))),
            )
        };
        let relays = relays.iter().filter(|relay| is_in_region(relay.region));
        let edge_latencies = relays.flat_map(|RelayInstalls { installs, .. }| {
            outcomes.clone().filter_map(move |outcome| {
                let Status::Committed(height) = outcome.status else {
                    return None;
                };
                let install =
                    installs.get(installs.partition_point(|(_, installed)| *installed < height));
                let latency = install.map(|(time, _)| time.saturating_sub(outcome.scheduled_at));
                Some((latency.unwrap_or(INFINITE_LATENCY), outcome.update_count))
            })
        });
        Self {
            submitted_count: count_updates(|_| true),
            committed_count: count_updates(|outcome| {
                matches!(outcome.status, Status::Committed(_))
            }),
            failed_count: count_updates(|outcome| outcome.status == Status::Failed),
            unavailable_count: count_updates(|outcome| outcome.status == Status::Unavailable),
            overloaded_count: count_updates(|outcome| outcome.status == Status::Overloaded),
            promised_count: count_updates(|outcome| outcome.is_latency_promised),
            late_count: count_updates(|outcome| {
                outcome.is_latency_promised
                    && outcome
                        .get_commit_latency()
                        .is_none_or(|latency| latency > PROMISED_LATENCY)
            }),
            commit_latency_ms: summarize_latency(|outcome| match outcome.status {
                Status::Failed => Some(INFINITE_LATENCY),
                _ => outcome.get_commit_latency(),
            }),
            edge_latency_ms: compute_percentiles(edge_latencies),
            unavailable_latency_ms: summarize_latency(|outcome| {
                (outcome.status == Status::Unavailable)
                    .then(|| outcome.finished_at - outcome.scheduled_at)
            }),
        }
    }

    pub fn meets_latency_promise(&self) -> bool {
        self.late_count * 100 <= self.promised_count
    }
}
