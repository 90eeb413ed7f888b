//! Limits hedges, so that they add little load to a cluster that is only slow.

use std::time::Duration;

use curlew_scheduling::TokenBucket;

/// A timely receipt adds its cost, divided by this. The balance decays within as many seconds, so it
/// holds one second of requests.
const COST_DIVISOR: f64 = 8.0;
/// The first two hedges of three requests.
const MAX_FREE_COPY_COUNT: usize = 12;

pub struct HedgeBudget {
    balance: f64,
    updated_at: Duration,
    /// Two per second, so that the oldest requests find a working node without any balance.
    free_copies: TokenBucket,
    pub free_copy_at: Option<Duration>,
}

impl HedgeBudget {
    pub fn new() -> Self {
        Self {
            balance: 0.0,
            updated_at: Duration::ZERO,
            free_copies: TokenBucket::new(2, MAX_FREE_COPY_COUNT),
            free_copy_at: None,
        }
    }

    fn get_balance(&self, now: Duration) -> f64 {
        self.balance * (-(now - self.updated_at).as_secs_f64() / COST_DIVISOR).exp()
    }

    pub fn record_timely_receipt(&mut self, cost: usize, now: Duration) {
        (self.balance, self.updated_at) = (self.get_balance(now) + cost as f64 / COST_DIVISOR, now);
    }

    pub fn covers(&self, cost: usize, now: Duration) -> bool {
        self.get_balance(now) >= cost as f64
    }

    /// Pays for `copy_count` copies of `cost` each. Returns `false` if it cannot.
    pub fn try_spend(
        &mut self,
        copy_count: usize,
        cost: usize,
        may_be_free: bool,
        now: Duration,
    ) -> bool {
        let balance = self.get_balance(now) - (copy_count * cost) as f64;
        if balance >= 0.0 {
            (self.balance, self.updated_at) = (balance, now);
        } else if may_be_free && self.free_copies.try_take(copy_count, now) {
            self.free_copy_at = Some(now);
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allow_one_second_of_requests_and_then_two_copies_per_second() {
        let (mut budget, now) = (HedgeBudget::new(), Duration::from_secs(60));
        (0..6000).for_each(|step| budget.record_timely_receipt(11, now * step / 6000));
        let mut count_hedges = |may_be_free, now| {
            (0..)
                .take_while(|_| budget.try_spend(1, 11, may_be_free, now))
                .count()
        };
        assert_eq!(count_hedges(false, now), 99);
        assert_eq!(count_hedges(true, now), 12);
        assert_eq!(count_hedges(true, now + Duration::from_secs(2)), 4);
    }
}
