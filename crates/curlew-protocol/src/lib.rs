//! Byzantine lattice agreement as synchronous state machines.

pub mod catch_up;
mod token_bucket;
