//! The routing-table lattice: prefixes, routes, Merkle trie, join, diff and proofs.
//!
//! `docs/table-format.md` specifies the hashed bytes and the proof format.

mod buckets;
mod chunk;
mod collection;
mod compression;
mod delta;
mod delta_stream;
mod diff;
mod encoding;
mod error;
mod hash;
mod height;
mod join;
mod key;
mod loader;
mod lookup;
mod next_hop;
mod node;
mod origins;
mod pool;
mod prefetch;
mod prefix;
mod proof;
mod record;
mod removal;
mod route;
mod streamed_root;
mod sync;
mod table;
mod version;

pub use chunk::{Chunk, ChunkQuery, MAX_CHUNK_BYTES, MAX_CHUNK_RECORD_COUNT, VerifiedChunk};
pub use collection::{Collection, PreparedCollection};
pub use delta::Delta;
pub use error::{Error, Result};
pub use hash::Hash;
pub use height::Height;
pub use key::KeyRange;
pub use loader::TableLoader;
pub use lookup::LookupIndex;
pub use next_hop::{NextHop, check_next_hop};
pub use origins::{Candidate, OriginTable, SelectionInputs};
pub use pool::{release_idle_memory, release_unused_memory};
pub use prefix::{Prefix, iter_covering_prefixes};
pub use proof::{Proof, VerifiedProof};
pub use record::{
    BootRecord, CanonicalAddress, DEFAULT_ORIGIN_ID, Drain, DrainState, DrainTarget, Entry, Lease,
    NodeKey, OriginId, Record, RecordKey, Tick, Update,
};
pub use route::{MAX_NEXT_HOP_COUNT, Route};
pub use sync::{ChunkRequest, RANGE_CHUNK_COUNT, TableSync};
pub use table::{MAX_KEY_RANGE_COUNT, Table};
