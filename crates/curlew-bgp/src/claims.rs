//! Which routes of the table came from this gateway's peer.
//!
//! An entry names only its operator, whose key may also serve other gateways and commands. So the
//! gateway records each route in a log before it submits it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_client::VersionTag;
use curlew_table::{Entry, OriginId, Prefix, Route};
use curlew_types::{View, encode_borsh};
use foldhash::fast::RandomState;
use indexmap::IndexSet;

/// Most routes in [`Claim::earlier`].
const MAX_EARLIER_ROUTE_COUNT: usize = 9;

/// The routes that the gateway has written for one prefix. A forced recovery can restore any of them,
/// so the claim outlasts a tombstone collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Claim {
    /// The peer's last route that was certified, or found in the table, until it is replaced.
    pub certified: Option<Route>,
    /// The routes and withdrawals that were submitted since, and may have been decided.
    pub submitted: Vec<Option<Route>>,
    /// The routes that were or may have been certified before, oldest first.
    pub earlier: Vec<Route>,
    /// The operator that wrote `certified`. It is unknown in a log of version 1, where `certified`
    /// can also be another writer's equal route, unless `earlier` holds it too.
    pub operator_id: Option<u32>,
    /// A Bloom filter of the routes that have left `earlier`.
    pub oldest_routes: [u64; 4],
    /// The highest epoch and version that the prefix had at a change of this claim. Only a forced
    /// recovery brings back a lower entry.
    pub highest_rank: (u64, u64),
}

impl Claim {
    /// Returns the claim once `route` is certified.
    pub fn with_certified(&self, route: Route, operator_id: u32) -> Self {
        let is_unchanged = self.certified.as_ref() == Some(&route) && self.submitted.is_empty();
        let mut claim = self.with_retired_routes(|other| *other != route);
        claim.earlier.retain(|other| *other != route);
        Self {
            certified: Some(route),
            submitted: Vec::new(),
            operator_id: (self.operator_id.filter(|_| is_unchanged)).or(Some(operator_id)),
            ..claim
        }
    }

    /// Returns the claim once the table has no route. A revert can still restore an `earlier` one.
    pub fn with_withdrawal(&self) -> Self {
        Self {
            submitted: Vec::new(),
            operator_id: None,
            ..self.with_retired_routes(|_| true)
        }
    }

    /// Returns the claim once its refused requests have expired, and the table has no entry.
    pub fn with_expired_requests(&self) -> Self {
        let was_certified =
            self.certified.is_some() || !self.earlier.is_empty() || self.oldest_routes != [0; 4];
        match was_certified {
            true => self.with_withdrawal(),
            false => Self::default(),
        }
    }

    /// Returns the claim while the table holds another writer's route in `entry`. It ends for the
    /// routes other than the `announced` one, unless their request can still replace `entry`.
    pub fn with_override(
        &self,
        announced: Option<&Route>,
        entry: &Entry,
        operator_id: u32,
    ) -> Self {
        let may_replace_entry = |route: &Route| {
            VersionTag::from_entry(entry).is_some()
                || (entry.route.iter())
                    .any(|other| route == other || route.get_metric() < other.get_metric())
        };
        let mut claim = self.with_retired_routes(|route| {
            let is_submitted = self.submitted.iter().flatten().any(|other| other == route);
            Some(route) != announced && !(is_submitted && may_replace_entry(route))
        });
        // Without a tag, this route is the other writer's whenever it returns.
        let is_in_entry = |route: &Route| entry.route.as_ref() == Some(route);
        if let Some(index) = claim.earlier.iter().position(is_in_entry) {
            claim.move_to_filter(index..index + 1);
        }
        // The peer has returned to an earlier route, which no other writer has put in the table.
        if announced.is_some_and(|route| claim.earlier.contains(route)) {
            claim.certified = announced.cloned();
        }
        if claim.iter_routes().next().is_none() {
            claim = claim.with_withdrawal();
        } else if entry.route != claim.certified {
            // Any equal route of another writer that a log of version 1 has claimed is gone.
            claim.operator_id.get_or_insert(operator_id);
        }
        claim
    }

