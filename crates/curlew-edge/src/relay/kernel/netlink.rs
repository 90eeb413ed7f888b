//! Netlink requests for the relay's own routes: those with its table, protocol and priority.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_table::Prefix;
use futures::{Stream, StreamExt, TryStreamExt};
use ipnet::IpNet;
use rtnetlink::packet_core::{
    DefaultMessage, DefaultNla, NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE,
    NLM_F_REQUEST, NetlinkMessage, NetlinkPayload, Nla, NlasIterator, parse_u32,
};
use rtnetlink::packet_route::address::AddressAttribute;
use rtnetlink::packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteVia};
use rtnetlink::packet_route::{AddressFamily, RouteNetlinkMessage};
use rtnetlink::{Handle, MulticastGroup, RouteMessageBuilder};
use rustix::io::Errno;

use super::KernelConfig;

// From `linux/rtnetlink.h` and `linux/nexthop.h`: `netlink-packet-route` has no nexthop messages.
const RTM_NEWNEXTHOP: u16 = 104;
const RTM_DELNEXTHOP: u16 = 105;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KernelNextHop {
    Gateway(IpAddr),
    /// The id of a nexthop object.
    Object(u32),
}

/// The relay's kernel routes.
pub(super) type KernelRoutes = BTreeMap<Prefix, KernelNextHop>;

pub(super) struct Netlink {
    handle: Handle,
    config: KernelConfig,
}

impl Netlink {
    pub fn open(config: KernelConfig) -> io::Result<Self> {
        let (connection, handle, _) = rtnetlink::new_connection()?;
        tokio::spawn(connection);
        Ok(Self { handle, config })
    }

    /// Without `is_replacement`, fails if another program has a route with this prefix and priority.
    pub async fn write_route(
        &self,
        prefix: Prefix,
        next_hop: KernelNextHop,
        is_replacement: bool,
    ) -> io::Result<()> {
        let (routes, builder) = (self.handle.route(), self.build_route(prefix));
        let message = match next_hop {
            KernelNextHop::Gateway(gateway) => builder.gateway(gateway).build(),
            KernelNextHop::Object(id) => builder.nhid(id).build(),
        };
        let request = if is_replacement {
            routes.replace(message)
        } else {
            routes.add(message)
        };
        request.execute().await.map_err(convert_error)
    }

