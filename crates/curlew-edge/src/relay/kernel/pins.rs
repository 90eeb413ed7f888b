//! Keeps the relay's path to its sources. A wrong route that covered them would stop its own
//! withdrawal from arriving, so each covered source gets a pin: a route for exactly its address.
//! So does each probed next hop, whose probe must take the path by which the relay forwards to it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use curlew_client::follower::tunnel::{Egress, EncapsulatedRoutes};
use curlew_client::follower::{SourceAddresses, list_covering_prefixes};
use curlew_types::SelectedTable;
use netlink_packet_route::IpProtocol;

use super::mirror::RouteMap;
use super::pin_paths::{PinPath, PinPaths, PinRole, PinRoles, StoredPins, UpstreamAddresses};
use crate::relay::netlink::route::{Action, ForwardingPath, LOCAL_TABLE_ID, TunnelPath};
use crate::relay::netlink::rule::Flow;
use crate::relay::resolver::{HostMatch, Resolver, is_link_local};
use crate::relay::state_file::StateFile;

/// Most paths remembered for one address.
const MAX_PATH_COUNT: usize = 8;
const NAME_SERVER_PORT: u16 = 53;

/// A pin serves all flows to its address, so the first one decides.
type Flows = BTreeMap<IpAddr, Flow>;

pub(super) struct Pins {
    table_id: u32,
    probes: Vec<Flow>,
    /// The pinned sources and their gateways.
    flows: Flows,
    paths: PinPaths,
    roles: PinRoles,
    encapsulated_routes: EncapsulatedRoutes,
    upstreams: UpstreamAddresses,
    file: Arc<StateFile<StoredPins>>,
    /// Certified paths that replace a host path which looks healthy. Each lasts until the trial
    /// ends, and then for as long as the relay is subscribed to its address and the path is certified.
    trial_paths: BTreeMap<IpAddr, ForwardingPath>,
    is_in_trial: bool,
    trial_count: usize,
}

/// What the pins depend on.
pub(super) struct PinInputs<'a> {
    pub sources: &'a SourceAddresses,
    /// The addresses of the source to which the relay is subscribed.
    pub subscribed_addresses: Vec<IpAddr>,
    /// The addresses of the sources that do not answer.
    pub unreachable_addresses: Vec<IpAddr>,
    /// `None` before the first view, when the routes of an earlier run may cover the sources.
    pub table: Option<&'a SelectedTable>,
    pub installed: &'a RouteMap,
    pub resolver: &'a Resolver,
    /// No view has arrived recently.
    pub is_stalled: bool,
}

impl Pins {
    pub fn new(table_id: u32, probes: &[SocketAddr], file: Arc<StateFile<StoredPins>>) -> Self {
        // The probe of a link-local address names its link.
        let probes = (probes.iter().filter(|probe| !is_link_local(probe.ip())))
            .map(|probe| Flow::new_tcp(probe.ip(), probe.port()));
        let StoredPins {
            paths,
            upstreams,
            roles,
            encapsulated_routes,
        } = file.value.lock().clone();
        Self {
            table_id,
            probes: probes.collect(),
            flows: Flows::new(),
            paths,
            roles,
            encapsulated_routes,
            upstreams,
            file,
            trial_paths: BTreeMap::new(),
            is_in_trial: false,
            trial_count: 0,
        }
    }

    /// Makes each address try its next path. One that the host has a route to does so until [`Self::end_trial`].
    pub fn rotate_paths(&mut self) {
        for paths in self.paths.values_mut() {
            paths.rotate_left(paths.len().min(1));
        }
        self.is_in_trial = true;
    }

    pub fn is_in_trial(&self) -> bool {
        self.is_in_trial
    }

    pub fn end_trial(&mut self) {
        self.trial_count += usize::from(std::mem::take(&mut self.is_in_trial));
    }

    /// Lists the gateways that the pins have had, and all those of the host's routes to their addresses.
    pub fn list_gateways(&self, resolver: &Resolver) -> Vec<IpAddr> {
        let paths = self.paths.values().flatten();
        let mut gateways = Vec::from_iter(paths.filter_map(|known| known.path.gateway));
        for flow in self.flows.values() {
            (resolver.host).find_source_route(*flow, self.table_id, &mut |path| {
                gateways.extend(path.gateway);
                false
            });
        }
        gateways
    }

