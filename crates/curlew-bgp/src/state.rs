//! What the tasks of one gateway share.

use std::sync::Arc;

use curlew_client::Client;
use curlew_client::follower::UpstreamAddresses;
use curlew_types::{Labels, SelectedTable, View};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::claims::Claims;
use crate::monitor::Monitor;
use crate::rib::Rib;

#[derive(Clone)]
pub struct SharedState {
    pub client: Client,
    pub rib: Arc<Rib>,
    pub claims: Arc<Mutex<Claims>>,
    pub views: watch::Receiver<View>,
    pub upstream_addresses: watch::Receiver<UpstreamAddresses>,
    pub monitor: Arc<Monitor>,
}

impl SharedState {
    pub fn select_routes(&self) -> SelectedTable {
        (self.client).select_routes(&self.views.borrow(), Labels::new())
    }
}
