//! Kernel nexthop groups, one per next-hop list, so that failover and failback rewrite no route.
//!
//! Only a group's first member carries traffic. Each member stands for a leading part of the list,
//! and all lists that start alike share it. The list `A B` has the members `[A]`, `[A B]` and a tail:
//!
//! | Event | Operation | Members and their gateways |
//! | --- | --- | --- |
//! | | | `[A]`: A, `[A B]`: B, tail: B |
//! | A fails | Delete `[A]`, as the kernel does at a carrier loss | `[A B]`: B, tail: B |
//! | A recovers | Redirect `[A B]` | `[A B]`: A, tail: B |
//!
//! The tail keeps the group, and so its routes, in existence. Neither operation walks a routing
//! table. Adding a member does (`journal/301-failback-by-redirection.md`), so that comes last.
//!
//! A lease or a drain changes the list itself. That *detaches* its group: the members stand for
//! nothing any more, and are deleted and redirected until each group's first has the right path.
//!
//! A weighted list has an ordinary multipath group instead, of only the next hops that carry traffic.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{MAX_NEXT_HOP_COUNT, Route};
use parking_lot::RwLock;

use super::KernelConfig;
use super::compatibility_mode::{MARKER_ID, SuspendedCompatibilityMode};
use super::mirror::KernelMirror;
use crate::relay::netlink::Netlink;
use crate::relay::netlink::nexthop::{Nexthop, dump_nexthops};
use crate::relay::netlink::route::ForwardingPath;
use crate::relay::resolver::Resolver;

// A member's weight has 8 bits, and doubles with each later member.
const _: () = assert!(MAX_NEXT_HOP_COUNT <= 8);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Member {
    /// The leading part of a list that it stands for. Empty for a tail, which never changes.
    next_hops: Box<[IpAddr]>,
    path: ForwardingPath,
    /// Set in a weighted group, where each member stands for one next hop.
    weight: Option<u8>,
}

/// Lists the members for the weighted next hops of `route` that can forward.
pub(super) fn list_weighted_members(route: &Route, resolver: &Resolver) -> Vec<Member> {
    let members =
        (resolver.iter_shares(route.iter_next_hops())).filter_map(|(selection, weight)| {
            Some(Member::new_weighted(
                selection.next_hop,
                selection.get_path()?,
                weight,
            ))
        });
    members.collect()
}

/// Lists the members that the group of `next_hops` should have, given the selected `path`.
pub(super) fn list_members(
    next_hops: &[IpAddr],
    path: ForwardingPath,
    resolver: &Resolver,
) -> Vec<Member> {
    let (mut members, mut tail_path, mut has_usable) = (Vec::new(), path, false);
    for (index, next_hop) in next_hops.iter().enumerate() {
        let selection = resolver.resolve_next_hop(*next_hop);
        let Some(path) = selection.get_path() else {
            // A group cannot discard.
            if selection.is_usable() {
                break;
            }
            continue;
        };
        has_usable |= selection.is_usable();
        if has_usable {
            tail_path = path;
        }
        // The kernel deletes a link's objects one by one, so the last of several backups has only the tail.
        if selection.is_usable() && index < (next_hops.len() - 1).max(2) {
            members.push(Member::new(&next_hops[..=index], path));
        }
    }
    members.push(Member::new_tail(tail_path));
    members
}

impl Member {
    fn new(next_hops: &[IpAddr], path: ForwardingPath) -> Self {
        Self {
            next_hops: next_hops.into(),
            path,
            weight: None,
        }
    }

    pub fn new_tail(path: ForwardingPath) -> Self {
        Self::new(&[], path)
    }

    pub fn new_weighted(next_hop: IpAddr, path: ForwardingPath, weight: u8) -> Self {
        Self {
            weight: Some(weight),
            ..Self::new(&[next_hop], path)
        }
    }

    pub fn get_path(&self) -> ForwardingPath {
        self.path
    }

    /// Returns the path and weight of a weighted member.
    pub fn get_share(&self) -> Option<(ForwardingPath, u8)> {
        Some((self.path, self.weight?))
    }

    /// A group's first member has the best of its next hops, and a later one the last.
    fn find_expected_path(&self, is_first: bool, resolver: &Resolver) -> Option<ForwardingPath> {
        let start = if is_first {
            0
        } else {
            self.next_hops.len() - 1
        };
        (resolver.select_next_hop(&self.next_hops[start..])?).get_usable_path()
    }