    /// Returns the claim once `written` has a receipt, and the table holds `entry`. If another writer
    /// has superseded it, that writer or a revert can still restore the previous route.
    pub fn with_receipt(
        &self,
        written: Option<Route>,
        entry: Option<Entry>,
        operator_id: u32,
    ) -> Self {
        // After a withdrawal, an equal route is that of another gateway or a command.
        let claim = self.with_retired_routes(|route| {
            written.is_none() && Some(route) == self.certified.as_ref()
        });
        let is_owned = (entry.as_ref()).is_some_and(|entry| claim.owns_entry(entry, operator_id));
        let route = match entry.and_then(|entry| entry.route) {
            current if is_owned => current,
            current if current == written => claim.certified.clone(),
            _ => written,
        };
        route.map_or_else(
            || claim.with_withdrawal(),
            |route| claim.with_certified(route, operator_id),
        )
    }

    /// Moves the certified and submitted routes for which `is_retired` holds to `earlier`.
    fn with_retired_routes(&self, is_retired: impl Fn(&Route) -> bool) -> Self {
        let mut claim = self.clone();
        for route in self.iter_routes().filter(|route| is_retired(route)) {
            claim.certified.take_if(|other| other == route);
            claim
                .submitted
                .retain(|other| other.as_ref() != Some(route));
            claim.earlier.retain(|other| other != route);
            claim.earlier.push(route.clone());
        }
        let excess_count = claim.earlier.len().saturating_sub(MAX_EARLIER_ROUTE_COUNT);
        claim.move_to_filter(0..excess_count);
        claim
    }

    /// Moves the routes at `indexes` of `earlier` to `oldest_routes`.
    fn move_to_filter(&mut self, indexes: Range<usize>) {
        for route in self.earlier.drain(indexes) {
            for (word, bit) in (self.oldest_routes.iter_mut()).zip(compute_filter_bits(&route)) {
                *word |= bit;
            }
        }
        self.earlier.shrink_to_fit();
    }

    fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.certified.iter().chain(self.submitted.iter().flatten())
    }

    pub fn contains(&self, route: &Route) -> bool {
        self.iter_routes().any(|claimed| claimed == route)
    }

    fn has_written(&self, route: &Route) -> bool {
        self.contains(route)
            || self.earlier.contains(route)
            || (self.oldest_routes.iter().zip(compute_filter_bits(route)))
                .all(|(word, bit)| word & bit != 0)
    }

    /// Whether a command has written a claimed route in `entry`. It stays that command's unless the
    /// peer announces it.
    pub fn is_repeated_by_command(&self, entry: &Entry, operator_id: u32) -> bool {
        // The gateway of a log of version 1 set no tag.
        let may_be_import = self.operator_id.is_none() && entry.operator_id == operator_id;
        VersionTag::from_entry(entry).is_none()
            && !may_be_import
            && entry.route.iter().any(|route| self.contains(route))
    }

    /// Whether `entry` holds a route of this gateway, which now signs as `operator_id`.
    pub fn owns_entry(&self, entry: &Entry, operator_id: u32) -> bool {
        let Some(route) = &entry.route else {
            return false;
        };
        let is_own_signer =
            entry.operator_id == operator_id || Some(entry.operator_id) == self.operator_id;
        is_own_signer && self.contains(route)
            || match VersionTag::from_entry(entry) {
                Some(VersionTag::Restored) => self.has_written(route),
                Some(VersionTag::Imported) => {
                    (entry.epoch, entry.version) < self.highest_rank && self.has_written(route)
                }
                // A command has put back the peer's route, or undone the writes of a replaced key.
                None if self.certified.as_ref() == Some(route) => {
                    self.operator_id.is_some() || self.earlier.contains(route)
                }
                None => {
                    (self.operator_id).is_some_and(|writer_id| writer_id != operator_id)
                        && self.earlier.contains(route)
                }
            }
    }
}

/// Returns the epoch and version of a prefix for which `view` holds `entry`.
pub fn get_rank(view: &View, entry: Option<&Entry>) -> (u64, u64) {
    entry.map_or((view.get_height().epoch, 0), |entry| {
        (entry.epoch, entry.version)
    })
}

/// Returns the bit of `route` in each word of [`Claim::oldest_routes`].
fn compute_filter_bits(route: &Route) -> [u64; 4] {
    (crc32fast::hash(&encode_borsh(route)).to_le_bytes()).map(|byte| 1 << (byte % 64))
}

pub type PrefixSet = IndexSet<Prefix, RandomState>;

