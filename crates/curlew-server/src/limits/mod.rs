//! Shares a server's resources between its clients, so that none can lock out another.
//! `docs/security.md` explains the rule and lists the limits.

mod budget;
mod descriptors;
mod fair_semaphore;
mod listener;
mod peer;

pub use self::budget::Charge;
pub(crate) use self::budget::{Account, Budget, Overflow};
pub(crate) use self::descriptors::MAX_GRPC_CONNECTION_COUNT;
pub use self::descriptors::{ConnectionLimits, raise_descriptor_limit};
pub(crate) use self::fair_semaphore::FairSemaphore;
pub(crate) use self::listener::Listener;
pub(crate) use self::peer::Peer;
