//! A gateway between one BGP peer and the certified table (`docs/bgp.md`).

mod attributes;
mod claim_log;
mod claims;
mod codec;
mod decode;
mod directories;
mod encode;
mod export;
mod fallback_paths;
mod gateway;
mod handshake;
mod import;
mod lease;
mod monitor;
mod origin_import;
mod ownership;
mod prefix_state;
mod protection;
mod retry;
mod rib;
mod session;
mod state;
mod submissions;
#[cfg(test)]
mod tests;
mod views;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use curlew_table::Prefix;

pub use attributes::TABLE_AS;
pub use directories::find_replaced_prefixes;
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
    /// The origin into which the gateway imports, and whose lease it renews. `None` is `default`.
    pub origin: Option<String>,
    /// Import a route with the community BLACKHOLE as a discard route. RFC 7999 recommends an explicit
    /// setting: enable it only if the router removes that community from untrusted routes.
    pub accept_blackhole: bool,
    pub export: bool,
    /// The LOCAL_PREF of exported routes on an internal session.
    pub local_preference: u32,
    /// Destinations that no export takes, beside the nodes: the next hops and tunnel endpoints on the
    /// way to those. An export needs at least one, unless all nodes are on this host.
    pub control_prefixes: Vec<Prefix>,
    /// The router's own most specific routes to the control prefixes, the nodes and the gateway.
    pub node_routes: Vec<Prefix>,
    /// How long each side keeps the other's routes after a session has ended without a NOTIFICATION.
    pub grace_period: Duration,
    /// Address of the unauthenticated HTTP server for metrics and readiness.
    pub http_listen: Option<SocketAddr>,
}

impl GatewayConfig {
    fn is_internal(&self) -> bool {
        self.local_as == self.peer_as
    }
}