    pub fn compute_routes(&mut self, inputs: &PinInputs) -> RouteMap {
        self.trial_paths.retain(|address, path| {
            (self.is_in_trial || inputs.subscribed_addresses.contains(address))
                && inputs.is_working(path)
                && (inputs.iter_certified_paths(*address)).any(|other| other == *path)
        });
        self.upstreams.update_addresses(inputs.sources);
        let mut routes = RouteMap::new();
        let (probe_flows, _) = self.add_gateways(
            self.probes.clone(),
            &mut EncapsulatedRoutes::default(),
            inputs.resolver,
        );
        for (address, flow) in probe_flows {
            if inputs.is_covered(address)
                && let Some(host_route) = self.find_host_route(flow, inputs.resolver)
                && let Some(action) = self.repeat_host_route(address, host_route, inputs)
            {
                routes.insert(address.into(), action);
            }
        }
        let mut encapsulated_routes = std::mem::take(&mut self.encapsulated_routes);
        let source_flows = self.list_source_flows(inputs.sources);
        let (mut flows, transit_addresses) =
            self.add_gateways(source_flows, &mut encapsulated_routes, inputs.resolver);
        self.encapsulated_routes = encapsulated_routes;
        for address in flows.keys() {
            let role = self.roles.entry(*address).or_insert(PinRole::Source);
            if transit_addresses.contains(address) {
                *role = PinRole::Transit;
            }
        }
        let absent_neighbors = self.add_former_gateways(&mut flows, inputs);
        flows.retain(|_, flow| self.needs_pin(*flow, inputs));
        // Before the first view it is unknown which addresses are covered.
        self.paths.retain(|address, _| {
            inputs.table.is_none()
                || flows.contains_key(address)
                || absent_neighbors.contains(address)
        });
        for (&address, &flow) in &flows {
            routes
                .extend((self.select_action(flow, inputs)).map(|action| (address.into(), action)));
        }
        self.flows = flows;
        self.paths.retain(|_, paths| !paths.is_empty());
        (self.roles).retain(|address, _| self.paths.contains_key(address));
        let mut stored = self.file.value.lock();
        if stored.paths != self.paths
            || stored.upstreams != self.upstreams
            || stored.roles != self.roles
            || stored.encapsulated_routes != self.encapsulated_routes
        {
            stored.roles.clone_from(&self.roles);
            (stored.encapsulated_routes).clone_from(&self.encapsulated_routes);
            stored.paths.clone_from(&self.paths);
            stored.upstreams.clone_from(&self.upstreams);
            self.file.changes.notify_one();
        }
        routes
    }

    fn list_source_flows(&self, sources: &SourceAddresses) -> Vec<Flow> {
        let servers = (self.upstreams.relays.values().flatten())
            .chain(sources.iter_servers())
            .map(|server| Flow::new_tcp(server.ip(), server.port()));
        let name_servers = self.upstreams.name_servers.iter().map(|address| Flow {
            address: address.to_canonical(),
            protocol: IpProtocol::Udp,
            port: NAME_SERVER_PORT,
        });
        servers.chain(name_servers).collect()
    }

    /// Reverse-path filtering would drop the ARP requests of an IPv4 gateway that is routed elsewhere,
    /// and Linux would refuse new routes through such an IPv6 gateway.
    /// Also returns the addresses of the gateways and tunnel endpoints.
    fn add_gateways(
        &self,
        mut flows: Vec<Flow>,
        encapsulated_routes: &mut EncapsulatedRoutes,
        resolver: &Resolver,
    ) -> (Flows, BTreeSet<IpAddr>) {
        let mut transit_addresses =
            self.list_tunnel_endpoints(&flows, encapsulated_routes, resolver);
        for &endpoint in &transit_addresses {
            if flows.iter().all(|other| other.address != endpoint) {
                flows.push(Flow::new_tcp(endpoint, 0));
            }
        }
        let gateways = (flows.iter())
            .flat_map(|flow| self.list_host_paths(*flow, resolver))
            .filter_map(|(path, _)| path.gateway)
            .filter(|gateway| !is_link_local(*gateway));
        transit_addresses.extend(gateways);
        flows.extend(
            transit_addresses
                .iter()
                .map(|address| Flow::new_tcp(*address, 0)),
        );
        let flows = flows.into_iter().rev().map(|flow| (flow.address, flow));
        (flows.collect(), transit_addresses)
    }

