//! Limits the useless work that one peer can cause, and bans peers that send invalid messages.
//!
//! Every redundant byte is charged to its sender, and so is every message above the rate that a
//! faulty proposer can make an honest node send. The steady allowance is small.

use std::time::Duration;

use curlew_types::{Cluster, NodeIndex};

use crate::aggregation::MAX_PUBLICATION_COUNT;
use crate::proposal_store::MAX_PROPOSAL_COUNT;
use crate::proposer::pacing::get_max_proposal_rate;
use crate::token_bucket::TokenBucket;

/// The steady allowance of all peers together.
const TOTAL_BYTES_PER_SECOND: usize = 4 << 20;
/// The burst allowance of all peers together, and its minimum per peer. Around a term change, an
/// honest peer sends the new proposer many requests that it already has.
const TOTAL_BURST_BYTES: usize = 512 << 20;
const MIN_BURST_BYTES: usize = 6 << 20;
/// What a node may send to one peer for one proposal: partial certificates, a copy, a vote, a certificate.
const MESSAGES_PER_PROPOSAL: usize = MAX_PUBLICATION_COUNT + 3;
/// The charge for a message above the free rate.
pub(crate) const MESSAGE_COST_BYTES: usize = 256;
/// Extra quota charged for a boot request.
pub(crate) const BOOT_REQUEST_COST_BYTES: usize = 2 << 10;
/// A peer's credit for copies of proposed requests is at most the larger of this, and the bytes
/// proposed in the last one to two `COPY_CREDIT_INTERVAL`s.
const BASE_COPY_CREDIT_BYTES: usize = 1 << 20;
/// How far a node can be behind and still forward escalated requests.
const COPY_CREDIT_INTERVAL: Duration = Duration::from_secs(3);
/// A peer's first ban. Each further one lasts four times as long, up to `MAX_BAN_DURATION`.
const MIN_BAN_DURATION: Duration = Duration::from_secs(10);
const MAX_BAN_DURATION: Duration = Duration::from_secs(600);

/// Returns the steady allowance of one peer.
pub fn get_peer_bytes_per_second(node_count: usize) -> usize {
    TOTAL_BYTES_PER_SECOND / node_count
}

/// Returns the free message rate of one peer. It cannot depend on the proposals that this node
/// holds, since the proposer may show them to the peer alone.
pub fn get_peer_messages_per_second(cluster: &Cluster) -> usize {
    get_max_proposal_rate(cluster) * MESSAGES_PER_PROPOSAL
}

#[derive(Clone)]
struct PeerQuota {
    message_bucket: TokenBucket,
    bucket: TokenBucket,
    /// Half of this node's quota at the peer, for the envelopes that it carries there for others.
    carrier_bucket: TokenBucket,
    /// Filled by this node's proposals. A client or a faulty node can make an honest peer forward each request once.
    copy_bucket: TokenBucket,
    banned_until: Duration,
    next_ban_duration: Duration,
}

pub(crate) struct PeerQuotas {
    peers: Vec<PeerQuota>,
    /// The bytes proposed in the previous and the current `COPY_CREDIT_INTERVAL`.
    proposed_bytes: [usize; 2],
    next_rotation_at: Duration,
}

impl PeerQuotas {
    pub fn new(cluster: &Cluster) -> Self {
        let node_count = cluster.get_node_count();
        let quota = PeerQuota {
            message_bucket: TokenBucket::new(
                get_peer_messages_per_second(cluster),
                MAX_PROPOSAL_COUNT,
            ),
            bucket: TokenBucket::new(
                get_peer_bytes_per_second(node_count),
                MIN_BURST_BYTES.max(TOTAL_BURST_BYTES / node_count),
            ),
            carrier_bucket: TokenBucket::new(
                get_peer_bytes_per_second(node_count) / 2,
                MIN_BURST_BYTES / 2,
            ),
            copy_bucket: TokenBucket::new(0, BASE_COPY_CREDIT_BYTES),
            banned_until: Duration::ZERO,
            next_ban_duration: MIN_BAN_DURATION,
        };
        Self {
            peers: vec![quota; node_count],
            proposed_bytes: [0; 2],
            next_rotation_at: Duration::ZERO,
        }
    }

    /// Counts a message from `peer`, and returns the bytes to charge for it.
    pub fn count_message(&mut self, peer: NodeIndex, now: Duration) -> usize {
        let is_free = self.peers[usize::from(peer)]
            .message_bucket
            .try_take(1, now);
        if is_free { 0 } else { MESSAGE_COST_BYTES }
    }

    /// Charges `byte_count` to `peer`. Returns `false` if that exhausts its quota.
    pub fn try_charge(&mut self, peer: NodeIndex, byte_count: usize, now: Duration) -> bool {
        let bucket = &mut self.peers[usize::from(peer)].bucket;
        bucket.try_take(byte_count, now) && bucket.try_take(0, now)
    }

    /// Returns whether this node can carry an envelope that `destination` charges `byte_count` for.
    pub fn try_carry(&mut self, destination: NodeIndex, byte_count: usize, now: Duration) -> bool {
        self.peers[usize::from(destination)]
            .carrier_bucket
            .try_take(byte_count, now)
    }

    /// Lets `peer` send `message_count` more messages.
    pub fn credit_messages(&mut self, peer: NodeIndex, message_count: usize) {
        let bucket = &mut self.peers[usize::from(peer)].bucket;
        bucket.add_tokens(message_count * MESSAGE_COST_BYTES);
    }

    /// Lets every peer send `byte_count` more bytes of requests that are already proposed.
    pub fn credit_copies(&mut self, byte_count: usize, now: Duration) {
        if now >= self.next_rotation_at {
            self.next_rotation_at = now + COPY_CREDIT_INTERVAL;
            self.proposed_bytes = [self.proposed_bytes[1], 0];
        }
        self.proposed_bytes[1] += byte_count;
        let capacity = BASE_COPY_CREDIT_BYTES.max(self.proposed_bytes.iter().sum());
        for quota in &mut self.peers {
            quota.copy_bucket.set_capacity(capacity);
            quota.copy_bucket.add_tokens(byte_count);
        }
    }

    pub fn try_take_copy_credit(
        &mut self,
        peer: NodeIndex,
        byte_count: usize,
        now: Duration,
    ) -> bool {
        self.peers[usize::from(peer)]
            .copy_bucket
            .try_take(byte_count, now)
    }

    pub fn is_banned(&self, peer: NodeIndex, now: Duration) -> bool {
        now < self.peers[usize::from(peer)].banned_until
    }

    /// Bans `peer`, at least until its quota is positive again, and returns the duration.
    pub fn ban_peer(&mut self, peer: NodeIndex, now: Duration) -> Duration {
        let quota = &mut self.peers[usize::from(peer)];
        let duration =
            MAX_BAN_DURATION.min(quota.next_ban_duration + quota.bucket.get_repayment_time());
        quota.banned_until = now + duration;
        quota.next_ban_duration = duration * 4;
        duration
    }
}
