//! Measures Δ, the bound on a one-way delay that all timeouts are multiples of.
//!
//! No input depends on the proposer or on failed terms, so a faulty proposer gains no time from an
//! outage that has ended.

use std::time::Duration;

use crate::tuning::{DELTA, HUNG_SYNC_INTERVAL};

/// Δ is at least this multiple of the mean lateness of a poll. A message waits for a processor in
/// several threads of two nodes, and a timeout must cover the slowest of many messages.
const LATENESS_FACTOR: u32 = 50;
/// The moving average spans about this many polls.
const AVERAGED_POLL_COUNT: u32 = 25;

#[derive(Default)]
pub(crate) struct DelayBound {
    /// The moving average of what this node's processors and disk need.
    local_delay: Duration,
    /// The `(f + 1)`-th longest round trip to a peer.
    quorum_round_trip: Duration,
}

impl DelayBound {
    pub fn get_duration(&self) -> Duration {
        // Leaves a tenth for processing, as `DELTA` does on a link of 180 ms.
        (DELTA.max(self.quorum_round_trip / 2 * 10 / 9)).max(self.local_delay)
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// `sync_age` is the time that the current sync of the log has taken. Both inputs are capped, since
    /// a pause or a hung disk predicts no later delay.
    pub fn record_poll(&mut self, lateness: Duration, sync_age: Duration) {
        let sample = lateness.min(DELTA) * LATENESS_FACTOR + sync_age.min(HUNG_SYNC_INTERVAL);
        self.local_delay =
            (self.local_delay * (AVERAGED_POLL_COUNT - 1) + sample) / AVERAGED_POLL_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_lateness_and_syncs_and_return_to_minimum() {
        let mut bound = DelayBound::default();
        for (lateness_ms, sync_age_ms, expected_ms) in
            [(1, 5, 100), (10, 0, 500), (0, 750, 750), (0, 0, 100)]
        {
            let [lateness, sync_age] = [lateness_ms, sync_age_ms].map(Duration::from_millis);
            (0..200).for_each(|_| bound.record_poll(lateness, sync_age));
            assert!(bound.get_duration().as_millis().abs_diff(expected_ms) <= 1);
        }
        bound.record_poll(Duration::from_secs(3_600), Duration::ZERO);
        assert!(bound.get_duration() < 3 * DELTA);
    }
}
