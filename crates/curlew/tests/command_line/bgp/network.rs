//! A testnet and gateways at 10.0.0.100, on one bridge with the routers at 10.0.0.`index`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::namespace::{run_ip, try_ip};
use crate::support::{ChildGuard, TestCluster, wait_until};

/// The next hop and the metric of each prefix.
pub type Routes = BTreeMap<String, (String, u64)>;

pub fn build_routes(rows: &[(&str, &str, u64)]) -> Routes {
    (rows.iter())
        .map(|&(prefix, next_hop, metric)| (prefix.into(), (next_hop.into(), metric)))
        .collect()
}

/// Call it only inside the test's namespace.
pub fn start_network() -> TestCluster {
    start_network_with("")
}

pub fn start_network_with(options: &str) -> TestCluster {
    for arguments in [
        "link set lo up",
        "link add b0 address 02:00:00:00:00:64 up type bridge",
        "address add 10.0.0.100/24 dev b0",
    ] {
        run_ip(arguments);
    }
    TestCluster::start(&format!("--nodes 4 --operators 4 {options}"))
}

/// Returns the option that selects a client with the key of `operator_id`.
pub fn create_operator_option(cluster: &TestCluster, operator_id: usize) -> String {
    let keys = cluster.read_file("net/keys/operators.jsonl");
    let key: String = serde_json::from_str(keys.lines().nth(operator_id).unwrap()).unwrap();
    let key_name = format!("keys/operator-{operator_id}.toml");
    // The copy has the permissions that a key file needs.
    let key_path = cluster.get_path(&format!("net/{key_name}"));
    fs::copy(cluster.get_path("net/keys/operator.toml"), &key_path).unwrap();
    fs::write(key_path, key).unwrap();
    let config = cluster
        .read_file("net/client.toml")
        .replace("keys/operator.toml", &key_name);
    cluster.write_file(&format!("net/operator-{operator_id}.toml"), config);
    format!("--config net/operator-{operator_id}.toml")
}

/// Waits until a fresh read of `prefix` has the comma-separated next hops `expected`.
#[track_caller]
pub fn wait_for_next_hops(cluster: &TestCluster, prefix: &str, expected: &str) {
    let expected = serde_json::json!(Vec::from_iter(expected.split_terminator(',')));
    wait_until(&format!("{prefix} via {expected}"), || {
        let output = cluster.run_command(&format!("route get {prefix} --fresh --json"));
        let route: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        (route["next_hops"] == expected).then_some(())
    });
}

/// A process whose log is printed when it is dropped.
pub struct LoggedProcess {
    process: ChildGuard,
    log_path: PathBuf,
}

impl LoggedProcess {
    pub fn start(command: &mut Command, log_path: PathBuf) -> Self {
        let log = File::create(&log_path).unwrap();
        let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        Self {
            process: ChildGuard(process.unwrap()),
            log_path,
        }
    }

    /// Runs the shell command `daemon` in a new namespace at 10.0.0.`index` and fd00::`index`.
    pub fn start_host(cluster: &TestCluster, index: u8, daemon: &str) -> Self {
        let script = format!(
            "ip link add v0 address 02:00:00:00:00:{index:02x} type veth peer name r$$ netns {}; ip link set v0 up; ip link set lo up; \
             ip address add 10.0.0.{index}/24 dev v0; ip address add fd00::{index}/64 dev v0 nodad; exec {daemon}",
            std::process::id()
        );
        let mut command = Command::new("unshare");
        command
            .args(["--net", "sh", "-ec", &script])
            .current_dir(cluster.get_path(""));
        let host = Self::start(
            &mut command,
            cluster.get_path(&format!("router-{index}.log")),
        );
        wait_until("the link", || {
            try_ip(&format!("link set r{} master b0 up", host.process.0.id())).ok()
        });
        host
    }

    /// Returns the output of the shell command `script` in the namespace of this process.
    pub fn run_in_namespace(&self, script: &str) -> String {
        let mut command = Command::new("nsenter");
        command.args([
            "--net",
            "--target",
            &self.process.0.id().to_string(),
            "bash",
            "-c",
            script,
        ]);
        let output = command
            .current_dir(self.log_path.parent().unwrap())
            .output();
        String::from_utf8_lossy(&output.unwrap().stdout).into()
    }

    /// Starts the program of `command` in the namespace of this process.
    pub fn start_in_namespace(&self, command: &Command, log_path: PathBuf) -> Self {
        let mut wrapper = Command::new("nsenter");
        wrapper
            .args(["--net", "--target", &self.process.0.id().to_string()])
            .arg(command.get_program())
            .args(command.get_args())
            .current_dir(self.log_path.parent().unwrap());
        Self::start(&mut wrapper, log_path)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.0.id() as i32), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_log(&self, text: &str, line_count: usize) {
        wait_until(text, || {
            let log = fs::read_to_string(&self.log_path).unwrap();
            (log.matches(text).count() >= line_count).then_some(())
        });
    }
}

impl Drop for LoggedProcess {
    fn drop(&mut self) {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        eprintln!("{}:\n{log}", self.log_path.display());
    }
}

