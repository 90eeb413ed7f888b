//! Route messages.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use curlew_table::Prefix;
use foldhash::quality::FixedState;
use netlink_packet_core::Nla;
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteNextHop, RouteNextHopAttribute,
    RouteNextHopFlags, RoutePreference, RouteScope, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::ipv6_turns::{DUMP_TURN_ROUTE_COUNT, Turn};
use super::{RawMessage, dump_objects, parse_message};
use crate::KernelConfig;

pub const DEFAULT_TABLE_ID: u32 = 253;
pub const MAIN_TABLE_ID: u32 = 254;
pub const LOCAL_TABLE_ID: u32 = 255;
/// The offset of `rtm_protocol` in a `struct rtmsg`.
const PROTOCOL_OFFSET: usize = 5;

/// Where the kernel sends a packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ForwardingPath {
    /// `None` if the destination is on the link.
    pub gateway: Option<IpAddr>,
    pub interface_index: u32,
    /// The kernel does not look for a route to the gateway.
    pub(crate) is_onlink: bool,
}

/// What a kernel route does with a packet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Forward(Arc<ForwardingPath>),
    /// Splits flows among several distinct, sorted paths by weight. A [`KernelRoute`] lists them singly.
    Multipath(Arc<Vec<(ForwardingPath, u8)>>),
    /// Uses the nexthop object with this id.
    Object(u32),
    Discard,
    /// Continues with the next routing table.
    Throw,
    /// Delivers to this host.
    Local,
    /// A lightweight tunnel of the host, with a hash of its path and its attributes.
    Encapsulate(u64),
    /// Refuses the packet.
    Unusable,
}

impl Action {
    pub fn get_path(&self) -> Option<ForwardingPath> {
        match self {
            Self::Forward(path) => Some(**path),
            _ => None,
        }
    }

    /// Returns `None` without `shares`. Equal paths are merged, since IPv6 refuses duplicates.
    pub fn from_shares(shares: impl IntoIterator<Item = (ForwardingPath, u8)>) -> Option<Self> {
        let mut weights = BTreeMap::<_, u32>::new();
        for (path, weight) in shares {
            *weights.entry(path).or_default() += u32::from(weight);
        }
        if weights.len() == 1 {
            return Some(Self::Forward(Arc::new(weights.pop_first()?.0)));
        }
        let max_weight = u32::from(u8::MAX).max(*weights.values().max()?);
        let scale_weight = |weight: u32| (weight * u32::from(u8::MAX)).div_ceil(max_weight) as u8;
        let shares = weights
            .into_iter()
            .map(|(path, weight)| (path, scale_weight(weight)));
        Some(Self::Multipath(Arc::new(shares.collect())))
    }
}

#[derive(Clone)]
pub struct KernelRoute {
    pub prefix: Prefix,
    pub table_id: u32,
    pub priority: u32,
    /// Several for a multipath route.
    pub actions: Vec<Action>,
    /// The weight of each action of a multipath route, or `None` if Linux has marked its path as dead.
    weights: Vec<Option<u8>>,
    pub properties: RouteProperties,
}

/// What distinguishes IPv4 routes with equal prefixes, priorities and paths.
#[derive(Clone, Copy, PartialEq)]
pub struct RouteProperties {
    /// Also set if the object is a blackhole.
    pub object_id: Option<u32>,
    pub protocol: u8,
    /// Linux accepts only an IPv4 gateway that such a route covers.
    pub has_link_scope: bool,
    pub source: Option<IpAddr>,
    /// Among IPv6 routes of one priority, Linux selects one with the highest value.
    pub preference: RoutePreference,
    /// A hash of all metrics, the realm and the weights.
    attribute_hash: u64,
}

impl KernelRoute {
    pub fn has_dead_path(&self) -> bool {
        self.properties.object_id.is_none() && self.weights.contains(&None)
    }

    /// Returns the action that would write this route, without its dead paths.
    pub fn merge_actions(&self) -> Action {
        if let [action] = &self.actions[..] {
            return action.clone();
        }
        let shares = (self.actions.iter().zip(&self.weights))
            .filter_map(|(action, weight)| Some((action, (*weight)?)))
            .map(|(action, weight)| match action {
                Action::Forward(path) => Some((**path, weight)),
                _ => None,
            });
        shares
            .collect::<Option<Vec<_>>>()
            .and_then(Action::from_shares)
            .unwrap_or(Action::Unusable)
    }
}

/// Reads only the header, so that millions of routes are skipped quickly.
pub fn has_protocol(message: &RawMessage, protocol: u8) -> bool {
    message.payload().get(PROTOCOL_OFFSET) == Some(&protocol)
}

