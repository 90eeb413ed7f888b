//! Messages between nodes. Nothing in a decoded message has been verified.

mod envelope;
mod lane;

use std::collections::BTreeMap;

use crate::NonVotingReason;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use curlew_safety::{BatchBody, BatchId};
use curlew_types::{
    Evidence, Height, NodeIndex, NodeSet, PartialCertificate, SignedProposal, TermVote, Vote,
    WireCertificate, WireRequest, WireTermCertificate, encode_borsh,
};

pub use self::envelope::Envelope;
pub use self::lane::{LaneFetch, LaneHeader, LaneRange, LaneReport, MAX_LANE_LENGTH};
use crate::NegativeBalances;
use crate::Role;

/// Upper bound on the ids or gaps in one message.
pub const MAX_LIST_LENGTH: usize = 1024;
/// Upper bound on the batches that one proposal names.
pub const MAX_PROPOSAL_BYTES: usize = 12 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Heartbeat(Box<Heartbeat>),
    /// An ingress's small requests for the proposer, which may drop them.
    Forward(BatchBody),
    /// Boot requests for the proposer, or a node's own late one for all nodes.
    BootRequests(Vec<WireRequest>),
    /// `is_for_region` asks the receiver to pass the batch on to its region.
    LaneBatch {
        header: LaneHeader,
        body: BatchBody,
        is_for_region: bool,
    },
    /// The sender holds these batches and misses the receiver's report or proposal, or it knows a higher base.
    LaneHeaders(Vec<LaneHeader>),
    LaneReport(LaneReport),
    /// The owner also makes the sender a forwarder.
    LaneFetch(LaneFetch),
    /// Two batches at one position, which close their lane for the epoch.
    LaneFork(Box<[LaneHeader; 2]>),
    /// Bodies ahead of their proposal, or the answer to a fetch.
    Batches(Vec<BatchBody>),
    Proposal(Box<Proposal>),
    /// The sender follows `range`. Its owner says so when it has sent nothing else for a while, and other
    /// nodes tell the owner of the range that they have left.
    KeepAlive {
        term: u64,
        range: u32,
    },
    Fetch(Fetch),
    /// `is_awaited` asks the aggregator for the certificate at once: a request waits at the sender.
    Vote {
        vote: Vote,
        is_awaited: bool,
    },
    Nack(Box<Nack>),
    /// The votes of the sender's region. It answers for their signatures only if `is_verified`.
    Partial {
        partial: PartialCertificate,
        is_verified: bool,
    },
    Certificate(WireCertificate),
    /// The sender considers the proposer of `term` failed. Its newest certificate is at `height`.
    Complaint {
        term: u64,
        height: Height,
    },
    TermVote(TermVote),
    TermCertificate(WireTermCertificate),
    Evidence(Box<Evidence>),
    CatchUp(Box<crate::catch_up::Message>),
    Envelope(Envelope),
    /// A heartbeat's probe, from a node that needs a report across a cut link for its cold start.
    Probe(u64),
    /// The answer to [`Self::Probe`], with the newest certificate that the sender has verified.
    Echo {
        probe: u64,
        certificate: Option<WireCertificate>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Its `batch_hash` covers `batch_ids`.
    pub signed: SignedProposal,
    pub batch_ids: Vec<BatchId>,
    /// At most one body, which was not sent ahead.
    pub batches: Vec<BatchBody>,
    pub term_certificate: WireTermCertificate,
    /// The certificate of the sender's decided view.
    pub certificate: Option<WireCertificate>,
    /// The proposer asks the receiver to pass the message on to its region.
    pub is_for_region: bool,
}

/// Asks for what the sender's chain lacks.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    /// The proposals above each first height and up to the second, with their batches.
    pub gaps: Vec<(Height, Height)>,
    pub batch_ids: Vec<BatchId>,
}

/// Says what a proposed table lacks of the sender's accepted one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Nack {
    /// The certificate of the sender's decided view.
    pub certificate: Option<WireCertificate>,
    /// A sample of the missing pending batches.
    pub batch_ids: Vec<BatchId>,
    /// Their bodies, if the sender is an aggregator. That usually spares the proposer a fetch.
    pub batches: Vec<BatchBody>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub link: LinkReport,
    /// Height of the view that the sender holds.
    pub height: Height,
    /// The newest certificate that the sender has verified.
    pub certificate: Option<WireCertificate>,
    pub term_certificate: Option<WireTermCertificate>,
    /// The sender's votes for terms above its current one.
    pub term_votes: Vec<TermVote>,
    pub is_complaining: bool,
    /// A later term whose proposer's region would give a lower commit latency.
    pub preferred_term: Option<u64>,
    /// For placement, monitoring and error messages only.
    pub role: Role,
    pub non_voting_reason: Option<NonVotingReason>,
    /// The sender's disk hangs or it is far behind, so it cannot vote at all, whichever node proposes.
    pub is_blocked: bool,
    /// Empty unless the heartbeat echoes a probe, which dates it.
    pub negative_balances: NegativeBalances,
}

/// The part of a heartbeat that describes the sender's links.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LinkReport {
    /// The sender has recently received a message over this link.
    pub is_acknowledged: bool,
    /// A random value that the receiver returns at once in `echo`.
    pub probe: Option<u64>,
    pub echo: Option<u64>,
    pub peers: NodeSet,
    /// Those of `peers` whose last heartbeat had a reason.
    pub non_voting_peers: BTreeMap<NodeIndex, NonVotingReason>,
    /// The sender's median round trip to each region.
    pub round_trips_ms: Vec<Option<u16>>,
    pub unix_us: u64,
}

/// Transmission priority; a greater value is sent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Bulk,
    Stream,
    Control,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        encode_borsh(self).into()
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }

    pub fn get_priority(&self) -> Priority {
        match self {
            // An aggregator's copy stays behind the bodies that were sent ahead.
            Self::Proposal(proposal) if proposal.is_for_region || !proposal.batches.is_empty() => {
                Priority::Stream
            }
            // Nothing that a quorum lacks may delay a certificate.
            Self::LaneBatch { .. } => Priority::Bulk,
            Self::Forward(_)
            | Self::Batches(_)
            | Self::Nack(_)
            | Self::CatchUp(_)
            | Self::Envelope(_) => Priority::Stream,
            _ => Priority::Control,
        }
    }

    /// Returns whether the message may travel in an [`Envelope`]. The forwarder can delay an
    /// envelope, so messages whose arrival time matters, such as heartbeats, may not.
    pub fn may_bypass(&self) -> bool {
        matches!(
            self,
            Self::Forward(_)
                | Self::BootRequests(_)
                | Self::LaneBatch { .. }
                | Self::LaneHeaders(_)
                | Self::LaneReport(_)
                | Self::LaneFetch(_)
                | Self::LaneFork(_)
                | Self::Batches(_)
                | Self::Proposal(_)
                | Self::KeepAlive { .. }
                | Self::Fetch(_)
                | Self::Vote { .. }
                | Self::Nack(_)
                | Self::Partial { .. }
                | Self::Complaint { .. }
                | Self::TermVote(_)
                | Self::TermCertificate(_)
                | Self::Probe(_)
                | Self::Echo { .. }
        )
    }
}

/// Returns the range of sequences that `height` is in. One node signs all proposals of a range.
pub fn get_range(height: Height) -> u32 {
    (height.sequence >> u32::BITS) as u32
}

/// Returns whether the header at `height` goes from the proposer straight to every node, and each
/// vote straight back. All other proposals and their votes travel through the aggregators alone.
pub fn is_direct_height(height: Height) -> bool {
    height.sequence.is_multiple_of(2)
}
