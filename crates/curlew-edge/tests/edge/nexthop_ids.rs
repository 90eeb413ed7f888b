//! The ownership and reuse of nexthop object ids, in a network namespace that the test creates.

use curlew_edge::KernelConfig;
use serde_json::json;

use crate::namespace::{enter_namespace, run_ip};
use crate::resolver::{Router, wait_for_agreement, wait_for_status, wait_for_value};

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_next_hops_of_each_route_when_kernel_deletes_adopted_groups() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    let routes = Vec::from_iter((1..=20).map(|host| {
        format!(
            "100.64.{host}.0/24 10.0.0.{host}@1 10.0.0.{}@1 10.0.1.{host}",
            host + 20
        )
    }));
    router.publish_routes(&Vec::from_iter(routes.iter().map(String::as_str)));
    let relay = router.start_relay().await;
    wait_for_status(&relay, "kernel_route_count", json!(20)).await;
    relay.stop().await;

    let relay = router.start_relay().await;
    router.publish_routes(&["192.0.2.0/24 10.0.1.1"]);
    wait_for_agreement(&relay, "192.0.2.1", "10.0.1.1").await;
    run_ip("link set v1 down");
    for host in 1..=20 {
        wait_for_agreement(
            &relay,
            &format!("100.64.{host}.1"),
            &format!("10.0.1.{host}"),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn keep_objects_of_stopped_relay_with_same_id_block() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.publish_routes(&["192.0.2.0/24 10.0.0.1 10.0.0.2"]);
    let relay = router.start_relay().await;
    wait_for_agreement(&relay, "192.0.2.1", "10.0.0.1").await;
    relay.stop().await;
    let list_kernel_state = async || {
        json!([
            run_ip("nexthop show"),
            run_ip("route show table all proto 203")
        ])
    };
    let expected = list_kernel_state().await;

    router.config.kernel = Some(KernelConfig {
        priority: KernelConfig::DEFAULT_PRIORITY - 1,
        ..KernelConfig::new(254 + 257)
    });
    let relay = router.start_relay().await;
    wait_for_status(&relay, "kernel_route_count", json!(1)).await;
    router.publish_routes(&["192.0.2.0/24"]);
    wait_for_value(expected, list_kernel_state).await;
}
