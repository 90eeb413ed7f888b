//! Exponential backoff with jitter, which spreads the reconnects of a failed node's followers.

use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(3);
/// A backoff is reset only after this long without a failure or a stale view.
pub(super) const STABLE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Backoff {
    failure_count: u32,
}

impl Backoff {
    /// Counts a failure and returns the delay before the next attempt.
    pub fn record_failure(&mut self) -> Duration {
        let delay = INITIAL_DELAY.saturating_mul(2u32.saturating_pow(self.failure_count));
        self.failure_count = self.failure_count.saturating_add(1);
        add_jitter(delay.min(MAX_DELAY))
    }
}

/// Returns 0.5 to 1.5 times `delay`.
pub(super) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(0.5..1.5))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grow_delay_to_limit_with_jitter() {
        let mut backoff = Backoff::default();
        let delays: Vec<_> = (0..100).map(|_| backoff.record_failure()).collect();
        assert!(delays[0] <= INITIAL_DELAY * 3 / 2);
        assert!(
            delays[10..]
                .iter()
                .all(|delay| (MAX_DELAY / 2..=MAX_DELAY * 3 / 2).contains(delay))
        );
        assert!(delays[10..].iter().any(|delay| *delay != delays[10]));
    }
}
