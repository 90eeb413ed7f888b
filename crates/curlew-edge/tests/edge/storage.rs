use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use curlew_client::configuration_history::{ConfigurationHistory, save_files};
use curlew_edge::{Relay, RelayConfig};
use curlew_table::Delta;
use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Cluster, View, encode_borsh};
use tempfile::{TempDir, tempdir};

use crate::faulty_server::{Fault, start_faulty_server};
use crate::fixture::{Fixture, Server};
use crate::relay::get_path;
use crate::support::*;

/// Leaves a snapshot of the first view and a log of three more, and no running server.
async fn create_data_directory() -> (Fixture, TempDir, Vec<View>) {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let relay = fixture.start_relay(&directory).await;
    let mut views = Vec::new();
    for version in 1..=4 {
        let view = fixture.publish_view(
            &[&server],
            generate_routes(version, 0..100 / version as u32),
        );
        wait_for_install(&relay, &view).await;
        views.push(view);
    }
    relay.stop().await;
    (fixture, directory, views)
}

async fn check_stored_view(fixture: &Fixture, directory: &TempDir, expected: &View) {
    let relay = fixture.start_relay(directory).await;
    let view = relay.get_view().unwrap();
    assert_eq!(view.get_certificate(), expected.get_certificate());
    assert!(view.get_table().iter().eq(expected.get_table().iter()));
    relay.stop().await;
}

