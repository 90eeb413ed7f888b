//! Bounds the requests of a [`super::BatchWriter`] that are in flight, and gives each its deadline.

use std::time::Duration;

use curlew_types::DELTA;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// A request of this many updates is a bulk request. A smaller one does not wait for those.
const MIN_BULK_UPDATE_COUNT: usize = 320;
/// Most small requests in flight.
const MAX_SMALL_REQUEST_COUNT: usize = 256;
/// Most updates of bulk requests in flight.
const MAX_BULK_UPDATE_COUNT: usize = 100_000;
/// Bulk requests in flight also have at most the updates that the rate limit allows in this time.
const RATE_LIMIT_PERIOD_S: usize = 2;
/// Each update in flight extends a timeout by this much.
const UPDATE_DELAY: Duration = DELTA.checked_div(1000).unwrap();

pub struct BatchWindow {
    timeout: Duration,
    small_permits: Semaphore,
    bulk_permits: Semaphore,
    bulk_permit_count: usize,
    /// When a request last got a receipt or a refusal.
    progressed_at: Mutex<Instant>,
    /// The same for a bulk request.
    bulk_progressed_at: Mutex<Option<Instant>>,
}

impl BatchWindow {
    pub fn new(timeout: Duration, max_updates_per_second: usize) -> Self {
        let bulk_permit_count =
            (max_updates_per_second * RATE_LIMIT_PERIOD_S).clamp(1, MAX_BULK_UPDATE_COUNT);
        Self {
            timeout,
            small_permits: Semaphore::new(MAX_SMALL_REQUEST_COUNT),
            bulk_permits: Semaphore::new(bulk_permit_count),
            bulk_permit_count,
            progressed_at: Mutex::new(Instant::now()),
            bulk_progressed_at: Mutex::default(),
        }
    }

    /// Time in a queue counts only while no request gets a result, or a long queue would always fail.
    pub fn compute_deadline(&self, issued_at: Instant) -> Instant {
        issued_at.max(*self.progressed_at.lock()) + self.timeout
    }

    /// Waits behind the earlier requests of the same size class. Also returns the request's deadline.
    pub async fn acquire_permit(
        &self,
        update_count: usize,
        issued_at: Instant,
    ) -> (SemaphorePermit<'_>, Instant) {
        let (permit, concurrent_count) = if update_count < MIN_BULK_UPDATE_COUNT {
            (self.small_permits.acquire().await, 0)
        } else {
            let permit_count = update_count.min(self.bulk_permit_count);
            let permit = self.bulk_permits.acquire_many(permit_count as u32).await;
            let used_count = self.bulk_permit_count - self.bulk_permits.available_permits();
            (permit, used_count)
        };
        let size_delay = UPDATE_DELAY * update_count.max(concurrent_count) as u32;
        (
            permit.expect("the semaphores are never closed"),
            self.compute_deadline(issued_at) + size_delay,
        )
    }

    /// The nodes pace bulk requests by refusing them, so none fails while others get results.
    pub fn extend_deadline(&self, deadline: Instant, update_count: usize) -> Instant {
        let timeout = self.timeout + UPDATE_DELAY * update_count as u32;
        (self.bulk_progressed_at.lock())
            .filter(|_| update_count >= MIN_BULK_UPDATE_COUNT)
            .map_or(deadline, |time| deadline.max(time + timeout))
    }

    pub fn record_progress(&self, update_count: usize) {
        let now = Instant::now();
        *self.progressed_at.lock() = now;
        if update_count >= MIN_BULK_UPDATE_COUNT {
            *self.bulk_progressed_at.lock() = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    #[tokio::test]
    async fn pass_small_request_while_bulk_requests_fill_window() {
        let (window, issued_at) = (BatchWindow::new(TIMEOUT, 10_000), Instant::now());
        let acquire_permit = |count| window.acquire_permit(count, issued_at).now_or_never();
        let bulk = [10_000; 3].map(acquire_permit);
        let deadlines = bulk
            .each_ref()
            .map(|item| Some(item.as_ref()?.1 - issued_at));
        let second = Duration::from_secs(1);
        let expected = [Some(TIMEOUT + second), Some(TIMEOUT + 2 * second), None];
        assert_eq!(deadlines, expected);
        let (_permit, deadline) = acquire_permit(1).unwrap();
        assert_eq!(deadline, issued_at + TIMEOUT + UPDATE_DELAY);
    }

    #[tokio::test]
    async fn admit_request_above_rate_limit_alone() {
        let (window, issued_at) = (BatchWindow::new(TIMEOUT, 10), Instant::now());
        let permits = [5000; 2].map(|count| window.acquire_permit(count, issued_at).now_or_never());
        assert!(matches!(permits, [Some(_), None]));
    }

    #[test]
    fn count_queueing_time_only_since_last_result() {
        let window = BatchWindow::new(TIMEOUT, 10);
        let issued_at = Instant::now();
        assert_eq!(window.compute_deadline(issued_at), issued_at + TIMEOUT);
        std::thread::sleep(Duration::from_millis(1));
        let answered_at = Instant::now();
        window.record_progress(1);
        assert!(window.compute_deadline(issued_at) >= answered_at + TIMEOUT);
    }

    #[test]
    fn extend_deadline_of_bulk_request_only_after_result_of_another() {
        let (window, deadline) = (BatchWindow::new(TIMEOUT, 10), Instant::now());
        window.record_progress(1);
        assert_eq!(window.extend_deadline(deadline, 10_000), deadline);
        window.record_progress(10_000);
        assert!(window.extend_deadline(deadline, 10_000) > deadline + TIMEOUT);
        assert_eq!(window.extend_deadline(deadline, 1), deadline);
    }
}
