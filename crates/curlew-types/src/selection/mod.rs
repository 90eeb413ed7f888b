//! Selects each prefix's route among the candidates of its origins (`docs/origins.md`).
//!
//! The result depends only on the view, the cluster file, and the reader's region and labels. The
//! rule numbers are those of the manual.

mod explanation;
mod origin_states;
mod table;

use std::collections::BTreeMap;
use std::net::IpAddr;

use curlew_table::{Candidate, DEFAULT_ORIGIN_ID, Entry, OriginId, Prefix, Record, Route};

pub use self::explanation::{CandidateState, Explanation};
pub use self::origin_states::{Availability, OriginState, OriginStates};
pub use self::table::SelectedTable;
use crate::{Cluster, Labels};

/// What selection knows about a reader.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReaderProfile {
    pub region: Option<String>,
    pub labels: Labels,
}

/// The part of rule 2 that depends on the origin alone. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Preference {
    distance: u32,
    lacks_selector: bool,
    is_remote: bool,
}

/// A prefix's routes in the order of rule 2, without their metrics. Prefixes with equal sets have the
/// same next hops under every lease and drain, so they can share one object in a data plane.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CandidateSet(Vec<(OriginId, Route)>);

impl CandidateSet {
    pub fn get_routes(&self) -> &[(OriginId, Route)] {
        &self.0
    }
}

/// The candidate that wins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selected {
    pub origin_id: OriginId,
    /// Its route lacks the drained next hops, and has the other candidates' as backups. If no
    /// candidate has a route, this is the newest tombstone.
    pub entry: Entry,
    pub availability: Availability,
}

/// A prefix's part in longest matches (rule 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Absent,
    /// All its candidates are stale or drained.
    Unavailable,
    Forwarding,
    Discarding,
}

/// A candidate's route, with its position in the order of rule 2.
struct Ranked<'a> {
    index: usize,
    route: &'a Route,
    availability: Availability,
}

/// One reader's selection function in one view. It changes only with the cluster file, a lease's
/// state or a drain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selector {
    /// The origins that rule 1 leaves, `default` included.
    preferences: BTreeMap<OriginId, Preference>,
    /// Those of them that are stale or drained.
    unavailable_origins: BTreeMap<OriginId, Availability>,
    /// By canonical address, with the replacement.
    drained_next_hops: BTreeMap<IpAddr, Option<IpAddr>>,
}

impl Default for Selector {
    /// The selector of a cluster without origins and drains.
    fn default() -> Self {
        let preference = Preference {
            distance: 0,
            lacks_selector: true,
            is_remote: true,
        };
        Self {
            preferences: [(DEFAULT_ORIGIN_ID, preference)].into(),
            unavailable_origins: BTreeMap::new(),
            drained_next_hops: BTreeMap::new(),
        }
    }
}

impl Selector {
    /// `cluster` is the epoch of the view. `controls` are its leases, ticks and drains: all of them, or
    /// those that a proof has for the candidates.
    pub fn new(cluster: &Cluster, reader: &ReaderProfile, controls: &[Record]) -> Self {
        let (states, mut selector) = (OriginStates::new(cluster, controls), Self::default());
        for OriginState {
            origin,
            availability,
            ..
        } in states.origins
        {
            let mut required_labels = origin.relay_selector.iter();
            if !required_labels.all(|(key, value)| reader.labels.get(key) == Some(value)) {
                continue;
            }
            let preference = Preference {
                distance: origin.distance,
                lacks_selector: origin.relay_selector.is_empty(),
                is_remote: origin.region.is_none() || origin.region != reader.region,
            };
            selector.preferences.insert(origin.id, preference);
            if !availability.is_live() {
                selector.unavailable_origins.insert(origin.id, availability);
            }
        }
        selector.drained_next_hops = (states.next_hop_drains.into_iter())
            .map(|(address, drain)| (address, drain.state.get_replacement()))
            .collect();
        selector
    }

    /// Whether every prefix gets the unchanged entry of the origin `default`.
    fn is_trivial(&self) -> bool {
        self.preferences.len() == 1 && self.drained_next_hops.is_empty()
    }

    /// Whether an origin or a next hop is stale or drained, so that a prefix can leave the longest match.
    pub fn has_unavailable(&self) -> bool {
        !self.unavailable_origins.is_empty() || !self.drained_next_hops.is_empty()
    }

    /// Rule 2's sort key, or `None` for a candidate that rule 1 ignores.
    fn get_sort_key(&self, origin_id: OriginId, route: &Route) -> Option<[u32; 5]> {
        let preference = self.preferences.get(&origin_id)?;
        Some([
            preference.distance,
            preference.lacks_selector.into(),
            route.get_metric(),
            preference.is_remote.into(),
            origin_id.into(),
        ])
    }

