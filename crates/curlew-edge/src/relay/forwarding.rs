//! Lookups that apply local next-hop health to a certified view.

use std::net::IpAddr;

use curlew_table::{Prefix, Route};
use curlew_types::View;

use super::health::DownNextHops;

/// One view and one state of next-hop health. It never changes, and its lookups take no lock.
#[derive(Clone)]
pub struct ForwardingTable {
    view: View,
    down_next_hops: DownNextHops,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouteMatch {
    pub prefix: Prefix,
    /// The certified route.
    pub route: Route,
    /// The route's first healthy next hop, or its first if all are down.
    pub next_hop: IpAddr,
    pub is_healthy: bool,
}

impl ForwardingTable {
    pub(super) fn new(view: View, down_next_hops: DownNextHops) -> Self {
        Self {
            view,
            down_next_hops,
        }
    }

    /// Its certificate gives the height and age of every answer.
    pub fn get_view(&self) -> &View {
        &self.view
    }

    /// Finds the longest prefix that contains `address` and has a route.
    pub fn lookup_address(&self, address: IpAddr) -> Option<RouteMatch> {
        let (prefix, entry) = self.view.get_table().find_longest_match(address)?;
        let route = entry.route?;
        let next_hop = self.down_next_hops.order_next_hops(&route).next()?;
        Some(RouteMatch {
            prefix,
            route,
            next_hop,
            is_healthy: !self.down_next_hops.contains(&next_hop),
        })
    }
}
