//! The host's links, subnets, link-local neighbors and nexthop objects. They are few, so each change reads all of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::IpAddr;

use curlew_table::Prefix;
use netlink_packet_route::address::AddressAttribute;
use netlink_packet_route::link::{LinkFlags, LinkHeader};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::{Host, Resolution};
use crate::relay::netlink::neighbor::{Neighbor, NeighborState, dump_neighbors};
use crate::relay::netlink::nexthop::{Nexthop, dump_nexthops};
use crate::relay::netlink::route::{Action, ForwardingPath};
use crate::relay::netlink::{RawMessage, dump_objects, parse_message};

pub const LINK_DOWN: Resolution = Resolution::Unresolved("its link is down");
/// With more link-local neighbors, those that the kernel has evicted are forgotten.
const MAX_NEIGHBOR_COUNT: usize = 16_384;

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
    /// Other programs' nexthop objects.
    pub objects: HashMap<u32, Nexthop>,
    /// The subnets of failed links and the subnets inside those, each with whether its link works.
    down_subnets: Vec<(Prefix, bool)>,
    /// The links on which each link-local address was last seen. A carrier loss evicts a neighbor,
    /// and only traffic brings it back, so an entry outlives the kernel's.
    neighbors: HashMap<IpAddr, BTreeSet<u32>>,
    /// The links on which an unknown link-local address may be.
    candidate_links: BTreeSet<u32>,
}

impl Interfaces {
    /// `own_protocol` is `None` without a kernel table, when only links and subnets matter.
    pub fn load(host: &Host, own_protocol: Option<u8>) -> io::Result<Self> {
        let links = dump_objects(RouteNetlinkMessage::GetLink(Default::default()), parse_link)?;
        let mut interfaces = Self {
            links: links.into_iter().collect(),
            ..Self::default()
        };
        interfaces.load_subnets()?;
        if let Some(own_protocol) = own_protocol {
            interfaces.objects = (dump_nexthops()?.into_iter())
                .filter(|(_, protocol, _)| *protocol != own_protocol)
                .filter_map(|(id, _, object)| Some((id, object?)))
                .collect();
            interfaces.load_neighbors(host)?;
        }
        Ok(interfaces)
    }

    fn load_subnets(&mut self) -> io::Result<()> {
        let request = RouteNetlinkMessage::GetAddress(Default::default());
        let (link_local, subnets): (Vec<_>, Vec<_>) = (dump_objects(request, parse_subnet)?)
            .into_iter()
            .filter(|(_, index)| self.links.contains_key(index))
            .partition(|(subnet, _)| is_link_local(subnet.get_address()));
        let down = Vec::from_iter(subnets.iter().filter(|(_, index)| !self.is_working(*index)));
        self.down_subnets = (subnets.iter())
            .filter(|(subnet, _)| down.iter().any(|(other, _)| other.contains(subnet)))
            .map(|&(subnet, index)| (subnet, self.is_working(index)))
            .collect();
        let candidates = if subnets.is_empty() {
            link_local
        } else {
            subnets
        };
        self.candidate_links = candidates.into_iter().map(|(_, index)| index).collect();
        Ok(())
    }

    fn load_neighbors(&mut self, host: &Host) -> io::Result<()> {
        let neighbors = (dump_neighbors(AddressFamily::Inet6)?.into_iter())
            .filter(|entry| entry.state == NeighborState::Valid && is_link_local(entry.neighbor.0))
            .map(|entry| entry.neighbor);
        let gateways = host.iter_actions().filter_map(get_link_local_gateway);
        for (address, index) in gateways.chain(neighbors) {
            self.neighbors.entry(address).or_default().insert(index);
        }
        for (address, indexes) in &host.interfaces.neighbors {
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
            Some(&index) if self.is_working(index) => Resolution::Forward(ForwardingPath {
                gateway: Some(address),
                interface_index: index,
                ..ForwardingPath::default()
            }),
            Some(_) => LINK_DOWN,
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

pub fn parse_subnet(message: &RawMessage) -> Option<(Prefix, u32)> {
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
    Some((subnet, message.header.index))
}
