//! The `Updates` service. Both of its calls feed the node's [`Ingress`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_rpc::proto::updates_server::Updates;
use curlew_rpc::proto::{
    MAX_MESSAGE_REQUEST_COUNT, SubmitRequest, SubmitResponse, SubmitStreamRequest,
    SubmitStreamResponse, TaggedBytes,
};
use curlew_server::ConnectionId;
use curlew_types::DELTA;
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming};

use super::ingress::Ingress;
use super::request_queue::Submission;
use super::responses::Responder;

/// A stream whose client takes no response for this long is closed, which frees its proofs.
const SEND_TIMEOUT: Duration = DELTA.saturating_mul(100);

type StreamItem = Result<SubmitStreamResponse, Status>;

pub(super) struct UpdatesService(pub Arc<Ingress>);

fn get_connection<T>(request: &Request<T>) -> ConnectionId {
    *request
        .extensions()
        .get()
        .expect("the server adds a ConnectionId to each call")
}

/// Runs until the client has ended its requests and has all answers, or has disconnected.
async fn serve_stream(
    ingress: &Ingress,
    call: Request<Streaming<SubmitStreamRequest>>,
    output: &mpsc::Sender<StreamItem>,
) -> Result<(), Status> {
    let (connection, mut input) = (get_connection(&call), call.into_inner());
    let (responder, mut responses) = Responder::new();
    let (mut is_input_open, mut is_draining, mut unanswered_count) = (true, false, 0);
    let mut last_certificate = Bytes::new();
    let mut draining = std::pin::pin!(ingress.draining.cancelled());
    while is_input_open || unanswered_count > 0 {
        let mut response = tokio::select! {
            biased;
            () = &mut draining, if !is_draining => {
                is_draining = true;
                SubmitStreamResponse::default()
            }
            Some(response) = responses.recv() => response,
            message = input.message(), if is_input_open => {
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
                ingress.submit_requests(connection, Submission { requests, responder, received_at });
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
        (response.credit, response.is_draining) = (ingress.get_credit(), is_draining);
        if output
            .send_timeout(Ok(response), SEND_TIMEOUT)
            .await
            .is_err()
        {
            break;
        }
    }
    Ok(())
}

#[tonic::async_trait]
impl Updates for UpdatesService {
    type SubmitStreamStream = BoxStream<'static, StreamItem>;

    async fn submit(
        &self,
        call: Request<SubmitRequest>,
    ) -> Result<Response<SubmitResponse>, Status> {
        let (connection, (responder, mut responses)) = (get_connection(&call), Responder::new());
        let requests = vec![TaggedBytes {
            tag: 0,
            bytes: call.into_inner().request,
        }];
        self.0.submit_requests(
            connection,
            Submission {
                requests,
                responder,
                received_at: Instant::now(),
            },
        );
        let mut response = responses.recv().await.unwrap_or_default();
        match (response.proofs.pop(), response.refusals.pop()) {
            (Some(proof), _) => Ok(Response::new(SubmitResponse {
                certificate: response.certificate,
                proof: proof.bytes,
            })),
            (_, Some(refusal)) => Err(Status::new(refusal.code.into(), refusal.message)),
            _ => Err(Status::unavailable("this node is stopping")),
        }
    }

    async fn submit_stream(
        &self,
        call: Request<Streaming<SubmitStreamRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>, Status> {
        let (ingress, (output, mut receiver)) = (self.0.clone(), mpsc::channel(1));
        let first = SubmitStreamResponse {
            credit: ingress.get_credit(),
            ..Default::default()
        };
        output.try_send(Ok(first)).ok();
        tokio::spawn(async move {
            if let Err(status) = serve_stream(&ingress, call, &output).await {
                output.send_timeout(Err(status), SEND_TIMEOUT).await.ok();
            }
        });
        Ok(Response::new(
            futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed(),
        ))
    }
}
