//! The timeouts of submission, as multiples of the delay bound Δ.

use std::time::Duration;

use curlew_types::{DELTA, WireRequest};

/// A receipt that takes longer is late. A failed node is avoided for as long.
pub const LATE_LATENCY: Duration = DELTA.saturating_mul(4);
/// A stream fails over if its oldest request has no receipt after this long. Also the probe interval.
pub const FAILOVER_TIMEOUT: Duration = DELTA.saturating_mul(5);
/// How long a latency sample or a failure counts. Also the highest failover timeout.
pub const SAMPLE_LIFETIME: Duration = DELTA.saturating_mul(20);
/// Default limit on one submission: a node's own limit of 3 s, and a round trip.
pub const SUBMIT_TIMEOUT: Duration = DELTA.saturating_mul(33);
/// Probes end this long after the last late receipt or refusal, and an unused extra stream closes.
pub const IDLE_TIMEOUT: Duration = DELTA.saturating_mul(100);
/// How long a region is avoided after each consecutive time that it delayed a request. The first
/// time may be the fault of a single node.
pub const PENALTIES: [Duration; 4] = [
    Duration::ZERO,
    DELTA.saturating_mul(20),
    DELTA.saturating_mul(600),
    DELTA.saturating_mul(6000),
];
/// A region's penalties are forgotten this long after the last one has ended.
pub const PENALTY_LIFETIME: Duration = DELTA.saturating_mul(300);

/// Returns the time that is added to each timeout of `request`: Δ per 1,000 updates.
pub fn compute_size_delay(request: &WireRequest) -> Duration {
    DELTA * request.get_update_count() as u32 / 1000
}
