//! The routes that the host has without the relay, and the resolution of an address through them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::Prefix;

use super::Resolution;
use super::host_routes::{HostRoute, HostRoutes, iter_by_preference};
use super::interfaces::{Interfaces, LINK_DOWN, LOCAL_ADDRESS, is_link_local};
use crate::relay::netlink::nexthop::Nexthop;
use crate::relay::netlink::route::{
    Action, DEFAULT_TABLE_ID, ForwardingPath, LOCAL_TABLE_ID, MAIN_TABLE_ID, TunnelPath,
};
use crate::relay::netlink::rule::{Flow, Rule, RuleTarget};

const UNUSABLE_ROUTE: Resolution =
    Resolution::Unresolved("the host's route to it rejects or encapsulates packets");

/// Says whether a path takes precedence over the later ones of its prefix. It sees them in order,
/// until it accepts one.
pub type PathFilter<'a> = &'a mut dyn FnMut(&ForwardingPath) -> bool;

/// What a lookup is for. A pin repeats the path of the host's own packets, and Linux goes on sending
/// those to an IPv6 gateway that has left its link. A next hop does not resolve through such a gateway.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    NextHop,
    Pin,
}

/// The host's route to an address.
#[derive(Clone, Copy)]
pub struct HostMatch<'a> {
    pub table_id: u32,
    pub prefix: Prefix,
    pub action: &'a Action,
    pub resolution: Resolution,
    route: &'a HostRoute,
}

impl HostMatch<'_> {
    pub fn get_path(self) -> Option<ForwardingPath> {
        match self.resolution {
            Resolution::Forward(path) => Some(path),
            _ => None,
        }
    }
}

#[derive(Clone, Default)]
pub struct Host {
    pub interfaces: Arc<Interfaces>,
    /// The tables that resolve next hops, in order of precedence. Empty if the relay has no kernel table.
    table_ids: Vec<u32>,
    rules: Arc<[Rule]>,
    pub(super) routes: HostRoutes,
}

impl Host {
    pub fn new(table_id: u32, rules: Vec<Rule>) -> Self {
        let mut table_ids = vec![LOCAL_TABLE_ID, table_id, MAIN_TABLE_ID, DEFAULT_TABLE_ID];
        table_ids.dedup();
        Self {
            table_ids,
            rules: rules.into(),
            ..Self::default()
        }
    }

    /// Returns whether `rules` name a table whose routes have not been followed.
    pub fn replace_rules(&mut self, rules: Vec<Rule>) -> bool {
        let previous_ids = BTreeSet::from_iter(self.iter_table_ids());
        self.rules = rules.into();
        self.iter_table_ids().any(|id| !previous_ids.contains(&id))
    }

    /// Yields the tables whose routes matter, some several times.
    pub fn iter_table_ids(&self) -> impl Iterator<Item = u32> {
        let rule_table_ids = self.rules.iter().filter_map(|rule| match rule.target {
            RuleTarget::Table { table_id, .. } => Some(table_id),
            _ => None,
        });
        self.table_ids.iter().copied().chain(rule_table_ids)
    }

    #[inline(always)]
    pub fn has_routes(&self) -> bool {
        !self.table_ids.is_empty()
    }

    /// Whether every address resolves to [`Resolution::Delegated`].
    #[inline(always)]
    pub fn delegates_all(&self) -> bool {
        !self.has_routes() && !self.interfaces.has_down_subnet()
    }

    pub fn iter_actions(&self) -> impl Iterator<Item = &Action> {
        self.routes.iter_routes().flat_map(|route| &route.actions)
    }

