//! Sends the file of a forced recovery to the nodes that it could not seal.
//!
//! A quorum of them would otherwise return as a second cluster, since they need not know an address
//! or a key of any later node. So the later nodes call, with the coordinator's token as credential.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::Connector;
use curlew_rpc::proto::AddClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::tls::Credential;
use curlew_storage::{Disk, FileDisk, files};
use curlew_types::{Cluster, CoordinatorToken, NodeIndex, NodeKey, PublicKey, encode_borsh};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// A forced recovery leaves out only nodes that have been unreachable for this long.
pub(crate) const MIN_DOWNTIME: Duration = Duration::from_secs(5);
/// After that downtime, a node issues no receipt for this long: one interval, and the three round
/// trips of a call.
pub(crate) const ADMISSION_DELAY: Duration = Duration::from_secs(1);
const CALL_INTERVAL: Duration = Duration::from_millis(200);
/// Calls overlap, so that one to a silent address delays no later one.
const MAX_CONCURRENT_CALL_COUNT: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

static WRITE_LOCK: Mutex<()> = Mutex::new(());

/// The nodes of one epoch to which this node has yet to send the next cluster file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UnreachableNodes {
    pub token: CoordinatorToken,
    pub nodes: BTreeSet<NodeIndex>,
}

/// The file of one epoch's [`UnreachableNodes`]. A token fits one identity key, so each has its own.
pub(crate) struct UnreachableFile {
    disk: Arc<dyn Disk>,
    name: String,
}

impl UnreachableFile {
    pub fn new(directory: &Path, epoch: u64, identity_key: NodeKey) -> Self {
        let key = PublicKey(identity_key).to_string();
        let name = format!("unreachable-nodes-{epoch}-{}", &key[..16]);
        Self {
            disk: FileDisk::share(directory),
            name,
        }
    }

    pub fn load_nodes(&self) -> io::Result<Option<UnreachableNodes>> {
        let bytes = self.disk.read_if_present(&self.name)?;
        (bytes.map(|bytes| borsh::from_slice(&bytes)).transpose())
            .map_err(|error| files::add_path(error, "read", &self.disk.get_path(&self.name)))
    }

    /// Replaces a damaged file, but not one that cannot be read at the moment.
    pub fn add_nodes(&self, mut added: UnreachableNodes) -> io::Result<()> {
        let _guard = WRITE_LOCK.lock();
        let bytes = self.disk.read_if_present(&self.name)?;
        if let Some(Ok(stored)) = bytes.as_deref().map(UnreachableNodes::try_from_slice) {
            added.nodes.extend(stored.nodes);
        }
        self.disk.replace_file(&self.name, &encode_borsh(&added))
    }

    fn remove_node(&self, node: NodeIndex) -> io::Result<()> {
        let _guard = WRITE_LOCK.lock();
        let Some(mut stored) = self.load_nodes()? else {
            return Ok(());
        };
        stored.nodes.remove(&node);
        match stored.nodes.is_empty() {
            true => self.disk.remove_file(&self.name),
            false => self.disk.replace_file(&self.name, &encode_borsh(&stored)),
        }
    }
}

/// Ends once every node that is stored in `directory` has the file that follows its epoch.
pub(crate) async fn notify_unreachable_nodes(
    connector: Connector,
    directory: PathBuf,
    identity_key: NodeKey,
) {
    let cluster = connector.get_cluster();
    let pairs = cluster.iter_epochs().skip(1).zip(cluster.iter_epochs());
    let (credential, directory) = (connector.get_credential(), &directory);
    join_all(pairs.map(|(ended, next)| async move {
        let file = UnreachableFile::new(directory, ended.get_epoch(), identity_key);
        if let Err(error) = notify_epoch(ended, next, credential, &file).await {
            tracing::warn!(file = file.name, error, "cannot call the unreachable nodes");
        }
    }))
    .await;
}

async fn notify_epoch(
    ended: &Cluster,
    next: &Cluster,
    credential: &Credential,
    file: &UnreachableFile,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let Some(unreachable) = file.load_nodes()? else {
        return Ok(());
    };
    (unreachable.nodes.iter()).try_for_each(|&node| ended.check_node(node))?;
    let credential = credential.with_token(&unreachable.token);
    let connector = Connector::new(Arc::new(ended.clone()), credential, None)?;
    let request = AddClusterFileRequest {
        cluster_file: encode_borsh(next.get_file()).into(),
    };
    let mut deliveries: FuturesUnordered<_> = (unreachable.nodes.iter())
        .map(|&node| deliver_file(&connector, node, &request))
        .collect();
    while let Some(node) = deliveries.next().await {
        let (name, epoch) = (&ended.get_node(node).name, next.get_epoch());
        tracing::info!(
            name,
            epoch,
            "an unreachable node has accepted the cluster file"
        );
        file.remove_node(node)?;
    }
    Ok(())
}

/// Returns `node` once it has accepted `request`.
async fn deliver_file(
    connector: &Connector,
    node: NodeIndex,
    request: &AddClusterFileRequest,
) -> NodeIndex {
    let info = connector.get_cluster().get_node(node);
    let send_file = || async {
        let channel = (connector.connect_identity(info.api_address, info.identity_key)).ok()?;
        let mut client = ClusterFilesClient::new(channel);
        let call = client.add_cluster_file(request.clone());
        timeout(CALL_TIMEOUT, call).await.ok()?.ok()
    };
    let calls = stream::repeat(())
        .then(|()| sleep(CALL_INTERVAL))
        .map(|()| send_file())
        .buffer_unordered(MAX_CONCURRENT_CALL_COUNT);
    let mut calls = std::pin::pin!(calls);
    while calls.next().await.flatten().is_none() {}
    node
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;

    #[test]
    fn keep_stored_nodes_after_each_disk_failure() {
        let keys = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let token = CoordinatorToken::sign(&keys.administrator_keys[0], &keys.cluster, &[0; 32]);
        let build_nodes = |nodes: &[NodeIndex]| UnreachableNodes {
            token: token.clone(),
            nodes: nodes.iter().copied().collect(),
        };
        curlew_test_disk::inject_each_failure(8, |disk, start_countdown| {
            let file = UnreachableFile {
                disk: disk.clone(),
                name: "unreachable-nodes".into(),
            };
            file.add_nodes(build_nodes(&[0, 1])).unwrap();
            start_countdown();
            let is_added = file.add_nodes(build_nodes(&[2])).is_ok();
            file.remove_node(0).ok();
            disk.set_failure_countdown(None);
            disk.lose_power();
            let nodes = file.load_nodes().unwrap().unwrap().nodes;
            assert!(
                nodes.contains(&1) && (nodes.contains(&2) || !is_added),
                "{nodes:?}"
            );
        });
    }
}
