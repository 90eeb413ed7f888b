//! Asks the nodes what a process with outdated or incomplete cluster files has missed.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::failure::{FailureKind, FailureTally, NodeFailure};
use crate::{Connector, Result};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_FETCH_COUNT: usize = 16;

impl Connector {
    /// Adds the cluster files of the server at `address` to the history. The files authenticate
    /// themselves, so the server may have any key, as after a rotation.
    pub async fn fetch_files_from(&self, address: impl ToString) {
        let address = &address.to_string();
        let fetch = async {
            let channel = self
                .connect_unverified(address)
                .map_err(|error| error.to_string())?;
            (self.get_history().fetch_files(channel).await).map_err(|status| status.to_string())
        };
        if let Ok(Err(error)) = timeout(FETCH_TIMEOUT, fetch).await {
            tracing::debug!(%address, error, "cannot fetch cluster files");
        }
    }

    /// Asks the nodes for their cluster files until `is_done` holds, for a few seconds at most.
    pub async fn fetch_files_until(&self, is_done: impl Fn() -> bool) {
        let nodes = self.get_nodes().iter();
        let mut addresses: Vec<_> = nodes
            .map(|node| self.get_node_addresses()[usize::from(node)])
            .collect();
        addresses.shuffle(&mut rand::rng());
        let mut fetches = futures::stream::iter(addresses)
            .map(|address| self.fetch_files_from(address))
            .buffer_unordered(MAX_CONCURRENT_FETCH_COUNT);
        let run_fetches = async { while !is_done() && fetches.next().await.is_some() {} };
        timeout(FETCH_TIMEOUT, run_fetches).await.ok();
    }

    /// Fetches the files of earlier epochs that the history lacks. Stored data may need them.
    pub async fn complete_history(&self) {
        self.fetch_files_until(|| self.get_history().is_complete())
            .await;
    }

    /// Fails if an honest node rejects the credential. A revoked one cannot fetch the file that revokes it.
    pub async fn check_credential_with_nodes(&self) -> Result<()> {
        let nodes = self.get_nodes();
        let rejections = join_all(
            nodes
                .iter()
                .map(|node| self.find_credential_rejection(node)),
        )
        .await;
        let mut failures = FailureTally::new(self.get_trusted_count());
        for (node, rejection) in nodes.iter().zip(rejections) {
            if let Some(reason) = rejection {
                failures.add_failure(node, NodeFailure::new(FailureKind::Unauthorized, reason));
            }
        }
        failures.find_permanent_error().map_or(Ok(()), Err)
    }
}
