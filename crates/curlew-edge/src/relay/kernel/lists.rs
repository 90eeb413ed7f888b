//! The distinct next-hop lists of the view, and the kernel action that all routes of a list share.
//!
//! A list is identified by its prefixes' candidates, which no lease or drain changes. So those move
//! the list's traffic, and no route.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use curlew_table::{NextHop, Prefix, Route};
use curlew_types::{CandidateSet, SelectedTable, Selector};
use foldhash::HashMap;

use super::groups::{Groups, Member, list_members, list_weighted_members};
use super::mirror::{ListReference, RouteAction, RouteMap};
use super::status::ErrorReporter;
use crate::relay::netlink::route::{Action, ForwardingPath};
use crate::relay::resolver::{Resolution, Resolver};

/// With more incomplete groups, moving their routes to new groups is faster than replacing each group.
const MAX_REPLACED_GROUP_COUNT: usize = 64;
/// Most objects deleted before other work gets a turn.
const MAX_DELETED_OBJECT_COUNT: usize = 256;
/// Most unresolved next hops in the status.
const MAX_LISTED_NEXT_HOP_COUNT: usize = 100;

#[derive(Default)]
struct List {
    references: Weak<ListReference>,
    /// The result of [`ListKey::select_route`].
    route: Option<Route>,
    /// `None` if no next hop resolves: such routes are not in the kernel.
    action: Option<Action>,
    /// Every gateway to which a next hop can resolve.
    gateways: Vec<IpAddr>,
    /// With the reason.
    unresolved_next_hops: Vec<(IpAddr, &'static str)>,
}

impl List {
    /// Counts the routes that have been written or found unresolved, not those that are queued.
    fn get_route_count(&self) -> usize {
        self.references.strong_count()
    }

    fn get_group_id(&self) -> Option<u32> {
        match self.action {
            Some(Action::Object(id)) => Some(id),
            _ => None,
        }
    }
}

/// What to do with a group that lacks some of its members.
#[derive(Clone, Copy)]
enum Repair {
    Defer,
    Replace,
    MoveRoutes,
}

pub(super) struct Lists {
    pub groups: Groups,
    hide_backups: bool,
    selector: Selector,
    lists: HashMap<ListKey, List>,
    /// By group id, the path that the first member should have and has not.
    misdirected_groups: HashMap<u32, ForwardingPath>,
    /// The lists whose groups must be replaced, each with whether its traffic waits for that. Those are last.
    incomplete_lists: Vec<(bool, ListKey)>,
    /// Routes whose action has changed since the last [`Self::take_changed_route_count`].
    changed_route_count: usize,
    /// False if every next hop resolves, which saves a pass over the lists for each status.
    may_have_unresolved: bool,
    has_garbage: Arc<AtomicBool>,
    has_gateway_change: bool,
    errors: ErrorReporter,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ListKey {
    candidates: CandidateSet,
    is_ipv6: bool,
}

impl ListKey {
    fn new(prefix: Prefix, candidates: CandidateSet) -> Self {
        let is_ipv6 = prefix.get_address().is_ipv6();
        Self {
            candidates,
            is_ipv6,
        }
    }

    /// Keeps only the canonical next hops that the kernel allows for the family. `None` if it allows none.
    fn select_route(&self, selector: &Selector) -> Option<Route> {
        let route = selector.select_route(&self.candidates);
        let valid = (route.iter_next_hops())
            .map(|next_hop| NextHop {
                address: next_hop.address.to_canonical(),
                ..next_hop
            })
            .filter(|next_hop| !self.is_ipv6 || next_hop.address.is_ipv6());
        match route.is_discard() {
            true => Some(route.clone()),
            false => Route::from_next_hops(&Vec::from_iter(valid), 0).ok(),
        }
    }
}

impl Lists {
    pub fn new(groups: Groups, hide_backups: bool, errors: ErrorReporter) -> Self {
        Self {
            groups,
            hide_backups,
            selector: Selector::default(),
            lists: HashMap::default(),
            misdirected_groups: HashMap::default(),
            incomplete_lists: Vec::new(),
            changed_route_count: 0,
            may_have_unresolved: false,
            has_garbage: Arc::new(true.into()),
            has_gateway_change: true,
            errors,
        }
    }

    /// Returns the action of the route to `prefix`, and a reference that keeps its list. Creates that if needed.
    pub fn acquire_list(
        &mut self,
        prefix: Prefix,
        candidates: CandidateSet,
        resolver: &Resolver,
    ) -> (Option<Action>, Arc<ListReference>) {
        let key = ListKey::new(prefix, candidates);
        if let Some(list) = self.lists.get(&key)
            && let Some(reference) = list.references.upgrade()
        {
            return (list.action.clone(), reference);
        }
        let has_garbage = Arc::clone(&self.has_garbage);
        let reference = Arc::new(ListReference { has_garbage });
        let list = match self.lists.get_mut(&key) {
            Some(list) => list,
            None => self.update_list(key, resolver, Repair::Defer),
        };
        list.references = Arc::downgrade(&reference);
        (list.action.clone(), reference)
    }

