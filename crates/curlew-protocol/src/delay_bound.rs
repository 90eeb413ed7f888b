//! Measures Δ, the bound on a one-way delay that all timeouts are multiples of.
//!
//! A failed term counts only during a flood, so a faulty proposer gains no time from an outage that has ended.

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
    /// The current flood has outlasted a term.
    has_flood_ended_term: bool,
}

impl DelayBound {
    pub fn get_duration(&self) -> Duration {
        let processor_bound = match self.has_flood_ended_term {
            true => MAX_LATENESS_BOUND,
            false => (self.mean_lateness * LATENESS_FACTOR).clamp(DELTA, MAX_LATENESS_BOUND),
        };
        // Leaves a tenth for processing, as `DELTA` does on a link of 180 ms.
        let link_bound = self.quorum_round_trip / 2 * 10 / 9;
        processor_bound.max(link_bound).max(self.mean_sync_age)
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// A new proposer needs longer for a backlog beside a flood, and each further term would add to that backlog.
    pub fn enter_term(&mut self, is_flooded: bool) {
        self.has_flood_ended_term = is_flooded;
    }

    /// `sync_age` is the time that the current sync of the log has taken. Both durations are capped, since
    /// a pause or a hung disk predicts no later delay.
    pub fn record_poll(&mut self, lateness: Duration, sync_age: Duration, is_flooded: bool) {
        self.has_flood_ended_term &= is_flooded;
        // The current proposer must not gain time from a flood.
        let lateness = lateness * u32::from(!is_flooded);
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
            (0..200).for_each(|_| bound.record_poll(lateness, sync_age, false));
            assert!(bound.get_duration().as_millis().abs_diff(expected_ms) <= 1);
        }
        bound.record_poll(Duration::from_secs(3_600), Duration::ZERO, false);
        (0..25).for_each(|_| bound.record_poll(Duration::ZERO, Duration::ZERO, false));
        assert_eq!(bound.get_duration(), DELTA);
    }

    #[test]
    fn rise_during_flood_only_after_term_change() {
        let mut bound = DelayBound::default();
        bound.enter_term(false);
        (0..200).for_each(|_| bound.record_poll(DELTA, Duration::ZERO, true));
        assert_eq!(bound.get_duration(), DELTA);
        bound.enter_term(true);
        (0..200).for_each(|_| bound.record_poll(Duration::ZERO, Duration::ZERO, true));
        assert_eq!(bound.get_duration(), MAX_LATENESS_BOUND);
        bound.record_poll(Duration::ZERO, Duration::ZERO, false);
        assert_eq!(bound.get_duration(), DELTA);
    }
}
