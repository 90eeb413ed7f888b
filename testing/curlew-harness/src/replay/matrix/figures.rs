//! Computes the figures that scenarios compare with their targets.
//!
//! A result is `None` if it is infinite or has no values, and then misses its target.

use std::ops::Range;

use curlew_types::{NodeIndex, OperatorId};

use crate::replay::outcomes::Outcome;
use crate::replay::report::Report;
use crate::replay::sampler::Sample;
use crate::replay::summary::{
    INFINITE_LATENCY, Summary, WINDOW_S, compute_percentiles, count_trace_seconds,
    find_first_commit_ms, select_period,
};

/// The best throughput is a mean over this many seconds.
const THROUGHPUT_WINDOW_S: usize = 3;

fn find_worst(values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    values.reduce(|left, right| Some(left?.max(right?)))?
}

pub fn compute_percent(value: Option<f64>, baseline: Option<f64>) -> Option<f64> {
    Some(100.0 * value? / baseline?).filter(|percent| percent.is_finite())
}

impl Report {
    fn iter_promised(&self, period_s: &Range<f64>) -> impl Iterator<Item = &Outcome> + use<'_> {
        select_period(&self.outcomes, period_s)
            .iter()
            .filter(|outcome| outcome.is_latency_promised)
    }

    /// Covers the requests to which P5 applies. Those without a receipt are infinitely slow.
    pub fn compute_p99_ms(
        &self,
        period_s: Range<f64>,
        is_selected: impl Fn(&Outcome) -> bool,
    ) -> Option<f64> {
        let outcomes = self
            .iter_promised(&period_s)
            .filter(|outcome| is_selected(outcome));
        let get_latency = |outcome: &Outcome| {
            (
                outcome.get_commit_latency().unwrap_or(INFINITE_LATENCY),
                outcome.update_count,
            )
        };
        compute_percentiles(outcomes.map(get_latency)).p99
    }

    /// Returns the p99 of each region that has selected requests in `period_s`.
    fn list_region_p99s_ms(
        &self,
        period_s: Range<f64>,
        is_selected: &impl Fn(&Outcome) -> bool,
    ) -> Vec<Option<f64>> {
        let compute_p99_ms = |region| {
            let is_selected = |outcome: &Outcome| outcome.region == region && is_selected(outcome);
            self.iter_promised(&period_s)
                .any(is_selected)
                .then(|| self.compute_p99_ms(period_s.clone(), is_selected))
        };
        (0..self.regions.len()).filter_map(compute_p99_ms).collect()
    }

    pub fn find_worst_region_p99_ms(
        &self,
        period_s: Range<f64>,
        is_selected: impl Fn(&Outcome) -> bool,
    ) -> Option<f64> {
        find_worst(self.list_region_p99s_ms(period_s, &is_selected).into_iter())
    }

    /// Unlike the report's `windows`, these start at every second, so no boundary divides a stall.
    /// They cover the requests from `from_s` on.
    pub fn find_worst_window_p99_ms(
        &self,
        from_s: f64,
        is_selected: impl Fn(&Outcome) -> bool,
    ) -> Option<f64> {
        let starts_s = 0..=count_trace_seconds(&self.outcomes).saturating_sub(WINDOW_S);
        find_worst(starts_s.flat_map(|start_s| {
            self.list_region_p99s_ms(
                from_s.max(start_s.into())..f64::from(start_s + WINDOW_S),
                &is_selected,
            )
        }))
    }

    /// Returns the time from `start_s` until every region has had a receipt.
    pub fn find_first_commit_ms(&self, start_s: f64) -> Option<f64> {
        find_worst((0..self.regions.len()).map(|region| {
            find_first_commit_ms(
                self.outcomes
                    .iter()
                    .filter(|outcome| outcome.region == region),
                start_s,
            )
        }))
    }

    /// Returns the time from the first request of `operator` until all have their receipts.
    pub fn find_completion_s(&self, operator: OperatorId) -> Option<f64> {
        let outcomes = self
            .outcomes
            .iter()
            .filter(|outcome| outcome.operator == operator);
        let start = outcomes.clone().next()?.scheduled_at;
        find_worst(outcomes.map(|outcome| {
            outcome
                .get_commit_latency()
                .map(|_| (outcome.finished_at - start).as_secs_f64())
        }))
    }

    /// Returns the highest `get_latency` of the regions but `excluded_region`.
    pub fn find_worst_other_region(
        &self,
        period_s: Range<f64>,
        excluded_region: usize,
        get_latency: fn(Summary) -> Option<f64>,
    ) -> Option<f64> {
        let outcomes = select_period(&self.outcomes, &period_s);
        let regions = (0..self.regions.len()).filter(|region| *region != excluded_region);
        find_worst(
            regions.map(|region| {
                get_latency(Summary::new(outcomes.iter(), &self.relays, Some(region)))
            }),
        )
    }

    /// Returns the updates per second whose receipts arrived in `period_s`.
    pub fn compute_throughput(&self, period_s: Range<usize>) -> f64 {
        let seconds = self.seconds.iter().take(period_s.end).skip(period_s.start);
        seconds.map(|second| second.receipt_count).sum::<u64>() as f64 / period_s.len() as f64
    }

    pub fn find_best_throughput(&self) -> f64 {
        (0..self.seconds.len())
            .map(|start_s| self.compute_throughput(start_s..start_s + THROUGHPUT_WINDOW_S))
            .fold(0.0, f64::max)
    }

    /// Returns the time of the last sample before the last term change, or 0 without one.
    pub fn find_last_term_change_s(&self) -> f64 {
        let mut pairs = self.samples.windows(2);
        (pairs.rfind(|pair| pair[0].term != pair[1].term)).map_or(0.0, |pair| pair[0].time_s)
    }

    /// Returns when the last request of `period_s` ended.
    pub fn find_last_reply_s(&self, period_s: Range<f64>) -> Option<f64> {
        let outcomes = select_period(&self.outcomes, &period_s).iter();
        Some(
            outcomes
                .map(|outcome| outcome.finished_at)
                .max()?
                .as_secs_f64(),
        )
    }

    pub fn is_faulty(&self, node: NodeIndex) -> bool {
        (self.details.byzantine.iter()).any(|attack| attack.node == node)
    }

    /// Returns the last sample up to `time_s`, or else the first.
    pub fn get_sample(&self, time_s: f64) -> &Sample {
        &self.samples[self
            .samples
            .partition_point(|sample| sample.time_s <= time_s)
            .saturating_sub(1)]
    }

    pub fn find_sample_maximum(
        &self,
        period_s: Range<f64>,
        get_value: fn(&Sample) -> f64,
    ) -> Option<f64> {
        let samples = self
            .samples
            .iter()
            .filter(|sample| period_s.contains(&sample.time_s));
        samples.map(get_value).reduce(f64::max)
    }

    /// Returns the time from `start_s` until `is_recovered` holds for all remaining samples.
    pub fn find_recovery_s(
        &self,
        start_s: f64,
        is_recovered: impl Fn(&Sample) -> bool,
    ) -> Option<f64> {
        let recovered = self
            .samples
            .iter()
            .rev()
            .take_while(|sample| sample.time_s > start_s && is_recovered(sample));
        Some(recovered.last()?.time_s - start_s)
    }
}

