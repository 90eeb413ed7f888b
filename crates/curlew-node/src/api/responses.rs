//! Builds proofs and refusals, and sends each call its answers in few messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use curlew_rpc::proto::{
    KEEP_ALIVE_INTERVAL, SubmitStreamResponse, TaggedBytes, TaggedRefusal, split_into_messages,
};
use curlew_server::{Caller, Charge, ConnectionId, ViewPublisher};
use curlew_types::{View, WireRequest, prefetch_requests};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::mpsc;
use tonic::{Code, Status};

use super::encode_field;
use crate::metrics::Metrics;

/// Charged for each queued response in addition to its encoded length.
const RESPONSE_OVERHEAD_BYTES: usize = 256;

/// An error ends the call.
type QueuedResponse = Result<(SubmitStreamResponse, Charge), Status>;

/// The responses of one call. Queued ones count toward the server's limit on unsent responses.
#[derive(Clone)]
pub(super) struct Responder(Arc<ResponseQueue>);

struct ResponseQueue {
    sender: mpsc::UnboundedSender<QueuedResponse>,
    caller: Arc<dyn Caller>,
    has_failed: AtomicBool,
    /// When a stream's last response was queued. `None` for a unary call.
    responded_at: Option<Mutex<Instant>>,
}

impl Responder {
    pub fn new(
        caller: Arc<dyn Caller>,
        is_stream: bool,
    ) -> (Self, mpsc::UnboundedReceiver<QueuedResponse>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let has_failed = AtomicBool::new(false);
        let queue = ResponseQueue {
            sender,
            caller,
            has_failed,
            responded_at: is_stream.then(|| Mutex::new(Instant::now())),
        };
        (Self(Arc::new(queue)), receiver)
    }

    pub fn get_connection_id(&self) -> ConnectionId {
        self.0.caller.get_connection_id()
    }

    pub fn is_closed(&self) -> bool {
        self.0.sender.is_closed() || self.0.has_failed.load(Ordering::Relaxed)
    }

    pub fn send_response(&self, response: SubmitStreamResponse) {
        if let Some(responded_at) = &self.0.responded_at {
            *responded_at.lock() = Instant::now();
        }
        let byte_count = response.encoded_len() + RESPONSE_OVERHEAD_BYTES;
        match self.0.caller.charge_response(byte_count) {
            Ok(charge) => _ = self.0.sender.send(Ok((response, charge))),
            Err(status) => self.fail_call(status),
        }
    }

    /// Shows a stream's client that this node is running, unless a recent response has done that.
    pub fn send_keep_alive(&self, now: Instant) {
        if (self.0.responded_at.as_ref())
            .is_some_and(|time| now >= *time.lock() + KEEP_ALIVE_INTERVAL)
        {
            self.send_response(SubmitStreamResponse::default());
        }
    }

    pub fn fail_call(&self, status: Status) {
        if !self.0.has_failed.swap(true, Ordering::Relaxed) {
            self.0.sender.send(Err(status)).ok();
        }
    }
}

/// One submission of a request, until its answer.
pub(super) struct Waiter {
    pub responder: Responder,
    pub tag: u64,
    pub received_at: Instant,
}

fn group_by_call<T>(
    answers: &mut [(Waiter, T)],
) -> impl Iterator<Item = (&Responder, &[(Waiter, T)])> {
    let get_call = |(waiter, _): &(Waiter, T)| Arc::as_ptr(&waiter.responder.0);
    answers.sort_by_key(get_call);
    (answers.chunk_by(move |left, right| get_call(left) == get_call(right)))
        .map(|group| (&group[0].0.responder, group))
}

fn count_results(metrics: &Metrics, code: Code, request_count: usize) {
    let label = match code {
        Code::Ok => "committed",
        Code::Unavailable | Code::DeadlineExceeded => "unavailable",
        Code::ResourceExhausted => "overloaded",
        Code::PermissionDenied => "unauthorized",
        Code::FailedPrecondition => "refused",
        _ => "invalid",
    };
    metrics
        .requests
        .get_or_create(&[("result", label)])
        .inc_by(request_count as u64);
}

