//! Chooses the node to ask.

use std::sync::Arc;
use std::time::Duration;

use curlew_scheduling::Backoff;
use curlew_types::{Cluster, Hash, Height, NodeIndex, NodeSet, encode_borsh};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::answer_timeout::AnswerTimeout;
use super::bandwidth::Bandwidth;
use super::{Context, Query};

/// A lower claim replaces a higher one only after this long, since messages are reordered.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);
/// A failed region member is skipped for this long. Each failure counts twice.
const SKIP_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), MAX_BACKOFF);
/// Also the time without failures after which the backoff returns to its minimum.
const MAX_BACKOFF: Duration = Duration::from_secs(128);
/// A member whose answer is overdue is skipped for this multiple of the timeout, so waiting for the
/// five faulty members of a region takes a small part of a reader's time.
const SKIP_FACTOR: u32 = 40;
/// After an overdue reply, a regional cache tries no new upstream for this long while a known one answers.
const RESPONSIVE_PREFERENCE: Duration = Duration::from_secs(30);
/// A regional cache spreads its chunk queries over all region members, or over this many remote nodes.
const CHUNK_UPSTREAM_COUNT: usize = 4;

#[derive(Clone, Default)]
struct Peer {
    claimed_height: Height,
    claimed_at: Duration,
    failure_count: u32,
    skipped_until: Duration,
}

pub(super) struct Upstreams {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    /// The members of this node's region, itself included.
    pub region: NodeSet,
    /// Peers whose cached answers the regional cache has yet to evict.
    pub newly_blamed: NodeSet,
    /// Peers that have answered the regional cache since they were last demoted.
    pub responsive: NodeSet,
    prefer_responsive_until: Duration,
    rng: ChaCha12Rng,
    peers: Vec<Peer>,
    pub answer_timeout: AnswerTimeout,
    pub bandwidth: Bandwidth,
    /// Peers in order of preference, by `get_order_index`. A peer that fails moves to the back,
    /// so a node stays with upstreams that work, and tries every other peer before a failed one.
    orders: [Vec<NodeIndex>; 3],
}

fn get_order_index(query: &Query) -> usize {
    match query {
        Query::Delta { .. } => 0,
        Query::ChangeLog { .. } => 1,
        Query::Plan { .. } | Query::Chunk { .. } | Query::Probe => 2,
    }
}