async fn get_last_error(relay: &Relay) -> String {
    get_path(relay, "/v1/status").await.1["last_error"].to_string()
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_stored_view_without_nodes_and_drop_torn_frame() {
    let (mut fixture, directory, views) = create_data_directory().await;
    check_stored_view(&fixture, &directory, &views[3]).await;
    edit_file(&directory.path().join("log-0"), |bytes| {
        // The start of a frame whose view was never served.
        bytes.extend(&Framing::PACKED.encode(&[1; 100])[..50])
    });
    check_stored_view(&fixture, &directory, &views[3]).await;

    let (relay, server) = (
        fixture.start_relay(&directory).await,
        fixture.start_server(1, build_options()),
    );
    let view = fixture.publish_view(&[&server], generate_routes(5, 0..10));
    wait_for_install(&relay, &view).await;
    drop(server);
    relay.stop().await;
    check_stored_view(&fixture, &directory, &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_only_new_view_after_damage() {
    let flip_bit: fn(&Path) = |path| edit_file(path, |bytes| bytes[200] ^= 1);
    for (name, damage_file) in [
        ("snapshot", flip_bit),
        ("log-0", flip_bit),
        ("log-0", |path| {
            edit_file(path, |bytes| bytes.truncate(bytes.len() - 10))
        }),
        ("log-0", |path| edit_file(path, Vec::clear)),
        ("log-0", |path| fs::remove_file(path).unwrap()),
    ] {
        let (mut fixture, directory, _) = create_data_directory().await;
        damage_file(&directory.path().join(name));
        let server = fixture.start_server(1, build_options());
        fixture.view_age_us = 3_600_000_000;
        let relay = fixture.start_relay(&directory).await;
        // The follower holds back at most two views, so the installer has seen the first ones.
        for _ in 0..5 {
            let delta_bytes = relay.get_follower_status().delta_bytes;
            fixture.publish_view(&[&server], Delta::default());
            wait_until(async || {
                relay.get_follower_status().delta_bytes > delta_bytes
                    && server.publisher.get_metrics().transfers.get() == 0
            })
            .await;
        }
        assert!(relay.get_view().is_none(), "{name}");
        assert!(get_last_error(&relay).await.contains("damaged"));

        fixture.view_age_us = 0;
        let view = fixture.publish_view(&[&server], Delta::default());
        wait_for_install(&relay, &view).await;
        relay.stop().await;
        check_stored_view(&fixture, &directory, &view).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn report_ready_after_restart_only_with_new_view() {
    let (mut fixture, directory, _) = create_data_directory().await;
    // The directory may be a copy from before this view, and the relay may have served later ones.
    let older = fixture.certify_view(Delta::default());
    let mut config = fixture.build_relay_config(&directory);
    config.max_age = std::time::Duration::MAX;
    let relay = Relay::start(config).await.unwrap();
    assert_eq!(get_path(&relay, "/v1/lookup/10.0.0.1").await.0, 200);
    assert_eq!(get_path(&relay, "/ready").await.0, 503);

    let server = fixture.start_server(0, build_options());
    server.publisher.publish(older.clone());
    wait_for_install(&relay, &older.view).await;
    assert_eq!(get_path(&relay, "/ready").await.0, 503);
    wait_for_install(&relay, &fixture.publish_view(&[&server], Delta::default())).await;
    assert_eq!(get_path(&relay, "/ready").await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_locked_foreign_or_newer_directory() {
    let (fixture, directory, _) = create_data_directory().await;
    let check_refusal = async |fixture: &Fixture, expected_text: &str| {
        let error = Relay::start(fixture.build_relay_config(&directory))
            .await
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected_text), "{error}");
    };
    let relay = fixture.start_relay(&directory).await;
    check_refusal(&fixture, "lock").await;
    relay.stop().await;
    check_refusal(&Fixture::new(), "cluster_id").await;
    let header = FileFormat {
        name: "",
        magic: *b"CURLEWEV",
        version: 2,
    }
    .encode_header();
    fs::write(directory.path().join("snapshot"), header).unwrap();
    check_refusal(&fixture, "edge relay view format version is 2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_changes_and_bound_directory_size() {
    let (mut fixture, server) = start_cluster();
    let directory = tempdir().unwrap();
    let measure_directory = || -> u64 {
        fs::read_dir(&directory)
            .unwrap()
            .map(|entry| entry.unwrap().metadata().unwrap().len())
            .sum()
    };
    let relay = fixture.start_relay(&directory).await;
    let mut view = fixture.publish_view(&[&server], generate_routes(1, 0..20_000));
    wait_for_install(&relay, &view).await;
    let snapshot = fs::read(directory.path().join("snapshot")).unwrap();
    wait_for_install(
        &relay,
        &fixture.publish_view(&[&server], generate_routes(2, 0..1)),
    )
    .await;
    assert!(fs::read(directory.path().join("snapshot")).unwrap() == snapshot);
    assert!(measure_directory() < snapshot.len() as u64 + 1000);

    // 9.6 MB of changes.
    for version in 3..33 {
        view = fixture.publish_view(&[&server], generate_routes(version, 0..20_000));
        wait_for_install(&relay, &view).await;
    }
    relay.stop().await;
    assert!(
        measure_directory() < 4 << 20,
        "size is {}",
        measure_directory()
    );
    check_stored_view(&fixture, &directory, &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withhold_view_until_write_succeeds() {
    let (mut fixture, directory, views) = create_data_directory().await;
    let blocked_paths = ["log.partial", "snapshot.partial"].map(|name| directory.path().join(name));
    blocked_paths
        .iter()
        .for_each(|path| fs::create_dir(path).unwrap());
    let (relay, server) = (
        fixture.start_relay(&directory).await,
        fixture.start_server(1, build_options()),
    );
    let view = fixture.publish_view(&[&server], generate_routes(5, 0..10));
    wait_until(async || {
        !get_path(&relay, "/metrics")
            .await
            .1
            .as_str()
            .unwrap()
            .contains("storage_errors_total 0")
    })
    .await;
    assert_eq!(
        relay.get_view().unwrap().get_height(),
        views[3].get_height()
    );
    assert!(get_last_error(&relay).await.contains("cannot store"));

    blocked_paths
        .iter()
        .for_each(|path| fs::remove_dir(path).unwrap());
    wait_for_install(&relay, &view).await;
    assert!(!get_last_error(&relay).await.contains("cannot store"));
    relay.stop().await;
    check_stored_view(&fixture, &directory, &view).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resume_transfer_after_restart_with_torn_chunk_file() {
    let (mut fixture, directory) = (Fixture::new(), tempfile::tempdir().unwrap());
    let view = fixture.publish_view(&[], generate_routes(1, 0..60_000));
    let faulty_server = start_faulty_server(&fixture, &view, Fault::InterruptedTransfer(7));
    let relay = fixture.start_relay(&directory).await;
    wait_until(async || {
        let last_error = relay.get_follower_status().last_error;
        last_error.is_some_and(|error| error.contains("interrupted"))
    })
    .await;
    let first_bytes = relay.get_follower_status().chunk_bytes;
    relay.stop().await;
    drop(faulty_server);
    let path = directory.path().join("chunks");
    edit_file(&path, |bytes| bytes.truncate(bytes.len() - 1000));

    let relay = fixture.start_relay(&directory).await;
    assert!(relay.get_view().is_none());
    let server = fixture.start_server(1, build_options());
    let view = fixture.publish_view(&[&server], generate_routes(2, 0..10));
    wait_for_install(&relay, &view).await;
    let second_bytes = relay.get_follower_status().chunk_bytes;
    assert!(
        second_bytes < first_bytes / 2,
        "second_bytes is {second_bytes}, expected under half of first_bytes {first_bytes}"
    );
    assert!(!path.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_stored_file_that_cannot_be_synced_or_examined() {
    // `/dev/null` can be read but not synced, and a link to itself fails `stat`.
    for (target, expected) in [("/dev/null", "cannot sync"), ("snapshot", "cannot stat")] {
        let directory = tempdir().unwrap();
        symlink(target, directory.path().join("snapshot")).unwrap();
        let result = Relay::start(Fixture::new().build_relay_config(&directory)).await;
        let error = result.err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn remove_unfinished_snapshot_on_full_disk() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    symlink("/dev/full", directory.path().join("snapshot.partial")).unwrap();
    let relay = fixture.start_relay(&directory).await;
    let view = fixture.publish_view(&[&server], generate_routes(1, 0..10));
    wait_for_install(&relay, &view).await;
}

/// Damages every record of the served height, so that only the views themselves can show that they
/// are new. Then serves `view_count` older views to the relay, whose clock is one hour slow.
async fn check_refusal_of_older_views_with_slow_clock(view_count: usize) {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    fixture.view_age_us = -3_600_000_000;
    let older = Vec::from_iter((0..view_count).map(|_| fixture.certify_view(Delta::default())));
    let relay = fixture.start_relay(&directory).await;
    wait_for_install(&relay, &fixture.publish_view(&[&server], Delta::default())).await;
    relay.stop().await;
    drop(server);
    for name in ["snapshot", "served-height"] {
        edit_file(&directory.path().join(name), |bytes| bytes.fill(0));
    }

    let server = fixture.start_server(1, build_options());
    let relay = fixture.start_relay(&directory).await;
    for adoption in older {
        let delta_bytes = relay.get_follower_status().delta_bytes;
        server.publisher.publish(adoption);
        wait_until(async || relay.get_follower_status().delta_bytes > delta_bytes).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    assert!(relay.get_view().is_none(), "the relay serves an older view");
    check_recovery_with_quorum(&mut fixture, &server, &relay).await;
}

/// Adds two voting nodes to `server`, which is node 1. The relay's first view must then be a new one.
async fn check_recovery_with_quorum(fixture: &mut Fixture, server: &Server, relay: &Relay) {
    let others = [2, 3].map(|node| fixture.start_server(node, build_options()));
    let servers = [server, &others[0], &others[1]];
    let signed_height = (fixture.publish_view(&servers, Delta::default())).get_height();
    for server in servers {
        server.publisher.set_signed_height(Some(signed_height));
    }
    wait_until(async || {
        fixture.publish_view(&servers, Delta::default());
        relay.get_view().is_some()
    })
    .await;
    assert!(relay.get_view().unwrap().get_height() >= signed_height);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_stored_view_after_loss_of_log_and_served_height() {
    let (mut fixture, directory, _) = create_data_directory().await;
    fs::remove_file(directory.path().join("log-0")).unwrap();
    edit_file(&directory.path().join("served-height"), |bytes| {
        bytes.fill(0)
    });
    let relay = fixture.start_relay(&directory).await;
    assert!(relay.get_view().is_none(), "the relay serves an older view");

    let server = fixture.start_server(1, build_options());
    check_recovery_with_quorum(&mut fixture, &server, &relay).await;
    relay.stop().await;
    drop(server);
    assert!(fixture.start_relay(&directory).await.get_view().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn record_height_of_stored_view_before_serving_it() {
    let (fixture, directory, views) = create_data_directory().await;
    // As after a crash between the two writes of a view, the log is ahead of the height.
    fs::remove_file(directory.path().join("served-height")).unwrap();
    check_stored_view(&fixture, &directory, &views[3]).await;
    fs::remove_file(directory.path().join("log-0")).unwrap();
    let relay = fixture.start_relay(&directory).await;
    assert!(relay.get_view().is_none(), "the relay serves an older view");
}

fn read_files(directory: &TempDir) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = (fs::read_dir(directory).unwrap()).map(|entry| entry.unwrap().path());
    BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
}

/// Returns a directory from before a view that its relay has served, and the server that holds that view.
async fn restore_old_copy() -> (Fixture, TempDir, Server, View) {
    let (mut fixture, directory, _) = create_data_directory().await;
    let old_files = read_files(&directory);
    let relay = fixture.start_relay(&directory).await;
    let server = fixture.start_server(1, build_options());
    let served = fixture.publish_view(&[&server], generate_routes(5, 0..10));
    wait_for_install(&relay, &served).await;
    relay.stop().await;
    (read_files(&directory).into_keys()).for_each(|path| fs::remove_file(path).unwrap());
    (old_files.iter()).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    (fixture, directory, server, served)
}

async fn check_no_older_view(fixture: &Fixture, directory: &TempDir, served: &View) -> Relay {
    let relay = fixture.start_relay(directory).await;
    assert!(
        (relay.get_view()).is_none_or(|view| view.get_height() >= served.get_height()),
        "the relay serves an older view"
    );
    relay
}

#[tokio::test(flavor = "multi_thread")]
async fn serve_no_older_view_from_old_copy_beside_reachable_upstream() {
    let (fixture, directory, _server, served) = restore_old_copy().await;
    let relay = check_no_older_view(&fixture, &directory, &served).await;
    wait_for_install(&relay, &served).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the relay serves an older view")]
async fn serve_no_older_view_from_old_copy_without_upstream() {
    let (fixture, directory, server, served) = restore_old_copy().await;
    drop(server);
    check_no_older_view(&fixture, &directory, &served).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withhold_view_until_served_height_is_synced() {
    let ((mut fixture, server), directory) = (start_cluster(), tempdir().unwrap());
    let relay = fixture.start_relay(&directory).await;
    // `/dev/null` can be written but not synced. The relay opens the file at its first view.
    symlink("/dev/null", directory.path().join("served-height")).unwrap();
    fixture.publish_view(&[&server], Delta::default());
    wait_until(async || {
        relay.get_view().is_some() || get_last_error(&relay).await.contains("served-height")
    })
    .await;
    assert!(relay.get_view().is_none(), "the height is not synced");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_and_keep_files_of_newer_release() {
    let (fixture, directory, views) = create_data_directory().await;
    let encode_header = |magic: &[u8; 8], version| {
        let (name, magic) = ("", *magic);
        FileFormat {
            name,
            magic,
            version,
        }
        .encode_header()
    };
    let add_frame =
        |bytes: Vec<u8>, payload: &[u8]| [bytes, Framing::PACKED.encode(payload)].concat();
    let log = fs::read(directory.path().join("log-0")).unwrap();
    let unknown_delta = encode_borsh(&(vec![u8::MAX; 9], Some(views[3].get_certificate())));
    let snapshot_header = add_frame(
        encode_header(b"CURLEWEV", 1),
        &fixture.connector.get_cluster().get_file().cluster_id.0,
    );
    let mut accepted_names = Vec::new();
    for (name, bytes) in [
        ("log-0", add_frame(log, b"unknown record")),
        ("snapshot", add_frame(snapshot_header, &unknown_delta)),
        ("served-height", encode_header(b"CURLEWHT", 2)),
        ("ipv6-gateways", encode_header(b"CURLEWGW", 2)),
        (
            "down-next-hops",
            add_frame(encode_header(b"CURLEWNH", 1), b"unknown record"),
        ),
    ] {
        let copy = tempdir().unwrap();
        for (path, bytes) in read_files(&directory) {
            fs::write(copy.path().join(path.file_name().unwrap()), bytes).unwrap();
        }
        fs::write(copy.path().join(name), bytes).unwrap();
        let expected = read_files(&copy);
        match Relay::start(fixture.build_relay_config(&copy)).await {
            Ok(_) => accepted_names.push(name),
            Err(error) => {
                assert!(error.to_string().contains(name), "{error}");
                assert!(read_files(&copy) == expected, "{name}");
            }
        }
    }
    assert_eq!(accepted_names, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_files_after_start_with_file_of_other_cluster() {
    let (fixture, directory, _) = create_data_directory().await;
    save_files(
        fixture.connector.get_cluster(),
        &*curlew_storage::FileDisk::share(directory.path()),
    )
    .unwrap();
    let expected = read_files(&directory);
    let (mut other, _server) = start_cluster();
    // With the file of epoch 2, a relay also fetches that of epoch 1.
    for epoch in [1, 2] {
        let trusted = Cluster::from_toml(&other.connector.get_cluster().to_toml()).unwrap();
        let history = ConfigurationHistory::load(trusted, directory.path());
        let config = RelayConfig::new(
            other.connector.clone().with_history(history),
            directory.path(),
        );
        let error = Relay::start(config).await.err().unwrap();
        assert!(error.to_string().contains("cluster_id"), "{error}");
        assert!(
            read_files(&directory) == expected,
            "epoch {epoch} has changed a file"
        );
        other.change_epoch().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_view_of_cut_off_upstream_after_damage_with_slow_clock() {
    check_refusal_of_older_views_with_slow_clock(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_replayed_views_after_damage_with_slow_clock() {
    check_refusal_of_older_views_with_slow_clock(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn store_view_after_segment_with_maximum_number() {
    let (mut fixture, directory, _) = create_data_directory().await;
    let [first, last] = [0, u64::MAX].map(|number| directory.path().join(format!("log-{number}")));
    fs::rename(first, last).unwrap();
    let relay = fixture.start_relay(&directory).await;
    let server = fixture.start_server(1, build_options());
    let view = fixture.publish_view(&[&server], generate_routes(5, 0..10));
    wait_for_install(&relay, &view).await;
    relay.stop().await;
    drop(server);
    check_stored_view(&fixture, &directory, &view).await;
}
