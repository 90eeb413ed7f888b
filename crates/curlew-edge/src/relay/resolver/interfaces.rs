//! The host's links, subnets, link-local neighbors and nexthop objects. They are few, so each change reads all of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::IpAddr;

use curlew_table::Prefix;
use netlink_packet_core::{NlasIterator, parse_string};
use netlink_packet_route::address::AddressAttribute;
use netlink_packet_route::link::{LinkFlags, LinkHeader};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::Resolution;
use crate::relay::netlink::neighbor::{Neighbor, NeighborState, dump_neighbors};
use crate::relay::netlink::nexthop::{Nexthop, dump_nexthops};
use crate::relay::netlink::route::{Action, ForwardingPath};
use crate::relay::netlink::{RawMessage, dump_objects, parse_message};

pub const LINK_DOWN: Resolution = Resolution::Unresolved("its link is down");
pub const LOCAL_ADDRESS: Resolution = Resolution::Unresolved("it is a local or broadcast address");
/// With more link-local neighbors, those that the kernel has evicted are forgotten.
const MAX_NEIGHBOR_COUNT: usize = 16_384;

// From `linux/rtnetlink.h` and `linux/if_link.h`.
const LINK_HEADER_BYTES: usize = 16;
const IFLA_IFNAME: u16 = 3;
const IFLA_LINKINFO: u16 = 18;
const IFLA_INFO_KIND: u16 = 1;
/// The kinds of links that encapsulate nothing. A physical link has none. Unknown kinds count as tunnels.
const PLAIN_KINDS: [&str; 6] = ["", "veth", "netkit", "dummy", "dsa", "ipoib"];
/// The kinds of links that pass their packets to other links.
const STACKED_KINDS: [&str; 11] = [
    "bond",
    "bridge",
    "ipvlan",
    "ipvtap",
    "macsec",
    "macvlan",
    "macvtap",
    "openvswitch",
    "team",
    "vlan",
    "vrf",
];

#[derive(Clone, Copy, PartialEq)]
pub enum LinkState {
    Disabled,
    NoCarrier,
    Working,
}

#[derive(Default)]
pub struct Interfaces {
    /// By interface index, without the loopback interface.
    pub links: BTreeMap<u32, LinkState>,
    /// The names of the enabled links that are tunnels, and the links that are stacked on others.
    tunnel_names: BTreeMap<u32, String>,
    stacked_links: BTreeSet<u32>,
    /// Other programs' nexthop objects. A blackhole or a tunnel has no contents.
    pub objects: HashMap<u32, Option<Nexthop>>,
    /// The host's own addresses, each with its interface index.
    addresses: BTreeSet<(IpAddr, u32)>,
    /// Those that are not link-local. A failed link keeps those that it had while it worked, since
    /// Linux or a network manager may delete its addresses, until a working link's subnet covers them.
    subnets: BTreeSet<(Prefix, u32)>,
    /// The subnets of failed links and the subnets inside those, each with whether its link works.
    down_subnets: Vec<(Prefix, bool)>,
    /// The links on which each link-local address was last seen. A carrier loss evicts a neighbor,
    /// and only traffic brings it back, so an entry outlives the kernel's.
    neighbors: HashMap<IpAddr, BTreeSet<u32>>,
    /// The links on which an unknown link-local address may be.
    candidate_links: BTreeSet<u32>,
    /// The links that have an IPv6 address. Linux refuses an IPv6 gateway on a link without IPv6.
    pub ipv6_links: BTreeSet<u32>,
}

