//! What nodes report while writes are stopped, and nodes with few file descriptors.

use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use curlew_client::{ClientConfig, Connector};
use curlew_rpc::transport::Channel;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::common::{fetch_http, wait_until};
use crate::fixture::Deployment;

async fn is_serving(channel: Channel, service: &str) -> Result<bool, tonic::Code> {
    let request = HealthCheckRequest {
        service: service.into(),
    };
    match HealthClient::new(channel).check(request).await {
        Ok(response) => Ok(response.get_ref().status() == ServingStatus::Serving),
        Err(status) => Err(status.code()),
    }
}

impl Deployment {
    fn load_connector(&self, name: &str) -> Connector {
        Connector::from_config(&ClientConfig::load(&self.get_path(name)).unwrap(), None).unwrap()
    }

    /// The gRPC health of node 0: as a whole, for writes, and for reads.
    fn fetch_health(&self) -> [Result<bool, tonic::Code>; 3] {
        let (connector, runtime) = (self.load_connector("noc.toml"), Runtime::new().unwrap());
        ["", "curlew.v1.Updates", "curlew.v1.Views"].map(|service| {
            runtime
                .block_on(async { is_serving(connector.connect_node(0).unwrap(), service).await })
        })
    }

    fn restart_with_empty_disk(&mut self, host: u16) {
        std::fs::remove_dir_all(self.get_path(&format!("data-{host}"))).unwrap();
        self.start_node(host);
    }

    /// Waits until node 0 sees the `expected` states, and returns its HTTP status.
    fn wait_for_states(&self, expected: [&str; 4]) -> Value {
        let mut status = Value::Null;
        wait_until(|| {
            status = self.fetch_json(0, "/v1/status");
            (0..4).all(|node| status["nodes"][node]["state"] == expected[node])
        });
        status
    }
}

#[test]
fn count_only_voting_nodes_and_name_the_remedy() {
    let mut deployment = Deployment::start();
    let status = deployment.wait_for_states(["voting"; 4]);
    assert_eq!(
        json!([status["quorum_margin"], status["problems"]]),
        json!([1, []])
    );
    wait_until(|| deployment.fetch_health() == [Ok(true); 3]);

    (2..4).for_each(|host| deployment.kill_process(host));
    deployment.restart_with_empty_disk(2);
    let status = deployment.wait_for_states(["voting", "voting", "lost", "unreachable"]);
    let expected = json!([
        "Unreachable regions: region-3.",
        "Unreachable nodes: 3.",
        "Nodes with a lost disk: 2. They vote again once a quorum of other nodes commits.",
        "Writes resume when node 3 returns with its disk. Start stopped nodes or restore cut links, and \
         erase no data directory. If those disks are gone, follow the runbook \"Recover from the loss of a quorum\".",
    ]);
    assert_eq!(status["problems"], expected);
    assert_eq!(status["quorum_margin"], -1);
    let (_, metrics) = fetch_http(&deployment.get_addresses(0)[2], "/metrics").unwrap();
    assert!(
        metrics.contains("\ncurlew_quorum_margin -1.0\n"),
        "{metrics}"
    );
    wait_until(|| deployment.fetch_health() == [false, false, true].map(Ok));
    wait_until(|| deployment.run_json("status --config noc.toml")["problems"] == expected);

    deployment.restart_with_empty_disk(3);
    let expected = &deployment.wait_for_states(["voting", "voting", "lost", "lost"])["problems"];
    assert!(
        expected[0].to_string().contains("change-epoch --force"),
        "{expected}"
    );
    wait_until(|| deployment.run_json("status --config noc.toml")["problems"] == *expected);
    let status = deployment.run_json("status --config noc.toml");
    assert_eq!(status["nodes"][2]["state"], "lost", "{status}");
    for fields in [&status, &status["nodes"][0]] {
        assert_eq!(fields["has_quorum"], false, "{status}");
    }
}

