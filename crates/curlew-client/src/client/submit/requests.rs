//! The requests without a result, and each operator's queue of those that no node holds.

use std::collections::{BTreeMap, BTreeSet};

use curlew_types::{Author, NodeSet, WireRequest};
use tokio::time::Instant;

use super::Tag;
use crate::client::failure::FailureTally;

pub struct PendingRequest {
    pub request: WireRequest,
    pub submitted_at: Instant,
    pub deadline: Instant,
    pub first_sent_at: Option<Instant>,
    /// The nodes that the request was ever sent to.
    pub recipients: NodeSet,
    /// The nodes from which a receipt is expected.
    pub holders: NodeSet,
    /// The nodes that have refused the request. The others are tried first.
    pub refusing_nodes: NodeSet,
    /// A node has refused the request as overloaded.
    pub is_retry: bool,
    /// The nodes that were unavailable or sent an invalid answer.
    pub failed_nodes: NodeSet,
    /// How often the request was queued again after a node had delayed it.
    pub delay_count: usize,
    pub denials: Option<Box<Denials>>,
}

impl PendingRequest {
    pub fn get_denying_nodes(&self) -> NodeSet {
        self.denials
            .as_ref()
            .map(|denials| denials.nodes)
            .unwrap_or_default()
    }
}

/// Claims that no node will ever accept a request.
pub struct Denials {
    pub nodes: NodeSet,
    pub tally: FailureTally,
    pub has_asked_quorum: bool,
}

#[derive(Default)]
pub struct PendingRequests {
    requests: BTreeMap<Tag, PendingRequest>,
    deadlines: BTreeSet<(Instant, Tag)>,
    /// No queue is empty.
    queues: BTreeMap<Author, BTreeSet<Tag>>,
    /// The operators that may have gained a request or credit.
    pub ready_operators: BTreeSet<Author>,
    pub total_cost: usize,
}

impl PendingRequests {
    pub fn insert(&mut self, tag: Tag, request: WireRequest, deadline: Instant, now: Instant) {
        self.total_cost += request.get_cost();
        self.deadlines.insert((deadline, tag));
        self.enqueue(request.get_author(), tag);
        let pending = PendingRequest {
            request,
            submitted_at: now,
            deadline,
            first_sent_at: None,
            recipients: NodeSet::default(),
            holders: NodeSet::default(),
            refusing_nodes: NodeSet::default(),
            failed_nodes: NodeSet::default(),
            is_retry: false,
            delay_count: 0,
            denials: None,
        };
        self.requests.insert(tag, pending);
    }

    pub fn get_mut(&mut self, tag: Tag) -> Option<&mut PendingRequest> {
        self.requests.get_mut(&tag)
    }

    pub fn remove(&mut self, tag: Tag) -> Option<PendingRequest> {
        let pending = self.requests.remove(&tag)?;
        self.total_cost -= pending.request.get_cost();
        self.deadlines.remove(&(pending.deadline, tag));
        self.dequeue(pending.request.get_author(), tag);
        Some(pending)
    }

    pub fn enqueue(&mut self, operator: Author, tag: Tag) {
        self.queues.entry(operator).or_default().insert(tag);
        self.ready_operators.insert(operator);
    }

    pub fn dequeue(&mut self, operator: Author, tag: Tag) {
        if let Some(queue) = self.queues.get_mut(&operator)
            && queue.remove(&tag)
            && queue.is_empty()
        {
            self.queues.remove(&operator);
        }
    }

    pub fn get_first_queued(&mut self, operator: Author) -> Option<(Tag, &mut PendingRequest)> {
        let tag = *self.queues.get(&operator)?.first()?;
        Some((tag, self.get_mut(tag)?))
    }

    pub fn get_count(&self) -> usize {
        self.requests.len()
    }

    pub fn has_queued(&self) -> bool {
        !self.queues.is_empty()
    }

    pub fn mark_all_ready(&mut self) {
        self.ready_operators.extend(self.queues.keys());
    }

    /// Returns the requests in the order of their deadlines.
    pub fn iter_deadlines(&self) -> impl DoubleEndedIterator<Item = (Instant, Tag)> {
        self.deadlines.iter().copied()
    }
}
