use std::fs;
use std::os::unix::fs::PermissionsExt;

use curlew_types::ClusterFile;
use serde_json::json;

use crate::fixture::Deployment;

#[test]
fn certify_route_on_deployed_cluster() {
    let mut deployment = Deployment::start();
    for file in ["cluster.toml", "node-0.toml", "noc.toml"] {
        deployment.run_json(&format!("admin check {file}"));
    }
    deployment.kill_process(3);
    deployment.run_json(
        "route add 192.0.2.0/24 --next-hop 198.51.100.1 --receipt receipt.json --config noc.toml",
    );
    assert_eq!(
        deployment.run_json("route get 192.0.2.0/24 --config lab.toml")["next_hops"],
        json!(["198.51.100.1"])
    );
    assert_eq!(
        deployment.run_json("verify receipt.json --cluster-file cluster.toml")["operator_id"],
        1
    );

    deployment.run_json("admin generate-key authority other-authority.key");
    deployment
        .run_json("admin issue-credential other.pem --authority other-authority.key --name other");
    deployment.edit_file("lab.toml", "lab.pem", "other.pem");
    deployment.expect_error(2, "admin check lab.toml", "credential_file has fingerprint");
    deployment.expect_error(
        6,
        "route get 192.0.2.0/24 --config lab.toml",
        "credential_file",
    );
    deployment.expect_error(
        1,
        "admin init-node --config node-3.toml",
        "already contains",
    );
}

#[test]
fn require_administrator_threshold() {
    let deployment = Deployment::assemble();
    for _ in 0..2 {
        deployment.run_json("admin sign cluster.toml --key alice.key");
    }
    deployment.run_json("admin generate-key administrator other.key");
    deployment.expect_error(
        2,
        "admin sign cluster.toml --key other.key",
        "expected one of administrator_keys",
    );
    deployment.expect_error(
        2,
        "admin init-node --config node-0.toml",
        "administrator_threshold 2",
    );
    deployment.run_json("admin sign cluster.toml --key carol.key");
    deployment.run_json("admin check cluster.toml");
    deployment.edit_file("cluster.toml", "node-0", "renamed");
    deployment.expect_error(
        2,
        "admin check cluster.toml",
        "valid for 0 administrator_keys",
    );
}

#[test]
fn name_field_and_value_of_each_error() {
    let deployment = Deployment::assemble();
    let specification = deployment.read_file("specification.toml");
    for (from, to, expected) in [
        (
            "node-1.key.pub",
            "node-0.key.pub",
            "nodes[1].identity_key is",
        ),
        (
            "node-1.key.pub",
            "node-1.key",
            "nodes[1].public_key_file is ./node-1.key",
        ),
        ("127.0.0.1", "0.0.0.0", "nodes[0].peer_address is 0.0.0.0:"),
        ("region-1", "region-0", "region-0 with 2 of 4 votes"),
        (
            "region-1",
            "Region-0 ",
            "expected the spelling \"region-0\"",
        ),
        ("name = 'lab'", "name = ''", "operators[1].name is \"\""),
        ("0.0.0.0/0", "10.0.0.1/8", "10.0.0.1/8"),
        (
            "revoked_credentials = []",
            "administrator_threshold = 1",
            "administrator_threshold is 1, expected 2 to 3",
        ),
        ("revoked_credentials", "revoked", "unknown field `revoked`"),
    ] {
        deployment.write_file("invalid.toml", &specification.replace(from, to));
        deployment.expect_error(
            2,
            "admin assemble invalid.toml --output unused.toml",
            expected,
        );
    }
    deployment.expect_error(
        2,
        "admin generate-key node node-0.key",
        "node-0.key exists already",
    );
    deployment.expect_error(
        2,
        "admin assemble specification.toml --output cluster.toml",
        "cluster.toml exists already",
    );

    deployment.run_json("admin sign cluster.toml --key alice.key");
    deployment.run_json("admin sign cluster.toml --key bob.key");
    deployment.run_json("admin check node-0.toml");
    fs::set_permissions(
        deployment.get_path("node-0.key"),
        fs::Permissions::from_mode(0o644),
    )
    .unwrap();
    deployment.expect_error(2, "admin check node-0.toml", "node-0.key has mode 0644");
    deployment.configure_node(4);
    deployment.expect_error(
        2,
        "admin init-node --config node-4.toml",
        "no node has identity_key",
    );
    deployment.edit_file("noc.toml", "region-0", "mars");
    deployment.expect_error(2, "admin check noc.toml", "region: \"mars\"");
}

