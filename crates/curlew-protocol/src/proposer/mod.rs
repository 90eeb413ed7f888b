//! The state that a node has while it is the proposer (`docs/protocol.md` section 5).

pub(crate) mod aggregators;
mod direct_nodes;
pub(crate) mod pacing;
mod queue;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_table::Table;
use curlew_types::{Author, Height, NodeIndex, NodeSet, RequestId, WireRequest};
use indexmap::IndexMap;

use self::aggregators::Aggregators;
use self::direct_nodes::DirectNodes;
use self::pacing::{Pacing, get_window_cost};
use self::queue::FairQueue;
pub(crate) use self::queue::QueuedRequest;
use crate::interface::ReplicaConfig;
use crate::message::{REQUEST_BUNDLE_BYTES, is_direct_height};

/// The proposer sends every node something at least this often.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(140);
/// Boot records are proposed together at this interval. A faulty node can sign any number of them,
/// and each costs every node a verification.
const BOOT_RECORD_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Forwarded,
    /// From a nack or an escalation. Goes first and ignores the window, since no certificate may
    /// form, or the term may end, without it.
    Urgent,
}

pub(crate) struct Proposer {
    node: NodeIndex,
    /// Height of the last proposal; sequence 0 before the first.
    height: Height,
    /// This node's own undecided requests, from before the stream started or restarted.
    carried_over: VecDeque<WireRequest>,
    urgent: FairQueue,
    forwarded: FairQueue,
    /// Each node's highest boot request, already verified.
    boot_requests: BTreeMap<Author, WireRequest>,
    next_boot_records_at: Duration,
    keep_alive_at: Duration,
    /// A keep-alive does not postpone this: only a direct proposal bypasses and tests the aggregators.
    next_direct_at: Duration,
    pub pacing: Pacing,
    pub aggregators: Aggregators,
    pub direct_nodes: DirectNodes,
}

