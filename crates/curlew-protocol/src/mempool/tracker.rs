//! Follows a set of requests through the chain until the decided table dominates them.
//!
//! No periodic operation visits every request: a backlog must not slow down the node that has it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_safety::ProposalChain;
use curlew_types::{Author, Height, Request, RequestId, prefetch_requests};
use foldhash::HashMap;

use super::Batch;
use crate::tuning::RETRY_TIMEOUT;

/// Upper bound on the table lookups of one poll that find nothing.
const MAX_FAILED_LOOKUP_COUNT: usize = 256;
/// This many lookups overlap their cache misses.
const PREFETCH_LOOKUP_COUNT: usize = 64;

pub(super) struct Tracked<T> {
    pub request: Request,
    pub added_at: Duration,
    /// The height of a table in the chain that is known to dominate the request.
    pub proposed_height: Option<Height>,
    pub data: T,
}

impl<T> Tracked<T> {
    pub fn is_proposed(&self) -> bool {
        self.proposed_height.is_some()
    }
}

/// Values by ascending sequence number. A removed one keeps its slot until all earlier ones are removed.
struct Slots<V> {
    first_sequence: u64,
    slots: VecDeque<Option<V>>,
}

impl<V> Slots<V> {
    fn get_end_sequence(&self) -> u64 {
        self.first_sequence + self.slots.len() as u64
    }

    fn get(&self, sequence: u64) -> Option<&V> {
        (self
            .slots
            .get(sequence.checked_sub(self.first_sequence)? as usize)?)
        .as_ref()
    }

    fn get_slot(&mut self, sequence: u64) -> Option<&mut Option<V>> {
        (self.slots).get_mut(sequence.checked_sub(self.first_sequence)? as usize)
    }

    fn get_mut(&mut self, sequence: u64) -> Option<&mut V> {
        self.get_slot(sequence)?.as_mut()
    }

    fn remove(&mut self, sequence: u64) -> Option<V> {
        let value = self.get_slot(sequence)?.take();
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_sequence += 1;
        }
        value
    }
}

/// The owner must call [`Self::forget_proposals`] whenever the chain drops its entries.
pub(super) struct RequestTracker<T> {
    /// By sequence number, which ascends with `added_at`. The queues may hold removed numbers.
    entries: Slots<Tracked<T>>,
    sequences: HashMap<RequestId, u64>,
    /// The proposed requests, by the height of the table that dominates them.
    proposed: BTreeMap<Height, Vec<u64>>,
    /// The others, ascending by the time at which they are looked up in the table.
    lookups: VecDeque<(Duration, u64)>,
    update_counts: HashMap<Author, usize>,
    cost: usize,
}

impl<T> Default for RequestTracker<T> {
    fn default() -> Self {
        Self {
            entries: Slots {
                first_sequence: 0,
                slots: VecDeque::new(),
            },
            sequences: HashMap::default(),
            proposed: BTreeMap::new(),
            lookups: VecDeque::new(),
            update_counts: HashMap::default(),
            cost: 0,
        }
    }
}

impl<T: Default> RequestTracker<T> {
    pub fn get_request_count(&self) -> usize {
        self.sequences.len()
    }

    pub fn get_cost(&self) -> usize {
        self.cost
    }

    pub fn get_update_count(&self, author: Author) -> usize {
        self.update_counts.get(&author).copied().unwrap_or(0)
    }

    pub fn contains(&self, request: &Request) -> bool {
        self.sequences.contains_key(&request.get_id())
    }

    /// Iterates from the oldest request to the newest.
    pub fn iter(&self) -> impl Iterator<Item = &Tracked<T>> {
        self.entries.slots.iter().flatten()
    }

    pub fn is_unproposed(&self, request: &Request) -> bool {
        (self.sequences.get(&request.get_id()))
            .and_then(|sequence| self.entries.get(*sequence))
            .is_some_and(|entry| !entry.is_proposed())
    }

