//! The values that a table holds, and their ranks (`docs/protocol.md` section 2).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Height, Prefix, Route};

/// A node's Ed25519 identity key.
pub type NodeKey = [u8; 32];

/// An announcement of `prefix`, or its withdrawal if `route` is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Update {
    pub prefix: Prefix,
    pub version: u64,
    pub route: Option<Route>,
}

/// The state of one prefix: a tombstone if `route` is `None`. `Ord` compares ranks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub epoch: u64,
    pub version: u64,
    pub operator_id: u32,
    pub route: Option<Route>,
}

/// A node's restart fence record (`docs/protocol.md` section 7). `Ord` compares ranks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BootRecord {
    pub height: Height,
    pub nonce: [u8; 16],
}

/// One key of a table with its value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Route(Prefix, Entry),
    Boot(NodeKey, BootRecord),
}
