//! Writes the relay's own routes, those with its table, protocol and priority, and records which exist.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::sync::{Arc, mpsc};

use curlew_table::Prefix;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use super::KernelConfig;
use super::mirror::{KernelMirror, RouteAction, RouteMap};
use super::status::ErrorReporter;
use crate::relay::netlink::route::{
    Action, build_route_request, dump_routes, has_protocol, parse_route,
};
use crate::relay::netlink::{MAX_REQUEST_COUNT, Netlink, append_request};

/// A replacement ignores the protocol, so a route that the relay does not hold is created exclusively.
const CREATE_FLAGS: u16 = NLM_F_CREATE | NLM_F_EXCL;
const REPLACE_FLAGS: u16 = NLM_F_CREATE | NLM_F_REPLACE;
/// A call with more routes sends them on a second thread.
const MAX_INLINE_ROUTE_COUNT: usize = 512;

/// The sequence number and the error of each failed request of a datagram.
type Failures = Vec<(u32, io::Error)>;

/// The requests since the last [`Routes::finish_writes`].
#[derive(Default)]
struct PendingWrites {
    /// A request's sequence number is its index.
    requests: Vec<(Prefix, Option<Action>)>,
    failures: Failures,
    /// The datagrams whose result the second thread has yet to return.
    queued_count: usize,
}

pub(super) struct Routes {
    /// To and from the second thread.
    datagrams: mpsc::Sender<Vec<u8>>,
    results: mpsc::Receiver<io::Result<Failures>>,
    writes: PendingWrites,
    netlink: Arc<Netlink>,
    config: KernelConfig,
    mirror: Arc<RwLock<KernelMirror>>,
    /// Routes that were installed, but that the last audit did not list. It may have skipped them.
    unlisted: RouteMap,
    /// Prefixes changed since the running audit started. Its result is outdated for them.
    changed_during_audit: Option<Vec<Prefix>>,
    /// The prefixes whose last request failed. Each keeps its list, whose next change writes it again.
    rejected_routes: BTreeMap<Prefix, Option<RouteAction>>,
    errors: ErrorReporter,
}

/// The result of a dump of the routes that have the relay's protocol.
#[derive(Default)]
pub(super) struct RouteListing {
    pub routes: RouteMap,
    /// The routes that also have a dead path.
    degraded_prefixes: BTreeSet<Prefix>,
    /// The nexthop objects of the routes that have another table or priority.
    pub other_object_ids: HashSet<u32>,
}

/// A `table_id` of 0 matches all tables.
pub(super) fn list_routes(config: KernelConfig, table_id: u32) -> io::Result<RouteListing> {
    // Routes with equal paths share one allocation.
    let (mut actions, mut listing) = (HashSet::<Action>::new(), RouteListing::default());
    let routes = dump_routes(table_id, config.protocol, |message| {
        let route = parse_route(message).filter(|_| has_protocol(message, config.protocol))?;
        let action = route.merge_actions();
        if (route.table_id, route.priority) != (config.table_id, config.priority) {
            if let Action::Object(id) = action {
                listing.other_object_ids.insert(id);
            }
            return None;
        }
        (listing.degraded_prefixes).extend(route.has_dead_path().then_some(route.prefix));
        actions.insert(action.clone());
        Some((route.prefix, actions.get(&action)?.clone().into()))
    })?;
    listing.routes = routes.into_iter().collect();
    Ok(listing)
}

/// Succeeds if the relay has no route to `prefix`.
pub(super) fn delete_route(
    netlink: &Netlink,
    config: &KernelConfig,
    prefix: Prefix,
) -> io::Result<()> {
    let result = netlink.send_request(build_route_request(config, prefix, None), 0);
    result.or_else(|error| is_missing(&error).then_some(()).ok_or(error))
}

pub(super) fn is_missing(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::ESRCH)
}