    /// Like [`Self::acquire_list`], for a route that resolves.
    pub fn acquire_action(
        &mut self,
        prefix: Prefix,
        candidates: CandidateSet,
        resolver: &Resolver,
    ) -> Option<RouteAction> {
        let (action, list) = self.acquire_list(prefix, candidates, resolver);
        let list = Some(list);
        action.map(|action| RouteAction { action, list })
    }

    /// Makes each list of the first view adopt the group of an earlier run that only its own routes
    /// use, so that a restart rewrites no route.
    pub fn adopt_groups(
        &mut self,
        table: &SelectedTable,
        installed: impl Deref<Target = RouteMap>,
        resolver: &Resolver,
    ) {
        let mut owners = HashMap::<u32, Option<ListKey>>::default();
        let routes = table.iter_candidates(Prefix::MIN);
        for (prefix, candidates) in routes.take_while(|_| !installed.is_empty()) {
            if let Some(Action::Object(id)) = installed.get(&prefix).map(|route| &route.action) {
                let key = ListKey::new(prefix, candidates);
                let owner = owners.entry(*id).or_insert_with(|| Some(key.clone()));
                owner.take_if(|owner| *owner != key);
            }
        }
        // The groups write to the mirror, of which `installed` holds a lock.
        drop(installed);
        for (id, owner) in owners.into_iter().filter(|_| !self.hide_backups) {
            if let Some(key) = owner
                && let Some(route) = key.select_route(&self.selector)
                && self.groups.adopt_group(id, route.get_next_hops(), resolver)
            {
                self.lists.entry(key).or_default().action = Some(Action::Object(id));
            }
        }
        self.update_lists(resolver);
    }

    /// Returns whether the traffic of all lists follows `selector` now. Otherwise that takes the
    /// repairs of [`Self::replace_next_group`], and a sweep.
    pub fn change_selector(&mut self, selector: &Selector, resolver: &Resolver) -> bool {
        if *selector == self.selector {
            return true;
        }
        self.selector = selector.clone();
        let changed =
            (self.lists.iter()).filter(|(key, list)| key.select_route(selector) != list.route);
        self.groups
            .detach_groups(changed.filter_map(|(_, list)| list.get_group_id()));
        self.update_lists(resolver)
    }

    /// Takes time in proportion to the number of lists, not of routes. Returns whether that has moved
    /// all traffic.
    pub fn update_lists(&mut self, resolver: &Resolver) -> bool {
        let changed_route_count = self.changed_route_count;
        let result = self.groups.update_members(resolver);
        self.errors.check_result("delete a nexthop object", result);
        self.compare_lists(resolver);
        let result = self.groups.steer_detached_groups(&self.misdirected_groups);
        if self.errors.check_result("change a nexthop object", result) != Some(false) {
            self.compare_lists(resolver);
        }
        let has_moved =
            self.misdirected_groups.is_empty() && self.changed_route_count == changed_route_count;
        self.incomplete_lists.sort();
        if self.incomplete_lists.len() > MAX_REPLACED_GROUP_COUNT {
            for (_, key) in std::mem::take(&mut self.incomplete_lists) {
                self.update_list(key, resolver, Repair::MoveRoutes);
            }
        }
        self.has_garbage.store(true, Ordering::Relaxed);
        has_moved
    }

    fn compare_lists(&mut self, resolver: &Resolver) {
        self.incomplete_lists.clear();
        self.misdirected_groups.clear();
        self.may_have_unresolved = false;
        for key in Vec::from_iter(self.lists.keys().cloned()) {
            self.update_list(key, resolver, Repair::Defer);
        }
    }

    pub fn get_incomplete_count(&self) -> usize {
        self.incomplete_lists.len()
    }

    pub fn replace_next_group(&mut self, resolver: &Resolver) {
        if let Some((_, key)) = self.incomplete_lists.pop() {
            self.update_list(key, resolver, Repair::Replace);
        }
    }

    fn update_list(&mut self, key: ListKey, resolver: &Resolver, repair: Repair) -> &mut List {
        let route = key.select_route(&self.selector);
        let action =
            (route.as_ref()).and_then(|route| self.prepare_action(&key, route, resolver, repair));
        let find_reason = |&next_hop| match resolver.resolve_next_hop(next_hop).resolution {
            Resolution::Unresolved(reason) => Some((next_hop, reason)),
            _ => None,
        };
        let unresolved_next_hops = (route.iter().flat_map(Route::get_next_hops))
            .filter_map(find_reason)
            .collect();
        let gateways = Vec::from_iter(
            (route.iter().flat_map(Route::get_next_hops))
                .flat_map(|next_hop| resolver.host.list_gateways(*next_hop)),
        );
        let list = self.lists.entry(key).or_default();
        self.has_gateway_change |= list.gateways != gateways;
        (list.route, list.gateways) = (route, gateways);
        if std::mem::replace(&mut list.action, action.clone()) != action {
            self.changed_route_count += list.get_route_count();
        }
        list.unresolved_next_hops = unresolved_next_hops;
        self.may_have_unresolved |= action.is_none() || !list.unresolved_next_hops.is_empty();
        list
    }

