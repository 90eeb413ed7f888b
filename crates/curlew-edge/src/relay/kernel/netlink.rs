//! Netlink requests for the relay's own routes: those with its table, protocol and priority.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_table::Prefix;
use futures::{Stream, StreamExt, TryStreamExt};
use ipnet::IpNet;
use rtnetlink::packet_route::AddressFamily;
use rtnetlink::packet_route::address::AddressAttribute;
use rtnetlink::packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteVia};
use rtnetlink::{Handle, MulticastGroup, RouteMessageBuilder};
use rustix::io::Errno;

use super::KernelConfig;

/// Most attempts at a dump that concurrent changes interrupt.
const MAX_DUMP_ATTEMPT_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KernelNextHop {
    Gateway(IpAddr),
    /// The id of a nexthop object.
    Object(u32),
}

/// The relay's kernel routes.
pub(super) type KernelRoutes = BTreeMap<Prefix, KernelNextHop>;

pub(super) struct Netlink {
    pub handle: Handle,
    pub config: KernelConfig,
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

    /// Repeats `dump` while a concurrent change interrupts it. Each attempt has its own socket,
    /// since the kernel refuses a new dump on a socket with an unfinished one.
    pub async fn retry_dump<T>(&self, dump: impl AsyncFn(&Self) -> io::Result<T>) -> io::Result<T> {
        for _ in 1..MAX_DUMP_ATTEMPT_COUNT {
            match dump(&Self::open(self.config)?).await {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        }
        dump(&Self::open(self.config)?).await
    }

    /// While IPv6 routes change, the kernel skips some unchanged ones and reports no interruption.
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

pub(super) fn convert_error(error: rtnetlink::Error) -> io::Error {
    match error {
        rtnetlink::Error::NetlinkError(message) => message.to_io(),
        rtnetlink::Error::IncompleteDump => io::Error::new(io::ErrorKind::Interrupted, error),
        error => io::Error::other(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn repeat_interrupted_dump_up_to_limit() {
        let netlink = Netlink::open(KernelConfig::new(100)).unwrap();
        for failure_count in [MAX_DUMP_ATTEMPT_COUNT - 1, MAX_DUMP_ATTEMPT_COUNT] {
            let attempt_count = std::cell::Cell::new(0);
            let result = netlink.retry_dump(async |_| {
                if attempt_count.replace(attempt_count.get() + 1) < failure_count {
                    return Err(convert_error(rtnetlink::Error::IncompleteDump));
                }
                Ok(())
            });
            assert_eq!(result.await.is_ok(), failure_count < MAX_DUMP_ATTEMPT_COUNT);
        }
    }
}
