//! Netlink requests for the relay's nexthop objects.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;

use futures::TryStreamExt;
use rtnetlink::packet_core::{
    DefaultMessage, DefaultNla, NLA_F_NESTED, NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL,
    NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload, Nla, NlasIterator, parse_ip,
    parse_u32,
};
use rtnetlink::packet_route::{AddressFamily, RouteNetlinkMessage};

use super::netlink::{Netlink, convert_error};

// From `linux/rtnetlink.h` and `linux/nexthop.h`: `netlink-packet-route` has no nexthop messages.
const RTM_NEWNEXTHOP: u16 = 104;
const RTM_DELNEXTHOP: u16 = 105;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_GROUP_TYPE: u16 = 3;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
const NHA_RES_GROUP: u16 = 12;
const NHA_RES_GROUP_BUCKETS: u16 = 1;
const NHA_RES_GROUP_IDLE_TIMER: u16 = 2;
const NEXTHOP_GRP_TYPE_RES: u16 = 1;
/// The size of a `struct nexthop_grp`: an id, the weight minus one, and 3 zero bytes.
const MEMBER_BYTES: usize = 8;

#[derive(PartialEq)]
pub(super) enum Nexthop {
    /// With the index of its interface.
    Gateway(IpAddr, u32),
    /// The ids of its members, in order of preference.
    Group(Vec<u32>),
    /// Another program's object.
    Foreign,
}

fn encode_attributes(attributes: &[DefaultNla]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for attribute in attributes {
        attribute.emit(&mut bytes).map_err(io::Error::other)?;
    }
    Ok(bytes)
}

fn find_attribute(attributes: &[u8], kind: u16) -> Option<Vec<u8>> {
    let attribute = NlasIterator::new(attributes)
        .ok()?
        .find(|attribute| attribute.kind() == kind)?;
    Some(attribute.value().to_vec())
}

fn parse_nexthop(attributes: &[u8]) -> Option<Nexthop> {
    let find_value = |kind| find_attribute(attributes, kind);
    let object = match find_value(NHA_GROUP) {
        Some(members) => {
            let ids = members
                .chunks(MEMBER_BYTES)
                .filter_map(|member| member.first_chunk());
            Nexthop::Group(ids.map(|id| u32::from_ne_bytes(*id)).collect())
        }
        None => Nexthop::Gateway(
            parse_ip(&find_value(NHA_GATEWAY)?).ok()?,
            parse_u32(&find_value(NHA_OIF)?).ok()?,
        ),
    };
    Some(object)
}

impl Netlink {
    /// Fails if `id` is in use.
    pub async fn create_gateway(&self, id: u32, gateway: IpAddr, interface: u32) -> io::Result<()> {
        let (family, address) = match gateway {
            IpAddr::V4(address) => (AddressFamily::Inet, address.octets().to_vec()),
            IpAddr::V6(address) => (AddressFamily::Inet6, address.octets().to_vec()),
        };
        let attributes = [
            DefaultNla::new(NHA_ID, id.to_ne_bytes().into()),
            DefaultNla::new(NHA_OIF, interface.to_ne_bytes().into()),
            DefaultNla::new(NHA_GATEWAY, address),
        ];
        self.write_nexthop(family, NLM_F_EXCL, &attributes).await
    }

    /// Writes a resilient group with one bucket, which Linux gives to the member that outweighs all
    /// later ones. So only the first of at most 8 `member_ids` carries traffic, also after others
    /// have been deleted. Without `is_replacement`, fails if `id` is in use.
    pub async fn write_group(
        &self,
        id: u32,
        member_ids: &[u32],
        is_replacement: bool,
    ) -> io::Result<()> {
        let mut members = Vec::new();
        for (member_id, later_count) in member_ids.iter().zip((0..member_ids.len()).rev()) {
            members.extend(member_id.to_ne_bytes());
            members.extend([(1 << later_count) - 1, 0, 0, 0]);
        }
        // With an idle timer of 0, the bucket also moves while it carries traffic.
        let settings = encode_attributes(&[
            DefaultNla::new(NHA_RES_GROUP_BUCKETS, 1u16.to_ne_bytes().into()),
            DefaultNla::new(NHA_RES_GROUP_IDLE_TIMER, 0u32.to_ne_bytes().into()),
        ])?;
        let attributes = [
            DefaultNla::new(NHA_ID, id.to_ne_bytes().into()),
            DefaultNla::new(NHA_GROUP, members),
            DefaultNla::new(NHA_GROUP_TYPE, NEXTHOP_GRP_TYPE_RES.to_ne_bytes().into()),
            DefaultNla::new(NHA_RES_GROUP | NLA_F_NESTED, settings),
        ];
        let flags = if is_replacement {
            NLM_F_REPLACE
        } else {
            NLM_F_EXCL
        };
        self.write_nexthop(AddressFamily::Unspec, flags, &attributes)
            .await
    }

