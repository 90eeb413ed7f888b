//! A table as one reader forwards with it.

use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{Candidate, DEFAULT_ORIGIN_ID, Entry, LookupIndex, Prefix, Route, Table};

use super::{Availability, CandidateSet, ReaderProfile, Role, Selected, Selector};
use crate::{Cluster, View};

/// One entry per prefix, which holds the selected route. A prefix that rule 5 takes out of the
/// longest match has none, so a plain longest match over these entries is right.
///
/// Routes are selected when they are read. So `clone` is O(1), and building one takes time
/// proportional to the leases, ticks and drains.
#[derive(Clone, Debug, Default)]
pub struct SelectedTable {
    table: Table,
    selector: Arc<Selector>,
}

/// Applies rule 5 to prefixes in their order. It holds the live prefixes that contain the last one,
/// shortest first, each with whether it forwards.
#[derive(Default)]
struct CoveringStack(Vec<(Prefix, bool)>);

impl CoveringStack {
    /// Returns whether `prefix` leaves the longest match.
    fn push_prefix(&mut self, prefix: Prefix, role: Role) -> bool {
        while (self.0.pop_if(|(covering, _)| !covering.contains(&prefix))).is_some() {}
        if matches!(role, Role::Forwarding | Role::Discarding) {
            self.0.push((prefix, role == Role::Forwarding));
        }
        role == Role::Unavailable && (self.0.last()).is_some_and(|(_, forwards)| *forwards)
    }
}

impl From<Table> for SelectedTable {
    /// For a cluster without origins and drains.
    fn from(table: Table) -> Self {
        Self {
            table,
            selector: Arc::default(),
        }
    }
}

impl SelectedTable {
    /// `cluster` is the epoch of `table`.
    pub fn new(table: Table, cluster: &Cluster, reader: &ReaderProfile) -> Self {
        Self {
            selector: Selector::new(cluster, reader, &table.list_controls()).into(),
            table,
        }
    }

    /// `cluster` is the epoch of `view`, or a later one that was built from it.
    pub fn from_view(view: &View, cluster: &Cluster, reader: &ReaderProfile) -> Self {
        let cluster = cluster.select_epoch(view.get_certificate().get_header().cluster_hash);
        Self::new(view.get_table().clone(), cluster, reader)
    }

    pub fn get_table(&self) -> &Table {
        &self.table
    }

    pub fn get_selector(&self) -> &Selector {
        &self.selector
    }

    /// Returns the entries of the prefixes that contain or equal `prefix`, longest first.
    fn iter_covering(&self, prefix: Prefix) -> impl Iterator<Item = (Prefix, Vec<Candidate>)> {
        (self.table.list_covering_prefixes(prefix).into_iter())
            .map(|prefix| (prefix, self.table.list_candidates(&prefix)))
    }

    /// Returns `None` if rule 5 takes `prefix` out of the longest match.
    fn list_matching_candidates(&self, prefix: &Prefix) -> Option<Vec<Candidate>> {
        let candidates = self.table.list_candidates(prefix);
        let is_hidden = self.selector.has_unavailable()
            && self.selector.get_role(&candidates) == Role::Unavailable
            && (self
                .selector
                .find_longest_match(self.iter_covering(*prefix)))
            .is_some_and(|(found, _)| found != *prefix);
        (!is_hidden).then_some(candidates)
    }

    pub fn get_selected(&self, prefix: &Prefix) -> Option<Selected> {
        if self.selector.is_trivial() {
            return self.table.get_entry(prefix).map(select_default);
        }
        (self.selector).select_entry(&self.list_matching_candidates(prefix)?)
    }

    pub fn get_entry(&self, prefix: &Prefix) -> Option<Entry> {
        Some(self.get_selected(prefix)?.entry)
    }

    /// Returns `None` exactly if [`Self::get_entry`] has no route.
    pub fn get_candidates(&self, prefix: &Prefix) -> Option<CandidateSet> {
        (self.selector).build_candidate_set(&self.list_matching_candidates(prefix)?)
    }

