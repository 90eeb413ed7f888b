//! Test tools: workload replay, history checker, simulator, model check and Byzantine nodes.

pub mod benchmark;
pub mod byzantine;
pub mod fuzz;
pub mod history;
pub mod model;
pub mod replay;
pub mod simulator;
pub mod workload;
