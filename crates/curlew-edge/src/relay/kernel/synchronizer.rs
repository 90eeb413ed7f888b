//! Applies each change of the view, the resolver or the kernel, the most urgent work first.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use curlew_client::control_prefixes::ROTATION_INTERVAL;
use curlew_client::follower::UpstreamAddresses;
use curlew_table::Prefix;
use curlew_types::{CandidateSet, Change, Height, SelectedTable, View};
use futures::future::OptionFuture;
use parking_lot::RwLock;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, interval, sleep_until};

use super::KernelConfig;
use super::backlog::{Backlog, ViewToken};
use super::changes::list_writes;
use super::control_routes::ControlRoutes;
use super::fallback_paths::{FallbackInputs, FallbackPaths};
use super::groups::Groups;
use super::lists::Lists;
use super::mirror::{KernelMirror, ListReference, RouteAction};
use super::routes::{RouteListing, Routes, list_routes};
use super::status::ErrorReporter;
use super::tunnel_check::check_tunnels;
use crate::relay::netlink::Netlink;
use crate::relay::netlink::ipv6_turns::Turn;
use crate::relay::netlink::route::Action;
use crate::relay::resolver::{ForeignChange, Resolver, UsedGateways};
use crate::relay::{State, spawn_thread};

/// Most routes written before the inputs are read again: about 10 ms.
const BATCH_SIZE: usize = 4096;
/// Interval at which rejected routes and objects are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Longest wait for a dump's turn to end before the inputs are read again.
const TURN_TIMEOUT: Duration = Duration::from_millis(10);
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Interval at which the fallback paths follow the time without a view, and the follower's status.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(1);

type PrefixRange = (Bound<Prefix>, Bound<Prefix>);
type UnresolvedRoutes = BTreeMap<Prefix, Arc<ListReference>>;

/// A pass over the whole table, in key order, that writes each route that differs from the kernel's.
struct Sweep {
    next_prefix: Prefix,
    request: SweepRequest,
}

#[derive(Default)]
struct SweepRequest {
    /// About how many routes the sweep has yet to write.
    changed_route_count: usize,
    /// Of the views that need the sweep.
    tokens: Vec<ViewToken>,
}

pub(super) struct Synchronizer {
    config: KernelConfig,
    state: Arc<State>,
    errors: ErrorReporter,
    /// Until the first view, the routes of the previous run keep forwarding.
    table: Option<SelectedTable>,
    height: Height,
    resolver: Resolver,
    upstreams: UpstreamAddresses,
    lists: Lists,
    routes: Routes,
    control: ControlRoutes,
    fallbacks: FallbackPaths,
    /// Set when an input of `control` or `fallbacks` has changed.
    is_control_outdated: bool,
    checks_tunnels: bool,
    /// The gateways of `control` and `fallbacks`.
    control_gateways: Vec<IpAddr>,
    has_gateway_change: bool,
    last_view_at: Instant,
    /// Prefixes that a view or another program has changed.
    backlog: Backlog,
    /// The routes of which no next hop resolves. They are not in the kernel.
    unresolved_routes: UnresolvedRoutes,
    sweep: Option<Sweep>,
    /// Restarting the running sweep instead would starve the end of the table while a link flaps.
    next_sweep: Option<SweepRequest>,
    /// Of the views whose leases or drains take effect only once the groups are repaired.
    repair_tokens: Vec<ViewToken>,
    audit: Option<oneshot::Receiver<io::Result<RouteListing>>>,
    /// Set after a change that may have altered routes without a notification.
    audit_at: Option<Instant>,
    retry_at: Instant,
}

impl Synchronizer {
    pub fn load(
        config: KernelConfig,
        netlink: Netlink,
        control: ControlRoutes,
        fallbacks: FallbackPaths,
        checks_tunnels: bool,
        mirror: Arc<RwLock<KernelMirror>>,
        state: Arc<State>,
    ) -> io::Result<Self> {
        let (netlink, errors) = (Arc::new(netlink), ErrorReporter(Arc::clone(&state)));
        // The groups come first, so that no listed route names an id that counts as free.
        let mut groups = Groups::load(Arc::clone(&netlink), config, Arc::clone(&mirror))?;
        let listing = list_routes(config, 0)?;
        groups.exclude_groups(&listing.other_object_ids);
        Ok(Self {
            config,
            state,
            table: None,
            height: Height::default(),
            resolver: Resolver::default(),
            upstreams: UpstreamAddresses::default(),
            routes: Routes::new(netlink, config, listing, mirror, errors.clone())?,
            lists: Lists::new(groups, config.hide_backups, errors.clone()),
            errors,
            control,
            fallbacks,
            is_control_outdated: true,
            checks_tunnels,
            control_gateways: Vec::new(),
            has_gateway_change: false,
            last_view_at: Instant::now(),
            backlog: Backlog::default(),
            unresolved_routes: UnresolvedRoutes::new(),
            sweep: None,
            next_sweep: None,
            repair_tokens: Vec::new(),
            audit: None,
            audit_at: None,
            retry_at: Instant::now() + RETRY_INTERVAL,
        })
    }