impl Proposer {
    pub fn new(config: &ReplicaConfig, term: u64, now: Duration) -> Self {
        Self {
            node: config.node,
            height: Height {
                epoch: config.cluster.get_epoch(),
                term,
                sequence: 0,
            },
            carried_over: VecDeque::new(),
            urgent: FairQueue::default(),
            forwarded: FairQueue::default(),
            boot_requests: BTreeMap::new(),
            next_boot_records_at: now,
            keep_alive_at: now,
            next_direct_at: now,
            pacing: Pacing::new(pacing::get_min_tick(&config.cluster)),
            aggregators: Aggregators::new(config.cluster.clone(), config.node),
            direct_nodes: DirectNodes::new(config.cluster.get_node_count()),
        }
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Queues an operator's request, unless it is a copy or the queue is full. Its signature is verified with the batch.
    pub fn enqueue_request(
        &mut self,
        sender: NodeIndex,
        request: WireRequest,
        class: Class,
        now: Duration,
    ) -> bool {
        match class {
            Class::Forwarded => self.forwarded.push(sender, request, now),
            Class::Urgent => self.urgent.push(sender, request, now),
        }
    }

    pub fn is_highest_boot_request(&self, request: &WireRequest) -> bool {
        request.get_boot_record()
            > self
                .boot_requests
                .get(&request.get_author())
                .and_then(WireRequest::get_boot_record)
    }

    /// Replaces the queued boot request of the same node. `request` must be verified.
    pub fn set_boot_request(&mut self, request: WireRequest) {
        self.boot_requests.insert(request.get_author(), request);
    }

    pub fn carry_over(&mut self, requests: impl Iterator<Item = WireRequest>) {
        self.carried_over.extend(requests);
    }

    /// Queues a dequeued request again for the senders of its copies.
    pub fn restore_copies(&mut self, queued: &QueuedRequest, now: Duration) {
        let senders = queued.copy_senders - NodeSet::from_node(queued.sender);
        self.urgent.push_copies(senders, &queued.request, now);
    }

    pub fn remove_peer(&mut self, peer: NodeIndex) {
        self.urgent.remove_peer(peer);
        self.forwarded.remove_peer(peer);
    }

    pub fn get_proposal_deadline(&self) -> Duration {
        let has_requests = !self.carried_over.is_empty()
            || !self.urgent.is_empty()
            || (!self.forwarded.is_empty() && self.pacing.is_window_open());
        let deadline = self.pacing.get_deadline(has_requests);
        if self.boot_requests.is_empty() {
            return deadline;
        }
        deadline.min(
            self.next_boot_records_at
                .max(self.pacing.get_deadline(true)),
        )
    }

    pub fn get_deadline(&self) -> Duration {
        self.get_proposal_deadline().min(self.keep_alive_at)
    }

    /// Returns `true` if a keep-alive must be broadcast now.
    pub fn poll_keep_alive(&mut self, now: Duration) -> bool {
        let is_due = now >= self.keep_alive_at;
        if is_due {
            self.keep_alive_at = now + KEEP_ALIVE_INTERVAL;
        }
        is_due
    }

    /// Dequeues the next batch, each request with its sender. Drops requests that `tip_table` dominates.
    pub fn take_batch(&mut self, tip_table: &Table, now: Duration) -> Vec<QueuedRequest> {
        let mut batch: IndexMap<RequestId, QueuedRequest> = IndexMap::new();
        if now >= self.next_boot_records_at && !self.boot_requests.is_empty() {
            self.next_boot_records_at = now + BOOT_RECORD_INTERVAL;
            self.carried_over
                .extend(std::mem::take(&mut self.boot_requests).into_values());
        }
        let (mut cost, mut byte_count) = (0, 0);
        while cost < self.pacing.get_max_batch_cost()
            && byte_count < REQUEST_BUNDLE_BYTES
            && let Some(queued) = self.pop_request(now)
        {
            let request = &queued.request;
            if let Some(first) = batch.get_mut(&request.get_id()) {
                first.copy_senders |= queued.copy_senders | NodeSet::from_node(queued.sender);
            } else if !request.is_dominated_by(tip_table) {
                cost += get_window_cost(request);
                byte_count += request.get_bytes().len();
                batch.insert(request.get_id(), queued);
            }
        }
        batch.into_values().collect()
    }

    fn pop_request(&mut self, now: Duration) -> Option<QueuedRequest> {
        self.carried_over
            .pop_front()
            .map(|request| QueuedRequest {
                request,
                sender: self.node,
                copy_senders: NodeSet::default(),
            })
            .or_else(|| self.urgent.pop(now))
            .or_else(|| {
                self.pacing
                    .is_window_open()
                    .then(|| self.forwarded.pop(now))?
            })
    }

    /// Returns the height for a proposal of `batch`: a direct one once per `KEEP_ALIVE_INTERVAL`.
    /// An empty batch is always direct, since a region would notice its loss only after `IDLE_INTERVAL`.
    pub fn allocate_height(&mut self, batch: &[WireRequest], now: Duration) -> Height {
        let is_direct =
            batch.is_empty() || now + self.pacing.get_tick() * 3 / 2 >= self.next_direct_at;
        self.height.sequence += 1;
        if is_direct_height(self.height) != is_direct {
            self.height.sequence += 1;
        }
        if is_direct {
            self.keep_alive_at = now + KEEP_ALIVE_INTERVAL;
            // The first batch after an idle period is direct too, since no proposal may follow it soon.
            if !batch.is_empty() {
                self.next_direct_at = self.keep_alive_at;
            }
        }
        let update_count = batch.iter().map(WireRequest::get_update_count).sum();
        self.pacing.note_load(batch.len(), update_count, now);
        self.pacing
            .note_proposal(self.height, batch.iter().map(get_window_cost).sum(), now);
        if !self.forwarded.is_empty() {
            self.pacing.note_request(now);
        }
        self.height
    }
}
