//! Which cluster files an administrator key signs.

use std::os::unix::fs::PermissionsExt;

use curlew_table::Table;
use curlew_types::{ClusterFile, Hash};

use crate::common::{PROGRAM, wait_until};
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

#[test]
fn complete_one_of_concurrent_runs_that_share_only_remote_signers() {
    let mut deployment = Deployment::assemble();
    deployment.run_json("admin generate-key administrator dave.key");
    deployment.edit_file("specification.toml", "'bob", "'dave.key.pub', 'bob");
    std::fs::remove_file(deployment.get_path("cluster.toml")).unwrap();
    deployment.run_json("admin assemble specification.toml --output cluster.toml");
    deployment.run_json("admin sign cluster.toml --key dave.key");
    deployment = Deployment::start_assembled(deployment);
    // The arguments are the run and the key. A cluster file waits until `RUN-KEY.allowed` exists.
    let script = format!(
        "cat > $1-$2.input\nif grep -q boot_nonce $1-$2.input; then touch $1-$2.waiting\n\
         while [ -e $1-$2.waiting ] && [ ! -e $1-$2.allowed ]; do sleep 0.05; done; fi\n\
         {} admin sign - --key $2.key --plan $1-reviewed.toml < $1-$2.input\n\
         code=$?\nrm -f $1-$2.waiting\nexit $code\n",
        shlex::try_quote(PROGRAM).unwrap()
    );
    deployment.write_file("signer.sh", &script);
    for (host, run) in [(21, "alice"), (22, "bob")] {
        deployment.assemble_plan();
        for name in [format!("{run}.toml"), format!("{run}-reviewed.toml")] {
            deployment.write_file(&name, &deployment.read_file("plan.toml"));
        }
        let change = format!(
            "admin change-epoch {run}.toml --config noc.toml --key {run}.key --timeout-s 600 \
             --signer 'sh signer.sh {run} carol' --signer 'sh signer.sh {run} dave'"
        );
        deployment.start_process(host, &change);
        for key in ["carol", "dave"] {
            wait_until(|| {
                deployment
                    .get_path(&format!("{run}-{key}.waiting"))
                    .exists()
            });
        }
    }
    for call in ["alice-carol", "bob-dave", "alice-dave", "bob-carol"] {
        deployment.write_file(&format!("{call}.allowed"), "");
        wait_until(|| !deployment.get_path(&format!("{call}.waiting")).exists());
    }
    let log = deployment.read_file("22.log");
    assert!(
        !log.contains("already signed"),
        "the keys are divided: {log}"
    );
    deployment.wait_until_voting(0, 2);
}

#[test]
fn resume_run_after_later_one_was_interrupted() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.write_file("later.toml", &deployment.read_file("plan.toml"));
    deployment.expect_error(1, &change, "--signer");
    let later_change = change
        .replace("plan.toml", "later.toml")
        .replace("alice", "carol");
    deployment.expect_error(1, &later_change, "--signer");
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    assert_eq!(deployment.run_json(&change)["epoch"], 2);
}

#[test]
fn complete_run_whose_signer_a_failed_run_has_reserved() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.write_file("later.toml", &deployment.read_file("plan.toml"));
    // The later run takes place while this signer holds the first cluster file.
    deployment.write_file(
        "later.sh",
        &deployment
            .read_file("signer.sh")
            .replace("input", "later-input"),
    );
    let later_change = format!(
        "mkdir done && {} admin change-epoch later.toml --config lab.toml --key carol.key --signer 'sh later.sh' >&2",
        shlex::try_quote(PROGRAM).unwrap()
    );
    deployment.edit_file("signer.sh", "exit 1", &later_change);
    assert_eq!(deployment.run_json(&change)["epoch"], 2);
    assert!(deployment.get_path("later-input.toml").exists());
}

#[test]
fn complete_run_whose_signer_a_host_with_fast_clock_has_reserved() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    let plan = ClusterFile::from_toml(&deployment.read_file("plan.toml")).unwrap();
    std::fs::create_dir_all(deployment.get_path("bob.key.signed")).unwrap();
    let next_year_us = curlew_client::get_unix_time_us() + 365 * 86_400_000_000;
    let name = format!("bob.key.signed/{}-2.run", plan.cluster_id);
    deployment.write_file(&name, &next_year_us.to_string());
    assert_eq!(deployment.run_json(&change)["epoch"], 2);
}

#[test]
fn rerun_on_sealed_nodes_after_loss_of_height_file() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");
    // As after a crash between the seal and the cluster file.
    let plan = deployment.read_file("reviewed.toml");
    let cluster_id = ClusterFile::from_toml(&plan).unwrap().cluster_id;
    deployment.write_file("plan.toml", &plan);
    let height_file = format!("noc-state/{cluster_id}.height");
    assert!(deployment.get_path(&height_file).exists());
    deployment.write_file(&height_file, "");
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    assert_eq!(deployment.run_json(&change)["epoch"], 2);
    deployment.wait_for_route(0, "192.0.2.1");
}

/// Concurrent runs with one number could divide the keys.
#[test]
fn choose_distinct_run_numbers_above_one_reservation() {
    let deployment = Deployment::start();
    deployment.assemble_plan();
    let change = deployment.install_interrupting_signer();
    let plan = deployment.read_file("plan.toml");
    let cluster_id = ClusterFile::from_toml(&plan).unwrap().cluster_id;
    std::fs::create_dir_all(deployment.get_path("bob.key.signed")).unwrap();
    let name = format!("bob.key.signed/{cluster_id}-2.run");
    let [first, second] = ["alice", "carol"].map(|key| {
        deployment.write_file("plan.toml", &plan);
        deployment.write_file(&name, &(u64::MAX / 2).to_string());
        deployment.expect_error(1, &change.replace("alice", key), "--signer");
        deployment.read_file(&name)
    });
    assert_ne!(first, second);
}