    pub fn find_selected_match(&self, address: IpAddr) -> Option<(Prefix, Selected)> {
        if self.selector.is_trivial() {
            let (prefix, entry) = self.table.find_longest_match(address)?;
            return Some((prefix, select_default(entry)));
        }
        (self.selector).find_longest_match(self.iter_covering(address.into()))
    }

    pub fn find_longest_match(&self, address: IpAddr) -> Option<(Prefix, Entry)> {
        let (prefix, selected) = self.find_selected_match(address)?;
        Some((prefix, selected.entry))
    }

    /// Yields the prefixes from `first` on that stay in the longest match, with their entries.
    fn iter_matching(&self, first: Prefix) -> impl Iterator<Item = (Prefix, Vec<Candidate>)> {
        let (mut stack, has_unavailable) =
            (CoveringStack::default(), self.selector.has_unavailable());
        let covering = Vec::from_iter(self.iter_covering(first));
        (covering.into_iter().rev())
            .filter(move |(prefix, _)| *prefix != first)
            .chain(self.table.iter_candidates(first, Prefix::MAX))
            .filter(move |(prefix, candidates)| {
                !(has_unavailable && stack.push_prefix(*prefix, self.selector.get_role(candidates)))
                    && *prefix >= first
            })
    }

    /// Returns the prefixes from `first` on that have a route, in their order.
    pub fn iter_selected(&self, first: Prefix) -> impl Iterator<Item = (Prefix, Selected)> {
        self.iter_matching(first)
            .filter_map(|(prefix, candidates)| {
                let selected = match &candidates[..] {
                    [(DEFAULT_ORIGIN_ID, entry)] if self.selector.is_trivial() => {
                        select_default(entry.clone())
                    }
                    _ => self.selector.select_entry(&candidates)?,
                };
                selected.entry.route.is_some().then_some((prefix, selected))
            })
    }

