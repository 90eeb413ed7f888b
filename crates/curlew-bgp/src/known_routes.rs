//! The host's last known routes to the protected addresses. A route is absent while its link is down,
//! also at a boot, and what the gateway announces in that time must not prevent its return.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::path::PathBuf;

use borsh::BorshDeserialize;
use curlew_client::follower::tunnel::{EncapsulatedRoutes, LinkGraph};
use curlew_storage::value_file::{deserialize_appended_field, read_value, write_value};
use curlew_table::Prefix;
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;

use crate::host_route::{HostRoute, list_egresses, update_link_graph};

const FORMAT: FileFormat = FileFormat {
    name: "gateway route file",
    magic: *b"CURLEWGR",
    version: 1,
};

/// Most next hops that stay protected after the route to an address has left them.
const MAX_FORMER_GATEWAY_COUNT: usize = 16;

#[derive(Default, BorshDeserialize)]
struct StoredRoutes {
    routes: BTreeMap<IpAddr, HostRoute>,
    #[borsh(deserialize_with = "deserialize_appended_field")]
    encapsulated_routes: EncapsulatedRoutes,
}

pub struct KnownRoutes {
    path: PathBuf,
    previous: BTreeMap<IpAddr, HostRoute>,
    /// The results of the running round of lookups.
    current: BTreeMap<IpAddr, HostRoute>,
    encapsulated_routes: EncapsulatedRoutes,
    link_graph: LinkGraph,
    is_stored: bool,
}

impl KnownRoutes {
    pub fn load(path: PathBuf) -> io::Result<Self> {
        let stored: StoredRoutes = read_value(&path, &FORMAT)?;
        Ok(Self {
            previous: stored.routes,
            encapsulated_routes: stored.encapsulated_routes,
            link_graph: LinkGraph::default(),
            current: BTreeMap::new(),
            is_stored: true,
            path,
        })
    }

    /// Returns the host's own route to `address`, for which the kernel has answered `found`.
    pub fn select_route(
        &mut self,
        address: IpAddr,
        found: Option<HostRoute>,
        is_exported: impl Fn(&Prefix) -> bool,
    ) -> Option<HostRoute> {
        let previous = self.previous.get(&address).cloned();
        let is_absent = found.is_none();
        let route = match found {
            // It may also be the daemon's own route, with the export as its backup.
            Some(found) if found.may_be_export(address, is_exported) => {
                let mut route = previous.or_else(|| self.find_shared_route(address, &found))?;
                if found.prefix_length < route.prefix_length {
                    // The previous route is gone. The export of this prefix stays announced, since
                    // it may be the only path, and no more specific export may outrank it.
                    route = HostRoute {
                        prefix_length: found.prefix_length,
                        gateways: route.gateways,
                        source: route.source,
                        ..HostRoute::default()
                    };
                }
                route.gateways.extend(found.gateways);
                route.gateways.sort();
                route.gateways.dedup();
                route
            }
            // While a next hop's link is down, a daemon may resolve it through another one. It
            // returns only if no export covers it by then.
            Some(mut found) if !found.gateways.is_empty() => {
                let mut former = previous.map(|route| route.gateways).unwrap_or_default();
                former.retain(|gateway| !found.gateways.contains(gateway));
                (found.gateways).extend(former.into_iter().take(MAX_FORMER_GATEWAY_COUNT));
                found
            }
            found => found.or(previous)?,
        };
        self.current.insert(address, route.clone());
        Some(HostRoute { is_absent, ..route })
    }

    /// Returns the longest known route of another address that covers the prefix that has matched `address`.
    fn find_shared_route(&self, address: IpAddr, found: &HostRoute) -> Option<HostRoute> {
        let covering = self.previous.iter().filter(|(other, route)| {
            route.prefix_length <= found.prefix_length
                && Prefix::new_truncated(**other, route.prefix_length)
                    .is_ok_and(|prefix| prefix.contains_address(address))
        });
        let (_, route) = covering.min_by_key(|(_, route)| Reverse(route.prefix_length))?;
        Some(route.clone())
    }

    /// Returns `nodes` and the endpoints of the tunnels that lead to them, or to a present or former next hop.
    pub fn add_tunnel_endpoints(&mut self, nodes: &BTreeSet<IpAddr>) -> BTreeSet<IpAddr> {
        if let Err(error) = update_link_graph(&mut self.link_graph) {
            tracing::warn!(%error, "cannot read the host's links");
        }
        let next_hops = self.previous.values().flat_map(|route| &route.gateways);
        let addresses = nodes.iter().chain(next_hops).copied();
        let previous = self.encapsulated_routes.clone();
        let endpoints = (self.link_graph).list_endpoints(
            addresses,
            &mut self.encapsulated_routes,
            list_egresses,
        );
        self.is_stored &= self.encapsulated_routes == previous;
        nodes | &endpoints
    }

    /// Whether an export of `prefix` can have taken the place of the last known route to `address`.
    pub fn can_be_replaced(&self, address: IpAddr, prefix: &Prefix) -> bool {
        (self.previous.get(&address))
            .is_some_and(|route| prefix.get_length() <= route.prefix_length)
    }

    /// Forgets the addresses that this round has not looked up, and stores the others.
    pub fn finish_round(&mut self) -> io::Result<()> {
        self.is_stored &= self.current == self.previous;
        self.previous = std::mem::take(&mut self.current);
        if !self.is_stored {
            let encoded = encode_borsh(&(&self.previous, &self.encapsulated_routes));
            write_value(&self.path, &FORMAT, &encoded)?;
            self.is_stored = true;
        }
        Ok(())
    }
}
