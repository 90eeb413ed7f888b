//! Servers, followers and relays on loopback sockets, with views certified by real keys.

mod control_traffic;
mod epochs;
mod faulty_server;
mod fixture;
mod fleet;
mod follower;
mod gateways;
mod host_routes;
mod kernel;
mod kernel_lag;
mod limits;
mod namespace;
mod nexthop_ids;
mod origins;
mod relay;
mod resolver;
mod route_types;
mod server;
mod snapshots;
mod status_details;
mod storage;
mod support;
