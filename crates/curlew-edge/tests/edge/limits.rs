//! A client that uses up a limit of the server does not lock out another.

use std::net::SocketAddr;
use std::sync::Arc;

use curlew_client::Connector;
use curlew_client::follower::Subscription;
use curlew_rpc::proto::GetCertificateRequest;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::tls::{self, ServerIdentity};
use curlew_rpc::transport::Channel;
use curlew_server::ServerOptions;
use curlew_table::Delta;
use curlew_types::Height;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::fixture::{Fixture, Server};
use crate::support::*;

async fn is_served(channel: &Channel) -> bool {
    let mut client = ViewsClient::new(channel.clone());
    let result = client.get_certificate(GetCertificateRequest::default());
    result.await.is_ok()
}

/// Returns once the server has a view, and no connection.
async fn start_server(options: ServerOptions) -> (Fixture, Server, Height) {
    let mut fixture = Fixture::new();
    let server = fixture.start_server(0, options);
    let view = fixture.publish_view(&[&server], Delta::default());
    wait_until(async || is_served(&fixture.connector.connect_node(0).unwrap()).await).await;
    wait_until(async || server.publisher.get_metrics().connections.get() == 0).await;
    (fixture, server, view.get_height())
}

fn build_other_connector(fixture: &Fixture) -> Connector {
    let credential = fixture.authority.issue_credential("other").unwrap();
    Connector::new(
        Arc::clone(fixture.connector.get_cluster()),
        credential,
        None,
    )
    .unwrap()
}

/// Opens `count` connections that send `bytes` and nothing more.
async fn open_stalled_connections(
    address: SocketAddr,
    count: usize,
    bytes: &[u8],
) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    for _ in 0..count {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(bytes).await.ok();
        streams.push(stream);
    }
    streams
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_client_beside_idle_connections_and_stalled_handshakes() {
    let (fixture, _server, _) = start_server(build_options()).await;
    let (connector, cluster) = (&fixture.connector, fixture.connector.get_cluster());
    let config =
        tls::build_client_config(cluster, connector.get_credential(), ServerIdentity::Relay);
    let (name, mut client_hello) = (tls::SERVER_NAME.try_into().unwrap(), Vec::new());
    let mut session = rustls::ClientConnection::new(Arc::new(config.unwrap()), name).unwrap();
    session.write_tls(&mut client_hello).unwrap();

    let address = cluster.get_node(0).api_address;
    let _stalled = open_stalled_connections(address, 100, &client_hello).await;
    let _idle = open_stalled_connections(address, 3000, b"").await;
    assert!(is_served(&connector.connect_node(0).unwrap()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn evict_connections_only_from_heaviest_credential() {
    let options = ServerOptions {
        max_connection_count: 8,
        ..build_options()
    };
    let (fixture, server, height) = start_server(options).await;
    let mut channels = Vec::new();
    let mut open_channels = async || {
        for _ in 0..12 {
            channels.push(fixture.connector.connect_node(0).unwrap());
            assert!(is_served(channels.last().unwrap()).await);
        }
    };
    open_channels().await;
    let channel = build_other_connector(&fixture).connect_node(0).unwrap();
    let _subscription = Subscription::open(channel, Some(height), true)
        .await
        .unwrap();
    open_channels().await;
    let metrics = server.publisher.get_metrics();
    assert_eq!(
        (metrics.connections.get(), metrics.subscribers.get()),
        (8, 1)
    );
    assert_eq!(metrics.evictions.get(), 25 - 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn share_subscriptions_and_transfers_equally_between_credentials() {
    for (max_subscriber_count, max_transfer_count) in [(4, 100), (100, 4)] {
        let options = ServerOptions {
            max_subscriber_count,
            max_transfer_count,
            ..build_options()
        };
        let (fixture, _server, _) = start_server(options).await;
        let mut subscriptions = Vec::new();
        let other = build_other_connector(&fixture);
        for (connector, expected_count) in [(&fixture.connector, 4), (&other, 4 + 2)] {
            for _ in 0..6 {
                let channel = connector.connect_node(0).unwrap();
                if let Ok(mut subscription) = Subscription::open(channel, None, false).await
                    && subscription.receive_update().await.is_ok()
                {
                    subscriptions.push(subscription);
                }
            }
            assert_eq!(subscriptions.len(), expected_count);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_next_hop_report_beside_idle_http_connections() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::new();
    let relay = fixture.start_relay(&directory).await;
    let address = relay.get_http_address().unwrap();
    let _idle = open_stalled_connections(address, 1100, b"").await;
    let request = b"PUT /v1/next-hops/192.0.2.1 HTTP/1.0\r\nContent-Type: application/json\r\n\
                    Content-Length: 17\r\n\r\n{\"healthy\":false}";
    let mut response = String::new();
    let stream = &mut open_stalled_connections(address, 1, request).await[0];
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn admit_transfer_while_other_credentials_hold_all() {
    let (fixture, server, _) = start_server(build_options()).await;
    let start_transfer = async |channel| {
        let mut subscription = Subscription::open(channel, None, false).await.unwrap();
        let update = subscription.receive_update().await.unwrap();
        assert!(update.transfer_id.is_some());
        subscription
    };
    let (max_count, mut transfers) = (build_options().max_transfer_count, Vec::new());
    let others = Vec::from_iter((0..64).map(|_| build_other_connector(&fixture)));
    for connector in others.iter().cycle().take(max_count) {
        transfers.push(start_transfer(connector.connect_node(0).unwrap()).await);
    }
    let _transfer = start_transfer(fixture.connector.connect_node(0).unwrap()).await;
    assert_eq!(
        server.publisher.get_metrics().transfers.get(),
        max_count as i64
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_error_that_repeats_its_request() {
    let (fixture, _server, _) = start_server(build_options()).await;
    let mut client = ServerReflectionClient::new(fixture.connector.connect_node(0).unwrap());
    for (length, expected_code) in [(3_000, Some(tonic::Code::NotFound)), (1 << 20, None)] {
        let request = ServerReflectionRequest {
            host: String::new(),
            message_request: Some(MessageRequest::FileContainingSymbol("x".repeat(length))),
        };
        let call = client.server_reflection_info(futures::stream::iter([request]));
        // Reflection ends its call without an error at a request that is too long.
        let status = call.await.unwrap().into_inner().message().await.err();
        assert_eq!(status.as_ref().map(tonic::Status::code), expected_code);
        assert!(status.is_none_or(|status| status.message().len() <= 1024));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn charge_requests_that_their_handler_does_not_read() {
    let (fixture, server, _) = start_server(build_options()).await;
    let mut client = ServerReflectionClient::new(fixture.connector.connect_node(0).unwrap());
    let request = ServerReflectionRequest {
        host: "x".repeat(3_000),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let call = client.server_reflection_info(futures::stream::repeat(request));
    let _unread_responses = call.await.unwrap();
    wait_until(async || server.publisher.get_metrics().refusals.get() > 0).await;
}