    pub async fn synchronize_routes(
        mut self,
        mut foreign_changes: mpsc::UnboundedReceiver<ForeignChange>,
        mut upstreams: watch::Receiver<UpstreamAddresses>,
        used_gateways: watch::Sender<UsedGateways>,
    ) -> io::Result<()> {
        let mut views = self.state.selection.subscribe();
        let mut resolvers = self.state.resolver.subscribe();
        views.mark_changed();
        let resolver = resolvers.borrow_and_update().clone();
        self.change_resolver(resolver);
        self.upstreams = upstreams.borrow_and_update().clone();
        let (mut changes, mut turn) = (Vec::new(), None);
        let mut fallback_timer = interval(FALLBACK_INTERVAL);
        self.write_control_routes()?;
        loop {
            tokio::select! {
                1.. = foreign_changes.recv_many(&mut changes, usize::MAX) => {
                    changes.drain(..).for_each(|change| self.handle_foreign_change(change));
                }
                Ok(()) = resolvers.changed() => {
                    let resolver = resolvers.borrow_and_update().clone();
                    self.change_resolver(resolver);
                }
                Ok(()) = upstreams.changed() => {
                    (self.upstreams, self.is_control_outdated) = (upstreams.borrow_and_update().clone(), true);
                }
                _ = fallback_timer.tick() => {
                    self.is_control_outdated |= self.fallbacks.has_probe() || self.last_view_at.elapsed() >= ROTATION_INTERVAL;
                }
                Some(result) = OptionFuture::from(self.audit.as_mut()) => self.finish_audit(result.map_err(io::Error::other)?)?,
                Some(()) = OptionFuture::from(self.audit_at.map(sleep_until)), if self.audit.is_none() => self.start_audit()?,
                () = sleep_until(self.retry_at) => self.retry_requests(),
                Ok(()) = views.changed() => {
                    let view = views.borrow_and_update().clone();
                    view.iter().for_each(|(view, table)| self.change_view(view, table));
                }
                () = tokio::task::yield_now(), if self.has_work() => {}
            }
            self.write_control_routes()?;
            if self.has_work() {
                turn = turn.or_else(|| Turn::try_acquire(TURN_TIMEOUT));
                if turn.is_some() {
                    self.write_next_batch()?;
                }
            }
            turn.take_if(|turn| turn.is_over() || !self.has_work());
            self.publish_status();
            // A list exists only once its first route is written.
            if !self.state.kernel_status.lock().is_loading
                && (self.lists.take_gateway_change() | std::mem::take(&mut self.has_gateway_change))
            {
                let gateways = self.lists.iter_gateways().chain(&self.control_gateways);
                used_gateways.send_replace(Some(gateways.copied().collect()));
            }
        }
    }

    fn handle_foreign_change(&mut self, change: ForeignChange) {
        match change {
            ForeignChange::Route(prefix) => {
                self.routes.forget_route(prefix);
                self.is_control_outdated |= self.control.is_affected_by(prefix);
                self.backlog.add_write(vec![prefix], ViewToken::default());
            }
            // A route that uses a group is deleted only with it, which `load_objects` finds.
            ForeignChange::LinkRoutes
                if self.table.is_some()
                    && self.fallbacks.is_empty()
                    && !self.lists.has_direct_routes() => {}
            ForeignChange::LinkRoutes | ForeignChange::AnyRoute => {
                self.audit_at = Some(Instant::now())
            }
        }
    }

    fn load_objects(&mut self) {
        let result = self.lists.groups.load_objects();
        if (self.errors.check_result("list the nexthop objects", result)).is_none() {
            self.retry_at = self.retry_at.min(Instant::now() + AUDIT_RETRY_DELAY);
        }
    }

