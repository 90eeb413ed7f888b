//! Keeps a Linux routing table equal to the view, with each route's first usable next hop.

mod backlog;
mod changes;
mod cleanup;
mod compatibility_mode;
mod control_routes;
mod fallback_paths;
mod groups;
mod lists;
mod mirror;
mod routes;
mod status;
mod synchronizer;
mod tunnel_check;

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;

use curlew_client::follower::{FollowerConfig, watch_upstream_addresses};
use curlew_table::Prefix;
use tokio::sync::{mpsc, watch};

pub use self::cleanup::{RemovedCounts, remove_kernel_routes};
use self::control_routes::{ControlRoutes, Ipv6Gateways};
use self::fallback_paths::{FallbackGateways, FallbackPaths};
pub(super) use self::mirror::KernelMirror;
use self::routes::delete_route;
pub use self::status::KernelStatus;
use self::synchronizer::Synchronizer;
use self::tunnel_check::{check_tunnels, has_ipsec_policy};
use super::Relay;
use super::netlink::Netlink;
use super::resolver::KernelWriter;
use super::state_file::StateFile;
use crate::{Error, KernelConfig, Result};

/// The lock is an abstract socket name, whose scope is the network namespace.
fn lock_name(name: &str) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

/// Two relays with one protocol and one block of ids would delete each other's objects, and with
/// them the routes.
fn lock_nexthop_ids(config: &KernelConfig) -> Result<UnixDatagram> {
    let (protocol, ids) = (config.protocol, config.get_nexthop_id_range());
    match lock_name(&format!("curlew-nexthops-{protocol}-{}", ids.start())) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => Err(Error::from_invalid_value(
            "kernel protocol",
            protocol,
            format!("another value: a running relay uses it with the nexthop ids {ids:?}"),
        )),
        result => Ok(result?),
    }
}

/// Checks `config`, and the permission to change routes.
fn open_netlink(config: &KernelConfig) -> Result<Netlink> {
    config.check_values()?;
    let unroutable_prefix = Prefix::from(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
    let netlink = Netlink::open()?;
    delete_route(&netlink, config, unroutable_prefix).map_err(|cause| Error::Kernel {
        table_id: config.table_id,
        cause,
    })?;
    Ok(netlink)
}

/// Starts the resolver and the synchronizer.
pub(super) async fn start_synchronizer(
    relay: &mut Relay,
    config: KernelConfig,
    follower: &FollowerConfig,
    probes: &[std::net::SocketAddr],
    control_prefixes: &[Prefix],
    (gateway_file, fallback_file): (
        Arc<StateFile<Ipv6Gateways>>,
        Arc<StateFile<FallbackGateways>>,
    ),
) -> Result<()> {
    let netlink = open_netlink(&config)?;
    let id_lock = lock_nexthop_ids(&config)?;
    let (changes, foreign_changes) = mpsc::unbounded_channel();
    let (gateway_sender, used_gateways) = watch::channel(None);
    let writer = KernelWriter {
        config,
        port: netlink.port,
        changes,
        used_gateways,
    };
    relay.start_host_monitor(Some(writer)).await?;
    let (upstreams, upstream_task) = watch_upstream_addresses(follower);
    relay.spawn_task(upstream_task);
    let checks_tunnels = control_prefixes.is_empty();
    if checks_tunnels {
        let host = Arc::clone(&relay.state.resolver.borrow().host);
        check_tunnels(&upstreams.borrow().to_set(), &host, has_ipsec_policy())?;
    }
    let control = ControlRoutes::new(config, control_prefixes, probes, Arc::clone(&gateway_file));
    let fallbacks = FallbackPaths::new(Arc::clone(&fallback_file));
    relay.store_changes(gateway_file);
    relay.store_changes(fallback_file);
    let state = Arc::clone(&relay.state);
    state.kernel_status.lock().is_loading = true;
    let mirror = Arc::clone(state.kernel_mirror.get_or_init(Arc::default));
    Ok(relay.spawn_thread_task("kernel", async move || {
        let _id_lock = id_lock;
        let synchronizer = Synchronizer::load(
            config,
            netlink,
            control,
            fallbacks,
            checks_tunnels,
            mirror,
            state,
        )?;
        synchronizer
            .synchronize_routes(foreign_changes, upstreams, gateway_sender)
            .await
    })?)
}