    fn has_usable_path(&self, resolver: &Resolver) -> bool {
        (self.next_hops.iter())
            .any(|other| resolver.resolve_next_hop(*other).get_usable_path() == Some(self.path))
    }
}

fn build_group(members: &[Member], member_ids: &[u32]) -> Nexthop {
    let weighted = (member_ids.iter().zip(members)).map(|(id, member)| Some((*id, member.weight?)));
    match weighted.collect() {
        Some(members) => Nexthop::WeightedGroup(members),
        None => Nexthop::Group(member_ids.into()),
    }
}

/// `groups` has the members of each group, and the path that its traffic should take. Returns the members
/// to redirect, and those to delete because their groups need different paths, the leading ones first.
fn plan_steering(groups: &[(&[u32], ForwardingPath)]) -> (Vec<(u32, ForwardingPath)>, Vec<u32>) {
    // Deleting one of these would delete routes.
    let last_ids: HashSet<_> = groups.iter().filter_map(|(ids, _)| ids.last()).collect();
    let (mut deleted_ids, mut ordered_ids) = (HashSet::new(), Vec::new());
    loop {
        // `None` for a member whose groups disagree.
        let mut paths = HashMap::<u32, Option<ForwardingPath>>::new();
        for (ids, path) in groups {
            if let Some(first_id) = ids.iter().find(|id| !deleted_ids.contains(*id)) {
                (paths.entry(*first_id).or_insert(Some(*path))).take_if(|other| other != path);
            }
        }
        let conflicts =
            (paths.iter()).filter(|(id, path)| path.is_none() && !last_ids.contains(id));
        let conflict_ids = Vec::from_iter(conflicts.map(|(id, _)| *id));
        if conflict_ids.is_empty() {
            let redirections = paths.into_iter().filter_map(|(id, path)| Some((id, path?)));
            return (redirections.collect(), ordered_ids);
        }
        deleted_ids.extend(conflict_ids.iter().copied());
        ordered_ids.extend(conflict_ids);
    }
}

/// The relay's objects, as the kernel holds them.
pub(super) struct Groups {
    netlink: Arc<Netlink>,
    config: KernelConfig,
    mirror: Arc<RwLock<KernelMirror>>,
    /// By id. Those of an earlier run count as tails until a list adopts them.
    members: HashMap<u32, Member>,
    /// The members that new groups share.
    member_ids: HashMap<Member, u32>,
    /// The ids of each group's members.
    groups: HashMap<u32, Vec<u32>>,
    /// The groups with a member whose list has changed, until they are replaced.
    detached_ids: HashSet<u32>,
    /// Other programs' ids in the relay's range.
    foreign_ids: HashSet<u32>,
    /// The objects of a stopped relay that has the same protocol and range. They are foreign too.
    other_relay_ids: HashSet<u32>,
    /// Groups that the kernel or another program has deleted. Lists and recorded routes may still
    /// name them, and would take a new group with such an id for their own.
    lost_ids: HashSet<u32>,
    /// Ids are assigned in rotation, so that a new group differs from the one that it replaces.
    last_id: u32,
    /// A kernel without resilient groups is asked once per [`Self::load_objects`].
    is_rejecting_groups: bool,
}

impl Groups {
    pub fn load(
        netlink: Arc<Netlink>,
        config: KernelConfig,
        mirror: Arc<RwLock<KernelMirror>>,
    ) -> io::Result<Self> {
        let mut groups = Self {
            netlink,
            config,
            mirror,
            members: HashMap::new(),
            member_ids: HashMap::new(),
            groups: HashMap::new(),
            detached_ids: HashSet::new(),
            foreign_ids: HashSet::new(),
            other_relay_ids: HashSet::new(),
            lost_ids: HashSet::new(),
            last_id: *config.get_nexthop_id_range().end(),
            is_rejecting_groups: false,
        };
        groups.load_objects()?;
        Ok(groups)
    }

