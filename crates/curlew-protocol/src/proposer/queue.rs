//! The proposer's admission: one fair queue per peer, in two classes.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet, RequestId, WireRequest};

use crate::ingress::REQUEST_TIMEOUT;

/// Upper bounds on the queued bytes of one class. A peer below `MIN_PEER_BYTES` is always admitted.
/// A sender repeats what does not fit: an ingress retransmits, and an acceptor nacks again.
const MAX_PEER_BYTES: usize = 8 << 20;
const MIN_PEER_BYTES: usize = 128 << 10;
const MAX_CLASS_BYTES: usize = 32 << 20;

pub(crate) struct QueuedRequest {
    pub request: WireRequest,
    pub sender: NodeIndex,
    /// The other peers that sent the request. If `sender` is banned, it is queued again for them.
    pub copy_senders: NodeSet,
}

#[derive(Default)]
struct PeerQueue {
    requests: VecDeque<(WireRequest, Duration)>,
    byte_count: usize,
}

/// Start-time fair queueing: the peer that has been served the least cost goes next.
#[derive(Default)]
pub(crate) struct FairQueue {
    peers: BTreeMap<NodeIndex, PeerQueue>,
    /// Cost served to each peer, on the scale of `virtual_time`.
    served_costs: BTreeMap<NodeIndex, usize>,
    virtual_time: usize,
    senders: HashMap<RequestId, NodeIndex>,
    /// The peers whose copies of a queued request were discarded.
    copy_senders: HashMap<RequestId, NodeSet>,
    byte_count: usize,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// Returns whether the request was queued.
    pub fn push(&mut self, sender: NodeIndex, request: WireRequest, now: Duration) -> bool {
        let peer_bytes = self.peers.get(&sender).map_or(0, |queue| queue.byte_count);
        let peer_limit = if self.byte_count < MAX_CLASS_BYTES {
            MAX_PEER_BYTES
        } else {
            MIN_PEER_BYTES
        };
        if peer_bytes >= peer_limit {
            return false;
        }
        // A copy behind a long queue must not suppress this one, or its sender could delay any request.
        let holder_bytes = self
            .senders
            .get(&request.get_id())
            .and_then(|holder| self.peers.get(holder))
            .map(|queue| queue.byte_count);
        if holder_bytes.is_some_and(|byte_count| byte_count <= peer_bytes + MIN_PEER_BYTES) {
            self.copy_senders
                .entry(request.get_id())
                .or_default()
                .insert(sender);
            return false;
        }
        self.senders.insert(request.get_id(), sender);
        let served_cost = self.served_costs.entry(sender).or_default();
        *served_cost = self.virtual_time.max(*served_cost);
        let queue = self.peers.entry(sender).or_default();
        queue.byte_count += request.get_bytes().len();
        self.byte_count += request.get_bytes().len();
        queue.requests.push_back((request, now));
        true
    }

    /// Removes the next request. Skips those whose ingress has already refused them.
    pub fn pop(&mut self, now: Duration) -> Option<QueuedRequest> {
        loop {
            let (&sender, queue) = self
                .peers
                .iter_mut()
                .min_by_key(|(peer, _)| self.served_costs[*peer])?;
            let (request, queued_at) = queue.requests.pop_front()?;
            queue.byte_count -= request.get_bytes().len();
            self.byte_count -= request.get_bytes().len();
            if queue.requests.is_empty() {
                self.peers.remove(&sender);
            }
            let copy_senders = self.remove_senders(&request, sender);
            if now < queued_at + REQUEST_TIMEOUT {
                self.virtual_time = self.served_costs[&sender];
                self.served_costs
                    .insert(sender, self.virtual_time + request.get_cost());
                return Some(QueuedRequest {
                    request,
                    sender,
                    copy_senders,
                });
            }
        }
    }

    /// Forgets who sent `request`, and returns the senders of its copies other than `sender`.
    fn remove_senders(&mut self, request: &WireRequest, sender: NodeIndex) -> NodeSet {
        let id = request.get_id();
        self.senders.remove(&id);
        self.copy_senders.remove(&id).unwrap_or_default() - NodeSet::from_node(sender)
    }

    pub fn push_copies(&mut self, senders: NodeSet, request: &WireRequest, now: Duration) {
        for sender in senders.iter() {
            self.push(sender, request.clone(), now);
        }
    }

    /// Drops the requests that only `peer` has sent.
    pub fn remove_peer(&mut self, peer: NodeIndex) {
        if let Some(queue) = self.peers.remove(&peer) {
            self.byte_count -= queue.byte_count;
            for (request, queued_at) in queue.requests {
                let copy_senders = self.remove_senders(&request, peer);
                self.push_copies(copy_senders, &request, queued_at);
            }
        }
    }
}