#[cfg(test)]
mod tests {
    use crate::replay::outcomes::Status;
    use crate::replay::report::tests::{COMMITTED, build_test_report};

    #[test]
    fn find_stall_across_window_boundary() {
        let mut requests = vec![
            (0, 0, COMMITTED, 1, 100),
            (9, 0, COMMITTED, 2, 1),
            (10, 0, COMMITTED, 2, 1),
            (19, 0, COMMITTED, 1, 100),
            (9, 1, COMMITTED, 1, 10_000),
            (9, 1, Status::Unavailable, 1, 10_000),
        ];
        let report = build_test_report(&requests);
        assert_eq!(
            report.find_worst_region_p99_ms(0.0..10.0, |_| true),
            Some(1.0)
        );
        assert_eq!(report.find_worst_window_p99_ms(0.0, |_| true), Some(2.0));
        assert_eq!(report.find_worst_window_p99_ms(0.0, |_| false), None);
        assert_eq!(
            report.find_first_commit_ms(0.0).map(f64::round),
            Some(9001.0)
        );
        assert_eq!(report.find_first_commit_ms(15.0), None);

        requests.push((19, 1, Status::Failed, 1, 1));
        assert_eq!(
            build_test_report(&requests).find_worst_window_p99_ms(0.0, |_| true),
            None
        );
    }
}