pub struct Gateway {
    pub process: LoggedProcess,
    http_address: String,
}

impl Gateway {
    /// Starts the gateway of router `index`, which is in AS 65000.
    pub fn start(cluster: &TestCluster, index: u8, local_as: u32, options: &str) -> Self {
        let http_address = format!("127.0.0.{index}:80");
        let mut command = cluster.build_command(&format!(
            "bgp --router-id 10.0.1.{index} --local-as {local_as} --peer 10.0.0.{index} --peer-as 65000 --http-listen {http_address} {options}"
        ));
        let process = LoggedProcess::start(
            &mut command,
            cluster.get_path(&format!("gateway-{index}.log")),
        );
        process.wait_for_log("serving metrics", 1);
        Self {
            process,
            http_address,
        }
    }

    /// Returns the whole HTTP response.
    pub fn fetch_path(&self, path: &str) -> String {
        let (mut stream, mut response) = (
            TcpStream::connect(&self.http_address).unwrap(),
            String::new(),
        );
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    pub fn get_metric(&self, name: &str) -> Option<u64> {
        let (response, prefix) = (self.fetch_path("/metrics"), format!("curlew_bgp_{name} "));
        response
            .lines()
            .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    #[track_caller]
    pub fn wait_for_metric(&self, name: &str, expected: u64) {
        wait_until(&format!("{name} is {expected}"), || {
            (self.get_metric(name) == Some(expected)).then_some(())
        });
    }
}

/// Returns a BIRD session that exchanges all static and BGP routes.
pub fn build_session(local_as: u32, neighbor_index: u8, neighbor_as: u32, options: &str) -> String {
    let channel = "import all; next hop keep; export filter {
        if source = RTS_DEVICE then reject; if defined(bgp_med) then bgp_med = bgp_med; accept;
    };";
    format!(
        "protocol bgp peer{neighbor_index} {{
           local as {local_as}; neighbor 10.0.0.{neighbor_index} as {neighbor_as}; multihop; {options}
           connect delay time 1; connect retry time 1; error wait time 1, 1;
           ipv4 {{ {channel} }}; ipv6 {{ {channel} extended next hop; }};
         }}\n"
    )
}

fn build_static_protocols(routes: &Routes) -> String {
    let mut config = String::new();
    for (family, separator) in [("ipv4", '.'), ("ipv6", ':')] {
        config += &format!("protocol static announced_{family} {{ {family};\n");
        for (prefix, (next_hop, metric)) in routes {
            if prefix.contains(separator) {
                config += &format!(
                    "route {prefix} blackhole {{ bgp_next_hop = {next_hop}; bgp_med = {metric}; }};\n"
                );
            }
        }
        config += "}\n";
    }
    config
}

pub struct Bird {
    pub host: LoggedProcess,
    index: u8,
    routes_path: PathBuf,
}

impl Bird {
    pub fn start(cluster: &TestCluster, index: u8, protocols: &str) -> Self {
        Self::start_with_routes(cluster, index, protocols, &Routes::new())
    }

    pub fn start_with_routes(
        cluster: &TestCluster,
        index: u8,
        protocols: &str,
        routes: &Routes,
    ) -> Self {
        let routes_name = format!("{index}.routes");
        cluster.write_file(&routes_name, build_static_protocols(routes));
        let config = format!(
            "log stderr all; router id 10.0.0.{index}; protocol device {{}} protocol direct {{ ipv4; ipv6; }}
             {protocols}\ninclude \"{routes_name}\";\n"
        );
        cluster.write_file(&format!("{index}.conf"), config);
        let bird = Self {
            host: LoggedProcess::start_host(
                cluster,
                index,
                &format!("bird -f -c {index}.conf -s {index}.ctl"),
            ),
            index,
            routes_path: cluster.get_path(&routes_name),
        };
        bird.wait_for_output("show status", "Daemon is up");
        bird
    }

    /// Starts a router in AS 65000 whose only session is with its gateway.
    pub fn start_with_gateway_as(cluster: &TestCluster, index: u8, gateway_as: u32) -> Self {
        Self::start(cluster, index, &build_session(65000, 100, gateway_as, ""))
    }

    pub fn run_command(&self, arguments: &str) -> String {
        self.host
            .run_in_namespace(&format!("birdc -s {}.ctl {arguments}", self.index))
    }

    #[track_caller]
    pub fn wait_for_output(&self, arguments: &str, expected: &str) {
        wait_until(expected, || {
            self.run_command(arguments).contains(expected).then_some(())
        });
    }

    pub fn announce_routes(&self, routes: &Routes) {
        fs::write(&self.routes_path, build_static_protocols(routes)).unwrap();
        assert!(self.run_command("configure").contains("Reconfigur"));
    }

    /// The routes from the gateway.
    pub fn get_learned_routes(&self) -> Routes {
        let (mut routes, mut prefix) = (Routes::new(), String::new());
        for line in self.run_command("show route all protocol peer100").lines() {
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
    pub fn wait_for_routes(&self, expected: &Routes) {
        wait_until("equal routes", || {
            (self.get_learned_routes() == *expected).then_some(())
        });
    }
}
