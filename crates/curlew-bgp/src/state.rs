//! What the tasks of one gateway share.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::Client;
use curlew_client::follower::{FollowerStatus, UpstreamAddresses};
use curlew_types::{Labels, SelectedTable, View};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::claims::Claims;
use crate::fallback_paths::Reachability;
use crate::monitor::Monitor;
use crate::rib::Rib;

#[derive(Clone)]
pub struct SharedState {
    pub client: Client,
    pub rib: Arc<Rib>,
    pub claims: Arc<Mutex<Claims>>,
    pub views: watch::Receiver<View>,
    pub upstream_addresses: watch::Receiver<UpstreamAddresses>,
    pub follower_status: watch::Receiver<FollowerStatus>,
    pub monitor: Arc<Monitor>,
}

impl SharedState {
    pub fn select_routes(&self) -> SelectedTable {
        (self.client).select_routes(&self.views.borrow(), Labels::new())
    }

    pub fn get_reachability(&self, time_without_view: Duration) -> Reachability {
        let addresses = self.upstream_addresses.borrow();
        let status = self.follower_status.borrow();
        let list_addresses = |upstream| addresses.list_addresses(upstream);
        Reachability {
            subscribed_node: status.upstream.iter().flat_map(list_addresses).next(),
            unreachable_nodes: (status.unreachable_upstreams.iter())
                .flat_map(list_addresses)
                .collect(),
            time_without_view,
        }
    }
}
