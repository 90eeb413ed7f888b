//! Lookups that apply local next-hop health to a certified view.

use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{Entry, LookupIndex, Prefix, Route};
use curlew_types::View;

use super::State;
use super::health::DownNextHops;

/// A data plane's own index of a relay's view. Lookups take no lock and allocate nothing, and all
/// lookups between two calls of [`Self::apply_changes`] see one view and one state of health.
pub struct ForwardingTable {
    state: Arc<State>,
    view: Option<View>,
    index: LookupIndex,
    down_next_hops: DownNextHops,
}

impl ForwardingTable {
    pub(super) fn new(state: Arc<State>) -> Self {
        let mut table = Self {
            state,
            view: None,
            index: LookupIndex::default(),
            down_next_hops: DownNextHops::default(),
        };
        table.apply_changes();
        table
    }

    /// Moves to the relay's current view and next-hop health, in time proportional to the changes.
    /// Call it between batches of lookups.
    pub fn apply_changes(&mut self) {
        self.view = self.state.publisher.get_view();
        if let Some(view) = &self.view {
            self.index.set_table(view.get_table());
        }
        self.down_next_hops = self.state.health.get_down_next_hops();
    }

    /// Its certificate gives the height and age of every answer. `None` before the relay's first view.
    pub fn get_view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    /// Finds the longest prefix that contains `address` and has a route.
    // A call would pass the address and the match through memory (journal/186-ipv6-lookups.md).
    #[inline(always)]
    pub fn lookup_address(&self, address: IpAddr) -> Option<RouteMatch<'_>> {
        let (prefix, entry) = self.index.find_longest_match(address)?;
        RouteMatch::from_entry(prefix, entry, &self.down_next_hops)
    }

    /// Like [`Self::lookup_address`] for each address, but faster: their memory reads overlap.
    pub fn lookup_addresses(
        &self,
        addresses: &[IpAddr],
    ) -> impl Iterator<Item = Option<RouteMatch<'_>>> {
        self.index.find_longest_matches(addresses).map(|found| {
            let (prefix, entry) = found?;
            RouteMatch::from_entry(prefix, entry, &self.down_next_hops)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteMatch<'a> {
    pub prefix: Prefix,
    /// The certified route.
    pub route: &'a Route,
    /// The route's first healthy next hop, or its first if all are down.
    pub next_hop: IpAddr,
    pub is_healthy: bool,
}

impl<'a> RouteMatch<'a> {
    #[inline(always)]
    pub(super) fn from_entry(
        prefix: Prefix,
        entry: &'a Entry,
        down_next_hops: &DownNextHops,
    ) -> Option<Self> {
        let route = entry.route.as_ref()?;
        let healthy_next_hop = down_next_hops.find_healthy_next_hop(route);
        Some(Self {
            prefix,
            route,
            next_hop: *healthy_next_hop.or(route.get_next_hops().first())?,
            is_healthy: healthy_next_hop.is_some(),
        })
    }
}
