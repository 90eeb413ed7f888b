//! Verifies each header's certificate once, off the async runtime.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_types::{Certificate, Cluster, Header, WireCertificate, verify_certificate};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::computation::run_computation;
use crate::configuration_history::get_oldest_file;
use crate::failure::{FailureKind, NodeFailure};

/// Most headers that the cache holds: about 5 s of views at a 20 ms tick.
const MAX_CACHED_HEADER_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct CertificateCache {
    /// Newest first.
    entries: Mutex<VecDeque<(Header, Arc<OnceCell<Certificate>>)>>,
}

impl CertificateCache {
    /// Returns a verified certificate for the header of `wire`. Each region aggregates its own, so
    /// the result may have other signers than `wire`, which the caller must then discard.
    pub async fn verify_certificate(
        &self,
        wire: WireCertificate,
        cluster: &Arc<Cluster>,
    ) -> Result<Certificate, NodeFailure> {
        // An honest server that has missed an epoch change sends such a certificate.
        let (epoch, oldest_epoch) = (wire.header.height.epoch, get_oldest_file(cluster).epoch);
        if epoch < oldest_epoch {
            let message = format!("its view is of epoch {epoch}, expected at least {oldest_epoch}");
            return Err(NodeFailure::new(FailureKind::Unavailable, message));
        }
        let cell = self.get_cell(wire.header);
        let verify = || {
            let cluster = Arc::clone(cluster);
            run_computation(move || {
                let cluster = cluster.select_epoch(wire.header.cluster_hash);
                verify_certificate(wire, cluster)
            })
        };
        // Concurrent callers wait for one verification. If it fails, the next verifies its own bytes.
        let result = cell.get_or_try_init(verify).await;
        result.cloned().map_err(NodeFailure::from_invalid_response)
    }

    fn get_cell(&self, header: Header) -> Arc<OnceCell<Certificate>> {
        let mut entries = self.entries.lock();
        if let Some((_, cell)) = entries.iter().find(|(cached, _)| *cached == header) {
            return Arc::clone(cell);
        }
        entries.truncate(MAX_CACHED_HEADER_COUNT - 1);
        entries.push_front((header, Arc::default()));
        Arc::clone(&entries[0].1)
    }
}
