//! Recent proposals with verified signatures: reordered for the stream, and served to peers.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use curlew_types::{Height, NodeIndex, NodeSet, SignedProposal, WireRequest};

use crate::fast_path::is_tick_height;
use crate::message::{REQUEST_BUNDLE_BYTES, count_request_bytes};
use crate::stream::Stream;

/// Upper bounds on the store. The lowest heights are evicted first.
pub(crate) const MAX_PROPOSAL_COUNT: usize = 1024;
const MAX_BATCH_BYTES: usize = 32 << 20;
/// How long after its arrival a decided proposal stays available to peers.
const RETENTION: Duration = Duration::from_millis(1500);
/// How often one peer may fetch one proposal, which bounds the traffic that it can cause.
const MAX_FETCH_COUNT: usize = 2;

pub(crate) struct StoredProposal {
    pub signed: SignedProposal,
    /// Matches `signed.batch_hash`. The requests' signatures are not verified.
    pub batch: Option<Vec<WireRequest>>,
    received_at: Duration,
    fetched_by: Vec<NodeIndex>,
    copied_by: NodeSet,
}

impl StoredProposal {
    /// Returns whether `signed` is this proposal, or another node's proposal of the same tick.
    pub fn is_copy(&self, signed: &SignedProposal) -> bool {
        let get_content = |signed: &SignedProposal| {
            (
                signed.header,
                signed.parent,
                signed.batch_hash,
                signed.aggregators,
            )
        };
        self.signed == *signed
            || (is_tick_height(signed.header.height)
                && self.signed.proposer != signed.proposer
                && get_content(&self.signed) == get_content(signed))
    }
}

#[derive(Default)]
pub(crate) struct ProposalStore {
    proposals: BTreeMap<Height, StoredProposal>,
    byte_count: usize,
}

impl ProposalStore {
    pub fn get(&self, height: Height) -> Option<&StoredProposal> {
        self.proposals.get(&height)
    }

    /// Stores `signed`, which must not conflict with a stored proposal, and `batch` if it is new.
    pub fn insert(
        &mut self,
        signed: SignedProposal,
        batch: Option<Vec<WireRequest>>,
        now: Duration,
    ) {
        let stored = self
            .proposals
            .entry(signed.header.height)
            .or_insert(StoredProposal {
                signed,
                batch: None,
                received_at: now,
                fetched_by: Vec::new(),
                copied_by: NodeSet::default(),
            });
        if stored.batch.is_none() {
            self.byte_count += batch.as_deref().map_or(0, count_request_bytes);
            stored.batch = batch;
        }
        while self.proposals.len() > MAX_PROPOSAL_COUNT || self.byte_count > MAX_BATCH_BYTES {
            self.remove_lowest();
        }
    }

    pub fn get_newest_aggregators(&self) -> NodeSet {
        self.proposals
            .last_key_value()
            .map(|(_, stored)| stored.signed.aggregators)
            .unwrap_or_default()
    }

    /// Records a redundant copy of `signed` from `sender`, and returns whether it is that sender's
    /// first. Returns `None` if `signed` is not stored.
    pub fn note_copy(&mut self, signed: &SignedProposal, sender: NodeIndex) -> Option<bool> {
        let stored = self
            .proposals
            .get_mut(&signed.header.height)
            .filter(|stored| stored.is_copy(signed))?;
        Some(stored.copied_by.insert(sender))
    }

    pub fn remove_expired(&mut self, decided_height: Height, now: Duration) {
        while self
            .proposals
            .first_key_value()
            .is_some_and(|(height, stored)| {
                *height <= decided_height && now >= stored.received_at + RETENTION
            })
        {
            self.remove_lowest();
        }
    }

    fn remove_lowest(&mut self) {
        if let Some(&height) = self.proposals.keys().next() {
            self.remove(height);
        }
    }

    pub fn remove(&mut self, height: Height) {
        if let Some(stored) = self.proposals.remove(&height) {
            self.byte_count -= stored.batch.as_deref().map_or(0, count_request_bytes);
        }
    }

    /// Removes the proposals of `signer` above the height `after`.
    pub fn remove_signed_by(&mut self, signer: NodeIndex, after: Height) {
        let range = (Excluded(after), Unbounded);
        for (_, stored) in self
            .proposals
            .extract_if(range, |_, stored| stored.signed.proposer == signer)
        {
            self.byte_count -= stored.batch.as_deref().map_or(0, count_request_bytes);
        }
    }

    fn iter_after(&self, height: Height) -> impl DoubleEndedIterator<Item = &StoredProposal> {
        self.proposals
            .range((Excluded(height), Unbounded))
            .map(|(_, stored)| stored)
    }

    /// Returns the lowest complete proposal that `stream` can build next.
    pub fn find_next(&self, stream: &Stream) -> Option<(&SignedProposal, &[WireRequest])> {
        self.iter_after(stream.get_tip_height())
            .filter(|stored| stream.can_build_on(stored.signed.parent))
            .find_map(|stored| Some((&stored.signed, stored.batch.as_deref()?)))
    }

    /// Returns the highest proposal above `tip_height` that has been stored for at least `timeout`.
    pub fn find_stalled_height(
        &self,
        tip_height: Height,
        timeout: Duration,
        now: Duration,
    ) -> Option<Height> {
        self.iter_after(tip_height)
            .rfind(|stored| now >= stored.received_at + timeout)
            .map(|stored| stored.signed.header.height)
    }

    /// Returns the heights in `(after, until]` whose batches are stored.
    pub fn list_complete_heights(&self, after: Height, until: Height) -> Vec<Height> {
        self.iter_after(after)
            .filter(|stored| stored.batch.is_some())
            .map(|stored| stored.signed.header.height)
            .take_while(|height| *height <= until)
            .collect()
    }

    /// Returns complete proposals in `(after, until]` for `peer`, except those in the sorted list `held`.
    pub fn serve_fetch(
        &mut self,
        peer: NodeIndex,
        after: Height,
        until: Height,
        held: &[Height],
    ) -> Vec<(SignedProposal, Vec<WireRequest>)> {
        let mut served = Vec::new();
        let mut byte_count = 0;
        for (height, stored) in self.proposals.range_mut((Excluded(after), Unbounded)) {
            if *height > until || byte_count >= 2 * REQUEST_BUNDLE_BYTES {
                break;
            }
            if let Some(batch) = &stored.batch
                && held.binary_search(height).is_err()
                && stored
                    .fetched_by
                    .iter()
                    .filter(|node| **node == peer)
                    .count()
                    < MAX_FETCH_COUNT
            {
                stored.fetched_by.push(peer);
                byte_count += count_request_bytes(batch);
                served.push((stored.signed.clone(), batch.clone()));
            }
        }
        served
    }
}
