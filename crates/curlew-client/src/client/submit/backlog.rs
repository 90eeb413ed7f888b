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

    /// `sent_cost` is that of all the client's requests in flight.
    pub fn may_send(&self, cost: usize, sent_cost: usize, now: Instant) -> bool {
        sent_cost as f64 <= self.compute_window(now) || self.credit >= MIN_SHARE_DIVISOR * cost
    }

    pub fn record_transmission(&mut self, cost: usize) {
        self.credit = self.credit.saturating_sub(MIN_SHARE_DIVISOR * cost);
    }
}
