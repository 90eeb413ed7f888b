//! Kernel nexthop groups, one per next-hop list, so that a failover rewrites no route.
//!
//! Linux walks a whole routing table when a nexthop object is replaced, but not when the member of a
//! group is deleted (`journal/124-kernel-failover-by-deletion.md`). So a group holds all gateways of
//! its list and uses only the first, and a failover deletes one object that all groups share.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::IpAddr;

use curlew_table::{Prefix, Route};
use ipnet::IpNet;

use super::netlink::{KernelNextHop, KernelRoutes, Netlink};
use super::nexthop_messages::Nexthop;
use super::target::is_valid_gateway;
use crate::relay::health::DownNextHops;

/// Routes of further lists name their gateway. The other half of the ids is left for gateways.
const MAX_GROUP_COUNT: usize = 16_384;
/// With more outdated groups, moving their routes to new groups is faster than replacing each group.
const MAX_REPLACED_GROUP_COUNT: usize = 64;

/// A gateway has two objects. The permanent one is the last member of a group, because deleting that
/// would delete the group's routes. The removable one exists only while the gateway is healthy.
#[derive(Clone, Copy)]
struct Gateway {
    /// Even, like the ids of groups.
    permanent_id: u32,
    interface: u32,
    has_removable_object: bool,
}

impl Gateway {
    fn get_removable_id(&self) -> u32 {
        self.permanent_id + 1
    }
}

fn get_permanent_id(member_id: u32) -> u32 {
    member_id & !1
}

#[derive(Clone)]
struct Group {
    id: u32,
    /// As the kernel holds them.
    member_ids: Vec<u32>,
}

#[derive(Clone, Default)]
pub(super) struct NexthopObjects {
    /// The subnet and interface index of each local address.
    subnets: Vec<(IpNet, u32)>,
    gateways: HashMap<IpAddr, Gateway>,
    /// Gateways whose objects the kernel has rejected since the last audit.
    rejected_gateways: HashSet<IpAddr>,
    /// By list of gateways.
    groups: HashMap<Box<[IpAddr]>, Group>,
    /// The groups whose members must be replaced, the most urgent last.
    outdated_lists: Vec<Box<[IpAddr]>>,
    /// Even ids, refilled by each audit.
    free_ids: Vec<u32>,
}

fn get_gateway_list(prefix: Prefix, route: &Route) -> Cow<'_, [IpAddr]> {
    let mut list = Cow::from(route.get_next_hops());
    if !list.iter().all(|gateway| is_valid_gateway(prefix, gateway)) {
        list.to_mut()
            .retain(|gateway| is_valid_gateway(prefix, gateway));
    }
    list
}

impl NexthopObjects {
    pub fn get_id(&self, prefix: Prefix, route: &Route) -> Option<u32> {
        Some(self.groups.get(&*get_gateway_list(prefix, route))?.id)
    }

    pub fn get_outdated_count(&self) -> usize {
        self.outdated_lists.len()
    }

    /// Whether `route` has no group and can have one.
    pub fn needs_group(&self, prefix: Prefix, route: &Route) -> bool {
        let list = get_gateway_list(prefix, route);
        list.len() > 1
            && self.groups.len() < MAX_GROUP_COUNT
            && !self.groups.contains_key(&*list)
            && list.iter().all(|gateway| {
                self.find_interface(*gateway).is_some() && !self.rejected_gateways.contains(gateway)
            })
    }

    /// The kernel finds the interface of a route's gateway, but an object must name it.
    fn find_interface(&self, gateway: IpAddr) -> Option<u32> {
        let mut interfaces = self
            .subnets
            .iter()
            .filter(|(subnet, _)| subnet.contains(&gateway))
            .map(|(_, interface)| *interface);
        let first = interfaces.next()?;
        interfaces.all(|other| other == first).then_some(first)
    }

    /// If the kernel rejects a gateway, `route` remains without a group.
    pub async fn create_group(
        &mut self,
        netlink: &Netlink,
        prefix: Prefix,
        route: &Route,
        down_next_hops: &DownNextHops,
    ) -> io::Result<()> {
        let list = get_gateway_list(prefix, route);
        for &address in list.iter() {
            self.prepare_gateway(netlink, address, down_next_hops).await;
        }
        if self.needs_group(prefix, route)
            && let Some(id) = self.free_ids.pop()
        {
            let member_ids = self.list_member_ids(&list, down_next_hops);
            let result = netlink.write_group(id, &member_ids, false).await;
            // A kernel without resilient groups is asked once per audit.
            result.inspect_err(|_| self.free_ids.clear())?;
            self.groups.insert(list.into(), Group { id, member_ids });
        }
        Ok(())
    }

