//! Nexthop object messages, which `netlink-packet-route` lacks.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{
    DefaultMessage, DefaultNla, NLA_F_NESTED, NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE, Nla,
    NlasIterator, parse_ip, parse_u32,
};
use netlink_packet_route::route::RouteFlags;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::route::{ForwardingPath, get_family};
use super::{Netlink, RawMessage, dump_objects};

// From `linux/rtnetlink.h` and `linux/nexthop.h`.
pub const RTNLGRP_NEXTHOP: u32 = 32;
pub const RTM_NEWNEXTHOP: u16 = 104;
pub const RTM_DELNEXTHOP: u16 = 105;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_GROUP_TYPE: u16 = 3;
const NHA_BLACKHOLE: u16 = 4;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
const NHA_ENCAP_TYPE: u16 = 7;
const NHA_RES_GROUP: u16 = 12;
const NHA_RES_GROUP_BUCKETS: u16 = 1;
const NHA_RES_GROUP_IDLE_TIMER: u16 = 2;
const NEXTHOP_GRP_TYPE_RES: u16 = 1;
/// The size of a `struct nexthop_grp`: an id, the weight minus one, and 3 zero bytes.
const MEMBER_BYTES: usize = 8;

/// A `struct nhmsg`: family, scope, protocol, a reserved byte and 4 bytes of flags.
type Header = [u8; 8];

#[derive(Clone, PartialEq)]
pub enum Nexthop {
    Path(ForwardingPath),
    /// The ids of its members, in order of preference.
    Group(Vec<u32>),
    /// The id and weight of each member. All of them carry traffic.
    WeightedGroup(Vec<(u32, u8)>),
}

/// The id, protocol and contents of an object. A blackhole or a tunnel has no contents.
pub type NexthopEntry = (u32, u8, Option<Nexthop>);

pub fn dump_nexthops() -> io::Result<Vec<NexthopEntry>> {
    match dump_objects(build_request(RTM_GETNEXTHOP, [0; 8], &[])?, parse_nexthop) {
        Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => Ok(Vec::new()),
        result => result,
    }
}

fn parse_nexthop(message: &RawMessage) -> Option<NexthopEntry> {
    let (header, attributes): (&Header, _) = message.payload().split_first_chunk()?;
    let find_value = |kind| {
        let mut attributes = NlasIterator::new(attributes).ok()?;
        Some(attributes.find(|other| other.kind() == kind)?.value())
    };
    let parse_contents = || {
        if let Some(members) = find_value(NHA_GROUP) {
            let members = members.chunks_exact(MEMBER_BYTES).filter_map(|member| {
                let (id, weight) = member.split_first_chunk()?;
                Some((u32::from_ne_bytes(*id), weight[0].saturating_add(1)))
            });
            let is_resilient =
                find_value(NHA_GROUP_TYPE) == Some(&NEXTHOP_GRP_TYPE_RES.to_ne_bytes()[..]);
            return Some(if is_resilient {
                Nexthop::Group(members.map(|(id, _)| id).collect())
            } else {
                Nexthop::WeightedGroup(members.collect())
            });
        }
        let path = ForwardingPath {
            gateway: find_value(NHA_GATEWAY).and_then(|value| parse_ip(value).ok()),
            interface_index: parse_u32(find_value(NHA_OIF)?).ok()?,
            is_onlink: parse_u32(&header[4..]).ok()? & RouteFlags::OnLink.bits() != 0,
        };
        Some(Nexthop::Path(path))
    };
    let id = parse_u32(find_value(NHA_ID)?).ok()?;
    let contents = parse_contents().filter(|_| find_value(NHA_ENCAP_TYPE).is_none());
    Some((id, header[2], contents))
}