impl Interfaces {
    /// `actions` are those of the host's routes. `own_protocol` is `None` without a kernel table, when only links and subnets matter.
    pub fn load<'a>(
        previous: &Self,
        actions: impl Iterator<Item = &'a Action>,
        own_protocol: Option<u8>,
    ) -> io::Result<Self> {
        // The addresses come first, so that a link that fails in between does not seem to work without them.
        let request = RouteNetlinkMessage::GetAddress(Default::default());
        let addresses = dump_objects(request, parse_address)?;
        let request = RouteNetlinkMessage::GetLink(Default::default());
        let links = dump_objects(request, |message| {
            Some((parse_link(message)?, parse_name_and_kind(message)))
        })?;
        let mut interfaces = Self::default();
        for ((index, state), [name, kind]) in links {
            interfaces.links.insert(index, state);
            if STACKED_KINDS.contains(&&*kind) {
                interfaces.stacked_links.insert(index);
            } else if !PLAIN_KINDS.contains(&&*kind) && state != LinkState::Disabled {
                interfaces.tunnel_names.insert(index, name);
            }
        }
        interfaces.add_addresses(&addresses, previous);
        if let Some(own_protocol) = own_protocol {
            for (id, protocol, object) in dump_nexthops()? {
                if protocol != own_protocol {
                    interfaces.objects.insert(id, object);
                }
            }
            interfaces.load_neighbors(previous, actions)?;
        }
        Ok(interfaces)
    }

    fn add_addresses(&mut self, addresses: &[(IpAddr, Prefix, u32)], previous: &Self) {
        for &(address, _, index) in addresses {
            self.addresses.insert((address, index));
            self.ipv6_links.extend(address.is_ipv6().then_some(index));
        }
        let (link_local, mut subnets): (BTreeSet<_>, BTreeSet<_>) = (addresses.iter())
            .map(|&(_, subnet, index)| (subnet, index))
            .filter(|(_, index)| self.links.contains_key(index))
            .partition(|(subnet, _)| is_link_local(subnet.get_address()));
        let candidates = if subnets.is_empty() {
            &link_local
        } else {
            &subnets
        };
        self.candidate_links = candidates.iter().map(|(_, index)| *index).collect();
        for &(subnet, index) in &previous.subnets {
            if self.links.contains_key(&index)
                && !self.is_working(index)
                && !(subnets.iter())
                    .any(|(other, index)| self.is_working(*index) && other.contains(&subnet))
            {
                subnets.insert((subnet, index));
            }
        }
        let down = Vec::from_iter(subnets.iter().filter(|(_, index)| !self.is_working(*index)));
        self.down_subnets = (subnets.iter())
            .filter(|(subnet, _)| down.iter().any(|(other, _)| other.contains(subnet)))
            .map(|&(subnet, index)| (subnet, self.is_working(index)))
            .collect();
        self.subnets = subnets;
    }

    fn load_neighbors<'a>(
        &mut self,
        previous: &Self,
        actions: impl Iterator<Item = &'a Action>,
    ) -> io::Result<()> {
        let neighbors = (dump_neighbors(AddressFamily::Inet6)?.into_iter())
            .filter(|entry| entry.state == NeighborState::Valid && is_link_local(entry.neighbor.0))
            .map(|entry| entry.neighbor);
        let gateways = actions.filter_map(get_link_local_gateway);
        for (address, index) in gateways.chain(neighbors) {
            self.neighbors.entry(address).or_default().insert(index);
        }
        for (address, indexes) in &previous.neighbors {
            if self.neighbors.len() < MAX_NEIGHBOR_COUNT
                && indexes.iter().all(|index| self.links.contains_key(index))
            {
                (self.neighbors.entry(*address)).or_insert_with(|| indexes.clone());
            }
        }
        Ok(())
    }

    /// Whether the appearance (`is_valid`) or the loss of a neighbor can change a resolution.
    pub fn is_affected_by(&self, (address, index): Neighbor, is_valid: bool) -> bool {
        match self.neighbors.get(&address) {
            Some(indexes) if indexes.contains(&index) => !is_valid && indexes.len() > 1,
            _ => is_valid && is_link_local(address),
        }
    }

    pub fn is_enabled(&self, interface_index: u32) -> bool {
        (self.links.get(&interface_index)).is_some_and(|state| *state != LinkState::Disabled)
    }

    pub fn is_working(&self, interface_index: u32) -> bool {
        self.links.get(&interface_index) == Some(&LinkState::Working)
    }

    /// Describes a tunnel through which the packets of the link may leave.
    pub fn find_tunnel(&self, interface_index: u32) -> Option<String> {
        let name = match self.stacked_links.contains(&interface_index) {
            true => self.tunnel_names.values().next(),
            false => self.tunnel_names.get(&interface_index),
        };
        name.map(|name| format!("the link {name}"))
    }

    /// Whether `address` is in a subnet of the link.
    pub fn has_subnet(&self, address: IpAddr, interface_index: u32) -> bool {
        (self.subnets.iter())
            .any(|(subnet, index)| *index == interface_index && subnet.contains_address(address))
    }

    #[inline(always)]
    pub fn has_down_subnet(&self) -> bool {
        !self.down_subnets.is_empty()
    }

    /// Returns the length of the longest subnet that contains `address`, unless a working link has it.
    pub fn find_down_subnet_length(&self, address: IpAddr) -> Option<u8> {
        let (length, is_working) = (self.down_subnets.iter())
            .filter(|(subnet, _)| subnet.contains_address(address))
            .map(|(subnet, is_working)| (subnet.get_length(), *is_working))
            .max()?;
        (!is_working).then_some(length)
    }

    /// A certified route names no interface, so exactly one link must be possible.
    pub fn resolve_link_local(&self, address: IpAddr) -> Resolution {
        let indexes = (self.neighbors.get(&address)).unwrap_or(&self.candidate_links);
        match indexes.first().filter(|_| indexes.len() == 1) {
            Some(&index) if !self.is_working(index) => LINK_DOWN,
            Some(&index) if self.addresses.contains(&(address, index)) => LOCAL_ADDRESS,
            Some(index) if !self.ipv6_links.contains(index) => {
                Resolution::Unresolved("it is link-local, and its link has no IPv6 address")
            }
            Some(&index) => Resolution::Forward(ForwardingPath {
                gateway: Some(address),
                interface_index: index,
                ..ForwardingPath::default()
            }),
            None => {
                Resolution::Unresolved("it is link-local, and not a neighbor on exactly one link")
            }
        }
    }
}

