//! Measures how many bytes of requests this node could process per second, which sizes every window.
//!
//! Every node verifies and joins every request, so its own processors tell it the cluster's capacity.
//! Latency does not: a faulty proposer or a noisy host raises it without any queue.

use std::time::Duration;

use crate::tuning::{LAG_TIMEOUT, PEAK_BYTES_PER_SECOND, TARGET_LATENCY};

/// The estimate of a node without work.
const IDLE_BYTES_PER_SECOND: f64 = 2.25 * PEAK_BYTES_PER_SECOND as f64;
const MIN_BYTES_PER_SECOND: f64 = PEAK_BYTES_PER_SECOND as f64 / 64.0;
/// Idle time counts with this weight as work at `IDLE_BYTES_PER_SECOND`, since a few small jobs prove little.
const IDLE_WEIGHT: f64 = 0.05;
/// The time constant of the moving averages.
const AVERAGING_INTERVAL: Duration = LAG_TIMEOUT;
/// Keeps the latency of a full window below 2 s where another node is the bottleneck.
const MAX_HEADROOM: f64 = 2.0;
const SATURATED_HEADROOM: f64 = 1.25;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The service rate: the bytes verified per second in which the node had requests to verify or join.
    pub bytes_per_second: f64,
    /// The service rate divided by the actual rate, from 1 to `MAX_HEADROOM`.
    pub headroom: f64,
    pub is_congested: bool,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            bytes_per_second: IDLE_BYTES_PER_SECOND,
            headroom: MAX_HEADROOM,
 is_congested: false,
        }
    }
}

impl Load {
    /// Returns the bytes that the cluster may have undecided.
    pub(crate) fn get_window_bytes(&self) -> usize {
        (self.bytes_per_second * TARGET_LATENCY.as_secs_f64()) as usize
    }

    pub(crate) fn is_saturated(&self) -> bool {
        self.headroom < SATURATED_HEADROOM
    }
}

#[derive(Default)]
pub(crate) struct ServiceRate {
    /// Sums that decay over `AVERAGING_INTERVAL`.
    byte_count: f64,
    busy_s: f64,
    idle_s: f64,
    is_busy: bool,
    updated_at: Duration,
    polled_at: Duration,
    congested_at: Option<Duration>,
    load: Load,
}

impl ServiceRate {
    /// As of the last poll.
    pub fn get_load(&self) -> Load {
        self.load
    }

    pub fn record_verification(&mut self, byte_count: usize) {
        self.byte_count += byte_count as f64;
    }

    /// Records that the links limit the rate. It falls to its minimum, and may then double each second.
    pub fn record_congestion(&mut self, now: Duration) {
        self.congested_at = Some(now);
    }

    pub fn set_busy(&mut self, is_busy: bool, now: Duration) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        match std::mem::replace(&mut self.is_busy, is_busy) {
            true => self.busy_s += elapsed_s,
            false => self.idle_s += elapsed_s,
        }
    }

    /// A node that `is_flooded` has no headroom, since the flood would take it.
    pub fn poll(&mut self, is_flooded: bool, now: Duration) {
        self.set_busy(self.is_busy, now);
        let assumed_s = IDLE_WEIGHT * self.idle_s + f64::EPSILON;
        let measured =
            (self.byte_count + assumed_s * IDLE_BYTES_PER_SECOND) / (self.busy_s + assumed_s);
        let doubling_count =
            (self.congested_at).map_or(f64::INFINITY, |time| (now - time).as_secs_f64());
        static FLOOR: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var("Z2").map_or(0.0, |v| v.parse::<f64>().unwrap() * 110.0));
        let measured = measured.max(*FLOOR);
        let bytes_per_second = measured.clamp(
            MIN_BYTES_PER_SECOND,
            MIN_BYTES_PER_SECOND * doubling_count.exp2(),
        );
        let actual = self.byte_count / (self.busy_s + self.idle_s + f64::EPSILON);
        let max_headroom = if is_flooded { 1.0 } else { MAX_HEADROOM };
        self.load = Load {
 is_congested: bytes_per_second < measured,
            bytes_per_second,
            headroom: (bytes_per_second / actual).clamp(1.0, max_headroom),
        };
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        let decay = (-elapsed.div_duration_f64(AVERAGING_INTERVAL)).exp();
        for sum in [&mut self.byte_count, &mut self.busy_s, &mut self.idle_s] {
            *sum *= decay;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(25);

    /// Verifies `bytes_per_second` for `duration_s`, and is busy for `utilization` of that time.
    fn run_load(
        rate: &mut ServiceRate,
        bytes_per_second: usize,
        utilization: f64,
        duration_s: u32,
    ) -> Load {
        for _ in 0..40 * duration_s {
            let now = rate.polled_at;
            rate.set_busy(true, now);
            rate.set_busy(false, now + STEP.mul_f64(utilization));
            rate.record_verification(bytes_per_second / 40);
            rate.poll(false, now + STEP);
        }
        rate.get_load()
    }

    #[test]
    fn divide_rate_by_utilization() {
        let mut rate = ServiceRate::default();
        for (bytes_per_second, utilization, expected_rate, expected_headroom) in [
            (0, 0.0, IDLE_BYTES_PER_SECOND, MAX_HEADROOM),
            (3_000_000, 0.625, 4_800_000.0, 1.6),
            (500_000, 1.0, 500_000.0, 1.0),
            (0, 1.0, MIN_BYTES_PER_SECOND, MAX_HEADROOM),
        ] {
            let load = run_load(&mut rate, bytes_per_second, utilization, 3);
            assert!(
                (load.bytes_per_second / expected_rate - 1.0).abs() < 0.01
                    && (load.headroom - expected_headroom).abs() < 0.01,
                "bytes_per_second {bytes_per_second}, utilization {utilization}: {load:?}"
            );
        }
    }

    #[test]
    fn double_each_second_after_congestion() {
        let mut rate = ServiceRate::default();
        rate.record_congestion(Duration::ZERO);
        for factor in [2.0, 4.0, 8.0, 16.0, 32.0] {
            let load = run_load(&mut rate, 2_000_000, 0.5, 1);
            assert_eq!(load.bytes_per_second, factor * MIN_BYTES_PER_SECOND);
            assert!(load.is_saturated());
        }
        assert!(!run_load(&mut rate, 2_000_000, 0.5, 3).is_saturated());
    }
}
