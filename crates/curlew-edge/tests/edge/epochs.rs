//! Followers and relays during an epoch change.

use curlew_client::Connector;
use curlew_client::follower::{Follower, FollowerConfig};
use curlew_edge::{Relay, RelayConfig};
use curlew_storage::view_store::ViewStore;
use curlew_table::{Delta, Table};
use curlew_types::{Adoption, Change, Cluster};
use tempfile::tempdir;

use crate::fixture::Fixture;
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn serve_stored_view_of_earlier_epoch_after_restart() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let relay = fixture.start_relay(&directory).await;
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    wait_for_install(&relay, &view).await;
    drop(server);
    fixture.change_epoch().await;
    relay.stop().await;

    let served = fixture.start_relay(&directory).await.get_view();
    assert_eq!(served.unwrap().get_certificate(), view.get_certificate());
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_subscription_and_table_through_epoch_change_and_collection() {
    let (mut fixture, server) = start_cluster();
    let cluster = fixture.connector.get_cluster().clone();
    // This connector has its own configuration history.
    let connector = Connector::new(cluster, fixture.connector.get_credential().clone(), None);
    let mut follower = Follower::start(FollowerConfig::new(connector.unwrap()), None);
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    follow_to_view(&mut follower, &view).await;

    fixture.change_epoch().await;
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..10));
    follow_to_view(&mut follower, &view).await;

    // The follower misses a withdrawal whose tombstone the next epoch collects.
    let withdrawal = parse_routes(3, &["10.0.0.1/32"]);
    let base = view.get_height();
    fixture.publish_view(&[], withdrawal.clone());
    let file = fixture.sign_next_file(|file| file.minimum_request_epoch = file.epoch);
    fixture.table = fixture.table.remove_tombstones(file.epoch);
    fixture
        .connector
        .get_history()
        .add_file(file)
        .await
        .unwrap();
    fixture.connector = fixture.connector.to_newest_epoch();
    let view = fixture.publish_view(&[], Delta::default());
    let change = Change::Delta(withdrawal.into());
    server.publisher.publish(Adoption {
        view: view.clone(),
        base,
        change,
    });
    follow_to_view(&mut follower, &view).await;
    assert_eq!(view.get_table().get_entry_count(), 9);
    let status = follower.watch_status().borrow().clone();
    assert_eq!((status.subscription_count, status.transfer_count), (1, 1));

    // Without such a tombstone, the follower fetches the table and blames nobody.
    let base = view.get_height();
    fixture.publish_view(&[], parse_routes(4, &["10.0.0.2/32"]));
    let file = fixture.sign_next_file(|file| file.minimum_request_epoch = file.epoch);
    fixture.table = fixture.table.remove_tombstones(file.epoch);
    fixture
        .connector
        .get_history()
        .add_file(file)
        .await
        .unwrap();
    fixture.connector = fixture.connector.to_newest_epoch();
    let adoption = fixture.certify_view(Delta::default());
    let view = adoption.view.clone();
    server.publisher.publish(Adoption { base, ..adoption });
    follow_to_view(&mut follower, &view).await;
    let status = follower.watch_status().borrow().clone();
    assert_eq!(
        (status.transfer_count, status.invalid_upstream_count),
        (2, 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_skipped_cluster_file_from_upstream_relay() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let relay = fixture.start_relay(&directory).await;
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    wait_for_install(&relay, &view).await;
    relay.stop().await;
    drop(server);
    fixture.change_epoch().await;
    fixture.change_epoch().await;
    let upstream_directory = tempdir().unwrap();
    let mut config = fixture.build_relay_config(&upstream_directory);
    config.grpc_listen = Some(([127, 0, 0, 1], 0).into());
    let upstream = Relay::start(config).await.unwrap();

    let credential = fixture.connector.get_credential().clone();
    let trusted = Cluster::from_toml(&fixture.connector.get_cluster().to_toml()).unwrap();
    let connector = Connector::new(trusted.into(), credential, None).unwrap();
    let mut config = RelayConfig::new(connector, directory.path());
    config.follower.upstream_relays = vec![upstream.get_grpc_address().unwrap().to_string()];
    let served = Relay::start(config).await.unwrap().get_view();
    assert_eq!(
        served.map(|view| view.get_height()),
        Some(view.get_height())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn store_collected_table_during_compaction() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let first = fixture.certify_view(generate_routes(1, 0..10));
    // Its log record starts a compaction in the background.
    let large = fixture.certify_view(generate_routes(2, 0..100_000));
    fixture.change_epoch().await;
    fixture.table = Table::default();
    let collected = fixture.certify_view(generate_routes(3, 0..10));

    let open_store = || ViewStore::open(directory.path(), fixture.connector.get_cluster()).unwrap();
    let mut store = open_store();
    for adoption in [&first, &large, &collected] {
        store.write_view(adoption).unwrap();
    }
    drop(store);
    let is_in_directory = |descriptor: std::fs::DirEntry| {
        std::fs::read_link(descriptor.path()).is_ok_and(|path| path.starts_with(&directory))
    };
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
    assert!(
        !descriptors.flatten().any(is_in_directory),
        "a thread still writes a snapshot"
    );
    let store = open_store();
    assert_eq!(store.get_damage(), None);
    assert_eq!(
        store.get_view().unwrap().get_height(),
        collected.view.get_height()
    );
}

#[tokio::test]
async fn refuse_append_after_maximum_segment_number() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let [first, second] =
        [1, 2].map(|version| fixture.certify_view(generate_routes(version, 0..10)));
    let open_store = || ViewStore::open(directory.path(), fixture.connector.get_cluster()).unwrap();
    let mut store = open_store();
    store.write_view(&first).unwrap();
    store.write_view(&second).unwrap();
    drop(store);
    let last_path = directory.path().join(format!("log-{}", u64::MAX));
    std::fs::rename(directory.path().join("log-0"), last_path).unwrap();

    let third = fixture.certify_view(generate_routes(3, 0..10));
    let open_store = || ViewStore::open(directory.path(), fixture.connector.get_cluster()).unwrap();
    let error = open_store().write_view(&third).unwrap_err();
    assert!(
        error.to_string().contains("maximum segment number"),
        "{error}"
    );
    assert_eq!(
        open_store().get_view().unwrap().get_height(),
        second.view.get_height()
    );
}

#[tokio::test]
async fn store_no_tombstone_that_only_the_change_across_a_collection_holds() {
    let (mut fixture, directory) = (Fixture::new(), tempdir().unwrap());
    let first = fixture.certify_view(generate_routes(1, 0..10));
    fixture.change_epoch().await;
    let next = Adoption {
        base: first.view.get_height(),
        change: Change::Delta(parse_routes(2, &["192.0.2.1/32"]).into()),
        ..fixture.certify_view(Delta::default())
    };
    let open_store = || ViewStore::open(directory.path(), fixture.connector.get_cluster()).unwrap();
    let mut store = open_store();
    for adoption in [&first, &next] {
        store.write_view(adoption).unwrap();
    }
    drop(store);
    let store = open_store();
    assert_eq!(store.get_damage(), None);
    assert_eq!(
        store.get_view().unwrap().get_height(),
        next.view.get_height()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_upstream_relay_through_epoch_change_and_collection_without_transfer() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let mut config = fixture.build_relay_config(&directory);
    config.grpc_listen = Some(([127, 0, 0, 1], 0).into());
    let upstream = Relay::start(config).await.unwrap();
    let held_view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    wait_for_install(&upstream, &held_view).await;
    wait_for_install(
        &upstream,
        &fixture.publish_view(&[&server], generate_routes(2, 0..10)),
    )
    .await;
    fixture.change_epoch().await;
    let view = fixture.publish_view(&[&server], generate_routes(3, 0..10));
    wait_for_install(&upstream, &view).await;
    // The next epoch collects a tombstone that the follower has not seen.
    let view = fixture.publish_view(&[&server], parse_routes(4, &["10.0.0.1/32"]));
    wait_for_install(&upstream, &view).await;
    let file = fixture.sign_next_file(|file| file.minimum_request_epoch = file.epoch);
    fixture.table = fixture.table.remove_tombstones(file.epoch);
    fixture
        .connector
        .get_history()
        .add_file(file)
        .await
        .unwrap();
    fixture.connector = fixture.connector.to_newest_epoch();
    let view = fixture.publish_view(&[&server], Delta::default());
    wait_for_install(&upstream, &view).await;
    assert_eq!(view.get_table().get_entry_count(), 9);
    drop(server);

    let mut config = FollowerConfig::new(fixture.connector.clone());
    config.upstream_relays = vec![upstream.get_grpc_address().unwrap().to_string()];
    let mut follower = Follower::start(config, Some(held_view));
    follow_to_view(&mut follower, &view).await;
    assert_eq!(follower.watch_status().borrow().transfer_count, 0);
}
