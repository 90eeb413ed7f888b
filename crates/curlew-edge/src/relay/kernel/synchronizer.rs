//! Applies each change of the view, the resolver or the kernel, the most urgent work first.

use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::follower::{FollowerStatus, Source, SourceAddresses};
use curlew_table::Prefix;
use curlew_types::{SelectedTable, View};
use foldhash::HashMap;
use futures::future::OptionFuture;
use parking_lot::RwLock;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::KernelConfig;
use super::backlog::{Backlog, ViewToken};
use super::changes::iter_changes;
use super::groups::Groups;
use super::lists::{Lists, SharedAction};
use super::mirror::{KernelMirror, RouteMap};
use super::pins::{PinInputs, Pins};
use super::routes::{RouteListing, Routes, list_routes};
use super::status::ErrorReporter;
use crate::relay::netlink::Netlink;
use crate::relay::netlink::ipv6_turns::Turn;
use crate::relay::resolver::{ForeignChange, Resolver, UsedGateways};
use crate::relay::{State, spawn_thread};

/// Most routes written before the inputs are read again: about 10 ms.
const BATCH_SIZE: usize = 4096;
/// Interval at which rejected routes and objects are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Longest wait for a dump's turn to end before the inputs are read again.
const TURN_TIMEOUT: Duration = Duration::from_millis(10);
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Time without a view after which the pins leave failed gateways. It exceeds a change of source.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Time without a view after which all pins try other paths. It exceeds the follower's longest backoff.
const ROTATION_INTERVAL: Duration = Duration::from_secs(30);
/// Time for which a rotation takes pins off a host path that looks healthy. It exceeds the follower's
/// longest backoff plus one search.
const TRIAL_DURATION: Duration = Duration::from_secs(10);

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
    epoch: u64,
    resolver: Resolver,
    sources: SourceAddresses,
    /// As of the last computation of the pins.
    subscribed_source: Option<Source>,
    lists: Lists,
    routes: Routes,
    pins: Pins,
    /// They take precedence over the view's routes.
    pinned_routes: RouteMap,
    /// Prefixes that a view or another program has changed.
    backlog: Backlog,
    /// The newest action of the prefixes that views have queued, which saves a lookup in the table.
    queued_actions: HashMap<Prefix, Option<SharedAction>>,
    sweep: Option<Sweep>,
    /// Restarting the running sweep instead would starve the end of the table while a link flaps.
    next_sweep: Option<SweepRequest>,
    /// Of the views whose leases or drains take effect only once the groups are repaired.
    repair_tokens: Vec<ViewToken>,
    is_stalled: bool,
    audit: Option<oneshot::Receiver<io::Result<RouteListing>>>,
    /// Set after a change that may have altered routes without a notification.
    audit_at: Option<Instant>,
    retry_at: Instant,
}

