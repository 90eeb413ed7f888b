//! The reports of edge relays, and the registry that merges them (`docs/delivery.md`). No I/O.

mod registry;
mod report;
mod summary;

pub use registry::{MAX_REGISTRY_BYTES, RelayRegistry, Retention};
pub use report::{
    InvalidReport, MAX_ERROR_BYTES, RelayReport, SILENCE_THRESHOLD_MS, decode_reports,
    encode_reports,
};
pub use summary::{FleetSummary, LAG_THRESHOLD_MS};