/// The importer writes the claims, and the exporter reads them.
#[derive(Default)]
pub struct Claims {
    by_prefix: BTreeMap<Prefix, Claim>,
    /// The peer's routes that yield to another writer's. The table does not show them to a drain.
    overridden_routes: BTreeMap<Prefix, Route>,
    unsaved_prefixes: PrefixSet,
    /// The prefixes whose claim has changed, while an exporter runs.
    pub changed_prefixes: Option<BTreeSet<Prefix>>,
    /// The operator as which the gateway now signs.
    pub operator_id: u32,
    /// The origin other than `default` into which the gateway imports. It claims all its routes.
    pub origin_id: Option<OriginId>,
}

impl Claims {
    /// Whether `entry` holds a route that this gateway has imported, and not yet withdrawn. The claim of
    /// a failed request outlasts the peer's route, and does not cover another writer's equal one.
    pub fn is_own_import(&self, prefix: &Prefix, entry: &Entry) -> bool {
        let claim = self.get_claim(prefix);
        entry.route.iter().any(|route| claim.contains(route))
            && claim.owns_entry(entry, self.operator_id)
            && !(claim.submitted.contains(&entry.route)
                && claim.is_repeated_by_command(entry, self.operator_id))
    }

    pub fn get_claim(&self, prefix: &Prefix) -> &Claim {
        static EMPTY: Claim = Claim {
            certified: None,
            submitted: Vec::new(),
            earlier: Vec::new(),
            operator_id: None,
            oldest_routes: [0; 4],
            highest_rank: (0, 0),
        };
        self.by_prefix.get(prefix).unwrap_or(&EMPTY)
    }

    pub fn set_claim(&mut self, prefix: Prefix, claim: Claim) {
        let is_changed = if claim == Claim::default() {
            self.by_prefix.remove(&prefix).is_some()
        } else {
            let stored = self.by_prefix.entry(prefix).or_default();
            std::mem::replace(stored, claim) != *stored
        };
        if is_changed {
            self.unsaved_prefixes.insert(prefix);
            if let Some(prefixes) = &mut self.changed_prefixes {
                prefixes.insert(prefix);
            }
        }
    }

    pub fn set_overridden_route(&mut self, prefix: Prefix, route: Option<&Route>) {
        if self.overridden_routes.get(&prefix) != route {
            match route {
                Some(route) => self.overridden_routes.insert(prefix, route.clone()),
                None => self.overridden_routes.remove(&prefix),
            };
            self.unsaved_prefixes.insert(prefix);
        }
    }

    /// The routes that the peer may have announced last.
    pub fn iter_announced_routes(&self, prefix: &Prefix) -> impl Iterator<Item = &Route> {
        let overridden = self.overridden_routes.get(prefix);
        let claimed = self.get_claim(prefix).iter_routes();
        (overridden.into_iter()).chain(claimed.filter(move |_| overridden.is_none()))
    }

    pub fn count_records(&self) -> usize {
        self.by_prefix.len() + self.overridden_routes.len()
    }

    pub fn take_unsaved_prefixes(&mut self) -> PrefixSet {
        std::mem::take(&mut self.unsaved_prefixes)
    }

    /// Returns the claim and the overridden route of each of `prefixes`.
    pub fn list_records(&self, prefixes: &PrefixSet) -> Vec<(Prefix, &Claim, Option<&Route>)> {
        let get_record = |&prefix| {
            (
                prefix,
                self.get_claim(&prefix),
                self.overridden_routes.get(&prefix),
            )
        };
        prefixes.iter().map(get_record).collect()
    }

    /// Sets a claim that follows from a view, in which the prefix has `rank` ([`get_rank`]).
    pub fn update_claim(&mut self, prefix: Prefix, mut claim: Claim, rank: (u64, u64)) {
        let lacks_rank = claim.highest_rank == (0, 0) && claim != Claim::default();
        if lacks_rank || claim != *self.get_claim(&prefix) {
            claim.highest_rank = claim.highest_rank.max(rank);
            self.set_claim(prefix, claim);
        }
    }

    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.by_prefix.keys().copied()
    }

    /// The prefixes that the gateway has not withdrawn.
    pub fn iter_announced_prefixes(&self) -> impl Iterator<Item = Prefix> {
        (self.by_prefix.iter())
            .filter(|(_, claim)| claim.certified.is_some() || !claim.submitted.is_empty())
            .map(|(prefix, _)| *prefix)
            .chain(self.overridden_routes.keys().copied())
    }
}
