//! Finds the cluster files that a node missed while it was down or cut off.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_client::Connector;
use curlew_storage::files;
use curlew_types::ClusterFile;
use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::runtime::Handle;
use tokio::time::sleep;

/// A node that may have missed a file asks one random member at this interval.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Any other node asks after this many intervals: the nodes that a forced recovery has removed
/// can certify views among themselves.
const IDLE_INTERVAL_COUNT: u64 = 10;
/// The last plan that the node has accepted. Its members may be the only ones left to ask.
const PLAN_FILE_NAME: &str = "accepted-plan.toml";

pub(crate) fn store_plan(directory: &Path, plan: &ClusterFile) -> io::Result<()> {
    files::write_atomically(&directory.join(PLAN_FILE_NAME), plan.to_toml())
}

/// Uses the gRPC API, because the mesh connects only nodes of one epoch.
pub(crate) struct EpochPoller {
    pub connector: Connector,
    pub data_directory: PathBuf,
    pub fetch_runtime: Handle,
    /// Whether the process has just started. It then asks all nodes at once, ahead of a cold start.
    pub is_starting: bool,
}

impl EpochPoller {
    pub async fn poll_cluster_files(self, may_be_outdated: impl Fn() -> bool) {
        if self.is_starting {
            let addresses = self.list_addresses().into_iter();
            join_all(addresses.map(|address| self.fetch_files_from(address))).await;
        }
        for interval_count in 1.. {
            sleep(POLL_INTERVAL).await;
            if may_be_outdated() || interval_count % IDLE_INTERVAL_COUNT == 0 {
                let address = self.list_addresses().choose(&mut rand::rng()).copied();
                if let Some(address) = address {
                    self.fetch_files_from(address).await;
                }
            }
        }
    }

    /// Fetches all files of the node at `address`. The first ends this poller's epoch, so the task outlives it.
    async fn fetch_files_from(&self, address: SocketAddr) {
        let connector = self.connector.clone();
        let task = self.fetch_runtime.spawn(async move {
            let get_epoch = || connector.get_history().get_newest().get_epoch();
            let mut epoch = 0;
            // One fetch has a timeout, which a long history exceeds.
            while epoch < get_epoch() {
                epoch = get_epoch();
                connector.fetch_files_from(address).await;
            }
        });
        task.await.ok();
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        let path = self.data_directory.join(PLAN_FILE_NAME);
        let plan = (files::parse_file("plan", &path, ClusterFile::from_toml).ok())
            .filter(|plan| plan.epoch > self.connector.get_cluster().get_epoch());
        let mut addresses = self.connector.get_node_addresses().to_vec();
        addresses.extend(
            plan.iter()
                .flat_map(|plan| &plan.nodes)
                .map(|node| node.api_address),
        );
        addresses.sort();
        addresses.dedup();
        addresses
    }
}
