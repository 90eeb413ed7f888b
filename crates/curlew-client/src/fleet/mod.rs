//! Delivery confirmation: relays report what they have installed, and a client collects the reports
//! from all nodes (`docs/delivery.md`).

mod collector;
mod reporter;

pub use curlew_fleet::{FleetSummary, LAG_THRESHOLD_MS, RelayReport};

pub use self::collector::{Fleet, FleetCollector, forget_relay};
pub use self::reporter::Reporter;
