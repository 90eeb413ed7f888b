//! The distinct next-hop lists of the view, and the kernel action that all routes of a list share.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{Prefix, Route, Table};
use foldhash::HashMap;

use super::groups::{Groups, list_members};
use super::routes::RouteMap;
use super::status::ErrorReporter;
use crate::relay::netlink::route::Action;
use crate::relay::resolver::{Resolution, Resolver, is_valid_gateway};

/// With more incomplete groups, moving their routes to new groups is faster than replacing each group.
const MAX_REPLACED_GROUP_COUNT: usize = 64;
/// Most objects deleted before other work gets a turn.
const MAX_DELETED_OBJECT_COUNT: usize = 256;
/// Most unresolved next hops in the status.
const MAX_LISTED_NEXT_HOP_COUNT: usize = 100;

#[derive(Default)]
struct List {
    route_count: usize,
    /// `None` if no next hop resolves. Such routes are not in the kernel.
    action: Option<Action>,
    /// With the reason.
    unresolved_next_hops: Vec<(IpAddr, &'static str)>,
}

impl List {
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
    lists: HashMap<Arc<[IpAddr]>, List>,
    /// The lists whose groups must be replaced, each with whether its traffic waits for that. Those are last.
    incomplete_lists: Vec<(bool, Arc<[IpAddr]>)>,
    /// Routes whose action has changed since the last [`Self::take_changed_route_count`].
    changed_route_count: usize,
    has_garbage: bool,
    errors: ErrorReporter,
}

/// The canonical next hops of `route` that the kernel allows for `prefix`.
fn get_list_key(prefix: Prefix, route: &Route) -> Cow<'_, [IpAddr]> {
    let next_hops = route.get_next_hops();
    let valid = (next_hops.iter())
        .filter(|next_hop| is_valid_gateway(prefix, next_hop))
        .map(IpAddr::to_canonical);
    if valid.clone().eq(next_hops.iter().copied()) {
        next_hops.into()
    } else {
        valid.collect()
    }
}

impl Lists {
    pub fn new(groups: Groups, errors: ErrorReporter) -> Self {
        Self {
            groups,
            lists: HashMap::default(),
            incomplete_lists: Vec::new(),
            changed_route_count: 0,
            has_garbage: true,
            errors,
        }
    }

    pub fn get_action(&self, prefix: Prefix, route: &Route) -> Option<Action> {
        let list = self.lists.get(&*get_list_key(prefix, route))?;
        list.action.clone()
    }

    /// Adds the first view. A list adopts the group of an earlier run that only its own routes use,
    /// so that a restart rewrites no route.
    pub fn add_table(&mut self, table: &Table, installed: &RouteMap, resolver: &Resolver) {
        let mut owners = HashMap::<u32, Option<Arc<[IpAddr]>>>::default();
        for (prefix, route) in table.iter_routes().take_while(|_| !installed.is_empty()) {
            if let Some(Action::Object(id)) = installed.get(&prefix) {
                let key = get_list_key(prefix, &route);
                let owner = owners.entry(*id).or_insert_with(|| Some(key[..].into()));
                owner.take_if(|owner| **owner != *key);
            }
        }
        for (id, owner) in owners {
            if let Some(key) = owner.filter(|key| self.groups.adopt_group(id, key, resolver)) {
                self.lists.entry(key).or_default().action = Some(Action::Object(id));
            }
        }
        for (prefix, route) in table.iter_routes() {
            self.add_route(prefix, &route, resolver);
        }
        self.update_lists(resolver);
    }

    pub fn add_route(&mut self, prefix: Prefix, route: &Route, resolver: &Resolver) {
        let key = get_list_key(prefix, route);
        if let Some(list) = self.lists.get_mut(&*key) {
            list.route_count += 1;
        } else {
            (self.update_list(key.into(), resolver, Repair::Defer)).route_count = 1;
        }
    }

    pub fn remove_route(&mut self, prefix: Prefix, route: &Route) {
        if let Some(list) = self.lists.get_mut(&*get_list_key(prefix, route)) {
            list.route_count -= 1;
            self.has_garbage |= list.route_count == 0;
        }
    }

