//! When each epoch began, for a change that was issued before its writer learned of that epoch.
//!
//! Each node states how long it has held the cluster file. One of any f + 1 nodes is honest, so
//! the epoch had begun by the latest of the f + 1 earliest times.

use std::collections::HashMap;
use std::time::Duration;

use curlew_rpc::proto::GetClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_types::NodeIndex;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Client;
use super::search::READ_TIMEOUT;
use crate::{Error, Result};

/// Limit on asking about an epoch whose nodes also accept requests of the one before.
const OPTIONAL_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Pause between two calls to a node that lacks the file or is entering its epoch.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct EpochStart {
    /// The epoch had begun by this time.
    time: Instant,
    /// Whether the nodes need not be asked again for an earlier change.
    is_final: bool,
}

#[derive(Default)]
pub struct EpochStarts {
    /// Held while the nodes are asked, so that callers keep their order and share the reports.
    turn: tokio::sync::Mutex<()>,
    reported: Mutex<HashMap<u64, EpochStart>>,
}

impl EpochStarts {
    /// Returns a time by which each epoch had begun that `client` did not know at its start.
    pub fn get_starts(&self, client: &Client) -> Vec<(u64, Instant)> {
        let reported = self.reported.lock();
        let learned_epochs = client.get_connector().get_history().get_learned_epochs();
        let mut starts = Vec::<(u64, Instant)>::new();
        for (epoch, learned_at) in learned_epochs.into_iter().rev() {
            let latest = starts
                .last()
                .map_or(learned_at, |(_, next)| learned_at.min(*next));
            let time = reported
                .get(&epoch)
                .map_or(latest, |start| start.time.min(latest));
            starts.push((epoch, time));
        }
        starts
    }

    /// Asks the nodes about the epochs that may have begun after `issued_at`, newest first.
    pub async fn confirm_starts(&self, client: &Client, issued_at: Instant) -> Result<()> {
        let _turn = self.turn.lock().await;
        while let Some(&(epoch, time)) = self.get_starts(client).iter().find(|(epoch, time)| {
            *epoch >= client.get_cluster().get_file().minimum_request_epoch
                && *time > issued_at
                && (self.reported.lock().get(epoch)).is_none_or(|start| !start.is_final)
        }) {
            let start = (client.fetch_epoch_start(epoch, issued_at).await?).unwrap_or(EpochStart {
                time,
                is_final: true,
            });
            let time = start.time.min(time);
            (self.reported.lock()).insert(epoch, EpochStart { time, ..start });
        }
        Ok(())
    }
}

impl Client {
    /// Waits for f + 1 reports of a start by `issued_at`, or else for a quorum's reports. Without
    /// them it returns `None` if a change can be signed for the previous epoch instead.
    async fn fetch_epoch_start(
        &self,
        epoch: u64,
        issued_at: Instant,
    ) -> Result<Option<EpochStart>> {
        let client = self.get_newest();
        let (nodes, cluster) = (client.0.connector.get_nodes(), client.get_cluster());
        let trusted_count = client.0.connector.get_trusted_count();
        let quorum = nodes.len().min(cluster.get_quorum());
        let is_optional = epoch > cluster.get_file().minimum_request_epoch;
        let timeout = match is_optional {
            true => OPTIONAL_REPORT_TIMEOUT,
            false => READ_TIMEOUT,
        };
        let calls: FuturesUnordered<_> = (nodes.iter())
            .map(|node| client.fetch_start_report(node, epoch))
            .collect();
        let timeout = (client.0.quorum_pool).wait_for_quorum_timeout(Instant::now(), timeout);
        let mut calls = std::pin::pin!(calls.take_until(timeout));
        let mut reports = Vec::new();
        while let Some(report) = calls.next().await {
            reports.push(report);
            reports.sort_unstable();
            let is_final = reports.len() == quorum;
            if let Some(&time) = reports.get(trusted_count - 1)
                && (is_final || time <= issued_at)
            {
                return Ok(Some(EpochStart { time, is_final }));
            }
        }
        if is_optional {
            return Ok(None);
        }
        Err(Error::Unavailable(format!(
            "{} nodes reported the age of minimum_request_epoch {epoch}, expected the quorum of {quorum}: a change that is issued again needs no such reports",
            reports.len()
        )))
    }

    /// Asks `node` until it holds the file of `epoch`. A delayed answer only makes the result later.
    async fn fetch_start_report(&self, node: NodeIndex, epoch: u64) -> Instant {
        let request = GetClusterFileRequest {
            epoch,
            omits_file: true,
        };
        loop {
            let call = |channel| async move {
                ClusterFilesClient::new(channel)
                    .get_cluster_file(request)
                    .await
            };
            if let Ok(response) = self.0.quorum_pool.call_node(node, call).await
                && let Some(age_us) = response.age_us
                && let Some(time) = Instant::now().checked_sub(Duration::from_micros(age_us))
            {
                return time;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}