impl Netlink {
    /// Fails unless `is_replacement` equals whether `id` is in use.
    pub fn write_nexthop(
        &self,
        id: u32,
        protocol: u8,
        nexthop: &Nexthop,
        is_replacement: bool,
    ) -> io::Result<()> {
        let mut header = [0, 0, protocol, 0, 0, 0, 0, 0];
        let mut attributes = vec![DefaultNla::new(NHA_ID, id.to_ne_bytes().into())];
        match nexthop {
            Nexthop::Group(member_ids) => attributes.extend(encode_group(member_ids)?),
            Nexthop::WeightedGroup(members) => {
                attributes.push(encode_members(members.iter().copied()))
            }
            Nexthop::Path(path) => {
                header[0] = path.gateway.map_or(AddressFamily::Inet6, get_family).into();
                if path.is_onlink {
                    header[4..].copy_from_slice(&RouteFlags::OnLink.bits().to_ne_bytes());
                }
                let interface_index = path.interface_index.to_ne_bytes();
                attributes.push(DefaultNla::new(NHA_OIF, interface_index.into()));
                attributes.extend(path.gateway.map(|gateway| match gateway {
                    IpAddr::V4(address) => DefaultNla::new(NHA_GATEWAY, address.octets().into()),
                    IpAddr::V6(address) => DefaultNla::new(NHA_GATEWAY, address.octets().into()),
                }));
            }
        }
        let flags = if is_replacement {
            NLM_F_REPLACE
        } else {
            NLM_F_CREATE | NLM_F_EXCL
        };
        self.send_request(build_request(RTM_NEWNEXTHOP, header, &attributes)?, flags)
    }

    /// Creates an object that depends on no link. Fails if `id` is in use.
    pub fn create_blackhole(&self, id: u32) -> io::Result<()> {
        let header = [AddressFamily::Inet.into(), 0, 0, 0, 0, 0, 0, 0];
        let attributes = [
            DefaultNla::new(NHA_ID, id.to_ne_bytes().into()),
            DefaultNla::new(NHA_BLACKHOLE, Vec::new()),
        ];
        self.send_request(
            build_request(RTM_NEWNEXTHOP, header, &attributes)?,
            NLM_F_CREATE | NLM_F_EXCL,
        )
    }

    /// Also deletes the routes that use the object. Succeeds if `id` is not in use.
    pub fn delete_nexthop(&self, id: u32) -> io::Result<()> {
        let attributes = [DefaultNla::new(NHA_ID, id.to_ne_bytes().into())];
        match self.send_request(build_request(RTM_DELNEXTHOP, [0; 8], &attributes)?, 0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

fn encode_members(members: impl Iterator<Item = (u32, u8)>) -> DefaultNla {
    let bytes = members.flat_map(|(id, weight)| [id.to_ne_bytes(), [weight - 1, 0, 0, 0]]);
    DefaultNla::new(NHA_GROUP, bytes.flatten().collect())
}

/// Encodes a resilient group with one bucket, which Linux gives to the first member that weighs as
/// much as all later ones. So only the first of at most 8 `member_ids` carries traffic, also after
/// others have been deleted.
fn encode_group(member_ids: &[u32]) -> io::Result<[DefaultNla; 3]> {
    let weights = (0..member_ids.len())
        .rev()
        .map(|later_count| 1 << later_count);
    // With an idle timer of 0, the bucket also moves while it carries traffic.
    let settings = encode_attributes(&[
        DefaultNla::new(NHA_RES_GROUP_BUCKETS, 1u16.to_ne_bytes().into()),
        DefaultNla::new(NHA_RES_GROUP_IDLE_TIMER, 0u32.to_ne_bytes().into()),
    ])?;
    Ok([
        encode_members(member_ids.iter().copied().zip(weights)),
        DefaultNla::new(NHA_GROUP_TYPE, NEXTHOP_GRP_TYPE_RES.to_ne_bytes().into()),
        DefaultNla::new(NHA_RES_GROUP | NLA_F_NESTED, settings),
    ])
}

fn encode_attributes(attributes: &[DefaultNla]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for attribute in attributes {
        attribute.emit(&mut bytes).map_err(io::Error::other)?;
    }
    Ok(bytes)
}

fn build_request(
    message_type: u16,
    header: Header,
    attributes: &[DefaultNla],
) -> io::Result<RouteNetlinkMessage> {
    let payload = [header.to_vec(), encode_attributes(attributes)?].concat();
    let message = DefaultMessage::new(message_type, payload);
    Ok(RouteNetlinkMessage::Other(message))
}
