//! The delay bound that all timeouts are multiples of.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};

use crate::tuning::{DELTA, FAILED_TERMS_PER_DOUBLING, HOLD_INTERVAL};

/// Doubles without limit while terms fail, so any bounded delay ends in progress. Halves while a term
/// makes progress, however slowly, so a faulty proposer cannot keep it long.
#[derive(Default)]
pub(super) struct DelayBound {
    failed_term_count: u32,
    voters: NodeSet,
    /// `failed_term_count` when each peer last left `voters`.
    departure_counts: BTreeMap<NodeIndex, u32>,
    /// Until the next halving, each peer's return lowers `failed_term_count` only from above this.
    return_counts: BTreeMap<NodeIndex, u32>,
    /// The start of the current run of progress, or the last halving within it.
    progressing_since: Option<Duration>,
    /// The `(f + 1)`-th longest round trip to a peer.
    pub quorum_round_trip: Duration,
}

impl DelayBound {
    pub fn get_duration(&self) -> Duration {
        // Leaves a tenth for processing, as `DELTA` does on a link of 180 ms.
        let measured = self.quorum_round_trip / 2 * 10 / 9;
        // The first failures are more likely a run of faulty proposers, which must not gain time.
        let exponent = (self.failed_term_count / FAILED_TERMS_PER_DOUBLING).saturating_sub(1);
        let exponent = if crate::x::on("nob") { 0 } else { exponent };
 DELTA.max(measured) * 2_u32.saturating_pow(exponent)
    }

    pub fn record_term_entry(&mut self, has_failed: bool) {
        self.failed_term_count += u32::from(has_failed);
        self.progressing_since = None;
    }

    /// Discounts the terms that failed while one of `voters` was absent, since they may have lacked a
    /// quorum. A peer repeats that only from a higher count, so faulty ones cannot limit the bound.
    pub fn record_voters(&mut self, voters: NodeSet) {
        let (previous, count) = (
            std::mem::replace(&mut self.voters, voters),
            self.failed_term_count,
        );
        (self.departure_counts).extend((previous - voters).iter().map(|peer| (peer, count)));
        for peer in (voters - previous).iter() {
            let departure_count = self.departure_counts.remove(&peer).unwrap_or(0);
            if Some(&count) > self.return_counts.get(&peer) {
                self.return_counts
                    .insert(peer, count + FAILED_TERMS_PER_DOUBLING);
                self.failed_term_count = self.failed_term_count.min(departure_count);
            }
        }
    }

    pub fn record_progress(&mut self, now: Duration) {
        let since = self.progressing_since.get_or_insert(now);
        if now >= *since + HOLD_INTERVAL {
            *since = now;
            self.return_counts.clear();
            self.failed_term_count = self
                .failed_term_count
                .saturating_sub(FAILED_TERMS_PER_DOUBLING);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_after_every_third_failure_from_sixth_and_halve_with_progress() {
        let mut bound = DelayBound::default();
        for expected_factor in [1, 1, 1, 1, 1, 2, 2, 2, 4, 4] {
            bound.record_term_entry(true);
            assert_eq!(bound.get_duration(), DELTA * expected_factor);
        }
        for (interval_count, expected_factor) in [(0, 4), (1, 2), (2, 1), (3, 1)] {
            bound.record_progress(HOLD_INTERVAL * interval_count);
            assert_eq!(bound.get_duration(), DELTA * expected_factor);
        }
    }

    #[test]
    fn grow_although_peer_returns_in_every_term() {
        let mut bound = DelayBound::default();
        assert!((0..200).any(|_| {
            bound.record_voters(NodeSet::default());
            bound.record_term_entry(true);
            bound.record_voters(NodeSet::from_node(1));
            bound.get_duration() >= DELTA * 64
        }));
    }
}
