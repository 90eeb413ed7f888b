//! Byzantine generalized lattice agreement as a synchronous state machine: events in, actions out.
//!
//! The crate has no sockets, disk, clock or threads. A driver feeds a [`Replica`] with [`Event`]s and
//! executes its [`Action`]s. `docs/protocol.md` is the specification.
//!
//! | Component | Owns |
//! | --- | --- |
//! | `safety` | Every condition of a vote: the acceptor, the fence and the seal |
//! | `mempool` | Admission, batches and their verification, and the detection of censorship |
//! | `dissemination` | Proposals, aggregation, certificates and links |
//! | `pacemaker` | Timeouts, complaints, terms and the proposer's region |
//!
//! A fault in any component but `safety` can only delay progress. `replica` routes between them.

pub mod catch_up;
mod context;
mod dissemination;
mod hold_timer;
mod interface;
mod mempool;
pub mod message;
mod misbehavior;
mod outbox;
mod pacemaker;
mod recent_ids;
mod replica;
mod safety;
#[cfg(test)]
mod test_requests;
pub mod tuning;

pub use interface::{
    Action, Counters, Event, MAX_MESSAGE_BYTES, Now, PeerStatus, Priority, Refusal, ReplicaConfig,
    Role, StateMachine, Status,
};
pub use mempool::{Admission, AdmissionPermit, Load, VerificationJob, VerificationOutput};
pub use replica::Replica;
pub use safety::durable::{
    Checkpoint, Decided, Deficits, DurableState, EpochChange, LogRecord, LoggedChange,
    RateLimitState,
};
pub use safety::recovery::{Recovery, RecoveryError};

/// A map from request or batch ids with a deterministic order. Ids are SHA-256 hashes, so a fast
/// hasher with a random seed is enough.
type IdMap<V> = indexmap::IndexMap<curlew_types::Hash, V, foldhash::fast::RandomState>;
