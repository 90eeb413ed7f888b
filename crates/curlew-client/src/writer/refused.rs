//! The recorded requests that a full table has refused. Only a faulty node can get them decided.

use std::collections::HashMap;

use curlew_table::{Entry, Prefix, Record, Route};
use curlew_types::{OperatorId, RequestId, WireRequest};

type UnrankedUpdate = (Prefix, OperatorId, Option<Route>);

/// Of the updates that differ only in their rank, only the highest needs its record.
#[derive(Default)]
pub struct RefusedRequests {
    /// The epoch, the version and the request of each such update.
    highest: HashMap<UnrankedUpdate, ((u64, u64), RequestId)>,
    /// The number of items of `highest` that name each request.
    update_counts: HashMap<RequestId, usize>,
}

impl RefusedRequests {
    /// Returns the requests that need no record any more, which may include `request`.
    pub fn add_request(&mut self, request: &WireRequest) -> Vec<RequestId> {
        let id = request.get_id();
        let mut affected_ids = vec![id];
        self.update_counts.entry(id).or_default();
        for (prefix, entry) in iter_entries(request) {
            let rank = (entry.epoch, entry.version);
            let key = (prefix, entry.operator_id, entry.route);
            if (self.highest.get(&key)).is_some_and(|(highest, _)| *highest >= rank) {
                continue;
            }
            *self.update_counts.entry(id).or_default() += 1;
            if let Some((_, previous_id)) = self.highest.insert(key, (rank, id)) {
                *self.update_counts.entry(previous_id).or_default() -= 1;
                affected_ids.push(previous_id);
            }
        }
        affected_ids.retain(|id| {
            self.update_counts.get(id) == Some(&0) && self.update_counts.remove(id).is_some()
        });
        affected_ids
    }

    pub fn contains_update(&self, prefix: Prefix, entry: &Entry) -> bool {
        (self
            .highest
            .get(&(prefix, entry.operator_id, entry.route.clone())))
        .is_some_and(|(highest, _)| *highest >= (entry.epoch, entry.version))
    }
}

pub fn iter_entries(request: &WireRequest) -> impl Iterator<Item = (Prefix, Entry)> {
    (request.iter_records().filter_map(Record::into_entry))
        .map(|(prefix, _, entry)| (prefix, entry))
}
