//! Admission, HTTP endpoints and start-up errors of real node processes.

mod common;

use std::net::IpAddr;
use std::process::Command;

use common::{PROGRAM, TIMEOUT, fetch_http, wait_until};
use curlew_client::Connector;
use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_rpc::proto::{SubmitRequest, SubmitStreamRequest, TaggedBytes};
use curlew_table::{Prefix, Route, Update};
use curlew_testnet::{
    DiskState, Fault, PortBlock, RegionRef, StartOptions, Supervisor, Testnet, TestnetSpec,
    reserve_port_block,
};
use curlew_types::{MAX_REQUEST_UPDATE_COUNT, OperatorKey, Receipt, WireRequest, sign_request};
use serde_json::{Value, json};
use tempfile::TempDir;
use tonic::Code;

/// Four nodes whose operators may submit one update per second. All calls go to node 0.
struct Fixture {
    _supervisor: Supervisor,
    testnet: Testnet,
    directory: TempDir,
    _ports: PortBlock,
}

impl Fixture {
    fn start() -> Self {
        Self::start_with_rate(1)
    }

    fn start_with_rate(max_updates_per_second: u32) -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_port_block().unwrap());
        let spec = TestnetSpec {
            operator_count: 2,
            max_updates_per_second,
            ..TestnetSpec::new(4, ports.get_base_port())
        };
        let testnet = Testnet::create(directory.path(), &spec).unwrap();
        let supervisor = testnet.start(&StartOptions::new(PROGRAM)).unwrap();
        testnet.wait_until_ready(TIMEOUT).unwrap();
        Self {
            _supervisor: supervisor,
            testnet,
            directory,
            _ports: ports,
        }
    }

    /// Signs announcements of the first `update_count` host routes of 10.0.0.0/16.
    fn sign_updates(&self, key: &OperatorKey, update_count: usize, version: u64) -> Vec<u8> {
        let route = Route::new(&[[192, 0, 2, 1].into()], 5).unwrap();
        let build_update = |index: usize| Update {
            prefix: Prefix::from(IpAddr::from([10, 0, (index >> 8) as u8, index as u8])),
            version,
            route: Some(route.clone()),
        };
        let updates: Vec<_> = (0..update_count).map(build_update).collect();
        sign_request(self.testnet.get_cluster(), key, &updates)
            .unwrap()
            .get_bytes()
            .to_vec()
    }

    fn submit_bytes(&self, bytes: &[u8]) -> Code {
        let connector =
            Connector::from_config(&self.testnet.get_client_config(0), Some(0)).unwrap();
        let request = SubmitRequest {
            request: bytes.to_vec().into(),
            ..Default::default()
        };
        let call = async {
            UpdatesClient::new(connector.connect_node(0).unwrap())
                .submit(request)
                .await
        };
        tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(call)
            .map_or_else(|status| status.code(), |_| Code::Ok)
    }

    fn fetch_path(&self, path: &str) -> (u16, String) {
        fetch_http(self.testnet.get_addresses().get_http_address(0), path).unwrap()
    }

    fn fetch_json(&self, path: &str) -> Value {
        serde_json::from_str(&self.fetch_path(path).1).unwrap()
    }

    fn fetch_readiness(&self) -> [u16; 3] {
        ["/ready/read", "/ready/read?max_age_ms=2000", "/ready/write"]
            .map(|path| self.fetch_path(path).0)
    }
}

#[test]
fn charge_rate_limit_only_for_authentic_undecided_requests() {
    let fixture = Fixture::start();
    let mut keys = fixture.testnet.load_operator_keys().unwrap().into_iter();
    let [key, other_key] = std::array::from_fn(|_| keys.next().unwrap());
    let unlisted_key = OperatorKey::generate(0, &mut rand::rng());
    assert_eq!(fixture.submit_bytes(b"malformed"), Code::InvalidArgument);
    let forged = fixture.sign_updates(&unlisted_key, MAX_REQUEST_UPDATE_COUNT, 1);
    assert_eq!(fixture.submit_bytes(&forged), Code::PermissionDenied);

    // This request needs every token of operator 0, so the forged one has taken none.
    let request = fixture.sign_updates(&key, MAX_REQUEST_UPDATE_COUNT, 1);
    wait_until(|| fixture.submit_bytes(&request) == Code::Ok);
    // A node whose last certificate is late answers `unavailable` instead.
    wait_until(|| {
        let code = fixture.submit_bytes(&fixture.sign_updates(&key, 1_000, 2));
        assert!(
            matches!(code, Code::ResourceExhausted | Code::Unavailable),
            "{code}"
        );
        code == Code::ResourceExhausted
    });
    wait_until(|| fixture.submit_bytes(&request) == Code::Ok);
    wait_until(|| fixture.submit_bytes(&fixture.sign_updates(&other_key, 1_000, 2)) == Code::Ok);
}

