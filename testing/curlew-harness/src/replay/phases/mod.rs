//! Where the time goes: collects the nodes' milestones and the machines' counters, and joins them.

mod observer;
mod tables;
mod traces;

pub use self::observer::{HostObservation, observe_host};
pub use self::tables::{PhaseTable, build_phase_tables};
