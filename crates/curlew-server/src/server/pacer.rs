//! Bounds the share of a core that updates to subscribers take, and delays a view only for that.

use std::time::Duration;

use tokio::time::Instant;

/// A release costs the server about 50 µs per subscriber, so this interval uses a fifth of a core.
const INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(250);
/// Releases that may follow each other at once after a quiet period.
const BURST_RELEASE_COUNT: u32 = 2;

/// A token bucket of releases.
pub(super) struct Pacer {
    max_interval: Duration,
    full_at: Instant,
}

impl Pacer {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self {
            max_interval,
            full_at: now,
        }
    }

    /// Returns the pause before the next release.
    pub fn record_release(&mut self, subscriber_count: u32, now: Instant) -> Duration {
        let interval = (INTERVAL_PER_SUBSCRIBER * subscriber_count).min(self.max_interval);
        self.full_at = self.full_at.max(now) + interval;
        let pause = (self.full_at - now).saturating_sub(interval * (BURST_RELEASE_COUNT - 1));
        pause.min(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the releases in one second, with a new view every 10 ms.
    fn count_releases(subscriber_count: u32) -> usize {
        let start = Instant::now();
        let mut pacer = Pacer::new(Duration::from_millis(100), start);
        let find_next = |time: &Instant| {
            let pause = pacer.record_release(subscriber_count, *time);
            Some(*time + pause.max(Duration::from_millis(10)))
        };
        std::iter::successors(Some(start), find_next)
            .take_while(|time| *time < start + Duration::from_secs(1))
            .count()
    }

    #[test]
    fn release_every_view_until_subscribers_cost_too_much() {
        assert_eq!([1, 40, 330, 4000].map(count_releases), [100, 100, 14, 11]);
    }
}
