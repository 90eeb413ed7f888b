//! The fresh read: a certificate at or above every certificate that existed when the call began.
//!
//! q nodes signed each of those, and any q voting nodes include an honest one of the signers. So a
//! certificate is fresh once q nodes have reported a `signed_height` at or below its height. A node
//! that reports too high a height only excludes itself. No clock is involved.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Height, NodeIndex, WireCertificate};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::read::request_certificate;
use super::{Client, Read};
use crate::failure::{FailureKind, FailureTally, NodeFailure};
use crate::{Connector, Error, Result};

/// Limit on one fresh read: new connections to all nodes, and a change of proposer. Long round
/// trips to a quorum extend it.
pub(super) const FRESH_READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Pause between two calls to one node.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One node's answer, not yet verified.
struct HeightReport {
    signed_height: Option<Height>,
    certificate: WireCertificate,
}

impl Connector {
    /// Returns the height of a [`Client::read_fresh_certificate`], without a `state_directory`.
    pub async fn read_fresh_height(&self) -> Result<Height> {
        let read = self
            .build_stateless_client()
            .read_fresh_certificate()
            .await?;
        Ok(read.certificate.get_height())
    }

    pub(super) fn build_stateless_client(&self) -> Client {
        Client::from_parts(self.clone(), Path::new("").into(), Arc::default())
    }
}

impl Client {
    /// Reads a certificate at or above every receipt, of any client, that existed at the start of
    /// the call. Every later read with this `state_directory` is at or above it too.
    ///
    /// Fails with [`Error::Unavailable`] unless a quorum of voting nodes answers. A client with a
    /// pinned node asks all nodes for their heights, and takes the certificate from that node.
    pub async fn read_fresh_certificate(&self) -> Result<Read<()>> {
        let started_at = Instant::now();
        let read = loop {
            let client = self.get_newest();
            tokio::select! {
                result = client.find_fresh_certificate(started_at) => break result?,
                () = client.0.connector.wait_until_outdated() => {}
            }
        };
        let height = read.certificate.get_height();
        self.0
            .minimum_read_height
            .record_fresh_height(height)
            .await?;
        Ok(read)
    }

    async fn find_fresh_certificate(&self, started_at: Instant) -> Result<Read<()>> {
        let (connector, cluster) = (&self.0.connector, self.0.connector.get_cluster());
        let start_call = |node, delay, minimum_height| async move {
            sleep(delay).await;
            (node, self.fetch_report(node, minimum_height).await)
        };
        let mut calls: FuturesUnordered<_> = (cluster.get_all_nodes().iter())
            .map(|node| start_call(node, Duration::ZERO, None))
            .collect();
        let mut signed_heights = BTreeMap::new();
        let mut certificates: BTreeMap<NodeIndex, WireCertificate> = BTreeMap::new();
        let mut failures = FailureTally::new(connector.get_trusted_count());
        let mut fresh_height = None;

        let timeout = self
            .0
            .quorum_pool
            .wait_for_quorum_timeout(started_at, FRESH_READ_TIMEOUT);
        let mut timeout = std::pin::pin!(timeout);
        while let Some((node, result)) = calls.by_ref().take_until(&mut timeout).next().await {
            match result {
                Ok(report) => {
                    // Only a quorum of one epoch's members intersects that epoch's signers.
                    match (report.signed_height)
                        .filter(|height| height.epoch == cluster.get_epoch())
                    {
                        Some(height) => _ = signed_heights.entry(node).or_insert(height),
                        None => failures.add_failure(node, build_abstention(cluster.get_epoch())),
                    }
                    if connector.get_nodes().contains(node) {
                        certificates.insert(node, report.certificate);
                    }
                }
                Err(failure) if connector.get_nodes().contains(node) => {
                    failures.add_failure(node, failure);
                    failures.find_permanent_error().map_or(Ok(()), Err)?;
                }
                Err(_) => {}
            }
            let mut heights: Vec<_> = signed_heights.values().copied().collect();
            heights.sort_unstable();
            fresh_height = heights.get(cluster.get_quorum() - 1).copied();
            let candidates: Vec<_> = certificates
                .extract_if(.., |_, wire| {
                    fresh_height.is_some_and(|height| wire.header.height >= height)
                })
                .collect();
            for (node, wire) in candidates {
                match connector
                    .certificates
                    .verify_certificate(wire, cluster)
                    .await
                {
                    Ok(certificate) => {
                        return Ok(Read {
                            value: (),
                            certificate,
                            node,
                        });
                    }
                    Err(failure) => failures.add_failure(node, failure),
                }
            }
            calls.push(start_call(node, POLL_INTERVAL, fresh_height));
        }

        Err(match (fresh_height, failures.build_error()) {
            (_, error @ (Error::Overloaded(_) | Error::VerificationFailed(_))) => error,
            (Some(height), _) => Error::Unavailable(format!(
                "a fresh read needs a certificate at height {height}, and none came within {:.0?}",
                started_at.elapsed()
            )),
            (None, error) => Error::Unavailable(format!(
                "a fresh read reached {} voting nodes, fewer than the quorum of {} ({error})",
                signed_heights.len(),
                cluster.get_quorum()
            )),
        })
    }

    async fn fetch_report(
        &self,
        node: NodeIndex,
        minimum_height: Option<Height>,
    ) -> Result<HeightReport, NodeFailure> {
        let call = |channel| request_certificate(channel, minimum_height);
        let response = match self.0.quorum_pool.call_node(node, call).await {
            Ok(response) => response,
            Err(failure) => {
                // Removed nodes serve no views, but they hold the next cluster file.
                self.poll_epochs(Instant::now() + POLL_INTERVAL * 4).await;
                return Err(failure);
            }
        };
        let certificate: WireCertificate =
            borsh::from_slice(&response.certificate).map_err(NodeFailure::from_invalid_response)?;
        self.resolve_cluster(node, &certificate.header).await?;
        Ok(HeightReport {
            signed_height: response.signed_height.map(Into::into),
            certificate,
        })
    }
}

fn build_abstention(epoch: u64) -> NodeFailure {
    let message =
        format!("no signed_height in epoch {epoch}: it is fenced, lost, sealed or not upgraded");
    NodeFailure::new(FailureKind::Unavailable, message)
}
