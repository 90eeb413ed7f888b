//! Limits the rate of releases by the subscriber count, and further while the server's threads wait for
//! processors, which leaves those to the commits (`journal/1300-a-log-of-encoded-deltas.md`).

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

/// The interval grows by this factor times the square of the contention, up to the limit.
const CONTENTION_FACTOR: f64 = 8.0;
const MAX_SLOWDOWN: f64 = 25.0;
/// Threads also wait on an idle machine, for the receivers that they wake. So the interval grows to
/// at most this many times the mean subscriber's wait for a release.
const INTERVAL_PER_MEAN_WAKE_DELAY: u32 = 6;
const SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// Releases that may follow each other at once after a quiet period.
const BURST_RELEASE_COUNT: u32 = 2;

/// The nanoseconds for which threads have run, and have waited in a run queue.
type SchedulerTimes = [u64; 2];

/// The `schedstat` file of each of the server's threads, with its last values.
#[derive(Default)]
pub(super) struct ThreadStatistics(Mutex<Vec<(File, SchedulerTimes)>>);

impl ThreadStatistics {
    pub fn add_current_thread(&self) {
        match File::open("/proc/thread-self/schedstat") {
            Ok(file) => self.0.lock().push((file, [0; 2])),
            Err(error) => tracing::warn!(%error, "cannot read the thread's wait for processors"),
        }
    }

    /// Returns the sums since the last call, and forgets the threads that have ended.
    pub fn take_times(&self) -> SchedulerTimes {
        let mut sums = [0; 2];
        self.0.lock().retain_mut(|(file, previous)| {
            let Some(times) = read_times(file) else {
                return false;
            };
            sums = [0, 1].map(|index| sums[index] + times[index].saturating_sub(previous[index]));
            *previous = times;
            true
        });
        sums
    }
}

fn read_times(file: &File) -> Option<SchedulerTimes> {
    let mut bytes = [0; 64];
    let length = file.read_at(&mut bytes, 0).ok()?;
    let mut fields = str::from_utf8(&bytes[..length]).ok()?.split(' ');
    Some([fields.next()?.parse().ok()?, fields.next()?.parse().ok()?])
}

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
    min_interval_per_subscriber: Duration,
    max_interval: Duration,
    full_at: Instant,
    sample_at: Instant,
    /// Moving sums.
    times: SchedulerTimes,
    /// A moving average.
    wake_delay: Duration,
}

impl Pacer {
    pub fn new(
        min_interval_per_subscriber: Duration,
        max_interval: Duration,
        now: Instant,
    ) -> Self {
        Self {
            min_interval_per_subscriber,
            max_interval,
            full_at: now,
            sample_at: now,
            times: [0; 2],
            wake_delay: Duration::ZERO,
        }
    }

    /// Returns the pause before the next release, which should coincide with the first view that arrives
    /// in that range. `wake_delay` is the mean of the previous release.
    pub fn record_release(
        &mut self,
        subscriber_count: u32,
        wake_delay: Duration,
        take_times: impl FnOnce() -> SchedulerTimes,
        now: Instant,
    ) -> Range<Duration> {
        if now >= self.sample_at {
            let times = take_times();
            self.times = [0, 1].map(|index| self.times[index] * 3 / 4 + times[index]);
            self.sample_at = now + SAMPLING_INTERVAL;
        }
        let [run_ns, wait_ns] = self.times;
        let contention = wait_ns as f64 / run_ns.max(1) as f64;
        let slowdown = (1.0 + CONTENTION_FACTOR * contention.powi(2)).min(MAX_SLOWDOWN);
        self.wake_delay = (self.wake_delay * 7 + wake_delay.min(self.max_interval)) / 8;
        let min_interval = self.min_interval_per_subscriber * subscriber_count;
        let interval = (self.wake_delay * INTERVAL_PER_MEAN_WAKE_DELAY)
            .clamp(min_interval, min_interval.mul_f64(slowdown))
            .min(self.max_interval);
        self.full_at = self.full_at.max(now) + interval;
        let pause = (self.full_at - now).saturating_sub(interval * (BURST_RELEASE_COUNT - 1));
        let pause = pause.min(interval);
        pause..(pause + interval).min(self.max_interval)
    }
}