    /// Returns the lowest height whose certificate would decide a request.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.proposed.keys().next().copied()
    }

    /// Returns the entry of `request`, which stays as it is if it exists. `proposed_height` is the
    /// height of a table in the chain that already holds it.
    pub fn insert(
        &mut self,
        request: &Request,
        proposed_height: Option<Height>,
        now: Duration,
    ) -> &mut Tracked<T> {
        let end_sequence = self.entries.get_end_sequence();
        let sequence = *(self.sequences.entry(request.get_id())).or_insert(end_sequence);
        if sequence == end_sequence {
            *self.update_counts.entry(request.get_author()).or_default() +=
                request.get_update_count();
            self.cost += request.get_cost();
            match proposed_height {
                Some(height) => self.proposed.entry(height).or_default().push(sequence),
                None => self.lookups.push_back((now + RETRY_TIMEOUT, sequence)),
            }
            self.entries.slots.push_back(Some(Tracked {
                request: request.clone(),
                added_at: now,
                proposed_height,
                data: T::default(),
            }));
        }
        (self.entries.get_mut(sequence)).expect("each id has an entry")
    }

    fn remove(&mut self, sequence: u64) -> Option<Tracked<T>> {
        let entry = self.entries.remove(sequence)?;
        let request = &entry.request;
        self.sequences.remove(&request.get_id());
        let update_count = self.update_counts.entry(request.get_author()).or_default();
        *update_count -= request.get_update_count();
        if *update_count == 0 {
            self.update_counts.remove(&request.get_author());
        }
        self.cost -= request.get_cost();
        Some(entry)
    }

    pub fn remove_expired(&mut self, lifetime: Duration, now: Duration) -> Vec<Tracked<T>> {
        std::iter::from_fn(|| {
            let sequence = self.entries.first_sequence;
            let oldest = self.entries.get(sequence)?;
            (now >= oldest.added_at + lifetime).then(|| self.remove(sequence))?
        })
        .collect()
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    pub fn record_proposal(&mut self, batches: &[Batch], height: Height) {
        if self.sequences.is_empty() {
            return;
        }
        for request in batches.iter().flat_map(Batch::get_requests) {
            if let Some(sequence) = self.sequences.get(&request.get_id())
                && let Some(entry) = self.entries.get_mut(*sequence)
                && !entry.is_proposed()
            {
                entry.proposed_height = Some(height);
                self.proposed.entry(height).or_default().push(*sequence);
            }
        }
    }

    /// The next poll looks the requests up, since a catch-up may have decided them without batches.
    pub fn forget_proposals(&mut self) {
        self.proposed.clear();
        self.lookups.clear();
        for (sequence, slot) in (self.entries.first_sequence..).zip(&mut self.entries.slots) {
            if let Some(entry) = slot {
                entry.proposed_height = None;
                self.lookups.push_back((Duration::ZERO, sequence));
            }
        }
    }

    /// Finds the requests that the chain dominates although no batch was seen to hold them: the
    /// proposer drops superseded ones. Removes and returns those of the others that `is_dropped`.
    pub fn look_up_unproposed(
        &mut self,
        chain: &ProposalChain,
        now: Duration,
        is_dropped: impl Fn(&Tracked<T>) -> bool,
    ) -> Vec<Tracked<T>> {
        let (mut dropped, mut failure_count, mut prefetched_count) = (Vec::new(), 0, 0);
        while failure_count < MAX_FAILED_LOOKUP_COUNT
            && let Some((_, sequence)) = self.lookups.pop_front_if(|(time, _)| now >= *time)
        {
            if prefetched_count == 0 {
                let due = self.lookups.iter().take_while(|(time, _)| now >= *time);
                let sequences = [&sequence]
                    .into_iter()
                    .chain(due.map(|(_, sequence)| sequence));
                let requests = (sequences.take(PREFETCH_LOOKUP_COUNT))
                    .filter_map(|sequence| self.entries.get(*sequence))
                    .filter_map(|entry| (!entry.is_proposed()).then_some(&*entry.request));
                prefetch_requests(chain.get_tip_table(), requests);
                prefetched_count = PREFETCH_LOOKUP_COUNT;
            }
            prefetched_count -= 1;
            let Some(entry) = self
                .entries
                .get_mut(sequence)
                .filter(|entry| !entry.is_proposed())
            else {
                continue;
            };
            if let Some(height) = chain.find_dominating_height(&entry.request) {
                entry.proposed_height = Some(height);
                self.proposed.entry(height).or_default().push(sequence);
            } else if is_dropped(entry) {
                dropped.extend(self.remove(sequence));
            } else {
                failure_count += 1;
                self.lookups.push_back((now + RETRY_TIMEOUT, sequence));
            }
        }
        dropped
    }

    /// Removes the requests that the base of `chain` is known to dominate.
    pub fn remove_decided(&mut self, chain: &ProposalChain) -> Vec<Tracked<T>> {
        let mut decided = Vec::new();
        let base_height = chain.get_base_height();
        while let Some(first) = self
            .proposed
            .first_entry()
            .filter(|first| *first.key() <= base_height)
        {
            decided.extend(
                first
                    .remove()
                    .into_iter()
                    .filter_map(|sequence| self.remove(sequence)),
            );
        }
        decided
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::sign_withdrawal;

    #[test]
    fn keep_order_and_free_slots_after_removals_in_any_order() {
        let (mut tracker, requests) = (
            RequestTracker::<()>::default(),
            [1, 2, 3, 4].map(sign_withdrawal),
        );
        for (time_s, request) in (0..).zip(requests.iter().chain(&requests)) {
            tracker.insert(request, None, Duration::from_secs(time_s));
        }
        assert!(tracker.remove(1).is_some() && tracker.remove(1).is_none());
        assert_eq!(
            (tracker.get_request_count(), tracker.entries.slots.len()),
            (3, 4)
        );
        let expired = tracker.remove_expired(Duration::from_secs(1), Duration::from_secs(3));
        assert!(
            expired
                .iter()
                .map(|entry| &entry.request)
                .eq([&requests[0], &requests[2]])
        );
        tracker.insert(&requests[1], None, Duration::from_secs(9));
        assert!(
            tracker
                .iter()
                .map(|entry| &entry.request)
                .eq([&requests[3], &requests[1]])
        );
        assert_eq!(tracker.entries.slots.len(), 2);
    }
}
