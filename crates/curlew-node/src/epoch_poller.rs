//! Finds the cluster files that a node missed while it was down or cut off.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::chain::ClusterChain;
use curlew_types::NodeSet;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::shared::Shared;

/// A node whose view is this old asks one random peer at this interval.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Uses the gRPC API, because the mesh connects only nodes of one epoch.
pub(crate) async fn poll_cluster_files(
    shared: Arc<Shared>,
    connector: Connector,
    chain: ClusterChain,
) {
    let peers = connector.get_nodes() - NodeSet::from_node(shared.node);
    loop {
        sleep(POLL_INTERVAL).await;
        if (shared.publisher.get_view())
            .is_some_and(|view| shared.get_view_age(&view) < POLL_INTERVAL)
        {
            continue;
        }
        let peer = peers.iter().choose(&mut rand::rng());
        let channel = peer.and_then(|peer| connector.connect_node(peer).ok());
        if let Some(channel) = channel
            && let Ok(Err(error)) = timeout(FETCH_TIMEOUT, chain.fetch_files(channel)).await
        {
            tracing::debug!(peer, %error, "cannot fetch cluster files");
        }
    }
}
