//! Recent proposals with verified signatures: reordered for the chain, and served to peers.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use curlew_safety::ProposalChain;
use curlew_types::{Height, NodeSet, SignedProposal};

use crate::context::Context;
use crate::mempool::{Batch, BatchStore, Unusable};
use crate::message::{BatchId, Fetch, MAX_LIST_LENGTH, is_direct_height};
use crate::outbox::Transmissions;
use crate::tuning::RETENTION_TIMEOUT;

/// Upper bound on the store. The lowest heights are evicted first.
pub(super) const MAX_PROPOSAL_COUNT: usize = 1024;

pub(crate) struct StoredProposal {
    pub signed: SignedProposal,
    /// Matches `signed.batch_hash`.
    pub batch_ids: Vec<BatchId>,
    pub received_at: Duration,
    pub transmissions: Transmissions,
}

#[derive(Default)]
pub(crate) struct ProposalStore(BTreeMap<Height, StoredProposal>);

impl ProposalStore {
    pub fn get(&self, height: Height) -> Option<&StoredProposal> {
        self.0.get(&height)
    }

    pub(super) fn get_mut(&mut self, height: Height) -> Option<&mut StoredProposal> {
        self.0.get_mut(&height)
    }

    pub fn get_newest(&self) -> Option<&StoredProposal> {
        self.0.values().next_back()
    }

    pub fn renew_fetches(&mut self, peers: NodeSet) {
        (self.0.values_mut()).for_each(|stored| stored.transmissions.renew_fetch(peers));
    }

    pub(super) fn get_newest_aggregators(&self) -> NodeSet {
        (self.get_newest().map(|stored| stored.signed.aggregators)).unwrap_or_default()
    }

    pub(super) fn insert(
        &mut self,
        signed: SignedProposal,
        batch_ids: Vec<BatchId>,
        now: Duration,
    ) {
        let stored = StoredProposal {
            signed,
            batch_ids,
            received_at: now,
            transmissions: Transmissions::default(),
        };
        self.0.insert(stored.signed.header.height, stored);
        if self.0.len() > MAX_PROPOSAL_COUNT {
            self.0.pop_first();
        }
    }

    pub fn remove(&mut self, height: Height) {
        self.0.remove(&height);
    }

    pub fn remove_above(&mut self, height: Height) {
        self.0.retain(|stored_height, _| *stored_height <= height);
    }

    pub(super) fn remove_expired(&mut self, context: &Context, decided_height: Height) {
        while let Some(first) = self.0.first_entry()
            && *first.key() <= decided_height
            && context.has_expired(first.get().received_at, RETENTION_TIMEOUT)
        {
            first.remove();
        }
    }

    pub(super) fn iter_after(&self, height: Height) -> impl Iterator<Item = &StoredProposal> {
        (self.0.range((Excluded(height), Unbounded))).map(|(_, stored)| stored)
    }

    /// Returns the lowest proposal that `chain` can build next, with its batches unless one is invalid.
    pub fn find_next(
        &self,
        chain: &ProposalChain,
        store: &BatchStore,
    ) -> Option<(SignedProposal, Option<Vec<Batch>>)> {
        self.iter_after(chain.get_tip_height())
            .filter(|stored| chain.can_build_on(stored.signed.parent))
            .find_map(|stored| match store.get_verified(&stored.batch_ids) {
                Err(Unusable::NotVerifiedYet) => None,
                result => Some((stored.signed.clone(), result.ok())),
            })
    }

    /// Returns whether a direct proposal after the one at `height` could be built right now.
    pub fn has_ready_direct_successor(&self, mut height: Height, store: &BatchStore) -> bool {
        self.iter_after(height)
            .take_while(|stored| {
                std::mem::replace(&mut height, stored.signed.header.height) == stored.signed.parent
                    && store.get_verified(&stored.batch_ids).is_ok()
            })
            .any(|stored| is_direct_height(stored.signed.header.height))
    }

    /// Returns what lies between `chain` and the newest proposal and has not arrived, lowest first,
    /// and since when this node knows of the oldest such part.
    pub(super) fn find_missing(
        &self,
        chain: &ProposalChain,
        store: &mut BatchStore,
        now: Duration,
    ) -> Option<(Fetch, Duration)> {
        let (mut missing, mut since) = (Fetch::default(), None);
        let tip_height = chain.get_tip_height();
        let mut next = self.get_newest();
        while let Some(stored) = next.filter(|stored| stored.signed.header.height > tip_height) {
            let previous_count = missing.batch_ids.len() + missing.gaps.len();
            let ids = stored.batch_ids.iter().rev();
            missing
                .batch_ids
                .extend(ids.filter(|id| store.name_batch(**id, now)));
            let parent = stored.signed.parent;
            next = None;
            if !chain.can_build_on(parent) {
                next = self
                    .0
                    .range(..=parent)
                    .next_back()
                    .map(|(_, stored)| stored);
                let held_height = next.map_or(tip_height, |stored| {
                    tip_height.max(stored.signed.header.height)
                });
                if held_height < parent {
                    missing.gaps.push((held_height, parent));
                }
            }
            if missing.batch_ids.len() + missing.gaps.len() > previous_count {
                since = Some(stored.received_at.min(since.unwrap_or(now)));
            }
        }
        missing.gaps.reverse();
        missing.gaps.truncate(MAX_LIST_LENGTH - 1);
        missing.batch_ids.reverse();
        missing.batch_ids.truncate(MAX_LIST_LENGTH);
        Some((missing, since?))
    }
}
