//! The proposer's record of the fast path in one term: who is suspected, and when to try again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_types::{Hash, Height, NodeIndex, NodeSet};

use super::Tick;

/// The delay before the next schedule. Doubles with each recent schedule.
pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A node is not a broadcaster for this long after a failure. Doubles with each further one.
const MIN_SUSPENSION: Duration = Duration::from_secs(30);
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// Each such interval that a schedule lasts halves the retry delay.
const BACKOFF_DECAY_INTERVAL: Duration = Duration::from_secs(60);
/// Upper bound on the direct ticks whose digests are kept for comparison.
const MAX_DIGEST_COUNT: usize = 32;

#[derive(Clone, Copy, Default)]
struct NodeRecord {
    /// Disputes in which the node was either party. Batches are not signed, so either may have lied.
    dispute_count: u32,
    failure_count: u32,
    suspended_until: Duration,
}

#[derive(Default)]
pub(crate) struct Supervisor {
    nodes: BTreeMap<NodeIndex, NodeRecord>,
    /// The nodes that have been blamed for the latest schedule.
    blamed: NodeSet,
    /// The last report of missing batches: accuser, accused and time. It counts if certificates stop.
    pub suspicion: Option<(NodeIndex, NodeSet, Duration)>,
    retry_exponent: u32,
    started_at: Duration,
    pub retry_at: Duration,
    pub announce_at: Duration,
    /// Whether the proposer has stopped proposing for the latest schedule.
    pub has_delegated: bool,
    digests: VecDeque<(Tick, Vec<Hash>)>,
    /// The uncertified ticks, each with the time at which it was built. The takeover timeout bounds them.
    uncertified: VecDeque<(Height, Duration)>,
}

impl Supervisor {
    fn get_record(&self, node: NodeIndex) -> NodeRecord {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    pub fn is_suspended(&self, node: NodeIndex, now: Duration) -> bool {
        now < self.get_record(node).suspended_until
    }

    pub fn get_dispute_count(&self, node: NodeIndex) -> u32 {
        self.get_record(node).dispute_count
    }

    pub fn note_start(&mut self, now: Duration) {
        self.started_at = now;
        self.blamed = NodeSet::default();
        self.digests.clear();
        self.uncertified.clear();
    }

    pub fn note_end(&mut self, now: Duration) {
        let decay = (now - self.started_at).div_duration_f32(BACKOFF_DECAY_INTERVAL) as u32;
        let exponent = self.retry_exponent.saturating_sub(decay);
        self.retry_at = now + MIN_RETRY_DELAY * (1 << exponent);
        self.retry_exponent = MAX_BACKOFF_EXPONENT.min(exponent + 1);
        self.has_delegated = false;
    }

    /// Counts one failure per schedule for each of `accused`, and a dispute for its first accuser.
    pub fn blame_nodes(&mut self, accuser: NodeIndex, accused: NodeSet, now: Duration) {
        for node in (accused - self.blamed).iter() {
            self.nodes.entry(accuser).or_default().dispute_count += 1;
            let record = self.nodes.entry(node).or_default();
            record.suspended_until =
                now + MIN_SUSPENSION * (1 << record.failure_count.min(MAX_BACKOFF_EXPONENT));
            record.dispute_count += 1;
            record.failure_count += 1;
        }
        self.blamed |= accused;
    }

    pub fn record_digests(&mut self, tick: Tick, digests: Vec<Hash>) {
        if self.digests.len() == MAX_DIGEST_COUNT {
            self.digests.pop_front();
        }
        self.digests.push_back((tick, digests));
    }

    /// Returns the `broadcasters` for which `digests` differs from this node's digests at `tick`.
    pub fn find_equivocators(
        &self,
        broadcasters: NodeSet,
        tick: Tick,
        digests: &[Hash],
    ) -> NodeSet {
        let recorded = self
            .digests
            .iter()
            .find(|(recorded_tick, _)| *recorded_tick == tick);
        recorded
            .into_iter()
            .flat_map(|(_, expected)| expected.iter().zip(digests).zip(broadcasters.iter()))
            .filter_map(|((expected, actual), node)| (expected != actual).then_some(node))
            .collect()
    }

    pub fn note_tick(&mut self, height: Height, now: Duration) {
        self.uncertified.push_back((height, now));
    }

    /// Drops the ticks up to `certified_height`, and returns how long the next one has been waiting.
    pub fn measure_certificate_wait(
        &mut self,
        certified_height: Height,
        now: Duration,
    ) -> Duration {
        self.uncertified
            .retain(|(height, _)| *height > certified_height);
        self.uncertified
            .front()
            .map_or(Duration::ZERO, |(_, built_at)| now - *built_at)
    }
}
