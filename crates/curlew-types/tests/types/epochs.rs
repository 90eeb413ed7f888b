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

#[test]
fn accept_only_the_starting_root_that_a_sealed_quorum_proves() {
    let generated = &create_cluster(4);
    let cluster = &generated.cluster;
    let sign_update = |key, prefix, next_hops: &[&str]| {
        sign_request(cluster, key, &[create_update(prefix, 1, next_hops)]).unwrap()
    };
    let key = &generated.operator_keys[0];
    let withdrawal = sign_update(key, "10.0.0.0/8", &[]);
    let pending = sign_update(key, "11.0.0.0/8", &["192.0.2.1"]);
    let view = certify_table(generated, 2, withdrawal.iter_records().collect());
    let sign_replies = |cluster, request: &WireRequest| {
        [0, 1, 2].map(|node: NodeIndex| {
            let reply = SealReply {
                decided_height: create_height(node.into()),
                pending: vec![request.clone(); usize::from(node == 0)],
                newest_height: create_height(2),
            };
            let keys = &generated.node_keys[usize::from(node)];
            (node, SignedSealReply::sign(reply, cluster, keys))
        })
    };
    // The root is the one that `view` and `replies` give, so only another check can refuse it.
    let build_file = |view: &View, replies: &[(NodeIndex, SignedSealReply)]| {
        let records = (replies[0].1.reply.pending.iter()).flat_map(WireRequest::iter_records);
        ClusterFile {
            epoch: 2,
            previous_hash: Some(cluster.get_hash()),
            starting_root: view.get_table().join_records(records).get_root(),
            ..cluster.get_file().clone()
        }
    };
    let assert_refused = |view: &View, replies: &[_], expected| {
        let proof = encode_starting_root_proof(cluster, view, replies);
        assert_error(
            verify_starting_root(&build_file(view, replies), &proof),
            expected,
        );
    };

    let replies = sign_replies(cluster, &pending);
    assert_refused(&view, &replies[..2], "2 usable seal replies");
    assert_refused(
        &view,
        &[0, 1, 1].map(|index| replies[index].clone()),
        "2 usable",
    );
    assert_refused(
        &certify_table(generated, 1, Table::default()),
        &replies,
        "2 usable",
    );
    let mut edited = replies.clone();
    edited[0].1.reply.pending.clear();
    assert_refused(&view, &edited, "seal reply");
    edited[0] = (3, replies[1].1.clone());
    assert_refused(&view, &edited, "seal reply");
    let other_cluster = &create_cluster(5).cluster;
    assert_refused(&view, &sign_replies(other_cluster, &pending), "seal reply");
    let other_key = &OperatorKey::generate(0, &mut create_rng(99));
    let forged = sign_update(other_key, "11.0.0.0/8", &["192.0.2.1"]);
    assert_refused(&view, &sign_replies(cluster, &forged), "operator_id 0");
    let dominated = sign_update(other_key, "10.0.0.0/8", &[]);
    assert!(dominated.is_dominated_by(view.get_table()));
    assert_refused(&view, &sign_replies(cluster, &dominated), "operator_id 0");

    let proof = encode_starting_root_proof(cluster, &view, &replies);
    let mut file = build_file(&view, &replies);
    verify_starting_root(&file, &proof).unwrap();
    assert_error(
        verify_starting_root(&file, &proof[..proof.len() - 1]),
        "malformed",
    );
    file.minimum_request_epoch = 2;
    assert_error(verify_starting_root(&file, &proof), "starting_root is");
    file.starting_root = Table::from_iter(pending.iter_records()).get_root();
    verify_starting_root(&file, &proof).unwrap();
    file.previous_hash = Some(other_cluster.get_hash());
    assert_error(verify_starting_root(&file, &proof), "cluster_hash is");
    file.previous_hash = None;
    assert_error(verify_starting_root(&file, &proof), "starting_root is");
    verify_starting_root(cluster.get_file(), &[]).unwrap();
}

