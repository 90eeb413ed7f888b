//! Congestion control for connections that are mostly idle, and then need their full rate at once.
//!
//! The window starts at its maximum, so there is no slow start. It shrinks only on more loss than
//! a lossy path explains, and it tolerates less loss while the round trip shows a queue. It grows
//! slowly behind a queue and quickly without one, whether or not the connection uses it.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, RttEstimator};

/// The size of a full datagram. The mesh does not discover the path MTU.
pub(super) const DATAGRAM_BYTES: usize = 1200;

/// Exceeds the largest send window. QUIC paces packets at 1.25 windows per round trip.
const MAX_WINDOW_BYTES: f64 = (6 << 20) as f64;

/// A round trip this far above the path's minimum shows a queue. It exceeds the acknowledgment delay.
const QUEUE_DELAY: Duration = Duration::from_millis(30);

/// Without congestion the minimum round trip rises by this fraction of the elapsed time, so that it
/// follows a change to a longer path.
const MIN_ROUND_TRIP_DRIFT: f64 = 0.01;

/// Loss above the tolerated fraction accumulates, and signals congestion at this amount.
const MAX_EXCESS_LOSS_BYTES: f64 = 8.0 * DATAGRAM_BYTES as f64;

/// Growth of the window per round trip without a queue.
const FAST_GROWTH_FACTOR: f64 = 1.25;

/// Behind a queue, the nth round trip after a decrease adds n times this fraction of the window.
const SLOW_GROWTH_FRACTION: f64 = 0.002;

/// Slow growth treats the window as this much larger, so that competing windows converge.
const SLOW_GROWTH_OFFSET_BYTES: f64 = 16.0 * DATAGRAM_BYTES as f64;

/// A path counts as lossy for this long after an isolated loss.
const LOSSY_DURATION: Duration = Duration::from_secs(30);

struct LossPolicy {
    /// Lost bytes per acknowledged byte that do not count as congestion.
    tolerated_fraction: f64,
    /// On congestion the window becomes this fraction of what the last round trip delivered.
    decrease_factor: f64,
    /// One signal leaves at least this fraction of the window: a short cut delivers nothing.
    min_decrease_factor: f64,
    min_window_bytes: f64,
}

/// All node pairs of two regions may share the queue, so each window can be very small.
const POLICY_WITH_QUEUE: LossPolicy = LossPolicy {
    tolerated_fraction: 0.02,
    decrease_factor: 0.8,
    min_decrease_factor: 0.125,
    min_window_bytes: 3.0 * DATAGRAM_BYTES as f64,
};

/// Heavy loss without a queue comes from a policer, a shallow buffer, a damaged path or a cut.
const POLICY_WITHOUT_QUEUE: LossPolicy = LossPolicy {
    tolerated_fraction: 0.1,
    decrease_factor: 0.95,
    min_decrease_factor: 0.5,
    min_window_bytes: 48.0 * DATAGRAM_BYTES as f64,
};

#[derive(Clone)]
pub(super) struct CongestionState {
    /// While set, neither the window nor pacing delays a packet.
    pub is_bypassed: bool,
    window_bytes: f64,
    round_trip: Duration,
    min_round_trip: Duration,
    /// A round ends when a packet that was sent after its start is acknowledged.
    round_started_at: Instant,
    /// Acknowledged in the previous round and in the current one.
    delivered_bytes: [u64; 2],
    excess_loss_bytes: f64,
    /// Losses among earlier packets have been responded to.
    decreased_at: Instant,
    acknowledged_at: Instant,
    lossy_until: Instant,
}

impl CongestionState {
    pub fn new(now: Instant) -> Self {
        Self {
            is_bypassed: false,
            window_bytes: MAX_WINDOW_BYTES,
            round_trip: Duration::ZERO,
            min_round_trip: Duration::MAX,
            round_started_at: now,
            delivered_bytes: [0; 2],
            excess_loss_bytes: 0.0,
            decreased_at: now,
            acknowledged_at: now,
            lossy_until: now,
        }
    }

    /// Whether the path loses packets although it has spare capacity.
    pub fn is_lossy(&self, now: Instant) -> bool {
        now < self.lossy_until && self.window_bytes == MAX_WINDOW_BYTES && !self.has_queue()
    }

    /// Whether loss has reduced the window, and it has not grown back yet.
    pub fn is_window_reduced(&self) -> bool {
        self.window_bytes < MAX_WINDOW_BYTES
    }