    /// Returns the action for the list `key`, and writes the objects that it needs.
    fn prepare_action(
        &mut self,
        key: &ListKey,
        route: &Route,
        resolver: &Resolver,
        repair: Repair,
    ) -> Option<Action> {
        if route.is_discard() {
            return Some(Action::Discard);
        }
        let (next_hops, mut members) = (
            route.get_next_hops(),
            list_weighted_members(route, resolver),
        );
        if members.is_empty() {
            let selection = resolver.select_next_hop(next_hops)?;
            let path = match selection.resolution {
                Resolution::Forward(path) => path,
                Resolution::Discard { .. } => return Some(Action::Discard),
                Resolution::Unresolved(_) | Resolution::Delegated => return None,
            };
            members = if route.is_weighted() {
                vec![Member::new_weighted(selection.next_hop, path, 1)]
            } else if self.hide_backups {
                return Some(Action::Forward(Arc::new(path)));
            } else if path.gateway.as_slice() == next_hops {
                // A single neighbor has no other path to move to.
                vec![Member::new_tail(path)]
            } else {
                list_members(next_hops, path, resolver)
            };
        }
        let build_direct_action = || {
            Action::from_shares(members.iter().map_while(Member::get_share))
                .unwrap_or_else(|| Action::Forward(Arc::new(members[0].get_path())))
        };
        // Linux does not tell a routing daemon about a deleted member, and zebra ignores the relay's groups.
        if self.hide_backups {
            return Some(build_direct_action());
        }
        if let Some(id) = self.lists.get(key).and_then(List::get_group_id)
            && let Some((has_first, is_complete)) = self.groups.compare_group(id, &members)
        {
            let is_kept = match repair {
                _ if is_complete => true,
                Repair::Defer => {
                    self.incomplete_lists.push((!has_first, key.clone()));
                    // In a weighted group, every member carries traffic.
                    if !has_first || route.is_weighted() {
                        self.misdirected_groups.insert(id, members[0].get_path());
                    }
                    true
                }
                Repair::Replace => {
                    let result = self.groups.replace_group(id, &members);
                    (self.errors.check_result("replace a nexthop group", result)).is_some()
                }
                Repair::MoveRoutes => false,
            };
            if is_kept {
                return Some(Action::Object(id));
            }
        }
        let result = self.groups.create_group(&members);
        let id = self.errors.check_result("create a nexthop group", result);
        Some((id.flatten()).map_or_else(build_direct_action, Action::Object))
    }

    /// Returns whether some list's routes name their links themselves, and not through a group.
    pub fn has_direct_routes(&self) -> bool {
        (self.lists.values())
            .any(|list| matches!(list.action, Some(Action::Forward(_) | Action::Multipath(_))))
    }

    pub fn take_changed_route_count(&mut self) -> usize {
        std::mem::take(&mut self.changed_route_count)
    }

    /// Returns whether [`Self::iter_gateways`] may have changed since the last call.
    pub fn take_gateway_change(&mut self) -> bool {
        std::mem::take(&mut self.has_gateway_change)
    }

    pub fn iter_gateways(&self) -> impl Iterator<Item = &IpAddr> {
        self.lists.values().flat_map(|list| &list.gateways)
    }

    pub fn has_garbage(&self) -> bool {
        self.has_garbage.load(Ordering::Relaxed)
    }

    /// Deletes lists without routes, and some unused objects. Every route must have its list's action.
    pub fn collect_garbage(&mut self) {
        self.has_gateway_change |= self
            .lists
            .extract_if(|_, list| list.get_route_count() == 0)
            .count()
            > 0;
        self.groups.release_lost_ids();
        let used_ids = self.lists.values().filter_map(List::get_group_id);
        let unused_ids = self.groups.list_unused_ids(used_ids.collect());
        let result = (unused_ids.iter().rev().take(MAX_DELETED_OBJECT_COUNT))
            .try_for_each(|id| self.groups.delete_object(*id));
        let has_garbage = result.is_ok() && unused_ids.len() > MAX_DELETED_OBJECT_COUNT;
        self.has_garbage.store(has_garbage, Ordering::Relaxed);
        self.errors.check_result("delete a nexthop object", result);
    }

    fn iter_possibly_unresolved(&self) -> impl Iterator<Item = &List> {
        self.lists.values().take_while(|_| self.may_have_unresolved)
    }

    pub fn count_unresolved_routes(&self) -> usize {
        let lists = self
            .iter_possibly_unresolved()
            .filter(|list| list.action.is_none());
        lists.map(List::get_route_count).sum()
    }

    pub fn list_unresolved_next_hops(&self) -> BTreeMap<IpAddr, &'static str> {
        let mut next_hops = BTreeMap::new();
        for list in self
            .iter_possibly_unresolved()
            .filter(|list| list.get_route_count() > 0)
        {
            let free_count = MAX_LISTED_NEXT_HOP_COUNT - next_hops.len();
            next_hops.extend(list.unresolved_next_hops.iter().copied().take(free_count));
        }
        next_hops
    }
}