#[test]
fn omit_padding_of_seal_replies_from_starting_table() {
    let generated = &create_cluster(4);
    let cluster = &generated.cluster;
    let [decided, new] = [1, 2].map(|version| {
        let update = create_update("10.0.0.0/8", version, &[]);
        sign_request(cluster, &generated.operator_keys[0], &[update]).unwrap()
    });
    let [lower, highest, other_node] = [(0, 2), (0, 3), (1, 1)].map(|(node, sequence)| {
        let record = curlew_table::BootRecord {
            height: create_height(sequence),
            nonce: [0; 16],
        };
        sign_boot_request(
            cluster,
            node,
            &generated.node_keys[usize::from(node)],
            record,
        )
        .to_wire()
    });
    let view = certify_table(generated, 3, decided.iter_records().collect());
    let expected = [new, highest, other_node];
    let reply = SealReply {
        decided_height: view.get_height(),
        pending: [&[decided, lower][..], &expected, &expected].concat(),
        newest_height: view.get_height(),
    };
    let expected_table: Table = reply
        .pending
        .iter()
        .flat_map(WireRequest::iter_records)
        .collect();
    let mut replies = SealReplies::default();
    replies.insert(0, reply);
    let starting = replies
        .build_starting_table(cluster, 1, view, drop)
        .unwrap();
    assert_eq!(starting.pending, expected);
    assert_eq!(starting.table.get_root(), expected_table.get_root());
}

#[test]
fn refuse_proof_whose_forged_boot_request_hides_an_outdated_reply() {
    let generated = &create_cluster(4);
    let cluster = &generated.cluster;
    let get_keys = |node: NodeIndex| &generated.node_keys[usize::from(node)];
    let sign_boot = |node, sequence| {
        let record = curlew_table::BootRecord {
            height: create_height(sequence),
            nonce: [1; 16],
        };
        let request = sign_boot_request(cluster, node, get_keys(node), record);
        request.get_bytes().to_vec()
    };
    let decode = |bytes: &[u8]| WireRequest::decode(bytes).unwrap();
    // Node 1 has restarted since its reply. Faulty node 2 names node 1 as the author of its own
    // certified record, which is both higher and dominated.
    let (restart, mut forged) = (decode(&sign_boot(1, 3)), sign_boot(2, 9));
    let view = certify_table(generated, 2, decode(&forged).iter_records().collect());
    forged[10] = 1;
    assert_eq!(decode(&forged).get_author(), restart.get_author());

    let pending = [(0, vec![restart]), (1, vec![]), (2, vec![decode(&forged)])];
    let replies = pending.map(|(node, pending)| {
        let reply = SealReply {
            decided_height: create_height(2),
            pending,
            newest_height: create_height(2),
        };
        (node, SignedSealReply::sign(reply, cluster, get_keys(node)))
    });
    let file = ClusterFile {
        epoch: 2,
        previous_hash: Some(cluster.get_hash()),
        starting_root: view.get_table().get_root(),
        ..cluster.get_file().clone()
    };
    let proof = encode_starting_root_proof(cluster, &view, &replies);
    assert_error(verify_starting_root(&file, &proof), "node 1");
}

#[test]
fn allow_only_complete_or_lagging_collection() {
    let generated = create_cluster(4);
    let build_next =
        |cluster: &Cluster, format_version, minimum_request_epoch, lagging_collection_epoch| {
            let mut file = ClusterFile {
                format_version,
                epoch: cluster.get_epoch() + 1,
                previous_hash: Some(cluster.get_hash()),
                minimum_request_epoch,
                lagging_collection_epoch,
                ..cluster.get_file().clone()
            };
            file.add_signature(&generated.administrator_keys[0]);
            std::sync::Arc::new(cluster.clone()).build_successor(file)
        };
    let second = build_next(&generated.cluster, 2, 1, 0).unwrap();
    assert_error(build_next(&second, 2, 2, 3), "lagging_collection_epoch");
    assert_error(build_next(&second, 3, 2, 0), "minimum_request_epoch");
    assert_error(build_next(&second, 3, 1, 3), "minimum_request_epoch");
    assert_error(build_next(&second, 3, 1, 2), "lagging_collection_epoch");
    let third = build_next(&second, 3, 2, 3).unwrap();
    assert_error(build_next(&third, 3, 2, 0), "lagging_collection_epoch");
    let [fourth, complete] = [2, 4].map(|minimum| build_next(&third, 3, minimum, 3).unwrap());
    for (cluster, expected) in [
        (third, (Some(2), 3)),
        (fourth, (None, 3)),
        (complete, (Some(4), 4)),
    ] {
        let file =
            borsh::from_slice::<ClusterFile>(&borsh::to_vec(cluster.get_file()).unwrap()).unwrap();
        assert_eq!(
            (
                file.get_raised_minimum_request_epoch(),
                file.get_minimum_table_epoch()
            ),
            expected
        );
    }
}
