//! Writes changed routes to the kernel, the most urgent first, and audits the result.

use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use curlew_table::{Prefix, Table};
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::netlink::{KernelNextHop, KernelRoutes, Netlink, watch_interfaces};
use super::nexthops::NexthopObjects;
use super::target::Target;
use super::{KernelConfig, spawn_thread};
use crate::relay::State;
use crate::relay::health::DownNextHops;

/// Most netlink requests in flight. Their acknowledgements must fit the socket's receive buffer.
const BATCH_SIZE: usize = 64;
/// Interval of audits, which retry rejected routes and undo other programs' changes to the relay's.
const AUDIT_INTERVAL: Duration = Duration::from_secs(60);
/// Delay of an audit after an interface change, which comes as a burst, or after a failed audit.
const AUDIT_DELAY: Duration = Duration::from_millis(100);
/// Shortest time between two logged netlink errors.
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The relay's routes as the kernel lists them, and the prefixes in which they differ from a target.
type Audit = (KernelRoutes, BTreeSet<Prefix>);

/// Why a prefix waits, in order of urgency.
enum Reason {
    NextHopDown,
    ViewChanged,
    Repair,
}

pub(super) struct Synchronizer {
    config: KernelConfig,
    state: Arc<State>,
    netlink: Netlink,
    target: Target,
    /// `None` until the first audit has ended.
    installed: Option<KernelRoutes>,
    /// Routes that were installed, but that the last audit did not list. It may have skipped them.
    unlisted: KernelRoutes,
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
    pub fn new(config: KernelConfig, state: Arc<State>) -> io::Result<Self> {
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
            unlisted: KernelRoutes::new(),
            pending: Default::default(),
            audit: None,
            written_during_audit: BTreeSet::new(),
            audit_at: Instant::now(),
            next_group_at: Instant::now(),
            error_log_at: Instant::now(),
        })
    }

    pub async fn synchronize_routes(mut self) -> io::Result<()> {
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
                self.unlisted = (differences
                    .iter()
                    .filter(|prefix| !routes.contains_key(prefix)))
                .filter_map(|prefix| {
                    let next_hop = self
                        .get_next_hop(*prefix)
                        .or(self.unlisted.get(prefix).copied());
                    Some((*prefix, next_hop?))
                })
                .collect();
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
            match self.write_route(prefix, next_hop).await {
                Ok(installed) => return (installed, last_error),
                Err(error) => {
                    last_error = Some(format!("cannot route {prefix} via {next_hop:?}: {error}"))
                }
            }
        }
        // Also without `installed`, which lacks any route that the last dump has skipped.
        if let Err(error) = self.netlink.delete_route(prefix).await {
            return (installed, Some(format!("cannot delete {prefix}: {error}")));
        }
        (None, last_error)
    }

    /// Returns `None` if it keeps an existing route, which has `next_hop` unless another program owns it.
    async fn write_route(
        &self,
        prefix: Prefix,
        next_hop: KernelNextHop,
    ) -> io::Result<Option<KernelNextHop>> {
        let is_installed = self.get_next_hop(prefix).is_some();
        match self
            .netlink
            .write_route(prefix, next_hop, is_installed)
            .await
        {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                if self.unlisted.get(&prefix) == Some(&next_hop) {
                    return Ok(None);
                }
                // Unlike a replacement, a deletion matches only the relay's own route.
                self.netlink.delete_route(prefix).await?;
                self.netlink.write_route(prefix, next_hop, false).await?;
            }
            result => result?,
        }
        Ok(Some(next_hop))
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
