//! Paths of certified routes for the upstreams that the host's own routes do not reach.
//!
//! Each is a host route that does not follow its certified route, so a wrong update cannot take it away.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::control_prefixes::compute_rotation;
use curlew_client::follower::{FollowerStatus, UpstreamAddresses};
use curlew_table::iter_covering_prefixes;
use curlew_types::SelectedTable;
use curlew_types::frame::FileFormat;

use crate::relay::netlink::route::{Action, ForwardingPath};
use crate::relay::resolver::Resolver;
use crate::relay::state_file::{StateFile, StoredValue};

#[derive(Clone, Copy)]
struct Fallback {
    path: ForwardingPath,
    /// The rotation in which it was selected.
    rotation: u64,
    /// It was selected although the host's route looked healthy.
    is_probe: bool,
}

/// By upstream without a route of the host. After a reboot, its certified route may be wrong or gone.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct FallbackGateways(BTreeMap<IpAddr, IpAddr>);

impl StoredValue for FallbackGateways {
    const FILE_NAME: &str = "fallback-gateways";
    const FORMAT: FileFormat = FileFormat {
        name: "fallback gateway file",
        magic: *b"CURLEWFG",
        version: 1,
    };
    const SUBJECT: &str = "the gateways to the upstreams";
}

pub(super) struct FallbackPaths {
    paths: BTreeMap<IpAddr, Fallback>,
    file: Arc<StateFile<FallbackGateways>>,
}

pub(super) struct FallbackInputs<'a> {
    pub upstreams: &'a UpstreamAddresses,
    pub status: &'a FollowerStatus,
    pub table: Option<&'a SelectedTable>,
    pub resolver: &'a Resolver,
    pub time_without_view: Duration,
}

impl FallbackPaths {
    pub fn new(file: Arc<StateFile<FallbackGateways>>) -> Self {
        let paths = BTreeMap::new();
        Self { paths, file }
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn has_probe(&self) -> bool {
        self.paths.values().any(|fallback| fallback.is_probe)
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = (IpAddr, ForwardingPath)> {
        (self.paths.iter()).map(|(address, fallback)| (*address, fallback.path))
    }

    pub fn update_paths(&mut self, inputs: &FallbackInputs) {
        let (upstreams, status) = (inputs.upstreams, inputs.status);
        let subscribed =
            (status.upstream.as_ref()).map(|upstream| upstreams.list_addresses(upstream));
        let subscribed = subscribed.unwrap_or_default();
        let mut unreachable = BTreeSet::from_iter(
            (status.unreachable_upstreams.iter())
                .flat_map(|upstream| upstreams.list_addresses(upstream)),
        );
        unreachable.extend(upstreams.list_unreachable_name_servers());
        let select_fallback = |address| {
            let is_subscribed = subscribed.contains(&address);
            let is_unreachable = unreachable.contains(&address) && !is_subscribed;
            let fallback = self.select_fallback(address, is_subscribed, is_unreachable, inputs)?;
            Some((address, fallback))
        };
        let addresses = upstreams.to_set().into_iter();
        self.paths = addresses.filter_map(select_fallback).collect();

        let mut stored = self.file.value.lock();
        let mut gateways = stored.0.clone();
        gateways.extend(
            (self.iter_paths()).filter_map(|(address, path)| Some((address, path.gateway?))),
        );
        gateways.retain(|address, _| !inputs.has_host_route(*address));
        if stored.0 != gateways {
            stored.0 = gateways;
            self.file.changes.notify_one();
        }
    }

    fn select_fallback(
        &self,
        address: IpAddr,
        is_subscribed: bool,
        is_unreachable: bool,
        inputs: &FallbackInputs,
    ) -> Option<Fallback> {
        let (resolver, has_host_route) = (inputs.resolver, inputs.has_host_route(address));
        let (rotation, is_probe_due) = compute_rotation(inputs.time_without_view);
        let is_needed = !has_host_route || is_probe_due && is_unreachable;
        let find_stored = || {
            let gateway = *self
                .file
                .value
                .lock()
                .0
                .get(&address)
                .filter(|_| !has_host_route)?;
            Some(Fallback {
                path: resolver.resolve_next_hop(gateway).get_path()?,
                rotation,
                is_probe: false,
            })
        };
        let current = self.paths.get(&address).copied().or_else(find_stored);
        if !is_needed && !current.is_some_and(|current| current.is_probe && is_subscribed) {
            return None;
        }
        let mut paths = inputs.list_certified_paths(address);
        if let Some(current) = current.filter(|current| resolver.is_working(&current.path))
            && (rotation == 0 || rotation == current.rotation || is_subscribed)
            && (!has_host_route || paths.contains(&current.path))
        {
            return Some(Fallback {
                rotation,
                ..current
            });
        }
        paths.retain(|path| is_needed && current.is_none_or(|current| current.path != *path));
        let Some(index) = (rotation.saturating_sub(1) as usize).checked_rem(paths.len()) else {
            // Its link may return, and a gateway that is reported as down may still reach the upstream.
            return current.filter(|_| !has_host_route);
        };
        Some(Fallback {
            path: paths[index],
            rotation,
            is_probe: has_host_route,
        })
    }
}

impl FallbackInputs<'_> {
    fn has_host_route(&self, address: IpAddr) -> bool {
        (self.resolver.host.list_covering_actions(address).iter()).any(|action| {
            matches!(action, Action::Local | Action::Encapsulate(_))
                || (action.get_path()).is_some_and(|path| self.resolver.is_working(&path))
        })
    }

    /// Lists the working paths of the routes that cover `address`, the most specific first.
    fn list_certified_paths(&self, address: IpAddr) -> Vec<ForwardingPath> {
        let paths = iter_covering_prefixes(address).filter_map(|prefix| {
            let route = self.table?.get_entry(&prefix)?.route?;
            ((self.resolver).select_for_prefix(prefix, route.get_next_hops())?).get_path()
        });
        paths
            .filter(|path| self.resolver.is_working(path))
            .collect()
    }
}