    fn has_queue(&self) -> bool {
        self.round_trip.saturating_sub(self.min_round_trip) > QUEUE_DELAY
    }

    fn get_policy(&self) -> LossPolicy {
        if self.has_queue() {
            POLICY_WITH_QUEUE
        } else {
            POLICY_WITHOUT_QUEUE
        }
    }

    /// The packets of one acknowledgment arrive oldest first.
    fn record_delivery(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        self.round_trip = now - sent_at;
        self.min_round_trip = self.min_round_trip.min(self.round_trip);
        if sent_at >= self.round_started_at {
            (self.round_started_at, self.delivered_bytes) = (now, [self.delivered_bytes[1], 0]);
        }
        self.delivered_bytes[1] += byte_count;
        let tolerated_bytes = self.get_policy().tolerated_fraction * byte_count as f64;
        self.excess_loss_bytes = (self.excess_loss_bytes - tolerated_bytes).max(0.0);
    }

    fn grow_window(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.acknowledged_at, now);
        if self.window_bytes == MAX_WINDOW_BYTES {
            let drift = elapsed.mul_f64(MIN_ROUND_TRIP_DRIFT);
            self.min_round_trip = self.min_round_trip.saturating_add(drift);
            return;
        }
        let round_duration = self.round_trip.max(QUEUE_DELAY);
        let round_count = elapsed.div_duration_f64(round_duration);
        let window_bytes = if self.has_queue() {
            let round_index = (now - self.decreased_at).div_duration_f64(round_duration);
            let fraction = (SLOW_GROWTH_FRACTION * round_index).min(FAST_GROWTH_FACTOR - 1.0);
            self.window_bytes
                + round_count * fraction * (self.window_bytes + SLOW_GROWTH_OFFSET_BYTES)
        } else {
            self.window_bytes * FAST_GROWTH_FACTOR.powf(round_count)
        };
        self.window_bytes = window_bytes.min(MAX_WINDOW_BYTES);
    }

    fn record_loss(&mut self, now: Instant, sent_at: Instant, byte_count: u64) {
        if sent_at < self.decreased_at {
            return;
        }
        if byte_count <= DATAGRAM_BYTES as u64 && !self.has_queue() {
            self.lossy_until = now + LOSSY_DURATION;
        }
        self.excess_loss_bytes += byte_count as f64;
        if self.excess_loss_bytes < MAX_EXCESS_LOSS_BYTES.min(self.window_bytes / 4.0) {
            return;
        }
        let delivered_bytes = self.delivered_bytes[0].max(self.delivered_bytes[1]) as f64;
        let policy = self.get_policy();
        self.window_bytes = (policy.decrease_factor * delivered_bytes.min(self.window_bytes))
            .max(policy.min_decrease_factor * self.window_bytes)
            .max(policy.min_window_bytes.min(self.window_bytes));
        (self.decreased_at, self.lossy_until, self.excess_loss_bytes) = (now, now, 0.0);
    }
}

/// One connection's state, shared between QUIC and the link. Only the mesh thread locks it.
#[derive(Clone)]
pub(super) struct Congestion(Arc<Mutex<CongestionState>>);

impl Congestion {
    pub fn from_connection(connection: &Connection) -> Self {
        let controller = connection.congestion_state().clone_box().into_any();
        *controller
            .downcast()
            .expect("CongestionFactory built the controller")
    }

    pub fn lock_state(&self) -> MutexGuard<'_, CongestionState> {
        self.0.lock()
    }

    /// Resets QUIC's round-trip estimate, and moves the state to the controller that this creates.
    pub fn reset_round_trip(&mut self, connection: &mut Connection, now: Instant) {
        let state = self.lock_state().clone();
        connection.path_changed(now);
        *self = Self::from_connection(connection);
        *self.lock_state() = state;
    }
}

impl Controller for Congestion {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.lock_state().record_delivery(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, _: u64, _: bool, _: Option<u64>) {
        self.lock_state().grow_window(now);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        self.lock_state().record_loss(now, sent, lost_bytes);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let state = self.lock_state();
        if state.is_bypassed {
            u64::MAX
        } else {
            state.window_bytes as u64
        }
    }

    fn initial_window(&self) -> u64 {
        MAX_WINDOW_BYTES as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub(super) struct CongestionFactory;

impl ControllerFactory for CongestionFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Congestion(Arc::new(CongestionState::new(now).into())))
    }
}
