//! The per-operator rate limits of the cluster file, as enforced by one node.

use std::collections::HashMap;
use std::num::NonZeroU32;

use curlew_types::{MAX_REQUEST_UPDATE_COUNT, OperatorId};
use governor::clock::MonotonicClock;
use governor::middleware::NoOpMiddleware;
use governor::state::{InMemoryState, NotKeyed};
use governor::{Quota, RateLimiter};
use parking_lot::Mutex;

type Limiter =
    RateLimiter<NotKeyed, InMemoryState, MonotonicClock, NoOpMiddleware<std::time::Instant>>;

/// One token bucket for each operator that has submitted a verified request.
#[derive(Default)]
pub(super) struct RateLimits(Mutex<HashMap<OperatorId, Limiter>>);

fn clamp_count(count: u32) -> NonZeroU32 {
    NonZeroU32::new(count).unwrap_or(NonZeroU32::MIN)
}

impl RateLimits {
    /// Takes `update_count` tokens, or returns `false`. A bucket holds one second of updates, and
    /// at least one request of the maximum size.
    pub fn try_admit(
        &self,
        operator: OperatorId,
        max_updates_per_second: u32,
        update_count: usize,
    ) -> bool {
        let mut limiters = self.0.lock();
        let limiter = limiters.entry(operator).or_insert_with(|| {
            let burst = clamp_count(max_updates_per_second.max(MAX_REQUEST_UPDATE_COUNT as u32));
            let quota = Quota::per_second(clamp_count(max_updates_per_second)).allow_burst(burst);
            RateLimiter::direct_with_clock(quota, MonotonicClock)
        });
        matches!(
            limiter.check_n(clamp_count(update_count as u32)),
            Ok(Ok(()))
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_each_operator_separately() {
        let limits = RateLimits::default();
        assert!(limits.try_admit(1, 1, MAX_REQUEST_UPDATE_COUNT));
        assert!(!limits.try_admit(1, 1, 1_000));
        assert!(limits.try_admit(2, 1, 1_000));
        assert!(limits.try_admit(3, u32::MAX, MAX_REQUEST_UPDATE_COUNT));
    }
}
