//! Keeps the relay's path to its sources. A wrong route that covered them would stop its own
//! withdrawal from arriving, so each covered source gets a pin: a route for exactly its address.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use curlew_client::follower::list_covering_prefixes;
use curlew_table::Table;

use super::routes::RouteMap;
use crate::relay::netlink::route::{Action, ForwardingPath, LOCAL_TABLE_ID};
use crate::relay::resolver::{Resolution, Resolver};

/// Most paths remembered for one address.
const MAX_PATH_COUNT: usize = 8;

pub(super) struct Pins {
    table_id: u32,
    /// The paths that each pinned address has had, the current one first.
    paths: BTreeMap<IpAddr, VecDeque<ForwardingPath>>,
}

/// What the pins depend on.
pub(super) struct PinInputs<'a> {
    pub sources: &'a BTreeSet<IpAddr>,
    /// `None` before the first view, when the routes of an earlier run may cover the sources.
    pub table: Option<&'a Table>,
    pub installed: &'a RouteMap,
    pub resolver: &'a Resolver,
    /// No view has arrived recently.
    pub is_stalled: bool,
}

impl Pins {
    pub fn new(table_id: u32) -> Self {
        let paths = BTreeMap::new();
        Self { table_id, paths }
    }

    /// Makes each address that the host has no route to try its next path.
    pub fn rotate_paths(&mut self) {
        for paths in self.paths.values_mut() {
            paths.rotate_left(paths.len().min(1));
        }
    }

    /// Lists the gateways that the pins have had, and all those of the host's routes to their addresses.
    pub fn list_gateways(&self, resolver: &Resolver) -> Vec<IpAddr> {
        let mut gateways = Vec::new();
        for (address, paths) in &self.paths {
            gateways.extend(paths.iter().filter_map(|path| path.gateway));
            resolver
                .host
                .find_source_route(*address, self.table_id, &mut |path| {
                    gateways.extend(path.gateway);
                    false
                });
        }
        gateways
    }

    pub fn compute_routes(&mut self, inputs: &PinInputs) -> RouteMap {
        let (resolver, pin_table_id) = (inputs.resolver, self.table_id);
        let find_host_route = |address| {
            resolver
                .host
                .find_source_route(address, pin_table_id, &mut |path| {
                    !resolver.has_failed_gateway(path)
                })
        };
        // Reverse-path filtering would drop the ARP requests of a gateway that is routed elsewhere.
        let gateways =
            (inputs.sources.iter()).filter_map(|source| match find_host_route(*source)? {
                (_, Resolution::Forward(path)) => path.gateway.filter(IpAddr::is_ipv4),
                _ => None,
            });
        let mut addresses = BTreeSet::from_iter(gateways.chain(inputs.sources.iter().copied()));
        // Without a path of the host, a pin outlasts the withdrawal of the route that it came from.
        addresses.retain(|&address| {
            let current = self.paths.get(&address).and_then(VecDeque::front);
            let has_host_path = match find_host_route(address) {
                Some((_, Resolution::Forward(path))) if current == Some(&path) => {
                    inputs.is_usable(&path)
                }
                Some((_, Resolution::Forward(path))) => inputs.is_working(&path),
                _ => false,
            };
            inputs.is_covered(address)
                || !has_host_path && inputs.installed.contains_key(&address.into())
        });
        self.paths.retain(|address, _| addresses.contains(address));
        let compute_route = |address: IpAddr| {
            let action = match find_host_route(address) {
                Some((LOCAL_TABLE_ID, _)) => return None,
                Some((table_id, Resolution::Forward(host_path))) => {
                    let path = self.select_path(address, Some(host_path), inputs)?;
                    if path == host_path && table_id != self.table_id {
                        Action::Throw
                    } else {
                        Action::Forward(Arc::new(path))
                    }
                }
                _ => Action::Forward(Arc::new(self.select_path(address, None, inputs)?)),
            };
            Some((address.into(), action))
        };
        addresses.into_iter().filter_map(compute_route).collect()
    }

    /// Prefers `host_path`. Without it the relay depends on certified routes, and keeps the current
    /// path until that fails, whatever they say by then. A certified route may be wrong, so a pin
    /// leaves a failed gateway only while no view arrives.
    fn select_path(
        &mut self,
        address: IpAddr,
        host_path: Option<ForwardingPath>,
        inputs: &PinInputs,
    ) -> Option<ForwardingPath> {
        let paths = self.paths.entry(address).or_default();
        if let Some(path) = host_path.filter(|path| inputs.is_working(path)) {
            *paths = [path].into();
            return host_path;
        }
        let installed = match inputs.installed.get(&address.into()) {
            Some(Action::Forward(path)) => Some(**path),
            _ => None,
        };
        let certified = list_covering_prefixes(address).filter_map(|prefix| {
            let route = inputs.table?.get_entry(&prefix)?.route?;
            ((inputs.resolver).select_for_prefix(prefix, route.get_next_hops())?).get_path()
        });
        for path in installed.into_iter().chain(host_path).chain(certified) {
            if !paths.contains(&path) {
                paths.truncate(MAX_PATH_COUNT - 1);
                paths.push_back(path);
            }
        }
        let working_index = paths
            .iter()
            .position(|path| inputs.is_stalled && inputs.is_working(path));
        let Some(index) = working_index.or(paths.iter().position(|path| inputs.is_usable(path)))
        else {
            return host_path;
        };
        paths.rotate_left(index);
        paths.front().copied()
    }
}

impl PinInputs<'_> {
    /// A withdrawn route counts until it has left the kernel.
    fn is_covered(&self, address: IpAddr) -> bool {
        // With a view, a route for exactly `address` is in that view or is the pin itself.
        let mut prefixes = list_covering_prefixes(address).skip(self.table.is_some().into());
        (self.table).is_some_and(|table| table.find_longest_match(address).is_some())
            || prefixes.any(|prefix| self.installed.contains_key(&prefix))
    }

    fn is_working(&self, path: &ForwardingPath) -> bool {
        self.is_usable(path) && !self.resolver.has_failed_gateway(path)
    }

    fn is_usable(&self, path: &ForwardingPath) -> bool {
        let is_down = |gateway| self.resolver.down_next_hops.contains(&gateway);
        self.resolver.host.can_forward(path) && !path.gateway.is_some_and(is_down)
    }
}
