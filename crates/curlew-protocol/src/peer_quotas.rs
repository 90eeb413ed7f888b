//! Limits the useless work that one peer can cause, and bans peers that send invalid messages.

use std::time::Duration;

use curlew_types::NodeIndex;

use crate::token_bucket::TokenBucket;

/// Redundant bytes that a peer may send. An honest peer sends some around each term change.
const REDUNDANT_BYTES_PER_SECOND: usize = 512 << 10;
const REDUNDANT_BURST_BYTES: usize = 32 << 20;
/// Every message is charged this much, which limits a peer to about 4,000 messages per second.
pub(crate) const MESSAGE_COST_BYTES: usize = 128;
/// A peer's first ban. Each further one lasts twice as long, up to `MAX_BAN_DURATION`.
const MIN_BAN_DURATION: Duration = Duration::from_secs(10);
const MAX_BAN_DURATION: Duration = Duration::from_secs(600);

#[derive(Clone)]
struct PeerQuota {
    redundant_bytes: TokenBucket,
    banned_until: Duration,
    next_ban_duration: Duration,
}

pub(crate) struct PeerQuotas(Vec<PeerQuota>);

impl PeerQuotas {
    pub fn new(node_count: usize) -> Self {
        let quota = PeerQuota {
            redundant_bytes: TokenBucket::new(REDUNDANT_BYTES_PER_SECOND, REDUNDANT_BURST_BYTES),
            banned_until: Duration::ZERO,
            next_ban_duration: MIN_BAN_DURATION,
        };
        Self(vec![quota; node_count])
    }

    /// Charges `byte_count` to `peer`. Returns `false` if its quota is exhausted.
    pub fn try_charge(&mut self, peer: NodeIndex, byte_count: usize, now: Duration) -> bool {
        self.0[usize::from(peer)]
            .redundant_bytes
            .try_take(byte_count, now)
    }

    pub fn is_banned(&self, peer: NodeIndex, now: Duration) -> bool {
        now < self.0[usize::from(peer)].banned_until
    }

    /// Bans `peer` and returns the duration.
    pub fn ban_peer(&mut self, peer: NodeIndex, now: Duration) -> Duration {
        let quota = &mut self.0[usize::from(peer)];
        let duration = quota.next_ban_duration;
        quota.banned_until = now + duration;
        quota.next_ban_duration = MAX_BAN_DURATION.min(duration * 2);
        duration
    }
}
