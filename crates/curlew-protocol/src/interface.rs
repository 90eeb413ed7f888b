//! What a driver gives to the state machine, and what it gets back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_table::Table;
use curlew_types::{
    Adoption, Cluster, Evidence, Height, NodeIndex, NodeSet, Request, RequestId, SealReply, Signer,
    TABLE_FULL_REMEDY, View,
};

use crate::catch_up::{Job, JobOutput, Progress};
use crate::{
    Load, LogRecord, NonVotingReason, RateLimitState, Role, VerificationJob, VerificationOutput,
};

/// Upper bound on one encoded message between nodes.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// The driver's clocks. Timers use `monotonic` only; `unix_us` labels and checks the age of views.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub monotonic: Duration,
    pub unix_us: u64,
}

/// The identity of one node in one epoch.
#[derive(Clone)]
pub struct ReplicaConfig {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    pub signer: Arc<dyn Signer>,
    /// Must be unpredictable and differ at every start: the fence's nonces come from it.
    pub seed: [u8; 32],
}

/// A node's protocol logic, as its driver sees it.
pub trait StateMachine: Send {
    /// Processes `event`. The driver executes the returned actions in order.
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action>;
    /// Returns the monotonic time at which [`Event::Timer`] is due. It may be in the past.
    fn get_deadline(&self) -> Duration;
    fn get_status(&self) -> Status;
    /// Returns the undecided requests that the node has voted for.
    fn list_pending_requests(&self) -> Vec<Request>;
}

#[derive(Debug)]
pub enum Event {
    Timer,
    Connected(NodeIndex),
    Disconnected(NodeIndex),
    /// From now on, exactly these peers' links lack the bandwidth for the queued messages of each priority.
    Congested {
        stream: NodeSet,
        bulk: NodeSet,
    },
    /// `bytes` arrived from the authenticated peer `from`.
    Message {
        from: NodeIndex,
        bytes: Bytes,
    },
    /// Clients' requests. One [`Action::Reply`] answers all concurrent submissions of an id.
    Submit(Vec<Request>),
    /// The first `record_count` records of [`Action::Persist`] since the start are on stable storage.
    Synced {
        record_count: u64,
    },
    /// Asks for a [`LogRecord::Checkpoint`], which follows once the node has published a view.
    CheckpointRequested,
    /// Subscribers wait, so the next certificate is verified without delay.
    ViewRequested,
    JobFinished(JobOutput),
    Verified(VerificationOutput),
    /// The process is about to exit. The node hands over its roles, and goes on working meanwhile.
    Stop,
    /// A verified seal of this epoch. A voting node answers it with [`Action::AnswerSeal`], once the
    /// proposals in flight are certified or 4 Δ have passed.
    Seal,
    /// The epoch's starting table, for a node that entered the epoch without it. A table with
    /// another root than the cluster file's is ignored.
    StartingTable(Table),
}

#[derive(Debug)]
pub enum Action {
    /// Best effort and unordered. The driver drops the message for a peer that is not connected.
    Send {
        to: NodeSet,
        priority: Priority,
        bytes: Bytes,
    },
    /// Append to the log, fsync, then report [`Event::Synced`].
    Persist(LogRecord),
    /// The adoption is durable: serve reads from its view.
    Publish(Adoption),
    /// The disk has turned out to be old: serve no reads until the next [`Action::Publish`].
    Unpublish,
    /// On success, the view dominates the request.
    Reply {
        request_ids: Vec<RequestId>,
        result: Result<View, Refusal>,
    },
    /// Call [`Job::run`] in the background, then report [`Event::JobFinished`].
    RunJob(Job),
    /// Call [`VerificationJob::run`] on another thread at full priority, then report [`Event::Verified`].
    Verify(VerificationJob),
    /// The node has durably stopped voting in this epoch.
    AnswerSeal(Box<SealReply>),
    /// The same, but the disk may lack votes, so this reply never counts toward a quorum.
    AnswerSealBeforeFence(Box<SealReply>),
    /// This node expects large messages from the peer: give it the full receive window for a while.
    GrantWindow(NodeIndex),
    /// Close the connection to `peer` and refuse it for `duration`.
    Disconnect {
        peer: NodeIndex,
        duration: Duration,
        reason: String,
    },
}

/// Transmission priority; a greater value is sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Bulk,
    Stream,
    Control,
}

/// Why a request has no receipt. It may still be decided if its bytes have left this node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Overloaded(String),
    #[error(
        "the request would raise the table's entry_count to {entry_count}, above max_entry_count {max_entry_count}; {TABLE_FULL_REMEDY}"
    )]
    TableFull {
        entry_count: u64,
        max_entry_count: u64,
    },
}

#[derive(Clone, Debug)]
pub struct Status {
    pub role: Role,
    /// Whether the node has stopped voting in this epoch.
    pub is_sealed: bool,
    /// `None` if the node can vote in time.
    pub non_voting_reason: Option<NonVotingReason>,
    /// Height of the decided table.
    pub height: Height,
    /// The decided table.
    pub table: Table,
    /// The decided view; `None` before the epoch's first certificate.
    pub view: Option<View>,
    /// [`crate::DurableState::previous_view`], until any view is published.
    pub previous_view: Option<View>,
    pub signed_height: Height,
    pub term: u64,
    pub proposer: Option<NodeIndex>,
    /// The node that takes over if the proposer falls silent.
    pub standby: Option<NodeIndex>,
    /// Why this node currently complains about the proposer.
    pub complaint: Option<&'static str>,
    /// Peers whose direct link is up.
    pub peers: Vec<PeerStatus>,
    /// The other reachable nodes, each in the state that most of its own peers report.
    pub indirect_peers: Vec<PeerStatus>,
    /// Nodes with a direct or relayed path, this node included. Relayed paths do not count while
    /// no certificate forms and too few nodes have such paths for an election.
    pub reachable: NodeSet,
    /// This node's wall clock minus the median of its peers' clocks.
    pub clock_offset_ms: i64,
    /// The part of the newest proposal's age at its arrival that no delay on its path explains.
    pub timestamp_lag: Duration,
    pub catch_up: Option<Progress>,
    pub pending_request_count: usize,
    pub forwarded_request_count: usize,
    /// A request has recently timed out at this node, and none has been decided here since.
    pub has_timed_out_request: bool,
    pub load: Load,
    pub evidence: Vec<Evidence>,
    pub rate_limits: RateLimitState,
    pub counters: Counters,
}

/// What a process has measured in the epoch that it leaves. Only progress depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct PreviousEpoch {
    /// Of the last decided view, or 0.
    pub term: u64,
}

impl From<&Status> for PreviousEpoch {
    fn from(status: &Status) -> Self {
        Self {
            term: status.height.term,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    pub node: NodeIndex,
    pub round_trip: Option<Duration>,
    /// The peer's claim in its last heartbeat.
    pub non_voting_reason: Option<NonVotingReason>,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub proposal_count: u64,
    pub vote_count: u64,
    pub nack_count: u64,
    pub adoption_count: u64,
    pub term_change_count: u64,
    /// Changes of the proposer within a term.
    pub takeover_count: u64,
    /// Requests that have entered this node's lane.
    pub announced_request_count: u64,
    pub bypassed_message_count: u64,
    /// Bytes of catch-up messages sent to other regions.
    pub wide_area_catch_up_bytes: u64,
    pub disconnect_count: u64,
    /// Verifications of certificates and partial certificates.
    pub bls_verification_count: u64,
}