#[test]
fn answer_each_streamed_request_once_and_drain_on_sigterm() {
    let fixture = Fixture::start_with_rate(100_000);
    let key = &fixture.testnet.load_operator_keys().unwrap()[0];
    let mut requests = vec![
        b"malformed".to_vec(),
        fixture.sign_updates(&OperatorKey::generate(0, &mut rand::rng()), 1, 1),
    ];
    requests.extend((1..=300).map(|version| fixture.sign_updates(key, 1, version)));
    wait_until(|| fixture.submit_bytes(&requests[100]) == Code::Ok);
    let connector = Connector::from_config(&fixture.testnet.get_client_config(0), Some(0)).unwrap();
    let (sender, messages) = futures::channel::mpsc::unbounded();
    let send_requests = |tags: std::ops::Range<usize>| {
        let tagged = tags.map(|tag| TaggedBytes {
            tag: tag as u64,
            bytes: requests[tag].clone().into(),
            ..Default::default()
        });
        sender
            .unbounded_send(SubmitStreamRequest {
                requests: tagged.collect(),
            })
            .unwrap();
    };
    let run_stream = async {
        let mut updates = UpdatesClient::new(connector.connect_node(0).unwrap());
        let oversized = SubmitStreamRequest {
            requests: vec![TaggedBytes::default(); 129],
        };
        let mut responses = updates
            .submit_stream(futures::stream::iter([oversized]))
            .await
            .unwrap()
            .into_inner();
        assert!(responses.message().await.unwrap().unwrap().credit > 0);
        assert_eq!(
            responses.message().await.unwrap_err().code(),
            Code::InvalidArgument
        );

        [0..128, 128..256, 256..302]
            .into_iter()
            .for_each(send_requests);
        let mut responses = updates.submit_stream(messages).await.unwrap().into_inner();
        let (mut codes, mut certificate) = (vec![None; requests.len()], Vec::new());
        while codes.contains(&None) {
            let response = responses.message().await.unwrap().unwrap();
            if !response.certificate.is_empty() {
                assert_ne!(response.certificate, certificate);
                certificate = response.certificate.to_vec();
            }
            for TaggedBytes { tag, bytes, .. } in response.proofs {
                let receipt = Receipt {
                    request: WireRequest::decode(&requests[tag as usize]).unwrap(),
                    certificate: borsh::from_slice(&certificate).unwrap(),
                    proof: borsh::from_slice(&bytes).unwrap(),
                };
                receipt.verify(fixture.testnet.get_cluster()).unwrap();
                assert_eq!(codes[tag as usize].replace(Code::Ok), None);
            }
            for refusal in response.refusals {
                for tag in refusal.tags.into_iter().map(|tag| tag as usize) {
                    match refusal.code.into() {
                        Code::Unavailable => send_requests(tag..tag + 1),
                        code => assert_eq!(codes[tag].replace(code), None),
                    }
                }
            }
        }
        assert_eq!(
            codes[..2],
            [Some(Code::InvalidArgument), Some(Code::PermissionDenied)]
        );
        assert_eq!(codes[2..], [Some(Code::Ok); 300]);

        let terminate = || {
            fixture
                .testnet
                .apply_fault(&Fault::Terminate { nodes: vec![0] })
        };
        tokio::task::block_in_place(terminate).unwrap();
        assert!(responses.message().await.unwrap().unwrap().is_draining);
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime
        .block_on(async { tokio::time::timeout(TIMEOUT, run_stream).await })
        .unwrap();
}

#[test]
fn serve_metrics_and_lookups_over_http() {
    let fixture = Fixture::start();
    let forged = fixture.sign_updates(&OperatorKey::generate(0, &mut rand::rng()), 1, 1);
    assert_eq!(fixture.submit_bytes(&forged), Code::PermissionDenied);
    let request = fixture.sign_updates(&fixture.testnet.load_operator_keys().unwrap()[0], 10, 1);
    wait_until(|| fixture.submit_bytes(&request) == Code::Ok);
    wait_until(|| fixture.fetch_json("/v1/status")["entry_count"] == 10);

    let metrics = fixture.fetch_path("/metrics").1;
    for expected in [
        "curlew_routes 10.0",
        "curlew_requests_total{result=\"unauthorized\"} 1",
    ] {
        assert!(
            metrics.lines().any(|line| line == expected),
            "{expected} is not in {metrics}"
        );
    }
    let rules = include_str!("../../../packaging/prometheus/alerts.yml");
    let words =
        rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    // `command_line/monitoring.rs` checks the metrics of the other programs.
    let other_prefixes = ["curlew_edge_", "curlew_bgp_", "curlew_archive_"];
    for name in words.filter(|word| {
        word.starts_with("curlew_") && !other_prefixes.iter().any(|prefix| word.starts_with(prefix))
    }) {
        assert!(
            metrics
                .lines()
                .any(|line| line.split([' ', '{']).next() == Some(name)),
            "alert metric {name} is not exported"
        );
    }
    assert_eq!(
        fixture.fetch_json("/v1/lookup/10.0.0.7")["next_hops"],
        json!(["192.0.2.1"])
    );
    assert_eq!(fixture.fetch_path("/v1/lookup/2001:db8::1").0, 404);
    let answer = fixture.fetch_json("/v1/lookup/2001:db8::1");
    assert!(
        answer["age_ms"].is_u64() && answer["height"][0] == 1,
        "{answer}"
    );
    assert_eq!(fixture.fetch_path("/v1/lookup/invalid").0, 400);
}

#[test]
fn report_readiness_during_partition_and_after_lost_disk() {
    let fixture = Fixture::start();
    wait_until(|| fixture.fetch_readiness() == [200, 200, 200]);

    let sides = [0..1, 1..4]
        .map(|regions| regions.map(RegionRef::Index).collect())
        .to_vec();
    fixture
        .testnet
        .apply_fault(&Fault::Partition {
            sides,
            one_way: false,
        })
        .unwrap();
    wait_until(|| fixture.fetch_readiness() == [200, 503, 503]);
    wait_until(|| fixture.fetch_json("/v1/status")["quorum_margin"] == -2);

    fixture
        .testnet
        .apply_fault(&Fault::Restart {
            nodes: vec![0],
            disk: DiskState::Empty,
        })
        .unwrap();
    assert_eq!(fixture.fetch_json("/v1/status")["state"], "lost");
    assert_eq!(fixture.fetch_readiness(), [503, 503, 503]);

    fixture.testnet.apply_fault(&Fault::Heal).unwrap();
    wait_until(|| fixture.fetch_readiness() == [200, 200, 200]);
}

#[test]
fn refuse_used_port_and_locked_or_unwritable_data_directory() {
    let fixture = Fixture::start();
    let config_path = fixture.directory.path().join("nodes/0/node.toml");
    let run_second_node = || {
        let output = Command::new(PROGRAM)
            .args(["node", "--config"])
            .arg(&config_path)
            .output()
            .unwrap();
        assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
        String::from_utf8(output.stderr).unwrap()
    };
    let addresses = fixture.testnet.get_addresses();
    let [node_address, http_address] =
        [addresses.get_node_address(0), addresses.get_http_address(0)]
            .map(|address| address.to_string());
    let error = run_second_node();
    assert!(
        error.contains(&format!("peer_listen {node_address}")),
        "{error}"
    );

    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(
        &config_path,
        config
            .replace(&node_address, "127.0.0.1:0")
            .replace(&http_address, "127.0.0.1:0"),
    )
    .unwrap();
    let error = run_second_node();
    assert!(
        error.contains("data_directory") && error.contains("another process"),
        "{error}"
    );

    // Exit code 2 would keep systemd from restarting the node once the write can succeed.
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, config.replace("\"data\"", "\"other\"")).unwrap();
    std::fs::create_dir_all(config_path.with_file_name("other/epoch-1.toml")).unwrap();
    let error = run_second_node();
    assert!(error.contains("epoch-1.toml"), "{error}");
}
