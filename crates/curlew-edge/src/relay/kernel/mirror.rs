//! What the kernel holds of the relay's routes. The synchronizer writes it, and lookups read it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use curlew_table::{Prefix, iter_covering_prefixes};

use crate::relay::Resolution;
use crate::relay::netlink::route::{Action, ForwardingPath};

pub(super) type RouteMap = BTreeMap<Prefix, RouteAction>;

/// Each route of a next-hop list holds a reference, so the list needs no record of its routes.
pub(super) struct ListReference {
    /// Set when the last reference is dropped.
    pub has_garbage: Arc<AtomicBool>,
}

impl Drop for ListReference {
    fn drop(&mut self) {
        self.has_garbage.store(true, Ordering::Relaxed);
    }
}

#[derive(Clone)]
pub(super) struct RouteAction {
    pub action: Action,
    /// `None` for a control route, and for a route of an earlier run.
    pub list: Option<Arc<ListReference>>,
}

impl From<Action> for RouteAction {
    fn from(action: Action) -> Self {
        Self { action, list: None }
    }
}

#[derive(Default)]
pub(in crate::relay) struct KernelMirror {
    pub(super) routes: RouteMap,
    /// The prefixes whose entry in `routes` the kernel has not acknowledged yet.
    pub(super) unconfirmed_prefixes: Vec<Prefix>,
    /// The prefixes whose entry in `routes` stands for a less specific route.
    pub(super) fragments: BTreeSet<Prefix>,
    /// The paths that carry the traffic of each nexthop object.
    pub(super) object_paths: HashMap<u32, Vec<ForwardingPath>>,
}

impl KernelMirror {
    /// Returns whether the relay's route to `prefix`, or a fragment of it, is its longest match of `address`, and does what
    /// `resolution` says.
    pub fn has_route(&self, address: IpAddr, prefix: Prefix, resolution: Resolution) -> bool {
        let is_as_specific = |other: &Prefix| other.get_length() >= prefix.get_length();
        let is_unconfirmed = (self.unconfirmed_prefixes.iter())
            .any(|other| is_as_specific(other) && other.contains_address(address));
        let longest_match = (iter_covering_prefixes(address).take_while(is_as_specific))
            .find_map(|other| self.routes.get_key_value(&other))
            .filter(|(other, _)| **other == prefix || self.fragments.contains(other))
            .filter(|_| !is_unconfirmed);
        let Some((_, RouteAction { action, .. })) = longest_match else {
            return false;
        };
        let expected = match resolution {
            Resolution::Forward(path) => (path.gateway, path.interface_index),
            Resolution::Discard { .. } => return *action == Action::Discard,
            Resolution::Unresolved(_) | Resolution::Delegated => return false,
        };
        let is_expected = |path: &ForwardingPath| (path.gateway, path.interface_index) == expected;
        match action {
            Action::Forward(path) => is_expected(path),
            Action::Multipath(shares) => shares.iter().any(|(path, _)| is_expected(path)),
            Action::Object(id) => self
                .object_paths
                .get(id)
                .into_iter()
                .flatten()
                .any(is_expected),
            _ => false,
        }
    }
}
