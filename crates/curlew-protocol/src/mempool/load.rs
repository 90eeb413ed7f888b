//! Measures how busy a node is with proposed requests.
//!
//! Latency cannot tell overload from a slow proposer. Utilization can: behind a slow proposer a node
//! is idle, however the proposer times its bursts.

use std::time::Duration;

use crate::tuning::{PEAK_REQUEST_RATE, RETRY_TIMEOUT};

/// A request of one update costs 11.
const PEAK_COST_RATE: f64 = 11.0 * PEAK_REQUEST_RATE as f64;
/// Below 1, since the proposer has more work than the other nodes and is saturated first.
const SATURATED_UTILIZATION: f64 = 0.7;

/// Moving averages over about one round trip.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The fraction of time in which proposed requests waited for this node's verification or join.
    pub utilization: f64,
    /// The cost that the whole cluster decides per second.
    pub cost_rate: f64,
}

impl Load {
    pub(super) fn is_saturated(&self) -> bool {
        self.utilization > SATURATED_UTILIZATION
    }

    /// The minimum of each window keeps a slow proposer from throttling the peak load. Returns the
    /// fraction of it that applies: less once the node is saturated or the cluster decides more than
    /// the peak, since neither is throttling, and a smaller window shortens the queue.
    pub(super) fn compute_window_factor(&self) -> f64 {
        let idle_ratio = (1.0 - self.utilization) / (1.0 - SATURATED_UTILIZATION);
        let rate_ratio = PEAK_COST_RATE / self.cost_rate;
        (idle_ratio.max(0.25).min(rate_ratio.clamp(0.5, 1.0))).powi(2)
    }
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    load: Load,
    sampled_at: Duration,
    is_busy: bool,
}

impl LoadMeter {
    pub fn get_load(&self) -> Load {
        self.load
    }

    /// `is_busy` holds from `now` until the next call.
    pub(super) fn record_state(&mut self, is_busy: bool, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        let weight = 1.0 - (-elapsed.div_duration_f64(RETRY_TIMEOUT)).exp();
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        self.load.utilization += weight * (f64::from(was_busy) - self.load.utilization);
        self.load.cost_rate -= weight * self.load.cost_rate;
    }

    pub(super) fn record_decision(&mut self, cost: usize) {
        self.load.cost_rate += cost as f64 / RETRY_TIMEOUT.as_secs_f64();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrink_windows_only_while_saturated() {
        let (mut meter, mut time_ms) = (LoadMeter::default(), 0);
        for (busy_ms, expected_factor) in [(15, 1.0), (29, 0.0625), (0, 1.0)] {
            for _ in 0..990 {
                meter.record_state(time_ms % 30 < busy_ms, Duration::from_millis(time_ms));
                time_ms += 1;
            }
            assert_eq!(meter.get_load().compute_window_factor(), expected_factor);
        }
    }
}
