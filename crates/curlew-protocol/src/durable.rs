//! The records of the write-ahead log, and the state that replaying them restores.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Delta, Table};
use curlew_types::{
    Cluster, CompressedChange, Evidence, Hash, Height, Request, RequestId, TermCertificate, View,
    WireCertificate, WireRequest, WireTermCertificate, verify_certificate, verify_requests,
    verify_term_certificate,
};
use indexmap::IndexMap;

/// Recovery joins this many table records at once, since a large join hashes less per record.
const RECOVERY_JOIN_RECORD_COUNT: usize = 500_000;
/// A request without its updates takes about the memory of this many records.
const REQUEST_OVERHEAD_RECORD_COUNT: usize = 4;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// All state except the table. Replay starts at a checkpoint.
    Checkpoint(Checkpoint),
    /// The node signed a header at `height`, which added `requests` to `pending`.
    Vote {
        height: Height,
        requests: Vec<WireRequest>,
    },
    /// The decided table joined with `change` is the table of `certificate`.
    Adoption {
        certificate: WireCertificate,
        change: LoggedChange,
    },
    Term(WireTermCertificate),
    /// The disk was found to be old (`true`), or the node has passed the fence since (`false`).
    Lost(bool),
    Evidence(Box<Evidence>),
    /// The node casts no more votes in this epoch.
    Seal,
    /// The node entered the epoch of `cluster_hash`. Of its state, only the table remains.
    Epoch {
        cluster_hash: Hash,
        change: EpochChange,
        is_lost: bool,
    },
    /// The decided table joined with this delta is the epoch's starting table.
    StartingTable(
        #[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")] Arc<Delta>,
    ),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LoggedChange {
    /// Requests that an earlier record holds are named in `pending_ids` and not written again.
    Requests {
        pending_ids: Vec<RequestId>,
        requests: Vec<WireRequest>,
    },
    Delta(#[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")] Arc<Delta>),
    /// The encoded deltas of a [`CompressedChange`].
    Compressed(Arc<Vec<Vec<u8>>>),
}

/// What happens to the decided table at the start of an epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum EpochChange {
    /// Join `delta`, then remove the tombstones below a raised `minimum_request_epoch`.
    Join {
        #[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")]
        delta: Arc<Delta>,
        minimum_request_epoch: Option<u64>,
    },
    /// The table may hold routes whose tombstones have been collected.
    Discard,
}

impl EpochChange {
    pub fn apply(&self, table: &Table) -> Table {
        let Self::Join {
            delta,
            minimum_request_epoch,
        } = self
        else {
            return Table::default();
        };
        let table = table.join_delta(delta);
        minimum_request_epoch.map_or(table.clone(), |epoch| table.remove_tombstones(epoch))
    }
}

fn write_delta<W: io::Write>(delta: &Arc<Delta>, writer: &mut W) -> io::Result<()> {
    delta.encode().serialize(writer)
}

fn read_delta<R: io::Read>(reader: &mut R) -> io::Result<Arc<Delta>> {
    let bytes = Vec::<u8>::deserialize_reader(reader)?;
    Delta::decode(&bytes, u32::MAX as usize)
        .map(Arc::new)
        .map_err(io::Error::other)
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub cluster_hash: Hash,
    pub certificate: Option<WireCertificate>,
    pub pending: Vec<WireRequest>,
    pub signed_height: Height,
    pub term_certificate: Option<WireTermCertificate>,
    pub is_lost: bool,
    pub is_sealed: bool,
    pub evidence: Vec<Evidence>,
}

/// What a node keeps across a restart.
#[derive(Clone, Debug)]
pub struct DurableState {
    pub cluster_hash: Hash,
    pub decided: Decided,
    pub pending: Vec<Request>,
    pub signed_height: Height,
    pub term_certificate: Option<TermCertificate>,
    pub is_lost: bool,
    pub is_sealed: bool,
    pub evidence: Vec<Evidence>,
}

/// The newest decided table that a node holds.
#[derive(Clone, Debug)]
pub enum Decided {
    /// The table at height `(epoch, 0, 0)`, which has no certificate. In epoch 0 it is any part
    /// of the starting table, held by a node that cannot vote yet.
    Starting {
        epoch: u64,
        table: Table,
    },
    Certified(View),
}

impl Decided {
    fn new_starting(cluster: &Cluster, table: Table) -> Self {
        let is_complete = table.get_root() == cluster.get_file().starting_root;
        let epoch = if is_complete { cluster.get_epoch() } else { 0 };
        Self::Starting { epoch, table }
    }

    pub fn get_height(&self) -> Height {
        match self {
            Self::Starting { epoch, .. } => Height {
                epoch: *epoch,
                term: 0,
                sequence: 0,
            },
            Self::Certified(view) => view.get_height(),
        }
    }

    pub fn get_table(&self) -> &Table {
        match self {
            Self::Starting { table, .. } => table,
            Self::Certified(view) => view.get_table(),
        }
    }

    pub fn get_view(&self) -> Option<&View> {
        match self {
            Self::Starting { .. } => None,
            Self::Certified(view) => Some(view),
        }
    }

    pub(crate) fn get_wire_certificate(&self) -> Option<WireCertificate> {
        self.get_view().map(|view| view.get_certificate().to_wire())
    }
}

impl DurableState {
    /// Returns the state that cluster creation writes.
    pub fn new_genesis(cluster: &Cluster) -> Self {
        Self::new_epoch(cluster, Table::default(), false)
    }

