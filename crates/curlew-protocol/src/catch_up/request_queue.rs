//! Requests that wait for a server's rate limits, served round robin by peer.

use std::collections::BTreeMap;

use curlew_scheduling::{FairQueue, TokenBucket};
use curlew_types::NodeIndex;

use super::{Context, Request};

/// The requests of one peer in one queue, or waiting in the regional cache. Exceeds a reader's window.
pub(super) const MAX_REQUESTS_PER_PEER: usize = 40;

/// Each class has its own queue and limits, so that none can starve another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    SmallDelta,
    RegionBulk,
    RemoteBulk,
    Relayed,
}

impl Class {
    pub const ALL: [Self; 4] = [
        Self::SmallDelta,
        Self::RegionBulk,
        Self::RemoteBulk,
        Self::Relayed,
    ];

    /// The limits are bytes per second, per peer and in total.
    pub fn create_queue(self) -> RequestQueue {
        match self {
            Self::SmallDelta => RequestQueue::new(2 << 20, 8 << 20),
            Self::RegionBulk => RequestQueue::new(8 << 20, 12 << 20),
            Self::RemoteBulk => RequestQueue::new(3 << 20, 4 << 20),
            Self::Relayed => RequestQueue::new(16 << 20, 128 << 20),
        }
    }
}

/// Where a reply goes.
#[derive(Clone, Copy)]
pub(super) struct Requester {
    pub peer: NodeIndex,
    pub id: u64,
    pub class: Class,
    pub is_chunk: bool,
}

/// A bucket that allows a burst of a quarter of a second.
pub(super) fn create_bucket(bytes_per_second: usize) -> TokenBucket {
    TokenBucket::new(bytes_per_second, bytes_per_second / 4)
}

pub(super) struct RequestQueue {
    /// Each request has size 1 and cost 1.
    waiting: FairQueue<NodeIndex, Request>,
    peer_bytes_per_second: usize,
    peer_budgets: BTreeMap<NodeIndex, TokenBucket>,
    total_budget: TokenBucket,
}

impl RequestQueue {
    fn new(peer_bytes_per_second: usize, total_bytes_per_second: usize) -> Self {
        Self {
            waiting: FairQueue::default(),
            peer_bytes_per_second,
            peer_budgets: BTreeMap::new(),
            total_budget: create_bucket(total_bytes_per_second),
        }
    }

    pub fn has_capacity(&self, peer: NodeIndex) -> bool {
        self.waiting.get_flow_size(peer) < MAX_REQUESTS_PER_PEER
    }

    /// The caller checks [`Self::has_capacity`] first.
    pub fn push_request(&mut self, peer: NodeIndex, request: Request) {
        self.waiting.push_item(peer, 0, 1, request);
    }

    /// The next request of a peer that is within the limits.
    pub fn pop_request(&mut self, context: &Context) -> Option<(NodeIndex, Request)> {
        let has_budget =
            |budget: &mut TokenBucket| budget.try_take(0, context.now) || context.is_urgent;
        if self.waiting.is_empty() || !has_budget(&mut self.total_budget) {
            return None;
        }
        let (peer, request) = (self.waiting)
            .pop_item_if(|peer| self.peer_budgets.get_mut(&peer).is_none_or(has_budget))?;
        self.waiting.charge_flow(peer, 1);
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
