//! Finds the cluster files that a node missed while it was down or cut off.

use std::time::Duration;

use curlew_client::Connector;
use curlew_client::chain::ClusterChain;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

/// A node that may have missed a file asks one random member at this interval.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Polls while `may_be_outdated` holds. Uses the gRPC API, because the mesh connects only nodes of
/// one epoch.
pub(crate) async fn poll_cluster_files(
    connector: Connector,
    chain: ClusterChain,
    may_be_outdated: impl Fn() -> bool,
) {
    loop {
        sleep(POLL_INTERVAL).await;
        if !may_be_outdated() {
            continue;
        }
        let peer = connector.get_nodes().iter().choose(&mut rand::rng());
        let channel = peer.and_then(|peer| connector.connect_node(peer).ok());
        if let Some(channel) = channel
            && let Ok(Err(error)) = timeout(FETCH_TIMEOUT, chain.fetch_files(channel)).await
        {
            tracing::debug!(peer, %error, "cannot fetch cluster files");
        }
    }
}
