use std::sync::Arc;

use curlew_client::follower::Subscription;
use curlew_client::{Client, Connector};
use curlew_edge::{Relay, RelayConfig};
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{
    GetCertificateRequest, GetChunkRequest, GetEntriesRequest, LookupAddressRequest, ProofResponse,
    SplitKeySpaceRequest,
};
use curlew_rpc::tls::ClientAuthority;
use curlew_server::ServerOptions;
use curlew_table::Delta;
use curlew_types::Height;
use futures::StreamExt;
use tonic::{Code, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use crate::fixture::Fixture;
use crate::support::*;

async fn open_subscription(
    fixture: &Fixture,
    height: Option<Height>,
) -> Result<Subscription, Status> {
    Subscription::open(fixture.connector.connect_node(0).unwrap(), height, false).await
}

/// Connects to node 0 and waits until it serves a view.
async fn connect_client(fixture: &Fixture) -> ViewsClient<curlew_rpc::transport::Channel> {
    let mut client = ViewsClient::new(fixture.connector.connect_node(0).unwrap());
    wait_until(async || {
        client
            .get_certificate(GetCertificateRequest::default())
            .await
            .is_ok()
    })
    .await;
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn prove_reads_to_client() {
    let (mut fixture, server) = start_cluster();
    fixture.publish_view(
        &[&server],
        parse_routes(1, &["192.0.2.0/24 10.0.0.1", "192.0.2.0/25"]),
    );
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10_000));
    follow_to_view(&mut fixture.start_follower(None), &view).await;
    let directory = tempfile::tempdir().unwrap();
    let client = Client::new(fixture.connector.clone(), directory.path()).unwrap();

    let read = client
        .lookup_address("192.0.2.1".parse().unwrap())
        .await
        .unwrap();
    assert_eq!(read.value.unwrap().0.to_string(), "192.0.2.0/24");
    assert_eq!(
        client
            .lookup_address("2001:db8::1".parse().unwrap())
            .await
            .unwrap()
            .value,
        None
    );
    let (prefixes, routes): (Vec<_>, Vec<_>) = view.get_table().iter_routes().take(10_000).unzip();
    let entries = client.read_prefixes(&prefixes).await.unwrap().value;
    assert!(
        entries
            .into_iter()
            .map(|entry| entry.unwrap().route.unwrap())
            .eq(routes)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_invalid_requests() {
    let (mut fixture, server) = start_cluster();
    assert_eq!(
        open_subscription(&fixture, None)
            .await
            .err()
            .unwrap()
            .code(),
        Code::Unavailable
    );
    fixture.publish_view(&[&server], Delta::default());
    let mut client = connect_client(&fixture).await;
    let mut subscription = open_subscription(&fixture, None).await.unwrap();
    let transfer_id = subscription
        .receive_update()
        .await
        .unwrap()
        .transfer_id
        .unwrap();

    let build_request = |prefix: &str, count| GetEntriesRequest {
        prefixes: vec![prefix.into(); count],
        ..Default::default()
    };
    for (status, expected_text) in [
        (
            client
                .get_entries(build_request("192.0.2.1/24", 1))
                .await
                .unwrap_err(),
            "192.0.2.1/24",
        ),
        (
            client
                .get_entries(build_request("::/0", 10_001))
                .await
                .unwrap_err(),
            "10001",
        ),
        (
            client
                .lookup_address(LookupAddressRequest::default())
                .await
                .unwrap_err(),
            "address",
        ),
        (
            client
                .split_key_space(SplitKeySpaceRequest { part_count: 0 })
                .await
                .unwrap_err(),
            "part_count",
        ),
        (
            client
                .get_chunk(GetChunkRequest {
                    transfer_id,
                    query: "x".into(),
                })
                .await
                .unwrap_err(),
            "query",
        ),
    ] {
        assert_eq!(status.code(), Code::InvalidArgument, "{status}");
        assert!(status.message().contains(expected_text), "{status}");
    }
    let status = client
        .get_chunk(GetChunkRequest::default())
        .await
        .unwrap_err();
    assert_eq!(status.code(), Code::FailedPrecondition);
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_reads_and_other_services_on_one_connection() {
    let (mut fixture, server) = start_cluster();
    fixture.publish_view(&[&server], parse_routes(1, &["192.0.2.0/24 10.0.0.1"]));
    drop(connect_client(&fixture).await);
    let channel = fixture.connector.connect_node(0).unwrap();
    let mut subscription = Subscription::open(channel.clone(), None, true)
        .await
        .unwrap();
    run_with_timeout(subscription.receive_update())
        .await
        .unwrap();
    for _ in 0..2 {
        let request = LookupAddressRequest {
            address: "192.0.2.1".into(),
            include_routes: true,
            minimum_height: None,
        };
        let response = ViewsClient::new(channel.clone())
            .lookup_address(request)
            .await
            .unwrap();
        assert_eq!(response.get_ref().routes[0].next_hops, ["10.0.0.1"]);
        let response = HealthClient::new(channel.clone())
            .check(HealthCheckRequest::default())
            .await
            .unwrap();
        assert_eq!(response.get_ref().status(), ServingStatus::Serving);
    }
    // The subscription outlives the connection's move to the writers' runtime.
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..100));
    let update = run_with_timeout(subscription.receive_update())
        .await
        .unwrap();
    assert_eq!(update.certificate.header.height, view.get_height());
    let connections = &server.publisher.get_metrics().connections;
    wait_until(async || connections.get() == 1).await;
    drop((channel, subscription));
    wait_until(async || connections.get() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_credential_of_unknown_authority() {
    let (mut fixture, server) = start_cluster();
    fixture.publish_view(&[&server], Delta::default());
    connect_client(&fixture).await;
    let credential = ClientAuthority::generate()
        .unwrap()
        .issue_credential("relay")
        .unwrap();
    fixture.connector = Connector::new(
        Arc::clone(fixture.connector.get_cluster()),
        credential,
        None,
    )
    .unwrap();
    assert!(open_subscription(&fixture, None).await.is_err());
    wait_until(async || server.publisher.get_metrics().failed_handshakes.get() > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn enforce_transfer_subscriber_and_connection_limits() {
    let mut fixture = Fixture::new();
    let server = fixture.start_server(
        0,
        ServerOptions {
            max_connection_count: 4,
            max_transfer_count: 1,
            ..build_options()
        },
    );
    let metrics = server.publisher.get_metrics();
    let height = Some(
        fixture
            .publish_view(&[&server], Delta::default())
            .get_height(),
    );
    let mut client = connect_client(&fixture).await;

    let mut admitted = open_subscription(&fixture, None).await.unwrap();
    assert!(
        admitted
            .receive_update()
            .await
            .unwrap()
            .transfer_id
            .is_some()
    );
    let refused = async {
        open_subscription(&fixture, None)
            .await?
            .receive_update()
            .await
    };
    assert!(
        refused
            .await
            .unwrap_err()
            .message()
            .contains("max_transfer_count 1")
    );
    drop(admitted);
    wait_until(async || {
        (
            metrics.transfers.get(),
            metrics.subscribers.get(),
            metrics.connections.get(),
        ) == (0, 0, 1)
    })
    .await;

    let _subscriptions =
        futures::future::try_join_all((0..3).map(|_| open_subscription(&fixture, height)))
            .await
            .unwrap();
    let status = client
        .subscribe(curlew_rpc::proto::SubscribeRequest::default())
        .await
        .unwrap_err();
    assert!(
        status.message().contains("max_subscriber_count 3"),
        "{status}"
    );
    let mut fifth_client = ViewsClient::new(fixture.connector.connect_node(0).unwrap());
    let request = GetCertificateRequest::default();
    fifth_client.get_certificate(request).await.unwrap();
    assert_eq!((metrics.connections.get(), metrics.evictions.get()), (4, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn encode_delta_once_and_only_for_subscribers() {
    let (mut fixture, server) = start_cluster();
    let metrics = server.publisher.get_metrics();
    let views: Vec<_> = (1..10)
        .map(|version| fixture.publish_view(&[&server], generate_routes(version, 0..100)))
        .collect();
    connect_client(&fixture).await;
    let mut subscriptions = Vec::new();
    for _ in 0..20 {
        subscriptions.push(
            open_subscription(&fixture, Some(views[8].get_height()))
                .await
                .unwrap(),
        );
    }
    assert_eq!(metrics.encoded_deltas.get(), 0);

    for (encoded_count, record_count) in [(1, 100), (2, 20_000)] {
        let delta = generate_routes(10 + encoded_count, 0..record_count);
        fixture.publish_view(&[&server], delta.clone());
        for subscription in &mut subscriptions {
            let update = run_with_timeout(subscription.receive_update())
                .await
                .unwrap();
            assert!(Delta::decode(&update.delta, 20_000).unwrap() == delta);
        }
        assert_eq!(metrics.encoded_deltas.get(), encoded_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_deltas_for_stalled_subscriber_without_delaying_others() {
    const VIEW_COUNT: u64 = 80;
    let (mut fixture, server) = start_cluster();
    let first_view = fixture.publish_view(&[&server], Delta::default());
    connect_client(&fixture).await;
    let mut stalled = open_subscription(&fixture, Some(first_view.get_height()))
        .await
        .unwrap();
    let mut follower = fixture.start_follower(Some(first_view.clone()));

    // 13 MB of deltas, of which the receive window holds 4 MiB.
    let mut view = first_view.clone();
    for version in 1..=VIEW_COUNT {
        view = fixture.publish_view(&[&server], generate_routes(version, 0..10_000));
        follow_to_view(&mut follower, &view).await;
    }

    let (mut table, mut update_count) = (first_view.get_table().clone(), 0);
    while table != *view.get_table() {
        let update = run_with_timeout(stalled.receive_update()).await.unwrap();
        table = table.join_delta(&Delta::decode(&update.delta, 10_000).unwrap());
        assert_eq!(table.get_root(), update.certificate.header.root);
        update_count += 1;
    }
    assert!(
        update_count < VIEW_COUNT / 2,
        "update_count is {update_count}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn request_views_only_for_subscribers_and_waiting_reads() {
    let (mut fixture, server) = start_cluster();
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    tokio::time::sleep(50 * build_options().update_interval).await;
    assert!(!server.publisher.take_view_request());
    let mut client = connect_client(&fixture).await;
    let mut height = view.get_height();
    for is_waiting in [false, true] {
        height.sequence += u64::from(is_waiting);
        let minimum_height = Some(height.into());
        let request = GetCertificateRequest { minimum_height };
        client.get_certificate(request).await.unwrap();
        assert_eq!(server.publisher.take_view_request(), is_waiting);
    }

    let mut follower = fixture.start_follower(None);
    follow_to_view(&mut follower, &view).await;
    fixture.publish_view(&[&server], generate_routes(2, 0..10));
    wait_until(async || server.publisher.take_view_request()).await;
    // No timer lies between one view and the request for the next.
    for version in 3..10 {
        fixture.publish_view(&[&server], generate_routes(version, 0..10));
        assert!(server.publisher.take_view_request());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_responses_of_client_that_stops_reading() {
    let (mut fixture, server) = start_cluster();
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..64_000));
    let mut client = connect_client(&fixture).await;
    let build_request = |prefix_count: u32| GetEntriesRequest {
        prefixes: (0..prefix_count)
            .map(|index| format!("10.0.{}.{}/32", index / 4, index % 4 * 64))
            .collect(),
        ..Default::default()
    };
    // As a stream, a response can be left unread.
    let mut stalled_client = tonic::client::Grpc::new(fixture.connector.connect_node(0).unwrap());
    let mut unread_responses = Vec::new();
    while server.publisher.get_metrics().refusals.get() == 0 {
        assert!(
            unread_responses.len() < 250,
            "250 unread responses of over 500 kB were not refused"
        );
        let path = "/curlew.v1.Views/GetEntries".parse().unwrap();
        let codec = tonic_prost::ProstCodec::<_, ProofResponse>::default();
        stalled_client.ready().await.unwrap();
        let call =
            stalled_client.server_streaming(tonic::Request::new(build_request(1000)), path, codec);
        unread_responses.push(run_with_timeout(call).await);
    }

    client.get_entries(build_request(1)).await.unwrap();
    let mut follower = fixture.start_follower(Some(view));
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..20_000));
    follow_to_view(&mut follower, &view).await;

    // Another connection takes the memory from the one that holds it.
    client.get_entries(build_request(1000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_memory_of_incomplete_requests() {
    let (mut fixture, server) = start_cluster();
    fixture.publish_view(&[&server], Delta::default());
    let mut client = connect_client(&fixture).await;
    let build_request = |count| GetEntriesRequest {
        prefixes: vec!["2001:db8:aaaa:bbbb:cccc:dddd:eeee:ffff/128".into(); count],
        ..Default::default()
    };
    // 400 requests of 440 kB whose streams never end.
    let channel = fixture.connector.connect_node(0).unwrap();
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..400 {
        let mut grpc = tonic::client::Grpc::new(channel.clone());
        calls.spawn(async move {
            let message = GetEntriesRequest {
                prefixes: vec!["0".repeat(440_000)],
                ..Default::default()
            };
            let messages = futures::stream::iter([message]).chain(futures::stream::pending());
            let path = "/curlew.v1.Views/GetEntries".parse().unwrap();
            let codec = tonic_prost::ProstCodec::<_, ProofResponse>::default();
            grpc.ready().await.unwrap();
            grpc.client_streaming(tonic::Request::new(messages), path, codec)
                .await
        });
    }
    let status = run_with_timeout(calls.join_next())
        .await
        .unwrap()
        .unwrap()
        .unwrap_err();
    assert!(
        status.message().contains("max_incomplete_request_bytes"),
        "{status}"
    );
    client.get_entries(build_request(100)).await.unwrap();

    client.get_entries(build_request(10_000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_readiness_of_relay_in_grpc_health() {
    let (mut fixture, server) = start_cluster();
    let directory = tempfile::tempdir().unwrap();
    let config = RelayConfig {
        grpc_listen: Some(([127, 0, 0, 1], 0).into()),
        max_age: std::time::Duration::from_secs(2),
        ..fixture.build_relay_config(&directory)
    };
    let relay = Relay::start(config).await.unwrap();
    let channel = (fixture.connector).connect_relay(relay.get_grpc_address().unwrap());
    let mut client = HealthClient::new(channel.unwrap());
    let response = client.watch(HealthCheckRequest::default()).await.unwrap();
    let mut statuses = (response.into_inner()).map(|message| message.unwrap().status());
    let mut receive_status = async || run_with_timeout(statuses.next()).await.unwrap();
    assert_eq!(receive_status().await, ServingStatus::NotServing);
    let publish_views = wait_until(async || {
        fixture.publish_view(&[&server], Delta::default());
        false
    });
    tokio::select! {
        status = receive_status() => assert_eq!(status, ServingStatus::Serving),
        () = publish_views => unreachable!(),
    }
    assert_eq!(receive_status().await, ServingStatus::NotServing);
}

#[tokio::test(flavor = "multi_thread")]
async fn send_forwarded_view_to_subscribers_but_not_to_reads() {
    let (mut fixture, server) = start_cluster();
    let first = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    let mut client = connect_client(&fixture).await;
    let mut follower = fixture.start_follower(Some(first.clone()));
    let adoption = fixture.certify_view(generate_routes(2, 0..10));
    server.publisher.forward(adoption.clone());
    follow_to_view(&mut follower, &adoption.view).await;
    let mut read_height = async || {
        let minimum_height = Some(adoption.view.get_height().into());
        let response = client
            .get_certificate(GetCertificateRequest { minimum_height })
            .await;
        let certificate = response.unwrap().into_inner().certificate;
        borsh::from_slice::<curlew_types::WireCertificate>(&certificate)
            .unwrap()
            .header
            .height
    };
    assert_eq!(read_height().await, first.get_height());
    server.publisher.publish(adoption.clone());
    wait_until(async || read_height().await == adoption.view.get_height()).await;
}