    /// Reads the objects, which a link change or another program may have altered.
    pub fn load_objects(&mut self) -> io::Result<()> {
        let (objects, ids) = (dump_nexthops()?, self.config.get_nexthop_id_range());
        if objects.iter().any(|(id, ..)| *id == MARKER_ID) {
            SuspendedCompatibilityMode::restore_abandoned(&self.netlink);
        }
        let mut previous = std::mem::take(&mut self.members);
        let previous_groups = std::mem::take(&mut self.groups);
        (self.foreign_ids, self.is_rejecting_groups) = Default::default();
        let mut weights = Vec::new();
        for (id, protocol, object) in objects.into_iter().filter(|(id, ..)| ids.contains(id)) {
            let is_own = protocol == self.config.protocol && !self.other_relay_ids.contains(&id);
            match object.filter(|_| is_own) {
                Some(Nexthop::Path(path)) => {
                    let member = previous.remove(&id).unwrap_or(Member::new_tail(path));
                    self.members.insert(id, Member { path, ..member });
                }
                Some(Nexthop::Group(member_ids)) => drop(self.groups.insert(id, member_ids)),
                Some(Nexthop::WeightedGroup(members)) => {
                    self.groups
                        .insert(id, members.iter().map(|(id, _)| *id).collect());
                    weights.extend(members);
                }
                None => drop(self.foreign_ids.insert(id)),
            }
        }
        for (id, weight) in weights {
            self.members
                .entry(id)
                .and_modify(|member| member.weight = Some(weight));
        }
        (self.member_ids).retain(|member, id| self.members.get(id) == Some(member));
        (self.other_relay_ids).retain(|id| self.foreign_ids.contains(id));
        (self.lost_ids).extend((previous_groups.keys()).filter(|id| !self.groups.contains_key(id)));
        self.mirror_all_groups();
        Ok(())
    }

    fn list_active_paths(&self, member_ids: &[u32]) -> Vec<ForwardingPath> {
        let members = member_ids.iter().filter_map(|id| self.members.get(id));
        (members.enumerate())
            .filter(|(index, member)| *index == 0 || member.weight.is_some())
            .map(|(_, member)| member.path)
            .collect()
    }

    fn mirror_all_groups(&self) {
        let paths = (self.groups.iter()).map(|(id, ids)| (*id, self.list_active_paths(ids)));
        let paths = paths.collect();
        self.mirror.write().object_paths = paths;
    }

    fn record_group(&mut self, id: u32, member_ids: Vec<u32>) {
        let paths = self.list_active_paths(&member_ids);
        self.mirror.write().object_paths.insert(id, paths);
        self.groups.insert(id, member_ids);
        self.detached_ids.remove(&id);
    }

    /// Leaves the groups `ids` and their members to the relay whose routes use them.
    pub fn exclude_groups(&mut self, ids: &HashSet<u32>) {
        for (id, member_ids) in self.groups.extract_if(|id, _| ids.contains(id)) {
            self.other_relay_ids
                .extend(member_ids.into_iter().chain([id]));
        }
        (self.members).retain(|id, _| !self.other_relay_ids.contains(id));
        self.foreign_ids.extend(&self.other_relay_ids);
    }

    /// Call it once no list and no recorded route names a deleted group.
    pub fn release_lost_ids(&mut self) {
        self.lost_ids.clear();
    }

    /// Moves the traffic of all groups to the next hops that `resolver` selects, as far as deleting
    /// and redirecting members can.
    pub fn update_members(&mut self, resolver: &Resolver) -> io::Result<()> {
        let mut suspension = None;
        loop {
            let first_ids: HashSet<u32> = self.groups.values().map(|ids| ids[0]).collect();
            let has_share = |id: &u32| {
                (self.members.get(id)).is_some_and(|member| {
                    member.weight.is_some() && member.has_usable_path(resolver)
                })
            };
            // Deleting one of these would delete routes.
            let last_ids: HashSet<u32> = (self.groups.values())
                .filter(|ids| !ids.iter().any(has_share))
                .map(|ids| ids[ids.len() - 1])
                .collect();
            let changes = (self.members.iter())
                .filter(|(_, member)| !member.next_hops.is_empty())
                .filter_map(|(&id, member)| {
                    let path = member.find_expected_path(first_ids.contains(&id), resolver);
                    (path != Some(member.path)).then(|| (id, member.clone(), path))
                });
            let mut deleted_ids = HashSet::new();
            for (id, member, path) in Vec::from_iter(changes) {
                let is_redirected = path.is_some_and(|path| {
                    (suspension
                        .get_or_insert_with(|| SuspendedCompatibilityMode::acquire(&self.netlink)))
                    .is_some()
                        && self.redirect_member(id, path).is_ok()
                });
                if !is_redirected && !member.has_usable_path(resolver) && !last_ids.contains(&id) {
                    self.delete_object(id)?;
                    deleted_ids.insert(id);
                }
            }
            if deleted_ids.is_empty() {
                self.mirror_all_groups();
                return Ok(());
            }
            for member_ids in self.groups.values_mut() {
                member_ids.retain(|id| !deleted_ids.contains(id));
            }
        }
    }