    /// Keeps the covered IPv6 gateways and tunnel endpoints that have had a pin, since a source's
    /// route may return through one. A neighbor's link may be absent while a source has no route.
    /// Returns the neighbors that are on no link now. A pin through another would outrank their subnet.
    fn add_former_gateways(&self, flows: &mut Flows, inputs: &PinInputs) -> Vec<IpAddr> {
        let mut absent_neighbors = Vec::new();
        let host = &inputs.resolver.host;
        let lacks_route =
            (flows.values()).any(|flow| self.find_host_route(*flow, inputs.resolver).is_none());
        let is_on_link = |known: &PinPath| {
            known.path.gateway.is_none()
                && (lacks_route || known.get_current_path(host).interface_index != 0)
        };
        for (&address, paths) in &self.paths {
            let is_endpoint = host.interfaces.link_graph.has_endpoint(address);
            if self.roles.get(&address) != Some(&PinRole::Source)
                && inputs.is_covered(address)
                && (is_endpoint || address.is_ipv6() && paths.iter().any(is_on_link))
            {
                let flow = Flow::new_tcp(address, 0);
                let path =
                    (self.find_host_route(flow, inputs.resolver)).and_then(HostMatch::get_path);
                if is_endpoint || path.is_some_and(|path| path.gateway.is_none()) {
                    flows.entry(address).or_insert(flow);
                } else {
                    absent_neighbors.push(address);
                }
            }
        }
        absent_neighbors
    }

    fn list_tunnel_endpoints(
        &self,
        flows: &[Flow],
        encapsulated_routes: &mut EncapsulatedRoutes,
        resolver: &Resolver,
    ) -> BTreeSet<IpAddr> {
        let (host, mut host_paths) = (&resolver.host, BTreeMap::<_, Vec<_>>::new());
        for &flow in flows {
            let paths = host_paths.entry(flow.address).or_default();
            paths.extend(self.list_host_paths(flow, resolver));
        }
        let list_egresses = |address| {
            let paths = (host_paths.remove(&address))
                .unwrap_or_else(|| self.list_host_paths(Flow::new_tcp(address, 0), resolver));
            let pin_path = (self.paths.get(&address))
                .and_then(|paths| Some((paths.front()?.get_current_path(host), None)));
            let egresses = (paths.into_iter().chain(pin_path)).map(|(path, endpoint)| Egress {
                interface_index: path.interface_index,
                endpoint,
            });
            egresses.collect()
        };
        let addresses = flows.iter().map(|flow| flow.address);
        (host.interfaces.link_graph).list_endpoints(addresses, encapsulated_routes, list_egresses)
    }

    /// Lists the paths of the host's route for `flow`, with or without an encapsulation.
    fn list_host_paths(&self, flow: Flow, resolver: &Resolver) -> Vec<TunnelPath> {
        let Some(route) = self.find_host_route(flow, resolver) else {
            return Vec::new();
        };
        let mut paths = resolver.host.list_tunnel_paths(route);
        paths.extend((resolver.host.list_paths(route).into_iter()).map(|path| (path, None)));
        paths
    }