    /// Rules 1 and 2.
    fn order_candidates<'a>(&self, candidates: &'a [Candidate]) -> Vec<OrderedCandidate<'a>> {
        let mut ordered = Vec::from_iter(candidates.iter().filter_map(|(origin_id, entry)| {
            let route = entry.route.as_ref()?;
            Some(OrderedCandidate {
                sort_key: self.get_sort_key(*origin_id, route)?,
                origin_id: *origin_id,
                entry,
                route,
            })
        }));
        ordered.sort_unstable_by_key(|candidate| candidate.sort_key);
        let mut follows_forwarding = false;
        ordered.retain(|candidate| {
            follows_forwarding |= !candidate.route.is_discard();
            !(follows_forwarding && candidate.route.is_discard())
        });
        ordered
    }

    /// Returns what takes the position of `next_hop`. A replacement is not replaced again.
    fn substitute_next_hop(&self, next_hop: IpAddr) -> Option<IpAddr> {
        match self.drained_next_hops.get(&next_hop.to_canonical()) {
            None => Some(next_hop),
            Some(replacement) => {
                replacement.filter(|address| !self.drained_next_hops.contains_key(address))
            }
        }
    }

    fn get_availability(&self, origin_id: OriginId, route: &Route) -> Availability {
        let mut next_hops = route.get_next_hops().iter();
        Availability {
            lacks_next_hop: !route.is_discard()
                && next_hops.all(|next_hop| self.substitute_next_hop(*next_hop).is_none()),
            ..(self.unavailable_origins.get(&origin_id).copied()).unwrap_or_default()
        }
    }

    /// Rule 3, for `routes` in the order of rule 2.
    fn rank_routes<'a>(
        &self,
        routes: impl Iterator<Item = (OriginId, &'a Route)>,
    ) -> Vec<Ranked<'a>> {
        let rank_route = |(index, (origin_id, route))| Ranked {
            index,
            route,
            availability: self.get_availability(origin_id, route),
        };
        let mut ranked = Vec::from_iter(routes.enumerate().map(rank_route));
        ranked.sort_by_key(|ranked| ranked.availability);
        ranked
    }

    /// Rule 4. A drained next hop remains only if no candidate has another.
    fn combine_routes(&self, first: &Ranked, others: &[Ranked]) -> Route {
        let get_drain = |next_hop: IpAddr| self.drained_next_hops.get(&next_hop.to_canonical());
        let mut next_hops = first.route.get_next_hops().iter();
        let replaced = match next_hops.any(|next_hop| get_drain(*next_hop).is_some()) {
            false => None,
            true if first.availability.lacks_next_hop => {
                (first.route).replace_next_hops(|next_hop| get_drain(next_hop)?.or(Some(next_hop)))
            }
            true => (first.route).replace_next_hops(|next_hop| self.substitute_next_hop(next_hop)),
        };
        let backups = (others.iter().flat_map(|other| other.route.get_next_hops()))
            .filter_map(|next_hop| self.substitute_next_hop(*next_hop));
        (replaced.unwrap_or_else(|| first.route.clone())).with_backups(backups)
    }

    /// Rules 1 to 4 for the entries of one prefix.
    pub fn select_entry(&self, candidates: &[Candidate]) -> Option<Selected> {
        let ordered = self.order_candidates(candidates);
        let ranked = self.rank_routes(ordered.iter().map(OrderedCandidate::get_route));
        let Some((first, others)) = ranked.split_first() else {
            let (origin_id, entry) = (candidates.iter())
                .filter(|(origin_id, _)| self.preferences.contains_key(origin_id))
                .max_by_key(|(_, entry)| entry)?;
            return Some(Selected {
                origin_id: *origin_id,
                entry: entry.clone(),
                availability: Availability::default(),
            });
        };
        Some(Selected {
            origin_id: ordered[first.index].origin_id,
            entry: Entry {
                route: Some(self.combine_routes(first, others)),
                ..*ordered[first.index].entry
            },
            availability: first.availability,
        })
    }

    /// Returns `None` if no candidate has a route.
    pub fn build_candidate_set(&self, candidates: &[Candidate]) -> Option<CandidateSet> {
        let routes = (self.order_candidates(candidates).into_iter())
            .map(|candidate| (candidate.origin_id, candidate.route.with_metric(0)));
        Some(CandidateSet(routes.collect())).filter(|set| !set.0.is_empty())
    }

    /// Returns the route of [`Self::select_entry`] with the metric 0.
    pub fn select_route(&self, set: &CandidateSet) -> Route {
        let ranked = self.rank_routes(set.0.iter().map(|(origin_id, route)| (*origin_id, route)));
        self.combine_routes(&ranked[0], &ranked[1..])
    }

    fn get_role(&self, candidates: &[Candidate]) -> Role {
        let ordered = self.order_candidates(candidates);
        let first_live = ordered.iter().find(|candidate| {
            (self.get_availability(candidate.origin_id, candidate.route)).is_live()
        });
        match first_live {
            Some(candidate) if candidate.route.is_discard() => Role::Discarding,
            Some(_) => Role::Forwarding,
            None if ordered.is_empty() => Role::Absent,
            None => Role::Unavailable,
        }
    }

    /// Rule 5. `covering` yields the prefixes of an address with their entries, longest first.
    pub fn find_longest_match<C: AsRef<[Candidate]>>(
        &self,
        covering: impl IntoIterator<Item = (Prefix, C)>,
    ) -> Option<(Prefix, Selected)> {
        let mut found = None;
        for (prefix, candidates) in covering {
            let role = self.get_role(candidates.as_ref());
            if role == Role::Forwarding || role != Role::Absent && found.is_none() {
                found = Some((prefix, candidates));
            }
            if matches!(role, Role::Forwarding | Role::Discarding) {
                break;
            }
        }
        let (prefix, candidates) = found?;
        Some((prefix, self.select_entry(candidates.as_ref())?))
    }
}

struct OrderedCandidate<'a> {
    sort_key: [u32; 5],
    origin_id: OriginId,
    entry: &'a Entry,
    route: &'a Route,
}

impl<'a> OrderedCandidate<'a> {
    fn get_route(&self) -> (OriginId, &'a Route) {
        (self.origin_id, self.route)
    }
}
