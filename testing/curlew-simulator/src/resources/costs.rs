//! The processor time of each operation that is visible from outside a state machine.
//!
//! The values are those of release builds on vCPUs without AVX-512 IFMA (`docs/simulator.md`).

use std::cell::Cell;
use std::time::Duration;

use curlew_protocol::{Action, Event, LogRecord, LoggedChange};
use curlew_types::WireRequest;

pub const ED25519_SIGNING: Duration = Duration::from_micros(20);
pub const ED25519_VERIFICATION: Duration = Duration::from_micros(55);
pub const BLS_SIGNING: Duration = Duration::from_micros(170);
pub const BLS_VERIFICATION: Duration = Duration::from_micros(1_130);
pub const BLS_ADDITION: Duration = Duration::from_nanos(740);
/// For each share of a term certificate.
pub const BLS_INTERPOLATION: Duration = Duration::from_micros(50);
/// Batch sizes, and the total time of each. Other sizes are interpolated, or take the last slope.
const BATCH_VERIFICATIONS: [(u32, Duration); 5] = [
    (1, ED25519_VERIFICATION),
    (8, Duration::from_micros(8 * 24)),
    (32, Duration::from_micros(32 * 21)),
    (200, Duration::from_micros(200 * 18)),
    (2_000, Duration::from_micros(2_000 * 11)),
];
/// A batch is verified on one thread per this many signatures.
const THREAD_SIGNATURE_COUNT: u32 = 1_024;
const MAX_VERIFICATION_THREAD_COUNT: u32 = 4;

const EVENT: Duration = Duration::from_micros(5);
/// Copying and hashing.
const RECEIVED_BYTE: Duration = Duration::from_nanos(1);
/// Decoding requests, and looking them up in a table and a map.
pub const DECODED_BYTE: Duration = Duration::from_nanos(20);
const REQUEST_BOOKKEEPING: Duration = Duration::from_micros(4);
const UPDATE_JOIN: Duration = Duration::from_nanos(4_500);
/// A request of this many updates is taken to be in key order, so its paths share their hashes.
const SORTED_UPDATE_COUNT: usize = 1_000;
const SORTED_UPDATE_JOIN: Duration = Duration::from_nanos(600);
/// A message's first datagram with its acknowledgment, at the sender and again at the receiver.
const MESSAGE: Duration = Duration::from_micros(20);
/// Each further datagram, which segmentation offload joins to the first.
const DATAGRAM: Duration = Duration::from_micros(9);
pub const DATAGRAM_BYTES: usize = 1_200;
/// For work that finds the mesh thread idle.
pub const WAKE_UP: Duration = Duration::from_micros(65);
/// Accepting a connection, with its handshakes and first call, and closing it.
pub const SERVER_CONNECTION: Duration = Duration::from_millis(1);
pub const CLIENT_CONNECTION: Duration = Duration::from_millis(2);
/// A request with one message in each direction costs a client 225 µs.
pub const CLIENT_MESSAGE: Duration = Duration::from_micros(70);
pub const CLIENT_SUBMISSION: Duration = Duration::from_micros(50);
pub const CLIENT_RECEIPT: Duration = Duration::from_micros(35);

#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// The sum over all threads.
    pub processor_time: Duration,
    /// The duration on an idle machine.
    pub elapsed_time: Duration,
    pub operator_signature_count: u64,
}

impl From<Duration> for Cost {
    fn from(duration: Duration) -> Self {
        Self {
            processor_time: duration,
            elapsed_time: duration,
            operator_signature_count: 0,
        }
    }
}

thread_local! {
    /// A simulation runs on one thread, and all its nodes share one verifier.
    static METER: Cell<Cost> = Cell::default();
}

/// Returns the result of `operation`, and the sum of the charges that it made.
pub fn measure_cost<T>(operation: impl FnOnce() -> T) -> (T, Cost) {
    METER.set(EVENT.into());
    (operation(), METER.take())
}

fn charge_threads(duration: Duration, thread_count: u32, operator_signature_count: u32) {
    METER.with(|meter| {
        meter.update(|cost| Cost {
            processor_time: cost.processor_time + duration,
            elapsed_time: cost.elapsed_time + duration / thread_count,
            operator_signature_count: cost.operator_signature_count
                + u64::from(operator_signature_count),
        })
    });
}

pub fn charge_time(duration: Duration) {
    charge_threads(duration, 1, 0);
}

fn compute_verification_cost(count: u32) -> Duration {
    let index = (BATCH_VERIFICATIONS.partition_point(|(size, _)| *size <= count))
        .min(BATCH_VERIFICATIONS.len() - 1);
    let [(low_size, low), (high_size, high)] =
        [index - 1, index].map(|index| BATCH_VERIFICATIONS[index]);
    low + (high - low) * (count - low_size) / (high_size - low_size)
}

pub fn charge_operator_signatures(signature_count: usize) {
    let count = signature_count as u32;
    if count > 0 {
        charge_threads(
            compute_verification_cost(count),
            (count / THREAD_SIGNATURE_COUNT).clamp(1, MAX_VERIFICATION_THREAD_COUNT),
            count,
        );
    }
}

pub fn charge_event(event: &Event) {
    match event {
        Event::Message { bytes, .. } => charge_time(RECEIVED_BYTE * bytes.len() as u32),
        Event::Submit(requests) => charge_time(REQUEST_BOOKKEEPING * requests.len() as u32),
        _ => {}
    }
}

/// Charges each request as one with a single update.
pub fn charge_joins(request_count: u64) {
    charge_time((REQUEST_BOOKKEEPING + UPDATE_JOIN) * request_count as u32 * *JOIN_PERCENT / 100);
}

/// Charges a request's further updates. A node logs each update that it joins.
pub fn charge_action(action: &Action) {
    let charge_request = |request: &WireRequest| {
        let update_count = request.get_update_count();
        let update_join = match update_count {
            ..SORTED_UPDATE_COUNT => UPDATE_JOIN,
            _ => SORTED_UPDATE_JOIN,
        };
        charge_time(update_join * (update_count as u32).saturating_sub(1))
    };
    if let Action::Persist(
        LogRecord::Vote { requests, .. }
        | LogRecord::Adoption {
            change: LoggedChange::Requests { requests, .. },
            ..
        },
    ) = action
    {
        requests.iter().for_each(charge_request);
    }
}

/// Returns the time that background jobs have spent on joining a view from catch-up.
pub fn compute_catch_up_cost(action: &Action) -> Option<Duration> {
    match action {
        Action::Publish(adoption)
            if !matches!(adoption.change, curlew_types::Change::Requests(_)) =>
        {
            Some(UPDATE_JOIN * adoption.change.get_record_count() as u32)
        }
        _ => None,
    }
}

pub fn compute_transport_cost(byte_count: usize) -> Duration {
    MESSAGE + DATAGRAM * (byte_count / DATAGRAM_BYTES) as u32
}

static JOIN_PERCENT: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("JOIN_PERCENT").map_or(100, |value| value.parse().unwrap()));
