//! A real server's HTTP/2 flow control, against a client that chooses each frame.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use curlew_rpc::proto::TaggedBytes;
use curlew_rpc::tls::{self, ClientAuthority, Credential, ServerIdentity};
use curlew_types::genesis::{Spec, generate_cluster};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use tonic::body::Body;

use super::request_body::MESSAGE_HEADER_BYTES;
use crate::{GrpcServer, ServerOptions, ViewPublisher, decode_messages, encode_messages};

const COUNTING_PATH: &str = "/curlew.v1.Updates/SubmitStream";
const UNREAD_PATH: &str = "/curlew.v1.Epochs/Seal";
const TIMEOUT: Duration = Duration::from_secs(60);
/// A gRPC message with one field.
const SMALL_MESSAGE: Bytes = Bytes::from_static(&[0, 0, 0, 0, 2, 8, 1]);

/// Answers with one message, whose tag is the number of messages in `body`.
async fn count_messages(body: axum::body::Body) -> Response<Body> {
    let messages = decode_messages::<TaggedBytes>(Body::new(body), 100);
    let add_message = async |mut total: TaggedBytes, _| {
        total.tag += 1;
        Ok(total)
    };
    encode_messages(stream::once(
        messages.try_fold(TaggedBytes::default(), add_message),
    ))
}

async fn hold_body(_body: axum::body::Body) {
    std::future::pending().await
}

/// Runs `test` with one connection, and the runtime of the server's calls.
fn run_with_server(test: impl AsyncFnOnce(SendRequest<Body>, &Runtime)) {
    let authority = ClientAuthority::generate().unwrap();
    let spec = Spec {
        client_ca_certificates: vec![authority.get_certificate_der()],
        ..Spec::new(4)
    };
    let generated = generate_cluster(&spec, &mut rand::rng()).unwrap();
    let credential = Credential::from_node_keys(&generated.node_keys[0]).unwrap();
    let server_config = tls::build_server_config(&generated.cluster, &credential).unwrap();
    let credential = authority.issue_credential("client").unwrap();
    let client_config =
        tls::build_client_config(&generated.cluster, &credential, ServerIdentity::Unverified);

    let routes = Router::new()
        .route(COUNTING_PATH, post(count_messages))
        .route(UNREAD_PATH, post(hold_body));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let build_runtime = || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).enable_all().build().unwrap()
    };
    let (server_runtime, publisher) = (build_runtime(), ViewPublisher::new());
    let _server = server_runtime.block_on(async {
        let options = ServerOptions::default();
        GrpcServer::start(listener, server_config, &publisher, routes.into(), options).unwrap()
    });
    build_runtime().block_on(async {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(4 << 20).unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(client_config.unwrap()));
        let name = tls::SERVER_NAME.try_into().unwrap();
        let stream = (connector.connect(name, socket.connect(address).await.unwrap())).await;
        let (client, connection) = Builder::new(TokioExecutor::new())
            .max_send_buf_size(1 << 10)
            .handshake(TokioIo::new(stream.unwrap()))
            .await
            .unwrap();
        tokio::spawn(connection);
        timeout(TIMEOUT, test(client, &server_runtime))
            .await
            .unwrap();
    });
}

/// Also returns the number of bytes that HTTP/2 has taken from `frames`.
fn build_request(
    path: &str,
    frames: impl Stream<Item = Bytes> + Send + 'static,
) -> (Request<Body>, watch::Receiver<usize>) {
    let (sender, taken_bytes) = watch::channel(0);
    let frames = frames.map(move |bytes| {
        sender.send_modify(|byte_count| *byte_count += bytes.len());
        Ok::<_, Infallible>(Frame::data(bytes))
    });
    let request = Request::post(format!("https://curlew{path}"));
    let body = Body::new(StreamBody::new(frames));
    (request.body(body).unwrap(), taken_bytes)
}

async fn read_count(response: Response<hyper::body::Incoming>) -> u64 {
    let bytes = response.into_body().collect().await.unwrap().to_bytes();
    let message = TaggedBytes::decode(&bytes[MESSAGE_HEADER_BYTES..]);
    message.unwrap().tag
}

#[test]
fn keep_stream_whose_small_messages_accumulate_during_stall() {
    const MESSAGE_COUNT: usize = 30_000;
    run_with_server(async |mut client, server_runtime| {
        let (report_stall, stall) = oneshot::channel();
        let messages = stream::once(stall)
            .flat_map(|_| stream::repeat(SMALL_MESSAGE))
            .take(MESSAGE_COUNT);
        let (request, mut taken_bytes) = build_request(COUNTING_PATH, messages);
        let response = client.send_request(request).await.unwrap();
        let (end_stall, stall_end) = std::sync::mpsc::channel::<()>();
        server_runtime.spawn(async move {
            report_stall.send(()).unwrap();
            stall_end.recv().ok();
        });
        // h2's budget holds about 8,400 of these frames.
        let backlog_bytes = MESSAGE_COUNT / 2 * SMALL_MESSAGE.len();
        let is_backlogged = |&byte_count: &usize| byte_count >= backlog_bytes;
        taken_bytes.wait_for(is_backlogged).await.unwrap();
        drop(end_stall);
        assert_eq!(read_count(response).await, MESSAGE_COUNT as u64);
    });
}

#[test]
fn serve_call_beside_one_whose_handler_does_not_read() {
    run_with_server(async |mut client, _| {
        let frames = stream::repeat(Bytes::from(vec![0; 16 << 10]));
        let (request, mut taken_bytes) = build_request(UNREAD_PATH, frames);
        let _unread_call = tokio::spawn(client.send_request(request));
        let has_filled_window = |&byte_count: &usize| byte_count > 2 << 20;
        taken_bytes.wait_for(has_filled_window).await.unwrap();
        let (request, _) = build_request(COUNTING_PATH, stream::iter([SMALL_MESSAGE]));
        let response = client.send_request(request).await.unwrap();
        assert_eq!(read_count(response).await, 1);
    });
}
