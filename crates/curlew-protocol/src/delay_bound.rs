//! Measures Δ, the bound on a one-way delay that all timeouts are multiples of.
//!
//! A failed term counts only during a flood, so a faulty proposer gains no time from an outage that has ended.

use std::time::Duration;

use crate::tuning::{DELTA, HUNG_SYNC_INTERVAL, PEAK_REQUEST_RATE};

/// Δ is at least this multiple of the mean lateness of a poll. A message waits for a processor in
/// several threads of two nodes, and a timeout must cover the slowest of many messages.
const LATENESS_FACTOR: u32 = 50;
/// The most that lateness can raise Δ to. Large joins delay polls too, and a faulty proposer can cause them.
const MAX_LATENESS_BOUND: Duration = Duration::from_millis(DELTA.as_millis() as u64 * 5 / 2);
/// Below this, an honest proposer clears a term change's backlog in time.
const HIGH_REQUEST_RATE: f64 = PEAK_REQUEST_RATE as f64 / 2.0;
/// The moving averages span about this many polls.
const AVERAGED_POLL_COUNT: u32 = 25;

/// What a node has observed since a busy operator began to flood it.
#[derive(Default)]
struct Flood {
    has_term_ended: bool,
    has_high_load: bool,
}

#[derive(Default)]
pub(crate) struct DelayBound {
    mean_lateness: Duration,
    mean_sync_age: Duration,
    /// The `(f + 1)`-th longest round trip to a peer.
    quorum_round_trip: Duration,
    flood: Option<Flood>,
}

impl DelayBound {
    /// A new proposer needs longer for a high load's backlog beside a flood, and each further term adds to it.
    pub fn get_duration(&self) -> Duration {
        match self.flood {
            Some(Flood {
                has_term_ended: true,
                has_high_load: true,
            }) => self.get_measured_duration().max(MAX_LATENESS_BOUND),
            _ => self.get_measured_duration(),
        }
    }

    pub fn get_measured_duration(&self) -> Duration {
        let processor_bound =
            (self.mean_lateness * LATENESS_FACTOR).clamp(DELTA, MAX_LATENESS_BOUND);
        // Leaves a tenth for processing, as `DELTA` does on a link of 180 ms.
        let link_bound = self.quorum_round_trip / 2 * 10 / 9;
        processor_bound.max(link_bound).max(self.mean_sync_age)
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    pub fn enter_term(&mut self) {
        if let Some(flood) = &mut self.flood {
            flood.has_term_ended = true;
        }
    }

    /// `request_rate` is that of the operators that are not busy.
    pub fn record_flood(&mut self, is_flooded: bool, request_rate: f64) {
        self.flood = is_flooded.then(|| self.flood.take().unwrap_or_default());
        if let Some(flood) = &mut self.flood {
            flood.has_high_load |= request_rate >= HIGH_REQUEST_RATE;
        }
    }

    /// `sync_age` is the time that the current sync of the log has taken. Both inputs are capped, since
    /// a pause or a hung disk predicts no later delay.
    pub fn record_poll(&mut self, lateness: Duration, sync_age: Duration) {
        // The current proposer must not gain time from a flood.
        let lateness = lateness * u32::from(self.flood.is_none());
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

    #[test]
    fn rise_during_flood_only_after_term_change_at_high_load() {
        for (request_rate, expected) in [(500.0, DELTA), (20_000.0, MAX_LATENESS_BOUND)] {
            let mut bound = DelayBound::default();
            bound.enter_term();
            bound.record_flood(true, request_rate);
            (0..200).for_each(|_| bound.record_poll(DELTA, Duration::ZERO));
            assert_eq!(bound.get_duration(), DELTA);
            bound.enter_term();
            bound.record_flood(true, 0.0);
            assert_eq!(bound.get_duration(), expected);
            assert_eq!(bound.get_measured_duration(), DELTA);
            bound.record_flood(false, request_rate);
            assert_eq!(bound.get_duration(), DELTA);
        }
    }
}
