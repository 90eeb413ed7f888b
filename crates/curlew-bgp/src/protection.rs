//! Keeps the gateway's path to the nodes. A wrong route that took over that path would stop its own
//! withdrawal from arriving, so no announcement may outrank the router's own route to a node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use curlew_client::follower::list_covering_prefixes;
use curlew_table::{Prefix, Route};
use curlew_types::SelectedTable;
use ipnet::IpNet;
use netlink_packet_route::route::RouteType;

use crate::handshake::Parameters;
use crate::host_route::{HostRoute, TableRoute};

/// What is known of the router's own route to a protected address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OwnRoute {
    prefix_length: u8,
    /// Otherwise the router may have a more specific route.
    is_exact: bool,
    /// The router may prefer an announcement of the same prefix.
    is_displaceable: bool,
    /// The route is gone, and an exported discard route may hide a less specific one that remains.
    is_absent: bool,
}

/// The addresses on the path between the gateway and the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProtectedAddresses {
    own_routes: BTreeMap<IpAddr, OwnRoute>,
    /// The exports that the router installs as `unreachable`, and that thus act as discard routes.
    unresolved_prefixes: BTreeSet<Prefix>,
}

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
        mut find_route: impl FnMut(IpAddr) -> Option<HostRoute>,
    ) -> Self {
        let peer = parameters.config.peer.ip().to_canonical();
        let peer_route = find_route(peer);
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
                is_absent: is_on_router
                    && known_route.as_ref().is_some_and(|route| route.is_absent),
                is_displaceable: known_route.filter(|_| is_on_router).is_none_or(|route| {
                    route.is_displaceable
                        || route.is_from_daemon && parameters.config.local_preference > 0
                }),
            }
        };
        let (mut own_routes, mut gateways) = (BTreeMap::new(), BTreeSet::new());
        let mut needed_gateways = BTreeSet::from_iter(nodes.iter().copied());
        let mut return_addresses = BTreeSet::from([parameters.local_address]);
        for &node in nodes.iter().filter(|node| !node.is_loopback()) {
            let route = find_route(node);
            if route.as_ref().is_none_or(|route| !route.is_local) {
                if let Some(route) = route.as_ref().filter(|route| !route.gateways.is_empty()) {
                    gateways.extend(route.gateways.iter().copied());
                    needed_gateways.extend(route.gateways.iter().filter(|_| route.is_absent));
                    return_addresses.extend(route.source);
                }
                own_routes.insert(node, describe_route(node, route));
            }
        }
        // No route decides the link of a link-local gateway.
        gateways.retain(
            |gateway| !matches!(gateway, IpAddr::V6(address) if address.is_unicast_link_local()),
        );
        if is_on_router {
            // If a gateway is routed elsewhere, a recursive route cannot resolve, and reverse-path
            // filtering drops its ARP requests.
            for gateway in gateways {
                // Once the node has another route, a former gateway's may be gone for good.
                let route = describe_route(gateway, find_route(gateway));
                own_routes.insert(
                    gateway,
                    OwnRoute {
                        is_absent: route.is_absent && needed_gateways.contains(&gateway),
                        ..route
                    },
                );
            }
        } else {
            // The nodes' answers return through the router, which shares the peer's subnet.
            for address in return_addresses {
                let subnet_route = peer_route.clone().filter(|route| {
                    Prefix::new_truncated(peer, route.prefix_length)
                        .is_ok_and(|subnet| subnet.contains_address(address))
                });
                own_routes.insert(address, describe_route(address, subnet_route));
            }
        }
        Self {
            own_routes,
            unresolved_prefixes: BTreeSet::new(),
        }
    }

    /// Lists the addresses to which the router has lost its route.
    pub fn iter_absent_addresses(&self) -> impl Iterator<Item = IpAddr> {
        (self.own_routes.iter()).filter_map(|(address, own)| own.is_absent.then_some(*address))
    }

    /// Marks the `unreachable` exports among `routes` whose withdrawal gives one of `addresses` a
    /// forwarding route. An export that hides no such route stays, so it forwards once it resolves.
    pub fn mark_unresolved_exports(
        &mut self,
        addresses: &[IpAddr],
        mut routes: Vec<TableRoute>,
        is_exported: impl Fn(&Prefix) -> bool,
    ) {
        routes.sort_by_key(|route| {
            (
                route.table,
                Reverse(route.prefix.get_length()),
                route.metric,
            )
        });
        for table in routes.chunk_by(|first, second| first.table == second.table) {
            for &address in addresses {
                let mut prefixes = Vec::new();
                for route in table
                    .iter()
                    .filter(|route| route.prefix.contains_address(address))
                {
                    let is_export = route.is_from_daemon && is_exported(&route.prefix);
                    if route.kind == RouteType::Unreachable && is_export {
                        prefixes.push(route.prefix);
                        continue;
                    }
                    if route.kind == RouteType::Unicast {
                        self.unresolved_prefixes.extend(prefixes);
                    }
                    break;
                }
            }
        }
    }

    pub fn compute_exclusions(
        &self,
        table: &SelectedTable,
        get_exported_route: impl Fn(&Prefix) -> Option<Route>,
    ) -> Exclusions {
        let mut exclusions = Exclusions::default();
        for prefix in BTreeSet::from_iter(
            self.own_routes
                .keys()
                .copied()
                .flat_map(list_covering_prefixes),
        ) {
            let Some(route) = get_exported_route(&prefix) else {
                continue;
            };
            let is_discard = route.is_discard() || self.unresolved_prefixes.contains(&prefix);
            let outranked = self.list_outranked_routes(prefix, is_discard);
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
                    let outranked = self.list_outranked_routes(candidate, is_discard);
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

    /// Returns the router's own routes from which an export of `prefix` could take a protected address.
    /// For an equal prefix the router prefers its own, and the export is a backup, which must forward.
    fn list_outranked_routes(&self, prefix: Prefix, is_discard: bool) -> Vec<OwnRoute> {
        (self.own_routes.range(prefix.get_address()..))
            .take_while(|(address, _)| prefix.contains_address(**address))
            .map(|(_, own)| *own)
            .filter(|own| {
                let loses_tie = own.is_displaceable || is_discard;
                own.prefix_length < prefix.get_length() + u8::from(loses_tie)
                    || own.is_absent && is_discard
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
