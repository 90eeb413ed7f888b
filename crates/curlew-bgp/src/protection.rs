//! Keeps the gateway's path to the nodes. A wrong route that took over that path would stop its own
//! withdrawal from arriving, so no announcement may outrank the router's own route to a node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use curlew_client::follower::list_covering_prefixes;
use curlew_table::{Prefix, Route, Table};
use ipnet::IpNet;

use crate::handshake::Parameters;
use crate::host_route::HostRoute;

/// What is known of the router's own route to a protected address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OwnRoute {
    prefix_length: u8,
    /// Otherwise the router may have a more specific route.
    is_exact: bool,
    /// See [`HostRoute::is_displaceable`].
    is_displaceable: bool,
}

/// The addresses on the path between the gateway and the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProtectedAddresses(BTreeMap<IpAddr, OwnRoute>);

/// How the announcements differ from the table.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Exclusions {
    /// The routes of the table that are not announced at all.
    pub withheld: BTreeSet<Prefix>,
    /// The routes of the table that `fragments` replace.
    pub split: BTreeSet<Prefix>,
    /// The largest subnets of each `split` route without a protected address, with that route's prefix.
    pub fragments: BTreeMap<Prefix, Prefix>,
}

impl Exclusions {
    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        (self
            .withheld
            .iter()
            .chain(&self.split)
            .chain(self.fragments.keys()))
        .copied()
    }
}

impl ProtectedAddresses {
    /// The host's routes are the router's own if both share a host, or for a connected subnet.
    /// Otherwise the router is known to have only `node_routes` and a default route.
    pub fn new(
        nodes: &BTreeSet<IpAddr>,
        parameters: &Parameters,
        find_route: impl Fn(IpAddr) -> Option<HostRoute>,
    ) -> Self {
        let peer_route = find_route(parameters.config.peer.ip().to_canonical());
        let is_on_router = peer_route.as_ref().is_some_and(|route| route.is_local);
        let describe_route = |address, host_route: Option<HostRoute>| {
            let known_route = host_route.filter(|route| is_on_router || route.gateways.is_empty());
            let configured_length = (parameters.config.node_routes.iter())
                .filter(|prefix| prefix.contains_address(address))
                .map(Prefix::get_length)
                .max();
            let length =
                (known_route.as_ref().map(|route| route.prefix_length)).max(configured_length);
            OwnRoute {
                prefix_length: length.unwrap_or(0),
                is_exact: length.is_some(),
                is_displaceable: is_on_router
                    && known_route.is_some_and(|route| route.is_displaceable),
            }
        };
        let (mut own_routes, mut gateways) = (BTreeMap::new(), BTreeSet::new());
        for &node in nodes.iter().filter(|node| !node.is_loopback()) {
            let route = find_route(node);
            if route.as_ref().is_none_or(|route| !route.is_local) {
                gateways.extend(route.iter().flat_map(|route| route.gateways.clone()));
                own_routes.insert(node, describe_route(node, route));
            }
        }
        if is_on_router {
            // Reverse-path filtering would drop the ARP requests of a gateway that is routed elsewhere.
            for gateway in gateways.into_iter().filter(IpAddr::is_ipv4) {
                own_routes.insert(gateway, describe_route(gateway, find_route(gateway)));
            }
        } else if !gateways.is_empty() {
            // The nodes' answers return through the router.
            let address = parameters.local_address;
            own_routes.insert(address, describe_route(address, peer_route));
        }
        Self(own_routes)
    }

    pub fn compute_exclusions(
        &self,
        table: &Table,
        get_exported_route: impl Fn(&Prefix) -> Option<Route>,
    ) -> Exclusions {
        let mut exclusions = Exclusions::default();
        for prefix in BTreeSet::from_iter(self.0.keys().copied().flat_map(list_covering_prefixes)) {
            let Some(route) = get_exported_route(&prefix) else {
                continue;
            };
            let outranked = self.list_outranked_routes(prefix, &route);
            // Fragments would outrank a route of the router that the whole prefix does not.
            let can_split =
                |own: &OwnRoute| own.is_exact && own.prefix_length < prefix.get_length();
            if !outranked.iter().all(can_split) {
                exclusions.withheld.insert(prefix);
            } else if !outranked.is_empty() {
                exclusions.split.insert(prefix);
                let mut candidates = list_halves(prefix);
                while let Some(candidate) = candidates.pop() {
                    if (table.get_entry(&candidate)).is_some_and(|entry| entry.route.is_some()) {
                        continue;
                    }
                    let outranked = self.list_outranked_routes(candidate, &route);
                    if outranked.is_empty() {
                        exclusions.fragments.insert(candidate, prefix);
                    } else if outranked.iter().all(can_split) {
                        candidates.extend(list_halves(candidate));
                    }
                }
            }
        }
        exclusions
    }

    /// Returns the router's own routes from which `route` could take a protected address. For an
    /// equal prefix the router prefers its own, and `route` is a backup, which must forward.
    fn list_outranked_routes(&self, prefix: Prefix, route: &Route) -> Vec<OwnRoute> {
        (self.0.range(prefix.get_address()..))
            .take_while(|(address, _)| prefix.contains_address(**address))
            .map(|(_, own)| *own)
            .filter(|own| {
                let loses_tie = own.is_displaceable || route.is_discard();
                own.prefix_length < prefix.get_length() + u8::from(loses_tie)
            })
            .collect()
    }
}

/// A host prefix has none.
fn list_halves(prefix: Prefix) -> Vec<Prefix> {
    let length = prefix.get_length() + 1;
    let halves = IpNet::new_assert(prefix.get_address(), prefix.get_length()).subnets(length);
    (halves.into_iter().flatten())
        .filter_map(|half| Prefix::new(half.network(), length).ok())
        .collect()
}
