//! Keeps a Linux routing table equal to the view, with each route's first usable next hop.

mod netlink;
mod nexthop_messages;
mod nexthops;

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use curlew_table::{Prefix, Route, Table};
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::netlink::{KernelNextHop, KernelRoutes, Netlink, watch_interfaces};
use self::nexthops::NexthopObjects;
use super::State;
use super::health::DownNextHops;
use crate::{Error, Result};

/// Most netlink requests in flight. Their acknowledgements must fit the socket's receive buffer.
const BATCH_SIZE: usize = 64;
/// Interval of audits, which retry rejected routes and undo other programs' changes to the relay's.
const AUDIT_INTERVAL: Duration = Duration::from_secs(60);
/// Delay of an audit after an interface change, which comes as a burst, or after a failed audit.
const AUDIT_DELAY: Duration = Duration::from_millis(100);
/// Shortest time between two logged netlink errors.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);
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

/// What the kernel should hold.
#[derive(Clone)]
struct Target {
    objects: NexthopObjects,
    table: Table,
    down_next_hops: DownNextHops,
}

/// Linux has no IPv6 route through an IPv4 gateway.
fn is_valid_gateway(prefix: Prefix, gateway: &IpAddr) -> bool {
    gateway.is_ipv6() || prefix.get_address().is_ipv4()
}

impl Target {
    /// In order of preference.
    fn list_next_hops(&self, prefix: Prefix, route: &Route) -> impl Iterator<Item = KernelNextHop> {
        let object = self
            .objects
            .get_id(prefix, route)
            .map(KernelNextHop::Object);
        let gateways = self
            .down_next_hops
            .order_next_hops(route)
            .filter(move |gateway| is_valid_gateway(prefix, gateway));
        object
            .into_iter()
            .chain(gateways.map(KernelNextHop::Gateway))
    }

    fn get_route(&self, prefix: Prefix) -> Option<Route> {
        self.table.get_entry(&prefix)?.route
    }

    fn find_differences(&self, installed: &KernelRoutes) -> BTreeSet<Prefix> {
        let mut installed = installed.iter().peekable();
        let mut differences = Vec::new();
        for (prefix, route) in self.table.iter_routes() {
            while let Some((extra_prefix, _)) = installed.next_if(|(other, _)| **other < prefix) {
                differences.push(*extra_prefix);
            }
            let next_hop = installed
                .next_if(|(other, _)| **other == prefix)
                .map(|(_, next_hop)| *next_hop);
            if next_hop != self.list_next_hops(prefix, &route).next()
                || self.objects.needs_group(prefix, &route)
            {
                differences.push(prefix);
            }
        }
        differences
            .into_iter()
            .chain(installed.map(|(prefix, _)| *prefix))
            .collect()
    }
}

/// The relay's routes as the kernel lists them, and the prefixes in which they differ from a target.
type Audit = (KernelRoutes, BTreeSet<Prefix>);

/// Why a prefix waits, in order of urgency.
enum Reason {
    NextHopDown,
    ViewChanged,
    Repair,
}

struct Synchronizer {
    config: KernelConfig,
    state: Arc<State>,
    netlink: Netlink,
    target: Target,
    /// `None` until the first audit has ended.
    installed: Option<KernelRoutes>,
    /// By [`Reason`]. A set holds a prefix once however often it changes.
    pending: [BTreeSet<Prefix>; 3],
    audit: Option<oneshot::Receiver<io::Result<Audit>>>,
    /// Prefixes written since the running audit started. Its result is outdated for them.
    written_during_audit: BTreeSet<Prefix>,
    audit_at: Instant,
    next_group_at: Instant,
    error_log_at: Instant,
}

impl Synchronizer {
    fn new(config: KernelConfig, state: Arc<State>) -> io::Result<Self> {
        Ok(Self {
            config,
            state,
            netlink: Netlink::open(config)?,
            target: Target {
                objects: NexthopObjects::default(),
                table: Table::default(),
                down_next_hops: DownNextHops::default(),
            },
            installed: None,
            pending: Default::default(),
            audit: None,
            written_during_audit: BTreeSet::new(),
            audit_at: Instant::now(),
            next_group_at: Instant::now(),
            error_log_at: Instant::now(),
        })
    }