    /// Call it when the lists of the groups `ids` have changed, before [`Self::update_members`].
    pub fn detach_groups(&mut self, ids: impl Iterator<Item = u32>) {
        let mut member_ids = HashSet::new();
        for id in ids {
            let members = self.groups.get(&id).into_iter().flatten();
            member_ids.extend(members.filter(|id| {
                (self.members.get(id))
                    .is_some_and(|member| !member.next_hops.is_empty() && member.weight.is_none())
            }));
            self.detached_ids.insert(id);
        }
        let sharing =
            (self.groups.iter()).filter(|(_, ids)| ids.iter().any(|id| member_ids.contains(id)));
        self.detached_ids.extend(sharing.map(|(id, _)| *id));
        for id in member_ids {
            if let Some(member) = self.forget_member(id) {
                self.members.insert(id, Member::new_tail(member.path));
            }
        }
    }

    /// Gives the detached groups among `expected_paths` their path, as far as that changes no other
    /// group's. Returns whether it has changed an object.
    pub fn steer_detached_groups(
        &mut self,
        expected_paths: &HashMap<u32, ForwardingPath, impl BuildHasher>,
    ) -> io::Result<bool> {
        let find_expected = |id| {
            expected_paths
                .get(id)
                .filter(|_| self.detached_ids.contains(id))
        };
        if !expected_paths.keys().any(|id| find_expected(id).is_some()) {
            return Ok(false);
        }
        let groups = Vec::from_iter(self.groups.iter().filter_map(|(id, member_ids)| {
            let first = self
                .members
                .get(&member_ids[0])
                .filter(|first| first.weight.is_none())?;
            Some((&member_ids[..], *find_expected(id).unwrap_or(&first.path)))
        }));
        let (mut redirections, deleted_ids) = plan_steering(&groups);
        redirections.retain(|(id, path)| {
            self.members
                .get(id)
                .is_some_and(|member| member.path != *path)
        });
        let Some(_suspension) = SuspendedCompatibilityMode::acquire(&self.netlink) else {
            return Ok(false);
        };
        // In this order, no group's traffic takes a third path in between.
        for &(id, path) in &redirections {
            self.redirect_member(id, path)?;
        }
        for &id in deleted_ids.iter().rev() {
            self.delete_object(id)?;
        }
        for member_ids in self.groups.values_mut() {
            member_ids.retain(|id| self.members.contains_key(id) || self.foreign_ids.contains(id));
        }
        self.mirror_all_groups();
        Ok(!redirections.is_empty() || !deleted_ids.is_empty())
    }

    fn redirect_member(&mut self, id: u32, path: ForwardingPath) -> io::Result<()> {
        self.write_object(id, &Nexthop::Path(path), true)?;
        if let Some(member) = self.forget_member(id) {
            self.record_member(id, Member { path, ..member });
        }
        Ok(())
    }

    /// Returns whether group `id` has the first and all of the `expected` members, or `None` if it does
    /// not exist or cannot have them: Linux does not change whether a group is weighted.
    pub fn compare_group(&self, id: u32, expected: &[Member]) -> Option<(bool, bool)> {
        let actual = Vec::from_iter(self.groups.get(&id)?.iter().map(|id| self.members.get(id)));
        if actual[0].is_some_and(|first| first.weight.is_some() != expected[0].weight.is_some()) {
            return None;
        }
        let has_first = actual[0].is_some_and(|member| member.path == expected[0].path);
        Some((has_first, expected.iter().map(Some).eq(actual)))
    }