    fn change_resolver(&mut self, resolver: Resolver) {
        // The interfaces are read anew after each change of a link or an object. A carrier loss
        // deletes the link's objects even if it has ended by then.
        if !Arc::ptr_eq(&resolver.host.interfaces, &self.resolver.host.interfaces) {
            self.load_objects();
        }
        (self.resolver, self.is_control_outdated) = (resolver, true);
        self.lists.update_lists(&self.resolver);
    }

    fn change_view(&mut self, view: &View, table: &SelectedTable) {
        self.last_view_at = Instant::now();
        let token = self.backlog.add_view(view.get_certificate().clone());
        let previous_height = std::mem::replace(&mut self.height, view.get_height());
        let entry_count = table.get_table().get_entry_count();
        // This moves the traffic of a drained or expired origin, so it precedes all work per prefix.
        if !self
            .lists
            .change_selector(table.get_selector(), &self.resolver)
        {
            self.repair_tokens.push(token.clone());
        }
        let Some(previous) = self.table.replace(table.clone()) else {
            let installed = self.routes.get_installed();
            let installed_count = installed.len();
            self.lists.adopt_groups(table, installed, &self.resolver);
            let route_count = table.get_table().get_route_count();
            return self.request_sweep(route_count.abs_diff(installed_count), [token]);
        };
        let changes = self.list_changes(previous_height);
        // The first sweep will write the later prefixes anyway, and three times as fast in key order.
        let is_loading = self.state.kernel_status.lock().is_loading;
        let mut sweep = self.sweep.as_mut().filter(|_| is_loading);
        (sweep.iter_mut()).for_each(|sweep| sweep.request.tokens.push(token.clone()));
        for mut prefixes in list_writes(table, &previous, changes) {
            self.is_control_outdated |=
                (prefixes.iter()).any(|prefix| self.control.is_affected_by(*prefix));
            if let Some(sweep) = &sweep {
                prefixes.retain(|prefix| *prefix < sweep.next_prefix);
            }
            self.backlog.add_write(prefixes, token.clone());
        }
        // While updates outrun the kernel, a sweep bounds the backlog's memory.
        if self.backlog.get_prefix_count() > 2 * entry_count + BATCH_SIZE {
            let tokens = self.backlog.clear_writes();
            self.request_sweep(entry_count, tokens);
        }
    }

    /// Returns the changes up to the current view, unless a transfer or a new epoch lies after `base`.
    fn list_changes(&self, base: Height) -> Option<Vec<Change>> {
        let history = self.state.kernel_history.lock();
        let (mut changes, mut last_height) = (Vec::new(), base);
        for (certificate, change) in history.iter_since(base)? {
            if certificate.get_height() <= self.height {
                last_height = certificate.get_height();
                changes.push(change.clone());
            }
        }
        (last_height == self.height && base.epoch == self.height.epoch).then_some(changes)
    }

    fn request_sweep(&mut self, route_count: usize, tokens: impl IntoIterator<Item = ViewToken>) {
        // What needs a sweep can also have changed the actions of fragments.
        self.is_control_outdated = true;
        let request = self.next_sweep.get_or_insert_default();
        request.changed_route_count += route_count;
        request.tokens.extend(tokens);
    }

    fn retry_requests(&mut self) {
        self.retry_at = Instant::now() + RETRY_INTERVAL;
        if self.state.kernel_status.lock().last_error.take().is_some() {
            (self.backlog).add_write(self.routes.take_rejected_prefixes(), ViewToken::default());
            self.load_objects();
            self.lists.update_lists(&self.resolver);
        }
    }

    fn start_audit(&mut self) -> io::Result<()> {
        let config = self.config;
        self.audit_at = None;
        self.routes.start_audit();
        self.audit = Some(spawn_thread("kernel-audit", async move || {
            list_routes(config, config.table_id)
        })?);
        Ok(())
    }

    fn finish_audit(&mut self, result: io::Result<RouteListing>) -> io::Result<()> {
        (self.audit, self.state.kernel_status.lock().last_error) = (None, None);
        match self.errors.check_result("list the routes", result) {
            Some(listed) => self.routes.finish_audit(listed)?,
            None => self.audit_at = Some(Instant::now() + AUDIT_RETRY_DELAY),
        }
        self.load_objects();
        self.lists.update_lists(&self.resolver);
        self.request_sweep(0, None);
        Ok(())
    }

