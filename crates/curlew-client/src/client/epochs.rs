//! Moves a client to later epochs.
//!
//! Node indexes belong to one epoch, so each epoch has its own connections and node selection. An
//! operation stays in the epoch in which it started, and verifies certificates of any known epoch.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_types::{Cluster, Header, NodeIndex, NodeSet};
use futures::future::join_all;
use rand::seq::IteratorRandom;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use tonic::Response;

use super::Client;
use crate::failure::NodeFailure;

/// Nodes that are asked for a later cluster file after an operation has failed.
const POLLED_NODE_COUNT: usize = 4;
/// Shortest time between two such polls.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct EpochState {
    successor: OnceLock<Client>,
    /// When the last poll ended. Locked during a poll.
    polled_at: Mutex<Option<Instant>>,
}

impl Client {
    /// Returns this client in the newest epoch that it knows.
    pub(super) fn get_newest(&self) -> &Self {
        let mut client = self;
        while client.0.connector.is_outdated() {
            let state = &client.0;
            let build = || {
                Self::from_parts(
                    state.connector.to_newest_epoch(),
                    Arc::clone(&state.state_directory),
                    Arc::clone(&state.minimum_read_height),
                )
            };
            client = state.epochs.successor.get_or_init(build);
        }
        client
    }

    /// Asks the nodes that have answered a call for later cluster files, and waits until `deadline`
    /// at most. A removed node refuses other calls, but holds the next file.
    pub async fn follow_answering_nodes(&self, deadline: Instant) {
        let client = self.get_newest();
        if !client.find_answering_nodes().is_empty() {
            client.poll_epochs(deadline).await;
        }
    }

    /// Asks a few nodes for later cluster files, and waits for them until `deadline` at most.
    /// Returns whether this client's epoch has ended.
    pub(super) async fn poll_epochs(&self, deadline: Instant) -> bool {
        let (connector, polled_at) = (&self.0.connector, &self.0.epochs.polled_at);
        let poll = async {
            // A caller that failed during another's poll could cancel that one, so it waits, unless
            // no node is likely to answer.
            let (mut polled_at, nodes) = match self.find_answering_nodes() {
                nodes if nodes.is_empty() => (polled_at.try_lock().ok()?, connector.get_nodes()),
                nodes => (polled_at.lock().await, nodes),
            };
            if polled_at.is_none_or(|time| time.elapsed() >= POLL_INTERVAL) {
                let nodes = nodes.iter().sample(&mut rand::rng(), POLLED_NODE_COUNT);
                join_all(nodes.into_iter().map(|node| self.fetch_cluster_files(node))).await;
                *polled_at = Some(Instant::now());
            }
            Some(())
        };
        tokio::select! {
            biased;
            () = connector.wait_until_outdated() => {}
            () = sleep_until(deadline) => {}
            _ = poll => {}
        }
        connector.is_outdated()
    }

    fn find_answering_nodes(&self) -> NodeSet {
        (self.0.connector.get_nodes().iter())
            .filter(|node| {
                self.0.pool.has_answered(*node) || self.0.quorum_pool.has_answered(*node)
            })
            .collect()
    }

    /// Returns the newest cluster, after fetching the epoch of `header` from `node` if it is unknown.
    pub(super) async fn resolve_cluster(
        &self,
        node: NodeIndex,
        header: &Header,
    ) -> Result<Arc<Cluster>, NodeFailure> {
        let history = self.0.connector.get_history();
        if header.height.epoch > history.get_newest().get_epoch() {
            Box::pin(self.fetch_cluster_files(node)).await?;
        }
        Ok(history.get_newest())
    }

    async fn fetch_cluster_files(&self, node: NodeIndex) -> Result<(), NodeFailure> {
        let connector = &self.0.connector;
        // A caller of `verify_certificate` may hold an index of an earlier epoch.
        (connector.get_cluster().check_node(node)).map_err(NodeFailure::from_invalid_response)?;
        let history = connector.get_history();
        let call = |channel| async { history.fetch_later_files(channel).await.map(Response::new) };
        self.0.pool.call_node(node, call).await
    }
}