    /// Creates the objects that `address` lacks.
    async fn prepare_gateway(
        &mut self,
        netlink: &Netlink,
        address: IpAddr,
        down_next_hops: &DownNextHops,
    ) {
        let is_healthy = !down_next_hops.contains(&address);
        if !self.rejected_gateways.contains(&address)
            && let Err(error) = self.write_gateway(netlink, address, is_healthy).await
        {
            tracing::debug!(%address, %error, "cannot write a nexthop object");
            self.rejected_gateways.insert(address);
        }
    }

    async fn write_gateway(
        &mut self,
        netlink: &Netlink,
        address: IpAddr,
        is_healthy: bool,
    ) -> io::Result<()> {
        let interface = self
            .find_interface(address)
            .ok_or(io::ErrorKind::NetworkUnreachable)?;
        let known = self.gateways.get(&address);
        if known.is_none_or(|gateway| gateway.interface != interface) {
            let permanent_id = self.free_ids.pop().ok_or(io::ErrorKind::QuotaExceeded)?;
            netlink
                .create_gateway(permanent_id, address, interface)
                .await?;
            let gateway = Gateway {
                permanent_id,
                interface,
                has_removable_object: false,
            };
            self.gateways.insert(address, gateway);
        }
        if let Some(gateway) = self.gateways.get_mut(&address)
            && is_healthy
            && !gateway.has_removable_object
        {
            netlink
                .create_gateway(gateway.get_removable_id(), address, interface)
                .await?;
            gateway.has_removable_object = true;
        }
        Ok(())
    }

    /// The healthy gateways of `list` and its last one, or only the first one if all are down.
    fn list_member_ids(&self, list: &[IpAddr], down_next_hops: &DownNextHops) -> Vec<u32> {
        let usable = list
            .iter()
            .filter(|address| !self.rejected_gateways.contains(address));
        let mut usable: Vec<_> = usable
            .filter_map(|address| {
                Some((
                    self.gateways.get(address)?,
                    down_next_hops.contains(address),
                ))
            })
            .collect();
        if usable.iter().all(|(_, is_down)| *is_down) {
            usable.truncate(1);
        }
        let last_id = usable.pop().map(|(gateway, _)| gateway.permanent_id);
        let mut member_ids = Vec::new();
        for (gateway, is_down) in usable {
            if !is_down && !member_ids.contains(&gateway.get_removable_id()) {
                member_ids.push(gateway.get_removable_id());
            }
        }
        member_ids.extend(last_id);
        member_ids
    }

    /// Removes the gateways that are down from all groups, and lists the groups that are still
    /// outdated. Returns whether a group was lost or abandoned, so that its routes need an audit.
    pub async fn apply_health(
        &mut self,
        netlink: &Netlink,
        down_next_hops: &DownNextHops,
    ) -> io::Result<bool> {
        let mut deleted_ids = HashSet::new();
        for address in down_next_hops.iter() {
            if let Some(gateway) = self.gateways.get_mut(address)
                && std::mem::take(&mut gateway.has_removable_object)
            {
                netlink.delete_nexthop(gateway.get_removable_id()).await?;
                deleted_ids.insert(gateway.get_removable_id());
            }
        }
        let group_count = self.groups.len();
        self.groups.retain(|_, group| {
            group.member_ids.retain(|id| !deleted_ids.contains(id));
            !group.member_ids.is_empty()
        });
        let addresses: HashSet<IpAddr> = self.groups.keys().flatten().copied().collect();
        for address in addresses {
            self.prepare_gateway(netlink, address, down_next_hops).await;
        }
        self.find_outdated_groups(down_next_hops);
        Ok(self.groups.len() < group_count)
    }

    fn find_outdated_groups(&mut self, down_next_hops: &DownNextHops) {
        let down_ids: HashSet<u32> = down_next_hops
            .iter()
            .filter_map(|address| Some(self.gateways.get(address)?.permanent_id))
            .collect();
        let mut outdated = Vec::new();
        for (list, group) in &self.groups {
            let expected = self.list_member_ids(list, down_next_hops);
            if !expected.is_empty() && expected != group.member_ids {
                let active_id = group.member_ids.first();
                let is_down = active_id.is_some_and(|id| down_ids.contains(id));
                outdated.push((is_down, active_id != expected.first(), list.clone()));
            }
        }
        outdated.sort();
        self.outdated_lists = outdated.into_iter().map(|(.., list)| list).collect();
        if self.outdated_lists.len() > MAX_REPLACED_GROUP_COUNT {
            for list in self.outdated_lists.drain(..) {
                self.groups.remove(&list);
            }
        }
    }