#[test]
fn refuse_to_sign_unreviewed_input_and_unsafe_keys() {
    let deployment = Deployment::assemble();
    deployment.expect_error(2, "admin sign - --key alice.key", "--plan");
    let valid = ClusterFile::from_toml(&deployment.read_file("cluster.toml")).unwrap();
    let assert_refused = |edit: fn(&mut ClusterFile), expected| {
        let mut file = valid.clone();
        edit(&mut file);
        deployment.write_file("edited.toml", &file.to_toml());
        deployment.expect_error(2, "admin sign edited.toml --key alice.key", expected);
        deployment.expect_error(
            2,
            "admin change-epoch edited.toml --key alice.key",
            expected,
        );
    };
    assert_refused(|file| file.administrator_keys[1].0 = [0; 32], "large order");
    assert_refused(
        |file| file.nodes[1].vote_key = file.beacon.public_key,
        "proof_of_possession",
    );
    assert_refused(
        |file| file.beacon.share_keys.swap(0, 1),
        "beacon.share_keys",
    );
}

#[test]
fn print_no_secret_of_key_file_in_wrong_argument() {
    let deployment = Deployment::assemble();
    deployment.run_json("admin sign cluster.toml --key alice.key");
    deployment.run_json("admin sign cluster.toml --key bob.key");
    for file in [
        "alice.key",
        "node-0.key",
        "noc.key",
        "authority.key",
        "noc.pem",
    ] {
        let text = deployment.read_file(file);
        let secrets: Vec<_> = (text.split(['"', '\n']).filter(|part| part.len() == 64)).collect();
        assert!(!secrets.is_empty(), "{file}");
        for command in [
            "node --config FILE",
            "status --config FILE",
            "admin assemble FILE --output unused.toml",
            "admin check FILE",
            "admin sign FILE --key alice.key",
            "admin restore FILE --config node-0.toml",
            "verify FILE --cluster-file cluster.toml",
            "route import FILE --config noc.toml",
        ] {
            let output = deployment.run_once(&command.replace("FILE", file));
            let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            let is_file_refused = !output.status.success() && !printed.contains("Usage:");
            assert!(is_file_refused, "{command}: {printed}");
            let is_printed = |secret: &&str| printed.contains(&secret[..12]);
            assert!(!secrets.iter().any(is_printed), "{command}: {printed}");
        }
    }
}

#[test]
fn refuse_listen_address_that_cannot_reach_another_family() {
    let deployment = Deployment::assemble();
    let [peer, ..] = deployment.get_addresses(3);
    deployment.edit_file("cluster.toml", &peer, &peer.replace("127.0.0.1", "[::1]"));
    deployment.run_json("admin sign cluster.toml --key alice.key");
    deployment.run_json("admin sign cluster.toml --key bob.key");
    let command = "admin check node-0.toml";
    deployment.expect_error(2, command, "nodes[3].peer_address [::1]");
    deployment.edit_file(
        "node-0.toml",
        "peer_listen = '127.0.0.1",
        "peer_listen = '[::]",
    );
    deployment.run_json(command);
    deployment.edit_file(
        "node-0.toml",
        "api_listen = '127.0.0.1",
        "api_listen = '[::1]",
    );
    deployment.expect_error(2, command, "nodes[0].api_address 127.0.0.1");
}
