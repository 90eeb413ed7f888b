//! Keeps a Linux routing table equal to the view, with each route's first usable next hop.

mod netlink;
mod nexthop_messages;
mod nexthops;
mod synchronizer;
mod target;

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;

use curlew_table::Prefix;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use self::netlink::Netlink;
use self::synchronizer::Synchronizer;
use super::State;
use crate::{Error, Result};

/// Lower protocol numbers mark the routes of the kernel and of administrators.
const MIN_PROTOCOL: u8 = 5;

/// The relay owns exactly the kernel routes that have all three values.
#[derive(Clone, Copy, Debug)]
pub struct KernelConfig {
    /// 254 is the main table.
    pub table_id: u32,
    pub protocol: u8,
    /// The metric of `ip route`. Another program's route with a lower one takes precedence.
    pub priority: u32,
}

impl KernelConfig {
    /// Not assigned in `rt_protos`.
    pub const DEFAULT_PROTOCOL: u8 = 203;
    /// Above the defaults of DHCP clients and router advertisements.
    pub const DEFAULT_PRIORITY: u32 = 2030;

    pub fn new(table_id: u32) -> Self {
        Self {
            table_id,
            protocol: Self::DEFAULT_PROTOCOL,
            priority: Self::DEFAULT_PRIORITY,
        }
    }

    /// The kernel reads 0 as a default or a wildcard.
    fn check_values(&self) -> Result<()> {
        for (parameter, value, minimum) in [
            ("kernel table", self.table_id, 1),
            ("kernel protocol", self.protocol.into(), MIN_PROTOCOL.into()),
            ("kernel metric", self.priority, 1),
        ] {
            if value < minimum {
                return Err(Error::from_invalid_value(
                    parameter,
                    value,
                    format!("at least {minimum}"),
                ));
            }
        }
        Ok(())
    }
}

/// Two relays with one protocol and one block of ids would delete each other's objects, and with
/// them the routes. The lock is an abstract socket name, whose scope is the network namespace.
fn lock_nexthop_ids(netlink: &Netlink) -> Result<UnixDatagram> {
    let (protocol, ids) = (netlink.config.protocol, netlink.get_nexthop_id_range());
    let name = format!("curlew-nexthops-{protocol}-{}", ids.start());
    match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => Err(Error::from_invalid_value(
            "kernel protocol",
            protocol,
            format!("another value: a running relay uses it with the nexthop ids {ids:?}"),
        )),
        result => Ok(result?),
    }
}

/// Checks the permission to change routes, and returns the completion of the synchronizing thread.
pub(super) async fn start_synchronizer(
    config: KernelConfig,
    state: Arc<State>,
    shutdown: CancellationToken,
) -> Result<impl Future<Output = io::Result<()>>> {
    config.check_values()?;
    let unroutable_prefix = Prefix::from(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
    let netlink = Netlink::open(config)?;
    let permission = netlink.delete_route(unroutable_prefix).await;
    permission.map_err(|cause| Error::Kernel {
        table_id: config.table_id,
        cause,
    })?;
    let id_lock = lock_nexthop_ids(&netlink)?;
    let thread = spawn_thread("kernel", async move || {
        let _id_lock = id_lock;
        let synchronizer = Synchronizer::new(config, state)?;
        shutdown
            .run_until_cancelled(synchronizer.synchronize_routes())
            .await
            .unwrap_or(Ok(()))
    })?;
    Ok(async { thread.await.map_err(io::Error::other)? })
}

/// Runs `body` on its own thread and runtime: the kernel does a request's work inside `sendmsg`.
fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl AsyncFnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<oneshot::Receiver<io::Result<T>>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build();
            sender
                .send(runtime.and_then(|runtime| runtime.block_on(body())))
                .ok();
        })?;
    Ok(receiver)
}
