//! Recent batches by id: those that proposals name, those of lanes, and those that peers may fetch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};
use foldhash::HashMap;

use super::Batch;
use crate::context::Context;
use crate::interface::MAX_MESSAGE_BYTES;
use crate::message::{BatchBody, BatchId};
use crate::outbox::Transmissions;
use crate::tuning::{DELTA, RETENTION_TIMEOUT};
use crate::verification::Origin;

/// Above this, the oldest entries outside lanes are evicted early. A node fetches again what it still needs.
const MAX_STORED_BYTES: usize = 64 << 20;
/// Upper bound on the bodies from one peer that no proposal has named yet.
const MAX_UNNAMED_BYTES: usize = MAX_MESSAGE_BYTES;

#[derive(Default)]
enum State {
    #[default]
    Unverified,
    Verifying,
    /// The requests of the body that were not decided when it was verified.
    Verified(Batch),
    Invalid,
}

#[derive(Default)]
struct Entry {
    body: Option<BatchBody>,
    state: State,
    is_named: bool,
    is_named_in_term: bool,
    /// The number of ended terms in which a proposal named the batch.
    term_count: u32,
    /// The peer that sent the body, until a proposal names it.
    charged_peer: Option<NodeIndex>,
    /// The number of positions in lanes that hold the batch. The entry stays while there is one.
    pin_count: usize,
    /// Its lane has dropped the batch before any proposal named it.
    is_retention_renewed: bool,
    /// A quorum has reported holding the batch.
    is_replicated: bool,
    used_at: Duration,
    transmissions: Transmissions,
}

impl Entry {
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.body.as_ref().map_or(0, BatchBody::get_byte_count)
    }

    fn release_charge(&mut self, unnamed_bytes: &mut BTreeMap<NodeIndex, usize>) {
        if let Some(peer) = self.charged_peer.take() {
            *unnamed_bytes.entry(peer).or_default() -= self.get_memory_bytes();
        }
    }
}

/// Why the batches of a proposal cannot be joined.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Unusable {
    NotVerifiedYet,
    Invalid,
}

#[derive(Default)]
pub(crate) struct BatchStore {
    entries: HashMap<BatchId, Entry>,
    /// Each entry once, with its `used_at` as of the time that it was added here.
    expiry_queue: VecDeque<(Duration, BatchId)>,
    byte_count: usize,
    /// The part of `byte_count` in pinned entries, which the lanes bound.
    pinned_bytes: usize,
    unnamed_bytes: BTreeMap<NodeIndex, usize>,
    /// Candidates for verification: named ones, then those sent ahead of their proposal.
    verification_queues: [VecDeque<BatchId>; 2],
    /// Nobody answers for a body that no proposal names. So after one invalid body, the rest of the
    /// term verifies only named ones, or forged signatures could saturate this node.
    has_invalid_body: bool,
    adopted_at: Duration,
}

impl BatchStore {
    /// Returns the entry for `id`, whose retention starts again.
    fn use_entry(&mut self, id: BatchId, now: Duration) -> &mut Entry {
        let entry = self.entries.entry(id).or_insert_with(|| {
            self.expiry_queue.push_back((now, id));
            self.byte_count += size_of::<Entry>();
            Entry::default()
        });
        entry.used_at = now;
        entry
    }

    /// Keeps `body` for peers to fetch.
    pub(super) fn insert_body(&mut self, body: &BatchBody, now: Duration) {
        let entry = self.use_entry(body.get_id(), now);
        if entry.body.replace(body.clone()).is_none() {
            if entry.is_named {
                self.verification_queues[0].push_back(body.get_id());
            }
            self.byte_count += body.get_byte_count();
        }
    }

    pub fn insert_verified(&mut self, batch: &Batch, now: Duration) {
        self.insert_body(batch.get_body(), now);
        self.use_entry(batch.get_id(), now).state = State::Verified(batch.clone());
    }

    pub(super) fn pin_body(&mut self, body: &BatchBody, now: Duration) {
        self.insert_body(body, now);
        let entry = self.use_entry(body.get_id(), now);
        entry.pin_count += 1;
        self.pinned_bytes += entry.get_memory_bytes() * usize::from(entry.pin_count == 1);
    }

    /// Drops an unverified body that nothing else needs, so that a flooded lane evicts no other batch. A
    /// verified one stays for `RETENTION_TIMEOUT`: this node has reported it, so a proposal may yet name it.
    pub(super) fn unpin_body(&mut self, id: &BatchId) {
        let entry = self.entries.get_mut(id).expect("a pinned entry stays");
        entry.pin_count -= 1;
        if entry.pin_count == 0 {
            self.pinned_bytes -= entry.get_memory_bytes();
            if matches!(entry.state, State::Verified(_)) {
                entry.is_retention_renewed = !entry.is_named;
            } else if let Some(body) =
                (entry.body).take_if(|_| !entry.is_named && entry.charged_peer.is_none())
            {
                self.byte_count -= body.get_byte_count();
                entry.state = State::Unverified;
            }
        }
    }

