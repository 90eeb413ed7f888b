//! Restores a node's durable state from a snapshot and the log.

use std::sync::Arc;

use curlew_table::{Delta, Table, TableLoader};
use curlew_types::{
    Cluster, CompressedChange, Hash, Header, Height, RequestId, View, WireCertificate, WireRequest,
    verify_certificate, verify_requests, verify_term_certificate,
};
use indexmap::IndexMap;

use crate::durable::{Checkpoint, Decided, DurableState, LogRecord, LoggedChange, RateLimitState};
use crate::recent_adoptions::RecentAdoptions;

/// The requests of the log are sorted in runs of this many table records.
const RUN_RECORD_COUNT: usize = 500_000;
/// A request without its updates takes about the memory of this many records.
const REQUEST_OVERHEAD_RECORD_COUNT: usize = 4;

/// The log and the snapshot do not describe a state that this node had in this cluster.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("the log does not start with a checkpoint")]
    MissingCheckpoint,
    #[error("the log's cluster_hash is {actual}, expected {expected} from the cluster file")]
    OtherCluster { actual: Hash, expected: Hash },
    #[error(transparent)]
    Snapshot(curlew_table::Error),
    #[error(transparent)]
    Decoding(#[from] curlew_table::Error),
    #[error(transparent)]
    Verification(#[from] curlew_types::Error),
}

/// Replays a log on top of a snapshot. The snapshot may mix any decided tables from the first
/// checkpoint's to the last adoption's, since join is idempotent.
pub struct Recovery {
    cluster: Arc<Cluster>,
    loader: TableLoader,
    unjoined_requests: Vec<WireRequest>,
    unjoined_record_count: usize,
    pending: IndexMap<RequestId, WireRequest>,
    state: Option<Checkpoint>,
    rate_limits: RateLimitState,
    /// The view before the last `LogRecord::Epoch`, until the next adoption.
    previous_view: Option<(WireCertificate, Table)>,
    recent_adoptions: RecentAdoptions,
}

impl Recovery {
    pub fn new(cluster: Arc<Cluster>, snapshot: TableLoader) -> Self {
        Self {
            cluster,
            loader: snapshot,
            unjoined_requests: Vec::new(),
            unjoined_record_count: 0,
            pending: IndexMap::new(),
            state: None,
            rate_limits: RateLimitState::default(),
            previous_view: None,
            recent_adoptions: RecentAdoptions::default(),
        }
    }

    pub fn apply_record(&mut self, record: LogRecord) -> Result<(), RecoveryError> {
        match (record, &mut self.state) {
            (LogRecord::Checkpoint(mut checkpoint), _) => {
                self.pending = checkpoint
                    .pending
                    .drain(..)
                    .map(|request| (request.get_id(), request))
                    .collect();
                self.state = Some(checkpoint);
            }
            (_, None) => return Err(RecoveryError::MissingCheckpoint),
            (LogRecord::Vote { height, requests }, Some(state)) => {
                state.signed_height = height;
                self.pending.extend(
                    requests
                        .into_iter()
                        .map(|request| (request.get_id(), request)),
                );
            }
            (
                LogRecord::Adoption {
                    certificate,
                    change,
                },
                Some(state),
            ) => {
                let height = certificate.header.height;
                let is_reset = height >= state.signed_height;
                let header = certificate.header;
                let base = (state.certificate.replace(certificate)).map(|last| last.header.height);
                self.previous_view = None;
                self.apply_change(base, &header, change)?;
                if is_reset {
                    self.pending.clear();
                }
            }
            (LogRecord::Term(certificate), Some(state)) => {
                state.term_certificate = Some(certificate)
            }
            (LogRecord::Lost(is_lost), Some(state)) => state.is_lost = is_lost,
            (LogRecord::Evidence(evidence), Some(state)) => state.evidence.push(*evidence),
            (LogRecord::RateLimits(rate_limits), Some(_)) => self.rate_limits = rate_limits,
            (LogRecord::Seal, Some(state)) => state.is_sealed = true,
            (LogRecord::StartingTable(delta), Some(_)) => self.add_delta(delta)?,
            (
                LogRecord::Epoch {
                    cluster_hash,
                    change,
                    is_lost,
                },
                Some(previous),
            ) => {
                let certificate = previous.certificate.take().filter(|_| !previous.is_lost);
                let table = self.load_table()?;
                let next_table = change.apply(table);
                let previous_table = std::mem::replace(table, next_table);
                if let Some(certificate) = certificate {
                    self.previous_view = Some((certificate, previous_table));
                }
                self.recent_adoptions = RecentAdoptions::default();
                let state = DurableState {
                    cluster_hash,
                    is_lost,
                    ..DurableState::new_genesis(&self.cluster)
                };
                self.apply_record(state.to_checkpoint())?;
            }
        }
        Ok(())
    }

    /// `base` is `None` at the first adoption of an epoch.
    fn apply_change(
        &mut self,
        base: Option<Height>,
        header: &Header,
        change: LoggedChange,
    ) -> Result<(), RecoveryError> {
        let records = match change {
            LoggedChange::Requests {
                pending_ids,
                mut requests,
            } => {
                // A request of several batches is named once for each, and joined for the first.
                requests.extend((pending_ids.iter()).filter_map(|id| self.pending.swap_remove(id)));
                for request in &requests {
                    self.unjoined_record_count +=
                        request.get_update_count() + REQUEST_OVERHEAD_RECORD_COUNT;
                    self.unjoined_requests.push(request.clone());
                }
                if self.unjoined_record_count >= RUN_RECORD_COUNT {
                    self.add_requests()?;
                }
                Some((requests, None))
            }
            LoggedChange::Delta(delta) => {
                self.add_delta(delta.clone())?;
                Some((Vec::new(), Some(delta)))
            }
            LoggedChange::Compressed(parts) => {
                for bytes in parts.iter() {
                    let part = Delta::decode(bytes, CompressedChange::PART_RECORD_COUNT)?;
                    self.add_delta(Arc::new(part))?;
                }
                None
            }
        };
        match base.zip(records) {
            Some((base, (requests, delta))) => {
                (self.recent_adoptions).push_adoption(base, header, requests, delta)
            }
            None => self.recent_adoptions = RecentAdoptions::default(),
        }
        Ok(())
    }

    fn add_delta(&mut self, delta: Arc<Delta>) -> Result<(), RecoveryError> {
        (self.loader.add_delta(delta)).map_err(RecoveryError::Snapshot)
    }

    fn add_requests(&mut self) -> Result<(), RecoveryError> {
        let requests = std::mem::take(&mut self.unjoined_requests);
        self.unjoined_record_count = 0;
        let record_count = requests.iter().map(WireRequest::get_update_count).sum();
        let sort_records = move || {
            requests
                .iter()
                .flat_map(WireRequest::iter_records)
                .collect()
        };
        (self.loader.add_unsorted(record_count, sort_records)).map_err(RecoveryError::Snapshot)
    }

    fn load_table(&mut self) -> Result<&mut Table, RecoveryError> {
        self.add_requests()?;
        self.loader.load_table().map_err(RecoveryError::Snapshot)
    }

    /// Verifies the replayed state: the table's root, and every signature. The state may be of
    /// an earlier epoch than the cluster's.
    pub fn finish(mut self) -> Result<DurableState, RecoveryError> {
        let table = std::mem::take(self.load_table()?);
        let state = self.state.ok_or(RecoveryError::MissingCheckpoint)?;
        let cluster = self.cluster.select_epoch(state.cluster_hash);
        let (actual, expected) = (state.cluster_hash, cluster.get_hash());
        if actual != expected {
            return Err(RecoveryError::OtherCluster { actual, expected });
        }
        let pending = self
            .pending
            .into_values()
            .filter(|request| !request.is_dominated_by(&table))
            .collect();
        let decided = match state.certificate {
            Some(wire) => Decided::Certified(View::new(verify_certificate(wire, cluster)?, table)?),
            None => Decided::new_starting(cluster, table),
        };
        // A snapshot that was written in the next epoch no longer yields that view's table.
        let previous_view = self.previous_view.and_then(|(wire, table)| {
            let cluster = self.cluster.select_epoch(wire.header.cluster_hash);
            View::new(verify_certificate(wire, cluster).ok()?, table).ok()
        });
        Ok(DurableState {
            cluster_hash: state.cluster_hash,
            recent_adoption: (decided.get_view())
                .and_then(|view| self.recent_adoptions.merge_steps(view)),
            decided,
            pending: verify_requests(pending, cluster)?,
            signed_height: state.signed_height,
            term_certificate: state
                .term_certificate
                .map(|wire| verify_term_certificate(wire, cluster))
                .transpose()?,
            is_lost: state.is_lost,
            is_sealed: state.is_sealed,
            evidence: state.evidence,
            rate_limits: self.rate_limits,
            previous_view,
        })
    }
}
