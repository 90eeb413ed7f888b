//! What an administrator signs for others: plans and signing requests.

use curlew_types::ClusterFile;
use serde_json::json;

use crate::fixture::Deployment;

#[test]
fn print_hash_and_changes_of_plan() {
    let deployment = Deployment::assemble();
    deployment.run_json("admin sign cluster.toml --key alice.key");
    deployment.run_json("admin sign cluster.toml --key bob.key");
    deployment.configure_node(4);
    deployment.write_specification(&[0, 1, 2, 4], &["noc"]);
    deployment.edit_file("specification.toml", "0.0.0.0/0", "10.0.0.0/8");
    deployment.edit_file("specification.toml", ", 'carol.key.pub'", "");
    deployment.assemble_plan_with("--collect-tombstones");
    let hash = ClusterFile::from_toml(&deployment.read_file("plan.toml"))
        .unwrap()
        .compute_hash();
    for option in ["--config noc.toml", "--cluster-file cluster.toml"] {
        let report = deployment.run_json(&format!("admin check plan.toml {option}"));
        assert_eq!(report["hash"], json!(hash));
        let changes = (report["changes"].as_array().unwrap().iter()).map(|change| {
            let [has_previous, has_next] = ["previous", "next"].map(|side| !change[side].is_null());
            (change["field"].as_str().unwrap(), has_previous, has_next)
        });
        let expected = [
            ("administrator_keys", true, false),
            ("minimum_request_epoch", true, true),
            ("nodes[\"node-3\"]", true, false),
            ("nodes[\"node-4\"]", false, true),
            ("operators[id 1].scopes", true, true),
            ("operators[id 2]", true, false),
        ];
        assert_eq!(Vec::from_iter(changes), expected);
        assert_eq!(report["changes"][4]["next"], json!(["10.0.0.0/8"]));
    }
    let previous = ClusterFile::from_toml(&deployment.read_file("cluster.toml")).unwrap();
    deployment.edit_file(
        "plan.toml",
        &previous.compute_hash().to_string(),
        &hash.to_string(),
    );
    deployment.expect_error(
        2,
        "admin check plan.toml --config noc.toml",
        "previous_hash",
    );
}

#[test]
fn connect_with_credential_from_signing_request() {
    let deployment = Deployment::start();
    let generated = deployment.run_json("admin generate-key credential remote.pem");
    let issue =
        "admin issue-credential remote.crt --authority authority.key --name remote --request";
    deployment.expect_error(2, &format!("{issue} remote.pem"), "--request");
    let issued = deployment.run_json(&format!("{issue} remote.pem.csr"));
    assert_eq!(issued["fingerprint"], generated["fingerprint"]);
    let [key, request, certificate] =
        ["remote.pem", "remote.pem.csr", "remote.crt"].map(|name| deployment.read_file(name));
    assert!(!(request + &certificate).contains("PRIVATE KEY"));
    deployment.write_file("remote.pem", &(key + &certificate));
    deployment.edit_file("lab.toml", "lab.pem", "remote.pem");
    deployment.run_json("admin check lab.toml");
    deployment.add_route("192.0.2.1", "--config lab.toml");
    let credential = curlew_rpc::tls::Credential::load(&deployment.get_path("remote.pem"));
    assert_eq!(
        issued["fingerprint"],
        json!(credential.unwrap().get_fingerprint())
    );
}