    /// Succeeds if the relay has no route to `prefix`.
    pub async fn delete_route(&self, prefix: Prefix) -> io::Result<()> {
        let request = self.handle.route().del(self.build_route(prefix).build());
        match request.execute().await.map_err(convert_error) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::SRCH) => Ok(()),
            result => result,
        }
    }

    pub async fn list_routes(&self) -> io::Result<KernelRoutes> {
        let mut routes = Vec::new();
        for (family, unspecified) in [
            (AddressFamily::Inet, IpAddr::V4(Ipv4Addr::UNSPECIFIED)),
            (AddressFamily::Inet6, IpAddr::V6(Ipv6Addr::UNSPECIFIED)),
        ] {
            let dump = self
                .handle
                .route()
                .dump()
                .match_family(family)
                .match_table(self.config.table_id)
                .match_protocol(self.config.protocol.into());
            let mut messages = std::pin::pin!(dump.execute());
            while let Some(message) = messages.try_next().await.map_err(convert_error)? {
                routes.extend(self.parse_route(&message, unspecified));
            }
        }
        Ok(routes.into_iter().collect())
    }

    /// Without `is_replacement`, fails if `id` is in use.
    pub async fn write_nexthop(
        &self,
        id: u32,
        gateway: IpAddr,
        interface: u32,
        is_replacement: bool,
    ) -> io::Result<()> {
        let (family, address) = match gateway {
            IpAddr::V4(address) => (AddressFamily::Inet, address.octets().to_vec()),
            IpAddr::V6(address) => (AddressFamily::Inet6, address.octets().to_vec()),
        };
        let header = [family.into(), 0, self.config.protocol, 0, 0, 0, 0, 0];
        let attributes = [
            DefaultNla::new(NHA_ID, id.to_ne_bytes().into()),
            DefaultNla::new(NHA_OIF, interface.to_ne_bytes().into()),
            DefaultNla::new(NHA_GATEWAY, address),
        ];
        let flags = if is_replacement {
            NLM_F_REPLACE
        } else {
            NLM_F_EXCL
        };
        let flags = flags | NLM_F_CREATE | NLM_F_ACK;
        self.send_nexthop_request(RTM_NEWNEXTHOP, flags, header, &attributes)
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

    /// Lists the objects that have the relay's protocol and an id in its range.
    pub async fn list_nexthop_ids(&self) -> io::Result<Vec<u32>> {
        let mut ids = Vec::new();
        for message in self
            .send_nexthop_request(RTM_GETNEXTHOP, NLM_F_DUMP, [0; 8], &[])
            .await?
        {
            if let Some((header, attributes)) = message.payload().split_first_chunk::<8>()
                && header[2] == self.config.protocol
                && let Ok(mut attributes) = NlasIterator::new(attributes)
                && let Some(attribute) = attributes.find(|attribute| attribute.kind() == NHA_ID)
                && let Ok(id) = parse_u32(attribute.value())
                && self.get_nexthop_id_range().contains(&id)
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    /// `header` is a `struct nhmsg`: family, scope, protocol, a reserved byte and 4 bytes of flags.
    async fn send_nexthop_request(
        &self,
        message_type: u16,
        flags: u16,
        header: [u8; 8],
        attributes: &[DefaultNla],
    ) -> io::Result<Vec<DefaultMessage>> {
        let mut payload = header.to_vec();
        for attribute in attributes {
            attribute.emit(&mut payload).map_err(io::Error::other)?;
        }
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

    /// Lists the subnet and interface index of each local address, except link-local IPv6 ones.
    pub async fn list_subnets(&self) -> io::Result<Vec<(IpNet, u32)>> {
        let mut subnets = Vec::new();
        let mut messages = std::pin::pin!(self.handle.address().dump().execute());
        while let Some(message) = messages.try_next().await.map_err(convert_error)? {
            for attribute in &message.attributes {
                if let AddressAttribute::Address(address) = *attribute
                    && !matches!(address, IpAddr::V6(address) if address.is_unicast_link_local())
                    && let Ok(subnet) = IpNet::new(address, message.header.prefix_len)
                {
                    subnets.push((subnet, message.header.index));
                }
            }
        }
        Ok(subnets)
    }

    fn build_route(&self, prefix: Prefix) -> RouteMessageBuilder<IpAddr> {
        RouteMessageBuilder::<IpAddr>::new_static()
            .table_id(self.config.table_id)
            .protocol(self.config.protocol.into())
            .priority(self.config.priority)
            .destination_prefix(prefix.get_address(), prefix.get_length())
    }

    /// A default route has no destination attribute, and keeps `destination`.
    fn parse_route(
        &self,
        message: &RouteMessage,
        mut destination: IpAddr,
    ) -> Option<(Prefix, KernelNextHop)> {
        let (mut gateway, mut object_id, mut priority) = (destination, None, 0);
        for attribute in &message.attributes {
            match *attribute {
                RouteAttribute::Destination(RouteAddress::Inet(address)) => {
                    destination = address.into()
                }
                RouteAttribute::Destination(RouteAddress::Inet6(address)) => {
                    destination = address.into()
                }
                RouteAttribute::Gateway(RouteAddress::Inet(address)) => gateway = address.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(address))
                | RouteAttribute::Via(RouteVia::Inet6(address)) => gateway = address.into(),
                RouteAttribute::NhId(id) => object_id = Some(id),
                RouteAttribute::Priority(value) => priority = value,
                _ => {}
            }
        }
        let prefix = Prefix::new(destination, message.header.destination_prefix_length).ok()?;
        let next_hop = object_id.map_or(KernelNextHop::Gateway(gateway), KernelNextHop::Object);
        (priority == self.config.priority).then_some((prefix, next_hop))
    }
}

/// Yields at each change of a link or an address. Such a change can remove routes without any route
/// notification, or make a gateway reachable.
pub(super) fn watch_interfaces() -> io::Result<impl Stream<Item = ()>> {
    let groups = [
        MulticastGroup::Link,
        MulticastGroup::Ipv4Ifaddr,
        MulticastGroup::Ipv6Ifaddr,
    ];
    let (connection, _, messages) = rtnetlink::new_multicast_connection(&groups)?;
    tokio::spawn(connection);
    Ok(messages.map(drop))
}

fn convert_error(error: rtnetlink::Error) -> io::Error {
    match error {
        rtnetlink::Error::NetlinkError(message) => message.to_io(),
        error => io::Error::other(error),
    }
}
