//! The messages of catch-up. A server keeps no state between the requests of a reader.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curlew_table::ChunkQuery;
use curlew_types::{Hash, Height, NodeIndex, WireCertificate, encode_borsh};

/// The time that a server has to deliver an answer, at a `timeout_exponent` of 0.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Timeouts double at most this many times.
const MAX_TIMEOUT_EXPONENT: u8 = 3;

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
    /// Multiplies all timeouts by a power of two, so that an answer can cross a slow link.
    pub timeout_exponent: u8,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The changes from the decided table at `since` to a later view, as many as fit one message.
    Delta { since: Height },
    /// Like `Delta`, for a reader that cannot verify the answer before its transfer ends.
    SideDelta { since: Height },
    /// A partition of the key space.
    Plan { min_height: Height },
    Chunk {
        min_height: Height,
        query: ChunkQuery,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The answer is large or relayed, and follows within the request's timeout.
    Pending,
    Answer(Box<Answer>),
    Refused(Refusal),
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
    /// The server's queue is full, or its relay has no node to ask.
    Unavailable,
    /// The node that the relay asked did not answer.
    TimedOut,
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

impl Request {
    pub(super) fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (1 << self.timeout_exponent.min(MAX_TIMEOUT_EXPONENT))
    }

    pub(super) fn get_timeout(&self) -> Duration {
        self.scale_timeout(ANSWER_TIMEOUT)
    }
}

impl Query {
    /// The lowest height that the certificate of an answer may have.
    pub(super) fn get_min_height(&self) -> Height {
        match *self {
            Self::Delta { since } | Self::SideDelta { since } => get_next_height(since),
            Self::Plan { min_height } | Self::Chunk { min_height, .. } => min_height,
        }
    }

    pub(super) fn compute_hash(&self) -> Hash {
        Hash::compute(&encode_borsh(self))
    }
}
