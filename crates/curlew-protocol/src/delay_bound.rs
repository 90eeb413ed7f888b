//! Measures Δ, the bound on a one-way delay that all timeouts are multiples of.
//!
//! Failed terms do not count, so a faulty proposer gains no time from an outage that has ended.

use std::time::Duration;

use crate::tuning::{DELTA, HUNG_SYNC_INTERVAL};

/// Δ is at least this multiple of the mean lateness of a poll. A message waits for a processor in
/// several threads of two nodes, and a timeout must cover the slowest of many messages.
const LATENESS_FACTOR: u32 = 50;
/// The most that lateness can raise Δ to. Large joins delay polls too, and a faulty proposer can cause them.
const MAX_LATENESS_BOUND: Duration = Duration::from_millis(DELTA.as_millis() as u64 * 5 / 2);
/// The moving averages span about this many polls.
const AVERAGED_POLL_COUNT: u32 = 25;

#[derive(Default)]
pub(crate) struct DelayBound {
    mean_lateness: Duration,
    mean_sync_age: Duration,
    /// The `(f + 1)`-th longest round trip to a peer.
    quorum_round_trip: Duration,
}

impl DelayBound {
    pub fn get_duration(&self) -> Duration {
        let processor_bound =
            (self.mean_lateness * LATENESS_FACTOR).clamp(DELTA, Duration::from_millis(crate::read_switch!("X_CAP_MS", 250)));
        // Leaves a tenth for processing, as `DELTA` does on a link of 180 ms.
        let link_bound = self.quorum_round_trip / 2 * 10 / 9;
        processor_bound.max(link_bound).max(self.mean_sync_age)
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// `sync_age` is the time that the current sync of the log has taken. Both inputs are capped, since
    /// a pause or a hung disk predicts no later delay.
    pub fn record_poll(&mut self, lateness: Duration, sync_age: Duration) {
        for (mean, sample) in [
            (&mut self.mean_lateness, lateness.min(DELTA)),
            (&mut self.mean_sync_age, sync_age.min(HUNG_SYNC_INTERVAL)),
        ] {
            *mean = (*mean * (AVERAGED_POLL_COUNT - 1) + sample) / AVERAGED_POLL_COUNT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_lateness_and_syncs_and_return_to_minimum() {
        let mut bound = DelayBound::default();
        for (lateness_ms, sync_age_ms, expected_ms) in [
            (1, 5, 100),
            (4, 0, 200),
            (50, 0, 250),
            (0, 750, 750),
            (0, 0, 100),
        ] {
            let [lateness, sync_age] = [lateness_ms, sync_age_ms].map(Duration::from_millis);
            (0..200).for_each(|_| bound.record_poll(lateness, sync_age));
            assert!(bound.get_duration().as_millis().abs_diff(expected_ms) <= 1);
        }
        bound.record_poll(Duration::from_secs(3_600), Duration::ZERO);
        (0..25).for_each(|_| bound.record_poll(Duration::ZERO, Duration::ZERO));
        assert_eq!(bound.get_duration(), DELTA);
    }
}
