use std::time::Duration;

use super::*;

fn encode_identity() -> BlsSignature {
    BlsSignature(std::array::from_fn(|index| 0x40 * u8::from(index == 0)))
}

/// Adds a point of small order, which a pairing ignores and only the subgroup check detects.
fn add_torsion(signature: BlsSignature, cluster: &Cluster) -> BlsSignature {
    use blst::MultiPoint;
    let point = (1..).find_map(|x| {
        let mut compressed = [0; 48];
        (compressed[0], compressed[47]) = (0x80, x);
        blst::min_sig::Signature::uncompress(&compressed).ok()
    });
    let torsion = [point.unwrap(); 2].mult([blstrs::Scalar::char(); 2].as_flattened(), 255);
    let torsion = BlsSignature(torsion.to_signature().serialize());
    cluster
        .get_verifier()
        .aggregate_votes(&[signature, torsion])
        .unwrap()
}

#[test]
fn require_80_of_120_signers() {
    let generated = create_cluster(120);
    let cluster = &generated.cluster;
    let header = create_header(cluster, 1, Hash([1; 32]));
    for signer_count in [1, 60, 61, 79, 80, 119, 120] {
        let wire = aggregate_votes(
            &generated,
            header,
            (0..signer_count).map(|index| index * 7 % 120),
        );
        wire.verify(cluster).unwrap();
        assert_eq!(
            verify_certificate(wire, cluster).is_ok(),
            signer_count >= 80
        );
    }
}

#[test]
fn refuse_modified_certificate() {
    let generated = create_cluster(7);
    let cluster = &generated.cluster;
    let valid = aggregate_votes(&generated, create_header(cluster, 1, Hash([1; 32])), 0..6);
    assert_eq!(
        verify_certificate(valid.clone(), cluster)
            .unwrap()
            .get_age(0),
        Duration::ZERO
    );
    let assert_refused = |edit: &dyn Fn(&mut WireCertificate), expected| {
        let mut wire = valid.clone();
        edit(&mut wire);
        assert_error(verify_certificate(wire, cluster), expected);
    };
    assert_refused(&|wire| wire.signers = (0..5).collect(), "invalid");
    assert_refused(&|wire| wire.signers = (0..7).collect(), "invalid");
    assert_refused(
        &|wire| wire.signers |= NodeSet::from_node(255),
        "node index is 255",
    );
    assert_refused(&|wire| wire.header.timestamp_us += 1, "invalid");
    assert_refused(
        &|wire| wire.header.cluster_hash.0[0] ^= 1,
        "cluster_hash is",
    );
    assert_refused(&|wire| wire.signature = encode_identity(), "invalid");
    assert_refused(&|wire| wire.signature.0[0] |= 0x20, "invalid");
    assert_refused(&|wire| wire.signature.0[0] |= 0x80, "invalid");
    assert_refused(
        &|wire| wire.signature = add_torsion(wire.signature, cluster),
        "invalid",
    );
}

/// Gives the first nodes the vote keys of `secrets`, with valid proofs of possession.
fn replace_vote_keys(generated: &mut Generated, secrets: &[blstrs::Scalar]) {
    for (index, secret) in secrets.iter().enumerate() {
        let keys = NodeKeys::from_toml(&format!(
            "format_version = 1\nidentity_secret = '{}'\nvote_secret = '{}'",
            hex::encode(generated.node_keys[index].get_identity_secret()),
            hex::encode(secret.to_bytes_be())
        ));
        generated.node_keys[index] = keys.unwrap();
        let public = generated.node_keys[index].to_public_keys();
        let replace_key = |file: &mut ClusterFile| {
            file.nodes[index].vote_key = public.vote_key;
            file.nodes[index].proof_of_possession = public.proof_of_possession;
        };
        generated.edit_cluster(replace_key).unwrap();
    }
    generated.cluster.verify_keys().unwrap();
}

#[test]
fn accept_sum_of_votes_whose_keys_cancel_from_at_most_f_nodes() {
    let [one, two, three] = [1, 2, 3].map(blstrs::Scalar::from);
    for (secrets, is_valid) in [(&[one, -one][..], true), (&[one, two, -three], false)] {
        let mut generated = create_cluster(7);
        replace_vote_keys(&mut generated, secrets);
        let cluster = &generated.cluster;
        let header = create_header(cluster, 1, Hash([1; 32]));
        let mut partial = aggregate_votes(&generated, header, 0..secrets.len() as NodeIndex);
        assert_eq!(partial.signature, encode_identity());
        assert_eq!(partial.verify(cluster).is_ok(), is_valid);

        let certificate = aggregate_votes(&generated, header, 0..5);
        partial.signature = certificate.signature;
        assert_error(partial.verify(cluster), "invalid");
        verify_certificate(certificate, cluster).unwrap();
    }
}

