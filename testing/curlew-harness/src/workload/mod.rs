//! The files of a workload directory, described in `docs/replay.md`.

mod generate;
mod read;
mod rewrite;
mod spec;

pub use generate::{GenerateOptions, generate_workload};
pub use read::{RouteChange, TraceRequest, read_table, read_trace};
pub use rewrite::RewriteOptions;
pub use spec::{Load, WorkloadSpec};

pub const TABLE_FILE: &str = "table.csv";
pub const TRACE_FILE: &str = "trace.csv";
pub const FAULTS_FILE: &str = "faults.json";
/// Operators are numbered from 0, each with its own key.
pub const OPERATOR_COUNT: u32 = 1000;
/// Rewrites the table in the Bulk load, and sends nothing else there.
pub const BULK_OPERATOR: u32 = OPERATOR_COUNT - 1;
/// In a testnet that has this additional operator, faulty nodes sign withdrawals with its key.
pub const COLLUDING_OPERATOR: u32 = OPERATOR_COUNT;
pub const REGION_COUNT: usize = 8;
/// The busiest region has this many operators in addition to its even share of the others.
const BUSIEST_REGION_OPERATOR_COUNT: u32 = 350;

pub fn get_busiest_region(seed: u64) -> usize {
    (seed % REGION_COUNT as u64) as usize
}

/// Returns the region from which `operator` submits in the workloads of `seed`.
pub fn get_operator_region(operator: u32, seed: u64) -> usize {
    let offset = operator.saturating_sub(BUSIEST_REGION_OPERATOR_COUNT);
    (get_busiest_region(seed) + offset as usize) % REGION_COUNT
}
