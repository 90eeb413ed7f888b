//! A cluster of format 2 gets origins.

use serde_json::json;

use crate::common::{PROGRAM, wait_until};
use crate::fixture::Deployment;
use crate::steps::CHANGE_EPOCH;

const ADD_ROUTE: &str = "route add 203.0.113.1/32 --next-hop 192.0.2.1 --config noc.toml";
const ORIGINS: &str = "[[origins]]\nname = 'east'\ndistance = 10\nlease_s = 3\noperators = ['noc']\n\
    [[origins]]\nname = 'west'\ndistance = 20\nlease_s = 0\noperators = ['noc', 2]\n";

#[test]
fn add_origins_to_running_cluster_and_remove_one() {
    let mut deployment =
        Deployment::start_assembled(Deployment::assemble_with(PROGRAM, "--format-version 2"));
    deployment.add_route("203.0.113.1", "--receipt old.json --config lab.toml");
    deployment.expect_error(2, &format!("{ADD_ROUTE} --origin east"), "east");
    let specification = deployment.read_file("specification.toml");
    deployment.write_file("specification.toml", &format!("{specification}{ORIGINS}"));
    deployment.assemble_plan_with("--format-version 3");
    deployment.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    let read_origin = |deployment: &Deployment| {
        let route = deployment.run_json("route get 203.0.113.1/32 --fresh --config lab.toml");
        json!([route["origin"], route["state"]])
    };
    for name in ["east", "west"] {
        deployment.run_json(&format!("{ADD_ROUTE} --origin {name}"));
    }
    assert_eq!(read_origin(&deployment), json!(["default", "live"]));
    deployment.run_json("verify old.json --config lab.toml");
    deployment.run_json("route withdraw 203.0.113.1/32 --config noc.toml");
    assert_eq!(read_origin(&deployment), json!(["west", "live"]));

    // The candidates are durable, and the lease clock runs again after a restart.
    deployment.restart_nodes(0..4);
    wait_until(|| {
        deployment.run_json("origin renew east --config noc.toml");
        read_origin(&deployment) == json!(["east", "live"])
    });
    wait_until(|| read_origin(&deployment) == json!(["west", "live"]));

    // An origin with a new name gets a new id, so it inherits no route.
    deployment.edit_file("specification.toml", "'west'", "'north'");
    deployment.change_epoch();
    assert_eq!(read_origin(&deployment), json!(["east", "stale"]));
    let origins = deployment.run_json("origin list --config noc.toml");
    assert_eq!(origins["origins"][1]["id"], 3);
}
