//! The messages of lanes: an owner's signed header, a node's report of what it holds, and a fetch.

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::{Cluster, Domain, NodeIndex, NodeSet, Signature, Signer, encode_borsh};

use super::BatchId;

/// Upper bound on the positions between a lane's base and its last batch.
pub const MAX_LANE_LENGTH: u64 = u8::MAX as u64;

/// Assigns a batch to a position in the lane of `owner`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneHeader {
    pub owner: NodeIndex,
    pub position: u64,
    /// The owner no longer asks for the positions up to this one. A false claim harms only its own lane.
    pub base: u64,
    pub batch_id: BatchId,
    pub signature: Signature,
}

impl LaneHeader {
    pub fn sign(
        cluster: &Cluster,
        owner: NodeIndex,
        position: u64,
        base: u64,
        batch_id: BatchId,
        signer: &dyn Signer,
    ) -> Self {
        let mut header = Self {
            owner,
            position,
            base,
            batch_id,
            signature: Signature([0; 64]),
        };
        header.signature = signer.sign_message(Domain::Lane, &header.encode_signed_bytes(cluster));
        header
    }

    /// Returns whether a node of `cluster` has signed the header, and its positions are in range.
    pub(crate) fn is_valid(&self, cluster: &Cluster) -> bool {
        self.position < u64::MAX - MAX_LANE_LENGTH
            && (self.position.checked_sub(self.base)).is_some_and(|count| count <= MAX_LANE_LENGTH)
            && cluster.get_all_nodes().contains(self.owner)
            && (cluster.get_verifier()).verify_message(
                self.owner,
                Domain::Lane,
                &self.encode_signed_bytes(cluster),
                &self.signature,
            )
    }

    /// Returns whether the two headers assign different batches to one position.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        (self.owner, self.position) == (other.owner, other.position)
            && self.batch_id != other.batch_id
    }

    fn encode_signed_bytes(&self, cluster: &Cluster) -> Vec<u8> {
        let fields = (self.owner, self.position, self.base, self.batch_id);
        encode_borsh(&(cluster.get_hash(), fields))
    }
}

/// Asks for all batches of `owner` above a position, except those that the sender holds. So one round
/// trip fills any number of gaps.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LaneFetch {
    pub owner: NodeIndex,
    pub after: u64,
    /// One bit for each position above `after`.
    held: [u8; MAX_LANE_LENGTH.div_ceil(8) as usize],
}

impl LaneFetch {
    pub fn new(
        owner: NodeIndex,
        after: u64,
        held_positions: impl IntoIterator<Item = u64>,
    ) -> Self {
        let mut fetch = Self {
            owner,
            after,
            held: Default::default(),
        };
        for position in held_positions {
            if let Some((index, mask)) = fetch.find_bit(position) {
                fetch.held[index] |= mask;
            }
        }
        fetch
    }

    pub fn is_held(&self, position: u64) -> bool {
        (self.find_bit(position)).is_some_and(|(index, mask)| self.held[index] & mask != 0)
    }

    fn find_bit(&self, position: u64) -> Option<(usize, u8)> {
        let offset = position.checked_sub(self.after)?.checked_sub(1)?;
        (offset < MAX_LANE_LENGTH).then(|| (offset as usize / 8, 1 << (offset % 8)))
    }
}

/// The consecutive positions of one lane that a node has verified. Those up to its base are not among
/// them, or an owner could get a quorum for a batch by telling the others to skip it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneRange {
    /// The low bits of the last position. All nodes send these to all nodes.
    pub last: u16,
    pub length: u8,
}

impl LaneRange {
    /// Returns the positions above `base` and up to `last`, or as many of the highest as a lane has.
    pub fn new(base: u64, last: u64) -> Self {
        Self {
            last: last as u16,
            length: last.saturating_sub(base).min(MAX_LANE_LENGTH) as u8,
        }
    }

    pub fn contains(self, position: u64) -> bool {
        self.last.wrapping_sub(position as u16) < self.length.into()
    }
}

/// What the sender has verified of some lanes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LaneReport {
    pub lanes: NodeSet,
    /// In the order of `lanes`.
    pub ranges: Vec<LaneRange>,
}

impl LaneReport {
    pub fn iter_ranges(&self) -> impl Iterator<Item = (NodeIndex, LaneRange)> {
        self.lanes.iter().zip(self.ranges.iter().copied())
    }
}

impl FromIterator<(NodeIndex, LaneRange)> for LaneReport {
    /// The owners must ascend.
    fn from_iter<I: IntoIterator<Item = (NodeIndex, LaneRange)>>(ranges: I) -> Self {
        let mut report = Self::default();
        for (owner, range) in ranges {
            report.lanes.insert(owner);
            report.ranges.push(range);
        }
        report
    }
}
