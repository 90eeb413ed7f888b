//! Byzantine generalized lattice agreement as a synchronous state machine: events in, actions out.
//!
//! The crate has no sockets, disk, clock or threads. A driver feeds a [`Replica`] with [`Event`]s and
//! executes its [`Action`]s. `docs/protocol.md` is the specification.
//!
//! | Component | Owns |
//! | --- | --- |
//! | `mempool` | Admission, forwarding, lanes, and the verification of batches |
//! | `dissemination` | Proposals, aggregation and certificates |
//! | `links` | The peers' states and round trips, and paths around cut links |
//! | `pacemaker` | Timeouts, complaints, terms and the proposer's region |
//!
//! `replica` routes between them and [`curlew_safety`], which holds every condition of a vote. A fault
//! in this crate can only delay progress.

pub mod catch_up;
mod context;
mod x;
mod dissemination;
mod hold_timer;
mod interface;
mod links;
mod mempool;
pub mod message;
mod misbehavior;
mod outbox;
mod pacemaker;
mod recent_ids;
mod replica;
#[cfg(test)]
mod test_requests;
pub mod tuning;
mod voting_ability;

use curlew_safety::IdMap;
pub use curlew_safety::{
    Checkpoint, Decided, DurableState, EpochChange, LogRecord, LoggedChange, NegativeBalances,
    RateLimitState, Recovery, RecoveryError, Role,
};
pub use interface::{
    Action, Counters, Event, MAX_MESSAGE_BYTES, Now, PeerStatus, PreviousEpoch, Priority, Refusal,
    ReplicaConfig, StateMachine, Status,
};
pub use mempool::{Admission, AdmissionPermit, Load, VerificationJob, VerificationOutput};
pub use replica::Replica;
pub use voting_ability::NonVotingReason;
