//! A copy of other programs' kernel routes, in the kernel's order.

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;

use curlew_table::Prefix;
use netlink_packet_route::route::{RoutePreference, RouteProtocol};

use crate::relay::netlink::route::{
    Action, KernelRoute, RouteProperties, dump_routes, has_protocol, parse_route,
};

/// Consecutive dumps that must omit an IPv6 route before it counts as deleted. A dump skips one
/// route for each concurrent deletion, so it omits a given route with a probability of a few percent.
const MAX_OMISSION_COUNT: u8 = 8;

/// The effect of a notification on the routes with its table, prefix and priority.
#[derive(Clone, Copy, PartialEq)]
pub enum RouteChange {
    Append,
    /// IPv6 appends instead.
    Prepend,
    Replace,
    Delete,
}

/// An IPv4 route, or one path of an IPv6 route: the unit that Linux adds and deletes.
#[derive(Clone)]
pub struct HostRoute {
    pub priority: u32,
    pub actions: Box<[Action]>,
    pub properties: RouteProperties,
    omission_count: u8,
}

impl HostRoute {
    fn has_same_identity(&self, other: &Self, is_ipv6: bool) -> bool {
        let has_same_paths = match (&self.actions[..], &other.actions[..]) {
            _ if self.properties.object_id.is_some() => true,
            ([Action::Forward(path)], [Action::Forward(other)]) if is_ipv6 => {
                (path.gateway, path.interface_index) == (other.gateway, other.interface_index)
            }
            (actions, others) => actions == others,
        };
        has_same_paths
            && self.priority == other.priority
            && self.properties.object_id == other.properties.object_id
            && (is_ipv6 || self.properties == other.properties)
    }

    /// Whether Linux joins this IPv6 path and the others of its priority to a multipath route.
    fn is_multipath_member(&self) -> bool {
        matches!(&self.actions[..], [Action::Forward(path)] if path.gateway.is_some())
            && self.properties.protocol != u8::from(RouteProtocol::Ra)
    }
}

/// Yields the `routes` of one prefix in the order in which a lookup prefers them.
pub fn iter_by_preference(routes: &[HostRoute]) -> impl Iterator<Item = &HostRoute> {
    use RoutePreference::{High, Low, Medium};
    (routes.chunk_by(|first, second| first.priority == second.priority)).flat_map(|peers| {
        [High, Medium, Low].into_iter().flat_map(move |preference| {
            (peers.iter()).filter(move |route| route.properties.preference == preference)
        })
    })
}

/// A clone shares the routes, so a snapshot is cheap beside a routing daemon's full table.
#[derive(Clone, Default)]
pub struct HostRoutes {
    /// By table and prefix, in order of precedence.
    routes: rpds::HashTrieMapSync<(u32, Prefix), Vec<HostRoute>>,
    /// The table, whether it is IPv6, and the prefix length of each route that was ever added.
    lengths: BTreeSet<(u32, bool, u8)>,
}

impl HostRoutes {
    /// Lists the routes of `table_ids` that do not have `own_protocol`. Some IPv6 routes may be missing.
    pub fn dump_tables(table_ids: BTreeSet<u32>, own_protocol: u8) -> io::Result<Self> {
        let mut routes = Self::default();
        for table_id in table_ids {
            let listed = dump_routes(table_id, 0, |message| {
                (!has_protocol(message, own_protocol)).then(|| parse_route(message))?
            })?;
            (listed.iter()).for_each(|route| routes.apply_change(RouteChange::Append, route));
        }
        Ok(routes)
    }

