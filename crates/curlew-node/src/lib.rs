//! The voting node: drives the protocol with QUIC, disk and timers, and serves the API.

mod api;
mod clock;
mod collection_slot;
mod config;
mod driver;
mod epoch;
mod epoch_link;
mod epoch_poller;
mod error;
pub mod handover;
mod hooks;
mod http;
mod inbox;
mod jobs;
mod membership;
mod memory;
mod mesh;
mod message_class;
mod metrics;
mod node;
mod pending_replies;
mod phases;
mod previous_view;
mod readiness;
mod relay_file;
pub mod sealed_table;
mod shared;
mod signed_height;
mod standby;
mod starting_table;
mod status_log;
pub mod storage;
mod table_usage;
mod threads;
mod unreachable_nodes;
mod voters;
mod write_health;

pub use config::NodeConfig;
pub use error::Error;
pub use hooks::Hooks;
pub use inbox::Inbox;
pub use membership::Membership;
pub use mesh::probe::Probe;
pub use metrics::read_process_usage;
pub use node::{create_genesis_directory, restore_directory, run_node, run_node_with};
pub use phases::{Milestone, MilestoneLog, MilestoneRecord, Subject};
pub use table_usage::TableUsage;
pub use voters::{
    Voters, describe_closed_lanes, get_own_state_name, get_reason_name, get_voter_state_name,
    read_claimed_reason,
};
pub use write_health::WriteHealth;