    /// Must precede every other write, which `control` filters.
    fn write_control_routes(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.is_control_outdated) {
            return Ok(());
        }
        let host = &self.resolver.host;
        let (status, upstreams) = (
            self.state.follower_status.borrow().clone(),
            self.upstreams.to_set(),
        );
        self.fallbacks.update_paths(&FallbackInputs {
            upstreams: &self.upstreams,
            status: &status,
            table: self.table.as_ref(),
            resolver: &self.resolver,
            time_without_view: self.last_view_at.elapsed(),
        });
        // Before the first view, the routes of an earlier run may cover the upstreams.
        let lists = RefCell::new(&mut self.lists);
        let get_action = |prefix| match &self.table {
            Some(table) => {
                let candidates = table.get_candidates(&prefix)?;
                (lists.borrow_mut()).acquire_action(prefix, candidates, &self.resolver)
            }
            None => self.routes.get_installed().get(&prefix).cloned(),
        };
        self.control.update_prefixes(&upstreams, host);
        let released_prefixes = self
            .control
            .update_overrides(get_action, &self.routes, host);
        let mut gateways = Vec::from_iter(self.control.iter_gateways());
        for (address, path) in self.fallbacks.iter_paths() {
            gateways.extend(path.gateway);
            if host.can_forward(&path) {
                (self.control).add_host_route(address, Action::Forward(Arc::new(path)));
            }
        }
        self.has_gateway_change |= gateways != self.control_gateways;
        self.control_gateways = gateways;
        let mut routes = self.control.list_overrides();
        let released = (released_prefixes.into_iter())
            .filter(|prefix| self.control.find_override(*prefix).is_none());
        routes.extend(released.map(|prefix| (prefix, get_action(prefix))));
        // No address is without a route in between.
        routes.sort_by_key(|(_, action)| action.is_none());
        self.routes.set_fragments(self.control.list_fragments());
        self.routes.write_routes(routes)?;

