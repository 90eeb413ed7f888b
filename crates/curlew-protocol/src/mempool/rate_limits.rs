//! The operators' rate limits, for the whole cluster.
//!
//! Every node charges each decided request to its operator, so all have about the same balances. An
//! ingress admits while the balance covers its own undecided requests. Several may do so at once, so
//! the proposer checks again, with one second of credit. Whenever it drops a request, all nodes soon
//! see the operator in debt, and so do not take the missing request for censorship.

use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Author, Cluster, Request};
use foldhash::{HashMap, HashSet};

use crate::token_bucket::TokenBucket;

pub(super) struct RateLimits {
    buckets: HashMap<Author, TokenBucket>,
}

impl RateLimits {
    pub fn new(cluster: &Cluster) -> Self {
        let buckets = cluster.get_file().operators.iter().map(|operator| {
            let rate = operator.max_updates_per_second as usize;
            (Author::Operator(operator.id), TokenBucket::new(rate, rate))
        });
        Self {
            buckets: buckets.collect(),
        }
    }

    /// A faulty proposer can repeat requests that the table `previous` already holds. That check
    /// costs a lookup, so it is made only for the second half of an operator's balance.
    pub fn charge_decided(&mut self, requests: &[Request], previous: &Table, now: Duration) {
        let mut charged_ids = HashSet::default();
        for request in requests {
            if let Some(bucket) = self.buckets.get_mut(&request.get_author())
                && (bucket.get_balance_s(request.get_update_count(), now) > 0.5
                    || (!request.is_dominated_by(previous) && charged_ids.insert(request.get_id())))
            {
                bucket.take_tokens(request.get_update_count(), now);
            }
        }
    }

    /// Returns the seconds of its rate that `author` has left after `undecided_count` more updates.
    fn get_balance_s(&self, author: Author, undecided_count: usize, now: Duration) -> f64 {
        (self.buckets.get(&author)).map_or(1.0, |bucket| bucket.get_balance_s(undecided_count, now))
    }

    pub fn may_admit(&self, author: Author, undecided_count: usize, now: Duration) -> bool {
        self.get_balance_s(author, undecided_count, now) > 0.0
    }

    pub fn may_propose(&self, author: Author, undecided_count: usize, now: Duration) -> bool {
        self.get_balance_s(author, undecided_count, now) > -1.0
    }

    pub fn is_in_debt(&self, author: Author, now: Duration) -> bool {
        !self.may_admit(author, 0, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn keep_operator_out_of_debt_when_its_request_is_repeated() {
        let (cluster, request) = (build_context(0).cluster, sign_withdrawal(1));
        let rate = cluster.get_file().operators[0].max_updates_per_second as usize;
        let mut limits = RateLimits::new(&cluster);
        for previous in [
            Table::default(),
            Table::default().join_records(request.iter_records()),
        ] {
            limits.charge_decided(&vec![request.clone(); 2 * rate], &previous, Duration::ZERO);
            assert!(!limits.is_in_debt(request.get_author(), Duration::ZERO));
        }
    }
}
