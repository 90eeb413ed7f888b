//! Follows a set of requests through the chain until the decided table dominates them.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_types::{Author, Height, Request, RequestId};
use foldhash::HashMap;

use super::Batch;
use crate::IdMap;
use crate::safety::ProposalChain;
use crate::tuning::DELTA;

pub(super) struct Tracked<T> {
    pub request: Request,
    /// The start of the request's timer in the current term.
    pub since: Duration,
    /// The height of a table in the chain that dominates the request.
    proposed_height: Option<Height>,
    pub data: T,
}

impl<T> Tracked<T> {
    pub fn is_proposed(&self) -> bool {
        self.proposed_height.is_some()
    }
}

/// The owner must call [`Self::forget_proposals`] whenever the chain drops its entries.
pub(super) struct RequestTracker<T> {
    entries: IdMap<Tracked<T>>,
    /// Ascending by height. May name entries that have been removed.
    proposed: VecDeque<(Height, RequestId)>,
    update_counts: HashMap<Author, usize>,
    cost: usize,
}

impl<T> Default for RequestTracker<T> {
    fn default() -> Self {
        Self {
            entries: IdMap::default(),
            proposed: VecDeque::new(),
            update_counts: HashMap::default(),
            cost: 0,
        }
    }
}

impl<T> RequestTracker<T> {
    pub fn get_request_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_cost(&self) -> usize {
        self.cost
    }

    pub fn get_update_count(&self, author: Author) -> usize {
        self.update_counts.get(&author).copied().unwrap_or(0)
    }

    pub fn contains(&self, request: &Request) -> bool {
        self.entries.contains_key(&request.get_id())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Tracked<T>> {
        self.entries.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Tracked<T>> {
        self.entries.values_mut()
    }

    /// Returns the lowest height whose certificate would decide a request.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.proposed.front().map(|(height, _)| *height)
    }

    /// Returns the entry of `request`, which keeps its time and data if it exists.
    pub fn insert(&mut self, request: &Request, since: Duration, data: T) -> &mut Tracked<T> {
        self.entries.entry(request.get_id()).or_insert_with(|| {
            *self.update_counts.entry(request.get_author()).or_default() +=
                request.get_update_count();
            self.cost += request.get_cost();
            Tracked {
                request: request.clone(),
                since,
                proposed_height: None,
                data,
            }
        })
    }

    fn remove(&mut self, id: &RequestId) -> Option<Tracked<T>> {
        let entry = self.entries.swap_remove(id)?;
        let request = &entry.request;
        *self.update_counts.entry(request.get_author()).or_default() -= request.get_update_count();
        self.cost -= request.get_cost();
        Some(entry)
    }

    pub fn remove_if(
        &mut self,
        mut is_removed: impl FnMut(&mut Tracked<T>) -> bool,
    ) -> Vec<Tracked<T>> {
        let ids: Vec<RequestId> = (self.entries.iter_mut())
            .filter_map(|(id, entry)| is_removed(entry).then_some(*id))
            .collect();
        ids.iter().filter_map(|id| self.remove(id)).collect()
    }

    /// Records that the chain's new tip, at `height`, holds `batches`.
    pub fn record_proposal(&mut self, batches: &[Batch], height: Height) {
        if self.entries.is_empty() {
            return;
        }
        for request in batches.iter().flat_map(Batch::get_requests) {
            let id = request.get_id();
            if let Some(entry) = self
                .entries
                .get_mut(&id)
                .filter(|entry| !entry.is_proposed())
            {
                entry.proposed_height = Some(height);
                self.proposed.push_back((height, id));
            }
        }
    }

    pub fn forget_proposals(&mut self) {
        self.proposed.clear();
        self.iter_mut()
            .for_each(|entry| entry.proposed_height = None);
    }

    /// Finds the requests that the chain dominates although no batch was seen to hold them: the
    /// proposer drops superseded and repeated requests, and a catch-up delivers no batches.
    /// Younger requests than [`DELTA`] are skipped, since nearly all of them are still on their way.
    pub fn look_up_unproposed(&mut self, chain: &ProposalChain, now: Duration) {
        for (id, entry) in &mut self.entries {
            if entry.is_proposed()
                || now < entry.since + DELTA
                || !entry.request.is_dominated_by(chain.get_tip_table())
            {
                continue;
            }
            if entry.request.is_dominated_by(chain.get_base_table()) {
                entry.proposed_height = Some(chain.get_base_height());
                self.proposed.push_front((chain.get_base_height(), *id));
            } else {
                entry.proposed_height = Some(chain.get_tip_height());
                self.proposed.push_back((chain.get_tip_height(), *id));
            }
        }
    }

    /// Removes the requests that the base of `chain` is known to dominate.
    pub fn remove_decided(&mut self, chain: &ProposalChain) -> Vec<Tracked<T>> {
        let mut decided = Vec::new();
        let base_height = chain.get_base_height();
        while let Some((_, id)) = (self.proposed).pop_front_if(|(height, _)| *height <= base_height)
        {
            decided.extend(self.remove(&id));
        }
        decided
    }
}
