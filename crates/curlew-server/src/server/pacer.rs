//! Bounds the processor time that updates to subscribers take, and delays a view only for that
//! (`journal/1102-pacing-and-relay-trees.md`).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// A release costs the server about 30 µs per subscriber. So the shorter interval uses most of a
/// core, and the longer one, which applies while the processors are busy, an eighth.
const MIN_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(40);
const MAX_INTERVAL_PER_SUBSCRIBER: Duration = Duration::from_micros(250);
/// The mean subscriber waits for half of a release, so this keeps the threads busy a sixth of the time.
const INTERVAL_PER_MEAN_WAKE_DELAY: u32 = 12;
/// Releases that may follow each other at once after a quiet period.
const BURST_RELEASE_COUNT: u32 = 2;

/// The times from a release until the subscribers that waited for it ran.
#[derive(Default)]
pub(super) struct WakeDelays {
    total_us: AtomicU64,
    count: AtomicU64,
}

impl WakeDelays {
    pub fn record_delay(&self, delay: Duration) {
        (self.total_us).fetch_add(delay.as_micros() as u64, Ordering::Relaxed);
        self.count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn take_mean(&self) -> Duration {
        let [total_us, count] =
            [&self.total_us, &self.count].map(|sum| sum.swap(0, Ordering::Relaxed));
        Duration::from_micros(total_us / count.max(1))
    }
}

/// A token bucket of releases.
pub(super) struct Pacer {
    max_interval: Duration,
    full_at: Instant,
    /// A moving average.
    wake_delay: Duration,
}

impl Pacer {
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self {
            max_interval,
            full_at: now,
            wake_delay: Duration::ZERO,
        }
    }

    /// Returns the pause before the next release. `wake_delay` is the mean of the previous one.
    pub fn record_release(
        &mut self,
        subscriber_count: u32,
        wake_delay: Duration,
        now: Instant,
    ) -> Duration {
        self.wake_delay = (self.wake_delay * 7 + wake_delay.min(self.max_interval)) / 8;
        let interval = (self.wake_delay * INTERVAL_PER_MEAN_WAKE_DELAY)
            .max(MIN_INTERVAL_PER_SUBSCRIBER * subscriber_count)
            .min(MAX_INTERVAL_PER_SUBSCRIBER * subscriber_count)
            .min(self.max_interval);
        self.full_at = self.full_at.max(now) + interval;
        let pause = (self.full_at - now).saturating_sub(interval * (BURST_RELEASE_COUNT - 1));
        pause.min(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the releases in the tenth second, with a new view every 10 ms.
    fn count_releases((subscriber_count, wake_delay_ms): (u32, u64)) -> usize {
        let start = Instant::now();
        let mut pacer = Pacer::new(Duration::from_millis(100), start);
        let find_next = |time: &Instant| {
            let pause = pacer.record_release(
                subscriber_count,
                Duration::from_millis(wake_delay_ms),
                *time,
            );
            Some(*time + pause.max(Duration::from_millis(10)))
        };
        std::iter::successors(Some(start), find_next)
            .skip_while(|time| *time < start + Duration::from_secs(9))
            .take_while(|time| *time < start + Duration::from_secs(10))
            .count()
    }

    #[test]
    fn release_every_view_until_subscribers_cost_too_much() {
        let cases = [(1, 0), (250, 0), (500, 0), (4000, 0)];
        assert_eq!(cases.map(count_releases), [100, 100, 50, 10]);
    }

    #[test]
    fn release_less_often_while_many_subscribers_wait_for_processor() {
        assert_eq!(
            [(1, 50), (200, 50), (400, 50)].map(count_releases),
            [100, 20, 10]
        );
    }
}