    /// Returns `None` without enough free ids, or if the kernel has no such groups.
    pub fn create_group(&mut self, members: &[Member]) -> io::Result<Option<u32>> {
        let used_count =
            self.members.len() + self.groups.len() + self.foreign_ids.len() + self.lost_ids.len();
        let id_count = self.config.get_nexthop_id_range().count();
        let is_resilient = members[0].weight.is_none();
        if self.is_rejecting_groups && is_resilient || used_count + members.len() >= id_count {
            return Ok(None);
        }
        let (member_ids, id) = (self.create_members(members)?, self.allocate_id()?);
        let result = self.write_object(id, &build_group(members, &member_ids), false);
        result.inspect_err(|_| self.is_rejecting_groups |= is_resilient)?;
        self.record_group(id, member_ids);
        Ok(Some(id))
    }

    /// The kernel walks its routing tables for this.
    pub fn replace_group(&mut self, id: u32, members: &[Member]) -> io::Result<()> {
        let member_ids = self.create_members(members)?;
        let _suspension = SuspendedCompatibilityMode::acquire(&self.netlink);
        self.write_object(id, &build_group(members, &member_ids), true)?;
        self.record_group(id, member_ids);
        Ok(())
    }

    /// Infers what the members of an earlier run's group stand for. Returns whether the group exists.
    pub fn adopt_group(&mut self, id: u32, next_hops: &[IpAddr], resolver: &Resolver) -> bool {
        let Some(member_ids) = self.groups.get(&id).cloned() else {
            return false;
        };
        let get_path = |next_hop: &IpAddr| resolver.resolve_next_hop(*next_hop).get_path();
        for member_id in &member_ids {
            if let Some(&Member {
                next_hops: ref known,
                path,
                weight,
            }) = self.members.get(member_id)
                && known.is_empty()
                && let Some(index) = next_hops
                    .iter()
                    .position(|other| get_path(other) == Some(path))
            {
                let member = match weight {
                    Some(weight) => Member::new_weighted(next_hops[index], path, weight),
                    None if member_ids.last() == Some(member_id) => continue,
                    None => Member::new(&next_hops[..=index], path),
                };
                self.record_member(*member_id, member);
            }
        }
        true
    }

    fn create_members(&mut self, members: &[Member]) -> io::Result<Vec<u32>> {
        let create_member = |member: &Member| {
            if let Some(id) = self.member_ids.get(member) {
                return Ok(*id);
            }
            let id = self.allocate_id()?;
            self.write_object(id, &Nexthop::Path(member.path), false)?;
            self.record_member(id, member.clone());
            Ok(id)
        };
        members.iter().map(create_member).collect()
    }

    /// Lists the objects that the groups `used_ids` do not need, members first.
    pub fn list_unused_ids(&self, mut used_ids: HashSet<u32>) -> Vec<u32> {
        let member_ids = used_ids.iter().filter_map(|id| self.groups.get(id));
        used_ids.extend(Vec::from_iter(member_ids.flatten().copied()));
        let ids = self.members.keys().chain(self.groups.keys());
        ids.copied().filter(|id| !used_ids.contains(id)).collect()
    }

    pub fn delete_object(&mut self, id: u32) -> io::Result<()> {
        self.netlink.delete_nexthop(id)?;
        self.groups.remove(&id);
        self.detached_ids.remove(&id);
        self.mirror.write().object_paths.remove(&id);
        self.forget_member(id);
        Ok(())
    }

    fn record_member(&mut self, id: u32, member: Member) {
        self.member_ids.insert(member.clone(), id);
        self.members.insert(id, member);
    }

    fn forget_member(&mut self, id: u32) -> Option<Member> {
        let member = self.members.remove(&id)?;
        if self.member_ids.get(&member) == Some(&id) {
            self.member_ids.remove(&member);
        }
        Some(member)
    }

    fn allocate_id(&mut self) -> io::Result<u32> {
        let ids = self.config.get_nexthop_id_range();
        let is_free = |id: &u32| {
            !(self.members.contains_key(id)
                || self.groups.contains_key(id)
                || self.foreign_ids.contains(id)
                || self.lost_ids.contains(id))
        };
        let id = (self.last_id..=*ids.end()).skip(1).chain(ids).find(is_free);
        self.last_id = id.ok_or(io::ErrorKind::QuotaExceeded)?;
        Ok(self.last_id)
    }

    fn write_object(&self, id: u32, object: &Nexthop, is_replacement: bool) -> io::Result<()> {
        (self.netlink).write_nexthop(id, self.config.protocol, object, is_replacement)
    }
}
