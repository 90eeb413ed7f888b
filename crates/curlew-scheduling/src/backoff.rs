//! Exponential backoff.

use std::time::Duration;

use rand::{Rng, RngExt};

/// A delay that doubles with each consecutive failure, from `min_delay` up to `max_delay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    failure_count: u32,
}

impl Backoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self {
            min_delay,
            max_delay,
            failure_count: 0,
        }
    }

    /// Returns the delay that follows the next failure.
    pub fn get_delay(&self) -> Duration {
        self.get_delay_after(self.failure_count)
    }

    /// Like [`Self::get_delay`], for a caller that counts the earlier failures itself.
    pub fn get_delay_after(&self, failure_count: u32) -> Duration {
        let factor = 2u32.saturating_pow(failure_count);
        self.min_delay.saturating_mul(factor).min(self.max_delay)
    }

    /// Counts a failure, and returns the delay before the next attempt.
    pub fn record_failure(&mut self) -> Duration {
        let delay = self.get_delay();
        self.failure_count = self.failure_count.saturating_add(1);
        delay
    }

    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }

    pub fn reset(&mut self) {
        self.failure_count = 0;
    }
}

/// Returns 0.5 to 1.5 times `delay`, which spreads the retries of callers that failed together.
pub fn add_jitter(delay: Duration, rng: &mut impl Rng) -> Duration {
    delay.mul_f64(rng.random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_delay_up_to_limit_until_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));
        let delays_s: Vec<_> = (0..100)
            .map(|_| backoff.record_failure().as_secs())
            .collect();
        assert_eq!(delays_s[..3], [1, 2, 4]);
        assert_eq!(delays_s[3..], [5; 97]);
        backoff.reset();
        assert_eq!(backoff.record_failure().as_secs(), 1);
    }

    #[test]
    fn spread_delays_around_mean() {
        let delays_ms: Vec<_> = (0..1000)
            .map(|_| add_jitter(Duration::from_secs(1), &mut rand::rng()).as_millis())
            .collect();
        assert!((500..700).contains(delays_ms.iter().min().unwrap()));
        assert!((1300..=1500).contains(delays_ms.iter().max().unwrap()));
    }
}
