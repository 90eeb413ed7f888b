//! Single updates, their receipts, and who may submit them.

use curlew_client::ClientConfig;
use curlew_rpc::tls::ClientAuthority;
use curlew_table::{Route, Update};
use curlew_types::genesis::{Spec, generate_cluster};
use curlew_types::{Evidence, Header, NodeKeys, OperatorKey, Vote, sign_request};
use serde_json::{Value, json};

use crate::support::{TestCluster, get_height};

#[test]
fn verify_receipt_offline_and_refuse_each_change() {
    let cluster = TestCluster::start("--nodes 4");
    let added = cluster.retry_json(
        "route add 10.0.0.0/8 --next-hop 192.0.2.1,2001:db8::1 --metric 7 --receipt receipt.json",
    );
    assert_eq!(added["outcome"], "applied");
    assert!(added["certificate"]["signers"].as_array().unwrap().len() >= 3);
    let read = cluster.run_json("route lookup 10.1.2.3", 0);
    assert_eq!(read["prefix"], "10.0.0.0/8");
    assert_eq!(read["next_hops"], json!(["192.0.2.1", "2001:db8::1"]));
    assert_eq!(read["metric"], 7);
    assert!(get_height(&read) >= get_height(&added));
    cluster.retry_json("route withdraw 10.0.0.0/8 --receipt other.json");
    assert!(cluster.run_json("route get 10.0.0.0/8", 3)["certificate"]["signers"].is_array());
    assert_eq!(
        cluster.run_json("route get 10.0.0.1/8", 2)["error"],
        "invalid_input"
    );
    cluster.run_testnet("down");

    assert_eq!(
        cluster.run_json("verify receipt.json", 0)["height"],
        added["height"]
    );
    cluster.run_json("verify other.json", 0);
    let [receipt, other]: [Value; 2] = ["receipt.json", "other.json"]
        .map(|name| serde_json::from_str(&cluster.read_file(name)).unwrap());
    let changes = [
        ("/request/updates/0/next_hops/0", json!("192.0.2.2")),
        ("/request/updates/0/metric", json!(8)),
        ("/request/updates/0/prefix", json!("11.0.0.0/8")),
        ("/request/signature", other["request"]["signature"].clone()),
        (
            "/certificate/signature",
            other["certificate"]["signature"].clone(),
        ),
        (
            "/certificate/signers",
            json!(receipt["certificate"]["signers"].as_array().unwrap()[1..]),
        ),
        (
            "/certificate/header/height",
            other["certificate"]["header"]["height"].clone(),
        ),
        ("/proof", other["proof"].clone()),
    ];
    for (pointer, value) in changes {
        let mut changed = receipt.clone();
        *changed.pointer_mut(pointer).unwrap() = value;
        cluster.write_file("changed.json", changed.to_string());
        assert_eq!(
            cluster.run_command("verify changed.json").status.code(),
            Some(7),
            "{pointer}"
        );
    }
}

#[test]
fn overwrite_only_earlier_receipt() {
    let cluster = TestCluster::start("--nodes 4");
    let key_file = cluster.load_config().operator_key_file.unwrap();
    std::os::unix::fs::symlink(&key_file, cluster.get_path("link")).unwrap();
    for name in [
        key_file.to_str().unwrap(),
        "link",
        "net/cluster.toml",
        "net/testnet.json",
    ] {
        let contents = cluster.read_file(name);
        cluster.run_json(
            &format!("route add 10.0.0.0/8 --next-hop 192.0.2.1 --receipt {name}"),
            2,
        );
        assert_eq!(cluster.read_file(name), contents);
    }
    cluster.run_json("route get 10.0.0.0/8 --fresh", 3);
    for _ in 0..2 {
        let result = cluster.retry_json("route withdraw 10.0.0.0/8 --receipt receipt.json");
        assert_eq!(
            cluster.run_json("verify receipt.json", 0)["height"],
            result["height"]
        );
    }
}

