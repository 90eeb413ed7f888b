//! The `Updates` service. Both of its calls feed the node's [`Ingress`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{Request, Response};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use curlew_rpc::proto::{
    MAX_MESSAGE_REQUEST_COUNT, SubmitRequest, SubmitResponse, SubmitStreamRequest,
    SubmitStreamResponse, TaggedBytes,
};
use curlew_rpc::transport::SmallBufferCodec;
use curlew_server::{Caller, Charge, decode_messages, encode_messages};
use curlew_types::{DELTA, MAX_REQUEST_BYTES};
use futures::stream::FusedStream;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tonic::Status;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::service::Routes;

use super::ingress::CurrentIngress;
use super::request_queue::Submission;
use super::responses::Responder;

/// A stream whose client takes no response for this long is closed, which frees its proofs.
const SEND_TIMEOUT: Duration = DELTA.saturating_mul(100);
/// The largest request with its protobuf framing.
const MAX_SUBMIT_BYTES: usize = MAX_REQUEST_BYTES + 64;

type StreamItem = Result<(SubmitStreamResponse, Option<Charge>), Status>;

/// The generated server is not used, because its idle streams keep their buffers.
pub(super) fn add_updates_service(routes: Routes, ingress: CurrentIngress) -> Routes {
    let service = Router::new()
        .route("/curlew.v1.Updates/Submit", post(serve_unary_call))
        .route("/curlew.v1.Updates/SubmitStream", post(start_stream))
        .with_state(ingress);
    routes.into_axum_router().merge(service).into()
}

/// Yields when the node enters an epoch or starts to drain.
fn watch_notices(ingress: CurrentIngress) -> impl FusedStream<Item = ()> {
    let wait_for_change = |mut ingress: CurrentIngress| async {
        ingress.changed().await.ok().map(|()| ((), ingress))
    };
    futures::stream::unfold(ingress, wait_for_change).fuse()
}

/// Runs until the client has ended its requests and has all answers, or has disconnected.
async fn serve_stream(
    ingress: &CurrentIngress,
    caller: Arc<dyn Caller>,
    body: Body,
    output: &mpsc::Sender<StreamItem>,
) -> Result<(), Status> {
    let connection = caller.get_connection_id();
    let mut input = decode_messages(body, MAX_SUBMIT_BYTES);
    let (responder, mut responses) = Responder::new(caller);
    let (mut is_input_open, mut unanswered_count) = (true, 0);
    let mut last_certificate = Bytes::new();
    let mut notices = std::pin::pin!(watch_notices(ingress.clone()));
    while is_input_open || unanswered_count > 0 {
        let (mut response, charge) = tokio::select! {
            biased;
            Some(()) = notices.next() => (SubmitStreamResponse::default(), None),
            Some(result) = responses.recv() => result.map(|(response, charge)| (response, Some(charge)))?,
            message = input.try_next(), if is_input_open => {
                let Some(SubmitStreamRequest { requests }) = message? else {
                    is_input_open = false;
                    continue;
                };
                if !(1..=MAX_MESSAGE_REQUEST_COUNT).contains(&requests.len()) {
                    return Err(Status::invalid_argument(format!(
                        "a message has {} requests, expected 1 to {MAX_MESSAGE_REQUEST_COUNT}",
                        requests.len()
                    )));
                }
                unanswered_count += requests.len();
                let (responder, received_at) = (responder.clone(), Instant::now());
                ingress.borrow().submit_requests(connection, Submission { requests, responder, received_at });
                continue;
            }
        };
        let refused_count: usize = response
            .refusals
            .iter()
            .map(|refusal| refusal.tags.len())
            .sum();
        unanswered_count -= response.proofs.len() + refused_count;
        if response.certificate == last_certificate {
            response.certificate.clear();
        } else if !response.certificate.is_empty() {
            last_certificate = response.certificate.clone();
        }
        ingress.borrow().describe_state(&mut response);
        if output
            .send_timeout(Ok((response, charge)), SEND_TIMEOUT)
            .await
            .is_err()
        {
            break;
        }
    }
    Ok(())
}

async fn submit_request(
    ingress: CurrentIngress,
    caller: Arc<dyn Caller>,
    request: SubmitRequest,
) -> Result<tonic::Response<SubmitResponse>, Status> {
    let connection = caller.get_connection_id();
    let (responder, mut responses) = Responder::new(caller);
    ingress.borrow().submit_requests(
        connection,
        Submission {
            requests: vec![TaggedBytes {
                tag: 0,
                bytes: request.request,
                deadline_unix_us: request.deadline_unix_us,
            }],
            responder,
            received_at: Instant::now(),
        },
    );
    let answer = responses.recv().await.transpose()?;
    let mut response = answer.map(|(response, _)| response).unwrap_or_default();
    match (response.proofs.pop(), response.refusals.pop()) {
        (Some(proof), _) => Ok(tonic::Response::new(SubmitResponse {
            certificate: response.certificate,
            proof: proof.bytes,
        })),
        (_, Some(refusal)) => Err(Status::new(refusal.code.into(), refusal.message)),
        _ => Err(Status::unavailable("this node is stopping")),
    }
}

async fn serve_unary_call(
    State(ingress): State<CurrentIngress>,
    Extension(caller): Extension<Arc<dyn Caller>>,
    call: Request<axum::body::Body>,
) -> Response<Body> {
    let service = tower::service_fn(move |call: tonic::Request<SubmitRequest>| {
        submit_request(ingress.clone(), caller.clone(), call.into_inner())
    });
    let mut server =
        Grpc::new(SmallBufferCodec::default()).max_decoding_message_size(MAX_SUBMIT_BYTES);
    server.unary(service, call).await
}

async fn start_stream(
    State(mut ingress): State<CurrentIngress>,
    Extension(caller): Extension<Arc<dyn Caller>>,
    body: axum::body::Body,
) -> Response<Body> {
    let (output, mut receiver) = mpsc::channel(1);
    let mut first = SubmitStreamResponse::default();
    ingress.mark_unchanged();
    ingress.borrow().describe_state(&mut first);
    output.try_send(Ok((first, None))).ok();
    tokio::spawn(async move {
        if let Err(status) = serve_stream(&ingress, caller, Body::new(body), &output).await {
            output.send_timeout(Err(status), SEND_TIMEOUT).await.ok();
        }
    });
    let items = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
    encode_messages(items.map_ok(|(response, _)| response))
}
