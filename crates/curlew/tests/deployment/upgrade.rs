//! The upgrade runbook. `CURLEW_PREVIOUS_PROGRAM` names an earlier release's binary to start from.
//! Without it, the current binary creates the cluster in format version 1.

use serde_json::json;

use crate::common::{PROGRAM, wait_until};
use crate::fixture::Deployment;
use crate::steps::{CHANGE_EPOCH, RELAY_HOST};

const ADD_DISCARD: &str = "route add 10.1.0.0/16 --discard --config noc.toml";
const ADD_WEIGHTED: &str =
    "route add 10.2.0.0/16 --next-hop 192.0.2.1@3,192.0.2.2@1,192.0.2.3 --config lab.toml";
const ASSEMBLE: &str =
    "admin assemble specification.toml --next-epoch --output refused.toml --config noc.toml";

#[test]
fn upgrade_cluster_then_use_route_types_and_policy() {
    let mut deployment =
        Deployment::start_assembled(match std::env::var("CURLEW_PREVIOUS_PROGRAM") {
            Ok(program) => Deployment::assemble_with(&program, ""),
            Err(_) => Deployment::assemble_with(PROGRAM, "--format-version 1"),
        });
    let change_epoch = format!("{CHANGE_EPOCH} --key bob.key");
    deployment.add_route("203.0.113.1", "--receipt old.json --config lab.toml");
    deployment.start_relay();
    deployment.wait_for_route(RELAY_HOST, "203.0.113.1");

    let previous_program = std::mem::replace(&mut deployment.program, PROGRAM.into());
    deployment.restart_nodes(0..3);
    (0..3).for_each(|host| deployment.wait_until_voting(host, 1));
    if previous_program == PROGRAM {
        deployment.kill_process(3);
    }
    deployment.assemble_plan_with("--format-version 2");
    deployment.expect_error(2, &change_epoch, "upgrade it first");
    if previous_program != PROGRAM {
        deployment.kill_process(3);
    }
    deployment.start_node(3);
    deployment.wait_until_voting(3, 1);
    for command in [ADD_DISCARD, ADD_WEIGHTED] {
        deployment.expect_error(6, command, "format_version 2");
    }
    // An ordinary epoch change keeps the format, so the previous client and relay follow it.
    deployment.change_epoch();
    deployment.program = previous_program;
    deployment.add_route("203.0.113.2", "--config noc.toml");
    deployment.wait_for_route(RELAY_HOST, "203.0.113.2");
    deployment.program = PROGRAM.into();
    deployment.kill_process(RELAY_HOST);
    deployment.start_relay();

    let policy = "name = 'lab'\nipv4_prefix_lengths = [16, 24]\nnext_hop_scopes = ['192.0.2.0/24']";
    deployment.edit_file("specification.toml", "name = 'lab'", policy);
    deployment.expect_error(2, ASSEMBLE, "--format-version");
    deployment.assemble_plan_with("--format-version 2");
    deployment.run_json(&change_epoch);
    deployment.expect_error(
        2,
        &format!("{ASSEMBLE} --format-version 1"),
        "format_version is 1",
    );

    deployment.run_json(&format!("{ADD_DISCARD} --receipt discard.json"));
    deployment.run_json(&format!("{ADD_WEIGHTED} --receipt weighted.json"));
    for (route, field) in [
        ("10.0.0.0/8 --discard", "ipv4_prefix_lengths"),
        ("10.3.0.0/16 --next-hop 198.51.100.1", "next_hop_scopes"),
    ] {
        deployment.expect_error(6, &format!("route add {route} --config lab.toml"), field);
    }
    for name in ["old", "discard", "weighted"] {
        deployment.run_json(&format!("verify {name}.json --config lab.toml"));
    }

    deployment.restart_nodes(0..4);
    for host in [0, RELAY_HOST] {
        deployment.wait_for_route(host, "203.0.113.1");
        wait_until(|| deployment.fetch_json(host, "/v1/lookup/10.1.0.1")["discard"] == true);
        wait_until(|| {
            deployment.fetch_json(host, "/v1/lookup/10.2.0.1")["weights"] == json!([3, 1])
        });
    }
}
