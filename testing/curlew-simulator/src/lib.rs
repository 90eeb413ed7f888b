//! A seeded, deterministic simulator of a whole cluster (`docs/simulator.md`).
//!
//! It runs the production state machine and storage code over a simulated network, clocks and
//! disks, and checks safety after every event. Every `Err` is a violation or a timeout.

pub mod adversary;
mod api;
pub mod byzantine;
mod clients;
mod command;
mod disk;
mod driver;
mod engine;
mod epoch_change;
mod faults;
mod keys;
mod load;
mod network;
mod oracle;
mod process;
mod resources;
mod schedule;
mod sealing;
mod shared_batches;

pub use clients::{build_prefix, build_update};
pub use command::{SimulateArguments, run_simulate};
pub use disk::{SimulatedDisk, build_small_options};
pub use engine::{Config, MachineFactory, Simulator, Statistics};
pub use epoch_change::EpochChange;
pub use faults::{DiskFault, Fault};
pub use keys::{Keys, Operators};
pub use load::{
    Attackers, LoadOptions, LoadReport, Scenario, TableOptions, TermChange, Window, run_load,
    run_table,
};
pub use network::LinkQuality;
pub use resources::{Resources, Usage};
pub use schedule::{SeedOptions, run_seed};

/// Process `i < node_count` is node `i`. Higher indexes are twins, which share a node's keys.
pub type ProcessIndex = curlew_types::NodeIndex;
