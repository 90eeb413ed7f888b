//! Decides when and where work runs: retry delays, rate limits, fair queueing and the choice of a peer.
//!
//! Nothing here reads a clock or a random source, so the simulator can run all of it.

mod backoff;
mod fair_queue;
mod peer_selector;
mod token_bucket;

pub use backoff::{Backoff, add_jitter};
pub use fair_queue::FairQueue;
pub use peer_selector::PeerSelector;
pub use token_bucket::TokenBucket;
