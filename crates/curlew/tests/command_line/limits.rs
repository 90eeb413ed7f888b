//! The limit on the table's size.

use crate::support::{TestCluster, wait_until};
use crate::writers::change_cluster_file;

#[test]
fn refuse_only_new_prefixes_in_full_table() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 2");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.1");
    cluster.retry_json("route add 10.2.0.0/16 --next-hop 192.0.2.1");
    for node in 0..4 {
        cluster.retry_json(&format!(
            "route add 10.2.0.0/16 --next-hop 192.0.2.2 --node {node}"
        ));
        let refusal = cluster.run_json(
            &format!("route add 10.3.0.0/16 --next-hop 192.0.2.1 --node {node}"),
            1,
        );
        assert!(
            refusal
                .to_string()
                .contains("entry_count to 3, above max_entry_count 2"),
            "{refusal}"
        );
    }
    cluster.retry_json("route withdraw 10.1.0.0/16");
    cluster.run_json("route get 10.3.0.0/16", 3);
    // A withdrawn prefix keeps its entry.
    let refusal = cluster.run_text("route add 10.3.0.0/16 --next-hop 192.0.2.1 --json", 1);
    assert!(refusal.contains("admin collect-tombstones"), "{refusal}");
    cluster.retry_json("route add 10.1.0.0/16 --next-hop 192.0.2.3");
    // A faulty node can still get the refused route decided, and only a tombstone would outrank it.
    cluster.run_json("route withdraw 10.3.0.0/16", 1);
    cluster.retry_json("route withdraw 10.4.0.0/16");
}

#[test]
fn keep_one_record_of_refused_routes_and_drain_none_into_table() {
    let cluster = TestCluster::start("--nodes 4 --max-entry-count 1");
    cluster.retry_json("route add 10.0.0.0/16 --next-hop 192.0.2.1");
    for node in 0..4 {
        cluster.retry_json(&format!("route export --fresh --node {node}"));
    }
    let state_directory = cluster.load_config().state_directory;
    let directory = cluster.list_files(state_directory, "undecided").remove(0);
    for _ in 0..3 {
        wait_until("a refusal", || {
            let output = cluster.run_command("route add 10.1.0.0/16 --next-hop 192.0.2.9");
            (output.status.code() == Some(1)).then_some(())
        });
    }
    assert_eq!(cluster.list_files(directory, "refused").len(), 1);
    change_cluster_file(&cluster, |plan| plan.max_entry_count = 10);
    cluster.retry_json("route drain 192.0.2.9 --to 192.0.2.2");
    cluster.run_json("route get 10.1.0.0/16", 3);
}
