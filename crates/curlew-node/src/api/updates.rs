//! The `Updates` service. Both of its calls feed the node's [`Ingress`].

use std::sync::Arc;
use std::time::Instant;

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
use curlew_server::{Caller, decode_messages, encode_messages};
use curlew_types::MAX_REQUEST_BYTES;
use futures::TryStreamExt;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::service::Routes;

use super::ingress::CurrentIngress;
use super::request_queue::Submission;
use super::responses::Responder;

/// The largest request with its protobuf framing.
const MAX_SUBMIT_BYTES: usize = MAX_REQUEST_BYTES + 64;

/// The generated server is not used, because its idle streams keep their buffers.
pub(super) fn add_updates_service(routes: Routes, ingress: CurrentIngress) -> Routes {
    let service = Router::new()
        .route("/curlew.v1.Updates/Submit", post(serve_unary_call))
        .route("/curlew.v1.Updates/SubmitStream", post(start_stream))
        .with_state(ingress);
    routes.into_axum_router().merge(service).into()
}

/// Submits each message at once, so that HTTP/2 holds none. Also queues a response whenever the node
/// enters an epoch or starts to drain.
async fn read_requests(
    mut ingress: CurrentIngress,
    body: Body,
    responder: &Responder,
) -> Result<(), Status> {
    let (connection, current) = (responder.get_connection_id(), ingress.clone());
    let mut messages = decode_messages(body, MAX_SUBMIT_BYTES);
    let send_notices = async {
        while ingress.changed().await.is_ok() {
            responder.send_response(SubmitStreamResponse::default());
        }
        std::future::pending().await
    };
    let submit_messages = async {
        while let Some(SubmitStreamRequest { requests }) = messages.try_next().await?
            && !responder.is_closed()
        {
            if !(1..=MAX_MESSAGE_REQUEST_COUNT).contains(&requests.len()) {
                return Err(Status::invalid_argument(format!(
                    "a message has {} requests, expected 1 to {MAX_MESSAGE_REQUEST_COUNT}",
                    requests.len()
                )));
            }
            let submission = Submission {
                requests,
                responder: responder.clone(),
                received_at: Instant::now(),
            };
            current.borrow().submit_requests(connection, submission);
        }
        Ok(())
    };
    tokio::select! {
        result = submit_messages => result,
        result = send_notices => result,
    }
}

async fn submit_request(
    ingress: CurrentIngress,
    caller: Arc<dyn Caller>,
    request: SubmitRequest,
) -> Result<tonic::Response<SubmitResponse>, Status> {
    let connection = caller.get_connection_id();
    let (responder, mut responses) = Responder::new(caller, false);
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

/// The response ends once the client has ended its requests, and all of them have been answered.
async fn start_stream(
    State(mut ingress): State<CurrentIngress>,
    Extension(caller): Extension<Arc<dyn Caller>>,
    body: axum::body::Body,
) -> Response<Body> {
    let (responder, mut responses) = Responder::new(caller, true);
    responder.send_response(SubmitStreamResponse::default());
    ingress.mark_unchanged();
    let (current, mut last_certificate) = (ingress.clone(), Bytes::new());
    let reader = AbortOnDropHandle::new(tokio::spawn(async move {
        if let Err(status) = read_requests(ingress, Body::new(body), &responder).await {
            responder.fail_call(status);
        }
    }));
    let responses = futures::stream::poll_fn(move |context| responses.poll_recv(context));
    encode_messages(responses.map_ok(move |(mut response, _)| {
        let _reader = &reader;
        if response.certificate == last_certificate {
            response.certificate.clear();
        } else if !response.certificate.is_empty() {
            last_certificate = response.certificate.clone();
        }
        current.borrow().describe_state(&mut response);
        response
    }))
}