pub fn is_link_local(address: IpAddr) -> bool {
    matches!(address, IpAddr::V6(address) if address.is_unicast_link_local())
}

pub fn get_link_local_gateway(action: &Action) -> Option<Neighbor> {
    let Action::Forward(path) = action else {
        return None;
    };
    let gateway = path.gateway.filter(|gateway| is_link_local(*gateway))?;
    Some((gateway, path.interface_index))
}

/// Reads only the header, so that an attribute of a newer kernel cannot hide a link.
pub fn parse_link(message: &RawMessage) -> Option<(u32, LinkState)> {
    let LinkHeader { index, flags, .. } = LinkHeader::parse(message.payload()).ok()?;
    let state = if !flags.contains(LinkFlags::Up) {
        LinkState::Disabled
    } else if !flags.contains(LinkFlags::LowerUp) || flags.contains(LinkFlags::Dormant) {
        LinkState::NoCarrier
    } else {
        LinkState::Working
    };
    (!flags.contains(LinkFlags::Loopback)).then_some((index, state))
}

fn parse_name_and_kind(message: &RawMessage) -> [String; 2] {
    let find_string = |path: &[u16]| {
        let mut bytes = message.payload().get(LINK_HEADER_BYTES..)?;
        for kind in path {
            bytes = (NlasIterator::new(bytes).ok()?)
                .find(|attribute| attribute.kind() == *kind)?
                .value();
        }
        parse_string(bytes).ok()
    };
    [&[IFLA_IFNAME][..], &[IFLA_LINKINFO, IFLA_INFO_KIND]]
        .map(|path| find_string(path).unwrap_or_default())
}

/// Returns the host's own address, its subnet or that of its peer, and the interface index.
pub fn parse_address(message: &RawMessage) -> Option<(IpAddr, Prefix, u32)> {
    let (RouteNetlinkMessage::NewAddress(message) | RouteNetlinkMessage::DelAddress(message)) =
        parse_message(message)?
    else {
        return None;
    };
    let address = (message.attributes.iter()).find_map(|attribute| match attribute {
        AddressAttribute::Address(address) => Some(*address),
        _ => None,
    })?;
    let subnet = Prefix::new_truncated(address, message.header.prefix_len).ok()?;
    let local = (message.attributes.iter()).find_map(|attribute| match attribute {
        AddressAttribute::Local(address) => Some(*address),
        _ => None,
    });
    Some((local.unwrap_or(address), subnet, message.header.index))
}
