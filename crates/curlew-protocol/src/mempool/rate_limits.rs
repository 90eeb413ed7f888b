//! The operators' rate limits, for the whole cluster.
//!
//! Every node charges each decided request to its operator, so all have about the same balances. An
//! ingress admits while the balance covers its own undecided requests. Several may do so at once, so
//! the proposer checks again, with one second of credit. Whenever it drops a request, all nodes soon
//! see the operator in debt, and so do not take the missing request for censorship.

use std::time::Duration;

use curlew_types::{Author, Cluster, Request};
use foldhash::HashMap;

use super::recent_ids::RecentIds;
use crate::token_bucket::TokenBucket;

/// Enough to recognize a request that a faulty proposer repeats in undecided batches.
const CHARGED_ID_COUNT: usize = 14_000;

pub(super) struct RateLimits {
    buckets: HashMap<Author, TokenBucket>,
    charged_ids: RecentIds<()>,
}

impl RateLimits {
    pub fn new(cluster: &Cluster) -> Self {
        let buckets = cluster.get_file().operators.iter().map(|operator| {
            let rate = operator.max_updates_per_second as usize;
            (Author::Operator(operator.id), TokenBucket::new(rate, rate))
        });
        Self {
            buckets: buckets.collect(),
            charged_ids: RecentIds::new(CHARGED_ID_COUNT),
        }
    }

    pub fn charge_decided(&mut self, requests: &[Request], now: Duration) {
        for request in requests {
            if self.charged_ids.insert(request.get_id(), (), 1)
                && let Some(bucket) = self.buckets.get_mut(&request.get_author())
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
