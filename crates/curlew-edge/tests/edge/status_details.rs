//! A faulty server's `grpc-status-details-bin` fails only its call.

use std::convert::Infallible;

use bytes::Bytes;
use curlew_rpc::proto::GetCertificateRequest;
use curlew_rpc::proto::views_client::ViewsClient;
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::{HeaderMap, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio_rustls::TlsAcceptor;
use tonic::{Code, Status};

use crate::fixture::Fixture;

#[tokio::test]
async fn ignore_malformed_status_details_in_headers_and_trailers() {
    let fixture = Fixture::new();
    for (node, has_trailers) in [(0, false), (1, true)] {
        let service = hyper::service::service_fn(move |_| async move {
            let mut headers = HeaderMap::new();
            Status::aborted("refusal").add_header(&mut headers).unwrap();
            headers.insert(Status::GRPC_STATUS_DETAILS, "!".parse().unwrap());
            let trailers = has_trailers.then(|| std::mem::take(&mut headers));
            let frames = trailers.map(|map| Ok::<Frame<Bytes>, Infallible>(Frame::trailers(map)));
            let mut response = Response::new(StreamBody::new(futures::stream::iter(frames)));
            *response.headers_mut() = headers;
            Ok::<_, Infallible>(response)
        });
        let (listener, tls_config) = fixture.listen_as_node(usize::from(node));
        listener.set_nonblocking(true).unwrap();
        tokio::spawn(async move {
            let (stream, _) = tokio::net::TcpListener::from_std(listener)?
                .accept()
                .await?;
            let acceptor = TlsAcceptor::from(std::sync::Arc::new(tls_config));
            let stream = TokioIo::new(acceptor.accept(stream).await?);
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            anyhow::Ok(server.serve_connection(stream, service).await?)
        });
        let mut client = ViewsClient::new(fixture.connector.connect_node(node).unwrap());
        let call = client.get_certificate(GetCertificateRequest::default());
        assert_eq!(call.await.unwrap_err().code(), Code::Aborted);
    }
}