    /// A default route resolves nothing: it would make every next hop that has failed look reachable.
    /// For the same reason, no route that is shorter than the subnet of a failed link does.
    pub fn resolve_address(&self, address: IpAddr, is_preferred: PathFilter) -> Resolution {
        let down_length = self.interfaces.find_down_subnet_length(address);
        if !self.has_routes() {
            return down_length.map_or(Resolution::Delegated, |_| LINK_DOWN);
        }
        if address.is_unspecified() || address.is_multicast() || address.is_loopback() {
            return Resolution::Unresolved("it is not the unicast address of another host");
        }
        if is_link_local(address) {
            return self.interfaces.resolve_link_local(address);
        }
        match self.find_route(
            Purpose::NextHop,
            address,
            down_length.unwrap_or(0).max(1),
            is_preferred,
        ) {
            Some(HostMatch {
                resolution: Resolution::Forward(path),
                route,
                ..
            }) => {
                let gateway = path.gateway.unwrap_or(address);
                // Unlike a connected subnet's route, a static device route may lack the link scope that a gateway needs.
                let is_device_route = path.gateway.is_none()
                    && (path.source.is_none() || !route.properties.has_link_scope);
                Resolution::Forward(ForwardingPath {
                    gateway: Some(gateway),
                    is_onlink: path.is_onlink || is_device_route || needs_onlink(gateway),
                    interface_index: path.interface_index,
                    ..ForwardingPath::default()
                })
            }
            Some(found) => found.resolution,
            None if down_length.is_some() => LINK_DOWN,
            None => Resolution::Unresolved("the host has no route to it, apart from a default"),
        }
    }

    /// Lists every gateway to which `next_hop` can resolve, whichever have failed.
    pub fn list_gateways(&self, next_hop: IpAddr) -> Vec<IpAddr> {
        let mut gateways = vec![next_hop];
        self.resolve_address(next_hop, &mut |path| {
            gateways.extend(path.gateway);
            false
        });
        gateways
    }

