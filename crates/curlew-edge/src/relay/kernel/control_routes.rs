//! Keeps the relay's routes off its control traffic, by the rule of [`curlew_client::control_prefixes`].

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::control_prefixes::{ControlPrefixes, OwnRoute, RouteOverrides};
use curlew_table::{Prefix, iter_covering_prefixes};
use curlew_types::frame::FileFormat;

use super::KernelConfig;
use super::mirror::RouteAction;
use super::routes::Routes;
use crate::relay::netlink::route::{Action, LOCAL_TABLE_ID, MAIN_TABLE_ID};
use crate::relay::resolver::{Host, is_link_local};
use crate::relay::state_file::{StateFile, StoredValue};

/// Most gateways that stay control prefixes after their routes are gone.
const MAX_FORMER_GATEWAY_COUNT: usize = 16;

/// The present and former IPv6 gateways, newest first. Linux refuses a route through a covered one, so
/// the host could not restore its route after a link restart or a reboot.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Ipv6Gateways(Vec<IpAddr>);

impl StoredValue for Ipv6Gateways {
    const FILE_NAME: &str = "ipv6-gateways";
    const FORMAT: FileFormat = FileFormat {
        name: "IPv6 gateway file",
        magic: *b"CURLEWGW",
        version: 1,
    };
    const SUBJECT: &str = "the host's IPv6 gateways";
}

pub(super) struct ControlRoutes {
    config: KernelConfig,
    /// The configured prefixes, and the probed next hops, whose probes must take the path of their traffic.
    fixed_prefixes: Vec<Prefix>,
    ipv6_gateways: Arc<StateFile<Ipv6Gateways>>,
    /// Those of the host's routes that cover a control prefix.
    gateways: BTreeSet<IpAddr>,
    prefixes: ControlPrefixes,
    overrides: RouteOverrides<RouteAction>,
    covered_addresses: Vec<IpAddr>,
}

impl ControlRoutes {
    pub fn new(
        config: KernelConfig,
        control_prefixes: &[Prefix],
        probes: &[SocketAddr],
        ipv6_gateways: Arc<StateFile<Ipv6Gateways>>,
    ) -> Self {
        // No route decides the link of a link-local address.
        let probes = (probes.iter().map(|probe| probe.ip().to_canonical()))
            .filter(|address| !is_link_local(*address));
        Self {
            config,
            fixed_prefixes: (probes.map(Prefix::from).chain(control_prefixes.to_vec())).collect(),
            ipv6_gateways,
            gateways: BTreeSet::new(),
            prefixes: ControlPrefixes::default(),
            overrides: RouteOverrides::new(),
            covered_addresses: Vec::new(),
        }
    }

    /// Reverse-path filtering drops the ARP requests of a gateway that is routed elsewhere, so the
    /// gateways are control prefixes too, also those of standby routes.
    pub fn update_prefixes(&mut self, sources: &BTreeSet<IpAddr>, host: &Host) {
        let mut prefixes = Vec::from_iter(sources.iter().copied().map(Prefix::from));
        prefixes.extend(&self.fixed_prefixes);
        self.gateways = (prefixes.iter())
            .flat_map(|prefix| host.list_covering_actions(prefix.get_address()))
            .filter_map(|action| action.get_path()?.gateway)
            .collect();
        let present = (self.gateways.iter().copied()).filter(|gateway| !is_link_local(*gateway));
        let mut stored = self.ipv6_gateways.value.lock();
        let former = (stored.0.iter().copied()).filter(|gateway| !self.gateways.contains(gateway));
        let ipv6_gateways = (present.clone().filter(IpAddr::is_ipv6))
            .chain(former.take(MAX_FORMER_GATEWAY_COUNT))
            .collect();
        if stored.0 != ipv6_gateways {
            stored.0 = ipv6_gateways;
            self.ipv6_gateways.changes.notify_one();
        }
        prefixes.extend(present.chain(stored.0.iter().copied()).map(Prefix::from));
        // No route outranks that of one of the host's own addresses.
        prefixes.retain(|prefix| {
            *prefix != prefix.get_address().into()
                || host.find_metric(LOCAL_TABLE_ID, *prefix).is_none()
        });
        self.prefixes = prefixes.into_iter().collect();
    }