impl Upstreams {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let orders = std::array::from_fn(|_| {
            let mut order = Vec::from(cluster.get_all_nodes() - NodeSet::from_node(node));
            order.shuffle(&mut rng);
            order
        });
        let region = cluster.get_region_nodes(cluster.get_region(node));
        Self {
            peers: vec![Peer::default(); cluster.get_node_count()],
            cluster,
            node,
            region,
            newly_blamed: NodeSet::default(),
            answer_timeout: AnswerTimeout::default(),
            bandwidth: Bandwidth::default(),
            responsive: NodeSet::default(),
            prefer_responsive_until: Duration::ZERO,
            rng,
            orders,
        }
    }

    /// Random, so that a reply to a request from before a restart matches nothing.
    pub fn generate_id(&mut self) -> u64 {
        self.rng.random()
    }

    /// See [`Bandwidth::poll_probe`].
    pub fn poll_probe(&mut self, context: &Context) -> Option<(NodeIndex, u64)> {
        (self.bandwidth).poll_probe(context, context.peers - self.region, &mut self.rng)
    }

    pub fn select_random(&mut self, nodes: NodeSet) -> Option<NodeIndex> {
        nodes.iter().choose(&mut self.rng)
    }

    pub fn note_claim(&mut self, peer: NodeIndex, height: Height, now: Duration) {
        if let Some(peer) = self.peers.get_mut(usize::from(peer))
            && (height >= peer.claimed_height || now >= peer.claimed_at + CLAIM_LIFETIME)
        {
            (peer.claimed_height, peer.claimed_at) = (height, now);
        }
    }

    fn filter_peers(&self, nodes: NodeSet, predicate: impl Fn(&Peer) -> bool) -> NodeSet {
        nodes
            .iter()
            .filter(|&node| node != self.node && predicate(&self.peers[usize::from(node)]))
            .collect()
    }

    /// Returns the connected peers that claim a height above the decided one and below `limit`,
    /// unless so many claim to have reached `limit` that one of them is honest.
    pub fn find_lower_upstreams(&self, context: &Context, limit: Height) -> NodeSet {
        let holders = self.filter_peers(context.peers, |peer| peer.claimed_height >= limit);
        if holders.len() > self.cluster.get_max_faulty_count() {
            return NodeSet::default();
        }
        self.filter_peers(context.peers - holders, |peer| {
            peer.claimed_height > context.height
        })
    }

    fn get_usable_members(&self, context: &Context) -> NodeSet {
        self.filter_peers(self.region & context.peers, |peer| {
            context.now >= peer.skipped_until
        })
    }

    fn iter_preferred(&self, query: &Query, nodes: NodeSet) -> impl Iterator<Item = NodeIndex> {
        self.orders[get_order_index(query)]
            .iter()
            .copied()
            .filter(move |&node| nodes.contains(node))
    }

    /// The preferred region peer. Claims are ignored: they are older than a small gap, and a
    /// refusal from inside the region is quick.
    pub fn select_member(
        &self,
        context: &Context,
        query: &Query,
        excluded: NodeSet,
    ) -> Option<NodeIndex> {
        self.iter_preferred(query, self.get_usable_members(context) - excluded)
            .next()
    }

    /// The region member that relays `key`, possibly this node. Rendezvous hashing makes members
    /// agree without coordination, and moves only the keys of a member that is skipped.
    pub fn select_owner(&self, context: &Context, key: Hash, excluded: NodeSet) -> NodeIndex {
        let members =
            ((self.get_usable_members(context) | NodeSet::from_node(self.node)) - excluded).iter();
        members
            .max_by_key(|&member| Hash::compute(&encode_borsh(&(key, member))))
            .unwrap_or(self.node)
    }

    /// The node that the regional cache asks: a region peer that claims to be ahead, otherwise a remote
    /// node that does, otherwise any remote node.
    pub fn select_upstream(
        &mut self,
        context: &Context,
        query: &Query,
        excluded: NodeSet,
    ) -> Option<NodeIndex> {
        let min_height = query.get_min_height();
        let ahead = self.filter_peers(context.peers - excluded, |peer| {
            peer.claimed_height >= min_height || peer.claimed_height > context.height
        });
        let remote = context.peers - self.region - excluded;
        // A change log stays with the first upstream of its own order.
        let responsive = if context.now < self.prefer_responsive_until
            && !matches!(query, Query::ChangeLog { .. })
        {
            self.responsive
        } else {
            NodeSet::default()
        };
        let candidates = [
            ahead & self.get_usable_members(context),
            ahead & remote & responsive,
            ahead & remote,
            remote,
        ]
        .into_iter()
        .find(|nodes| !nodes.is_empty())?;
        let upstream_count = match query {
            Query::Chunk { .. } => CHUNK_UPSTREAM_COUNT.max((candidates & self.region).len()),
            _ => 1,
        };
        let preferred: Vec<_> = self
            .iter_preferred(query, candidates)
            .take(upstream_count)
            .collect();
        preferred.choose(&mut self.rng).copied()
    }

    /// Makes `peer` the last choice for queries of the same type as `query`.
    pub fn demote_peer(&mut self, peer: NodeIndex, query: &Query) {
        self.demote_in_order(peer, get_order_index(query));
    }

    fn demote_in_order(&mut self, peer: NodeIndex, order_index: usize) {
        self.responsive.remove(peer);
        let order = &mut self.orders[order_index];
        if let Some(index) = order.iter().position(|&node| node == peer) {
            order[index..].rotate_left(1);
        }
    }

    /// Makes `peer` the last choice for every type of query, because its reply is overdue.
    pub fn penalize_overdue(&mut self, peer: NodeIndex, query: &Query, now: Duration) {
        self.penalize_peer(peer, query, now);
        (0..self.orders.len()).for_each(|index| self.demote_in_order(peer, index));
        self.prefer_responsive_until = now + RESPONSIVE_PREFERENCE;
    }

    /// Skips a member that acknowledged a request and did not answer within `timeout`.
    pub fn skip_member(&mut self, peer: NodeIndex, timeout: Duration, now: Duration) {
        let skipped_until = &mut self.peers[usize::from(peer)].skipped_until;
        *skipped_until = (*skipped_until).max(now + MAX_BACKOFF.min(timeout * SKIP_FACTOR));
    }

    /// Penalizes `peer`, and has the regional cache evict its cached answers.
    pub fn reject_peer(&mut self, peer: NodeIndex, query: &Query, now: Duration) {
        self.penalize_peer(peer, query, now);
        self.newly_blamed.insert(peer);
    }

    /// Demotes `peer`, and skips it for a while if it is a region member.
    pub fn penalize_peer(&mut self, peer: NodeIndex, query: &Query, now: Duration) {
        self.demote_peer(peer, query);
        let peer = &mut self.peers[usize::from(peer)];
        // Requests that were in flight together count as one failure.
        if now >= peer.skipped_until {
            if now >= peer.skipped_until + MAX_BACKOFF {
                peer.failure_count = 0;
            }
            peer.skipped_until = now + SKIP_BACKOFF.get_delay_after(2 * peer.failure_count);
            peer.failure_count += 1;
        }
    }
}