#[test]
fn count_no_node_with_slow_disk_in_any_output() {
    let mut deployment = Deployment::start();
    deployment.kill_process(3);
    let source = "#include <sys/syscall.h>\n#include <unistd.h>\n\
        int fdatasync(int file) { if (!access(\"slow\", F_OK)) usleep(2500000); return syscall(SYS_fdatasync, file); }";
    deployment.write_file("delay.c", source);
    let [source, library] = ["delay.c", "delay.so"].map(|name| deployment.get_path(name));
    let mut compiler = Command::new("cc");
    (compiler.args(["-shared", "-fPIC", "-o"])).args([&library, &source]);
    assert!(compiler.status().unwrap().success());
    let mut command = deployment.build_command("node --config node-3.toml");
    deployment.start_command(3, command.env("LD_PRELOAD", library));
    deployment.wait_until_voting(3, 1);
    deployment.write_file("slow", "");
    wait_until(|| deployment.fetch_json(3, "/v1/status")["non_voting_reason"] == "slow_disk");
    deployment.wait_for_states(["voting", "voting", "voting", "stalled"]);
    // Several syncs complete meanwhile.
    let started_at = Instant::now();
    while started_at.elapsed() < Duration::from_secs(6) {
        let own = deployment.fetch_json(3, "/v1/status");
        let peer = deployment.fetch_json(0, "/v1/status");
        let command = deployment.run_json("status --config noc.toml");
        for node in [&own, &peer["nodes"][3], &command["nodes"][3]] {
            assert_ne!(node["state"], "voting", "{node}");
        }
        for status in [&own, &peer, &command] {
            assert!(status["quorum_margin"].as_i64().unwrap() <= 0, "{status}");
        }
        let (_, metrics) = fetch_http(&deployment.get_addresses(3)[2], "/metrics").unwrap();
        for expected in [
            "curlew_voting 0",
            "curlew_non_voting{reason=\"slow_disk\"} 1",
        ] {
            assert!(metrics.contains(expected), "{metrics}");
        }
    }
    let expected = "Nodes whose disk syncs too slowly: 3.";
    wait_until(|| {
        deployment
            .run_json("status --config noc.toml")
            .to_string()
            .contains(expected)
    });
    std::fs::remove_file(deployment.get_path("slow")).unwrap();
    deployment.wait_for_states(["voting"; 4]);
}

#[test]
fn revoke_credential_that_holds_all_connections_under_low_descriptor_limit() {
    let mut deployment = Deployment::start();
    (0..4).for_each(|host| deployment.kill_process(host));
    deployment.descriptor_limits = Some("100:100");
    deployment.expect_error(
        1,
        "node --config node-0.toml",
        "open files is 100, expected at least 192",
    );
    deployment.descriptor_limits = Some("32:384");
    (0..4).for_each(|host| deployment.start_node(host));
    deployment.descriptor_limits = None;
    (0..4).for_each(|host| deployment.wait_until_voting(host, 1));

    let (connector, runtime) = (
        deployment.load_connector("lab.toml"),
        Runtime::new().unwrap(),
    );
    let _context = runtime.enter();
    let (mut channels, mut streams) = (Vec::new(), Vec::new());
    curlew_server::raise_descriptor_limit().unwrap();
    for host in (0..4).flat_map(|host| [host; 200]) {
        let channel = connector.connect_node(host as _).unwrap();
        wait_until(|| runtime.block_on(is_serving(channel.clone(), "")).is_ok());
        channels.push(channel);
        let [_, api, http] = deployment.get_addresses(host);
        streams.extend([api, http].map(|address| TcpStream::connect(address).unwrap()));
    }
    deployment.add_route("192.0.2.1", "--config noc.toml");

    let fingerprint = connector.get_credential().get_fingerprint();
    let revocation = format!("revoked_credentials = ['{fingerprint}']");
    deployment.edit_file(
        "specification.toml",
        "revoked_credentials = []",
        &revocation,
    );
    deployment.change_epoch();
    (0..4).for_each(|host| deployment.wait_until_voting(host, 2));
    let channel = channels.pop().unwrap();
    assert!(runtime.block_on(is_serving(channel, "")).is_err());
}
