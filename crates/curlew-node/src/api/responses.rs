//! Builds proofs and refusals, and sends each call its answers in few messages.

use std::sync::Arc;
use std::time::Instant;

use curlew_rpc::proto::{SubmitStreamResponse, TaggedBytes, TaggedRefusal, split_into_messages};
use curlew_types::{View, WireRequest};
use tokio::sync::mpsc;
use tonic::{Code, Status};

use super::encode_field;
use crate::metrics::Metrics;

/// The responses of one call. The call accepts no request while its client reads no response, which
/// bounds the channel.
#[derive(Clone)]
pub(super) struct Responder(Arc<mpsc::UnboundedSender<SubmitStreamResponse>>);

impl Responder {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<SubmitStreamResponse>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(Arc::new(sender)), receiver)
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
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
        Code::Unavailable => "unavailable",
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
    let build_proof = |(waiter, request): &(Waiter, WireRequest)| {
        metrics
            .committed_updates
            .inc_by(request.get_update_count() as u64);
        metrics.commit_latency.observe(waiter.received_at.elapsed());
        let proof = view.get_table().prove_prefixes(request.iter_prefixes());
        TaggedBytes {
            tag: waiter.tag,
            bytes: encode_field(&proof),
        }
    };
    for (responder, group) in group_by_call(&mut requests) {
        count_results(metrics, Code::Ok, group.len());
        for proofs in split_into_messages(group.iter().map(build_proof)) {
            let certificate = certificate.clone();
            responder
                .0
                .send(SubmitStreamResponse {
                    certificate,
                    proofs,
                    ..Default::default()
                })
                .ok();
        }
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
        responder
            .0
            .send(SubmitStreamResponse {
                refusals,
                ..Default::default()
            })
            .ok();
    }
}