    async fn synchronize_routes(mut self) -> io::Result<()> {
        // Without a view, the routes of the previous run keep forwarding.
        let mut views = self.state.views.subscribe();
        let first_view = views
            .wait_for(Option::is_some)
            .await
            .map_err(io::Error::other)?
            .clone();
        let mut health = self.state.health.watch_down_next_hops();
        self.target.table = first_view
            .map(|view| view.get_table().clone())
            .unwrap_or_default();
        self.target.down_next_hops = health.borrow_and_update().clone();
        let mut interface_changes = pin!(watch_interfaces()?);
        loop {
            let group_count = self.target.objects.get_outdated_count();
            let pending_count = group_count + self.pending.iter().map(BTreeSet::len).sum::<usize>();
            self.state
                .metrics
                .kernel_pending_routes
                .set(pending_count as i64);
            self.state
                .metrics
                .kernel_routes
                .set(self.installed.as_ref().map_or(0, KernelRoutes::len) as i64);
            tokio::select! {
                biased;
                Ok(()) = health.changed() => {
                    let down_next_hops = health.borrow_and_update().clone();
                    self.change_health(down_next_hops).await;
                }
                Ok(()) = views.changed() => {
                    let view = views.borrow_and_update().clone();
                    view.into_iter().for_each(|view| self.change_table(view.get_table()));
                }
                Some(result) = OptionFuture::from(self.audit.as_mut()) => self.finish_audit(result.map_err(io::Error::other)?).await,
                () = sleep_until(self.audit_at), if self.audit.is_none() => self.start_audit().await?,
                Some(()) = interface_changes.next() => self.schedule_audit(),
                () = async {}, if pending_count > 0 && self.installed.is_some() => self.write_next_change().await,
            }
        }
    }

    async fn change_health(&mut self, down_next_hops: DownNextHops) {
        let previous = std::mem::replace(&mut self.target.down_next_hops, down_next_hops.clone());
        self.update_gateways().await;
        if !down_next_hops.is_subset(&previous) {
            let routes = self
                .installed
                .iter()
                .flatten()
                .filter(|(_, next_hop)| match next_hop {
                    KernelNextHop::Gateway(gateway) => down_next_hops.contains(gateway),
                    KernelNextHop::Object(_) => false,
                });
            self.pending[Reason::NextHopDown as usize]
                .append(&mut routes.map(|(prefix, _)| *prefix).collect());
        }
        // Only a scan of the view finds the routes that prefer a recovered next hop.
        if !previous.is_subset(&down_next_hops) || self.installed.is_none() {
            self.schedule_audit();
        }
    }

    async fn update_gateways(&mut self) {
        let target = &mut self.target;
        match target
            .objects
            .apply_health(&self.netlink, &target.down_next_hops)
            .await
        {
            Ok(false) => return,
            Ok(true) => {}
            Err(error) => self.report_error(format!("cannot delete a nexthop object: {error}")),
        }
        self.schedule_audit();
    }

    fn change_table(&mut self, table: &Table) {
        self.pending[Reason::ViewChanged as usize]
            .extend(table.list_changed_prefixes(&self.target.table));
        self.target.table = table.clone();
    }

    fn schedule_audit(&mut self) {
        self.audit_at = self.audit_at.min(Instant::now() + AUDIT_DELAY);
    }

    async fn start_audit(&mut self) -> io::Result<()> {
        if let Err(error) = self.target.objects.load_objects(&self.netlink).await {
            self.report_error(format!(
                "cannot list the addresses and nexthop objects: {error}"
            ));
        }
        self.update_gateways().await;
        let (config, target) = (self.config, self.target.clone());
        self.audit_at = Instant::now() + AUDIT_INTERVAL;
        self.audit = Some(spawn_thread("kernel-audit", async move || {
            let routes = Netlink::open(config)?.list_routes().await?;
            let differences = target.find_differences(&routes);
            Ok((routes, differences))
        })?);
        Ok(())
    }

