//! Shares the cluster's signature checks among operators.
//!
//! `max_updates_per_second` does not bound them: one operator's single updates could take all
//! capacity. An operator is *in excess* while more than its guaranteed rate of requests is decided,
//! and more than the peak in total. Every node derives that from the decided requests, so a congested
//! proposer can drop such an operator's requests without looking like a censor.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_table::Table;
use curlew_types::{Author, Request};
use foldhash::{HashMap, HashSet};

use crate::tuning::{FIRST_PROGRESS_TIMEOUT, GUARANTEED_REQUEST_RATE, PEAK_REQUEST_RATE};

/// Every node sees an excess after one burst above a rate. The proposer drops after two.
const BURST_REQUEST_COUNT: usize = GUARANTEED_REQUEST_RATE;

pub(super) struct OperatorShares {
    total: TokenBucket,
    buckets: HashMap<Author, TokenBucket>,
    /// The operators above their rate, and the end of their excess. That outlasts the deficits, so
    /// that an ingress still sees it when a dropped request becomes late.
    exhausted: HashMap<Author, Duration>,
}

/// The deficit is limited to two bursts, so an excess ends soon after its cause.
fn charge_request(bucket: &mut TokenBucket, now: Duration) {
    if bucket.get_balance(now) > -2.0 * BURST_REQUEST_COUNT as f64 {
        bucket.take_tokens(1, now);
    }
}

impl OperatorShares {
    pub fn new() -> Self {
        Self {
            total: TokenBucket::new(PEAK_REQUEST_RATE, BURST_REQUEST_COUNT),
            buckets: HashMap::default(),
            exhausted: HashMap::default(),
        }
    }

    /// A faulty proposer can repeat requests. Finding that out costs a lookup, so it is done only for
    /// the second half of an operator's balance, and the total counts only while one is exhausted.
    pub fn charge_decided(&mut self, requests: &[Request], previous: &Table, now: Duration) {
        let mut charged_ids = HashSet::default();
        for request in requests {
            let bucket = (self.buckets.entry(request.get_author()))
                .or_insert_with(|| TokenBucket::new(GUARANTEED_REQUEST_RATE, BURST_REQUEST_COUNT));
            if self.exhausted.is_empty() && bucket.get_balance_s(1, now) > 0.5 {
                charge_request(bucket, now);
            } else if !request.is_dominated_by(previous) && charged_ids.insert(request.get_id()) {
                charge_request(bucket, now);
                charge_request(&mut self.total, now);
                if bucket.get_balance(now) <= 0.0 {
                    self.exhausted.entry(request.get_author()).or_default();
                }
            }
        }
        self.exhausted.retain(|author, excess_end| {
            let is_exhausted = self.buckets[author].get_balance(now) <= 0.0;
            if is_exhausted && self.total.get_balance(now) <= 0.0 {
                *excess_end = now + FIRST_PROGRESS_TIMEOUT;
            }
            is_exhausted || now < *excess_end
        });
    }

    pub fn is_in_excess(&self, author: Author, now: Duration) -> bool {
        self.exhausted.get(&author).is_some_and(|end| now < *end)
    }

    /// Returns the operators in excess, or for the proposer those that every node sees so.
    pub fn list_excess_operators(&self, is_proposer: bool, now: Duration) -> Vec<Author> {
        let has_second_burst =
            |bucket: &TokenBucket| bucket.get_balance(now) <= -(BURST_REQUEST_COUNT as f64);
        let authors = self.exhausted.keys().copied().filter(|&author| {
            self.is_in_excess(author, now)
                && (!is_proposer
                    || (has_second_burst(&self.total) && has_second_burst(&self.buckets[&author])))
        });
        authors.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

    #[test]
    fn find_excess_only_above_both_rates_and_not_from_repeated_requests() {
        let requests: Vec<_> = (1..=250).map(sign_withdrawal).collect();
        let (author, repeated) = (requests[0].get_author(), [&requests[..50]; 5].concat());
        for (step_requests, expected) in [
            (&requests[..190], false),
            (&requests[..], true),
            (&repeated[..], false),
        ] {
            let (mut shares, mut now) = (OperatorShares::new(), Duration::ZERO);
            for _ in 0..200 {
                now += Duration::from_millis(10);
                shares.charge_decided(step_requests, &Table::default(), now);
            }
            assert_eq!(shares.is_in_excess(author, now), expected);
            assert_eq!(
                shares.list_excess_operators(true, now) == [author],
                expected
            );
            assert!(!shares.is_in_excess(author, now + Duration::from_secs(1)));
        }
    }
}
