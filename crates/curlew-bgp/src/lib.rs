//! A gateway between one BGP peer and the certified table (`docs/bgp.md`).

mod claims;
mod codec;
mod export;
mod gateway;
mod handshake;
mod import;
mod rib;
mod session;
#[cfg(test)]
mod tests;
mod update;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

pub use gateway::run_gateway;

/// The largest restart time that the graceful restart capability can carry (RFC 4724).
pub const MAX_GRACE_PERIOD: Duration = Duration::from_secs(4095);

#[derive(Clone, Debug)]
pub struct GatewayConfig {
    pub local_as: u32,
    pub router_id: Ipv4Addr,
    pub peer: SocketAddr,
    pub peer_as: u32,
    /// Accept connections from the address of `peer` here, instead of connecting to it.
    pub listen: Option<SocketAddr>,
    /// The local address of outgoing connections.
    pub source_address: Option<IpAddr>,
    pub import: bool,
    /// Import a route with the community BLACKHOLE as a discard route. RFC 7999 recommends an explicit
    /// setting: enable it only if the router removes that community from untrusted routes.
    pub accept_blackhole: bool,
    pub export: bool,
    /// How long each side keeps the other's routes without a session.
    pub grace_period: Duration,
}

impl GatewayConfig {
    fn is_internal(&self) -> bool {
        self.local_as == self.peer_as
    }
}
