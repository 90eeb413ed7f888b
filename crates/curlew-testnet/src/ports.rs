//! The assignment of a testnet's 1,000 ports, and the reservation of such a block for tests.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as UnixAddress, UnixDatagram};
use std::time::{Duration, Instant};

use crate::error::ensure_input;
use crate::{Error, Result};

const BLOCK_PORT_COUNT: u16 = 1000;
/// The block holds three ranges of this size: proxy ports, node ports and HTTP ports.
const RANGE_PORT_COUNT: u16 = 300;
/// Ports that `reserve_port_block` uses. Linux's ephemeral range starts at 32768.
const RESERVABLE_PORTS: Range<u16> = 20_000..32_000;
/// How long `reserve_port_block` waits while every block is reserved.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a bind is retried. A child that another thread is spawning holds a copy of every
/// socket of this process until its `exec`, including sockets that were just closed.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);

/// Calls `bind_socket`. Its error names `transport` and the port.
pub(crate) fn bind_port<T>(
    transport: &'static str,
    address: SocketAddr,
    bind_socket: impl Fn(SocketAddr) -> io::Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        match bind_socket(address) {
            Err(cause) if cause.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => {
                return result.map_err(|cause| Error::Bind {
                    transport,
                    address,
                    cause,
                });
            }
        }
    }
}

/// Returns the local ports of all TCP and UDP sockets. Only these need a trial `bind`, which on
/// some kernels is too slow to repeat for a whole block.
fn list_used_ports() -> BTreeSet<u16> {
    // A kernel without IPv6 has no tables for it.
    let tcp = [procfs::net::tcp(), procfs::net::tcp6()]
        .into_iter()
        .flatten()
        .flatten();
    let udp = [procfs::net::udp(), procfs::net::udp6()]
        .into_iter()
        .flatten()
        .flatten();
    tcp.map(|socket| socket.local_address.port())
        .chain(udp.map(|socket| socket.local_address.port()))
        .collect()
}

/// Maps node indexes to loopback addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressPlan {
    base_port: u16,
    node_count: u16,
}

impl AddressPlan {
    pub fn new(base_port: u16, node_count: usize) -> Result<Self> {
        let max_base_port = u16::MAX - (BLOCK_PORT_COUNT - 1);
        ensure_input!(
            (1..=max_base_port).contains(&base_port),
            "base_port is {base_port}, expected 1 to {max_base_port}"
        );
        ensure_input!(
            node_count <= usize::from(RANGE_PORT_COUNT),
            "node_count is {node_count}, expected at most {RANGE_PORT_COUNT}"
        );
        Ok(Self {
            base_port,
            node_count: node_count as u16,
        })
    }

    pub fn iter_nodes(&self) -> Range<u16> {
        0..self.node_count
    }

    /// The proxy's UDP socket that represents `node` to its peers.
    pub fn get_peer_address(&self, node: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.base_port + node).into()
    }

    /// The proxy's TCP listener through which clients in `client_region` reach `node`.
    pub fn get_api_address(&self, client_region: usize, node: u16) -> SocketAddr {
        ([127, 0, client_region as u8, 1], self.base_port + node).into()
    }

    /// The address that `node` itself binds: UDP for peers and TCP for the API.
    pub fn get_node_address(&self, node: u16) -> SocketAddr {
        (
            Ipv4Addr::LOCALHOST,
            self.base_port + RANGE_PORT_COUNT + node,
        )
            .into()
    }

    /// The address of the status page and metrics of `node`.
    pub fn get_http_address(&self, node: u16) -> SocketAddr {
        (
            Ipv4Addr::LOCALHOST,
            self.base_port + 2 * RANGE_PORT_COUNT + node,
        )
            .into()
    }

    /// Fails if another program holds a port of the proxy or of a node.
    pub(crate) fn check_ports_free(&self) -> Result<()> {
        let used_ports = list_used_ports();
        let is_used = |address: &SocketAddr| used_ports.contains(&address.port());
        for node in self.iter_nodes() {
            let addresses = [self.get_peer_address(node), self.get_node_address(node)];
            for address in addresses.into_iter().filter(is_used) {
                bind_port("UDP", address, UdpSocket::bind)?;
                bind_port("TCP", address, TcpListener::bind)?;
            }
            if is_used(&self.get_http_address(node)) {
                bind_port("TCP", self.get_http_address(node), TcpListener::bind)?;
            }
        }
        Ok(())
    }

    /// The inverse of `get_node_address`.
    pub(crate) fn find_node(&self, address: SocketAddr) -> Option<u16> {
        let node = address
            .port()
            .checked_sub(self.base_port + RANGE_PORT_COUNT)?;
        (node < self.node_count && address == self.get_node_address(node)).then_some(node)
    }
}

/// 1,000 consecutive ports that no other caller of `reserve_port_block` receives, in any
/// process, until this value is dropped.
#[derive(Debug)]
pub struct PortBlock {
    base_port: u16,
    /// An abstract socket name has the scope of the ports (the network namespace), and the kernel
    /// releases it when the process ends.
    _reservation: UnixDatagram,
}

impl PortBlock {
    pub fn get_base_port(&self) -> u16 {
        self.base_port
    }

    fn try_reserve(base_port: u16) -> io::Result<Self> {
        let name = UnixAddress::from_abstract_name(format!("curlew-testnet-ports-{base_port}"))?;
        let reservation = UnixDatagram::bind_addr(&name)?;
        for &port in list_used_ports().range(base_port..base_port + BLOCK_PORT_COUNT) {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
            UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
        }
        Ok(Self {
            base_port,
            _reservation: reservation,
        })
    }
}

/// Reserves a block of free ports below the ephemeral range, and waits if there is none.
pub fn reserve_port_block() -> Result<PortBlock> {
    let deadline = Instant::now() + RESERVATION_TIMEOUT;
    while Instant::now() < deadline {
        let mut base_ports = RESERVABLE_PORTS.step_by(BLOCK_PORT_COUNT.into()).rev();
        if let Some(block) = base_ports.find_map(|base_port| PortBlock::try_reserve(base_port).ok())
        {
            return Ok(block);
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    Err(Error::Operation {
        operation: format!("reserve {BLOCK_PORT_COUNT} ports in {RESERVABLE_PORTS:?}"),
        cause: format!("no block became free within {RESERVATION_TIMEOUT:?}"),
    })
}
