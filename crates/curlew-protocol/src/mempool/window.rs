//! Congestion windows that follow acknowledgments.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::tuning::{
    HOLD_INTERVAL, IDLE_INTERVAL, PEAK_BYTES_PER_SECOND, WINDOW_RECOVERY_INTERVAL,
};

/// The sum of the amounts that were added within a scaled `timeout`.
pub(super) struct RecentSum {
    timeout: Duration,
    samples: VecDeque<(Duration, usize)>,
    sum: usize,
}

impl RecentSum {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            samples: VecDeque::new(),
            sum: 0,
        }
    }

    pub fn add_amount(&mut self, amount: usize, now: Duration) {
        self.samples.push_back((now, amount));
        self.sum += amount;
    }

    pub fn remove_expired(&mut self, context: &Context) {
        while let Some((_, amount)) =
            (self.samples).pop_front_if(|(time, _)| context.has_expired(*time, self.timeout))
        {
            self.sum -= amount;
        }
    }

    pub fn get_sum(&self) -> usize {
        self.sum
    }
}

/// Holds the bytes that were acknowledged within a target delay. By Little's law, a full window grows
/// while acknowledgments take less than that time, and shrinks while they take more.
///
/// A minimum lets a burst through. It vanishes after a late acknowledgment, and returns slowly.
pub(super) struct Window {
    acknowledged: RecentSum,
    min_bytes: usize,
    late_at: Option<Duration>,
    /// The fraction of the minimum that has returned.
    recovery: f64,
    reduced: f64,
}

impl Window {
    pub fn new(target_timeout: Duration, min_bytes: usize) -> Self {
        Self {
            acknowledged: RecentSum::new(target_timeout),
            min_bytes,
            late_at: None,
            recovery: 1.0,
            reduced: 1.0,
        }
    }

    /// Never zero, so one item of any size always fits.
    pub fn get_byte_count(&self) -> usize {
        self.acknowledged.get_sum().max(self.get_min_bytes()).max(1)
    }

    /// Returns the part of the minimum that has returned.
    pub fn get_min_bytes(&self) -> usize {
        (self.min_bytes as f64 * self.recovery) as usize
    }

    pub fn get_recovery(&self) -> f64 {
        self.recovery
    }

    pub fn record_acknowledgment(&mut self, byte_count: usize, now: Duration) {
        self.acknowledged.add_amount(byte_count, now);
    }

    pub fn record_late_acknowledgment(&mut self, now: Duration) {
        if crate::knob!("MIMD", 0) > 0.0 {
            if self.late_at.is_none_or(|time| now >= time + Duration::from_millis(crate::knob!("HALF", 250) as u64)) {
                (self.late_at, self.recovery) = (Some(now), (self.recovery / 2.0).max(1.0 / crate::knob!("FLOOR", 64)));
                self.reduced = self.recovery;
            }
            return;
        }
        (self.late_at, self.recovery) = (Some(now), 0.0);
    }

    /// For a delay that no load has caused.
    pub fn forget_late_acknowledgment(&mut self) {
        (self.late_at, self.recovery) = (None, 1.0);
    }

    pub fn update_limits(&mut self, context: &Context, min_bytes: usize) {
        self.acknowledged.remove_expired(context);
        self.min_bytes = min_bytes;
        if let Some(time) = self.late_at {
            let fraction = (context.now - time).div_duration_f64(WINDOW_RECOVERY_INTERVAL);
            self.recovery = fraction.min(1.0).powi(2);
            if crate::knob!("MIMD", 0) > 0.0 {
                self.recovery = (self.reduced * ((context.now - time).as_secs_f64() * 1000.0 / crate::knob!("MIMD", 0)).exp2()).min(1.0);
            }
        }
    }
}

/// The rate at which the cluster has recently decided requests. It stays during an outage.
#[derive(Default)]
pub(super) struct DecidedRate {
    bytes_per_second: f64,
    updated_at: Duration,
}

impl DecidedRate {
    pub fn new(bytes_per_second: usize, now: Duration) -> Self {
        Self {
            bytes_per_second: bytes_per_second as f64,
            updated_at: now,
        }
    }

    pub fn record_adoption(&mut self, byte_count: usize, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = (-elapsed
            .min(IDLE_INTERVAL)
            .div_duration_f64(HOLD_INTERVAL / 2))
        .exp();
        self.bytes_per_second =
            self.bytes_per_second * decay + byte_count as f64 / (HOLD_INTERVAL / 2).as_secs_f64();
    }

    /// Returns the load that minimums are sized for: what the cluster has shown that it can carry,
    /// between a fifth of the peak and the peak.
    pub fn get_bytes_per_second(&self) -> usize {
        if crate::knob!("RATE", 1) == 0.0 { return PEAK_BYTES_PER_SECOND; }
        (self.bytes_per_second as usize).clamp(PEAK_BYTES_PER_SECOND / 5, PEAK_BYTES_PER_SECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::build_context;

    #[test]
    fn follow_acknowledgments_and_restore_minimum_after_late_one() {
        let mut context = build_context(0);
        let mut window = Window::new(Duration::from_millis(500), 1000);
        for (time, acknowledged_bytes, is_late, expected_bytes) in [
            (Duration::ZERO, 600, false, 1000),
            (Duration::from_millis(400), 600, false, 1200),
            (Duration::from_millis(500), 0, true, 600),
            (
                Duration::from_millis(500) + WINDOW_RECOVERY_INTERVAL / 2,
                0,
                false,
                250,
            ),
            (Duration::from_secs(60), 0, false, 1000),
            (Duration::from_secs(61), 0, true, 1),
        ] {
            context.now = time;
            window.record_acknowledgment(acknowledged_bytes, time);
            if is_late {
                window.record_late_acknowledgment(time);
            }
            window.update_limits(&context, 1000);
            assert_eq!(window.get_byte_count(), expected_bytes, "time {time:?}");
        }
    }
}