/// Lists a table. A `protocol` of 0 matches all. While IPv6 routes change, the kernel skips some
/// unchanged ones and reports no interruption.
pub fn dump_routes<T>(
    table_id: u32,
    protocol: u8,
    mut parse: impl FnMut(&RawMessage) -> Option<T>,
) -> io::Result<Vec<T>> {
    let mut routes = Vec::new();
    for family in [AddressFamily::Inet, AddressFamily::Inet6] {
        let mut request = RouteMessage::default();
        request.header.address_family = family;
        request.header.protocol = protocol.into();
        request.attributes.push(RouteAttribute::Table(table_id));
        let mut turn = (family == AddressFamily::Inet6).then(Turn::acquire);
        let mut route_count = 0;
        let parse_in_turn = |message: &RawMessage| {
            route_count += 1;
            if turn
                .take_if(|_| route_count % DUMP_TURN_ROUTE_COUNT == 0)
                .is_some()
            {
                turn = Some(Turn::acquire());
            }
            parse(message)
        };
        match dump_objects(RouteNetlinkMessage::GetRoute(request), parse_in_turn) {
            // A table exists from its first route on.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => routes.append(&mut result?),
        }
    }
    Ok(routes)
}

/// Returns `None` for a route that also matches on a packet's source or type of service.
pub fn parse_route(message: &RawMessage) -> Option<KernelRoute> {
    let (RouteNetlinkMessage::NewRoute(message) | RouteNetlinkMessage::DelRoute(message)) =
        parse_message(message)?
    else {
        return None;
    };
    let header = &message.header;
    let mut destination = match (
        header.address_family,
        header.source_prefix_length,
        header.tos,
    ) {
        (AddressFamily::Inet, 0, 0) => IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        (AddressFamily::Inet6, 0, 0) => IpAddr::V6(Ipv6Addr::UNSPECIFIED),
        _ => return None,
    };
    let (mut table_id, mut priority) = (header.table.into(), 0);
    let (mut object_id, mut next_hops, mut hashed_bytes) = (None, None, Vec::new());
    let (mut preference, mut source) = (RoutePreference::Medium, None);
    for attribute in &message.attributes {
        match attribute {
            RouteAttribute::Preference(value @ (RoutePreference::Low | RoutePreference::High)) => {
                preference = *value
            }
            RouteAttribute::Destination(address) => destination = parse_address(address)?,
            RouteAttribute::PrefSource(address) => source = parse_address(address),
            RouteAttribute::Table(value) => table_id = *value,
            RouteAttribute::Priority(value) => priority = *value,
            RouteAttribute::NhId(id) => object_id = Some(*id),
            RouteAttribute::MultiPath(list) => next_hops = Some(list),
            RouteAttribute::Metrics(_) | RouteAttribute::Realm(_) => {
                attribute.emit(&mut hashed_bytes).ok()?
            }
            _ => {}
        }
    }
    let actions = match (header.kind, object_id, next_hops) {
        (RouteType::Unicast, Some(id), _) => vec![Action::Object(id)],
        (RouteType::Unicast, _, Some(next_hops)) => (next_hops.iter())
            .map(|next_hop| {
                let is_onlink = next_hop.flags.contains(RouteNextHopFlags::OnLink);
                let mut attributes = vec![RouteAttribute::Oif(next_hop.interface_index)];
                attributes
                    .extend((next_hop.attributes.iter().cloned()).filter_map(convert_attribute));
                parse_path(message.attributes.iter().chain(&attributes), is_onlink)
            })
            .collect(),
        (RouteType::Unicast, ..) => {
            let is_onlink = header.flags.contains(RouteFlags::OnLink);
            vec![parse_path(&message.attributes, is_onlink)]
        }
        (RouteType::BlackHole, ..) => vec![Action::Discard],
        (RouteType::Throw, ..) => vec![Action::Throw],
        (RouteType::Local | RouteType::Broadcast | RouteType::Anycast, ..) => vec![Action::Local],
        _ => vec![Action::Unusable],
    };
    hashed_bytes.extend((next_hops.into_iter().flatten()).map(|next_hop| next_hop.hops));
    Some(KernelRoute {
        prefix: Prefix::new(destination, header.destination_prefix_length).ok()?,
        table_id,
        priority,
        actions,
        weights: (next_hops.into_iter().flatten())
            .map(|next_hop| {
                let is_dead = next_hop.flags.contains(RouteNextHopFlags::Dead);
                (!is_dead).then_some(next_hop.hops.saturating_add(1))
            })
            .collect(),
        properties: RouteProperties {
            object_id,
            protocol: header.protocol.into(),
            has_link_scope: matches!(header.scope, RouteScope::Link | RouteScope::Host),
            source,
            preference,
            attribute_hash: FixedState::default().hash_one(hashed_bytes),
        },
    })
}

