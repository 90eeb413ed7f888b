//! Prints the cost of each operation at 120 nodes and 1,000 operators, on one thread.

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::Instant;

use blst::{BLST_ERROR, min_sig};
use curlew_table::{Prefix, Route, Update};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::*;

fn measure_cost<T>(name: &str, run_count: usize, operation: impl Fn() -> T) {
    let run_once = |_| {
        let started_at = Instant::now();
        black_box(operation());
        started_at.elapsed()
    };
    let mut durations: Vec<_> = (0..run_count).map(run_once).collect();
    durations.sort();
    println!(
        "{name:44} min {:>9.2?}  median {:>9.2?}",
        durations[0],
        durations[run_count / 2]
    );
}

fn measure_certificates(cluster: &Cluster, node_keys: &[NodeKeys]) -> Result<()> {
    let header = Header {
        cluster_hash: cluster.get_hash(),
        height: Height::default(),
        timestamp_us: 0,
        root: Hash([0; 32]),
    };
    let votes: Vec<_> = (0..80)
        .zip(node_keys)
        .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
        .collect();
    let votes: Vec<_> = votes.iter().collect();
    let wire = PartialCertificate::aggregate(&votes, cluster)?;
    measure_cost("sign a vote", 500, || Vote::sign(header, 0, &node_keys[0]));
    measure_cost("decode and aggregate 80 votes", 500, || {
        PartialCertificate::aggregate(&votes, cluster).unwrap()
    });
    measure_cost("verify a certificate", 1000, || {
        verify_certificate(wire.clone(), cluster).unwrap()
    });
    let keys: Vec<_> = (0..80)
        .map(|node| min_sig::PublicKey::deserialize(&cluster.get_node(node).vote_key.0).unwrap())
        .collect();
    let signature = min_sig::Signature::deserialize(&wire.signature.0).unwrap();
    measure_cost("  baseline: blst fast_aggregate_verify", 1000, || {
        let result = signature.fast_aggregate_verify(
            true,
            &encode_borsh(&header),
            Domain::Vote.get_tag(),
            &keys.iter().collect::<Vec<_>>(),
        );
        assert_eq!(result, BLST_ERROR::BLST_SUCCESS);
    });

    let votes: Vec<_> = (0..80)
        .zip(node_keys)
        .map(|(node, keys)| TermVote::sign(cluster, 1, node, keys))
        .collect();
    measure_cost("combine and verify 80 term votes", 200, || {
        combine_term_votes(&votes, cluster).unwrap()
    });
    measure_cost("  verify one share", 50, || {
        votes[0].verify(cluster).unwrap()
    });
    Ok(())
}

fn measure_requests(cluster: &Cluster, operator_keys: &[OperatorKey]) -> Result<()> {
    let updates = (1..=100).map(|index| {
        let address = Ipv4Addr::from_bits(index << 8).into();
        Ok(Update {
            prefix: Prefix::new(address, 24)?,
            version: index.into(),
            route: Some(Route::new(&[[192, 0, 2, 1].into()], 1)?),
        })
    });
    let updates = updates.collect::<Result<Vec<_>>>()?;
    let request = sign_request(cluster, &operator_keys[0], &updates)?;
    println!(
        "a request of 100 updates has {} bytes",
        request.get_bytes().len()
    );
    measure_cost("  decode", 500, || {
        WireRequest::decode(request.get_bytes()).unwrap()
    });
    measure_cost("  iterate records", 500, || {
        request.iter_records().map(black_box).count()
    });
    measure_cost("  verify", 500, || {
        verify_request(request.clone(), cluster).unwrap()
    });
    let batch = operator_keys[..400]
        .iter()
        .map(|key| sign_request(cluster, key, &updates[..1]))
        .collect::<Result<Vec<_>>>()?;
    measure_cost("verify 400 requests of 400 operators", 50, || {
        verify_requests(batch.clone(), cluster).unwrap()
    });
    Ok(())
}

fn main() -> Result<()> {
    let spec = Spec {
        operator_count: 1000,
        ..Spec::new(120)
    };
    let Generated {
        cluster,
        node_keys,
        operator_keys,
        ..
    } = generate_cluster(&spec, &mut rand::rng())?;
    let text = cluster.to_toml();
    println!("the cluster file has {} bytes", text.len());
    measure_cost("  load", 100, || Cluster::from_toml(&text).unwrap());
    measure_cost("  verify keys", 5, || cluster.verify_keys().unwrap());
    measure_certificates(&cluster, &node_keys)?;
    measure_requests(&cluster, &operator_keys)
}
