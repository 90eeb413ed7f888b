//! `curlew bgp` between two BIRD routers, each in its own network namespace.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::Command;

use crate::namespace::{enter_namespace, run_ip, try_ip};
use crate::support::{ChildGuard, TestCluster, wait_until};

/// The next hop and the metric of each prefix.
type Routes = BTreeMap<String, (String, u64)>;

/// Router 1 is an internal peer that the gateway connects to, and router 2 an external one that
/// connects to the gateway.
const GATEWAY_OPTIONS: [&str; 2] = [
    "--local-as 65001 --peer 10.1.0.1 --peer-as 65001",
    "--local-as 4200000000 --peer 10.2.0.1 --peer-as 65002 --listen 10.2.0.100:179",
];

fn build_routes(rows: &[(&str, &str, u64)]) -> Routes {
    (rows.iter())
        .map(|&(prefix, next_hop, metric)| (prefix.into(), (next_hop.into(), metric)))
        .collect()
}

/// BIRD at 10.`index`.0.1, in AS 6500`index`.
struct Router<'a> {
    cluster: &'a TestCluster,
    index: usize,
    _process: ChildGuard,
}

impl<'a> Router<'a> {
    fn start(cluster: &'a TestCluster, index: usize, routes: &Routes) -> Self {
        write_router_config(cluster, index, routes);
        let script = format!(
            "ip link add v0 type veth peer name r{index} netns {}; ip link set v0 up; \
             ip address add 10.{index}.0.1/24 dev v0; exec bird -f -c {index}.conf -s {index}.ctl",
            std::process::id()
        );
        let mut command = Command::new("unshare");
        command
            .args(["--net", "sh", "-ec", &script])
            .current_dir(cluster.get_path(""));
        let _process = ChildGuard(command.spawn().unwrap());
        wait_until("the link", || try_ip(&format!("link set r{index} up")).ok());
        run_ip(&format!("address add 10.{index}.0.100/24 dev r{index}"));
        Self {
            cluster,
            index,
            _process,
        }
    }

    fn start_gateway(&self, options: &str) -> ChildGuard {
        let peer_options = GATEWAY_OPTIONS[self.index - 1];
        let arguments = format!("bgp --router-id 10.0.0.100 {peer_options} {options}");
        let log = File::create(self.cluster.get_path(&format!("{}.log", self.index))).unwrap();
        ChildGuard(
            self.cluster
                .build_command(&arguments)
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    #[track_caller]
    fn wait_for_gateway_log(&self, text: &str, line_count: usize) {
        wait_until(text, || {
            let log = self.cluster.read_file(&format!("{}.log", self.index));
            (log.matches(text).count() >= line_count).then_some(())
        });
    }

    fn run_command(&self, arguments: &str) -> String {
        let socket = self.cluster.get_path(&format!("{}.ctl", self.index));
        let output = Command::new("birdc")
            .arg("-s")
            .arg(socket)
            .arg(arguments)
            .output();
        String::from_utf8(output.expect("BIRD 2 is in PATH").stdout).unwrap()
    }

    fn announce_routes(&self, routes: &Routes) {
        write_router_config(self.cluster, self.index, routes);
        assert!(self.run_command("configure").contains("Reconfigur"));
    }

    fn get_learned_routes(&self) -> Routes {
        let (mut routes, mut prefix) = (Routes::new(), String::new());
        for line in self.run_command("show route all protocol curlew").lines() {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                ["BGP.next_hop:", next_hop] => {
                    _ = routes.insert(prefix.clone(), (next_hop.into(), 0))
                }
                ["BGP.med:", metric] => {
                    routes.get_mut(&prefix).unwrap().1 = metric.parse().unwrap()
                }
                [word, ..] if word.contains('/') => prefix = word.into(),
                _ => {}
            }
        }
        routes
    }

    #[track_caller]
    fn wait_for_routes(&self, expected: &Routes) {
        wait_until("equal routes", || {
            (self.get_learned_routes() == *expected).then_some(())
        });
    }
}

impl Drop for Router<'_> {
    fn drop(&mut self) {
        let log = std::fs::read_to_string(self.cluster.get_path(&format!("{}.log", self.index)));
        eprintln!(
            "{}{}",
            log.unwrap_or_default(),
            self.run_command("show protocols all curlew")
        );
    }
}