#[test]
fn refuse_invalid_aggregation() {
    let generated = create_cluster(4);
    let cluster = &generated.cluster;
    let first = aggregate_votes(&generated, create_header(cluster, 1, Hash([1; 32])), 0..2);
    let second = aggregate_votes(&generated, create_header(cluster, 2, Hash([1; 32])), 2..4);
    assert_error(PartialCertificate::aggregate(&[], cluster), "empty");
    assert_error(
        PartialCertificate::aggregate(&[&first, &first], cluster),
        "repeated",
    );
    assert_error(
        PartialCertificate::aggregate(&[&first, &second], cluster),
        "header is",
    );
}

fn sign_term_votes(generated: &Generated, term: u64) -> Vec<TermVote> {
    (0..)
        .zip(&generated.node_keys)
        .map(|(node, keys)| TermVote::sign(&generated.cluster, term, node, keys))
        .collect()
}

#[test]
fn combine_every_quorum_into_one_term_certificate() {
    let generated = create_cluster(120);
    let cluster = &generated.cluster;
    let votes = sign_term_votes(&generated, 5);
    let wire = combine_term_votes(&votes[..80], cluster).unwrap().to_wire();
    assert_eq!(
        combine_term_votes(&votes[40..], cluster).unwrap().to_wire(),
        wire
    );
    assert_eq!(combine_term_votes(&votes[..79], cluster), None);
    assert_eq!(
        combine_term_votes(&vec![votes[0].clone(); 80], cluster),
        None
    );

    let shares: Vec<_> = votes[..79]
        .iter()
        .map(|vote| (vote.node, vote.share))
        .collect();
    let below_threshold = cluster.get_verifier().combine_term_shares(&shares).unwrap();
    for (term, signature) in [
        (6, wire.signature),
        (5, below_threshold),
        (5, add_torsion(wire.signature, cluster)),
    ] {
        assert_error(
            verify_term_certificate(WireTermCertificate { term, signature }, cluster),
            "invalid",
        );
    }
}

#[test]
fn identify_invalid_term_shares() {
    let generated = create_cluster(16);
    let cluster = &generated.cluster;
    let mut votes = sign_term_votes(&generated, 1);
    // Swapped shares have a valid sum.
    (votes[0].share, votes[1].share) = (votes[1].share, votes[0].share);
    votes[4].share = BlsSignature([0xff; 96]);
    votes[7].share = encode_identity();
    votes[15].share = add_torsion(votes[15].share, cluster);
    assert_eq!(combine_term_votes(&votes, cluster), None);
    let invalid = NodeSet::from_iter([0, 1, 4, 7, 15]);
    for vote in &votes {
        assert_eq!(vote.verify(cluster).is_err(), invalid.contains(vote.node));
    }
    votes.retain(|vote| !invalid.contains(vote.node));
    assert_eq!(combine_term_votes(&votes, cluster).unwrap().get_term(), 1);
}

#[test]
fn select_proposer_inside_or_outside_region_of_term() {
    let generated = create_cluster(16);
    let cluster = &generated.cluster;
    let mut proposers = NodeSet::default();
    for term in 1..=160 {
        let proposer = combine_term_votes(&sign_term_votes(&generated, term), cluster)
            .unwrap()
            .get_proposer(cluster);
        assert_eq!(
            cluster.get_region(proposer) as u64 == term % 8,
            term % 16 < 8
        );
        proposers.insert(proposer);
    }
    assert_eq!(proposers, cluster.get_all_nodes());
}

#[test]
fn accept_only_conflicts_as_evidence() {
    let Generated {
        cluster, node_keys, ..
    } = &create_cluster(4);
    let sign_messages = |node: NodeIndex, key_index: usize, sequence, root| {
        let header = create_header(cluster, sequence, Hash([root; 32]));
        let keys = &node_keys[key_index];
        (
            Vote::sign(header, node, keys),
            SignedProposal::sign(
                header,
                create_height(0),
                compute_batch_hash([]),
                NodeSet::from_node(1),
                node,
                keys,
            ),
        )
    };
    let first = sign_messages(2, 2, 1, 1);
    for (second, expected) in [
        (sign_messages(2, 2, 1, 2), Some(2)),
        (sign_messages(2, 2, 1, 1), None),
        (sign_messages(2, 2, 2, 2), None),
        (sign_messages(3, 3, 1, 2), None),
        (sign_messages(2, 3, 1, 2), None),
    ] {
        for evidence in [
            Evidence::Votes(first.0.clone(), second.0),
            Evidence::Proposals(first.1.clone(), second.1),
        ] {
            assert_eq!(
                Evidence::from_json(&evidence.to_json())
                    .unwrap()
                    .verify(cluster)
                    .ok(),
                expected
            );
        }
    }
}

#[test]
fn separate_signature_domains() {
    let Generated {
        cluster, node_keys, ..
    } = create_cluster(4);
    let signature = node_keys[0].sign_message(Domain::Relay, b"message");
    assert!(
        cluster
            .get_verifier()
            .verify_message(0, Domain::Relay, b"message", &signature)
    );
    assert!(
        !cluster
            .get_verifier()
            .verify_message(0, Domain::Proposal, b"message", &signature)
    );
    assert!(
        !cluster
            .get_verifier()
            .verify_message(999, Domain::Relay, b"message", &signature)
    );
}