    pub(super) fn mark_replicated(&mut self, id: &BatchId) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.is_replicated = true;
        }
    }

    pub(super) fn is_in_lane(&self, id: &BatchId) -> bool {
        (self.entries.get(id)).is_some_and(|entry| entry.pin_count > 0)
    }

    pub fn is_replicated(&self, id: &BatchId) -> bool {
        self.entries
            .get(id)
            .is_some_and(|entry| entry.is_replicated)
    }

    /// Stores `body` if a proposal names it. Returns whether the store holds it.
    pub(super) fn complete_entry(&mut self, body: &BatchBody, now: Duration) -> bool {
        let is_missing = (self.entries.get(&body.get_id()))
            .filter(|entry| entry.is_named || entry.body.is_some())
            .map(|entry| entry.body.is_none());
        if is_missing == Some(true) {
            self.insert_body(body, now);
        }
        is_missing.is_some()
    }

    /// Stores a body that a proposal names, or one that `peer` may send ahead of its proposal.
    /// With `verify_ahead`, such a body is verified before it is named. Returns whether it is stored.
    pub fn receive_body(
        &mut self,
        context: &Context,
        peer: NodeIndex,
        body: &BatchBody,
        verify_ahead: bool,
    ) -> bool {
        let id = body.get_id();
        if self.complete_entry(body, context.now) {
            return true;
        }
        let unnamed_bytes = self.unnamed_bytes.entry(peer).or_default();
        if *unnamed_bytes >= MAX_UNNAMED_BYTES
            || !(context.get_proposer() == Some(peer) || context.get_region_peers().contains(peer))
        {
            return false;
        }
        *unnamed_bytes += size_of::<Entry>() + body.get_byte_count();
        self.insert_body(body, context.now);
        self.use_entry(id, context.now).charged_peer = Some(peer);
        if verify_ahead && !self.has_invalid_body {
            self.verification_queues[1].push_back(id);
        }
        true
    }

    /// Records that a proposal names `id`. Returns whether its body is missing.
    pub fn name_batch(&mut self, id: BatchId, now: Duration) -> bool {
        self.use_entry(id, now);
        let entry = self.entries.get_mut(&id).expect("use_entry has added it");
        entry.release_charge(&mut self.unnamed_bytes);
        entry.is_named_in_term = true;
        if !std::mem::replace(&mut entry.is_named, true) && entry.body.is_some() {
            self.verification_queues[0].push_back(id);
        }
        entry.body.is_none()
    }

    /// Returns how many earlier terms have proposed the batch `id`.
    pub fn get_term_count(&self, id: &BatchId) -> u32 {
        self.entries.get(id).map_or(0, |entry| entry.term_count)
    }

    pub(super) fn get_body(&self, id: &BatchId) -> Option<&BatchBody> {
        self.entries.get(id)?.body.as_ref()
    }

    pub(super) fn get_batch(&self, id: &BatchId) -> Result<&Batch, Unusable> {
        match self.entries.get(id).map(|entry| &entry.state) {
            Some(State::Verified(batch)) => Ok(batch),
            Some(State::Invalid) => Err(Unusable::Invalid),
            _ => Err(Unusable::NotVerifiedYet),
        }
    }

    pub fn get_verified(&self, ids: &[BatchId]) -> Result<Vec<Batch>, Unusable> {
        ids.iter().map(|id| self.get_batch(id).cloned()).collect()
    }

    /// Returns a stored body, and the record of the peers that this node has sent it to.
    pub fn get_sendable(&mut self, id: &BatchId) -> Option<(&BatchBody, &mut Transmissions)> {
        let entry = self.entries.get_mut(id)?;
        Some((entry.body.as_ref()?, &mut entry.transmissions))
    }

    pub(super) fn is_unverified(&self, id: &BatchId) -> bool {
        (self.entries.get(id)).is_some_and(|entry| matches!(entry.state, State::Unverified))
    }

    /// Returns the body `id`, unless its verification has begun.
    pub(super) fn start_verification(&mut self, id: &BatchId) -> Option<BatchBody> {
        let entry = self.entries.get_mut(id)?;
        let body = entry
            .body
            .clone()
            .filter(|_| matches!(entry.state, State::Unverified))?;
        entry.state = State::Verifying;
        Some(body)
    }

    pub(super) fn has_named_candidate(&mut self) -> bool {
        while let Some(id) = self.verification_queues[0].front()
            && !self.is_unverified(id)
        {
            self.verification_queues[0].pop_front();
        }
        !self.verification_queues[0].is_empty()
    }

    /// Returns the next body that a proposal names, or else one that was sent ahead of its proposal.
    pub(super) fn take_unverified(&mut self) -> Option<(Origin, BatchBody)> {
        loop {
            let id = (self.verification_queues.iter_mut()).find_map(VecDeque::pop_front)?;
            if let Some(body) = self.start_verification(&id) {
                let is_pinned = self.entries[&id].pin_count > 0;
                return Some((
                    if is_pinned {
                        Origin::Lane(None)
                    } else {
                        Origin::Proposed
                    },
                    body,
                ));
            }
        }
    }

    pub(super) fn set_result(&mut self, id: &BatchId, batch: Option<Batch>) {
        let Some(entry) = self
            .entries
            .get_mut(id)
            .filter(|entry| entry.body.is_some())
        else {
            return;
        };
        // The owner of a lane answers for its batches.
        if batch.is_none() && (entry.is_named || entry.charged_peer.is_some()) {
            self.has_invalid_body = true;
            self.verification_queues[1].clear();
        }
        entry.state = batch.map_or(State::Invalid, State::Verified);
    }

    /// Bodies outlive terms, but a new proposer starts with fresh limits.
    pub(super) fn enter_term(&mut self) {
        self.has_invalid_body = false;
        for entry in self.entries.values_mut() {
            entry.release_charge(&mut self.unnamed_bytes);
            entry.transmissions = Transmissions::default();
            entry.term_count += u32::from(std::mem::take(&mut entry.is_named_in_term));
        }
    }

    pub fn renew_fetches(&mut self, peers: NodeSet) {
        (self.entries.values_mut()).for_each(|entry| entry.transmissions.renew_fetch(peers));
    }

    pub(super) fn record_adoption(&mut self, now: Duration) {
        self.adopted_at = now;
    }

    /// What has arrived since the last adoption stays, so that a stall transmits no body again.
    pub(super) fn remove_expired(&mut self, context: &Context) {
        while let Some((used_at, id)) = self.expiry_queue.pop_front_if(|(used_at, _)| {
            self.byte_count - self.pinned_bytes > MAX_STORED_BYTES
                || (*used_at <= self.adopted_at && context.has_expired(*used_at, RETENTION_TIMEOUT))
        }) {
            let mut entry = self
                .entries
                .remove(&id)
                .expect("only this loop removes entries");
            if entry.pin_count > 0 || std::mem::take(&mut entry.is_retention_renewed) {
                self.expiry_queue.push_back((context.now, id));
                self.entries.insert(id, entry);
            } else if entry.used_at > used_at + DELTA {
                self.expiry_queue.push_back((entry.used_at, id));
                self.entries.insert(id, entry);
            } else {
                entry.release_charge(&mut self.unnamed_bytes);
                self.byte_count -= entry.get_memory_bytes();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn verify_only_named_bodies_after_invalid_one_until_next_term() {
        let (mut store, mut context) = (BatchStore::default(), build_context(0));
        let bodies = [1, 2, 3].map(|version| BatchBody::encode([&*sign_withdrawal(version)]));
        context.cluster = generate_cluster(&Spec::new(16), &mut context.rng)
            .unwrap()
            .cluster
            .into();
        let verify_ahead = |store: &mut BatchStore, body| {
            assert!(store.receive_body(&context, 8, body, true));
            store.take_unverified().is_some()
        };
        assert!(verify_ahead(&mut store, &bodies[0]));
        store.set_result(&bodies[0].get_id(), None);
        assert!(!verify_ahead(&mut store, &bodies[1]));
        store.name_batch(bodies[1].get_id(), context.now);
        assert!(store.take_unverified().is_some());
        store.enter_term();
        assert!(verify_ahead(&mut store, &bodies[2]));
    }

    #[test]
    fn store_body_from_other_region_only_while_proposal_names_it() {
        let (mut store, mut context) = (BatchStore::default(), build_context(0));
        let batch = Batch::build(vec![sign_withdrawal(1)]);
        let (id, body) = (batch.get_id(), batch.get_body());
        assert!(!store.receive_body(&context, 1, body, true));
        assert!(store.name_batch(id, context.now));
        for _ in 0..2 {
            assert!(store.receive_body(&context, 1, body, true));
        }
        assert_eq!(
            store.take_unverified().map(|(_, body)| body.get_id()),
            Some(id)
        );
        assert!(store.take_unverified().is_none());
        store.set_result(&id, Some(batch.clone()));
        assert!(store.get_verified(&[id]).is_ok());

        context.now += RETENTION_TIMEOUT;
        store.remove_expired(&context);
        assert_eq!(
            store.get_verified(&[id]).err(),
            Some(Unusable::NotVerifiedYet)
        );
        assert_eq!(store.byte_count, 0);
    }
}