    async fn write_nexthop(
        &self,
        family: AddressFamily,
        flags: u16,
        attributes: &[DefaultNla],
    ) -> io::Result<()> {
        let header = [family.into(), 0, self.config.protocol, 0, 0, 0, 0, 0];
        let flags = flags | NLM_F_CREATE | NLM_F_ACK;
        self.send_nexthop_request(RTM_NEWNEXTHOP, flags, header, attributes)
            .await
            .map(drop)
    }

    /// Also deletes the routes that use the object. Succeeds if `id` is not in use.
    pub async fn delete_nexthop(&self, id: u32) -> io::Result<()> {
        let attributes = [DefaultNla::new(NHA_ID, id.to_ne_bytes().into())];
        match self
            .send_nexthop_request(RTM_DELNEXTHOP, NLM_F_ACK, [0; 8], &attributes)
            .await
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map(drop),
        }
    }

    /// An object has no table or metric, so they select a block of ids. Ids from 2^31 are far above
    /// those that the kernel assigns.
    pub fn get_nexthop_id_range(&self) -> std::ops::RangeInclusive<u32> {
        let block = self
            .config
            .priority
            .wrapping_mul(257)
            .wrapping_add(self.config.table_id);
        let first_id = 1 << 31 | block << 16;
        first_id..=first_id | 0xffff
    }

    /// Lists the objects that have an id in the relay's range.
    pub async fn list_nexthops(&self) -> io::Result<BTreeMap<u32, Nexthop>> {
        let messages = self
            .send_nexthop_request(RTM_GETNEXTHOP, NLM_F_DUMP, [0; 8], &[])
            .await?;
        let objects = messages
            .iter()
            .filter_map(|message| message.payload().split_first_chunk::<8>())
            .filter_map(|(header, attributes)| {
                let id = parse_u32(&find_attribute(attributes, NHA_ID)?).ok()?;
                let object =
                    parse_nexthop(attributes).filter(|_| header[2] == self.config.protocol);
                Some((id, object.unwrap_or(Nexthop::Foreign)))
            })
            .filter(|(id, _)| self.get_nexthop_id_range().contains(id));
        Ok(objects.collect())
    }

    /// `header` is a `struct nhmsg`: family, scope, protocol, a reserved byte and 4 bytes of flags.
    async fn send_nexthop_request(
        &self,
        message_type: u16,
        flags: u16,
        header: [u8; 8],
        attributes: &[DefaultNla],
    ) -> io::Result<Vec<DefaultMessage>> {
        let payload = [header.to_vec(), encode_attributes(attributes)?].concat();
        let message = RouteNetlinkMessage::Other(DefaultMessage::new(message_type, payload));
        let mut request = NetlinkMessage::from(message);
        request.header.flags = NLM_F_REQUEST | flags;
        let mut responses = self.handle.request(request).map_err(convert_error)?;
        let mut messages = Vec::new();
        while let Some(response) = responses.try_next().await.map_err(convert_error)? {
            match response.payload {
                NetlinkPayload::Error(error) if error.code != 0 => return Err(error.to_io()),
                NetlinkPayload::InnerMessage(RouteNetlinkMessage::Other(message)) => {
                    messages.push(message)
                }
                _ => {}
            }
        }
        Ok(messages)
    }
}
