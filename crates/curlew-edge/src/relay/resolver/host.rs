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
    Action, DEFAULT_TABLE_ID, ForwardingPath, LOCAL_TABLE_ID, MAIN_TABLE_ID,
};

const UNUSABLE_ROUTE: Resolution =
    Resolution::Unresolved("the host's route to it rejects or encapsulates packets");

/// Says whether a path takes precedence over the later ones of its prefix. It sees them in order,
/// until it accepts one.
pub type PathFilter<'a> = &'a mut dyn FnMut(&ForwardingPath) -> bool;

#[derive(Clone, Default)]
pub struct Host {
    pub interfaces: Arc<Interfaces>,
    /// The tables that resolve next hops, in order of precedence. Empty if the relay has no kernel table.
    table_ids: Vec<u32>,
    /// The tables that policy rules name.
    rule_table_ids: BTreeSet<u32>,
    pub(super) routes: HostRoutes,
}

impl Host {
    pub fn new(table_id: u32, rule_table_ids: BTreeSet<u32>) -> Self {
        let mut table_ids = vec![LOCAL_TABLE_ID, table_id, MAIN_TABLE_ID, DEFAULT_TABLE_ID];
        table_ids.dedup();
        Self {
            table_ids,
            rule_table_ids,
            ..Self::default()
        }
    }

    /// Returns whether `table_ids` has a table whose routes have not been followed.
    pub fn replace_rule_tables(&mut self, table_ids: BTreeSet<u32>) -> bool {
        let has_new_table = !table_ids.is_subset(&self.iter_table_ids().collect());
        self.rule_table_ids = table_ids;
        has_new_table
    }

    /// Yields the tables whose routes matter.
    pub fn iter_table_ids(&self) -> impl Iterator<Item = u32> {
        let other_ids = (self.rule_table_ids.iter()).filter(|id| !self.table_ids.contains(id));
        self.table_ids.iter().chain(other_ids).copied()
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
        let min_length = down_length.unwrap_or(0).max(1);
        let found = (self.table_ids.iter())
            .find_map(|&table_id| self.find_route(table_id, address, min_length, is_preferred));
        match found {
            Some((Resolution::Forward(path), route)) => {
                let gateway = path.gateway.unwrap_or(address);
                // Unlike a connected subnet's route, a static device route may lack the link scope that a gateway needs.
                let is_device_route = path.gateway.is_none()
                    && (route.properties.source.is_none() || !route.properties.has_link_scope);
                Resolution::Forward(ForwardingPath {
                    gateway: Some(gateway),
                    is_onlink: path.is_onlink || is_device_route || needs_onlink(gateway),
                    interface_index: path.interface_index,
                })
            }
            Some((resolution, _)) => resolution,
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
        table_id: u32,
        address: IpAddr,
        min_length: u8,
        is_preferred: PathFilter,
    ) -> Option<(Resolution, &HostRoute)> {
        for (prefix, routes) in self.routes.iter_matches(table_id, address, min_length) {
            let actions = iter_by_preference(routes)
                .flat_map(|route| route.actions.iter().map(move |action| (route, action)));
            let mut first_match = None;
            for (route, action) in actions {
                let has_path = first_match.is_some();
                let mut is_accepted = |path: &ForwardingPath| {
                    first_match.get_or_insert((Resolution::Forward(*path), route));
                    is_preferred(path)
                };
                let resolution = match action {
                    Action::Forward(path) => self.resolve_path(**path, &mut is_accepted),
                    Action::Object(id) => self.resolve_object(*id, &mut is_accepted),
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
                    Some(resolution) => return Some((resolution, route)),
                }
            }
            if first_match.is_some() {
                return first_match;
            }
        }
        None
    }

    /// Lists the actions of all routes that cover `address`, in any table, with those of their objects.
    pub fn list_covering_actions(&self, address: IpAddr) -> Vec<Action> {
        (self.iter_table_ids())
            .flat_map(|table_id| self.routes.iter_matches(table_id, address, 0))
            .flat_map(|(_, routes)| routes)
            .flat_map(|route| self.list_actions(route))
            .collect()
    }

    /// Returns the lowest metric of the routes to exactly `prefix`, except those without a working link.
    pub fn find_metric(&self, table_id: u32, prefix: Prefix) -> Option<u32> {
        let is_usable = |action: &Action| {
            (action.get_path()).is_none_or(|path| self.interfaces.is_working(path.interface_index))
        };
        (self.routes.get_routes(&(table_id, prefix)).iter())
            .find(|route| self.list_actions(route).iter().any(is_usable))
            .map(|route| route.priority)
    }

    fn list_actions(&self, route: &HostRoute) -> Vec<Action> {
        let (mut stack, mut actions) = (route.actions.to_vec(), Vec::new());
        while let Some(action) = stack.pop() {
            let Action::Object(id) = action else {
                actions.push(action);
                continue;
            };
            match self.interfaces.objects.get(&id) {
                Some(Some(Nexthop::Path(path))) => actions.push(Action::Forward(Arc::new(*path))),
                Some(Some(Nexthop::Group(ids))) => {
                    stack.extend(ids.iter().copied().map(Action::Object))
                }
                Some(Some(Nexthop::WeightedGroup(members))) => {
                    stack.extend(members.iter().map(|(id, _)| Action::Object(*id)))
                }
                // The route of a blackhole object has the action `Discard`.
                Some(None) => actions.push(Action::Encapsulate(id.into())),
                None => {}
            }
        }
        actions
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
        mut path: ForwardingPath,
        is_accepted: PathFilter,
    ) -> Option<Resolution> {
        if !self.can_forward(&path) {
            return None;
        }
        path.is_onlink |= path.gateway.is_some_and(needs_onlink);
        is_accepted(&path).then_some(Resolution::Forward(path))
    }

    fn resolve_object(&self, id: u32, is_accepted: PathFilter) -> Option<Resolution> {
        match self.interfaces.objects.get(&id)? {
            Some(Nexthop::Path(path)) => self.resolve_path(*path, is_accepted),
            Some(Nexthop::Group(ids)) => {
                (ids.iter()).find_map(|id| self.resolve_object(*id, is_accepted))
            }
            Some(Nexthop::WeightedGroup(members)) => {
                (members.iter()).find_map(|(id, _)| self.resolve_object(*id, is_accepted))
            }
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