    /// Returns the prefixes that are no longer overridden.
    pub fn update_overrides(
        &mut self,
        get_action: impl Fn(Prefix) -> Option<RouteAction>,
        routes: &Routes,
        host: &Host,
    ) -> Vec<Prefix> {
        let KernelConfig {
            table_id, priority, ..
        } = self.config;
        // Without policy rules, Linux merges the IPv4 tables `local` and `main`.
        let find_metric = |prefix| {
            (host.find_metric(LOCAL_TABLE_ID, prefix)).or(host.find_metric(table_id, prefix))
        };
        let iter_covering = |control: Prefix| {
            iter_covering_prefixes(control.get_address()).filter(move |own| own.contains(&control))
        };
        let covered =
            Vec::from_iter((self.prefixes.iter_prefixes()).filter(|control| {
                iter_covering(*control).any(|prefix| get_action(prefix).is_some())
            }));
        // In a table without routes of the host, one route passes the lookup on to the next rule.
        let thrown = BTreeSet::from_iter(covered.iter().copied().filter(|control| {
            table_id != MAIN_TABLE_ID
                && iter_covering(*control).all(|prefix| find_metric(prefix).is_none())
        }));
        let get_own_route = |prefix| match find_metric(prefix) {
            Some(metric) if metric >= priority => Some(OwnRoute::Displaceable),
            metric => (metric.is_some() || thrown.contains(&prefix)).then_some(OwnRoute::Preferred),
        };
        let mut overrides = self.prefixes.compute_overrides(&get_action, get_own_route);
        for control in self.prefixes.iter_prefixes() {
            overrides.extend(get_action(control).map(|_| (control, None)));
            let installed = routes.get_installed();
            let inside = installed.range(control..=control.get_last_subprefix());
            overrides.extend(inside.map(|(prefix, _)| (*prefix, None)));
        }
        overrides.extend(
            thrown
                .iter()
                .map(|prefix| (*prefix, Some(Action::Throw.into()))),
        );
        self.covered_addresses = covered.iter().map(Prefix::get_address).collect();
        let previous = std::mem::replace(&mut self.overrides, overrides);
        (previous.into_keys())
            .filter(|prefix| !self.overrides.contains_key(prefix))
            .collect()
    }

    /// `address` must be in a control prefix. The route lasts until [`Self::update_overrides`].
    pub fn add_host_route(&mut self, address: IpAddr, action: Action) {
        self.overrides.insert(address.into(), Some(action.into()));
    }

    pub fn list_overrides(&self) -> Vec<(Prefix, Option<RouteAction>)> {
        Vec::from_iter(self.overrides.clone())
    }

    pub fn list_fragments(&self) -> BTreeSet<Prefix> {
        let routes = self.overrides.iter().filter(|(_, action)| action.is_some());
        (routes.map(|(prefix, _)| *prefix))
            .filter(|prefix| !self.prefixes.contains(*prefix))
            .collect()
    }

    /// Returns what the kernel must hold for `prefix` in place of its certified route, if that differs.
    pub fn find_override(&self, prefix: Prefix) -> Option<Option<RouteAction>> {
        if !self.is_affected_by(prefix) {
            return None;
        }
        (self.overrides.get(&prefix).cloned()).or(self.prefixes.contains(prefix).then_some(None))
    }

    pub fn is_affected_by(&self, prefix: Prefix) -> bool {
        self.prefixes.is_affected_by(prefix)
    }

    pub fn iter_gateways(&self) -> impl Iterator<Item = IpAddr> {
        self.gateways.iter().copied()
    }

    /// The first address of each control prefix that a certified route covers.
    pub fn get_covered_addresses(&self) -> &[IpAddr] {
        &self.covered_addresses
    }
}
