//! Congestion control for connections that are mostly idle, and then need their full rate at once.
//!
//! The window starts at its maximum, so there is no slow start. It shrinks only on more loss than
//! a lossy path explains, and it tolerates less loss while the round trip shows a queue. It grows
//! slowly behind a queue and quickly without one, whether or not the connection uses it.
//! Only behind a policer, which would drop the next burst, does an unused window stay small.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, RttEstimator};

/// Exceeds the interval of the protocol's periodic messages, which then carry the acknowledgments.
/// QUIC lowers it to the round trip, down to 25 ms.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(60);

/// QUIC's estimate until it has a sample.
pub(super) const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(120);

/// The size of a full datagram. The mesh does not discover the path MTU.
pub(super) const DATAGRAM_BYTES: usize = 1200;

/// Exceeds the largest send window. QUIC paces packets at 1.25 windows per round trip.
const MAX_WINDOW_BYTES: f64 = (6 << 20) as f64;

/// All node pairs of two regions may share a bottleneck, so each window can be very small.
const MIN_WINDOW_BYTES: f64 = 3.0 * DATAGRAM_BYTES as f64;

/// A round trip this far above the path's minimum shows a queue.
const QUEUE_DELAY: Duration = Duration::from_millis(30);

/// Without congestion the minimum round trip rises by this fraction of the elapsed time, so that it
/// follows a change to a longer path.
const MIN_ROUND_TRIP_DRIFT: f64 = 0.01;

/// Loss above the tolerated fraction accumulates, and signals congestion at this amount.
const MAX_EXCESS_LOSS_BYTES: f64 = 12.0 * DATAGRAM_BYTES as f64;

/// The path's capacity is estimated from this many rounds. A small bucket also drops bursts below its
/// rate, so a single round underestimates it.
const DELIVERY_ROUND_COUNT: usize = 3;

/// The nth round trip after a decrease adds n times this fraction of the window, without a queue and
/// behind one. A policer gives no other warning before it drops the excess.
const FAST_GROWTH_FRACTION: f64 = 0.03;
const SLOW_GROWTH_FRACTION: f64 = 0.002;
const MAX_FAST_GROWTH_FRACTION: f64 = 0.5;
const MAX_SLOW_GROWTH_FRACTION: f64 = 0.25;

/// A congestion signal within this many round trips of the last one shows a lasting limit.
const REPEATED_SIGNAL_ROUND_COUNT: f64 = 4.0;

/// After such a signal without a queue, the path counts as policed for this long.
const POLICED_DURATION: Duration = Duration::from_secs(10);

/// On a policed path the window grows only to this multiple of what a round has delivered, or to the idle size.
const POLICED_GROWTH_FACTOR: f64 = 1.3;
const POLICED_IDLE_WINDOW_BYTES: f64 = 48.0 * DATAGRAM_BYTES as f64;

/// Slow growth treats the window as this much larger, so that competing windows converge.
const SLOW_GROWTH_OFFSET_BYTES: f64 = 16.0 * DATAGRAM_BYTES as f64;

/// A path counts as lossy for this long after an isolated loss.
const LOSSY_DURATION: Duration = Duration::from_secs(30);

struct LossPolicy {
    /// Lost bytes per acknowledged byte that do not count as congestion.
    tolerated_fraction: f64,
    /// On congestion the window becomes this fraction of what a recent round trip delivered.
    decrease_factor: f64,
    /// A first and a repeated signal leave at least these fractions of the window, since a short cut
    /// delivers nothing.
    min_decrease_factors: [f64; 2],
}

const POLICY_WITH_QUEUE: LossPolicy = LossPolicy {
    tolerated_fraction: 0.02,
    decrease_factor: 0.8,
    min_decrease_factors: [0.125, 0.125],
};

/// Heavy loss without a queue comes from a policer, a shallow buffer, a damaged path or a cut.
const POLICY_WITHOUT_QUEUE: LossPolicy = LossPolicy {
    tolerated_fraction: 0.1,
    decrease_factor: 0.95,
    min_decrease_factors: [0.5, 0.0],
};

#[derive(Clone)]
pub(super) struct CongestionState {
    /// While set, neither the window nor pacing delays a packet.
    pub is_bypassed: bool,
    /// Set by the link, since QUIC does not tell the controller which sent packets are ack-eliciting.
    pub has_packets_in_flight: bool,
    window_bytes: f64,
    round_trip: Duration,
    min_round_trip: Duration,
    /// A round ends when a packet that was sent after its start is acknowledged.
    round_started_at: Instant,
    /// Acknowledged in the current round and in those before it.
    delivered_bytes: [u64; DELIVERY_ROUND_COUNT],
    excess_loss_bytes: f64,
    /// Losses among earlier packets have been responded to.
    decreased_at: Instant,
    acknowledged_at: Instant,
    lossy_until: Instant,
    policed_until: Instant,
}

