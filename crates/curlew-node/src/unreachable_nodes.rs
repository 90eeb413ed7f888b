//! Sends the file of a forced recovery to the nodes that it could not seal.
//!
//! A quorum of them would otherwise return as a second cluster, since they need not know an address
//! or a key of any later node. So the later nodes call, with the coordinator's token as credential.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::Connector;
use curlew_rpc::proto::AddClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::tls::Credential;
use curlew_storage::files;
use curlew_types::{Cluster, CoordinatorToken, NodeIndex, encode_borsh};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

/// A forced recovery leaves out only nodes that have been unreachable for this long.
pub(crate) const MIN_DOWNTIME: Duration = Duration::from_secs(5);
/// After that downtime, a node admits no request for this long: one interval, and the three round
/// trips of a call.
pub(crate) const ADMISSION_DELAY: Duration = Duration::from_secs(1);
const CALL_INTERVAL: Duration = Duration::from_millis(400);
/// Calls overlap, so that one to a silent address delays no later one.
const MAX_CONCURRENT_CALL_COUNT: usize = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The nodes of one epoch to which this node has yet to send the next cluster file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UnreachableNodes {
    pub token: CoordinatorToken,
    pub nodes: Vec<NodeIndex>,
}

fn get_path(directory: &Path, epoch: u64) -> PathBuf {
    directory.join(format!("unreachable-nodes-{epoch}"))
}

impl UnreachableNodes {
    pub fn store(&self, directory: &Path, epoch: u64) -> io::Result<()> {
        let path = get_path(directory, epoch);
        if !self.nodes.is_empty() {
            return files::write_atomically(&path, encode_borsh(self));
        }
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(|error| files::add_path(error, "remove", &path)),
        }
    }
}

/// Ends once every node that is stored in `directory` has the file that follows its epoch.
pub(crate) async fn notify_unreachable_nodes(connector: Connector, directory: PathBuf) {
    let cluster = connector.get_cluster();
    let pairs = cluster.iter_epochs().skip(1).zip(cluster.iter_epochs());
    let (credential, directory) = (connector.get_credential(), &directory);
    join_all(pairs.map(|(ended, next)| async move {
        if let Err(error) = notify_epoch(ended, next, credential, directory).await {
            let path = get_path(directory, ended.get_epoch());
            tracing::warn!(path = %path.display(), error, "cannot call the unreachable nodes");
        }
    }))
    .await;
}

async fn notify_epoch(
    ended: &Cluster,
    next: &Cluster,
    credential: &Credential,
    directory: &Path,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let path = get_path(directory, ended.get_epoch());
    if !path.try_exists()? {
        return Ok(());
    }
    let mut unreachable: UnreachableNodes = borsh::from_slice(&std::fs::read(&path)?)?;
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
        unreachable.nodes.retain(|other| *other != node);
        unreachable.store(directory, ended.get_epoch())?;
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