    /// Replaces the members of one outdated group, for which the kernel walks its routing tables.
    pub async fn update_group(
        &mut self,
        netlink: &Netlink,
        down_next_hops: &DownNextHops,
    ) -> io::Result<()> {
        let list = self.outdated_lists.pop().unwrap_or_default();
        let member_ids = self.list_member_ids(&list, down_next_hops);
        if let Some(group) = self.groups.get_mut(&list) {
            netlink.write_group(group.id, &member_ids, true).await?;
            group.member_ids = member_ids;
        }
        Ok(())
    }

    /// Reads the subnets and objects, which a link change or another program may have altered, and
    /// adopts those of an earlier run. [`Self::apply_health`] must follow.
    pub async fn load_objects(&mut self, netlink: &Netlink) -> io::Result<()> {
        self.subnets = netlink.retry_dump(Netlink::list_subnets).await?;
        let mut objects = netlink.retry_dump(Netlink::list_nexthops).await?;
        self.set_free_ids(netlink, |id| objects.contains_key(&id));
        self.rejected_gateways.clear();
        self.gateways.clear();
        let mut addresses = HashMap::new();
        for (&permanent_id, object) in &objects {
            if let Nexthop::Gateway(address, interface) = *object
                && permanent_id == get_permanent_id(permanent_id)
                && self
                    .find_interface(address)
                    .is_none_or(|expected| expected == interface)
            {
                let has_removable_object = objects.get(&(permanent_id + 1)) == Some(object);
                let gateway = Gateway {
                    permanent_id,
                    interface,
                    has_removable_object,
                };
                self.gateways.insert(address, gateway);
                addresses.insert(permanent_id, address);
            }
        }
        self.groups
            .retain(|_, group| match objects.remove(&group.id) {
                Some(Nexthop::Group(member_ids)) => {
                    group.member_ids = member_ids;
                    true
                }
                _ => false,
            });
        for (id, object) in objects {
            let get_address = |id: &u32| addresses.get(&get_permanent_id(*id)).copied();
            if let Nexthop::Group(member_ids) = object
                && member_ids.len() > 1
                && let Some(list) = member_ids.iter().map(get_address).collect()
            {
                self.groups.entry(list).or_insert(Group { id, member_ids });
            }
        }
        Ok(())
    }

    fn set_free_ids(&mut self, netlink: &Netlink, is_used: impl Fn(u32) -> bool) {
        let ids = netlink.get_nexthop_id_range().step_by(2);
        self.free_ids = ids.filter(|id| !is_used(*id) && !is_used(id + 1)).collect();
    }

    /// Deletes the relay's objects that none of the `installed` routes needs.
    pub async fn delete_unused(
        &mut self,
        netlink: &Netlink,
        installed: &KernelRoutes,
    ) -> io::Result<()> {
        let get_id = |next_hop: &KernelNextHop| match *next_hop {
            KernelNextHop::Object(id) => Some(id),
            KernelNextHop::Gateway(_) => None,
        };
        let mut used_ids: HashSet<u32> = installed.values().filter_map(get_id).collect();
        self.groups.retain(|_, group| used_ids.contains(&group.id));
        let addresses = self.groups.keys().flatten();
        used_ids
            .extend(addresses.filter_map(|address| Some(self.gateways.get(address)?.permanent_id)));
        let objects = netlink.retry_dump(Netlink::list_nexthops).await?;
        for (id, object) in &objects {
            if *object == Nexthop::Foreign {
                used_ids.insert(*id);
            } else if let Nexthop::Group(member_ids) = object
                && used_ids.contains(id)
            {
                used_ids.extend(member_ids.iter().copied().map(get_permanent_id));
            }
        }
        self.gateways
            .retain(|_, gateway| used_ids.contains(&gateway.permanent_id));
        for id in objects.into_keys() {
            if !used_ids.contains(&id) && !used_ids.contains(&get_permanent_id(id)) {
                netlink.delete_nexthop(id).await?;
            }
        }
        self.set_free_ids(netlink, |id| used_ids.contains(&id));
        Ok(())
    }
}