        let result = self
            .checks_tunnels
            .then(|| check_tunnels(&upstreams, host, false));
        let error = result.and_then(Result::err).map(|error| error.to_string());
        let mut status = self.state.kernel_status.lock();
        if let Some(error) = error.as_ref().filter(|_| status.tunnel_error.is_none()) {
            tracing::error!("{error}");
        }
        status.tunnel_error = error;
        status.pinned_addresses = self.control.get_covered_addresses().to_vec();
        Ok(())
    }

    fn has_work(&self) -> bool {
        self.table.is_some() && (self.has_changes() || self.lists.has_garbage())
    }

    fn has_changes(&self) -> bool {
        self.backlog.get_prefix_count() > 0
            || self.sweep.is_some()
            || self.next_sweep.is_some()
            || !self.repair_tokens.is_empty()
            || self.lists.get_incomplete_count() > 0
    }

    /// Advances each kind of work, so that none starves another.
    fn write_next_batch(&mut self) -> io::Result<()> {
        let table = self.table.clone().unwrap_or_default();
        self.lists.replace_next_group(&self.resolver);
        if let route_count @ 1.. = self.lists.take_changed_route_count() {
            self.request_sweep(route_count, None);
        }
        if self.lists.get_incomplete_count() == 0 && !self.repair_tokens.is_empty() {
            let tokens = std::mem::take(&mut self.repair_tokens);
            self.request_sweep(0, tokens);
        }
        self.write_control_routes()?;
        // The kernel writes the sweep's routes while this thread looks up the others.
        let swept_range = self.advance_sweep(&table)?;
        let (swept_prefixes, other_prefixes) = (self.backlog.take_prefixes(BATCH_SIZE).into_iter())
            .partition(|prefix| swept_range.is_some_and(|range| range.contains(prefix)));
        self.write_prefixes(other_prefixes, &table)?;
        self.write_prefixes(swept_prefixes, &table)?;
        if !self.has_changes() && self.lists.has_garbage() {
            self.lists.collect_garbage();
        }
        Ok(())
    }

    fn write_prefixes(&mut self, prefixes: Vec<Prefix>, table: &SelectedTable) -> io::Result<()> {
        let routes = prefixes.into_iter().map(|prefix| {
            self.unresolved_routes.remove(&prefix);
            let route = table.get_candidates(&prefix).and_then(|candidates| {
                let (lists, unresolved) = (&mut self.lists, &mut self.unresolved_routes);
                resolve_route(prefix, candidates, lists, unresolved, &self.resolver)
            });
            (prefix, self.control.find_override(prefix).unwrap_or(route))
        });
        self.routes.write_routes(routes)
    }

    /// Starts the writes of the sweep's next range, and returns that.
    fn advance_sweep(&mut self, table: &SelectedTable) -> io::Result<Option<PrefixRange>> {
        let start_sweep = || {
            Some(Sweep {
                next_prefix: Prefix::MIN,
                request: self.next_sweep.take()?,
            })
        };
        let Some(mut sweep) = self.sweep.take().or_else(start_sweep) else {
            return Ok(None);
        };
        let (mut remainder, mut expected) = (table.iter_candidates(sweep.next_prefix), Vec::new());
        let mut unresolved = UnresolvedRoutes::new();
        let batch_size = crate::relay::read_variant("X_BATCH", BATCH_SIZE);
        let sorted_count = crate::relay::read_variant("X_SORT", 0);
        let mut routes =
            (remainder.by_ref().take(batch_size)).filter_map(|(prefix, candidates)| {
                let action = resolve_route(
                    prefix,
                    candidates,
                    &mut self.lists,
                    &mut unresolved,
                    &self.resolver,
                )?;
                self.control.find_override(prefix).is_none().then(|| {
                    expected.push(prefix);
                    (prefix, Some(action))
                })
            });
        let mut written_count = 0;
        while let mut chunk = Vec::from_iter(routes.by_ref().take(sorted_count))
            && !chunk.is_empty()
        {
            chunk.sort_by_key(|(_, route)| match route {
                Some(RouteAction {
                    action: Action::Object(id),
                    ..
                }) => *id,
                _ => 0,
            });
            written_count += self.routes.start_writes(chunk)?;
        }
        written_count += self.routes.start_writes(routes)?;

        let next_prefix = remainder.next().map(|(prefix, _)| prefix);
        let end = next_prefix.map_or(Bound::Unbounded, Bound::Excluded);
        let range = (Bound::Included(sweep.next_prefix), end);
        (self.unresolved_routes.extract_if(range, |_, _| true)).for_each(drop);
        self.unresolved_routes.extend(unresolved);
        let (routes, mut expected) = (self.routes.get_installed(), expected.iter().peekable());
        let deletions = (routes.range(range)).filter(|(prefix, _)| {
            while expected.next_if(|other| other < prefix).is_some() {}
            expected.peek() != Some(prefix)
                && self.control.find_override(**prefix).flatten().is_none()
        });
        let deletions = Vec::from_iter(deletions.map(|(prefix, _)| (*prefix, None)));
        drop(routes);
        written_count += self.routes.start_writes(deletions)?;

        let changed_route_count = &mut sweep.request.changed_route_count;
        *changed_route_count = changed_route_count.saturating_sub(written_count);
        self.sweep = next_prefix.map(|next_prefix| Sweep {
            next_prefix,
            ..sweep
        });
        Ok(Some(range))
    }

    fn publish_status(&mut self) {
        let sweeps = (self.sweep.iter().map(|sweep| &sweep.request)).chain(&self.next_sweep);
        let sweep_count: usize = sweeps.map(|sweep| sweep.changed_route_count).sum();
        let unresolved_route_count = self.lists.count_unresolved_routes();
        let unresolved_next_hops = self.lists.list_unresolved_next_hops();
        let mut status = self.state.kernel_status.lock();
        if let Some(certificate) = self.backlog.take_installed_view() {
            (status.is_loading, status.installed_certificate) = (false, Some(certificate));
        }
        status.route_count = self.routes.get_installed().len();
        status.pending_count =
            self.backlog.get_prefix_count() + self.lists.get_incomplete_count() + sweep_count;
        status.unresolved_route_count = unresolved_route_count;
        status.unresolved_next_hops = unresolved_next_hops;
    }
}

/// Adds the route to `unresolved_routes` if it has no action.
fn resolve_route(
    prefix: Prefix,
    candidates: CandidateSet,
    lists: &mut Lists,
    unresolved_routes: &mut UnresolvedRoutes,
    resolver: &Resolver,
) -> Option<RouteAction> {
    let (action, list) = lists.acquire_list(prefix, candidates, resolver);
    let Some(action) = action else {
        unresolved_routes.insert(prefix, list);
        return None;
    };
    let list = Some(list);
    Some(RouteAction { action, list })
}