    async fn finish_audit(&mut self, result: io::Result<Audit>) {
        self.audit = None;
        let written_prefixes = std::mem::take(&mut self.written_during_audit);
        match result {
            Ok((mut routes, differences)) => {
                for prefix in written_prefixes {
                    set_next_hop(&mut routes, prefix, self.get_next_hop(prefix));
                }
                if let Err(error) = self
                    .target
                    .objects
                    .delete_unused(&self.netlink, &routes)
                    .await
                {
                    self.report_error(format!("cannot delete a nexthop object: {error}"));
                }
                self.installed = Some(routes);
                self.pending[Reason::Repair as usize] = differences;
            }
            Err(error) => {
                self.report_error(format!("cannot list the routes: {error}"));
                self.schedule_audit();
            }
        }
    }

    /// A group takes as long as thousands of routes. While both wait, each gets half of the time.
    async fn write_next_change(&mut self) {
        let (started_at, target) = (Instant::now(), &mut self.target);
        let has_routes = self.pending.iter().any(|prefixes| !prefixes.is_empty());
        if target.objects.get_outdated_count() == 0
            || (has_routes && started_at < self.next_group_at)
        {
            return self.write_batch().await;
        }
        if let Err(error) = target
            .objects
            .update_group(&self.netlink, &target.down_next_hops)
            .await
        {
            self.report_error(format!("cannot replace a nexthop group: {error}"));
        }
        self.next_group_at = Instant::now() + started_at.elapsed();
    }

    async fn write_batch(&mut self) {
        let prefixes: BTreeSet<Prefix> =
            std::iter::from_fn(|| self.pending.iter_mut().find_map(BTreeSet::pop_first))
                .take(BATCH_SIZE)
                .collect();
        for &prefix in &prefixes {
            let target = &mut self.target;
            if let Some(route) = target.get_route(prefix)
                && target.objects.needs_group(prefix, &route)
                && let Err(error) = target
                    .objects
                    .create_group(&self.netlink, prefix, &route, &target.down_next_hops)
                    .await
            {
                self.report_error(format!(
                    "cannot create the nexthop group of {prefix}: {error}"
                ));
            }
        }
        let results = join_all(prefixes.iter().map(|prefix| self.write_prefix(*prefix))).await;
        for (prefix, (next_hop, error)) in prefixes.into_iter().zip(results) {
            if set_next_hop(self.installed.get_or_insert_default(), prefix, next_hop) != next_hop
                && self.audit.is_some()
            {
                self.written_during_audit.insert(prefix);
            }
            if let Some(error) = error {
                self.report_error(error);
            }
        }
    }

    /// Installs the first next hop that the kernel accepts, or else deletes the route: an outdated
    /// one misdelivers traffic. Returns the next hop that `prefix` has afterward, and the last error.
    async fn write_prefix(&self, prefix: Prefix) -> (Option<KernelNextHop>, Option<String>) {
        let (installed, route) = (self.get_next_hop(prefix), self.target.get_route(prefix));
        let mut last_error = None;
        for next_hop in route
            .iter()
            .flat_map(|route| self.target.list_next_hops(prefix, route))
        {
            if installed == Some(next_hop) {
                return (installed, last_error);
            }
            match self
                .netlink
                .write_route(prefix, next_hop, installed.is_some())
                .await
            {
                Ok(()) => return (Some(next_hop), last_error),
                Err(error) => {
                    last_error = Some(format!("cannot route {prefix} via {next_hop:?}: {error}"))
                }
            }
        }
        if installed.is_some()
            && let Err(error) = self.netlink.delete_route(prefix).await
        {
            return (installed, Some(format!("cannot delete {prefix}: {error}")));
        }
        (None, last_error)
    }

    fn get_next_hop(&self, prefix: Prefix) -> Option<KernelNextHop> {
        self.installed.as_ref()?.get(&prefix).copied()
    }

    fn report_error(&mut self, error: String) {
        let error_count = self.state.metrics.kernel_errors.inc() + 1;
        if Instant::now() >= self.error_log_at {
            self.error_log_at = Instant::now() + ERROR_LOG_INTERVAL;
            tracing::warn!(
                table_id = self.config.table_id,
                error,
                error_count,
                "a netlink request failed"
            );
        }
    }
}

/// Returns the previous next hop.
fn set_next_hop(
    routes: &mut KernelRoutes,
    prefix: Prefix,
    next_hop: Option<KernelNextHop>,
) -> Option<KernelNextHop> {
    match next_hop {
        Some(next_hop) => routes.insert(prefix, next_hop),
        None => routes.remove(&prefix),
    }
}