    /// Takes time in proportion to the number of lists, not of routes.
    pub fn update_lists(&mut self, resolver: &Resolver) {
        let result = self.groups.update_members(resolver);
        self.errors.check_result("delete a nexthop object", result);
        self.incomplete_lists.clear();
        for key in Vec::from_iter(self.lists.keys().cloned()) {
            self.update_list(key, resolver, Repair::Defer);
        }
        self.incomplete_lists.sort();
        if self.incomplete_lists.len() > MAX_REPLACED_GROUP_COUNT {
            for (_, key) in std::mem::take(&mut self.incomplete_lists) {
                self.update_list(key, resolver, Repair::MoveRoutes);
            }
        }
        self.has_garbage = true;
    }

    pub fn get_incomplete_count(&self) -> usize {
        self.incomplete_lists.len()
    }

    pub fn replace_next_group(&mut self, resolver: &Resolver) {
        if let Some((_, key)) = self.incomplete_lists.pop() {
            self.update_list(key, resolver, Repair::Replace);
        }
    }

    fn update_list(
        &mut self,
        key: Arc<[IpAddr]>,
        resolver: &Resolver,
        repair: Repair,
    ) -> &mut List {
        let action = self.prepare_action(&key, resolver, repair);
        let find_reason = |&next_hop| match resolver.resolve_next_hop(next_hop).resolution {
            Resolution::Unresolved(reason) => Some((next_hop, reason)),
            _ => None,
        };
        let unresolved_next_hops = key.iter().filter_map(find_reason).collect();
        let list = self.lists.entry(key).or_default();
        if list.action != action {
            self.changed_route_count += list.route_count;
        }
        (list.action, list.unresolved_next_hops) = (action, unresolved_next_hops);
        list
    }

    /// Returns the action for the list `key`, and writes the objects that it needs.
    fn prepare_action(
        &mut self,
        key: &Arc<[IpAddr]>,
        resolver: &Resolver,
        repair: Repair,
    ) -> Option<Action> {
        let path = match resolver.select_next_hop(key.iter())?.resolution {
            Resolution::Forward(path) => path,
            Resolution::Discard { .. } => return Some(Action::Discard),
            Resolution::Unresolved(_) | Resolution::Delegated => return None,
        };
        let build_direct_action = || Action::Forward(Arc::new(path));
        // A single neighbor has no other path to move to.
        if path.gateway.as_slice() == &key[..] {
            return Some(build_direct_action());
        }
        let members = list_members(key, path, resolver);
        if let Some(id) = self.lists.get(key).and_then(List::get_group_id)
            && let Some((has_first, is_complete)) = self.groups.compare_group(id, &members)
        {
            let is_kept = match repair {
                _ if is_complete => true,
                Repair::Defer => {
                    self.incomplete_lists.push((!has_first, Arc::clone(key)));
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

    pub fn take_changed_route_count(&mut self) -> usize {
        std::mem::take(&mut self.changed_route_count)
    }

    pub fn has_garbage(&self) -> bool {
        self.has_garbage
    }

    /// Deletes lists without routes, and some unused objects. Every route must have its list's action.
    pub fn collect_garbage(&mut self) {
        self.lists.retain(|_, list| list.route_count > 0);
        let used_ids = self.lists.values().filter_map(List::get_group_id);
        let unused_ids = self.groups.list_unused_ids(used_ids.collect());
        let result = (unused_ids.iter().rev().take(MAX_DELETED_OBJECT_COUNT))
            .try_for_each(|id| self.groups.delete_object(*id));
        self.has_garbage = result.is_ok() && unused_ids.len() > MAX_DELETED_OBJECT_COUNT;
        self.errors.check_result("delete a nexthop object", result);
    }

    pub fn count_unresolved_routes(&self) -> usize {
        let lists = self.lists.values().filter(|list| list.action.is_none());
        lists.map(|list| list.route_count).sum()
    }

    pub fn list_unresolved_next_hops(&self) -> BTreeMap<IpAddr, &'static str> {
        let mut next_hops = BTreeMap::new();
        for list in self.lists.values().filter(|list| list.route_count > 0) {
            let free_count = MAX_LISTED_NEXT_HOP_COUNT - next_hops.len();
            next_hops.extend(list.unresolved_next_hops.iter().copied().take(free_count));
        }
        next_hops
    }
}
