//! Delivery reports while servers fail.

use curlew_client::fleet::FleetCollector;
use curlew_table::Delta;
use futures::FutureExt;
use tempfile::tempdir;

use crate::fixture::{Fixture, Server};
use crate::support::*;

fn count_reports(server: &Server) -> usize {
    server
        .publisher
        .get_relay_registry()
        .lock()
        .iter_reports()
        .len()
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_relay_listed_after_loss_of_its_region() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let mut servers =
        Vec::from_iter((0..4).map(|node| fixture.start_server(node, build_options())));
    let view = fixture.publish_view(&Vec::from_iter(&servers), generate_routes(1, 0..10));
    let relay = fixture.start_relay(&directory).await;
    let collector = FleetCollector::start(&fixture.connector).unwrap();
    run_with_timeout(collector.wait_for_height(view.get_height(), 100.0)).await;
    let metrics = servers[0].publisher.get_metrics();
    wait_until(async || metrics.relays.get() == 1).await;
    wait_until(async || servers.iter().map(count_reports).sum::<usize>() >= 3).await;

    relay.stop().await;
    servers.remove(0);
    let view = fixture.publish_view(&Vec::from_iter(&servers), Delta::default());
    let collector = FleetCollector::start(&fixture.connector).unwrap();
    wait_until(async || collector.get_fleet().has_quorum).await;
    let fleet = collector.list_relays().await.unwrap();
    assert_eq!(Vec::from_iter(fleet.unreachable_nodes.into_keys()), [0]);
    assert_eq!(fleet.reports.len(), 1);
    assert!(
        collector
            .wait_for_height(view.get_height(), 100.0)
            .now_or_never()
            .is_none()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn report_to_witnesses_again_after_restart_of_all_nodes() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let mut servers =
        Vec::from_iter((0..4).map(|node| fixture.start_server(node, build_options())));
    fixture.publish_view(&Vec::from_iter(&servers), generate_routes(1, 0..10));
    let _relay = fixture.start_relay(&directory).await;
    wait_until(async || servers.iter().map(count_reports).sum::<usize>() >= 3).await;
    servers.clear();
    servers.extend((0..4).map(|node| fixture.start_server(node, build_options())));
    fixture.publish_view(&Vec::from_iter(&servers), Delta::default());
    wait_until(async || servers.iter().map(count_reports).sum::<usize>() >= 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn confirm_nothing_until_quorum_has_answered() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let height = fixture
        .publish_view(&[&server], generate_routes(1, 0..10))
        .get_height();
    let _relay = fixture.start_relay(&directory).await;
    let collector = FleetCollector::start(&fixture.connector).unwrap();
    let is_installed =
        || (collector.get_fleet().reports.iter()).any(|report| report.has_installed(height));
    wait_until(async || is_installed()).await;
    collector.list_relays().await.unwrap();
    assert!(
        collector
            .wait_for_height(height, 100.0)
            .now_or_never()
            .is_none()
    );

    let _servers = [1, 2].map(|node| fixture.start_server(node, build_options()));
    run_with_timeout(collector.wait_for_height(height, 100.0)).await;
}
