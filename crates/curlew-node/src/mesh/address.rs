//! Address families: which peers a `peer_listen` socket reaches.

use std::io;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};

use curlew_types::ClusterFile;
use socket2::{Domain, Socket, Type};

use crate::{Error, NodeConfig};

/// Binds the mesh's socket. `[::]` serves both families, whatever `net.ipv6.bindv6only` is.
pub(crate) fn bind_peer_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let address = to_canonical(address);
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Replaces an IPv4-mapped address with its IPv4 address, so that each peer has one address.
pub(super) fn to_canonical(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

fn check_family(
    kind: &'static str,
    listen: SocketAddr,
    node: usize,
    address: SocketAddr,
) -> Result<(), Error> {
    if listen.ip() == Ipv6Addr::UNSPECIFIED
        || to_canonical(listen).is_ipv4() == to_canonical(address).is_ipv4()
    {
        return Ok(());
    }
    Err(Error::AddressFamily {
        kind,
        listen,
        node,
        address,
    })
}

/// Checks that a socket bound to `peer_listen` can send to every node of `file`.
pub(crate) fn check_peer_families(
    peer_listen: SocketAddr,
    file: &ClusterFile,
) -> Result<(), Error> {
    (file.nodes.iter().enumerate())
        .try_for_each(|(node, info)| check_family("peer", peer_listen, node, info.peer_address))
}

impl NodeConfig {
    /// Checks that the listen addresses have the address families that `node` needs in `file`.
    pub fn check_address_families(&self, file: &ClusterFile, node: usize) -> Result<(), Error> {
        check_peer_families(self.peer_listen, file)?;
        file.nodes.get(node).map_or(Ok(()), |info| {
            check_family("api", self.api_listen, node, info.api_address)
        })
    }
}
