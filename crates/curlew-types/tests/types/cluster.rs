use super::*;

#[test]
fn intersect_quorums_in_an_honest_node() {
    assert_eq!(
        (compute_max_faulty_count(120), compute_quorum(120)),
        (39, 80)
    );
    for node_count in 4..=MAX_NODE_COUNT {
        let (faulty_count, quorum) = (
            compute_max_faulty_count(node_count),
            compute_quorum(node_count),
        );
        assert!(2 * quorum - node_count > faulty_count);
        assert!(quorum <= node_count - faulty_count);
    }
}

#[test]
fn round_trip_cluster_file() {
    let mut generated = create_cluster(4);
    generated
        .edit_cluster(|file| {
            file.nodes[0].boot_nonce = Some([7; 16]);
            file.nodes[1].api_address = "[2001:db8::1]:443".parse().unwrap();
            file.client_ca_certificates
                .push(DerCertificate(vec![1, 2, 3]));
        })
        .unwrap();
    let text = generated.cluster.to_toml();
    assert!(text.contains(&format!("boot_nonce = \"{}\"", "07".repeat(16))));
    for text in [
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
        text.clone(),
    ] {
        assert_eq!(
            Cluster::from_toml(&text).unwrap().get_hash(),
            generated.cluster.get_hash()
        );
    }
    assert_error(
        Cluster::from_toml(&text.replace("node-2", "node-9")),
        "signatures is valid for 0",
    );
    assert_error(
        Cluster::from_toml("new_field = 1\nformat_version = 4"),
        "cluster file has format_version 4",
    );
    assert_error(
        Cluster::from_toml(&format!("\ntypo = 1\n{text}")),
        "line 2: unknown field `typo`",
    );
    assert_error(
        Cluster::from_toml(&format!("regions = {}", "[".repeat(100_000))),
        "malformed",
    );
}

#[test]
fn name_each_invalid_field() {
    type Edit = fn(&mut ClusterFile);
    let cases: [(Edit, &str); 24] = [
        (|file| file.nodes.truncate(3), "nodes.length is 3"),
        (
            |file| file.nodes[5].region = 0,
            "regions[0] is region-0 with 2 of 6 votes",
        ),
        (|file| file.nodes[5].region = 6, "nodes[5].region is 6"),
        (
            |file| file.nodes[2].identity_key = file.nodes[0].identity_key,
            "different from nodes[0].identity_key",
        ),
        (
            |file| file.nodes[2].vote_key = file.nodes[1].vote_key,
            "different from nodes[1].vote_key",
        ),
        (
            |file| file.nodes[2].vote_key.0[100] ^= 1,
            "nodes[2].vote_key is",
        ),
        (
            |file| {
                file.nodes[2].vote_key.0 = std::array::from_fn(|index| 0x40 * u8::from(index == 0))
            },
            "other than the identity",
        ),
        (
            |file| file.nodes[3].proof_of_possession = file.nodes[0].proof_of_possession,
            "nodes[3].proof_of_possession is",
        ),
        (
            |file| file.nodes[1].peer_address = file.nodes[0].peer_address,
            "nodes[1].peer_address is 127.0.0.1:0",
        ),
        (
            |file| file.beacon.share_keys.truncate(5),
            "beacon.share_keys.length is 5, expected 6",
        ),
        (
            |file| file.beacon.share_keys.swap(4, 5),
            "beacon.share_keys is inconsistent",
        ),
        (
            |file| file.beacon.share_keys[5] = file.nodes[0].vote_key,
            "beacon.share_keys is inconsistent",
        ),
        (
            |file| file.beacon.public_key = file.nodes[0].vote_key,
            "beacon.share_keys is inconsistent",
        ),
        (
            |file| {
                file.encrypted_beacon_shares
                    .push(EncryptedShare(vec![0; 80]))
            },
            "encrypted_beacon_shares.length is 1, expected 6",
        ),
        (
            |file| file.nodes[1].api_address = "[fe80::1%3]:443".parse().unwrap(),
            "nodes[1].api_address is [fe80::1%3]:443",
        ),
        (|file| file.operators[1].id = 0, "operators[1].id is 0"),
        (
            |file| file.operators[1].public_key = file.operators[0].public_key,
            "operators[1].public_key is",
        ),
        (
            |file| file.operators[1].public_key = PublicKey([0; 32]),
            "large order",
        ),
        (
            |file| file.operators[1].max_updates_per_second = 0,
            "max_updates_per_second is 0",
        ),
        (
            |file| file.administrator_keys.push(file.operators[0].public_key),
            "administrator_threshold is 1, expected 2",
        ),
        (
            |file| file.operators[0].scopes = vec!["2001:db8::1/128".parse().unwrap(); 200_000],
            "the encoded size in bytes is",
        ),
        (|file| file.epoch = 0, "epoch is 0"),
        (|file| file.epoch = 2, "previous_hash is missing"),
        (
            |file| file.minimum_request_epoch = 2,
            "minimum_request_epoch is 2",
        ),
    ];
    let valid = create_cluster(6);
    valid.cluster.verify_keys().unwrap();
    for (edit, expected) in cases {
        let mut generated = valid.clone();
        assert_error(
            generated
                .edit_cluster(edit)
                .and_then(|()| generated.cluster.verify_keys()),
            expected,
        );
    }
}