    fn find_host_route<'a>(&self, flow: Flow, resolver: &'a Resolver) -> Option<HostMatch<'a>> {
        (resolver.host).find_source_route(flow, self.table_id, &mut |path| {
            !resolver.has_failed_gateway(path)
        })
    }

    /// Without a path of the host, a pin outlasts the withdrawal of the route that it came from.
    fn needs_pin(&self, flow: Flow, inputs: &PinInputs) -> bool {
        let address = flow.address;
        let current = self.paths.get(&address).and_then(|paths| paths.front());
        let has_host_path = (self.find_host_route(flow, inputs.resolver)).is_some_and(|route| {
            match route.get_path() {
                Some(path) if current.is_some_and(|known| known.path == path) => {
                    inputs.is_usable(&path)
                }
                Some(path) => inputs.is_working(&path),
                None => delivers_without_path(route),
            }
        });
        inputs.is_covered(address)
            || self.trial_paths.contains_key(&address)
            || !has_host_path
                && (current.is_some() || inputs.installed.contains_key(&address.into()))
    }

    fn select_action(&mut self, flow: Flow, inputs: &PinInputs) -> Option<Action> {
        let host_route = self.find_host_route(flow, inputs.resolver);
        if !host_route.is_some_and(delivers_without_path) {
            let host_path = host_route.and_then(HostMatch::get_path);
            let is_multipath =
                host_route.is_some_and(|route| inputs.resolver.host.list_paths(route).len() > 1);
            let path = self.select_path(flow.address, host_path, is_multipath, inputs)?;
            if Some(path) != host_path || self.trial_paths.contains_key(&flow.address) {
                return Some(Action::Forward(Arc::new(path)));
            }
        }
        self.repeat_host_route(flow.address, host_route?, inputs)
    }

    /// Returns `None` if no certified route can take precedence. Without policy rules, Linux merges
    /// the IPv4 tables `local` and `main`, so a longer prefix also overrides a local route.
    fn repeat_host_route(
        &self,
        address: IpAddr,
        route: HostMatch,
        inputs: &PinInputs,
    ) -> Option<Action> {
        if route.table_id == LOCAL_TABLE_ID && route.prefix == address.into() {
            return None;
        }
        Some(match route.get_path() {
            _ if ![self.table_id, LOCAL_TABLE_ID].contains(&route.table_id) => Action::Throw,
            // Reverse-path filtering drops the answers that arrive on a link that the pin lacks.
            Some(first) => {
                let mut paths = inputs.resolver.host.list_paths(route);
                // The paths of one route have one source address, and those of IPv6 a gateway.
                paths.retain(|path| {
                    inputs.is_working(path)
                        && (path.source, path.size_limits) == (first.source, first.size_limits)
                        && (address.is_ipv4() || path.gateway.is_some())
                });
                Action::from_shares(paths.into_iter().map(|path| (path, 1)))
                    .unwrap_or_else(|| Action::Forward(Arc::new(first)))
            }
            None => route.action.clone(),
        })
    }

    /// Prefers `host_path`. Without it the relay depends on certified routes, and keeps the current
    /// path until that fails, whatever they say by then. A certified route may be wrong, so a pin
    /// leaves a failed gateway only while no view arrives.
    fn select_path(
        &mut self,
        address: IpAddr,
        host_path: Option<ForwardingPath>,
        is_multipath: bool,
        inputs: &PinInputs,
    ) -> Option<ForwardingPath> {
        let (paths, host) = (
            self.paths.entry(address).or_default(),
            &inputs.resolver.host,
        );
        let certified = inputs.iter_certified_paths(address);
        if let Some(path) = host_path.filter(|path| inputs.is_working(path)) {
            // While its link is down, an IPv6 neighbor must stay known as one.
            paths.retain(|known| {
                address.is_ipv6() && known.path.gateway.is_none() && path.gateway.is_some()
            });
            paths.push_front(PinPath::new(path, host));
            // A gateway may answer neighbor requests, and yet forward nothing.
            if self.is_in_trial && path.gateway.is_some() && inputs.is_unreachable(address) {
                let others = certified.filter(|other| {
                    (is_multipath || other.gateway != path.gateway) && inputs.is_working(other)
                });
                let others = Vec::from_iter(others);
                if let Some(index) = self.trial_count.checked_rem(others.len()) {
                    self.trial_paths.entry(address).or_insert(others[index]);
                }
            }
            return self.trial_paths.get(&address).copied().or(host_path);
        }
        let installed = match inputs.installed.get(&address.into()) {
            Some(Action::Forward(path)) => Some(**path),
            _ => None,
        };
        // The record of an installed route may be older than the deletion of its link.
        let installed =
            installed.filter(|path| host.interfaces.links.contains_key(&path.interface_index));
        let (candidates, mut index) = (
            installed.into_iter().chain(host_path).chain(certified),
            paths.len().min(1),
        );
        for path in candidates.take(MAX_PATH_COUNT - 1) {
            let new = PinPath::new(path, host);
            let path = new.get_current_path(host);
            if !paths
                .iter()
                .any(|known| known.get_current_path(host) == path)
            {
                paths.truncate(MAX_PATH_COUNT - 1);
                paths.insert(index, new);
                index += 1;
            }
        }
        let find_index = |is_match: &dyn Fn(&ForwardingPath) -> bool| {
            (paths.iter()).position(|known| is_match(&known.get_current_path(host)))
        };
        let index = find_index(&|path| inputs.is_stalled && inputs.is_working(path))
            .or_else(|| find_index(&|path| inputs.is_usable(path)))
            // A gateway that is reported as down may still reach the source.
            .or_else(|| find_index(&|path| host_path.is_none() && host.can_forward(path)));
        let Some(index) = index else {
            return host_path;
        };
        paths.rotate_left(index);
        Some(paths.front()?.get_current_path(host))
    }
}

/// Whether `route` delivers packets locally or through a tunnel.
fn delivers_without_path(route: HostMatch) -> bool {
    route.get_path().is_none()
        && matches!(
            route.action,
            Action::Local | Action::Encapsulate(_) | Action::Object(_)
        )
}

impl PinInputs<'_> {
    /// Yields the paths of the routes that cover `address`, the most specific first.
    fn iter_certified_paths(&self, address: IpAddr) -> impl Iterator<Item = ForwardingPath> {
        list_covering_prefixes(address).filter_map(|prefix| {
            let route = self.table?.get_entry(&prefix)?.route?;
            ((self.resolver).select_for_prefix(prefix, route.get_next_hops())?).get_path()
        })
    }

    /// False for a subscribed address, even if an unreachable source shares it.
    fn is_unreachable(&self, address: IpAddr) -> bool {
        let mut name_servers = self.sources.get_name_servers().iter();
        !self.subscribed_addresses.contains(&address)
            && (self.unreachable_addresses.contains(&address)
                || self.sources.is_name_lookup_failing()
                    && name_servers.any(|server| server.to_canonical() == address))
    }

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
