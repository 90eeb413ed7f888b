use std::time::Duration;

use curlew_client::follower::Upstream;
use curlew_edge::Relay;
use curlew_table::Delta;
use serde_json::{Value, json};
use tempfile::tempdir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::faulty_server::start_cut_off_server;
use crate::fixture::{Fixture, bind_port, get_address, open_listener};
use crate::support::*;

/// Returns the status code and the body, as a JSON string if it is not JSON.
async fn send_request(
    relay: &Relay,
    request_line: &str,
    headers: &str,
    body: &str,
) -> (u16, Value) {
    let mut stream = tokio::net::TcpStream::connect(relay.get_http_address().unwrap())
        .await
        .unwrap();
    let head = format!("{request_line} HTTP/1.0\r\n{headers}Content-Type: application/json\r\n");
    stream
        .write_all(format!("{head}Content-Length: {}\r\n\r\n{body}", body.len()).as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (
        head[9..12].parse().unwrap(),
        body.parse().unwrap_or_else(|_| body.into()),
    )
}

pub async fn get_path(relay: &Relay, path: &str) -> (u16, Value) {
    send_request(relay, &format!("GET {path}"), "", "").await
}

async fn get_next_hop(relay: &Relay) -> Value {
    let (_, body) = get_path(relay, "/v1/lookup/192.0.2.1").await;
    json!([body["next_hop"], body["healthy"]])
}

#[tokio::test(flavor = "multi_thread")]
async fn answer_with_age_and_keep_answering_while_not_ready() {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let mut config = fixture.build_relay_config(&directory);
    config.max_age = Duration::from_secs(600);
    let relay = Relay::start(config).await.unwrap();
    assert_eq!(get_path(&relay, "/v1/lookup/192.0.2.1").await.0, 503);
    assert_eq!(get_path(&relay, "/ready").await.0, 503);

    fixture.view_age_us = 3_600_000_000;
    let view = fixture.publish_view(
        &[&server],
        parse_routes(1, &["2001:db8::/32 10.0.0.1 10.0.0.2"]),
    );
    wait_for_install(&relay, &view).await;
    for (path, expected_status) in [
        ("/v1/lookup/2001:db8::1", 200),
        ("/v1/lookup/192.0.2.1", 404),
        ("/v1/status", 200),
        ("/ready", 503),
    ] {
        let (status, body) = get_path(&relay, path).await;
        assert_eq!(status, expected_status, "{path}");
        assert!(body["age_ms"].as_u64().unwrap() >= 3_600_000, "{body}");
        assert_eq!(body["height"], json!([1, 0, 1]));
        assert_eq!(body["certificate"]["signers"], json!([0, 1, 2]));
    }
    let (_, body) = get_path(&relay, "/v1/lookup/2001:db8::1").await;
    assert_eq!(
        json!([body["prefix"], body["next_hops"], body["metric"]]),
        json!(["2001:db8::/32", ["10.0.0.1", "10.0.0.2"], 10])
    );
    assert_eq!(get_path(&relay, "/v1/lookup/192.0.2").await.0, 400);

    fixture.view_age_us = 0;
    wait_for_install(&relay, &fixture.publish_view(&[&server], Delta::default())).await;
    assert_eq!(get_path(&relay, "/ready").await.0, 200);
    let (_, metrics) = get_path(&relay, "/metrics").await;
    assert!(
        metrics.as_str().unwrap().contains("\ncurlew_edge_routes 1"),
        "{metrics}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_ready_only_after_second_view() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let mut config = fixture.build_relay_config(&directory);
    config.max_age = Duration::MAX;
    let relay = Relay::start(config).await.unwrap();
    // With a slow clock, the last view of a cut-off upstream can have the current time too.
    for expected_status in [503, 200] {
        wait_for_install(&relay, &fixture.publish_view(&[&server], Delta::default())).await;
        assert_eq!(get_path(&relay, "/ready").await.0, expected_status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_growing_age_with_slow_clock() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    fixture.view_age_us = -3_600_000_000;
    let mut config = fixture.build_relay_config(&directory);
    config.max_age = Duration::from_millis(500);
    let relay = Relay::start(config.clone()).await.unwrap();
    wait_for_install(&relay, &fixture.publish_view(&[&server], Delta::default())).await;
    assert_eq!(get_path(&relay, "/ready").await.0, 503);
    let mut view = None;
    wait_until(async || {
        view = Some(fixture.publish_view(&[&server], Delta::default()));
        get_path(&relay, "/ready").await.0 == 200
    })
    .await;
    wait_for_install(&relay, &view.unwrap()).await;

    tokio::time::sleep(Duration::from_millis(600)).await;
    let check_age = async |relay: Relay| {
        let (status, body) = get_path(&relay, "/ready").await;
        assert_eq!(status, 503);
        assert!(body["age_ms"].as_u64().unwrap() >= 600, "{body}");
        relay.stop().await;
    };
    check_age(relay).await;
    check_age(Relay::start(config).await.unwrap()).await;
}

const HOUR_MS: u64 = 3_600_000;

async fn get_age_ms(relay: &Relay) -> u64 {
    let (_, body) = get_path(relay, "/v1/status").await;
    body["age_ms"].as_u64().unwrap()
}

/// Returns the age of a new view at a relay's first start and at its restart. Each node of `leads_ms`
/// has that view, and a clock that is this far ahead of the relay's. The relay asks node 0 first.
async fn measure_ages_ms(leads_ms: &[u64]) -> [u64; 2] {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let view = fixture.publish_view(&[], Delta::default());
    let timestamp_us = view.get_certificate().get_header().timestamp_us;
    let _servers = Vec::from_iter(leads_ms.iter().enumerate().map(|(node, lead_ms)| {
        start_cut_off_server(&fixture, node, &view, timestamp_us + lead_ms * 1000)
    }));
    let mut ages_ms = [0; 2];
    for age_ms in &mut ages_ms {
        let relay = fixture.start_relay(&directory).await;
        wait_for_install(&relay, &view).await;
        wait_until(async || relay.get_follower_status().upstream_time.is_some()).await;
        *age_ms = get_age_ms(&relay).await;
        relay.stop().await;
    }
    ages_ms
}

#[tokio::test(flavor = "multi_thread")]
async fn ignore_fast_clock_that_most_upstreams_contradict() {
    for leads_ms in [&[HOUR_MS, 0, 0][..], &[HOUR_MS, 0, 0, 0]] {
        let ages_ms = measure_ages_ms(leads_ms).await;
        assert!(
            ages_ms.iter().all(|age_ms| *age_ms < HOUR_MS),
            "{ages_ms:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_age_although_one_upstream_shares_slow_clock() {
    for leads_ms in [&[HOUR_MS, 0][..], &[HOUR_MS, 0, HOUR_MS, HOUR_MS]] {
        let ages_ms = measure_ages_ms(leads_ms).await;
        assert!(
            ages_ms.iter().all(|age_ms| *age_ms >= HOUR_MS),
            "{ages_ms:?}"
        );
    }
}

/// The relay has the same inputs as in `report_age_of_cut_off_upstream_after_start_with_slow_clock`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the relay overstates the age")]
async fn ignore_fast_clock_of_only_reachable_upstream() {
    let ages_ms = measure_ages_ms(&[HOUR_MS]).await;
    assert!(
        ages_ms.iter().all(|age_ms| *age_ms < HOUR_MS),
        "the relay overstates the age: {ages_ms:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_age_of_cut_off_upstream_after_start_with_slow_clock() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    // The upstream was cut off an hour ago, and the relay's clock is an hour slow.
    let view = fixture.publish_view(&[], Delta::default());
    let time_us = view.get_certificate().get_header().timestamp_us + HOUR_MS * 1000;
    let upstream = start_cut_off_server(&fixture, 0, &view, time_us);
    let relay = fixture.start_relay(&directory).await;
    wait_for_install(&relay, &view).await;
    let age_ms = get_age_ms(&relay).await;
    assert!(
        (HOUR_MS..2 * HOUR_MS).contains(&age_ms),
        "age_ms is {age_ms}"
    );
    relay.stop().await;
    let mut config = fixture.build_relay_config(&directory);
    config.max_age = Duration::from_millis(HOUR_MS / 2);
    let relay = Relay::start(config).await.unwrap();
    wait_until(async || get_age_ms(&relay).await >= HOUR_MS).await;

    // The upstream may have lied, so its time must not outlast the arrival of views.
    drop(upstream);
    let server = fixture.start_server(1, build_options());
    wait_until(async || {
        fixture.publish_view(&[&server], Delta::default());
        get_path(&relay, "/ready").await.0 == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn select_first_healthy_next_hop() {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let relay = fixture.start_relay(&directory).await;
    wait_for_install(
        &relay,
        &fixture.publish_view(
            &[&server],
            parse_routes(1, &["192.0.2.0/24 10.0.0.1 10.0.0.2"]),
        ),
    )
    .await;
    drop(server);

    let request_line = "PUT /v1/next-hops/10.0.0.1";
    assert_eq!(
        send_request(
            &relay,
            request_line,
            "Origin: null\r\n",
            r#"{"healthy":false}"#
        )
        .await
        .0,
        403
    );
    assert_eq!(
        send_request(&relay, request_line, "", r#"{"healthy":"no"}"#)
            .await
            .0,
        422
    );
    assert_eq!(get_next_hop(&relay).await, json!(["10.0.0.1", true]));
    for (next_hop, is_healthy, expected) in [
        ("10.0.0.1", false, json!(["10.0.0.2", true])),
        ("10.0.0.2", false, json!(["10.0.0.1", false])),
        ("10.0.0.2", true, json!(["10.0.0.2", true])),
        ("10.0.0.1", true, json!(["10.0.0.1", true])),
    ] {
        let body = json!({ "healthy": is_healthy }).to_string();
        assert_eq!(
            send_request(&relay, &format!("PUT /v1/next-hops/{next_hop}"), "", &body)
                .await
                .0,
            200
        );
        assert_eq!(get_next_hop(&relay).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn probe_next_hop() {
    let (mut fixture, server) = start_cluster();
    let (directory, port) = (tempdir().unwrap(), bind_port(([127, 0, 0, 1], 0).into()));
    let mut config = fixture.build_relay_config(&directory);
    config.probes = vec![get_address(&port)];
    let relay = Relay::start(config).await.unwrap();
    fixture.publish_view(
        &[&server],
        parse_routes(1, &["192.0.2.0/24 127.0.0.1 10.0.0.2"]),
    );

    let backup = json!(["10.0.0.2", true]);
    wait_until(async || get_next_hop(&relay).await == backup).await;
    // An external report does not override a failing probe.
    relay.report_next_hop([127, 0, 0, 1].into(), true).unwrap();
    assert_eq!(get_next_hop(&relay).await, backup);
    let listener = open_listener(&port);
    wait_until(async || get_next_hop(&relay).await == json!(["127.0.0.1", true])).await;
    drop(listener);
    wait_until(async || get_next_hop(&relay).await == backup).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_upstream_relay_and_fall_back_to_node() {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let mut config = fixture.build_relay_config(directory.path().join("upstream"));
    config.grpc_listen = Some(([127, 0, 0, 1], 0).into());
    config.follower = curlew_client::follower::FollowerConfig::new(
        fixture.connector.clone().with_pinned_node(0).unwrap(),
    );
    let upstream = Relay::start(config).await.unwrap();
    let upstream_address = upstream.get_grpc_address().unwrap().to_string();

    // Node 1 is not running yet, so the upstream relay is the only upstream.
    fixture.connector = fixture.connector.clone().with_pinned_node(1).unwrap();
    let mut config = fixture.build_relay_config(directory.path().join("downstream"));
    config.follower.upstream_relays = vec![upstream_address.clone()];
    let relay = Relay::start(config).await.unwrap();
    for version in 1..4 {
        wait_for_install(
            &relay,
            &fixture.publish_view(&[&server], generate_routes(version, 0..5000)),
        )
        .await;
    }
    let status = relay.get_follower_status();
    assert_eq!(
        (status.upstream, status.transfer_count),
        (Some(Upstream::Relay(upstream_address)), 1)
    );

    let second_server = fixture.start_server(1, build_options());
    wait_for_install(
        &relay,
        &fixture.publish_view(&[&second_server], generate_routes(4, 0..10)),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn change_forwarding_table_only_on_request() {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let relay = fixture.start_relay(&directory).await;
    let addresses = [[192, 0, 2, 1].into(), [192, 0, 2, 200].into()];
    let list_next_hops = |table: &curlew_edge::ForwardingTable| -> Value {
        table
            .lookup_addresses(&addresses)
            .map(|found| json!(found.map(|found| found.next_hop)))
            .collect()
    };
    let mut table = relay.build_forwarding_table();
    wait_for_install(
        &relay,
        &fixture.publish_view(
            &[&server],
            parse_routes(1, &["192.0.2.0/25 10.0.0.1 10.0.0.2"]),
        ),
    )
    .await;
    assert_eq!(list_next_hops(&table), json!([null, null]));
    table.apply_changes();
    assert_eq!(list_next_hops(&table), json!(["10.0.0.1", null]));
    relay.report_next_hop([10, 0, 0, 1].into(), false).unwrap();
    table.apply_changes();
    assert_eq!(list_next_hops(&table), json!(["10.0.0.2", null]));
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_next_hops_down_across_restart() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let port = bind_port(([127, 0, 0, 1], 0).into());
    let mut config = fixture.build_relay_config(&directory);
    config.probes = vec![get_address(&port)];
    let relay = Relay::start(config.clone()).await.unwrap();
    fixture.publish_view(
        &[&server],
        parse_routes(1, &["192.0.2.0/24 10.0.0.1 127.0.0.1 10.0.0.3"]),
    );
    relay.report_next_hop([10, 0, 0, 1].into(), false).unwrap();
    wait_until(async || get_next_hop(&relay).await[0] == "10.0.0.3").await;
    relay.stop().await;

    let relay = Relay::start(config).await.unwrap();
    assert_eq!(get_next_hop(&relay).await[0], "10.0.0.3");
    relay.stop().await;
    // The report of a removed probe is dropped.
    let relay = fixture.start_relay(&directory).await;
    assert_eq!(get_next_hop(&relay).await[0], "127.0.0.1");
}

#[tokio::test(flavor = "multi_thread")]
async fn confirm_health_report_only_once_it_is_stored() {
    let ((fixture, _server), directory) = (start_cluster(), tempdir().unwrap());
    let relay = fixture.start_relay(&directory).await;
    let send_report = async || {
        let body = r#"{"healthy":false}"#;
        send_request(&relay, "PUT /v1/next-hops/10.0.0.1", "", body)
            .await
            .0
    };
    let path = directory.path().join("down-next-hops");
    std::fs::create_dir(&path).unwrap();
    assert_eq!(send_report().await, 503);
    let (_, status) = get_path(&relay, "/v1/status").await;
    assert_eq!(status["down_next_hops"], json!(["10.0.0.1"]));

    std::fs::remove_dir(&path).unwrap();
    assert_eq!(send_report().await, 200);
    assert!(path.is_file());
}