impl Routes {
    pub fn new(
        netlink: Arc<Netlink>,
        config: KernelConfig,
        listing: RouteListing,
        mirror: Arc<RwLock<KernelMirror>>,
        errors: ErrorReporter,
    ) -> io::Result<Self> {
        let ((datagrams, queue), (result_sender, results)) =
            (mpsc::channel::<Vec<u8>>(), mpsc::channel());
        let socket = Arc::clone(&netlink);
        std::thread::Builder::new().spawn(move || {
            (queue.iter())
                .try_for_each(|datagram| result_sender.send(socket.send_datagram(&datagram)))
        })?;
        let mut routes = Self {
            datagrams,
            results,
            writes: PendingWrites::default(),
            netlink,
            config,
            mirror,
            unlisted: RouteMap::new(),
            changed_during_audit: None,
            rejected_routes: BTreeMap::new(),
            errors,
        };
        routes.finish_audit(listing)?;
        Ok(routes)
    }

    pub fn get_installed(&self) -> MappedRwLockReadGuard<'_, RouteMap> {
        RwLockReadGuard::map(self.mirror.read(), |mirror| &mirror.routes)
    }

    pub fn set_fragments(&self, fragments: BTreeSet<Prefix>) {
        self.mirror.write().fragments = fragments;
    }

    /// Records that another program has changed the route to `prefix`.
    pub fn forget_route(&mut self, prefix: Prefix) {
        self.unlisted.remove(&prefix);
        self.set_action(prefix, None);
    }

    pub fn take_rejected_prefixes(&mut self) -> Vec<Prefix> {
        Vec::from_iter(std::mem::take(&mut self.rejected_routes).into_keys())
    }

    pub fn start_audit(&mut self) {
        self.changed_during_audit = Some(Vec::new());
    }

    pub fn finish_audit(&mut self, listing: RouteListing) -> io::Result<()> {
        let mut listed = listing.routes;
        for prefix in self.changed_during_audit.take().unwrap_or_default() {
            set_action(
                &mut listed,
                prefix,
                self.get_installed().get(&prefix).cloned(),
            );
        }
        let mut mirror = self.mirror.write();
        self.unlisted = std::mem::replace(&mut mirror.routes, listed);
        let mut listed = mirror.routes.iter_mut().peekable();
        self.unlisted.retain(|prefix, route| {
            while listed.next_if(|(other, _)| *other < prefix).is_some() {}
            let (list, found) = (
                route.list.take(),
                listed.next_if(|(other, _)| *other == prefix),
            );
            found.map(|(_, found)| found.list = list).is_none()
        });
        drop(mirror);
        self.remove_dead_paths(listing.degraded_prefixes)
    }

    /// Linux shares one list of paths among equal IPv4 routes, so a rewritten route gets a working
    /// path only once no route has the dead one. The next sweep then restores it.
    fn remove_dead_paths(&mut self, prefixes: BTreeSet<Prefix>) -> io::Result<()> {
        let take_action = |prefix| {
            let action = std::mem::replace(
                self.mirror.write().routes.get_mut(&prefix)?,
                Action::Unusable.into(),
            );
            Some((prefix, Some(action)))
        };
        let routes = Vec::from_iter(prefixes.into_iter().filter_map(take_action));
        self.write_routes(routes)
    }

    /// Gives each prefix its action, or deletes its route. No prefix may occur twice.
    pub fn write_routes(
        &mut self,
        routes: impl IntoIterator<Item = (Prefix, Option<RouteAction>)>,
    ) -> io::Result<()> {
        self.start_writes(routes)?;
        self.finish_writes()
    }

    /// Like [`Self::write_routes`], but a second thread may still wait for the kernel, while this one
    /// computes the next requests. No prefix may occur twice until [`Self::finish_writes`].
    /// Returns the number of requests.
    pub fn start_writes(
        &mut self,
        routes: impl IntoIterator<Item = (Prefix, Option<RouteAction>)>,
    ) -> io::Result<usize> {
        let (mut routes, initial_count) = (routes.into_iter(), self.writes.requests.len());
        let is_short = (routes.size_hint().1).is_some_and(|count| count <= MAX_INLINE_ROUTE_COUNT);
        while let datagram = self.encode_datagram(&mut routes)?
            && !datagram.is_empty()
        {
            let writes = &mut self.writes;
            if writes.queued_count == 0 && (is_short || writes.requests.len() < MAX_REQUEST_COUNT) {
                writes
                    .failures
                    .extend(self.netlink.send_datagram(&datagram)?);
            } else {
                self.datagrams.send(datagram).map_err(io::Error::other)?;
                writes.queued_count += 1;
            }
        }
        Ok(self.writes.requests.len() - initial_count)
    }

    pub fn finish_writes(&mut self) -> io::Result<()> {
        let PendingWrites {
            requests,
            mut failures,
            queued_count,
        } = std::mem::take(&mut self.writes);
        for _ in 0..queued_count {
            failures.extend(self.results.recv().map_err(io::Error::other)??);
        }
        for (index, error) in failures {
            let (prefix, action) = &requests[index as usize];
            let result = self.recover_request(*prefix, action.as_ref(), error);
            if result.is_err() {
                let route = self.get_installed().get(prefix).cloned();
                self.set_action(*prefix, None);
                self.rejected_routes.insert(*prefix, route);
            }
            (self.errors).check_result(format_args!("write the route to {prefix}"), result);
        }
        self.mirror.write().unconfirmed_prefixes.clear();
        Ok(())
    }

    /// Records each request as successful.
    fn encode_datagram(
        &mut self,
        routes: &mut impl Iterator<Item = (Prefix, Option<RouteAction>)>,
    ) -> io::Result<Vec<u8>> {
        let (mut datagram, end) = (Vec::new(), self.writes.requests.len() + MAX_REQUEST_COUNT);
        while self.writes.requests.len() < end
            && let Some((prefix, route)) = routes.next()
        {
            let action = route.as_ref().map(|route| route.action.clone());
            let flags = match (self.set_action(prefix, route), &action) {
                // Also without a previous action, since the last dump may have skipped the route.
                (_, None) => 0,
                (previous, _) if previous == action => continue,
                (Some(_), _) => REPLACE_FLAGS,
                (None, _) => CREATE_FLAGS,
            };
            let request = build_route_request(&self.config, prefix, action.as_ref());
            let requests = &mut self.writes.requests;
            append_request(&mut datagram, request, flags, requests.len() as u32)?;
            requests.push((prefix, action));
        }
        Ok(datagram)
    }

    /// Leaves no route if the kernel rejects `action`: an outdated one misdelivers traffic.
    fn recover_request(
        &mut self,
        prefix: Prefix,
        action: Option<&Action>,
        error: io::Error,
    ) -> io::Result<()> {
        let exists = error.kind() == io::ErrorKind::AlreadyExists;
        if action.is_none() && is_missing(&error)
            || exists
                && self
                    .unlisted
                    .remove(&prefix)
                    .map(|route| route.action)
                    .as_ref()
                    == action
        {
            return Ok(());
        }
        // Unlike a replacement, a deletion matches only the relay's own route.
        delete_route(&self.netlink, &self.config, prefix)?;
        if !exists {
            return Err(error);
        }
        let request = build_route_request(&self.config, prefix, action);
        self.netlink.send_request(request, CREATE_FLAGS)
    }

    /// Returns the previous action.
    fn set_action(&mut self, prefix: Prefix, route: Option<RouteAction>) -> Option<Action> {
        self.rejected_routes.remove(&prefix);
        let (mut mirror, action) = (
            self.mirror.write(),
            route.as_ref().map(|route| route.action.clone()),
        );
        let previous = set_action(&mut mirror.routes, prefix, route).map(|route| route.action);
        if previous != action {
            mirror.unconfirmed_prefixes.push(prefix);
        }
        if let Some(prefixes) = &mut self.changed_during_audit
            && (previous != action || action.is_none())
        {
            prefixes.push(prefix);
        }
        previous
    }
}

fn set_action(
    routes: &mut RouteMap,
    prefix: Prefix,
    action: Option<RouteAction>,
) -> Option<RouteAction> {
    match action {
        Some(action) => routes.insert(prefix, action),
        None => routes.remove(&prefix),
    }
}