fn convert_attribute(attribute: RouteNextHopAttribute) -> Option<RouteAttribute> {
    match attribute {
        RouteNextHopAttribute::Gateway(address) => Some(RouteAttribute::Gateway(address)),
        RouteNextHopAttribute::Via(address) => Some(RouteAttribute::Via(address)),
        RouteNextHopAttribute::EncapType(kind) => Some(RouteAttribute::EncapType(kind)),
        RouteNextHopAttribute::Encap(tunnel) => Some(RouteAttribute::Encap(tunnel)),
        _ => None,
    }
}

fn parse_path<'a>(
    attributes: impl IntoIterator<Item = &'a RouteAttribute>,
    is_onlink: bool,
) -> Action {
    let mut encoded = Vec::new();
    let mut path = ForwardingPath {
        is_onlink,
        ..ForwardingPath::default()
    };
    for attribute in attributes {
        match attribute {
            RouteAttribute::Gateway(address) => path.gateway = parse_address(address),
            RouteAttribute::Via(RouteVia::Inet6(address)) => path.gateway = Some((*address).into()),
            RouteAttribute::Oif(index) => path.interface_index = *index,
            RouteAttribute::Encap(_) | RouteAttribute::EncapType(_) => {
                drop(attribute.emit(&mut encoded))
            }
            _ => {}
        }
    }
    match encoded.is_empty() {
        true => Action::Forward(Arc::new(path)),
        false => Action::Encapsulate(FixedState::default().hash_one((path, encoded))),
    }
}

fn parse_address(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(address) => Some(address.into()),
        RouteAddress::Inet6(address) => Some(address.into()),
        _ => None,
    }
}

/// Without an `action`, builds a deletion that matches only the relay's own route.
pub fn build_route_request(
    config: &KernelConfig,
    prefix: Prefix,
    action: Option<&Action>,
) -> RouteNetlinkMessage {
    let (mut message, destination) = (RouteMessage::default(), prefix.get_address());
    let (header, attributes) = (&mut message.header, &mut message.attributes);
    header.address_family = get_family(destination);
    header.destination_prefix_length = prefix.get_length();
    header.protocol = config.protocol.into();
    attributes.extend([
        RouteAttribute::Destination(destination.into()),
        RouteAttribute::Table(config.table_id),
        RouteAttribute::Priority(config.priority),
    ]);
    let Some(action) = action else {
        header.scope = RouteScope::Nowhere;
        return RouteNetlinkMessage::DelRoute(message);
    };
    header.kind = RouteType::Unicast;
    match action {
        Action::Forward(path) => {
            header.flags.set(RouteFlags::OnLink, path.is_onlink);
            attributes.push(RouteAttribute::Oif(path.interface_index));
            match path.gateway {
                Some(gateway) if gateway.is_ipv4() == destination.is_ipv4() => {
                    attributes.push(RouteAttribute::Gateway(gateway.into()))
                }
                Some(gateway) => attributes.push(RouteAttribute::Via(gateway.into())),
                None => header.scope = RouteScope::Link,
            }
        }
        Action::Multipath(shares) => {
            let build_next_hop = |&(path, weight): &(ForwardingPath, u8)| {
                let mut next_hop = RouteNextHop::default();
                next_hop
                    .flags
                    .set(RouteNextHopFlags::OnLink, path.is_onlink);
                (next_hop.hops, next_hop.interface_index) = (weight - 1, path.interface_index);
                next_hop.attributes.extend(path.gateway.map(|gateway| {
                    match gateway.is_ipv4() == destination.is_ipv4() {
                        true => RouteNextHopAttribute::Gateway(gateway.into()),
                        false => RouteNextHopAttribute::Via(gateway.into()),
                    }
                }));
                next_hop
            };
            attributes.push(RouteAttribute::MultiPath(
                shares.iter().map(build_next_hop).collect(),
            ));
        }
        Action::Object(id) => attributes.push(RouteAttribute::NhId(*id)),
        Action::Discard => header.kind = RouteType::BlackHole,
        Action::Throw => header.kind = RouteType::Throw,
        Action::Local | Action::Encapsulate(_) | Action::Unusable => {
            header.kind = RouteType::Unreachable
        }
    }
    RouteNetlinkMessage::NewRoute(message)
}

pub fn get_family(address: IpAddr) -> AddressFamily {
    match address {
        IpAddr::V4(_) => AddressFamily::Inet,
        IpAddr::V6(_) => AddressFamily::Inet6,
    }
}
