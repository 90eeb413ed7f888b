//! Which cluster files an administrator key signs.

use std::os::unix::fs::PermissionsExt;

use curlew_table::Table;
use curlew_types::{ClusterFile, Hash};

use crate::fixture::Deployment;
use crate::steps::CHANGE_EPOCH;

#[test]
fn sign_only_the_proven_starting_root() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.assemble_plan();
    deployment.expect_error(1, &deployment.install_interrupting_signer(), "--signer");
    let text = deployment.read_file("plan.toml");
    let proof = std::fs::metadata(deployment.get_path("plan.toml.proof")).unwrap();
    assert_eq!(proof.permissions().mode() & 0o777, 0o600);
    let without_routes = ClusterFile {
        starting_root: Table::default().get_root(),
        ..ClusterFile::from_toml(&text).unwrap()
    };
    let sign = "admin sign plan.toml --key bob.key --plan reviewed.toml";
    deployment.write_file("plan.toml", &without_routes.to_toml());
    let expected = format!("starting_root is {}", without_routes.starting_root);
    deployment.expect_error(2, sign, &expected);
    deployment.write_file("copy.toml", &text);
    deployment.expect_error(2, "admin sign copy.toml --key bob.key", "no valid proof");
    deployment.write_file("plan.toml", &text);
    deployment.run_json(sign);
}

#[test]
fn sign_one_of_concurrent_cluster_files_per_epoch() {
    let deployment = &Deployment::assemble();
    let previous = ClusterFile::from_toml(&deployment.read_file("cluster.toml")).unwrap();
    let build_file = |epoch, index| ClusterFile {
        epoch,
        previous_hash: Some(previous.compute_hash()),
        starting_root: Hash::compute(&[index]),
        ..previous.clone()
    };
    let format_command = |index| format!("admin sign {index}.toml --key alice.key --force");
    let results = std::thread::scope(|scope| {
        [0, 1, 2, 3]
            .map(|index| {
                deployment.write_file(&format!("{index}.toml"), &build_file(2, index).to_toml());
                scope.spawn(move || deployment.run_once(&format_command(index)))
            })
            .map(|thread| thread.join().unwrap().status.success())
    });
    assert_eq!(results.iter().filter(|is_signed| **is_signed).count(), 1);

    for key in ["alice", "bob"] {
        deployment.run_json(&format!("admin sign cluster.toml --key {key}.key"));
    }
    for (index, is_signed) in (0..).zip(results) {
        if is_signed {
            deployment.run_json(&format_command(index));
        } else {
            deployment.write_file("plan.toml", &build_file(2, index).to_toml());
            for command in [
                format_command(index),
                format!("{CHANGE_EPOCH} --key bob.key"),
            ] {
                deployment.expect_error(2, &command, "already signed");
            }
        }
    }
    for file in [build_file(2, 0).to_plan(), build_file(3, 0)] {
        deployment.write_file("0.toml", &file.to_toml());
        deployment.run_json(&format_command(0));
    }
}

#[test]
fn continue_without_hung_signer_beyond_threshold() {
    let mut deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.edit_file("signer.sh", "exit 1", "exec sleep 300");
    deployment.start_process(21, &format!("{change} --key carol.key"));
    deployment.wait_for_log(21, "no signature within");
    deployment.wait_until_voting(0, 2);
}

#[test]
fn refuse_before_seal_if_needed_key_is_bound_or_in_use() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    let other_file = ClusterFile {
        starting_root: Hash::compute(b"another run"),
        ..ClusterFile::from_toml(&deployment.read_file("plan.toml")).unwrap()
    };
    deployment.write_file("other.toml", &other_file.to_toml());
    deployment.run_json("admin sign other.toml --key bob.key --force");
    deployment.expect_error(1, &change, "has sealed no node");
    deployment.expect_error(
        2,
        &format!("{CHANGE_EPOCH} --key bob.key"),
        "has sealed no node",
    );

    // The signer's key is the `--key` of a running coordinator.
    deployment.edit_file("signer.sh", "bob.key", "alice.key");
    deployment.expect_error(1, &change, "has sealed no node: --signer");
    deployment.add_route("192.0.2.1", "--config noc.toml");
}
