//! Real node processes that are set up as `docs/deployment.md` describes, without a testnet.

mod backup;
mod changes;
#[path = "../common/mod.rs"]
mod common;
mod connections;
mod epochs;
mod fixture;
mod forced_changes;
mod history;
mod load;
mod missed_epochs;
mod monitoring;
mod origins;
mod recovery;
mod review;
mod setup;
mod signing;
mod steps;
mod tokens;
mod upgrade;