fn write_router_config(cluster: &TestCluster, index: usize, routes: &Routes) {
    let channel = "{ import all; export where source = RTS_STATIC; next hop keep; }";
    let mut config = format!(
        "router id 10.{index}.0.1; protocol device {{}}
         protocol bgp curlew {{
           local 10.{index}.0.1 as 6500{index}; neighbor 10.{index}.0.100 as {}; multihop;
           connect delay time 1; connect retry time 1; error wait time 1, 1;
           ipv4 {channel}; ipv6 {channel};
         }}\n",
        [65001, 4_200_000_000_u32][index - 1]
    );
    for (family, separator) in [("ipv4", '.'), ("ipv6", ':')] {
        config += &format!("protocol static {{ {family};\n");
        for (prefix, (next_hop, metric)) in routes {
            if prefix.contains(separator) {
                config += &format!(
                    "route {prefix} blackhole {{ bgp_next_hop = {next_hop}; bgp_med = {metric}; }};\n"
                );
            }
        }
        config += "}\n";
    }
    cluster.write_file(&format!("{index}.conf"), config);
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn keep_routers_equal_after_reset_kill_and_partition() {
    if !enter_namespace() {
        return;
    }
    run_ip("link set lo up");
    let cluster = TestCluster::start("--nodes 4");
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
    let source = Router::start(&cluster, 1, &routes);
    let target = Router::start(&cluster, 2, &Routes::new());
    let importer = source.start_gateway("--import --grace-period-s 600");
    let exporter = target.start_gateway("--export --grace-period-s 600");
    target.wait_for_routes(&routes);
    assert!(
        target
            .run_command("show route all 0.0.0.0/0")
            .contains("(65535,65281)")
    );

    let change_routes = |routes: &mut Routes, step: u64| {
        routes.remove(&format!("172.0.{step}.0/24")).unwrap();
        routes.remove(&format!("2001:db8:{step}::/48")).unwrap();
        routes.insert(format!("192.0.2.{step}/32"), ("10.9.0.3".into(), 0));
        routes.insert("::/0".into(), (format!("fd00::{step}"), step));
        source.announce_routes(routes);
    };
    let get_version = || {
        cluster.retry_json("route get 0.0.0.0/0 --fresh")["version"]
            .as_u64()
            .unwrap()
    };
    let version = get_version();
    change_routes(&mut routes, 1);
    target.wait_for_routes(&routes);

    source.run_command("restart curlew");
    change_routes(&mut routes, 2);
    source.wait_for_gateway_log("received End-of-RIB", 4);
    target.wait_for_routes(&routes);

    drop((importer, exporter));
    wait_until("graceful restart", || {
        let status = target.run_command("show protocols all curlew");
        status.contains("graceful restart active").then_some(())
    });
    assert_eq!(target.get_learned_routes(), routes);
    change_routes(&mut routes, 3);
    let _importer = source.start_gateway("--import --grace-period-s 600");
    let _exporter = target.start_gateway("--export");
    target.wait_for_routes(&routes);

    cluster.run_testnet("partition 0");
    change_routes(&mut routes, 4);
    source.wait_for_gateway_log("a request failed", 1);
    routes.remove("192.0.2.4/32");
    change_routes(&mut routes, 5);
    cluster.run_testnet("heal");
    target.wait_for_routes(&routes);
    assert_eq!(get_version(), version, "an unchanged route is written once");
}

#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn withdraw_only_routes_of_lost_peer_and_echo_none() {
    if !enter_namespace() {
        return;
    }
    run_ip("link set lo up");
    let cluster = TestCluster::start("--nodes 4");
    let first_routes = build_routes(&[
        ("192.0.2.0/24", "10.9.0.1", 0),
        ("198.51.100.0/24", "10.9.0.1", 0),
        ("2001:db8::/32", "fd00::1", 0),
    ]);
    let first = Router::start(&cluster, 1, &first_routes);
    let second = Router::start(&cluster, 2, &Routes::new());
    let _gateways = [&first, &second]
        .map(|router| router.start_gateway("--import --export --grace-period-s 3"));
    second.wait_for_routes(&first_routes);

    // The second router replaces a route of the first, which returns when the second withdraws.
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
