//! Test tools: workload replay, history checker, simulator, model check and Byzantine nodes.

pub mod simulator;