    /// Like [`Self::iter_selected`], with [`Self::get_candidates`].
    pub fn iter_candidates(&self, first: Prefix) -> impl Iterator<Item = (Prefix, CandidateSet)> {
        self.iter_matching(first)
            .filter_map(|(prefix, candidates)| {
                Some((prefix, self.selector.build_candidate_set(&candidates)?))
            })
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = (Prefix, Route)> {
        (self.iter_selected(Prefix::MIN))
            .filter_map(|(prefix, selected)| Some((prefix, selected.entry.route?)))
    }

    /// Returns a sorted superset of the prefixes whose [`Self::get_entry`] differs in `previous`.
    /// It reads the whole table only if the selector has changed.
    pub fn list_changed_prefixes(&self, previous: &Self) -> Vec<Prefix> {
        let (new, old) = (&*self.selector, &*previous.selector);
        let has_new_drains = new.drained_next_hops != old.drained_next_hops;
        let is_affected = |(origin_id, entry): &Candidate| {
            let Some(route) = &entry.route else {
                return false;
            };
            new.unavailable_origins.get(origin_id) != old.unavailable_origins.get(origin_id)
                || has_new_drains
                    && route.get_next_hops().iter().any(|&next_hop| {
                        let address = next_hop.to_canonical();
                        new.drained_next_hops.get(&address) != old.drained_next_hops.get(&address)
                            || new.substitute_next_hop(next_hop)
                                != old.substitute_next_hop(next_hop)
                    })
        };
        self.list_changes(previous, is_affected)
    }

    /// Returns a sorted superset of the prefixes whose [`Self::get_candidates`] differs in `previous`.
    /// A lease or a drain adds only those that enter or leave the longest match.
    pub fn list_changed_candidates(&self, previous: &Self) -> Vec<Prefix> {
        self.list_changes(previous, |_| false)
    }

    /// Goes from `previous` to this table's entries, and then to its selector.
    fn list_changes(
        &self,
        previous: &Self,
        is_affected: impl Fn(&Candidate) -> bool,
    ) -> Vec<Prefix> {
        let (new, old) = (&*self.selector, &*previous.selector);
        let mut prefixes = (self.table).list_changed_origin_prefixes(&previous.table, |id| {
            new.preferences.contains_key(&id) || old.preferences.contains_key(&id)
        });
        let sorted_count = prefixes.len();
        if old.has_unavailable() {
            prefixes.extend(self.list_uncovered_prefixes(previous, &prefixes));
        }
        if new != old {
            let has_new_preferences = new.preferences != old.preferences;
            let mut stacks = [new, old].map(|selector| (selector, CoveringStack::default()));
            for (prefix, candidates) in self.table.iter_candidates(Prefix::MIN, Prefix::MAX) {
                let [is_hidden, was_hidden] = stacks.each_mut().map(|(selector, stack)| {
                    selector.has_unavailable()
                        && stack.push_prefix(prefix, selector.get_role(&candidates))
                });
                let is_changed = |candidate: &Candidate| {
                    has_new_preferences
                        && new.preferences.get(&candidate.0) != old.preferences.get(&candidate.0)
                        || is_affected(candidate)
                };
                if is_hidden != was_hidden || !is_hidden && candidates.iter().any(is_changed) {
                    prefixes.push(prefix);
                }
            }
        }
        if prefixes.len() > sorted_count {
            prefixes.sort();
            prefixes.dedup();
        }
        prefixes
    }

    /// Returns the unavailable prefixes inside those of the sorted `changed_prefixes` whose role has
    /// changed, under the selector of `previous`.
    fn list_uncovered_prefixes(&self, previous: &Self, changed_prefixes: &[Prefix]) -> Vec<Prefix> {
        let (selector, mut prefixes) = (&previous.selector, Vec::new());
        let mut scanned_prefix: Option<Prefix> = None;
        for prefix in changed_prefixes {
            let get_role = |table: &Table| selector.get_role(&table.list_candidates(prefix));
            if scanned_prefix.is_some_and(|scanned| scanned.contains(prefix))
                || get_role(&self.table) == get_role(&previous.table)
            {
                continue;
            }
            scanned_prefix = Some(*prefix);
            prefixes.extend(
                (self
                    .table
                    .iter_candidates(*prefix, prefix.get_last_subprefix()))
                .filter(|(_, candidates)| selector.get_role(candidates) == Role::Unavailable)
                .map(|(prefix, _)| prefix),
            );
        }
        prefixes
    }

    /// Makes `index`, which holds `previous`, hold this table.
    pub fn update_index(&self, index: &mut LookupIndex, previous: &Self) {
        let entry_count = self.table.get_entry_count();
        if self.selector.is_trivial() {
            if !previous.selector.is_trivial() {
                *index = LookupIndex::default();
            }
            index.set_table(&self.table);
        } else if previous.selector.is_trivial() || index.is_undersized(entry_count) {
            *index = LookupIndex::with_capacity(entry_count);
            for (prefix, selected) in self.iter_selected(Prefix::MIN) {
                index.insert_entry(prefix, selected.entry);
            }
        } else {
            let prefixes = self.list_changed_prefixes(previous);
            if prefixes.len() < entry_count / MAX_SCANNED_ENTRIES_PER_CHANGE {
                for prefix in prefixes {
                    index.insert_entry(prefix, self.get_entry(&prefix).unwrap_or(ABSENT_ENTRY));
                }
                return;
            }
            let mut routes = self.iter_selected(Prefix::MIN).peekable();
            for prefix in prefixes {
                while routes.next_if(|(other, _)| *other < prefix).is_some() {}
                let found = routes.next_if(|(other, _)| *other == prefix);
                index.insert_entry(prefix, found.map_or(ABSENT_ENTRY, |found| found.1.entry));
            }
        }
    }
}

/// A scan of this many entries takes about as long as reading one prefix by its key.
const MAX_SCANNED_ENTRIES_PER_CHANGE: usize = 8;

const ABSENT_ENTRY: Entry = Entry {
    epoch: 0,
    version: 0,
    operator_id: 0,
    route: None,
};

fn select_default(entry: Entry) -> Selected {
    Selected {
        origin_id: DEFAULT_ORIGIN_ID,
        entry,
        availability: Availability::default(),
    }
}