    /// Returns the state at the start of an epoch. The starting table dominates `table`.
    pub fn new_epoch(cluster: &Cluster, table: Table, is_lost: bool) -> Self {
        Self {
            cluster_hash: cluster.get_hash(),
            decided: Decided::new_starting(cluster, table),
            pending: Vec::new(),
            signed_height: Height::default(),
            term_certificate: None,
            is_lost,
            is_sealed: false,
            evidence: Vec::new(),
        }
    }

    /// Returns the state of a node whose disk is empty or corrupt.
    pub fn new_lost(cluster: &Cluster) -> Self {
        Self::new_epoch(cluster, Table::default(), true)
    }

    pub fn to_checkpoint(&self) -> LogRecord {
        LogRecord::Checkpoint(Checkpoint {
            cluster_hash: self.cluster_hash,
            certificate: self.decided.get_wire_certificate(),
            pending: self.pending.iter().map(Request::to_wire).collect(),
            signed_height: self.signed_height,
            term_certificate: self.term_certificate.as_ref().map(TermCertificate::to_wire),
            is_lost: self.is_lost,
            is_sealed: self.is_sealed,
            evidence: self.evidence.clone(),
        })
    }
}

/// The log and the snapshot do not describe a state that this node had in this cluster.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("the log does not start with a checkpoint")]
    MissingCheckpoint,
    #[error("the log's cluster_hash is {actual}, expected {expected} from the cluster file")]
    OtherCluster { actual: Hash, expected: Hash },
    #[error("the adoption at height {height} names request_id {request_id}, which is not pending")]
    MissingRequest {
        height: Height,
        request_id: RequestId,
    },
    #[error(transparent)]
    Decoding(#[from] curlew_table::Error),
    #[error(transparent)]
    Verification(#[from] curlew_types::Error),
}

/// Replays a log on top of a snapshot. The snapshot may mix any decided tables from the first
/// checkpoint's to the last adoption's, since join is idempotent.
pub struct Recovery {
    cluster: Arc<Cluster>,
    table: Table,
    unjoined_requests: Vec<WireRequest>,
    unjoined_record_count: usize,
    pending: IndexMap<RequestId, WireRequest>,
    state: Option<Checkpoint>,
}

impl Recovery {
    pub fn new(cluster: Arc<Cluster>, snapshot: Table) -> Self {
        Self {
            cluster,
            table: snapshot,
            unjoined_requests: Vec::new(),
            unjoined_record_count: 0,
            pending: IndexMap::new(),
            state: None,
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
                state.certificate = Some(certificate);
                self.apply_change(height, change)?;
                if is_reset {
                    self.pending.clear();
                }
            }
            (LogRecord::Term(certificate), Some(state)) => {
                state.term_certificate = Some(certificate)
            }
            (LogRecord::Lost(is_lost), Some(state)) => state.is_lost = is_lost,
            (LogRecord::Evidence(evidence), Some(state)) => state.evidence.push(*evidence),
            (LogRecord::Seal, Some(state)) => state.is_sealed = true,
            (LogRecord::StartingTable(delta), Some(_)) => {
                self.table = self.table.join_delta(&delta)
            }
            (
                LogRecord::Epoch {
                    cluster_hash,
                    change,
                    is_lost,
                },
                Some(_),
            ) => {
                self.join_requests();
                self.table = change.apply(&self.table);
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

    fn apply_change(&mut self, height: Height, change: LoggedChange) -> Result<(), RecoveryError> {
        match change {
            LoggedChange::Requests {
                pending_ids,
                mut requests,
            } => {
                for request_id in pending_ids {
                    let request = self.pending.swap_remove(&request_id);
                    requests
                        .push(request.ok_or(RecoveryError::MissingRequest { height, request_id })?);
                }
                for request in requests {
                    self.unjoined_record_count +=
                        request.get_update_count() + REQUEST_OVERHEAD_RECORD_COUNT;
                    self.unjoined_requests.push(request);
                }
                if self.unjoined_record_count >= RECOVERY_JOIN_RECORD_COUNT {
                    self.join_requests();
                }
            }
            LoggedChange::Delta(delta) => self.table = self.table.join_delta(&delta),
            LoggedChange::Compressed(parts) => {
                for bytes in parts.iter() {
                    let part = Delta::decode(bytes, CompressedChange::PART_RECORD_COUNT)?;
                    self.table = self.table.join_delta(&part);
                }
            }
        }
        Ok(())
    }

    fn join_requests(&mut self) {
        let requests = std::mem::take(&mut self.unjoined_requests);
        self.table
            .extend(requests.iter().flat_map(WireRequest::iter_records));
        self.unjoined_record_count = 0;
    }

    /// Verifies the replayed state: the table's root, and every signature. The state may be of
    /// an earlier epoch than the cluster's.
    pub fn finish(mut self) -> Result<DurableState, RecoveryError> {
        self.join_requests();
        let state = self.state.ok_or(RecoveryError::MissingCheckpoint)?;
        let cluster = self.cluster.select_epoch(state.cluster_hash);
        let (actual, expected) = (state.cluster_hash, cluster.get_hash());
        if actual != expected {
            return Err(RecoveryError::OtherCluster { actual, expected });
        }
        let table = self.table;
        let pending = self
            .pending
            .into_values()
            .filter(|request| !request.is_dominated_by(&table))
            .collect();
        let decided = match state.certificate {
            Some(wire) => Decided::Certified(View::new(verify_certificate(wire, cluster)?, table)?),
            None => Decided::new_starting(cluster, table),
        };
        Ok(DurableState {
            cluster_hash: state.cluster_hash,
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
        })
    }
}
