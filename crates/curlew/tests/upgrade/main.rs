//! Opens the files that each release wrote in a run of `generate-fixture`.
//!
//! The `expected-*` files of an archive are that release's own answers just before it was killed.

#[path = "../common/mod.rs"]
mod common;
#[expect(dead_code, reason = "these tests need only the loopback link")]
#[path = "../../../curlew-edge/tests/edge/namespace.rs"]
mod namespace;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use common::{PROGRAM, fetch_http, wait_until};
use curlew_archive::ArchiveWriter;
use curlew_client::{Client, ClientConfig, Writer};
use curlew_node::NodeConfig;
use curlew_node::storage::{FileDisk, Storage, StorageOptions};
use curlew_types::View;
use serde_json::{Value, json};
use tempfile::TempDir;

const RELEASES: [&str; 2] = ["0.1.0", "0.4.0"];
const RELAY_ADDRESS: &str = "127.0.0.1:14012";

struct Fixture {
    processes: Vec<Child>,
    directory: TempDir,
}

impl Fixture {
    fn extract(release: &str) -> Self {
        let archive = format!(
            "{}/tests/upgrade/{release}.tar.xz",
            env!("CARGO_MANIFEST_DIR")
        );
        let directory = tempfile::tempdir().unwrap();
        let status = Command::new("tar")
            .args(["--extract", "--no-same-owner", "--file", &archive])
            .current_dir(&directory)
            .status();
        assert!(status.unwrap().success());
        Self {
            processes: Vec::new(),
            directory,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    fn open_client(&self, config_name: &str) -> Client {
        let config = ClientConfig::load(&self.get_path(config_name)).unwrap();
        Client::from_config(&config, None).unwrap()
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .env("CURLEW_CONFIG", "client.toml")
            .current_dir(&self.directory);
        command
    }

    fn start_process(&mut self, arguments: &str) {
        self.processes
            .push(self.build_command(arguments).spawn().unwrap());
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn wait_for_success(&self, arguments: &str) {
        wait_until(|| {
            self.build_command(arguments)
                .output()
                .unwrap()
                .status
                .success()
        });
    }

    /// The root covers every route, version and tombstone.
    #[track_caller]
    fn check_root(&self, view: &View) {
        let expected = self.read_json("expected-client.json");
        assert_eq!(
            json!(view.get_table().get_root()),
            expected["certificate"]["header"]["root"]
        );
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        for process in &mut self.processes {
            process.kill().ok();
            process.wait().ok();
        }
    }
}

#[test]
fn recover_table_and_pending_vote_from_node_directories() {
    for fixture in RELEASES.map(Fixture::extract) {
        let expected = fixture.read_json("expected-node.json");
        let states = [0, 1, 2, 3].map(|node| {
            let config = NodeConfig::load(fixture.get_path(&format!("node-{node}.toml"))).unwrap();
            let cluster = config.load_history().unwrap().get_newest();
            let disk = FileDisk::lock(&config.data_directory).unwrap();
            let (_, state) = Storage::open(disk, &cluster, StorageOptions::new(0)).unwrap();
            assert!(!state.is_lost && !state.is_sealed, "node {node}");
            fixture.check_root(state.decided.get_view().unwrap());
            state
        });
        let proposer = &states[expected["proposer"].as_u64().unwrap() as usize];
        assert_eq!(json!(proposer.decided.get_height()), expected["height"]);
        assert!(proposer.signed_height > proposer.decided.get_height());
        assert_eq!(proposer.pending.len(), 1);
    }
}

#[test]
fn keep_heights_of_client_and_relay() {
    for fixture in RELEASES.map(Fixture::extract) {
        let client = fixture.open_client("client.toml");
        let expected = fixture.read_json("expected-client.json");
        assert_eq!(
            json!(client.get_minimum_height().unwrap()),
            expected["height"]
        );

        let store = curlew_storage::view_store::ViewStore::open(
            &fixture.get_path("relay"),
            client.get_cluster(),
        )
        .unwrap();
        let view = store.get_view().unwrap();
        let expected = fixture.read_json("expected-relay.json");
        assert_eq!(json!(view.get_height()), expected["height"]);
        fixture.check_root(view);
    }
}

#[test]
fn verify_backup_receipts_and_cluster_files() {
    for fixture in RELEASES.map(Fixture::extract) {
        for name in ["cluster", "epoch-2", "node-0", "client"] {
            fixture.run_command(&format!("admin check {name}.toml"));
        }
        for (name, prefix) in [
            ("receipt-1", "10.1.0.0/16"),
            ("receipt-2", "2001:db8:1::/48"),
        ] {
            let text = fixture.run_command(&format!("verify {name}.json"));
            assert!(text.contains(prefix), "{text}");
        }
        let client = fixture.open_client("client.toml");
        let view = curlew_admin::read_backup(&fixture.get_path("backup"), client.get_cluster());
        fixture.check_root(&view.unwrap());
        fs::remove_dir_all(fixture.get_path("data-0")).unwrap();
        let [newest, trusted] = ["epoch-2.toml", "cluster.toml"].map(|name| fixture.get_path(name));
        fs::copy(newest, trusted).unwrap();
        fixture.run_command("admin restore backup --config node-0.toml");
    }
}

#[test]
fn keep_archive_gateway_claims_and_undecided_request() {
    let fixture = Fixture::extract("0.4.0");
    let client = fixture.open_client("gateway.toml");
    let writer = ArchiveWriter::open(
        &fixture.get_path("archive"),
        client.get_cluster(),
        Duration::MAX,
    );
    fixture.check_root(writer.unwrap().get_view().unwrap());
    fixture.run_command("verify archive");
    let history = fixture.run_command("route history 10.2.0.0/16 --archive archive --json");
    let list_fields = |history: Value| {
        let changes = history["changes"].as_array().unwrap().iter();
        let changes =
            Vec::from_iter(changes.map(|change| [&change["action"], &change["certificate"]]));
        json!([
            history["start"],
            history["end"],
            history["view_count"],
            changes
        ])
    };
    assert_eq!(
        list_fields(serde_json::from_str(&history).unwrap()),
        list_fields(fixture.read_json("expected-history.json"))
    );

    let imported_prefix = "10.5.0.0/16".parse().unwrap();
    let (prefixes, errors) =
        curlew_bgp::find_replaced_prefixes(&client, &[(imported_prefix, None)].into(), |_| true);
    assert!(prefixes.contains(&imported_prefix), "{errors:?}");

    let config = ClientConfig::load(&fixture.get_path("undecided.toml")).unwrap();
    let client = fixture.open_client("undecided.toml");
    let writer = Writer::open(client, config.load_operator_key().unwrap()).unwrap();
    assert!(writer.has_undecided_update(&"10.3.0.0/16".parse().unwrap()));
}

/// The signed cluster files fix the ports, so the processes need a network namespace.
#[test]
#[cfg_attr(feature = "ignore-kernel-tests", ignore)]
fn decide_pending_request_and_change_epoch_after_upgrade() {
    if !namespace::enter_namespace() {
        return;
    }
    namespace::run_ip("link set lo up");
    RELEASES
        .map(Fixture::extract)
        .into_iter()
        .for_each(check_upgraded_cluster);
}

fn check_upgraded_cluster(mut fixture: Fixture) {
    let wait_for_relay = |address: &str, next_hop: &str| {
        wait_until(|| {
            fetch_http(RELAY_ADDRESS, &format!("/v1/lookup/{address}"))
                .is_some_and(|(status, body)| status == 200 && body.contains(next_hop))
        })
    };
    // No node runs yet, so the relay answers from its directory.
    fixture.start_process(&format!(
        "edge --data-directory relay --listen {RELAY_ADDRESS}"
    ));
    wait_for_relay("10.1.0.1", "192.0.2.1");

    for node in 0..4 {
        fixture.start_process(&format!("node --config node-{node}.toml"));
    }
    // This request exists only in the votes of two logs.
    fixture.wait_for_success("route get 10.3.0.0/16");
    wait_for_relay("10.3.0.1", "192.0.2.3");

    fixture.run_command("admin assemble specification.toml --next-epoch --output plan.toml");
    fixture.run_command("admin change-epoch plan.toml --key administrator.key");
    fixture.wait_for_success("route withdraw 10.3.0.0/16");
    let expected = fs::read_to_string(fixture.get_path("expected-routes.csv")).unwrap();
    let (last_prefix, _) = expected.lines().last().unwrap().split_once(',').unwrap();
    let (_, rows) = expected.split_once('\n').unwrap();
    let expected = format!("prefix,next_hop,metric,last_prefix: {last_prefix}\n{rows}");
    assert_eq!(fixture.run_command("route export"), expected);
}
