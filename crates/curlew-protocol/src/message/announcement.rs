//! An ingress's signed claim that the requests of a batch are late.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::{Cluster, Domain, NodeIndex, Signature, Signer, encode_borsh};

use super::{BatchBody, BatchId};
use crate::tuning::{TICKS_PER_ANNOUNCEMENT, get_min_tick, get_repair_rate};

/// Occupies a time slot that is proportional to the batch's size. A node's slots of one term must
/// not overlap, which bounds the work that it can demand of the proposer through all other nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub node: NodeIndex,
    pub term: u64,
    /// In microseconds since the Unix epoch.
    pub slot_us: Range<u64>,
    pub batch_id: BatchId,
    pub signature: Signature,
}

impl Announcement {
    pub fn get_min_slot_length_us(cluster: &Cluster) -> u64 {
        (get_min_tick(cluster) * TICKS_PER_ANNOUNCEMENT).as_micros() as u64
    }

    pub fn sign(
        cluster: &Cluster,
        node: NodeIndex,
        term: u64,
        start_us: u64,
        batch: &BatchBody,
        signer: &dyn Signer,
    ) -> Self {
        let length_us =
            Self::get_min_slot_length_us(cluster).max(compute_slot_length_us(cluster, batch));
        let mut announcement = Self {
            node,
            term,
            slot_us: start_us..start_us.saturating_add(length_us),
            batch_id: batch.get_id(),
            signature: Signature([0; 64]),
        };
        announcement.update_signature(cluster, signer);
        announcement
    }

    pub fn update_signature(&mut self, cluster: &Cluster, signer: &dyn Signer) {
        let message = self.encode_signed_bytes(cluster);
        self.signature = signer.sign_message(Domain::Announcement, &message);
    }

    pub(crate) fn is_authentic(&self, cluster: &Cluster) -> bool {
        let message = self.encode_signed_bytes(cluster);
        cluster.get_all_nodes().contains(self.node)
            && (cluster.get_verifier()).verify_message(
                self.node,
                Domain::Announcement,
                &message,
                &self.signature,
            )
    }

    /// Returns whether `batch` is the announced one, and the slot is long enough for it.
    pub(crate) fn covers_batch(&self, cluster: &Cluster, batch: &BatchBody) -> bool {
        batch.get_id() == self.batch_id
            && self.slot_us.end.saturating_sub(self.slot_us.start)
                >= compute_slot_length_us(cluster, batch)
    }

    /// Returns whether the two give overlapping slots to different content.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        (self.node, self.term) == (other.node, other.term)
            && self.slot_us.start < other.slot_us.end
            && other.slot_us.start < self.slot_us.end
            && (&self.slot_us, self.batch_id) != (&other.slot_us, other.batch_id)
    }

    fn encode_signed_bytes(&self, cluster: &Cluster) -> Vec<u8> {
        let fields = (self.node, self.term, &self.slot_us, self.batch_id);
        encode_borsh(&(cluster.get_hash(), fields))
    }
}

fn compute_slot_length_us(cluster: &Cluster, batch: &BatchBody) -> u64 {
    batch.get_byte_count() as u64 * 1_000_000 / get_repair_rate(cluster) as u64
}