/// Waits until `period.start`. If `newest` has changed by then, also waits for its next view, at most until
/// `period.end`. At the same rate of releases, subscribers so get each of them without a delay.
pub(super) async fn wait_for_fresh_view<T>(
    newest: &mut watch::Receiver<T>,
    period: Range<Instant>,
) {
    sleep_until(period.start).await;
    if newest.borrow_and_update().has_changed() {
        timeout_at(period.end, newest.changed()).await.ok();
        newest.mark_changed();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn hold_view_of_pause_until_next_view_or_end_of_period() {
        let (now, (sender, mut newest)) = (Instant::now(), watch::channel(()));
        let (short_timeout, long_timeout) = (Duration::from_millis(50), Duration::from_secs(60));
        let long_period = now..now + 2 * long_timeout;

        let wait = wait_for_fresh_view(&mut newest, long_period.clone());
        timeout(long_timeout, wait).await.unwrap();
        assert!(!newest.has_changed().unwrap());

        sender.send_replace(());
        let mut wait = Box::pin(wait_for_fresh_view(&mut newest, long_period));
        timeout(short_timeout, &mut wait).await.unwrap_err();
        sender.send_replace(());
        timeout(long_timeout, wait).await.unwrap();
        assert!(newest.has_changed().unwrap());

        let wait = wait_for_fresh_view(&mut newest, now..now);
        timeout(long_timeout, wait).await.unwrap();
        assert!(newest.has_changed().unwrap());
    }

    #[test]
    fn end_pause_within_one_further_interval_and_max_interval() {
        let (now, max_interval) = (Instant::now(), Duration::from_millis(250));
        let list_pauses_ms = |subscriber_count| {
            let mut pacer = Pacer::new(Duration::from_micros(150), max_interval, now);
            [(); 2].map(|()| {
                let pause = pacer.record_release(subscriber_count, Duration::ZERO, || [0; 2], now);
                pause.start.as_millis()..pause.end.as_millis()
            })
        };
        assert_eq!(list_pauses_ms(334), [0..50, 50..100]);
        assert_eq!(list_pauses_ms(1000), [0..150, 150..250]);
    }

    /// Returns the releases in the tenth second, with a new view every 10 ms.
    fn count_releases((subscriber_count, wait_percent, wake_delay_ms): (u32, u64, u64)) -> usize {
        let start = Instant::now();
        let mut pacer = Pacer::new(Duration::from_micros(40), Duration::from_millis(250), start);
        let find_next = |time: &Instant| {
            let take_times = || [100_000, 1000 * wait_percent];
            let pause = pacer.record_release(
                subscriber_count,
                Duration::from_millis(wake_delay_ms),
                take_times,
                *time,
            );
            Some(*time + pause.start.max(Duration::from_millis(10)))
        };
        std::iter::successors(Some(start), find_next)
            .skip_while(|time| *time < start + Duration::from_secs(9))
            .take_while(|time| *time < start + Duration::from_secs(10))
            .count()
    }

    #[test]
    fn release_every_view_until_subscribers_cost_too_much() {
        let cases = [(1, 0, 0), (250, 100, 1), (500, 0, 50), (2500, 0, 0)];
        assert_eq!(cases.map(count_releases), [100, 100, 50, 10]);
    }

    #[test]
    fn release_less_often_while_many_subscribers_wait_for_processor() {
        // The intervals are 1, 50, 90 and 250 ms.
        let cases = [(1, 900), (50, 900), (250, 100), (400, 300)]
            .map(|(count, percent)| (count, percent, 100));
        assert_eq!(cases.map(count_releases), [100, 20, 11, 4]);
    }

    #[test]
    fn read_run_time_of_thread_until_it_ends() {
        let statistics = ThreadStatistics::default();
        let add_and_run = || {
            statistics.add_current_thread();
            while statistics.take_times()[0] == 0 {
                assert_eq!(statistics.0.lock().len(), 1);
            }
        };
        std::thread::scope(|scope| scope.spawn(add_and_run).join().unwrap());
        while !statistics.0.lock().is_empty() {
            statistics.take_times();
        }
    }
}
