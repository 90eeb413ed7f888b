//! Exported routes that cover a node.

use super::network::{Bird, Gateway, build_routes, start_network};
use crate::namespace::{enter_namespace, run_ip};

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_no_route_that_outranks_path_to_node() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    // For this client, node 3 is behind the router, and node 2 is in a connected subnet.
    run_ip("route add default via 10.0.0.1");
    run_ip("address add fd00::100/64 dev b0 nodad");
    let mut config = cluster.create_client("gateway");
    let addresses = config.node_addresses.as_mut().unwrap();
    addresses[2] = "[fd00::9]:1".parse().unwrap();
    addresses[3] = "198.51.100.1:1".parse().unwrap();
    cluster.write_file("gateway.toml", toml::to_string(&config).unwrap());
    let mut expected = build_routes(&[("fd00::/48", "fd00::51", 0)]);
    let covering = build_routes(&[
        ("0.0.0.0/0", "10.0.0.51", 0),
        ("198.51.0.0/16", "10.0.0.52", 0),
        ("fd00::8/127", "fd00::52", 0),
    ]);
    for (prefix, (next_hop, _)) in expected.iter().chain(&covering) {
        cluster.retry_json(&format!("route add {prefix} --next-hop {next_hop}"));
    }
    cluster.retry_json("route add 198.51.100.0/30 --discard");

    let router = Bird::start_with_gateway_as(&cluster, 1, 65000);
    let gateway = Gateway::start(&cluster, 1, 65000, "--export --config gateway.toml");
    expected.extend(build_routes(&[("fd00::8/128", "fd00::52", 0)]));
    router.wait_for_routes(&expected);
    gateway.wait_for_metric("withheld_routes", 3);

    run_ip("address add 198.51.100.100/24 dev b0");
    expected.extend(build_routes(&[
        ("0.0.0.0/0", "10.0.0.51", 0),
        ("198.51.0.0/16", "10.0.0.52", 0),
        ("198.51.100.0/32", "192.0.2.1", 0),
        ("198.51.100.2/31", "192.0.2.1", 0),
    ]));
    router.wait_for_routes(&expected);
    router.wait_for_output("show route all 198.51.100.2/31", "(65535,65282)");

    drop(gateway);
    run_ip("address delete 198.51.100.100/24 dev b0");
    let options =
        "--export --config gateway.toml --node-route 198.51.100.0/24 --local-preference 70";
    let gateway = Gateway::start(&cluster, 1, 65000, options);
    router.wait_for_output("show route all 198.51.100.2/31", "local_pref: 70");
    assert_eq!(gateway.get_metric("withheld_routes"), Some(0));
    cluster.retry_json("route withdraw 198.51.100.0/30");
    expected.retain(|prefix, _| !prefix.starts_with("198.51.100."));
    router.wait_for_routes(&expected);
}
