//! Transfers that share one encoding of the table.

use curlew_client::follower::{CertificateFollower, FollowerConfig, Subscription};
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{GetSnapshotRequest, SnapshotPart};
use curlew_table::Delta;
use tonic::{Code, Streaming};

use crate::fixture::Fixture;
use crate::support::*;

/// Its snapshot exceeds what HTTP/2 buffers for a reader that does not read.
const ROUTE_COUNT: u32 = 600_000;

/// Starts a transfer, and stops reading its snapshot after the first part.
async fn open_snapshot(fixture: &Fixture) -> (Subscription, Streaming<SnapshotPart>) {
    let channel = fixture.connector.connect_node(0).unwrap();
    let mut subscription = Subscription::open(channel.clone(), None, false)
        .await
        .unwrap();
    let transfer_id = subscription
        .receive_update()
        .await
        .unwrap()
        .transfer_id
        .unwrap();
    let mut client = ViewsClient::new(channel);
    let call = client.get_snapshot(GetSnapshotRequest { transfer_id });
    let mut parts = call.await.unwrap().into_inner();
    parts.message().await.unwrap().unwrap();
    (subscription, parts)
}

#[tokio::test(flavor = "multi_thread")]
async fn start_later_transfers_at_shared_snapshot_and_end_them_at_newest_view() {
    let (mut fixture, server) = start_cluster();
    let first = fixture.publish_view(&[&server], generate_routes(1, 0..ROUTE_COUNT));
    let _reader = open_snapshot(&fixture).await;
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..1000));

    let channel = fixture.connector.connect_node(0).unwrap();
    let mut subscription = Subscription::open(channel, None, false).await.unwrap();
    let update = subscription.receive_update().await.unwrap();
    assert_eq!(update.certificate.header.height, first.get_height());
    assert_eq!(update.transfer_count, 2);

    let mut follower = fixture.start_follower(None);
    let adoption = run_with_timeout(follower.receive_adoption()).await.unwrap();
    assert_eq!(adoption.view.get_height(), view.get_height());
    assert_eq!(server.publisher.get_metrics().snapshots.get(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn admit_334_transfers_and_send_snapshot_to_reader_with_old_table() {
    let (mut fixture, server) = start_cluster();
    let old_view = fixture.publish_view(&[], generate_routes(1, 0..20_000));
    fixture.publish_view(&[], generate_routes(2, 0..10));
    let view = fixture.publish_view(&[&server], Delta::default());
    let mut subscriptions = Vec::new();
    for _ in 0..333 {
        let channel = fixture.connector.connect_node(0).unwrap();
        let mut subscription = Subscription::open(channel, None, false).await.unwrap();
        subscription.receive_update().await.unwrap();
        subscriptions.push(subscription);
    }
    follow_to_view(&mut fixture.start_follower(Some(old_view)), &view).await;
    let metrics = server.publisher.get_metrics();
    assert_eq!((metrics.snapshots.get(), metrics.refusals.get()), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn end_stream_of_oldest_snapshot_at_limit() {
    let (mut fixture, server) = start_cluster();
    fixture.publish_view(&[&server], generate_routes(1, 0..ROUTE_COUNT));
    let mut readers = Vec::new();
    for _ in 0..5 {
        readers.push(open_snapshot(&fixture).await);
        // After a gap in the server's deltas, no transfer can start at an earlier snapshot.
        fixture.publish_view(&[], Delta::default());
        let view = fixture.publish_view(&[&server], Delta::default());
        let subscription = &mut readers.last_mut().unwrap().0;
        while subscription
            .receive_update()
            .await
            .unwrap()
            .certificate
            .header
            .height
            < view.get_height()
        {}
    }
    for (index, expected_code) in [(0, Some(Code::Unavailable)), (1, None)] {
        let code = loop {
            match readers[index].1.message().await {
                Ok(Some(_)) => {}
                result => break result.err().map(|status| status.code()),
            }
        };
        assert_eq!(code, expected_code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn download_table_without_keeping_it_only_after_gap_in_deltas() {
    let (mut fixture, server) = start_cluster();
    let held_view = fixture.publish_view(&[&server], generate_routes(1, 0..20_000));
    let config = FollowerConfig::new(fixture.connector.clone());
    let mut follower = CertificateFollower::start_like_relay(config, held_view.get_height());
    let metrics = server.publisher.get_metrics();
    for (version, has_gap) in [(2, false), (3, true)] {
        if has_gap {
            fixture.publish_view(&[], generate_routes(version, 10..20));
        }
        let view = fixture.publish_view(&[&server], generate_routes(version, 0..10));
        wait_until(async || {
            (run_with_timeout(follower.receive_certificate()).await)
                .is_ok_and(|certificate| certificate == *view.get_certificate())
        })
        .await;
        let transfer_count = follower.watch_status().borrow().transfer_count;
        assert_eq!(transfer_count, u64::from(has_gap));
        assert_eq!(metrics.sent_chunk_bytes.get() > 20_000, has_gap);
        assert_eq!(metrics.transfers.get(), 0);
    }
}
