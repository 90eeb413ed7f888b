//! Real node processes that are set up as `docs/deployment.md` describes, without a testnet.

mod fixture;
mod setup;
