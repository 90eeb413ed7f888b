//! Estimates whether the cluster is overloaded, which sets the minimum of each window.
//!
//! Latency cannot tell overload from a slow proposer, behind which a node is idle. High utilization
//! shows overload, but low utilization does not exclude it: the node may verify on several cores, or
//! the links may be too slow. The proposed cost shows the first case, and failed terms with congestion the second.

use std::collections::VecDeque;
use std::time::Duration;

use crate::tuning::{
    BACKOFF_INTERVAL, DELTA, FAILED_TERMS_PER_DOUBLING, FORWARD_TIMEOUT, HOLD_INTERVAL,
    PEAK_REQUEST_RATE, RETRY_TIMEOUT, TARGET_LATENCY,
};

/// A request of one update costs 11.
const PEAK_COST_RATE: f64 = 11.0 * PEAK_REQUEST_RATE as f64;
/// Below 1, since the proposer has more work than the other nodes and is saturated first.
const SATURATED_UTILIZATION: f64 = 0.7;

/// The ingress windows together admit at least this much of the peak load.
const ADMITTED_PEAK_DURATION: Duration = DELTA.saturating_mul(18);

/// Moving averages over about one round trip.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The fraction of time in which proposed requests waited for this node's verification or join.
    pub utilization: f64,
    /// The cost that the whole cluster decides per second.
    pub cost_rate: f64,
    /// Several recent terms have ended while this node was saturated or had a congested link.
    pub is_backing_off: bool,
}

impl Load {
    /// Returns the sum of the ingress windows' minimums, which keep a slow proposer from throttling the
    /// peak load. It falls to a sixteenth on signs of overload, where a smaller window shortens the queue.
    pub(super) fn compute_min_cluster_window(&self) -> f64 {
        let idle_ratio = (1.0 - self.utilization) / (1.0 - SATURATED_UTILIZATION);
        let rate_ratio = (PEAK_COST_RATE / self.cost_rate).clamp(0.5, 1.0);
        let full_window = PEAK_COST_RATE * ADMITTED_PEAK_DURATION.as_secs_f64();
        let factor = if self.is_backing_off {
            0.0
        } else {
            idle_ratio.min(rate_ratio).powi(2)
        };
        full_window * factor.max(1.0 / 16.0)
    }
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    /// The averages, and their slowly falling maximums.
    utilization: f64,
    max_utilization: f64,
    cost_rate: f64,
    max_cost_rate: f64,
    /// The time and cost of the proposals built within `FORWARD_TIMEOUT`, and their sum.
    proposals: VecDeque<(Duration, usize)>,
    proposed_cost: usize,
    sampled_at: Duration,
    is_busy: bool,
    /// The ends of the last terms that showed overload, the oldest first.
    failure_times: [Option<Duration>; FAILED_TERMS_PER_DOUBLING as usize],
    backoff_end: Duration,
    congestion_end: Duration,
}

impl LoadMeter {
    pub fn get_load(&self) -> Load {
        Load {
            utilization: self.utilization,
            cost_rate: self.cost_rate,
            is_backing_off: self.sampled_at < self.backoff_end,
        }
    }

    /// Whether this node is busy, or gets more than the peak load. That stays true for a moment, until
    /// the requests that it has delayed are decided.
    pub fn is_saturated(&self) -> bool {
        self.max_utilization > SATURATED_UTILIZATION
            || self.proposed_cost as f64 > 1.1 * PEAK_COST_RATE * FORWARD_TIMEOUT.as_secs_f64()
    }

    /// A proposer with a backlog fills its window at least once per `FORWARD_TIMEOUT`.
    pub(super) fn is_proposer_idle(&self) -> bool {
        (self.proposed_cost as f64) < 0.75 * self.compute_lowest_proposer_window()
    }

    fn compute_lowest_proposer_window(&self) -> f64 {
        let is_reduced = self.sampled_at < self.backoff_end.max(self.congestion_end);
        PEAK_COST_RATE * RETRY_TIMEOUT.as_secs_f64() / if is_reduced { 4.0 } else { 1.0 }
    }

    /// Returns the minimum of the proposer's window. Voters keep what it proposes until that is
    /// decided, so it must not far exceed what the cluster has shown that it can carry.
    pub(super) fn compute_min_proposer_window(&self) -> usize {
        let is_congested = self.sampled_at < self.congestion_end;
        let cost_rate = if is_congested {
            0.0
        } else {
            self.max_cost_rate.min(PEAK_COST_RATE)
        };
        (cost_rate * TARGET_LATENCY.as_secs_f64()).max(self.compute_lowest_proposer_window())
            as usize
    }

