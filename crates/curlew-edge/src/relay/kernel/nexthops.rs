//! Kernel nexthop objects, one per next-hop list, so that a failover rewrites no route.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::IpAddr;

use curlew_table::{Prefix, Route};
use ipnet::IpNet;

use super::list_gateways;
use super::netlink::{KernelNextHop, KernelRoutes, Netlink};
use crate::relay::health::DownNextHops;

/// At its default of 1, Linux scans all routes at each change of an object, which can be far slower
/// than rewriting the routes that move (journal 040). So objects are used only at 0.
const COMPATIBILITY_MODE_PATH: &str = "/proc/sys/net/ipv4/nexthop_compat_mode";
/// Most objects in use for IPv4 and for IPv6 prefixes. Routes of further lists name their gateway.
/// Linux walks the whole IPv6 table at each change of an object that IPv6 routes use (journal 040).
const MAX_OBJECT_COUNTS: [usize; 2] = [16_384, 16];

#[derive(Clone)]
struct Object {
    id: u32,
    /// The first route that used the object. Its family and next hops are those of all the others.
    prefix: Prefix,
    route: Route,
    /// `None` until the kernel has the object.
    gateway: Option<IpAddr>,
}

#[derive(Clone)]
pub(super) struct NexthopObjects {
    is_enabled: bool,
    /// The subnet and interface index of each local address.
    subnets: Vec<(IpNet, u32)>,
    /// By next-hop list, for IPv4 and for IPv6 prefixes.
    objects: [HashMap<Box<[IpAddr]>, Object>; 2],
    /// Refilled by each audit.
    free_ids: Vec<u32>,
}

fn get_family_index(prefix: Prefix) -> usize {
    prefix.get_address().is_ipv6().into()
}

impl NexthopObjects {
    pub fn new() -> Self {
        let mode = std::fs::read_to_string(COMPATIBILITY_MODE_PATH);
        let is_enabled = mode.is_ok_and(|mode| mode.trim() == "0");
        if !is_enabled {
            tracing::warn!(
                "net.ipv4.nexthop_compat_mode is not 0, so a failover rewrites each route that moves"
            );
        }
        Self {
            is_enabled,
            subnets: Vec::new(),
            objects: Default::default(),
            free_ids: Vec::new(),
        }
    }

    pub fn get_id(&self, prefix: Prefix, route: &Route) -> Option<u32> {
        let object = self.objects[get_family_index(prefix)].get(route.get_next_hops())?;
        Some(object.id)
    }

    /// Whether `route` has no object and can have one.
    pub fn needs_object(&self, prefix: Prefix, route: &Route) -> bool {
        self.is_enabled
            && route.get_next_hops().len() > 1
            && self.objects[get_family_index(prefix)].len()
                < MAX_OBJECT_COUNTS[get_family_index(prefix)]
            && self.get_id(prefix, route).is_none()
            && list_gateways(prefix, route, &DownNextHops::default())
                .all(|gateway| self.find_interface(gateway).is_some())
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

    /// If the kernel accepts no gateway, `route` remains without an object.
    pub async fn create_object(
        &mut self,
        netlink: &Netlink,
        prefix: Prefix,
        route: Route,
        down_next_hops: &DownNextHops,
    ) {
        let Some(id) = self.free_ids.pop() else {
            return;
        };
        let object = Object {
            id,
            prefix,
            route,
            gateway: None,
        };
        self.write_object(netlink, object, down_next_hops).await;
    }

    /// Points `object` at the first gateway that the kernel accepts, or else abandons it.
    async fn write_object(
        &mut self,
        netlink: &Netlink,
        object: Object,
        down_next_hops: &DownNextHops,
    ) {
        let (family, next_hops) = (
            get_family_index(object.prefix),
            object.route.get_next_hops(),
        );
        self.objects[family].remove(next_hops);
        for gateway in list_gateways(object.prefix, &object.route, down_next_hops) {
            let Some(interface) = self.find_interface(gateway) else {
                continue;
            };
            let write =
                netlink.write_nexthop(object.id, gateway, interface, object.gateway.is_some());
            if let Err(error) = write.await {
                tracing::debug!(%gateway, interface, %error, "cannot write a nexthop object");
                continue;
            }
            let gateway = Some(gateway);
            self.objects[family].insert(
                next_hops.into(),
                Object {
                    gateway,
                    ..object.clone()
                },
            );
            return;
        }
    }

    async fn rewrite_objects(
        &mut self,
        netlink: &Netlink,
        down_next_hops: &DownNextHops,
        is_selected: impl Fn(&&Object) -> bool,
    ) {
        let objects = self.objects.iter().flat_map(HashMap::values);
        for object in Vec::from_iter(objects.filter(is_selected).cloned()) {
            self.write_object(netlink, object, down_next_hops).await;
        }
    }

    pub async fn apply_health(&mut self, netlink: &Netlink, down_next_hops: &DownNextHops) {
        self.rewrite_objects(netlink, down_next_hops, |object| {
            object.gateway != list_gateways(object.prefix, &object.route, down_next_hops).next()
        })
        .await;
    }

    /// Reads the subnets again, and restores objects that a link change or another program altered.
    pub async fn repair_objects(
        &mut self,
        netlink: &Netlink,
        down_next_hops: &DownNextHops,
    ) -> io::Result<()> {
        self.subnets = netlink.list_subnets().await?;
        self.rewrite_objects(netlink, down_next_hops, |_| true)
            .await;
        Ok(())
    }

    /// Deletes the relay's objects that none of the `installed` routes uses.
    pub async fn delete_unused(
        &mut self,
        netlink: &Netlink,
        installed: &KernelRoutes,
    ) -> io::Result<()> {
        if !self.is_enabled {
            return Ok(());
        }
        let get_id = |next_hop: &KernelNextHop| match *next_hop {
            KernelNextHop::Object(id) => Some(id),
            KernelNextHop::Gateway(_) => None,
        };
        let used_ids: HashSet<u32> = installed.values().filter_map(get_id).collect();
        for objects in &mut self.objects {
            objects.retain(|_, object| used_ids.contains(&object.id));
        }
        for id in netlink.list_nexthop_ids().await? {
            if !used_ids.contains(&id) {
                netlink.delete_nexthop(id).await?;
            }
        }
        self.free_ids = netlink
            .get_nexthop_id_range()
            .filter(|id| !used_ids.contains(id))
            .collect();
        Ok(())
    }
}
