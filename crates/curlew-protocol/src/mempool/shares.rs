//! Shares the cluster's signature checks among operators.
//!
//! `max_updates_per_second` does not bound them: one operator's single updates could take all
//! capacity. An operator is *in excess* while more than its guaranteed rate of requests is decided,
//! and more than the peak in total. Every node derives that from the decided requests, so a congested
//! proposer can drop such an operator's requests without looking like a censor.

use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Author, Request};
use foldhash::{HashMap, HashSet};

use crate::token_bucket::TokenBucket;
use crate::tuning::{GUARANTEED_REQUEST_RATE, PEAK_REQUEST_RATE};

/// Every node sees an excess after one burst above a rate. The proposer drops after two.
const BURST_REQUEST_COUNT: usize = GUARANTEED_REQUEST_RATE;

pub(super) struct OperatorShares {
    total: TokenBucket,
    buckets: HashMap<Author, TokenBucket>,
    /// Includes every operator in excess.
    exhausted: HashSet<Author>,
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
            exhausted: HashSet::default(),
        }
    }

    /// A request that a faulty proposer repeats cannot put its operator in excess.
    pub fn charge_decided(&mut self, requests: &[Request], previous: &Table, now: Duration) {
        let mut charged_ids = HashSet::default();
        for request in requests {
            charge_request(&mut self.total, now);
            let bucket = (self.buckets.entry(request.get_author()))
                .or_insert_with(|| TokenBucket::new(GUARANTEED_REQUEST_RATE, BURST_REQUEST_COUNT));
            if bucket.get_balance_s(1, now) > 0.5 {
                charge_request(bucket, now);
            } else if !request.is_dominated_by(previous) && charged_ids.insert(request.get_id()) {
                charge_request(bucket, now);
                self.exhausted.insert(request.get_author());
            }
        }
        (self.exhausted).retain(|author| self.buckets[author].get_balance(now) <= 0.0);
    }

    fn has_deficit(&self, author: Author, request_count: usize, now: Duration) -> bool {
        self.exhausted.contains(&author)
            && [&self.total, &self.buckets[&author]]
                .iter()
                .all(|bucket| bucket.get_balance(now) <= -(request_count as f64))
    }

    pub fn is_in_excess(&self, author: Author, now: Duration) -> bool {
        self.has_deficit(author, 0, now)
    }

    /// Returns the operators in excess, or for the proposer those that every node sees so.
    pub fn list_excess_operators(&self, is_proposer: bool, now: Duration) -> Vec<Author> {
        let request_count = BURST_REQUEST_COUNT * usize::from(is_proposer);
        let authors = self.exhausted.iter().copied();
        authors
            .filter(|&author| self.has_deficit(author, request_count, now))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

    #[test]
    fn find_excess_only_above_both_rates_and_not_from_repeated_requests() {
        let requests: Vec<_> = (1..=250).map(sign_withdrawal).collect();
        let (author, repeated) = (requests[0].get_author(), vec![requests[0].clone(); 250]);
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
