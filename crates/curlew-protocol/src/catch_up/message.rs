//! The messages of catch-up. A server keeps no state between the requests of a reader.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curlew_table::ChunkQuery;
use curlew_types::{Hash, Height, NodeIndex, WireCertificate, encode_borsh};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request(Request),
    Reply { id: u64, reply: Reply },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub id: u64,
    pub query: Query,
    /// Whether a server in the sender's region that cannot answer should ask another node.
    pub may_relay: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The changes from the decided table at `since` to a later view, as many as fit one message.
    Delta { since: Height },
    /// Like `Delta`, for a reader that cannot verify the answer before its transfer ends.
    ChangeLog { since: Height },
    /// A partition of the key space.
    Plan { min_height: Height },
    Chunk {
        min_height: Height,
        query: ChunkQuery,
    },
    /// Asks for a `Reply::Padding`, whose delay shows the link's bandwidth.
    Probe,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The request has arrived. Its answer is large or relayed, and follows.
    Pending,
    Answer(Box<Answer>),
    Refused(Refusal),
    Padding(Bytes),
    /// A large delta with a payload of this many bytes is crossing the wide area, and follows.
    Size(u32),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// The view that a delta leads to, or that a plan or chunk is from.
    pub certificate: WireCertificate,
    /// Decoded on a background thread, according to the query.
    pub payload: Bytes,
    /// The node from which the sender got this answer, without verifying it.
    pub relayed_from: Option<NodeIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// The server's view is below the query's minimum height.
    Behind,
    /// The server's view is high enough, but it has no delta from the query's height.
    NotRetained,
    /// The server's queue is full, the sender's quota is exhausted, or the regional cache got no answer.
    Unavailable,
}

/// The lowest height above `height`.
pub(super) fn get_next_height(height: Height) -> Height {
    let (sequence, has_carry) = height.sequence.overflowing_add(1);
    Height {
        term: height.term.saturating_add(has_carry.into()),
        sequence,
        ..height
    }
}

impl Query {
    /// The lowest height that the certificate of an answer may have.
    pub(super) fn get_min_height(&self) -> Height {
        match *self {
            Self::Delta { since } | Self::ChangeLog { since } => get_next_height(since),
            Self::Plan { min_height } | Self::Chunk { min_height, .. } => min_height,
            Self::Probe => Height::default(),
        }
    }

    pub(super) fn is_delta(&self) -> bool {
        matches!(self, Self::Delta { .. } | Self::ChangeLog { .. })
    }

    pub(super) fn compute_hash(&self) -> Hash {
        Hash::compute(&encode_borsh(self))
    }
}
