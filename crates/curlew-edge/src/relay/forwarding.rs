//! Lookups that apply the next-hop resolver to a certified view.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_table::{Entry, LookupIndex, Prefix, Route};
use curlew_types::{SelectedTable, View};

use super::State;
use super::resolver::{Resolution, Resolver, Selection};

/// A data plane's own index of a relay's view. Lookups take no lock and allocate nothing, and all
/// lookups between two calls of [`Self::apply_changes`] see one view and one state of the next hops.
pub struct ForwardingTable {
    state: Arc<State>,
    view: Option<View>,
    table: SelectedTable,
    index: LookupIndex,
    resolver: Resolver,
}

impl ForwardingTable {
    pub(super) fn new(state: Arc<State>) -> Self {
        let mut table = Self {
            state,
            view: None,
            table: SelectedTable::default(),
            index: LookupIndex::default(),
            resolver: Resolver::default(),
        };
        table.apply_changes();
        table
    }

    /// Moves to the relay's current view and next-hop state, in time proportional to the changes.
    /// A drain or an expired lease takes a pass over the table.
    /// Call it between batches of lookups.
    pub fn apply_changes(&mut self) {
        let selection = self.state.selection.borrow().clone();
        if let Some((view, table)) = selection {
            table.update_index(&mut self.index, &self.table);
            (self.view, self.table) = (Some(view), table);
        }
        self.resolver = self.state.resolver.borrow().clone();
    }

    /// Its certificate gives the height of every answer. `None` before the relay's first view.
    pub fn get_view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    /// The age of [`Self::get_view`]. It also grows if the system clock is slow.
    pub fn get_age(&self) -> Option<Duration> {
        Some(self.state.freshness.get_age(self.view.as_ref()?))
    }

    /// Finds the longest prefix that contains `address` and has a route.
    // A call would pass the address and the match through memory (journal/186-ipv6-lookups.md).
    #[inline(always)]
    pub fn lookup_address(&self, address: IpAddr) -> Option<RouteMatch<'_>> {
        let (prefix, entry) = self.index.find_longest_match(address)?;
        RouteMatch::from_entry(address, prefix, entry, &self.resolver)
    }

    /// Like [`Self::lookup_address`] for each address, but faster: their memory reads overlap.
    pub fn lookup_addresses(
        &self,
        addresses: &[IpAddr],
    ) -> impl Iterator<Item = Option<RouteMatch<'_>>> {
        (self.index.find_longest_matches(addresses).zip(addresses)).map(|(found, address)| {
            let (prefix, entry) = found?;
            RouteMatch::from_entry(*address, prefix, entry, &self.resolver)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteMatch<'a> {
    pub prefix: Prefix,
    /// The certified route, or with [origins](SelectedTable) the one that the relay selects.
    pub route: &'a Route,
    /// The route's first healthy next hop, or else the first that resolves, or else the first.
    /// Among healthy weighted next hops, a hash of the address selects one. It is 0.0.0.0 for a
    /// discard route, whose `resolution` is [`Resolution::Discard`].
    pub next_hop: IpAddr,
    /// Whether `next_hop` resolves, is not reported as down, and has no failed gateway.
    pub is_healthy: bool,
    pub resolution: Resolution,
}

impl<'a> RouteMatch<'a> {
    #[inline(always)]
    pub(super) fn from_entry(
        address: IpAddr,
        prefix: Prefix,
        entry: &'a Entry,
        resolver: &Resolver,
    ) -> Option<Self> {
        let route = entry.route.as_ref()?;
        let selection = if route.is_extended() {
            select_extended(address, prefix, route, resolver)?
        } else {
            resolver.select_for_prefix(prefix, route.get_next_hops())?
        };
        Some(Self {
            prefix,
            route,
            next_hop: selection.next_hop,
            is_healthy: selection.is_healthy,
            resolution: selection.resolution,
        })
    }
}

/// Yields the next hops that share the traffic of `route`, with their weights.
pub(super) fn iter_shares(
    prefix: Prefix,
    route: &Route,
    resolver: &Resolver,
) -> impl Iterator<Item = (Selection, u8)> + Clone {
    let next_hops = route.iter_next_hops();
    resolver.iter_shares(
        next_hops.filter(move |next_hop| resolver.is_candidate(prefix, &next_hop.address)),
    )
}

#[inline(never)]
fn select_extended(
    address: IpAddr,
    prefix: Prefix,
    route: &Route,
    resolver: &Resolver,
) -> Option<Selection> {
    // With equal hash keys, a relay behind another would send all its traffic to one next hop.
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    if route.is_discard() {
        return Some(Selection {
            next_hop: Ipv4Addr::UNSPECIFIED.into(),
            resolution: Resolution::Discard { is_exact: true },
            is_healthy: true,
        });
    }
    let mut shares = iter_shares(prefix, route, resolver);
    let total_weight = shares.clone().map(|(_, weight)| u64::from(weight)).sum();
    let Some(offset) = HASHER.hash_one(address).checked_rem(total_weight) else {
        return resolver.select_for_prefix(prefix, route.get_next_hops());
    };
    let mut end = 0;
    shares.find_map(|(selection, weight)| {
        end += u64::from(weight);
        (offset < end).then_some(selection)
    })
}
