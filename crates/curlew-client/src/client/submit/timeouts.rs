//! The timeouts of submission, as multiples of the delay bound Δ.

use std::time::Duration;

use curlew_types::{DELTA, WireRequest};

/// A request is late on a stream after at least this long, plus the stream's round trip.
pub const HEDGE_TIMEOUT: Duration = DELTA.saturating_mul(4);
/// A node that holds late requests sends a response at least this often, unless it has stopped.
pub const SILENCE_TIMEOUT: Duration = DELTA.saturating_mul(3);
/// No request commits sooner, so a more recent copy cannot have caused a receipt.
pub const MIN_COMMIT_LATENCY: Duration = DELTA.saturating_mul(2);
/// Late and queued requests are handled together, at most once per this interval.
pub const SWEEP_INTERVAL: Duration = DELTA.checked_div(2).unwrap();
/// A request that commits within this time, plus the stream's round trip, has waited in no queue.
pub const UNQUEUED_LATENCY: Duration = MIN_COMMIT_LATENCY.saturating_add(SWEEP_INTERVAL);
/// After an outage, requests wait for this age. It falls by half of the elapsed time, so the cluster
/// receives them at 1.5 times their rate, and the oldest of all clients first.
pub const RECOVERY_DELAY: Duration = DELTA.saturating_mul(11);
/// An operator's pause on a stream whose node has admitted none of its requests.
pub const OVERLOAD_PAUSE: Duration = DELTA.saturating_mul(5);
/// The shortest interval between two connections, apart from each stream's first one.
pub const CONNECT_INTERVAL: Duration = DELTA.saturating_mul(5);
/// The shortest interval between the first connections of streams that no request waits for.
pub const FIRST_CONNECT_INTERVAL: Duration = DELTA.saturating_mul(2);
/// The latency that the cluster promises.
pub const PROMISED_LATENCY: Duration = DELTA.saturating_mul(20);
/// Default limit on one submission: a node's own limit of 3 s, and a round trip.
pub const SUBMIT_TIMEOUT: Duration = DELTA.saturating_mul(33);
/// Nodes admit a request for this long after its submission has timed out. It covers the offset of
/// their clocks, and the transit of a request that was sent just before the timeout.
pub const ADMISSION_GRACE: Duration = DELTA.saturating_mul(10);
/// How long a submission keeps the streams connected, and a failing node keeps its stream.
pub const HISTORY_INTERVAL: Duration = DELTA.saturating_mul(80);

/// Returns the time that is added to each timeout of `request`: Δ per 1,000 updates.
pub fn compute_size_delay(request: &WireRequest) -> Duration {
    DELTA * request.get_update_count() as u32 / 1000
}