/// `view` dominates all of `requests`.
pub(super) fn send_receipts(
    metrics: &Metrics,
    view: &View,
    mut requests: Vec<(Waiter, WireRequest)>,
) {
    let certificate = encode_field(view.get_certificate().as_wire());
    prefetch_requests(
        view.get_table(),
        requests.iter().map(|(_, request)| request),
    );
    let build_proof = |(waiter, request): &(Waiter, WireRequest)| {
        let proof = request.build_proof(view.get_table());
        TaggedBytes {
            tag: waiter.tag,
            bytes: encode_field(&proof),
            ..Default::default()
        }
    };
    for (responder, group) in group_by_call(&mut requests) {
        count_results(metrics, Code::Ok, group.len());
        for (waiter, request) in group {
            metrics
                .committed_updates
                .inc_by(request.get_update_count() as u64);
            metrics.commit_latency.observe(waiter.received_at.elapsed());
        }
        let open_requests = group.iter().take_while(|_| !responder.is_closed());
        for proofs in split_into_messages(open_requests.map(build_proof)) {
            responder.send_response(SubmitStreamResponse {
                certificate: certificate.clone(),
                proofs,
                ..Default::default()
            });
        }
    }
}

/// Answers a `request` that the view of `publisher` dominates already. Any client can repeat such a
/// request, so its proof waits for its turn like that of a read.
pub(super) fn queue_receipt(
    metrics: Arc<Metrics>,
    publisher: ViewPublisher,
    (waiter, request): (Waiter, WireRequest),
) {
    let caller = Arc::clone(&waiter.responder.0.caller);
    match caller.charge_request(request.get_bytes().len()) {
        Ok(charge) => caller.spawn_bulk_work(Box::new(move || {
            let _charge = charge;
            match publisher.get_view() {
                Some(view) => send_receipts(&metrics, &view, vec![(waiter, request)]),
                None => {
                    (waiter.responder).fail_call(Status::unavailable("this node holds no view"))
                }
            }
        })),
        Err(status) => waiter.responder.fail_call(status),
    }
}

pub(super) fn send_refusals(metrics: &Metrics, mut refusals: Vec<(Waiter, Arc<Status>)>) {
    let build_refusal = |group: &[(Waiter, Arc<Status>)]| {
        let status = &group[0].1;
        count_results(metrics, status.code(), group.len());
        TaggedRefusal {
            tags: group.iter().map(|(waiter, _)| waiter.tag).collect(),
            code: status.code().into(),
            message: status.message().to_owned(),
        }
    };
    for (responder, group) in group_by_call(&mut refusals) {
        let refusals = group
            .chunk_by(|left, right| Arc::ptr_eq(&left.1, &right.1))
            .map(build_refusal)
            .collect();
        responder.send_response(SubmitStreamResponse {
            refusals,
            ..Default::default()
        });
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A connection that has reached every limit.
    struct ExhaustedCaller;

    impl Caller for ExhaustedCaller {
        fn get_connection_id(&self) -> ConnectionId {
            ConnectionId {
                credential_id: 0,
                index: 0,
            }
        }

        fn charge_request(&self, _: usize) -> Result<Charge, Status> {
            Err(Status::resource_exhausted("requests"))
        }

        fn charge_response(&self, _: usize) -> Result<Charge, Status> {
            Err(Status::resource_exhausted("responses"))
        }

        fn spawn_bulk_work(&self, compute: Box<dyn FnOnce() + Send>) {
            compute();
        }
    }

    pub(in crate::api) fn build_closed_responder() -> Responder {
        Responder::new(Arc::new(ExhaustedCaller), true).0
    }

    #[test]
    fn send_keep_alive_only_on_stream_without_recent_response() {
        for (is_stream, interval_count, expected) in [(true, 0, 0), (true, 1, 1), (false, 1, 0)] {
            let started_at = Instant::now();
            let (responder, responses) = Responder::new(Arc::new(ExhaustedCaller), is_stream);
            let now = [started_at, Instant::now() + KEEP_ALIVE_INTERVAL][interval_count];
            responder.send_keep_alive(now);
            assert_eq!(responses.len(), expected);
        }
    }

    #[test]
    fn fail_call_once_at_limit_of_unsent_responses() {
        let (responder, mut responses) = Responder::new(Arc::new(ExhaustedCaller), true);
        for _ in 0..2 {
            responder.send_response(SubmitStreamResponse::default());
        }
        assert!(responder.is_closed());
        assert!(responses.try_recv().unwrap().is_err());
        assert!(responses.is_empty());
    }
}
