//! The kernel routes that a view and the health of its next hops call for.

use std::collections::BTreeSet;
use std::net::IpAddr;

use curlew_table::{Prefix, Route, Table};

use super::netlink::{KernelNextHop, KernelRoutes};
use super::nexthops::NexthopObjects;
use crate::relay::health::DownNextHops;

/// What the kernel should hold.
#[derive(Clone)]
pub(super) struct Target {
    pub objects: NexthopObjects,
    pub table: Table,
    pub down_next_hops: DownNextHops,
}

/// Linux has no IPv6 route through an IPv4 gateway.
pub(super) fn is_valid_gateway(prefix: Prefix, gateway: &IpAddr) -> bool {
    gateway.is_ipv6() || prefix.get_address().is_ipv4()
}

impl Target {
    /// In order of preference.
    pub fn list_next_hops(
        &self,
        prefix: Prefix,
        route: &Route,
    ) -> impl Iterator<Item = KernelNextHop> {
        let object = self
            .objects
            .get_id(prefix, route)
            .map(KernelNextHop::Object);
        let gateways = self
            .down_next_hops
            .order_next_hops(route)
            .filter(move |gateway| is_valid_gateway(prefix, gateway));
        object
            .into_iter()
            .chain(gateways.map(KernelNextHop::Gateway))
    }

    pub fn get_route(&self, prefix: Prefix) -> Option<Route> {
        self.table.get_entry(&prefix)?.route
    }

    pub fn find_differences(&self, installed: &KernelRoutes) -> BTreeSet<Prefix> {
        let mut installed = installed.iter().peekable();
        let mut differences = Vec::new();
        for (prefix, route) in self.table.iter_routes() {
            while let Some((extra_prefix, _)) = installed.next_if(|(other, _)| **other < prefix) {
                differences.push(*extra_prefix);
            }
            let next_hop = installed
                .next_if(|(other, _)| **other == prefix)
                .map(|(_, next_hop)| *next_hop);
            if next_hop != self.list_next_hops(prefix, &route).next()
                || self.objects.needs_group(prefix, &route)
            {
                differences.push(prefix);
            }
        }
        differences
            .into_iter()
            .chain(installed.map(|(prefix, _)| *prefix))
            .collect()
    }
}
