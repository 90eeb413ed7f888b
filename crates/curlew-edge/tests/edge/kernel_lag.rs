//! What a relay reports while its kernel table is behind its view.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use curlew_table::{Delta, Entry, Record, Route};
use serde_json::json;

use crate::namespace::enter_namespace;
use crate::relay::get_path;
use crate::resolver::{Router, get_kernel_gateway};
use crate::support::*;

const ROUTE_COUNT: u32 = 200_000;
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);

fn get_address(index: u32) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + index).into()
}

fn build_rewrite(version: u64, next_hop: &str) -> Delta {
    let entry = Entry {
        epoch: 1,
        version,
        operator_id: 0,
        route: Route::new(&[next_hop.parse().unwrap()], 0).ok(),
    };
    let build_record = |index| Record::Route(get_address(index).into(), entry.clone());
    (0..ROUTE_COUNT).map(build_record).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
async fn report_readiness_height_and_gateway_only_once_kernel_has_them() {
    if !enter_namespace() {
        return;
    }
    let mut router = Router::new();
    router.config.max_age = Duration::from_secs(600);
    let relay = router.start_relay().await;
    let last_address = get_address(ROUTE_COUNT - 1).to_string();
    let lookup_path = format!("/v1/lookup/{last_address}");
    for (version, field) in [(1, "ready"), (2, "installed_height"), (3, "gateway")] {
        router.fixture.view_age_us = 3_600_000_000;
        let view = (router.fixture).publish_view(&[&router.server], Delta::default());
        let height = json!(view.get_height());
        wait_until(async || get_path(&relay, "/v1/status").await.1["installed_height"] == height)
            .await;

        router.fixture.view_age_us = 0;
        let gateway = format!("10.0.0.{version}");
        let rewrite = build_rewrite(version, &gateway);
        let view = router.fixture.publish_view(&[&router.server], rewrite);
        let (path, expected) = match field {
            "ready" => ("/v1/status", json!(true)),
            "installed_height" => ("/v1/status", json!(view.get_height())),
            _ => (lookup_path.as_str(), json!(gateway)),
        };
        wait_until(async || get_path(&relay, path).await.1[field] == expected).await;
        assert_eq!(get_kernel_gateway(&last_address), gateway, "{field}");
    }
}
