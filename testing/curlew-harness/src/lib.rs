//! Test tools: workload replay, history checker, faulty nodes, benchmarks and fuzz targets.

pub mod benchmark;
pub mod faulty_node;
pub mod fuzz;
pub mod history;
pub mod replay;
pub mod workload;
