//! Real node processes that are set up as `docs/deployment.md` describes, without a testnet.

mod epochs;
mod fixture;
mod lost_disk;
mod setup;
