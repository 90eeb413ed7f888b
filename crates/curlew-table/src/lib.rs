//! The routing-table lattice: prefixes, routes, Merkle trie, join, diff and proofs.
//!
//! `docs/table-format.md` specifies the hashed bytes and the proof format.

mod error;
mod hash;
mod height;
mod prefix;
mod record;

pub use error::{Error, Result};
pub use hash::Hash;
pub use height::Height;
pub use prefix::Prefix;
pub use record::{BootRecord, Entry, MAX_NEXT_HOP_COUNT, NodeKey, Record, Route, Update};
