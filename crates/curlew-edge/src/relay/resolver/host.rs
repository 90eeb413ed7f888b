//! The routes that the host has without the relay, and the resolution of an address through them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::Prefix;

use super::Resolution;
use super::interfaces::{Interfaces, LINK_DOWN, is_link_local};
use crate::relay::netlink::nexthop::Nexthop;
use crate::relay::netlink::route::{
    Action, DEFAULT_TABLE_ID, ForwardingPath, KernelRoute, LOCAL_TABLE_ID, MAIN_TABLE_ID,
};
use crate::relay::netlink::rule::{Rule, RuleTarget};

/// Says whether a path takes precedence over the later ones of its prefix. It sees them in order,
/// until it accepts one.
pub type PathFilter<'a> = &'a mut dyn FnMut(&ForwardingPath) -> bool;

/// A clone shares the routes, so a snapshot is cheap beside a routing daemon's full table.
#[derive(Clone, Default)]
pub struct Host {
    pub interfaces: Arc<Interfaces>,
    /// The tables that resolve next hops, in order of precedence. Empty if the relay has no kernel table.
    table_ids: Vec<u32>,
    rules: Arc<[Rule]>,
    /// The priority and action of each path, by table and prefix, in order of priority.
    routes: rpds::HashTrieMapSync<(u32, Prefix), Vec<(u32, Action)>>,
    /// The table, whether it is IPv6, and the prefix length of each route that was ever added.
    lengths: BTreeSet<(u32, bool, u8)>,
}

