//! The records of the write-ahead log, and the state that replaying them restores.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Delta, Table};
pub use curlew_types::Decided;
use curlew_types::{
    Adoption, Cluster, Evidence, Hash, Height, OperatorId, Request, RequestId, TermCertificate,
    View, WireCertificate, WireRequest, WireTermCertificate,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// All state except the table and the rate limits. Replay starts at a checkpoint.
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
    /// The node entered the epoch of `cluster_hash`. Of its state, only the table and the rate limits remain.
    Epoch {
        cluster_hash: Hash,
        change: EpochChange,
        is_lost: bool,
    },
    /// The decided table joined with this delta is the epoch's starting table.
    StartingTable(
        #[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")] Arc<Delta>,
    ),
    /// Replaces the previous record of this kind. A checkpoint is followed by one if it is not empty.
    RateLimits(RateLimitState),
}

/// The operators that are more than a second over their rate limit, and by how many updates.
pub type NegativeBalances = BTreeMap<OperatorId, u32>;

/// The negative balances at the wall-clock time `unix_us`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RateLimitState {
    pub unix_us: u64,
    pub negative_balances: NegativeBalances,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LoggedChange {
    /// Requests that an earlier record holds are named in `pending_ids` and not written again.
    Requests {
        pending_ids: Vec<RequestId>,
        requests: Vec<WireRequest>,
    },
    Delta(#[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")] Arc<Delta>),
    /// The encoded deltas of a [`curlew_types::CompressedChange`].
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
    /// Like `Join`, for a collection that also removes origins.
    JoinAndCollect {
        #[borsh(serialize_with = "write_delta", deserialize_with = "read_delta")]
        delta: Arc<Delta>,
        collection: curlew_table::Collection,
    },
}

impl EpochChange {
    pub fn apply(&self, table: &Table) -> Table {
        match self {
            Self::Join {
                delta,
                minimum_request_epoch,
            } => {
                let table = table.join_delta(delta);
                minimum_request_epoch.map_or(table.clone(), |epoch| table.remove_tombstones(epoch))
            }
            Self::Discard => Table::default(),
            Self::JoinAndCollect { delta, collection } => {
                table.join_delta(delta).collect_records(collection)
            }
        }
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
    pub rate_limits: RateLimitState,
    /// The last view of an earlier epoch, if `decided` has none and a restart has ended its publication.
    pub previous_view: Option<View>,
    /// The changes that led to `decided` shortly before the restart, for peers that lack them.
    pub recent_adoption: Option<Adoption>,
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
            rate_limits: RateLimitState::default(),
            previous_view: None,
            recent_adoption: None,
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