impl CongestionState {
    pub fn new(now: Instant) -> Self {
        Self {
            is_bypassed: false,
            has_packets_in_flight: true,
            window_bytes: MAX_WINDOW_BYTES,
            round_trip: Duration::ZERO,
            min_round_trip: Duration::MAX,
            round_started_at: now,
            delivered_bytes: [0; _],
            excess_loss_bytes: 0.0,
            decreased_at: now,
            acknowledged_at: now,
            lossy_until: now,
            policed_until: now,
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

    /// `None` before the first acknowledgment.
    pub fn get_min_round_trip(&self) -> Option<Duration> {
        (self.min_round_trip < Duration::MAX).then_some(self.min_round_trip)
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

    /// The packets of one acknowledgment arrive oldest first. QUIC's `smoothed_round_trip` excludes
    /// the acknowledgment delay, but follows a change slowly, so the newest sample bounds it.
    fn record_delivery(
        &mut self,
        now: Instant,
        sent_at: Instant,
        byte_count: u64,
        smoothed_round_trip: Option<Duration>,
    ) {
        let sample = now - sent_at;
        self.round_trip = (smoothed_round_trip.unwrap_or(sample))
            .clamp(sample.saturating_sub(MAX_ACK_DELAY), sample);
        self.min_round_trip = self.min_round_trip.min(self.round_trip);
        if sent_at >= self.round_started_at {
            self.delivered_bytes.rotate_right(1);
            (self.round_started_at, self.delivered_bytes[0]) = (now, 0);
        }
        self.delivered_bytes[0] += byte_count;
        let tolerated_bytes = self.get_policy().tolerated_fraction * byte_count as f64;
        self.excess_loss_bytes = (self.excess_loss_bytes - tolerated_bytes).max(0.0);
    }

    fn count_rounds(&self, duration: Duration) -> f64 {
        duration.div_duration_f64(self.round_trip.max(QUEUE_DELAY))
    }

    fn grow_window(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.acknowledged_at, now);
        if self.window_bytes == MAX_WINDOW_BYTES {
            let drift = elapsed.mul_f64(MIN_ROUND_TRIP_DRIFT);
            self.min_round_trip = self.min_round_trip.saturating_add(drift);
            return;
        }
        let round_count = self.count_rounds(elapsed);
        let round_index = self.count_rounds(now - self.decreased_at);
        let window_bytes = if self.has_queue() {
            let fraction = (SLOW_GROWTH_FRACTION * round_index).min(MAX_SLOW_GROWTH_FRACTION);
            self.window_bytes
                + round_count * fraction * (self.window_bytes + SLOW_GROWTH_OFFSET_BYTES)
        } else {
            let fraction = (FAST_GROWTH_FRACTION * round_index).min(MAX_FAST_GROWTH_FRACTION);
            self.window_bytes * (1.0 + fraction).powf(round_count)
        };
        let max_window_bytes = if now < self.policed_until {
            (POLICED_GROWTH_FACTOR * self.get_delivered_bytes())
                .max(POLICED_IDLE_WINDOW_BYTES.max(self.window_bytes))
        } else {
            MAX_WINDOW_BYTES
        };
        self.window_bytes = window_bytes.min(max_window_bytes).min(MAX_WINDOW_BYTES);
    }

    /// Returns the most that one of the last rounds has delivered.
    fn get_delivered_bytes(&self) -> f64 {
        self.delivered_bytes.into_iter().fold(0, u64::max) as f64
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
        let delivered_bytes = self.get_delivered_bytes();
        let policy = self.get_policy();
        let is_repeated = now < self.policed_until
            || self.is_window_reduced()
                && self.count_rounds(now - self.decreased_at) < REPEATED_SIGNAL_ROUND_COUNT;
        if is_repeated && !self.has_queue() {
            self.policed_until = now + POLICED_DURATION;
        }
        let min_factor = policy.min_decrease_factors[usize::from(is_repeated)];
        self.window_bytes = (policy.decrease_factor * delivered_bytes.min(self.window_bytes))
            .max(min_factor * self.window_bytes)
            .max(MIN_WINDOW_BYTES);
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
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        let smoothed = Some(rtt.get()).filter(|&estimate| estimate != INITIAL_ROUND_TRIP);
        (self.lock_state()).record_delivery(now, sent, bytes, smoothed);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight_bytes: u64, _: bool, _: Option<u64>) {
        let mut state = self.lock_state();
        state.has_packets_in_flight = in_flight_bytes > 0;
        state.grow_window(now);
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
