//! Requests that wait for a server's rate limits, served round robin by peer.

use std::collections::{BTreeMap, VecDeque};

use curlew_types::NodeIndex;

use super::server::MAX_REQUESTS_PER_PEER;
use super::{Context, Request};
use crate::token_bucket::TokenBucket;

/// A bucket that allows a burst of a quarter of a second.
pub(super) fn create_bucket(bytes_per_second: usize) -> TokenBucket {
    TokenBucket::new(bytes_per_second, bytes_per_second / 4)
}

pub(super) struct FairQueue {
    /// The peers with requests, in serving order.
    waiting: VecDeque<(NodeIndex, VecDeque<Request>)>,
    peer_bytes_per_second: usize,
    peer_budgets: BTreeMap<NodeIndex, TokenBucket>,
    total_budget: TokenBucket,
}

impl FairQueue {
    pub fn new(peer_bytes_per_second: usize, total_bytes_per_second: usize) -> Self {
        Self {
            waiting: VecDeque::new(),
            peer_bytes_per_second,
            peer_budgets: BTreeMap::new(),
            total_budget: create_bucket(total_bytes_per_second),
        }
    }

    pub fn has_capacity(&self, peer: NodeIndex) -> bool {
        self.waiting
            .iter()
            .all(|(other, requests)| *other != peer || requests.len() < MAX_REQUESTS_PER_PEER)
    }

    /// The caller checks [`Self::has_capacity`] first.
    pub fn push_request(&mut self, peer: NodeIndex, request: Request) {
        match self.waiting.iter_mut().find(|(other, _)| *other == peer) {
            Some((_, requests)) => requests.push_back(request),
            None => self.waiting.push_back((peer, [request].into())),
        }
    }

    /// The next request of a peer that is within the limits.
    pub fn pop_request(&mut self, context: &Context) -> Option<(NodeIndex, Request)> {
        let has_budget =
            |budget: &mut TokenBucket| budget.try_take(0, context.now) || context.is_urgent;
        if self.waiting.is_empty() || !has_budget(&mut self.total_budget) {
            return None;
        }
        let index = self
            .waiting
            .iter()
            .position(|(peer, _)| self.peer_budgets.get_mut(peer).is_none_or(has_budget))?;
        let (peer, mut requests) = self.waiting.remove(index)?;
        let request = requests.pop_front()?;
        if !requests.is_empty() {
            self.waiting.push_back((peer, requests));
        }
        Some((peer, request))
    }

    /// Charges the cost of a reply, which is known only once it is built.
    pub fn charge_peer(&mut self, context: &Context, peer: NodeIndex, byte_count: usize) {
        if !context.is_urgent {
            let budget = self
                .peer_budgets
                .entry(peer)
                .or_insert_with(|| create_bucket(self.peer_bytes_per_second));
            budget.take_tokens(byte_count, context.now);
            self.total_budget.take_tokens(byte_count, context.now);
        }
    }
}
