//! Decides when work runs: retry delays, rate limits and fair queueing.
//!
//! Nothing here reads a clock or a random source, so the simulator can run all of it.

mod backoff;
mod fair_queue;
mod token_bucket;

pub use backoff::{Backoff, add_jitter};
pub use fair_queue::FairQueue;
pub use token_bucket::TokenBucket;