#[test]
fn refuse_unknown_key_foreign_credential_and_prefix_out_of_scope() {
    let cluster = TestCluster::start("--nodes 4 --operator-scope 10.0.0.0/8");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    assert_eq!(
        cluster.run_json("route add 11.0.0.0/8 --next-hop 192.0.2.1", 6)["error"],
        "unauthorized"
    );
    cluster.write_file(
        "mixed.csv",
        "10.2.0.0/16,192.0.2.1,0\n11.0.0.0/8,192.0.2.1,0\n",
    );
    cluster.run_json("route import mixed.csv", 6);

    let config = ClientConfig::load(&cluster.get_path("net/client.toml")).unwrap();
    for operator_id in [0, 1_000_000] {
        let key = OperatorKey::generate(operator_id, &mut rand::rng());
        std::fs::write(config.operator_key_file.as_ref().unwrap(), key.to_toml()).unwrap();
        cluster.run_json("route add 10.2.0.0/16 --next-hop 192.0.2.1", 6);
        cluster.run_json("route withdraw 10.1.0.0/16 --node 2", 6);
    }
    assert_eq!(
        cluster.run_text("route export", 0),
        "prefix,next_hop,metric,last_prefix: 10.1.0.0/16\n10.1.0.0/16,192.0.2.1,0\n"
    );

    let foreign = ClientAuthority::generate()
        .unwrap()
        .issue_credential("foreign")
        .unwrap();
    std::fs::write(&config.credential_file, foreign.to_pem()).unwrap();
    for command in ["route get 10.1.0.0/16", "route export", "status"] {
        cluster.run_json(command, 6);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn outrank_version_from_faster_clock() {
    let cluster = TestCluster::start("--nodes 4");
    let config = ClientConfig::load(&cluster.get_path("net/client.toml")).unwrap();
    let client = curlew_client::Client::from_config(&config, None).unwrap();
    let route = Route::new(&["192.0.2.9".parse().unwrap()], 0).ok();
    let updates = [
        ("10.1.0.0/16", u64::MAX / 2),
        ("10.2.0.0/16", u64::MAX / 2),
        ("10.3.0.0/16", u64::MAX),
    ]
    .map(|(prefix, version)| Update {
        prefix: prefix.parse().unwrap(),
        version,
        route: route.clone(),
    });
    let key = curlew_testnet::Testnet::open(&cluster.get_path("net"))
        .unwrap()
        .load_operator_keys()
        .unwrap()
        .remove(999);
    let request = sign_request(client.get_cluster(), &key, &updates).unwrap();
    client
        .submit_request_until(
            request,
            tokio::time::Instant::now() + crate::support::TIMEOUT,
        )
        .await
        .unwrap();

    assert_eq!(
        cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1")["outcome"],
        "applied"
    );
    cluster.write_file("routes.csv", "10.2.0.0/16,192.0.2.1,0\n");
    assert_eq!(
        cluster.retry_json("route import routes.csv")["outcome"],
        "applied"
    );
    assert_eq!(
        cluster.run_json("route withdraw 10.3.0.0/16", 8)["outcome"],
        "superseded"
    );
    crate::writers::change_epoch(&cluster, false);
    assert_eq!(
        cluster.retry_json("route withdraw 10.3.0.0/16")["outcome"],
        "applied"
    );
    assert_eq!(crate::writers::get_next_hops(&cluster, 3), json!([]));
}

#[test]
fn verify_evidence_only_if_messages_conflict() {
    let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.path().join("cluster.toml"),
        generated.cluster.to_toml(),
    )
    .unwrap();
    let sign_vote = |timestamp_us, keys: &NodeKeys| {
        let (cluster_hash, height) = (
            generated.cluster.get_hash(),
            generated.cluster.get_starting_height(),
        );
        Vote::sign(
            Header {
                cluster_hash,
                height,
                timestamp_us,
                root: cluster_hash,
            },
            2,
            keys,
        )
    };
    for (timestamp_us, signer_index, expected_code) in [(2, 2, 0), (1, 2, 7), (2, 3, 7)] {
        let evidence = Evidence::Votes(
            sign_vote(1, &generated.node_keys[2]),
            sign_vote(timestamp_us, &generated.node_keys[signer_index]),
        );
        std::fs::write(directory.path().join("evidence.json"), evidence.to_json()).unwrap();
        let output = std::process::Command::new(env!("CARGO_BIN_EXE_curlew"))
            .args(["verify", "evidence.json", "--cluster-file", "cluster.toml"])
            .current_dir(&directory)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}