impl Synchronizer {
    pub fn load(
        config: KernelConfig,
        netlink: Netlink,
        pins: Pins,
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
            epoch: 0,
            resolver: Resolver::default(),
            sources: SourceAddresses::default(),
            subscribed_source: None,
            routes: Routes::new(netlink, config, listing, mirror, errors.clone())?,
            lists: Lists::new(groups, config.hide_backups, errors.clone()),
            errors,
            pins,
            pinned_routes: RouteMap::new(),
            backlog: Backlog::default(),
            queued_actions: HashMap::default(),
            sweep: None,
            next_sweep: None,
            repair_tokens: Vec::new(),
            is_stalled: false,
            audit: None,
            audit_at: None,
            retry_at: Instant::now() + RETRY_INTERVAL,
        })
    }

    pub async fn synchronize_routes(
        mut self,
        mut foreign_changes: mpsc::UnboundedReceiver<ForeignChange>,
        mut sources: watch::Receiver<SourceAddresses>,
        used_gateways: watch::Sender<UsedGateways>,
    ) -> io::Result<()> {
        let mut views = self.state.selection.subscribe();
        let mut resolvers = self.state.resolver.subscribe();
        views.mark_changed();
        let resolver = resolvers.borrow_and_update().clone();
        self.change_resolver(resolver);
        self.sources = sources.borrow_and_update().clone();
        let mut statuses = self.state.follower_status.clone();
        let (mut changes, mut stalled_at) = (Vec::new(), Instant::now() + STALL_TIMEOUT);
        let (mut rotate_at, mut pin_gateways) = (Instant::now() + ROTATION_INTERVAL, Vec::new());
        let mut turn = None;
        loop {
            let mut is_input = true;
            tokio::select! {
                1.. = foreign_changes.recv_many(&mut changes, usize::MAX) => {
                    changes.drain(..).for_each(|change| self.handle_foreign_change(change));
                }
                Ok(()) = resolvers.changed() => {
                    let resolver = resolvers.borrow_and_update().clone();
                    self.change_resolver(resolver);
                }
                Ok(()) = sources.changed() => self.sources = sources.borrow_and_update().clone(),
                true = wait_for_other_source(&mut statuses, &self.subscribed_source) => {}
                Some(result) = OptionFuture::from(self.audit.as_mut()) => self.finish_audit(result.map_err(io::Error::other)?)?,
                Some(()) = OptionFuture::from(self.audit_at.map(sleep_until)), if self.audit.is_none() => self.start_audit()?,
                () = sleep_until(self.retry_at) => self.retry_requests(),
                Ok(()) = views.changed() => {
                    (self.is_stalled, stalled_at) = (false, Instant::now() + STALL_TIMEOUT);
                    rotate_at = Instant::now() + ROTATION_INTERVAL;
                    self.pins.end_trial();
                    let view = views.borrow_and_update().clone();
                    view.iter().for_each(|(view, table)| self.change_view(view, table));
                }
                () = sleep_until(stalled_at), if !self.is_stalled => self.is_stalled = true,
                () = sleep_until(rotate_at) => {
                    rotate_at = Instant::now() + ROTATION_INTERVAL;
                    self.pins.rotate_paths();
                }
                () = sleep_until(rotate_at - ROTATION_INTERVAL + TRIAL_DURATION), if self.pins.is_in_trial() => self.pins.end_trial(),
                () = tokio::task::yield_now(), if self.has_work() => is_input = false,
            }
            if is_input {
                self.write_pins()?;
            }
            if self.has_work() {
                turn = turn.or_else(|| Turn::try_acquire(TURN_TIMEOUT));
                if turn.is_some() {
                    self.write_next_batch()?;
                }
                if !self.has_work() {
                    self.write_pins()?;
                }
            }
            turn.take_if(|turn| turn.is_over() || !self.has_work());
            let previous =
                std::mem::replace(&mut pin_gateways, self.pins.list_gateways(&self.resolver));
            if self.table.is_some()
                && (self.lists.take_gateway_change() || previous != pin_gateways)
            {
                let gateways = self.lists.iter_gateways().chain(&pin_gateways);
                used_gateways.send_replace(Some(gateways.copied().collect()));
            }
            self.publish_status();
        }
    }

    fn handle_foreign_change(&mut self, change: ForeignChange) {
        match change {
            ForeignChange::Route(prefix) => {
                self.routes.forget_route(prefix);
                self.backlog.add_write(vec![prefix], ViewToken::default());
            }
            // A route that uses a group is deleted only with it, which `load_objects` finds.
            ForeignChange::LinkRoutes
                if self.table.is_some()
                    && self.pinned_routes.is_empty()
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
        self.resolver = resolver;
        self.lists.update_lists(&self.resolver);
    }

    fn change_view(&mut self, view: &View, table: &SelectedTable) {
        let token = self.backlog.add_view(view.get_certificate().clone());
        let epoch = view.get_height().epoch;
        let is_same_epoch = std::mem::replace(&mut self.epoch, epoch) == epoch;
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
            let route_count = self.lists.add_table(table, installed, &self.resolver);
            return self.request_sweep(route_count.abs_diff(installed_count), [token]);
        };
        let mut writes = HashMap::<_, Vec<Prefix>>::default();
        for change in iter_changes(table, &previous, is_same_epoch) {
            let prefix = change.prefix;
            let action =
                (change.candidates).map(|set| self.lists.add_route(prefix, set, &self.resolver));
            if let Some(candidates) = change.previous_candidates {
                self.lists.remove_route(prefix, candidates);
            }
            self.queued_actions.insert(prefix, action);
            writes.entry(change.write_id).or_default().push(prefix);
        }
        for prefixes in writes.into_values() {
            self.backlog.add_write(prefixes, token.clone());
        }
        // While updates outrun the kernel, a sweep bounds the backlog's memory.
        if self.backlog.get_prefix_count() > 2 * entry_count + BATCH_SIZE {
            let tokens = self.backlog.clear_writes();
            self.queued_actions = HashMap::default();
            self.request_sweep(entry_count, tokens);
        }
    }

    fn request_sweep(&mut self, route_count: usize, tokens: impl IntoIterator<Item = ViewToken>) {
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

    fn write_pins(&mut self) -> io::Result<()> {
        let status = self.state.follower_status.borrow().clone();
        self.subscribed_source = status.source;
        let pinned_routes = self.pins.compute_routes(&PinInputs {
            sources: &self.sources,
            subscribed_addresses: (self.subscribed_source.iter())
                .flat_map(|source| self.sources.list_addresses(source))
                .collect(),
            unreachable_addresses: (status.unreachable_sources.iter())
                .flat_map(|source| self.sources.list_addresses(source))
                .collect(),
            table: self.table.as_ref(),
            installed: &self.routes.get_installed(),
            resolver: &self.resolver,
            is_stalled: self.is_stalled,
        });
        let previous = std::mem::replace(&mut self.pinned_routes, pinned_routes.clone());
        let released = previous
            .into_keys()
            .filter(|pin| !pinned_routes.contains_key(pin));
        self.backlog
            .add_write(released.collect(), ViewToken::default());
        let routes = (pinned_routes.into_iter()).map(|(prefix, action)| (prefix, Some(action)));
        self.routes.write_routes(routes).map(drop)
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
        let routes = (self.backlog.take_prefixes(BATCH_SIZE).into_iter())
            .map(|prefix| match self.queued_actions.remove(&prefix) {
                Some(action) => (prefix, action.and_then(|action| action.borrow().clone())),
                None => {
                    let candidates = table.get_candidates(&prefix);
                    (
                        prefix,
                        candidates.and_then(|set| self.lists.get_action(prefix, set)),
                    )
                }
            })
            .filter(|(prefix, _)| !self.pinned_routes.contains_key(prefix));
        self.routes.write_routes(routes)?;
        if self.queued_actions.is_empty() {
            self.queued_actions.shrink_to(BATCH_SIZE);
        }
        self.advance_sweep(&table)?;
        if !self.has_changes() && self.lists.has_garbage() {
            self.lists.collect_garbage();
        }
        Ok(())
    }

    fn advance_sweep(&mut self, table: &SelectedTable) -> io::Result<()> {
        let start_sweep = || {
            Some(Sweep {
                next_prefix: Prefix::MIN,
                request: self.next_sweep.take()?,
            })
        };
        let Some(mut sweep) = self.sweep.take().or_else(start_sweep) else {
            return Ok(());
        };
        let (mut remainder, mut expected) = (table.iter_candidates(sweep.next_prefix), Vec::new());
        let routes = (remainder.by_ref().take(BATCH_SIZE)).filter_map(|(prefix, candidates)| {
            let action = self.lists.get_action(prefix, candidates)?;
            expected.push(prefix);
            (!self.pinned_routes.contains_key(&prefix)).then_some((prefix, Some(action)))
        });
        let mut written_count = self.routes.write_routes(routes)?;

        let next_prefix = remainder.next().map(|(prefix, _)| prefix);
        let end = next_prefix.map_or(Bound::Unbounded, Bound::Excluded);
        let (routes, mut expected) = (self.routes.get_installed(), expected.iter().peekable());
        let deletions =
            (routes.range((Bound::Included(sweep.next_prefix), end))).filter(|(prefix, _)| {
                while expected.next_if(|other| other < prefix).is_some() {}
                expected.peek() != Some(prefix) && !self.pinned_routes.contains_key(prefix)
            });
        let deletions = Vec::from_iter(deletions.map(|(prefix, _)| (*prefix, None)));
        drop(routes);
        written_count += self.routes.write_routes(deletions)?;

        let changed_route_count = &mut sweep.request.changed_route_count;
        *changed_route_count = changed_route_count.saturating_sub(written_count);
        self.sweep = next_prefix.map(|next_prefix| Sweep {
            next_prefix,
            ..sweep
        });
        Ok(())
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
        status.pinned_addresses = (self.pinned_routes.keys().map(Prefix::get_address)).collect();
    }
}

/// Returns false if the follower has stopped.
async fn wait_for_other_source(
    statuses: &mut watch::Receiver<FollowerStatus>,
    source: &Option<Source>,
) -> bool {
    (statuses.wait_for(|status| status.source != *source).await).is_ok()
}
