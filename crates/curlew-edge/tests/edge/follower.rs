use curlew_client::Error;
use curlew_client::follower::{
    CertificateFollower, Follower, FollowerConfig, FollowerStatus, Upstream,
};
use curlew_server::ServerOptions;
use curlew_table::{Delta, MAX_CHUNK_RECORD_COUNT};
use futures::FutureExt;

use crate::faulty_server::{Fault, serve_faulty_view, start_faulty_server};
use crate::fixture::{Fixture, Server, bind_port, get_address};
use crate::support::*;

fn get_status<T: Send + 'static>(follower: &Follower<T>) -> FollowerStatus {
    follower.watch_status().borrow().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn load_table_while_it_changes() {
    let (mut fixture, server) = start_cluster();
    let mut view = fixture.publish_view(&[&server], generate_routes(1, 0..300_000));
    let mut follower = fixture.start_follower(None);
    let mut version = 1;
    wait_until(async || {
        version += 1;
        let start = rand::random_range(0..300_000);
        view = fixture.publish_view(&[&server], generate_routes(version, start..start + 500));
        matches!(follower.receive_adoption().now_or_never(), Some(Ok(_)))
    })
    .await;
    view = fixture.publish_view(&[&server], Delta::default());
    follow_to_view(&mut follower, &view).await;

    let delta = parse_routes(u64::MAX, &["10.0.0.1/32"]);
    let adoption = follow_to_view(
        &mut follower,
        &fixture.publish_view(&[&server], delta.clone()),
    )
    .await;
    assert_eq!(adoption.base, view.get_height());
    assert!(adoption.change.iter_records().eq(delta.iter()));
    assert_eq!(get_status(&follower).invalid_upstream_count, 0);
    wait_until(async || server.publisher.get_metrics().transfers.get() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_only_differences_past_retention() {
    let (mut fixture, server) = start_cluster();
    let old_view = fixture.publish_view(&[], generate_routes(1, 0..100_000));
    fixture.publish_view(&[], generate_routes(2, 50_000..50_100));
    let view = fixture.publish_view(&[&server], Delta::default());
    let mut follower = fixture.start_follower(Some(old_view));
    follow_to_view(&mut follower, &view).await;
    let chunk_bytes = get_status(&follower).chunk_bytes;
    assert!(
        (1..160_000).contains(&chunk_bytes),
        "chunk_bytes is {chunk_bytes}, expected under 10% of the table"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_transfer_from_another_upstream() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..60_000));
    let _faulty_server = start_faulty_server(&fixture, &view, Fault::InterruptedTransfer(6));
    let mut follower = fixture.start_follower(None);
    wait_until(async || {
        get_status(&follower)
            .last_error
            .is_some_and(|error| error.contains("interrupted"))
    })
    .await;
    let first_bytes = get_status(&follower).chunk_bytes;

    let server = fixture.start_server(1, build_options());
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..10));
    follow_to_view(&mut follower, &view).await;
    let mut empty_follower = fixture.start_follower(None);
    follow_to_view(&mut empty_follower, &view).await;
    assert!(
        get_status(&follower).chunk_bytes
            < get_status(&empty_follower).chunk_bytes + first_bytes / 2
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_upstream_that_sends_invalid_data() {
    for fault in [
        Fault::ForgedDelta,
        Fault::MalformedDelta,
        Fault::WrongDeltaOffset,
        Fault::ForgedCertificate,
        Fault::ForgedChunk,
        Fault::IncompleteRanges,
        Fault::ForgedSnapshot,
        Fault::TruncatedSnapshot,
        Fault::EndlessSnapshotChunk,
    ] {
        let mut fixture = Fixture::new();
        let held_view = fixture.publish_view(&[], generate_routes(1, 0..10_000));
        let view = fixture.publish_view(&[], generate_routes(2, 0..10));
        let _faulty_server = start_faulty_server(&fixture, &view, fault);
        let mut follower = fixture.start_follower(Some(held_view));
        wait_until(async || get_status(&follower).invalid_upstream_count > 0).await;
        assert!(
            !matches!(follower.receive_adoption().now_or_never(), Some(Ok(_))),
            "{fault:?}"
        );

        let server = fixture.start_server(1, build_options());
        follow_to_view(
            &mut follower,
            &fixture.publish_view(&[&server], Delta::default()),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stop_decoding_forged_delta_at_memory_limit() {
    let mut fixture = Fixture::new();
    let held_view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let view = fixture.publish_view(&[], Delta::default());
    let _faulty_server = start_faulty_server(&fixture, &view, Fault::ExpandingDelta);
    let mut follower = fixture.start_follower(Some(held_view));
    let expected = "decoded delta exceeds max_bytes 33554432";
    let get_error = || get_status(&follower).last_error;
    wait_until(async || get_error().is_some_and(|error| error.contains(expected))).await;

    let server = fixture.start_server(1, build_options());
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..10));
    follow_to_view(&mut follower, &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_chunks_if_honest_delta_exceeds_memory_limit() {
    let mut fixture = Fixture::new();
    let held_view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let view = fixture.publish_view(&[], generate_compressible_routes(2, 0..250_000));
    let _server = start_faulty_server(&fixture, &view, Fault::UnlimitedDelta);
    let mut follower = fixture.start_follower(Some(held_view));
    follow_to_view(&mut follower, &view).await;
    let status = get_status(&follower);
    assert!(status.chunk_bytes > 0);
    assert_eq!(status.invalid_upstream_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn omit_records_that_root_does_not_cover() {
    let mut fixture = Fixture::new();
    let held_view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let view = fixture.publish_view(&[], Delta::default());
    let _faulty_server = start_faulty_server(&fixture, &view, Fault::DominatedRecord);
    let adoption = follow_to_view(&mut fixture.start_follower(Some(held_view)), &view).await;
    assert_eq!(adoption.change.get_record_count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_upstream_that_shows_certificate_and_withholds_table() {
    let mut fixture = Fixture::new();
    let adoption = fixture.certify_view(generate_routes(1, 0..10));
    let _faulty_server = start_faulty_server(&fixture, &adoption.view, Fault::Silence);
    let mut follower = fixture.start_follower(None);
    wait_until(async || get_status(&follower).upstream == Some(Upstream::Node(0))).await;
    let server = fixture.start_server(1, build_options());
    server.publisher.publish(adoption.clone());
    follow_to_view(&mut follower, &adoption.view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_stale_upstream_and_then_stopped_upstream() {
    let (mut fixture, first_server) = start_cluster();
    let mut follower = fixture.start_follower(None);
    let mut certificate_follower =
        CertificateFollower::start_without_table(FollowerConfig::new(fixture.connector.clone()));
    let mut check_followers = async |view: curlew_types::View| {
        follow_to_view(&mut follower, &view).await;
        wait_until(async || {
            run_with_timeout(certificate_follower.receive_certificate())
                .await
                .is_ok_and(|certificate| certificate == *view.get_certificate())
        })
        .await;
    };
    check_followers(fixture.publish_view(&[&first_server], generate_routes(1, 0..10))).await;
    let second_server = fixture.start_server(1, build_options());
    check_followers(fixture.publish_view(&[&second_server], generate_routes(2, 0..10))).await;
    drop(second_server);
    check_followers(fixture.publish_view(&[&first_server], generate_routes(3, 0..10))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_views_below_held_or_minimum_height() {
    let (mut fixture, server) = start_cluster();
    let old_view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    follow_to_view(&mut fixture.start_follower(None), &old_view).await;
    let held_view = fixture.publish_view(&[], generate_routes(2, 0..10));
    let mut config = FollowerConfig::new(fixture.connector.clone());
    config.minimum_height = held_view.get_height();
    let mut followers = [
        Follower::start(config, None),
        fixture.start_follower(Some(held_view)),
    ];
    for follower in &mut followers {
        let error = run_with_timeout(follower.receive_adoption())
            .await
            .unwrap_err();
        assert!(matches!(error, Error::Behind { .. }), "{error}");
    }
    let view = fixture.publish_view(&[&server], Delta::default());
    for follower in &mut followers {
        follow_to_view(follower, &view).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn load_many_followers_through_one_transfer_slot() {
    let mut fixture = Fixture::new();
    let server = fixture.start_server(
        0,
        ServerOptions {
            max_transfer_count: 1,
            ..build_options()
        },
    );
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10_000));
    let mut followers: Vec<_> = (0..20).map(|_| fixture.start_follower(None)).collect();
    for follower in &mut followers {
        follow_to_view(follower, &view).await;
    }
    assert!(server.publisher.get_metrics().refusals.get() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn leave_upstream_that_sends_chunks_slowly() {
    let mut fixture = Fixture::new();
    let adoption = fixture.certify_view(generate_routes(1, 0..20_000));
    let _faulty_server = start_faulty_server(&fixture, &adoption.view, Fault::SlowTransfer(8));
    let mut follower = fixture.start_follower(None);
    wait_until(async || get_status(&follower).transfer_count == 1).await;
    let server = fixture.start_server(1, build_options());
    server.publisher.publish(adoption.clone());
    follow_to_view(&mut follower, &adoption.view).await;
    assert!(server.publisher.get_metrics().sent_chunk_bytes.get() > 0);
    assert!(get_status(&follower).transfer_count > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_slow_upstream_while_no_other_is_faster() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..20_000));
    let _servers = [0, 1].map(|node| {
        let (listener, tls_config) = fixture.listen_as_node(node);
        serve_faulty_view(listener, tls_config, &view, Fault::SlowTransfer(4))
    });
    let mut follower = fixture.start_follower(None);
    follow_to_view(&mut follower, &view).await;
    assert_eq!(get_status(&follower).transfer_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn move_all_followers_of_stopped_node_to_one_node() {
    let (mut fixture, first_server) = start_cluster();
    let view = fixture.publish_view(&[&first_server], generate_routes(1, 0..5_000));
    let mut followers: Vec<_> = (0..12).map(|_| fixture.start_follower(None)).collect();
    for follower in &mut followers {
        follow_to_view(follower, &view).await;
    }
    drop(first_server);
    followers.extend((0..8).map(|_| fixture.start_follower(None)));
    // The second server lacks this delta, so every follower needs its only transfer slot.
    fixture.publish_view(&[], generate_routes(2, 0..5_000));
    let server = fixture.start_server(
        1,
        ServerOptions {
            max_transfer_count: 1,
            ..build_options()
        },
    );
    let view = fixture.publish_view(&[&server], generate_routes(3, 0..10));
    for follower in &mut followers {
        follow_to_view(follower, &view).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn skip_upstreams_that_fell_silent_slightly_later() {
    let (mut fixture, server) = start_cluster();
    fixture.view_age_us = 5_000_000;
    let mut follower = fixture.start_follower(None);
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    follow_to_view(&mut follower, &view).await;
    // The upstream counts as silent from here on.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let adoptions = [1, 2, 3].map(|node| (node, fixture.certify_view(Delta::default())));
    let expected = adoptions[2].1.view.clone();
    let mut servers = Vec::new();
    for (node, adoption) in adoptions.into_iter().rev() {
        let server = fixture.start_server(node, build_options());
        server.publisher.publish(adoption);
        servers.push(server);
    }
    follow_to_view(&mut follower, &expected).await;
    assert_eq!(get_status(&follower).subscription_count, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_transfer_whose_chunks_exceed_call_timeout() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let _server = start_faulty_server(&fixture, &view, Fault::SlowTransfer(11));
    follow_to_view(&mut fixture.start_follower(None), &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_transfer_although_each_snapshot_is_evicted() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..20_000));
    let _server = start_faulty_server(&fixture, &view, Fault::EvictedSnapshot);
    follow_to_view(&mut fixture.start_follower(None), &view).await;
}

/// `read_view` ends at the first error.
#[tokio::test(flavor = "multi_thread")]
async fn report_no_error_while_interrupted_transfer_grows() {
    let mut fixture = Fixture::new();
    let route_count = 8 * MAX_CHUNK_RECORD_COUNT as u32;
    let view = fixture.publish_view(&[], generate_routes(1, 0..route_count));
    let _server = start_faulty_server(&fixture, &view, Fault::CongestedLink);
    let mut follower = fixture.start_follower(None);
    wait_until(async || {
        // On an overloaded machine, a search may also time out before the transfer begins.
        let result = run_with_timeout(follower.receive_adoption()).await;
        let transfer_count = get_status(&follower).transfer_count;
        assert!(result.is_ok() || transfer_count == 0, "{:?}", result.err());
        result.is_ok_and(|adoption| adoption.view.get_table() == view.get_table())
    })
    .await;
    assert!(get_status(&follower).transfer_count >= 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn report_error_once_interrupted_transfer_stops_growing() {
    let check_error = async |stops_server: bool| {
        let mut fixture = Fixture::new();
        let view = fixture.publish_view(&[], generate_routes(1, 0..20_000));
        let server = start_faulty_server(&fixture, &view, Fault::InterruptedTransfer(1));
        let mut follower = fixture.start_follower(None);
        wait_until(async || get_status(&follower).chunk_bytes > 0).await;
        if stops_server {
            server.abort();
        }
        let result = run_with_timeout(follower.receive_adoption()).await;
        assert!(matches!(result, Err(Error::Unavailable(_))));
    };
    tokio::join!(check_error(false), check_error(true));
}

/// With a backoff after each upstream, this would take about three minutes.
#[tokio::test(flavor = "multi_thread")]
async fn pass_over_many_forging_upstreams_without_backoff() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let (listener, connector) = (fixture.listen_as_node(0).0, &fixture.connector);
    let port = listener.local_addr().unwrap().port();
    let tls_config =
        curlew_rpc::tls::build_server_config(connector.get_cluster(), connector.get_credential())
            .unwrap();
    let _faulty_relay = serve_faulty_view(listener, tls_config, &view, Fault::ForgedCertificate);
    let mut config = FollowerConfig::new(fixture.connector.clone());
    // Leading zeros make one server count as 60 upstreams.
    config.upstream_relays =
        Vec::from_iter((5..65).map(|width| format!("127.0.0.1:{port:0width$}")));
    let follower = Follower::start(config, None);
    wait_until(async || get_status(&follower).invalid_upstream_count >= 60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_penalized_upstream_behind_many_unreachable_upstreams() {
    let mut fixture = Fixture::new();
    let view = fixture.publish_view(&[], generate_routes(1, 0..10));
    let faulty_server = start_faulty_server(&fixture, &view, Fault::ForgedCertificate);
    let closed_ports = Vec::from_iter((0..20).map(|_| bind_port(([127, 0, 0, 1], 0).into())));
    let mut config = FollowerConfig::new(fixture.connector.clone());
    config.upstream_relays =
        Vec::from_iter((closed_ports.iter()).map(|port| get_address(port).to_string()));
    let mut follower = Follower::start(config, None);
    wait_until(async || get_status(&follower).invalid_upstream_count > 0).await;

    drop(faulty_server);
    let server = fixture.start_server(0, build_options());
    let view = fixture.publish_view(&[&server], Delta::default());
    follow_to_view(&mut follower, &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn return_to_restarted_node_of_same_tier() {
    // Node 0 stays down, so all upstreams are outside the followers' region.
    let mut fixture = Fixture::new();
    let mut servers =
        Vec::from_iter((1..4).map(|node| fixture.start_server(node, build_options())));
    fixture.publish_view(&Vec::from_iter(&servers), generate_routes(1, 0..10));
    let start_follower = |_| {
        let mut config = FollowerConfig::new(fixture.connector.clone());
        config.comparison_interval = std::time::Duration::from_millis(500);
        CertificateFollower::start_without_table(config)
    };
    let mut followers = Vec::from_iter((0..60).map(start_follower));
    let mut wait_for_counts = async |servers: &[Server], fixture: &mut Fixture| {
        wait_until(async || {
            fixture.publish_view(&Vec::from_iter(servers), Delta::default());
            for follower in &mut followers {
                follower.receive_certificate().now_or_never();
            }
            let counts =
                (servers.iter()).map(|server| server.publisher.get_metrics().subscribers.get());
            // A server's share of 60 is below 3 with a probability of 1e-8.
            counts.clone().sum::<i64>() == 60 && counts.min() >= Some(3)
        })
        .await
    };
    wait_for_counts(&servers, &mut fixture).await;
    servers.pop();
    wait_for_counts(&servers, &mut fixture).await;
    servers.push(fixture.start_server(3, build_options()));
    wait_for_counts(&servers, &mut fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_views_beyond_max_views_per_second() {
    let (mut fixture, server) = start_cluster();
    let mut config = FollowerConfig::new(fixture.connector.clone());
    config.max_views_per_second = std::num::NonZeroUsize::new(2);
    fixture.publish_view(&[&server], generate_routes(1, 0..1));
    let started_at = std::time::Instant::now();
    let mut follower = Follower::start(config, None);
    let receiver = tokio::spawn(async move {
        for view_count in 1.. {
            let adoption = run_with_timeout(follower.receive_adoption()).await.unwrap();
            if adoption.view.get_table().get_route_count() == 100 {
                return view_count;
            }
        }
        unreachable!("the range has no end")
    });
    for index in 0..100 {
        fixture.publish_view(&[&server], generate_routes(1, index..index + 1));
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    let view_count: u32 = receiver.await.unwrap();
    // The first four are a burst.
    let max_count = 4.0 + 2.0 * started_at.elapsed().as_secs_f64();
    assert!(f64::from(view_count) <= max_count, "{view_count} views");
}