impl Host {
    pub fn new(table_id: u32, rules: Vec<Rule>, interfaces: Arc<Interfaces>) -> Self {
        let mut table_ids = vec![LOCAL_TABLE_ID, table_id, MAIN_TABLE_ID, DEFAULT_TABLE_ID];
        table_ids.dedup();
        Self {
            interfaces,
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

    pub fn add_route(&mut self, route: KernelRoute, is_replacement: bool) {
        let (table_id, prefix) = (route.table_id, route.prefix);
        let is_ipv6 = prefix.get_address().is_ipv6();
        (self.lengths).insert((table_id, is_ipv6, prefix.get_length()));
        let mut paths = (self.routes.get(&(table_id, prefix)).cloned()).unwrap_or_default();
        paths.retain(|(priority, action)| {
            *priority != route.priority || !(is_replacement || route.actions.contains(action))
        });
        paths.extend((route.actions.into_iter()).map(|action| (route.priority, action)));
        paths.sort_by_key(|(priority, _)| *priority);
        self.routes.insert_mut((table_id, prefix), paths);
    }

    pub fn remove_route(&mut self, route: &KernelRoute) {
        // A path of an IPv6 multipath route may be deleted with other attributes than it was listed with.
        let is_removed = |action: &Action| {
            route.actions.iter().any(|other| match (action, other) {
                (Action::Forward(path), Action::Forward(other)) => {
                    (path.gateway, path.interface_index) == (other.gateway, other.interface_index)
                }
                _ => action == other,
            })
        };
        let key = (route.table_id, route.prefix);
        if let Some(paths) = self.routes.get_mut(&key) {
            paths.retain(|(priority, action)| *priority != route.priority || !is_removed(action));
            if paths.is_empty() {
                self.routes.remove_mut(&key);
            }
        }
    }

    pub fn iter_actions(&self) -> impl Iterator<Item = &Action> {
        self.routes.values().flatten().map(|(_, action)| action)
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
        match self.find_route(address, down_length.unwrap_or(0).max(1), is_preferred) {
            Some((_, Resolution::Forward(path))) => {
                let gateway = path.gateway.unwrap_or(address);
                // Unlike a connected subnet's route, a static device route may lack the link scope that a gateway needs.
                let is_device_route = path.gateway.is_none() && path.source.is_none();
                Resolution::Forward(ForwardingPath {
                    gateway: Some(gateway),
                    is_onlink: path.is_onlink || is_device_route || needs_onlink(gateway),
                    source: None,
                    ..path
                })
            }
            Some((_, resolution)) => resolution,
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

    /// Returns the table and result of the best route that has a working link and at least `min_length` bits.
    fn find_route(
        &self,
        address: IpAddr,
        min_length: u8,
        is_preferred: PathFilter,
    ) -> Option<(u32, Resolution)> {
        (self.table_ids.iter()).find_map(|&table_id| {
            self.find_table_route(table_id, address, min_length, is_preferred)
        })
    }

    /// Returns the table and result of the route that a pin in `pin_table_id` must preserve. That is
    /// the table's own route, unless a policy rule suppresses it for this process's connections.
    pub fn find_source_route(
        &self,
        address: IpAddr,
        pin_table_id: u32,
        is_preferred: PathFilter,
    ) -> Option<(u32, Resolution)> {
        let (mut min_priority, mut has_passed_table, mut found) = (0, false, None);
        for rule in self
            .rules
            .iter()
            .filter(|rule| rule.matches_destination(address))
        {
            match rule.target {
                _ if rule.priority < min_priority => {}
                RuleTarget::Goto(priority) => min_priority = priority,
                RuleTarget::Table {
                    table_id,
                    min_length,
                } if found.is_none() => {
                    found = self.find_table_route(table_id, address, min_length, is_preferred);
                    has_passed_table |= table_id == pin_table_id;
                }
                _ => break,
            }
        }
        match found {
            Some((LOCAL_TABLE_ID, _)) => found,
            Some(_) if has_passed_table => found,
            // The pin then affects only other traffic, such as the packets of a tunnel itself.
            Some(_) => self
                .find_table_route(pin_table_id, address, 0, is_preferred)
                .or(found),
            None => self.find_route(address, 0, is_preferred),
        }
    }

    fn find_table_route(
        &self,
        table_id: u32,
        address: IpAddr,
        min_length: u8,
        is_preferred: PathFilter,
    ) -> Option<(u32, Resolution)> {
        let [first, last] = [min_length, u8::MAX].map(|end| (table_id, address.is_ipv6(), end));
        for &(.., length) in self.lengths.range(first..=last).rev() {
            let prefix = Prefix::new_truncated(address, length).ok()?;
            let mut first_path = None;
            for (_, action) in self.routes.get(&(table_id, prefix)).into_iter().flatten() {
                let has_path = first_path.is_some();
                let mut is_accepted = |path: &ForwardingPath| {
                    first_path.get_or_insert(*path);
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
                    Action::Local => {
                        Some(Resolution::Unresolved("it is a local or broadcast address"))
                    }
                    Action::Unusable | Action::Multipath(_) => Some(Resolution::Unresolved(
                        "the host's route to it rejects or encapsulates packets",
                    )),
                };
                if let Some(resolution) = resolution {
                    return Some((table_id, resolution));
                }
            }
            if let Some(path) = first_path {
                return Some((table_id, Resolution::Forward(path)));
            }
        }
        None
    }

    /// Whether the link of `path` works, and its gateway is still a neighbor there.
    pub fn can_forward(&self, path: &ForwardingPath) -> bool {
        let is_neighbor = |gateway| match self.resolve_address(gateway, &mut |_| true) {
            _ if path.is_onlink || is_link_local(gateway) => true,
            Resolution::Forward(other) => other.gateway == path.gateway,
            _ => false,
        };
        self.interfaces.is_working(path.interface_index) && path.gateway.is_none_or(is_neighbor)
    }

    /// Whether the change from `previous` has deleted routes, which Linux does without a notification.
    pub fn has_lost_routes(&self, previous: &Interfaces) -> bool {
        let current = &self.interfaces;
        let is_lost = |id| previous.objects.contains_key(id) && !current.objects.contains_key(id);
        (previous.links.keys())
            .any(|&index| previous.is_enabled(index) && !current.is_enabled(index))
            || (self.iter_actions())
                .any(|action| matches!(action, Action::Object(id) if is_lost(id)))
    }

    fn resolve_path(
        &self,
        mut path: ForwardingPath,
        is_accepted: PathFilter,
    ) -> Option<Resolution> {
        path.is_onlink |= path.gateway.is_some_and(needs_onlink);
        (self.interfaces.is_working(path.interface_index) && is_accepted(&path))
            .then_some(Resolution::Forward(path))
    }

    fn resolve_object(&self, id: u32, is_accepted: PathFilter) -> Option<Resolution> {
        match self.interfaces.objects.get(&id)? {
            Nexthop::Path(path) => self.resolve_path(*path, is_accepted),
            Nexthop::Group(ids) => ids
                .iter()
                .find_map(|id| self.resolve_object(*id, is_accepted)),
            Nexthop::WeightedGroup(members) => members
                .iter()
                .find_map(|(id, _)| self.resolve_object(*id, is_accepted)),
        }
    }
}

/// Linux would refuse an IPv6 gateway that one of the relay's own routes covers.
fn needs_onlink(gateway: IpAddr) -> bool {
    gateway.is_ipv6() && !is_link_local(gateway)
}
