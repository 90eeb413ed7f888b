//! Limits a client's backlog to the capacity that the new requests of all clients leave.

use tokio::time::Instant;

use super::timeouts::BACKLOG_LATENCY;

/// Whatever the latency, a backlog gets one part in this many of the committed cost.
const MIN_SHARE_DIVISOR: usize = 8;

pub struct BacklogWindow {
    /// The cost committed within about `BACKLOG_LATENCY` before `updated_at`. By Little's law, this
    /// window grows while requests take less than that time, and shrinks while they take more.
    window: f64,
    updated_at: Instant,
    /// The recently committed cost whose share the backlog has not used.
    credit: usize,
}

impl BacklogWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            window: 0.0,
            updated_at: now,
            credit: 0,
        }
    }

    fn compute_window(&self, now: Instant) -> f64 {
        self.window * (-(now - self.updated_at).div_duration_f64(BACKLOG_LATENCY)).exp()
    }

    pub fn record_commit(&mut self, cost: usize, now: Instant) {
        (self.window, self.updated_at) = (self.compute_window(now) + cost as f64, now);
        self.credit = (self.credit + cost).min(MIN_SHARE_DIVISOR * self.window as usize);
    }

    /// `sent_cost` is that of all the client's requests in flight. Unless a node `is_overloaded`, the
    /// latency may be an attacker's or the distance's, and twice as much does no harm.
    pub fn may_send(
        &self,
        cost: usize,
        sent_cost: usize,
        is_overloaded: bool,
        now: Instant,
    ) -> bool {
        sent_cost as f64 <= self.compute_window(now) * if is_overloaded { 1.0 } else { 2.0 }
            || self.credit >= MIN_SHARE_DIVISOR * cost
    }

    pub fn record_transmission(&mut self, cost: usize) {
        self.credit = self.credit.saturating_sub(MIN_SHARE_DIVISOR * cost);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use super::*;

    /// Returns how much backlog is sent in the third second, beside one new request per millisecond.
    fn count_backlog_requests(latency_ms: u64, is_overloaded: bool) -> usize {
        let start = Instant::now();
        let (mut window, mut sent_times_ms) = (BacklogWindow::new(start), VecDeque::new());
        let mut backlog_count = 0;
        for time_ms in 0..3000 {
            let now = start + Duration::from_millis(time_ms);
            while (sent_times_ms.pop_front_if(|sent_ms| *sent_ms + latency_ms <= time_ms)).is_some()
            {
                window.record_commit(1, now);
            }
            sent_times_ms.push_back(time_ms);
            while window.may_send(1, sent_times_ms.len(), is_overloaded, now) {
                window.record_transmission(1);
                sent_times_ms.push_back(time_ms);
                backlog_count += usize::from(time_ms >= 2000);
            }
        }
        backlog_count
    }

    #[test]
    fn send_backlog_at_minimum_share_unless_latency_is_low() {
        assert!(count_backlog_requests(250, true) > 10_000);
        assert!(count_backlog_requests(500, false) > 1000);
        assert!((125..150).contains(&count_backlog_requests(700, true)));
    }
}
