//! Host routes with certified paths for the nodes that the router's own routes do not reach.
//!
//! None follows its certified route, so a wrong update cannot take it away.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use curlew_client::control_prefixes::compute_rotation;

use crate::encode::Path;

/// Each node's path, and the rotation in which it was selected.
#[derive(Default)]
pub struct FallbackPaths(BTreeMap<IpAddr, (Path, u64)>);

pub struct Reachability {
    pub subscribed_node: Option<IpAddr>,
    pub unreachable_nodes: BTreeSet<IpAddr>,
    pub time_without_view: Duration,
}

impl FallbackPaths {
    pub fn get_path(&self, node: IpAddr) -> Option<Path> {
        self.0.get(&node).map(|(path, _)| *path)
    }

    /// Returns the nodes whose path has changed. `list_paths` gives those of the routes that cover a node.
    pub fn update_paths(
        &mut self,
        reachability: &Reachability,
        list_paths: impl Fn(IpAddr) -> Vec<Path>,
    ) -> Vec<IpAddr> {
        let (rotation, is_probe_due) = compute_rotation(reachability.time_without_view);
        let subscribed_path = reachability.subscribed_node.map(|node| self.get_path(node));
        let is_kept = |path: &Path| match subscribed_path {
            Some(subscribed) => subscribed.is_some_and(|other| other.next_hop == path.next_hop),
            None => rotation == 0,
        };
        let ended = self.0.extract_if(.., |_, (path, selected_rotation)| {
            !(is_kept(path) || is_probe_due && *selected_rotation == rotation)
        });
        let mut changed_nodes = Vec::from_iter(ended.map(|(node, _)| node));
        for &node in (reachability.unreachable_nodes.iter()).filter(|_| is_probe_due) {
            if self.0.contains_key(&node) || reachability.subscribed_node == Some(node) {
                continue;
            }
            let paths = list_paths(node);
            if let Some(index) = (rotation as usize - 1).checked_rem(paths.len()) {
                self.0.insert(node, (paths[index], rotation));
                changed_nodes.push(node);
            }
        }
        changed_nodes
    }
}