#[test]
fn require_beacon_threshold_equal_to_quorum() {
    let mut file = create_cluster(7).cluster.get_file().clone();
    for threshold in 2..=7 {
        let mut keys = (1..=8_u64).map(|x| {
            let secret = blstrs::Scalar::from(x.pow(threshold - 1)).to_bytes_be();
            BeaconShare::from_bytes(&secret).unwrap().get_public_key()
        });
        file.beacon = Beacon {
            public_key: keys.next().unwrap(),
            share_keys: keys.collect(),
        };
        let is_valid = file.check_contents().is_ok();
        assert_eq!(is_valid, threshold == 5, "threshold {threshold}");
    }
    create_cluster(MAX_NODE_COUNT)
        .cluster
        .verify_keys()
        .unwrap();
}

#[test]
fn count_each_administrator_once() {
    let spec = Spec {
        administrator_count: 3,
        ..Spec::new(4)
    };
    let mut file = generate_cluster(&spec, &mut create_rng(1))
        .unwrap()
        .cluster
        .get_file()
        .clone();
    file.signatures.pop();
    Cluster::new(file.clone()).unwrap();
    file.signatures[1] = file.signatures[0].clone();
    assert_error(Cluster::new(file), "valid for 1 administrator_keys");
}

#[test]
fn require_previous_administrators_for_successor() {
    let first = create_cluster(4);
    let new_key = AdministratorKey::generate(&mut create_rng(99));
    let mut file = first.cluster.get_file().clone();
    file.epoch = 2;
    file.previous_hash = Some(first.cluster.get_hash());
    file.administrator_keys = vec![new_key.get_public_key()];
    let verify_signed = |mut file: ClusterFile, key| {
        file.add_signature(&new_key);
        file.add_signature(key);
        first.cluster.verify_successor(&Cluster::new(file).unwrap())
    };
    assert_error(
        verify_signed(file.clone(), &new_key),
        "0 administrator_keys of epoch 1",
    );
    verify_signed(file.clone(), &first.administrator_keys[0]).unwrap();
    assert_error(
        verify_signed(
            ClusterFile {
                epoch: 3,
                ..file.clone()
            },
            &first.administrator_keys[0],
        ),
        "epoch is 3",
    );
    file.previous_hash = Some(file.cluster_id);
    assert_error(
        verify_signed(file, &first.administrator_keys[0]),
        "previous_hash is",
    );
}

#[test]
fn round_trip_key_files() {
    let Generated {
        cluster,
        node_keys,
        operator_keys,
        administrator_keys,
    } = create_cluster(4);
    let keys = NodeKeys::from_toml(&node_keys[2].to_toml()).unwrap();
    assert_eq!(cluster.check_node_keys(&keys).unwrap(), 2);
    let operator = OperatorKey::from_toml(&operator_keys[3].to_toml()).unwrap();
    assert_eq!(
        cluster
            .get_operator(operator.get_operator_id())
            .unwrap()
            .public_key,
        operator.get_public_key()
    );
    let administrator = AdministratorKey::from_toml(&administrator_keys[0].to_toml()).unwrap();
    assert_eq!(
        cluster.get_file().administrator_keys,
        [administrator.get_public_key()]
    );

    let other_share = node_keys[1].get_beacon_share().unwrap().clone();
    assert_error(
        cluster.check_node_keys(&keys.with_beacon_share(other_share)),
        "beacon.share_keys[2]",
    );
    assert_error(
        cluster.check_node_keys(&NodeKeys::generate(&mut create_rng(99))),
        "no node has identity_key",
    );
}

#[test]
fn omit_secrets_from_debug_and_errors() {
    let keys = NodeKeys::generate(&mut create_rng(1));
    let secret = hex::encode(keys.get_identity_secret());
    let error = NodeKeys::from_toml(&keys.to_toml().replace(&secret, &secret[..62])).unwrap_err();
    assert!(!format!("{keys:?} {error} {error:?}").contains(&secret[..8]));
}

#[test]
fn name_line_and_field_of_toml_errors() {
    let text = create_cluster(4).cluster.to_toml();
    assert_error(
        ClusterFile::from_toml(&text.replacen("epoch = 1", "epoch = -1", 1)),
        "epoch in line 3: invalid value",
    );
    assert_error(
        ClusterFile::from_toml(&text.replacen("epoch = 1", "", 1)),
        "malformed: missing field `epoch`",
    );
}
