//! Selection among origins, in lookups and in the kernel.

use curlew_edge::Relay;
use curlew_table::{Delta, Drain, DrainState, DrainTarget, Record};
use serde_json::json;
use tempfile::tempdir;

use crate::kernel::build_kernel_config;
use crate::namespace::{enter_namespace, run_ip};
use crate::relay::get_path;
use crate::resolver::{Router, get_kernel_gateway, wait_for_agreement, wait_for_status};
use crate::support::*;

fn parse_candidates(origin_id: u16, routes: &[impl AsRef<str>]) -> Delta {
    let routes = Vec::from_iter(routes.iter().map(AsRef::as_ref));
    (parse_routes(1, &routes)
        .iter()
        .filter_map(Record::into_entry))
    .map(|(prefix, _, entry)| Record::from_entry(prefix, origin_id, entry))
    .collect()
}

fn build_drain(version: u64, target: DrainTarget, state: DrainState) -> Delta {
    let drain = Drain {
        epoch: 2,
        version,
        operator_id: 0,
        state,
    };
    Delta::from_iter([Record::Drain(target, drain)])
}

#[tokio::test(flavor = "multi_thread")]
async fn select_canary_by_label_and_follow_drain_in_lookups() {
    let (mut fixture, server) = start_cluster();
    fixture.add_origins().await;
    let (directories, mut relays) = ([tempdir().unwrap(), tempdir().unwrap()], Vec::new());
    for (directory, value) in directories.iter().zip(["false", "true"]) {
        let mut config = fixture.build_relay_config(directory);
        config.labels = [("canary".into(), value.into())].into();
        let relay = Relay::start(config).await.unwrap();
        relays.push((relay.build_forwarding_table(), relay));
    }
    let candidates = (1..=3).map(|id| parse_candidates(id, &[format!("192.0.2.0/24 10.0.0.{id}")]));
    let candidates = candidates.reduce(|first, second| first.merge(&second));
    let drain = build_drain(1, DrainTarget::Origin(1), DrainState::Drained);
    for (delta, origin_ids) in [(candidates.unwrap(), [1, 3]), (drain, [2, 3])] {
        let view = fixture.publish_view(&[&server], delta);
        for ((table, relay), id) in relays.iter_mut().zip(origin_ids) {
            wait_for_install(relay, &view).await;
            let (_, found) = get_path(relay, "/v1/lookup/192.0.2.1").await;
            let next_hop = format!("10.0.0.{id}");
            assert_eq!(
                json!([found["origin"], found["next_hop"]]),
                json!([format!("origin-{id}"), next_hop])
            );
            table.apply_changes();
            let found = table.lookup_address("192.0.2.1".parse().unwrap());
            assert_eq!(found.unwrap().next_hop.to_string(), next_hop);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn move_kernel_traffic_by_drains_and_leave_other_lists_alone() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.fixture.add_origins().await;
    let (config, _directory) = build_kernel_config(&router.fixture);
    let relay = Relay::start(config).await.unwrap();
    let primary = [
        "192.0.2.0/24 10.0.0.1",
        "198.51.100.0/24 10.0.0.1",
        "192.0.2.128/25 10.0.0.1",
    ];
    let backup = ["192.0.2.0/24 10.0.1.2", "198.51.100.0/24 10.0.1.3"];
    // These share their first member with the origins' lists.
    let default = ["203.0.113.0/24 10.0.0.1 10.0.1.4", "100.64.0.0/24 10.0.0.1"];
    let routes = (parse_candidates(1, &primary).merge(&parse_candidates(2, &backup)))
        .merge(&parse_routes(1, &default));
    let addresses = [
        "192.0.2.1",
        "198.51.100.1",
        "192.0.2.129",
        "203.0.113.1",
        "100.64.0.1",
    ];
    let first_hop = DrainTarget::NextHop("10.0.0.1".parse::<std::net::IpAddr>().unwrap().into());
    let replaced = DrainState::Replaced("10.0.0.7".parse::<std::net::IpAddr>().unwrap().into());
    let get_object_id = || run_ip("route show 198.51.100.0/24")[0]["nhid"].clone();
    let mut object_id = None;
    let initial = ["10.0.0.1"; 5];
    // The /25 has no backup, so it leaves the longest match.
    let drained = ["10.0.1.2", "10.0.1.3", "10.0.1.2", "10.0.0.1", "10.0.0.1"];
    for (delta, expected) in [
        (routes, initial),
        (
            build_drain(1, DrainTarget::Origin(1), DrainState::Drained),
            drained,
        ),
        (
            build_drain(2, DrainTarget::Origin(1), DrainState::Undrained),
            initial,
        ),
        (build_drain(3, first_hop, replaced), ["10.0.0.7"; 5]),
        (
            build_drain(4, first_hop, DrainState::Drained),
            ["10.0.1.2", "10.0.1.3", "10.0.1.2", "10.0.1.4", "10.0.0.1"],
        ),
        (build_drain(5, first_hop, DrainState::Undrained), initial),
        (
            build_drain(6, DrainTarget::Origin(1), DrainState::Drained),
            drained,
        ),
    ] {
        let view = router.fixture.publish_view(&[&router.server], delta);
        wait_for_status(&relay, "installed_height", json!(view.get_height())).await;
        assert_eq!(
            addresses.map(get_kernel_gateway),
            expected,
            "at {}",
            view.get_height()
        );
        wait_for_status(&relay, "kernel_pending_count", json!(0)).await;
        for (address, gateway) in addresses.into_iter().zip(expected) {
            wait_for_agreement(&relay, address, gateway).await;
        }
        assert_eq!(
            *object_id.get_or_insert_with(get_object_id),
            get_object_id()
        );
    }

    // A drained origin remains a backup, and the other lists still fail over.
    for (next_hop, address, gateway) in [
        ("10.0.1.3", "198.51.100.1", "10.0.0.1"),
        ("10.0.0.1", "203.0.113.1", "10.0.1.4"),
    ] {
        relay
            .report_next_hop(next_hop.parse().unwrap(), false)
            .unwrap();
        wait_for_agreement(&relay, address, gateway).await;
    }
    assert_eq!(relay.get_kernel_status().error_count, 0);
}
