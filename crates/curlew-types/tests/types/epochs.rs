use super::*;

#[test]
fn accept_plan_signatures_only_as_seal_of_their_epoch() {
    let (generated, other) = (create_cluster(4), create_cluster(5));
    let cluster = &generated.cluster;
    let mut plan = cluster.get_file().to_plan();
    (plan.epoch, plan.previous_hash) = (2, Some(cluster.get_hash()));
    assert_error(Seal::from_plan(&plan).verify(cluster), "valid for 0");
    for key in &generated.administrator_keys {
        plan.add_signature(key);
    }
    Seal::from_plan(&plan).verify(cluster).unwrap();
    assert_error(Cluster::new(plan.clone()), "valid for 0");
    assert_error(
        Seal::from_plan(cluster.get_file()).verify(cluster),
        "valid for 0",
    );

    let mut later = generated.clone();
    later
        .edit_cluster(|file| (file.epoch, file.previous_hash) = (2, plan.previous_hash))
        .unwrap();
    assert_error(Seal::from_plan(&plan).verify(&later.cluster), "valid for 0");

    let [node, other_node] = [0, 1].map(|node| cluster.get_node(node).identity_key);
    let token = CoordinatorToken::sign(&generated.administrator_keys[0], cluster, &node);
    token.verify(cluster, &node).unwrap();
    assert_error(token.verify(cluster, &other_node), "coordinator token");
    assert_error(token.verify(&later.cluster, &node), "coordinator token");
    let unlisted = CoordinatorToken::sign(&other.administrator_keys[0], cluster, &node);
    assert_error(unlisted.verify(cluster, &node), "coordinator token");
}
