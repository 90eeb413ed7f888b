//! Neighbor messages: the entries of ARP and of IPv6 neighbor discovery.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::NLM_F_CREATE;
use netlink_packet_route::neighbour::{
    NeighbourAddress, NeighbourAttribute, NeighbourExtFlags, NeighbourFlags, NeighbourMessage,
    NeighbourState,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::route::get_family;
use super::{Netlink, RawMessage, dump_objects, parse_message};

/// An address and an interface index.
pub type Neighbor = (IpAddr, u32);

#[derive(Clone, Copy, PartialEq)]
pub enum NeighborState {
    /// The kernel knows its link-layer address.
    Valid,
    /// The kernel waits for an answer.
    Incomplete,
    /// It has answered no request.
    Failed,
    Absent,
}

pub struct NeighborEntry {
    pub neighbor: Neighbor,
    pub state: NeighborState,
    /// The kernel keeps resolving it without traffic.
    pub is_managed: bool,
}

pub fn dump_neighbors(family: AddressFamily) -> io::Result<Vec<NeighborEntry>> {
    let mut request = NeighbourMessage::default();
    request.header.family = family;
    dump_objects(RouteNetlinkMessage::GetNeighbour(request), parse_neighbor)
}

pub fn parse_neighbor(message: &RawMessage) -> Option<NeighborEntry> {
    let (message, is_present) = match parse_message(message)? {
        RouteNetlinkMessage::NewNeighbour(message) => (message, true),
        RouteNetlinkMessage::DelNeighbour(message) => (message, false),
        _ => return None,
    };
    let (mut address, mut is_managed) = (None, false);
    for attribute in message.attributes {
        match attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(value)) => {
                address = Some(value.into())
            }
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(value)) => {
                address = Some(value.into())
            }
            NeighbourAttribute::ExtFlags(flags) => {
                is_managed = flags.contains(NeighbourExtFlags::Managed)
            }
            _ => {}
        }
    }
    let state = match message.header.state {
        state if !is_present || state.is_empty() => NeighborState::Absent,
        state if state.contains(NeighbourState::Failed) => NeighborState::Failed,
        state if state.contains(NeighbourState::Incomplete) => NeighborState::Incomplete,
        _ => NeighborState::Valid,
    };
    Some(NeighborEntry {
        neighbor: (address?, message.header.ifindex),
        state,
        is_managed,
    })
}

impl Netlink {
    /// Makes the kernel resolve `neighbor`, as it would for a packet.
    pub fn probe_neighbor(&self, (address, interface_index): Neighbor) -> io::Result<()> {
        let mut request = NeighbourMessage::default();
        request.header.family = get_family(address);
        request.header.ifindex = interface_index;
        request.header.flags = NeighbourFlags::Use;
        request
            .attributes
            .push(NeighbourAttribute::Destination(match address {
                IpAddr::V4(address) => NeighbourAddress::Inet(address),
                IpAddr::V6(address) => NeighbourAddress::Inet6(address),
            }));
        self.send_request(RouteNetlinkMessage::NewNeighbour(request), NLM_F_CREATE)
    }
}
