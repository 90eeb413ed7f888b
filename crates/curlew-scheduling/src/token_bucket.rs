//! A rate limiter that takes time as an argument.

use std::time::Duration;

/// Admits work while its balance is positive. The balance may become negative, so one item that
/// is larger than `capacity` is delayed and not refused forever.
#[derive(Clone)]
pub struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    balance: f64,
    updated_at: Duration,
}

impl TokenBucket {
    pub fn new(tokens_per_second: usize, capacity: usize) -> Self {
        let capacity = capacity as f64;
        Self {
            tokens_per_second: tokens_per_second as f64,
            capacity,
            balance: capacity,
            updated_at: Duration::ZERO,
        }
    }

    pub fn get_balance(&self, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(self.updated_at);
        (self.capacity).min(self.balance + elapsed.as_secs_f64() * self.tokens_per_second)
    }

    /// Returns the balance minus `token_count`, in seconds of the rate.
    pub fn get_balance_s(&self, token_count: usize, now: Duration) -> f64 {
        (self.get_balance(now) - token_count as f64) / self.tokens_per_second
    }

    /// Returns by how many tokens the balance is below zero.
    pub fn get_missing_token_count(&self, now: Duration) -> u32 {
        -self.get_balance(now) as u32
    }

    pub fn get_refill_duration(&self, token_count: u32) -> Duration {
        Duration::from_secs_f64(f64::from(token_count) / self.tokens_per_second)
    }

    /// Sets the balance that reaches zero after `duration`.
    pub fn exhaust_for(&mut self, duration: Duration, now: Duration) {
        (self.balance, self.updated_at) = (-duration.as_secs_f64() * self.tokens_per_second, now);
    }

    /// Subtracts `token_count` and returns `true`, unless the bucket is exhausted.
    pub fn try_take(&mut self, token_count: usize, now: Duration) -> bool {
        (self.balance, self.updated_at) = (self.get_balance(now), now);
        let is_admitted = self.balance > 0.0;
        if is_admitted {
            self.balance -= token_count as f64;
        }
        is_admitted
    }

    /// Subtracts `token_count` even from an exhausted bucket, for work that is already done.
    pub fn take_tokens(&mut self, token_count: usize, now: Duration) {
        self.try_take(0, now);
        self.balance -= token_count as f64;
    }
}