    /// A change that a dump has already seen has no effect.
    pub fn apply_change(&mut self, change: RouteChange, route: &KernelRoute) {
        let (key, is_ipv6) = (
            (route.table_id, route.prefix),
            route.prefix.get_address().is_ipv6(),
        );
        let chunks = route.actions.chunks(if is_ipv6 { 1 } else { usize::MAX });
        let changed = Vec::from_iter(chunks.map(|actions| HostRoute {
            priority: route.priority,
            actions: actions.into(),
            properties: route.properties,
            omission_count: 0,
        }));
        let is_changed = |other: &HostRoute| {
            (changed.iter()).any(|route| route.has_same_identity(other, is_ipv6))
        };
        let (mut peers, mut routes): (Vec<_>, Vec<_>) = (self.get_routes(&key).iter().cloned())
            .partition(|other| other.priority == route.priority);
        let mut index = match change {
            RouteChange::Prepend if !is_ipv6 => 0,
            RouteChange::Replace if !peers.is_empty() => {
                // Linux replaces the first route. IPv6 prefers one of the same kind, with all its paths.
                let is_member = |route: &HostRoute| is_ipv6 && route.is_multipath_member();
                let has_same_kind = |other| is_member(other) == changed.iter().any(is_member);
                // A change of a nexthop object is notified as a replacement of each of its routes.
                let index = (peers.iter().position(is_changed))
                    .filter(|_| !is_ipv6 || route.properties.object_id.is_some())
                    .or(peers.iter().position(has_same_kind))
                    .unwrap_or(0);
                if is_member(&peers.remove(index)) {
                    peers.retain(|other| !is_member(other));
                }
                index.min(peers.len())
            }
            _ => peers.len(),
        };
        for route in changed {
            let existing = (peers.iter()).position(|other| route.has_same_identity(other, is_ipv6));
            match (existing, change) {
                (Some(index), RouteChange::Delete) => drop(peers.remove(index)),
                (None, RouteChange::Delete) => {}
                (Some(index), RouteChange::Append | RouteChange::Prepend) => peers[index] = route,
                _ => {
                    peers.insert(index, route);
                    index += 1;
                }
            }
        }
        routes.append(&mut peers);
        self.set_routes(key, routes);
    }

    /// Adds the IPv6 routes of `previous` that the dump `self` may have skipped. Returns whether
    /// another dump should follow. During churn each dump skips other routes, so a first omission
    /// counts only if `is_deletion_expected`.
    pub fn restore_omitted_routes(&mut self, previous: &Self, is_deletion_expected: bool) -> bool {
        let count_routes = |routes: &Self| -> usize {
            routes
                .iter_ipv6_prefixes()
                .map(|(_, routes)| routes.len())
                .sum()
        };
        let mut has_suspect = false;
        for (key, known) in previous.iter_ipv6_prefixes() {
            for route in known {
                let listed = self.get_routes(key);
                if listed
                    .iter()
                    .any(|other| route.has_same_identity(other, true))
                {
                    continue;
                }
                let mut route = route.clone();
                route.omission_count += 1;
                has_suspect |= is_deletion_expected || route.omission_count > 1;
                if route.omission_count < MAX_OMISSION_COUNT {
                    self.set_routes(*key, [listed, &[route]].concat());
                }
            }
        }
        has_suspect || count_routes(self) != count_routes(previous)
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = &HostRoute> {
        self.routes.values().flatten()
    }

    /// Yields the routes of each prefix of `address` that has at least `min_length` bits, the longest first.
    pub fn iter_matches(
        &self,
        table_id: u32,
        address: IpAddr,
        min_length: u8,
    ) -> impl Iterator<Item = (Prefix, &[HostRoute])> {
        let [first, last] = [min_length, u8::MAX].map(|end| (table_id, address.is_ipv6(), end));
        (self.lengths.range(first..=last).rev()).filter_map(move |&(.., length)| {
            let prefix = Prefix::new_truncated(address, length).ok()?;
            Some((prefix, self.get_routes(&(table_id, prefix))))
        })
    }

    fn iter_ipv6_prefixes(&self) -> impl Iterator<Item = (&(u32, Prefix), &Vec<HostRoute>)> {
        (self.routes.iter()).filter(|((_, prefix), _)| prefix.get_address().is_ipv6())
    }

    pub fn get_routes(&self, key: &(u32, Prefix)) -> &[HostRoute] {
        self.routes.get(key).map_or(&[], Vec::as_slice)
    }

    fn set_routes(&mut self, key @ (table_id, prefix): (u32, Prefix), mut routes: Vec<HostRoute>) {
        if routes.is_empty() {
            self.routes.remove_mut(&key);
            return;
        }
        (self.lengths).insert((
            table_id,
            prefix.get_address().is_ipv6(),
            prefix.get_length(),
        ));
        routes.sort_by_key(|route| route.priority);
        routes.shrink_to_fit();
        self.routes.insert_mut(key, routes);
    }
}