    /// `is_busy` holds from `now` until the next call.
    pub(super) fn record_state(&mut self, is_busy: bool, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let [weight, max_weight] = [RETRY_TIMEOUT, HOLD_INTERVAL]
            .map(|interval| (-elapsed.div_duration_f64(interval)).exp());
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        self.utilization = weight * self.utilization + (1.0 - weight) * f64::from(was_busy);
        self.cost_rate *= weight;
        self.max_utilization = self.utilization.max(max_weight * self.max_utilization);
        self.max_cost_rate = self.cost_rate.max(max_weight * self.max_cost_rate);
        while let Some((_, cost)) =
            (self.proposals).pop_front_if(|(time, _)| now >= *time + FORWARD_TIMEOUT)
        {
            self.proposed_cost -= cost;
        }
    }

    pub(super) fn record_proposal(&mut self, cost: usize, now: Duration) {
        self.proposals.push_back((now, cost));
        self.proposed_cost += cost;
    }

    pub(super) fn record_decision(&mut self, cost: usize) {
        self.cost_rate += cost as f64 / RETRY_TIMEOUT.as_secs_f64();
    }

    /// Records that the links cannot carry this node's proposals.
    pub fn record_congestion(&mut self, now: Duration) {
        self.congestion_end = now + HOLD_INTERVAL;
    }

    /// A term that leaves this node and its links idle is no sign of overload.
    pub(super) fn record_term_change(&mut self, has_congested_link: bool, now: Duration) {
        if !self.is_saturated() && !has_congested_link {
            return;
        }
        self.failure_times[0] = Some(now);
        self.failure_times.rotate_left(1);
        if self.failure_times[0].is_some_and(|time| now < time + 2 * BACKOFF_INTERVAL) {
            self.backoff_end = now + BACKOFF_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn judge_proposer_by_its_proposals_of_last_half_second() {
        let mut meter = LoadMeter::default();
        for (time_ms, request_count, expected_idle, expected_saturated) in [
            (0, 1000, true, false),
            (100, 4000, false, false),
            (400, 7000, false, true),
            (600, 0, false, false),
            (900, 0, true, false),
        ] {
            let now = Duration::from_millis(time_ms);
            meter.record_proposal(11 * request_count, now);
            meter.record_state(false, now);
            assert_eq!(meter.is_proposer_idle(), expected_idle, "time_ms {time_ms}");
            assert_eq!(
                meter.is_saturated(),
                expected_saturated,
                "time_ms {time_ms}"
            );
        }
    }

    #[test]
    fn shrink_windows_only_while_cluster_decides_more_than_peak() {
        let (mut meter, mut time_ms) = (LoadMeter::default(), 0);
        for (cost_per_ms, expected_window) in [(220, 396_000), (900, 99_000), (0, 396_000)] {
            for _ in 0..1_000 {
                time_ms += 1;
                meter.record_decision(cost_per_ms);
                meter.record_state(false, Duration::from_millis(time_ms));
            }
            let window = meter.get_load().compute_min_cluster_window();
            assert_eq!(window as usize, expected_window);
        }
    }

    #[test]
    fn shrink_windows_only_while_saturated() {
        let (mut meter, mut time_ms) = (LoadMeter::default(), 0);
        for (busy_ms, expected_window) in [(15, 396_000), (29, 24_750), (0, 396_000)] {
            for _ in 0..990 {
                meter.record_state(time_ms % 30 < busy_ms, Duration::from_millis(time_ms));
                time_ms += 1;
            }
            assert_eq!(
                meter.get_load().compute_min_cluster_window() as usize,
                expected_window
            );
        }
    }

    #[test]
    fn back_off_for_15_s_after_third_saturated_term_within_30_s() {
        let mut meter = LoadMeter::default();
        for (time_s, has_new_term, is_saturated, expected) in [
            (1, true, true, false),
            (2, true, true, false),
            (3, true, false, false),
            (40, true, true, false),
            (41, true, true, false),
            (42, true, true, true),
            (56, false, false, true),
            (57, false, false, false),
        ] {
            let now = Duration::from_secs(time_s);
            meter.record_proposal(usize::from(is_saturated) * PEAK_COST_RATE as usize, now);
            meter.record_state(false, now);
            if has_new_term {
                meter.record_term_change(false, now);
            }
            assert_eq!(meter.get_load().is_backing_off, expected, "time_s {time_s}");
        }
    }
}
