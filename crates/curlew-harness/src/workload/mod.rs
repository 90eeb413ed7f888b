//! The files of a workload directory, described in `docs/replay.md`.

mod generate;
mod read;
mod rewrite;

pub use generate::{GenerateOptions, generate_workload};
pub use read::{RouteChange, TraceRequest, read_table, read_trace};

pub const TABLE_FILE: &str = "table.csv";
pub const TRACE_FILE: &str = "trace.csv";
pub const FAULTS_FILE: &str = "faults.json";
/// Operators are numbered from 0, each with its own key.
pub const OPERATOR_COUNT: u32 = 1000;
const REGION_COUNT: usize = 8;
