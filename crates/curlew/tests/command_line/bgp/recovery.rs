//! Lost sessions, restarts and partitions.

use nix::sys::signal::Signal;
use nix::sys::statvfs::statvfs;

use super::network::{
    Bird, Gateway, Routes, build_routes, build_session, create_operator_option, start_network,
    wait_for_next_hops,
};
use crate::namespace::{enter_namespace, enter_namespace_or_panic};
use crate::support::{TestCluster, wait_until};

/// Router 1 is an internal peer that the gateway connects to, and router 2 an external one that
/// connects to the gateway.
const GATEWAY_AS_NUMBERS: [u32; 2] = [65000, 4_200_000_000];

fn start_router(cluster: &TestCluster, index: u8, routes: &Routes) -> Bird {
    let session = build_session(65000, 100, GATEWAY_AS_NUMBERS[usize::from(index) - 1], "");
    Bird::start_with_routes(cluster, index, &session, routes)
}

fn start_gateway(cluster: &TestCluster, index: u8, options: &str) -> Gateway {
    let listen = if index == 2 {
        "--listen 10.0.0.100:179"
    } else {
        ""
    };
    Gateway::start(
        cluster,
        index,
        GATEWAY_AS_NUMBERS[usize::from(index) - 1],
        &format!("{listen} {options}"),
    )
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_routers_equal_after_reset_kill_and_partition() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let mut routes = build_routes(&[("0.0.0.0/0", "10.9.0.1", 7), ("::/0", "fd00::1", 8)]);
    for index in 1..=600 {
        let (high, low, host) = (index / 256, index % 256, 1 + index % 2);
        routes.insert(
            format!("172.{high}.{low}.0/24"),
            (format!("10.9.0.{host}"), 0),
        );
        routes.insert(
            format!("2001:db8:{index:x}::/48"),
            (format!("fd00::{host}"), 0),
        );
    }
    let mut source = start_router(&cluster, 1, &routes);
    let target = start_router(&cluster, 2, &Routes::new());
    let importer = start_gateway(&cluster, 1, "--import --grace-period-s 600");
    let exporter = start_gateway(&cluster, 2, "--export --grace-period-s 600");
    target.wait_for_routes(&routes);
    assert!(
        target
            .run_command("show route all 0.0.0.0/0")
            .contains("(65535,65281)")
    );

    let edit_routes = |routes: &mut Routes, step: u64| {
        routes.remove(&format!("172.0.{step}.0/24")).unwrap();
        routes.remove(&format!("2001:db8:{step}::/48")).unwrap();
        routes.insert(format!("192.0.2.{step}/32"), ("10.9.0.3".into(), 0));
        routes.insert("::/0".into(), (format!("fd00::{step}"), step));
    };
    let change_routes = |source: &Bird, routes: &mut Routes, step| {
        edit_routes(routes, step);
        source.announce_routes(routes);
    };
    let get_version = || {
        cluster.retry_json("route get 0.0.0.0/0 --fresh")["version"]
            .as_u64()
            .unwrap()
    };
    let version = get_version();
    change_routes(&source, &mut routes, 1);
    target.wait_for_routes(&routes);

    importer.process.wait_for_log("received End-of-RIB", 2);
    // A killed router sends no NOTIFICATION.
    drop(source);
    edit_routes(&mut routes, 2);
    source = start_router(&cluster, 1, &routes);
    importer.process.wait_for_log("received End-of-RIB", 4);
    target.wait_for_routes(&routes);

    drop((importer, exporter));
    target.wait_for_output("show protocols all peer100", "graceful restart active");
    assert_eq!(target.get_learned_routes(), routes);
    change_routes(&source, &mut routes, 3);
    let importer = start_gateway(&cluster, 1, "--import --grace-period-s 600");
    let _exporter = start_gateway(&cluster, 2, "--export");
    target.wait_for_routes(&routes);

    cluster.run_testnet("partition 0");
    change_routes(&source, &mut routes, 4);
    importer.process.wait_for_log("a request failed", 1);
    routes.remove("192.0.2.4/32");
    change_routes(&source, &mut routes, 5);
    cluster.run_testnet("heal");
    target.wait_for_routes(&routes);
    assert_eq!(get_version(), version, "an unchanged route is written once");

    // A Cease ends the grace period, which is longer than any wait of this test.
    source.run_command("disable peer100");
    target.wait_for_routes(&Routes::new());
    source.run_command("enable peer100");
    target.wait_for_routes(&routes);

    // The withdrawals of a reset race with the announcements of the next session.
    source.run_command("restart peer100");
    change_routes(&source, &mut routes, 6);
    importer.process.wait_for_log("received End-of-RIB", 6);
    importer.wait_for_metric("pending_changes", 0);
    target.wait_for_routes(&routes);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn announce_last_view_after_start_without_quorum_or_nodes() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let wait_for_readiness = |gateway: &Gateway, expected| {
        wait_until(expected, || {
            gateway
                .fetch_path("/ready")
                .contains(expected)
                .then_some(())
        });
    };
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.51");
    cluster.retry_json("route get 203.0.113.0/24 --node 0");
    cluster.run_testnet("partition 0");
    let router = start_router(&cluster, 1, &Routes::new());
    let gateway = start_gateway(&cluster, 1, "--import --export");
    router.wait_for_routes(&build_routes(&[("203.0.113.0/24", "10.0.0.51", 0)]));
    wait_for_readiness(&gateway, "view age is");

    cluster.run_testnet("heal");
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.52");
    let expected = build_routes(&[("203.0.113.0/24", "10.0.0.52", 0)]);
    router.wait_for_routes(&expected);
    wait_for_readiness(&gateway, "200 OK");
    drop(router);
    wait_for_readiness(&gateway, "session is not established");

    drop(gateway);
    cluster.run_testnet("down");
    let router = start_router(&cluster, 1, &Routes::new());
    let gateway = start_gateway(&cluster, 1, "--import --export");
    router.wait_for_routes(&expected);
    assert!(
        gateway
            .fetch_path("/ready")
            .contains("503 Service Unavailable")
    );
    assert_eq!(gateway.get_metric("exported_routes"), Some(1));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_only_routes_of_lost_peer_and_echo_none() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let first_routes = build_routes(&[
        ("192.0.2.0/24", "10.9.0.1", 5),
        ("198.51.100.0/24", "10.9.0.1", 0),
        ("2001:db8::/32", "fd00::1", 0),
    ]);
    let first = start_router(&cluster, 1, &first_routes);
    let second = start_router(&cluster, 2, &Routes::new());
    let _gateways =
        [1, 2].map(|index| start_gateway(&cluster, index, "--import --export --grace-period-s 3"));
    second.wait_for_routes(&first_routes);

    // The second router has a lower metric than the first, whose route returns when the second withdraws.
    let mut other_routes = build_routes(&[
        ("172.16.0.0/12", "10.9.0.2", 0),
        ("192.0.2.0/24", "10.9.0.2", 0),
    ]);
    second.announce_routes(&other_routes);
    first.wait_for_routes(&other_routes);
    other_routes.remove("192.0.2.0/24");
    second.announce_routes(&other_routes);
    first.wait_for_routes(&other_routes);
    second.wait_for_routes(&first_routes);

    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.9.0.3");
    cluster.retry_json(
        "route add 198.51.100.0/24 --next-hop 10.9.0.4 --config net/client-restricted.toml",
    );
    let manual_routes = build_routes(&[
        ("203.0.113.0/24", "10.9.0.3", 0),
        ("198.51.100.0/24", "10.9.0.4", 0),
    ]);
    other_routes.extend(manual_routes.clone());
    first.wait_for_routes(&other_routes);

    let killed_at = std::time::Instant::now();
    drop(first);
    second.wait_for_routes(&manual_routes);
    assert!(
        killed_at.elapsed().as_secs() >= 3,
        "withdrawn within the grace period"
    );
    for (prefix, (next_hop, _)) in other_routes {
        let route = cluster.retry_json(&format!("route get {prefix} --fresh"));
        assert_eq!(route["next_hops"][0], next_hop);
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_stale_route_of_peer_without_graceful_restart() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    // Such a router sends no End-of-RIB marker.
    let session = build_session(
        65000,
        100,
        65000,
        "graceful restart off; long lived graceful restart off;",
    );
    let gateway = start_gateway(&cluster, 1, "--import --grace-period-s 600");
    let mut routes = build_routes(&[
        ("172.16.0.0/24", "10.0.0.51", 0),
        ("172.17.0.0/24", "10.0.0.51", 0),
    ]);
    let router = Bird::start_with_routes(&cluster, 1, &session, &routes);
    gateway.wait_for_metric("certified_updates_total", 2);
    drop(router);
    routes.remove("172.16.0.0/24");
    let _router = Bird::start_with_routes(&cluster, 1, &session, &routes);
    wait_for_next_hops(&cluster, "172.16.0.0/24", "");
    gateway.wait_for_metric("pending_changes", 0);
    assert_eq!(gateway.get_metric("certified_updates_total"), Some(3));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn export_without_storing_view_and_never_announce_older_one() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let router = start_router(&cluster, 1, &Routes::new());
    let gateway = start_gateway(&cluster, 1, "--export");
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.51");
    router.wait_for_routes(&build_routes(&[("203.0.113.0/24", "10.0.0.51", 0)]));
    drop(gateway);

    let directory = &cluster.list_files(cluster.load_config().state_directory, "bgp")[0];
    for name in ["log.partial", "snapshot.partial"] {
        std::fs::create_dir(directory.join("10.0.0.1-179/view-10.0.1.1").join(name)).unwrap();
    }
    let gateway = start_gateway(&cluster, 1, "--export");
    gateway.process.wait_for_log("cannot store the view", 1);
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.52");
    router.wait_for_routes(&build_routes(&[("203.0.113.0/24", "10.0.0.52", 0)]));
    drop(gateway);

    cluster.run_testnet("down");
    let gateway = start_gateway(&cluster, 1, "--export");
    gateway.process.wait_for_log("waiting for the cluster", 1);
    assert!(gateway.fetch_path("/ready").contains("holds no view"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_while_log_cannot_be_written_and_import_routes_later() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let [withdrawn, kept, moved, added] = [16, 17, 18, 19].map(|id| format!("172.{id}.0.0/24"));
    let mut routes =
        build_routes(&[&withdrawn, &kept, &moved].map(|prefix| (&**prefix, "10.0.0.51", 0)));
    let router = start_router(&cluster, 1, &routes);
    let gateway = start_gateway(&cluster, 1, "--import");
    gateway.wait_for_metric("certified_updates_total", 3);
    let directory = &cluster.list_files(cluster.load_config().state_directory, "bgp")[0];
    let log_path = directory.join("10.0.0.1-179/imported");
    // The gateway replaces a missing log, but not a directory.
    gateway.process.send_signal(Signal::SIGSTOP);
    std::fs::remove_file(&log_path).unwrap();
    std::fs::create_dir(&log_path).unwrap();
    gateway.process.send_signal(Signal::SIGCONT);
    routes.remove(&withdrawn);
    routes.extend(build_routes(
        &[&moved, &added].map(|prefix| (&**prefix, "10.0.0.52", 0)),
    ));
    router.announce_routes(&routes);
    wait_for_next_hops(&cluster, &withdrawn, "");
    wait_for_next_hops(&cluster, &moved, "");
    gateway.wait_for_metric("pending_changes", 2);
    assert_eq!(cluster.retry_json("route export --fresh")["route_count"], 1);
    assert!(gateway.get_metric("storage_errors_total") > Some(0));

    std::fs::remove_dir(&log_path).unwrap();
    wait_for_next_hops(&cluster, &moved, "10.0.0.52");
    wait_for_next_hops(&cluster, &added, "10.0.0.52");
    drop((gateway, router));
    wait_for_next_hops(&cluster, &kept, "10.0.0.51");
    let _gateway = start_gateway(&cluster, 1, "--import --grace-period-s 0");
    for prefix in routes.keys() {
        wait_for_next_hops(&cluster, prefix, "");
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn import_and_withdraw_across_restarts_on_full_disk() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let directory = cluster.create_client("full").state_directory;
    let run_script = |script| {
        let mut command = std::process::Command::new("sh");
        let output = command.args(["-c", script]).arg(&directory).output();
        assert!(output.unwrap().status.success(), "{script}");
    };
    let announce_routes = |router: &Bird, indexes: std::ops::Range<u8>| {
        let build_row = |index| (format!("172.16.{index}.0/24"), ("10.0.0.51".into(), 0));
        router.announce_routes(&indexes.map(build_row).collect());
    };
    run_script("mkdir $0 && mount -t tmpfs -o size=32m tmpfs $0");
    let router = start_router(&cluster, 1, &Routes::new());
    let options = "--import --export --config full.toml";
    let gateway = start_gateway(&cluster, 1, options);
    announce_routes(&router, 0..1);
    gateway.wait_for_metric("certified_updates_total", 1);
    gateway.wait_for_metric("pending_changes", 0);
    drop(gateway);

    let free_count = statvfs(&directory).unwrap().blocks_available();
    assert!(
        3 * free_count > 2 * statvfs(&directory).unwrap().blocks(),
        "the reserve fills the disk"
    );
    run_script("! cp /dev/zero $0");
    announce_routes(&router, 0..200);
    start_gateway(&cluster, 1, options).wait_for_metric("certified_updates_total", 199);
    // The zeros are what a power loss leaves of an append.
    run_script("head -c 20 /dev/zero >>$(echo $0/*.bgp/*/imported)");
    announce_routes(&router, 200..201);
    let gateway = start_gateway(&cluster, 1, options);
    gateway.process.wait_for_log("received End-of-RIB", 2);
    wait_for_next_hops(&cluster, "172.16.200.0/24", "10.0.0.51");
    wait_for_next_hops(&cluster, "172.16.0.0/24", "");
    gateway.wait_for_metric("pending_changes", 0);
    assert_eq!(cluster.retry_json("route export --fresh")["route_count"], 1);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_equal_manual_routes_from_grace_period() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let [marker, returning, expiring] = ["172.16.0.0/24", "172.17.0.0/24", "172.18.0.0/24"];
    let mut routes =
        build_routes(&[marker, returning, expiring].map(|prefix| (prefix, "10.0.0.51", 0)));
    let router = start_router(&cluster, 1, &routes);
    let options = format!(
        "--import --grace-period-s 600 {}",
        create_operator_option(&cluster, 1)
    );
    let gateway = start_gateway(&cluster, 1, &options);
    gateway.wait_for_metric("certified_updates_total", 3);
    gateway.wait_for_metric("pending_changes", 0);
    drop(router);
    gateway.wait_for_metric("session_established", 0);
    for prefix in [returning, expiring] {
        cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.51"));
    }
    cluster.retry_json(&format!("route withdraw {marker}"));
    let written_at = std::time::Instant::now();
    wait_until("a view from after those commands", || {
        let metrics = gateway.fetch_path("/metrics");
        let age =
            (metrics.lines()).find_map(|line| line.strip_prefix("curlew_bgp_view_age_seconds "))?;
        (age.parse::<f64>().unwrap() < written_at.elapsed().as_secs_f64()).then_some(())
    });

    routes.remove(expiring);
    let router = start_router(&cluster, 1, &routes);
    wait_for_next_hops(&cluster, marker, "10.0.0.51");
    router.announce_routes(&Routes::new());
    gateway.wait_for_metric("received_routes", 0);
    wait_for_next_hops(&cluster, marker, "");
    gateway.wait_for_metric("pending_changes", 0);
    assert_eq!(cluster.retry_json("route export --fresh")["route_count"], 2);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn start_on_full_disk_and_never_announce_older_view() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    cluster.retry_json("route add 203.0.113.0/24 --next-hop 10.0.0.51");
    let script = "mkdir $0 && mount -t tmpfs -o size=64k tmpfs $0 && ! cp /dev/zero $0";
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", script])
        .arg(cluster.create_client("full").state_directory);
    assert!(command.output().unwrap().status.success());
    let router = start_router(&cluster, 1, &Routes::new());
    let gateway = start_gateway(&cluster, 1, "--export --config full.toml");
    router.wait_for_routes(&build_routes(&[("203.0.113.0/24", "10.0.0.51", 0)]));
    drop(gateway);

    cluster.run_testnet("partition 0");
    let gateway = start_gateway(&cluster, 1, "--export --config full.toml");
    gateway.process.wait_for_log("waiting for the cluster", 1);
    assert!(gateway.fetch_path("/ready").contains("holds no view"));
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn fail_drain_of_route_that_stopped_gateway_holds_back() {
    if enter_namespace() {
        check_drain_of_route_that_stopped_gateway_holds_back("");
    }
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
#[should_panic(expected = "the drained next hop returns")]
fn fail_drain_of_route_that_stopped_gateway_of_other_state_directory_holds_back() {
    enter_namespace_or_panic("the drained next hop returns");
    check_drain_of_route_that_stopped_gateway_holds_back("--config other.toml");
}

fn check_drain_of_route_that_stopped_gateway_holds_back(drain_options: &str) {
    let cluster = start_network();
    cluster.create_client("other");
    let prefix = "172.16.0.0/24";
    cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.51"));
    let _router = start_router(&cluster, 1, &build_routes(&[(prefix, "10.0.0.51", 10)]));
    start_gateway(&cluster, 1, "--import").wait_for_metric("overridden_routes", 1);
    let exit_code = wait_until("a drain with a quorum", || {
        let drain = cluster.run_command(&format!("route drain 10.0.0.51 {drain_options}"));
        assert!(matches!(drain.status.code(), Some(0 | 4 | 8)), "{drain:?}");
        drain.status.code().filter(|code| *code != 4)
    });
    let _gateway = start_gateway(&cluster, 1, "--import");
    wait_for_next_hops(&cluster, prefix, "10.0.0.51");
    assert_eq!(exit_code, 8, "the drained next hop returns");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn count_only_routes_that_stopped_gateway_writes_after_drain() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let [withdrawn, stale, other, overridden] =
        [16, 17, 18, 19].map(|id| format!("172.{id}.0.0/24"));
    let add_route =
        |prefix| cluster.retry_json(&format!("route add {prefix} --next-hop 10.0.0.51"));
    for prefix in [&withdrawn, &stale, &other] {
        add_route(prefix);
    }
    let mut routes = build_routes(&[
        (&withdrawn, "10.0.0.51", 10),
        (&stale, "10.0.0.51", 10),
        (&other, "10.0.0.52", 10),
        (&overridden, "10.0.0.51", 10),
    ]);
    let router = start_router(&cluster, 1, &routes);
    let gateway = start_gateway(&cluster, 1, "--import");
    gateway.wait_for_metric("overridden_routes", 3);
    wait_for_next_hops(&cluster, &overridden, "10.0.0.51");
    drop(gateway);

    routes.remove(&stale);
    router.announce_routes(&routes);
    let gateway = start_gateway(&cluster, 1, "--import");
    gateway.process.wait_for_log("received End-of-RIB", 2);
    gateway.wait_for_metric("overridden_routes", 2);
    routes.remove(&withdrawn);
    router.announce_routes(&routes);
    gateway.wait_for_metric("overridden_routes", 1);
    gateway.wait_for_metric("pending_changes", 0);
    drop(gateway);

    add_route(&overridden);
    let directory = &cluster.list_files(cluster.load_config().state_directory, "bgp")[0];
    std::fs::create_dir(directory.join("damaged")).unwrap();
    for name in ["backup.tar", "damaged/imported"] {
        std::fs::write(directory.join(name), "text").unwrap();
    }
    // This gateway fills the prefix with a higher metric.
    let _backup = start_router(
        &cluster,
        2,
        &build_routes(&[(&overridden, "10.0.0.53", 20)]),
    );
    let backup_gateway = start_gateway(&cluster, 2, "--import");
    backup_gateway.wait_for_metric("overridden_routes", 1);
    assert_eq!(
        cluster.retry_json("route drain 10.0.0.51 --dry-run")["imported_count"],
        1
    );
    let result = cluster.run_json("route drain 10.0.0.51", 8);
    assert_eq!(
        [&result["certified_count"], &result["imported_count"]],
        [4, 1]
    );
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_unrecorded_route_after_restart_with_unwritable_log() {
    if !enter_namespace() {
        return;
    }
    let cluster = start_network();
    let [unrecorded, marker] = ["172.16.0.0/24", "172.17.0.0/24"];
    let router = start_router(&cluster, 1, &build_routes(&[(unrecorded, "10.0.0.51", 0)]));
    // The log is first written after a fresh read.
    cluster.run_testnet("partition 0");
    let gateway = start_gateway(&cluster, 1, "--import");
    let directory = &cluster.list_files(cluster.load_config().state_directory, "bgp")[0];
    let log_path = directory.join("10.0.0.1-179/imported");
    std::fs::create_dir(&log_path).unwrap();
    cluster.run_testnet("heal");
    gateway.wait_for_metric("received_routes", 1);
    // Two attempts to write the log are 10 s apart, in which the gateway has compared the route.
    let error_count = gateway.get_metric("storage_errors_total").unwrap();
    wait_until("two failed writes", || {
        (gateway.get_metric("storage_errors_total") >= Some(error_count + 2)).then_some(())
    });
    drop((gateway, router));
    std::fs::remove_dir(&log_path).unwrap();

    let _router = start_router(&cluster, 1, &build_routes(&[(marker, "10.0.0.51", 0)]));
    let gateway = start_gateway(&cluster, 1, "--import --grace-period-s 0");
    wait_for_next_hops(&cluster, marker, "10.0.0.51");
    gateway.wait_for_metric("pending_changes", 0);
    let export = cluster.retry_json("route export --fresh");
    assert_eq!(export["route_count"], 1, "the unrecorded route stays");
}