    /// Returns the best route that has a working link and at least `min_length` bits.
    fn find_route(
        &self,
        purpose: Purpose,
        address: IpAddr,
        min_length: u8,
        is_preferred: PathFilter,
    ) -> Option<HostMatch<'_>> {
        (self.table_ids.iter()).find_map(|&table_id| {
            self.find_table_route(purpose, table_id, address, min_length, is_preferred)
        })
    }

    /// Returns the route that a pin in `pin_table_id` must preserve. That is the table's own route,
    /// unless a policy rule suppresses it for `flow`.
    pub fn find_source_route(
        &self,
        flow: Flow,
        pin_table_id: u32,
        is_preferred: PathFilter,
    ) -> Option<HostMatch<'_>> {
        let address = flow.address;
        let (mut min_priority, mut has_passed_table, mut found) = (0, false, None);
        for rule in self.rules.iter().filter(|rule| rule.matches_flow(flow)) {
            match rule.target {
                _ if rule.priority < min_priority => {}
                RuleTarget::Goto(priority) => min_priority = priority,
                RuleTarget::Table {
                    table_id,
                    min_length,
                } if found.is_none() => {
                    found = self.find_table_route(
                        Purpose::Pin,
                        table_id,
                        address,
                        min_length,
                        is_preferred,
                    );
                    has_passed_table |= table_id == pin_table_id;
                }
                _ => break,
            }
        }
        match found {
            Some(HostMatch {
                table_id: LOCAL_TABLE_ID,
                ..
            }) => found,
            Some(_) if has_passed_table => found,
            // The pin then affects only other traffic, such as the packets of a tunnel itself.
            Some(_) => self
                .find_table_route(Purpose::Pin, pin_table_id, address, 0, is_preferred)
                .or(found),
            None => self.find_route(Purpose::Pin, address, 0, is_preferred),
        }
    }

    fn find_table_route(
        &self,
        purpose: Purpose,
        table_id: u32,
        address: IpAddr,
        min_length: u8,
        is_preferred: PathFilter,
    ) -> Option<HostMatch<'_>> {
        for (prefix, routes) in self.routes.iter_matches(table_id, address, min_length) {
            let actions = iter_by_preference(routes)
                .flat_map(|route| route.actions.iter().map(move |action| (route, action)));
            let mut first_match = None;
            for (route, action) in actions {
                let build_match = |resolution| HostMatch {
                    table_id,
                    prefix,
                    action,
                    resolution,
                    route,
                };
                let has_path = first_match.is_some();
                let mut is_accepted = |path: &ForwardingPath| {
                    first_match.get_or_insert(build_match(Resolution::Forward(*path)));
                    is_preferred(path)
                };
                let resolution = match action {
                    Action::Forward(path) => {
                        self.resolve_path(purpose, **path, route, &mut is_accepted)
                    }
                    Action::Object(id) => {
                        self.resolve_object(purpose, *id, route, &mut is_accepted)
                    }
                    _ if has_path => break,
                    Action::Discard => Some(Resolution::Discard {
                        is_exact: prefix == address.into(),
                    }),
                    Action::Throw => return None,
                    Action::Local => Some(LOCAL_ADDRESS),
                    Action::Unusable | Action::Encapsulate(_) | Action::Multipath(_) => {
                        Some(UNUSABLE_ROUTE)
                    }
                };
                match resolution {
                    None => {}
                    Some(Resolution::Unresolved(_)) if first_match.is_some() => break,
                    Some(resolution) => return Some(build_match(resolution)),
                }
            }
            if first_match.is_some() {
                return first_match;
            }
        }
        None
    }

    /// Lists the paths with a working link over which the route of `found` spreads its flows.
    pub fn list_paths(&self, found: HostMatch) -> Vec<ForwardingPath> {
        let is_ipv6 = found.prefix.get_address().is_ipv6();
        let routes = (self
            .routes
            .get_routes(&(found.table_id, found.prefix))
            .iter())
        .filter(|route| {
            std::ptr::eq(*route, found.route) || is_ipv6 && route.shares_flows_with(found.route)
        });
        let mut paths = Vec::new();
        let mut add_path = |path: &ForwardingPath| {
            paths.push(*path);
            false
        };
        for route in routes {
            for action in &route.actions {
                match action {
                    Action::Forward(path) => {
                        self.resolve_path(Purpose::Pin, **path, route, &mut add_path)
                    }
                    Action::Object(id) => {
                        self.resolve_object(Purpose::Pin, *id, route, &mut add_path)
                    }
                    _ => None,
                };
            }
        }
        paths
    }

    /// Lists the encapsulating paths of the route of `found`, which [`Self::list_paths`] omits.
    pub fn list_tunnel_paths(&self, found: HostMatch) -> Vec<TunnelPath> {
        let (mut paths, mut object_ids) = (Vec::new(), Vec::new());
        // Each path of an IPv6 multipath route is a route of its own.
        let is_ipv6 = found.prefix.get_address().is_ipv6();
        let routes = (self
            .routes
            .get_routes(&(found.table_id, found.prefix))
            .iter())
        .filter(|route| {
            std::ptr::eq(*route, found.route) || is_ipv6 && route.priority == found.route.priority
        });
        for action in routes.flat_map(|route| &route.actions) {
            match action {
                Action::Encapsulate(tunnel) => paths.push(tunnel.get_path()),
                Action::Object(id) => object_ids.push(*id),
                _ => {}
            }
        }
        while let Some(id) = object_ids.pop() {
            match self.interfaces.objects.get(&id) {
                Some(Some(Nexthop::Group(ids))) => object_ids.extend(ids),
                Some(Some(Nexthop::WeightedGroup(members))) => {
                    object_ids.extend(members.iter().map(|(id, _)| id))
                }
                _ => paths.extend(self.interfaces.tunnel_objects.get(&id)),
            }
        }
        paths
    }

    /// Whether the link of `path` works, and its gateway is still a neighbor there. Linux keeps a
    /// path whose gateway has left its link, but refuses new routes through it.
    pub fn can_forward(&self, path: &ForwardingPath) -> bool {
        let index = path.interface_index;
        let is_neighbor = |gateway| {
            path.is_onlink
                || is_link_local(gateway)
                || self.has_link_route(gateway, index)
                // The route of a subnet may be in a table that is not followed, such as a VRF's.
                || self.interfaces.has_subnet(gateway, index)
        };
        self.interfaces.is_working(index) && path.gateway.is_none_or(is_neighbor)
    }

    fn has_link_route(&self, address: IpAddr, interface_index: u32) -> bool {
        // IPv6 routes have no scope.
        let is_link_path = |route: &HostRoute, path: &ForwardingPath| {
            path.interface_index == interface_index
                && (route.properties.has_link_scope || address.is_ipv6() && path.gateway.is_none())
        };
        let uses_link = |route: &HostRoute, action: &Action| match action {
            Action::Forward(path) => is_link_path(route, path),
            Action::Object(id) => matches!(
                self.interfaces.objects.get(id),
                Some(Some(Nexthop::Path(path))) if is_link_path(route, path)
            ),
            _ => false,
        };
        (self.iter_table_ids())
            .flat_map(|table_id| self.routes.iter_matches(table_id, address, 0))
            .flat_map(|(_, routes)| routes)
            .any(|route| route.actions.iter().any(|action| uses_link(route, action)))
    }

    /// Whether the change from `previous` has deleted routes, which Linux does without a notification.
    pub fn has_lost_routes(&self, previous: &Interfaces) -> bool {
        let current = &self.interfaces;
        let is_lost = |id| previous.objects.contains_key(&id) && !current.objects.contains_key(&id);
        !previous.ipv6_links.is_subset(&current.ipv6_links)
            || (previous.links.keys())
                .any(|&index| previous.is_enabled(index) && !current.is_enabled(index))
            || (self.routes.iter_routes())
                .any(|route| route.properties.object_id.is_some_and(is_lost))
    }

    fn resolve_path(
        &self,
        purpose: Purpose,
        mut path: ForwardingPath,
        route: &HostRoute,
        is_accepted: PathFilter,
    ) -> Option<Resolution> {
        if purpose == Purpose::NextHop && !self.can_forward(&path) {
            return None;
        }
        path.is_onlink |= path.gateway.is_some_and(needs_onlink);
        (path.source, path.size_limits) = (route.properties.source, route.properties.size_limits);
        (self.can_forward(&path) && is_accepted(&path)).then_some(Resolution::Forward(path))
    }

    fn resolve_object(
        &self,
        purpose: Purpose,
        id: u32,
        route: &HostRoute,
        is_accepted: PathFilter,
    ) -> Option<Resolution> {
        match self.interfaces.objects.get(&id)? {
            Some(Nexthop::Path(path)) => self.resolve_path(purpose, *path, route, is_accepted),
            Some(Nexthop::Group(ids)) => ids
                .iter()
                .find_map(|id| self.resolve_object(purpose, *id, route, is_accepted)),
            Some(Nexthop::WeightedGroup(members)) => members
                .iter()
                .find_map(|(id, _)| self.resolve_object(purpose, *id, route, is_accepted)),
            None => Some(UNUSABLE_ROUTE),
        }
    }
}

/// Linux would refuse an IPv6 gateway that one of the relay's own routes covers.
fn needs_onlink(gateway: IpAddr) -> bool {
    gateway.is_ipv6() && !is_link_local(gateway)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A user namespace lacks `skip_notify_on_dev_down`, with which Linux deletes them silently.
    #[test]
    fn expect_lost_routes_after_link_loses_its_ipv6_addresses() {
        let build_interfaces = |indexes: &[u32]| {
            let mut interfaces = Interfaces::default();
            interfaces.ipv6_links.extend(indexes);
            interfaces
        };
        for (indexes, expected) in [(&[2, 3][..], false), (&[2, 3, 4], false), (&[3], true)] {
            let host = Host {
                interfaces: build_interfaces(indexes).into(),
                ..Host::default()
            };
            assert_eq!(host.has_lost_routes(&build_interfaces(&[2, 3])), expected);
        }
    }
}
