//! Byzantine generalized lattice agreement as a synchronous state machine: events in, actions out.
//!
//! The crate has no sockets, disk, clock or threads. A driver feeds a [`Replica`] with [`Event`]s and
//! executes its [`Action`]s. `docs/protocol.md` is the specification.
//!
//! Safety rests on `acceptor`, `stream`, `outbox`, `fence`, `durable` and `recovery`. The other modules
//! provide progress and speed, and `replica` connects them all.

mod acceptor;
mod aggregation;
pub mod catch_up;
mod certificates;
mod durable;
mod escalation;
mod fence;
mod ingress;
mod interface;
mod links;
pub mod message;
mod outbox;
mod peer_quotas;
mod placement;
mod proposal_store;
mod proposer;
mod recovery;
mod replica;
mod stream;
mod terms;
#[cfg(test)]
mod test_requests;
mod timers;
mod token_bucket;

pub use durable::{Checkpoint, Decided, DurableState, EpochChange, LogRecord, LoggedChange};
pub use interface::{
    Action, Counters, Event, MAX_MESSAGE_BYTES, Now, PeerStatus, Priority, Refusal, ReplicaConfig,
    Role, StateMachine, Status,
};
pub use recovery::{Recovery, RecoveryError};
pub use replica::Replica;

/// Keeps insertion order. Ids are SHA-256 hashes, so a fast hasher with a random seed is enough.
type RequestMap<V> = indexmap::IndexMap<curlew_types::RequestId, V, foldhash::fast::RandomState>;

/// The deadlines that nodes hold each other to.
pub mod timeouts {
    pub use crate::escalation::OVERDUE_TIMEOUT;
    pub use crate::ingress::{ESCALATION_TIMEOUT, REQUEST_TIMEOUT};
    pub use crate::proposer::aggregators::VOTE_ALLOWANCE;
    pub use crate::timers::{PROGRESS_TIMEOUT, SILENCE_TIMEOUT};
}

/// The traffic that a node accepts from one peer without banning it.
pub mod quotas {
    pub use crate::peer_quotas::{get_peer_bytes_per_second, get_peer_messages_per_second};
}
