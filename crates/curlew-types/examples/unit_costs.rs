//! Prints the CPU time of each operation at 120 nodes and 1,000 operators.
//!
//! Run it under `taskset -c 0`, so that large batches of signatures stay on one thread.

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::Duration;

use blst::{BLST_ERROR, min_sig};
use curlew_table::{Entry, Prefix, Record, Route, Table, Update};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::*;
use ed25519_zebra::batch;
use nix::time::ClockId;

fn get_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

fn measure_cost<T>(name: &str, run_count: usize, operation: impl Fn() -> T) {
    measure_unit_cost(name, run_count, 1, operation);
}

fn measure_unit_cost<T>(
    name: &str,
    run_count: usize,
    unit_count: u32,
    mut operation: impl FnMut() -> T,
) {
    let run_once = |_| {
        let started_at = get_cpu_time();
        black_box(operation());
        (get_cpu_time() - started_at) / unit_count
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
    let sign_updates = |key| sign_request(cluster, key, &updates).unwrap();
    let requests = Vec::from_iter(operator_keys.iter().map(sign_updates));
    measure_groups("  verify", &requests, 1, |group| {
        verify_request(group[0].clone(), cluster).unwrap()
    });
    Ok(())
}

/// Prints the cost per request of `operation` on consecutive groups of `requests`.
fn measure_groups<T>(
    name: &str,
    requests: &[WireRequest],
    group_size: usize,
    mut operation: impl FnMut(&[WireRequest]) -> T,
) {
    let mut groups = requests.chunks_exact(group_size);
    let name = format!("{name}, in groups of {group_size}");
    let run_count = groups.len().min(300);
    measure_unit_cost(&name, run_count, group_size as u32, || {
        operation(groups.next().unwrap())
    });
}

fn verify_with_zebra(requests: &[WireRequest], cluster: &Cluster) {
    let mut items = requests.iter().map(|request| {
        let Author::Operator(operator_id) = request.get_author() else {
            unreachable!("every request is an operator's");
        };
        let key = cluster.get_operator(operator_id).unwrap().public_key;
        let (body, signature) = request.get_bytes().split_last_chunk::<64>().unwrap();
        let tag = Domain::OperatorRequest.get_tag();
        let message = [
            tag,
            &cluster.get_file().cluster_id.0,
            &Hash::compute(body).0,
        ]
        .concat();
        batch::Item::from((key.0.into(), signature.into(), &message))
    });
    if requests.len() == 1 {
        return items.next().unwrap().verify_single().unwrap();
    }
    let mut verifier = batch::Verifier::new();
    items.for_each(|item| verifier.queue(item));
    verifier.verify(rand::rng()).unwrap();
}

/// Operators are uniform, as in the Peak load. So are prefixes, over a table of 2 million, so caches miss.
fn measure_small_requests(cluster: &Cluster, operator_keys: &[OperatorKey]) -> Result<()> {
    const ENTRY_COUNT: u32 = 2_000_000;
    let route = Some(Route::new(&[Ipv4Addr::new(192, 0, 2, 1).into()], 1)?);
    let get_prefix =
        |index: u32| Prefix::new(Ipv4Addr::from_bits((7 * index) << 8).into(), 24).unwrap();
    let entry = Entry {
        epoch: 1,
        version: 1 << 50,
        operator_id: 1,
        route: route.clone(),
    };
    let mut table: Table = (0..ENTRY_COUNT)
        .map(|index| Record::Route(get_prefix(index), entry.clone()))
        .collect();
    let sign_update = |version| {
        let key = &operator_keys[rand::random_range(0..operator_keys.len())];
        let prefix = get_prefix(rand::random_range(0..ENTRY_COUNT));
        let update = Update {
            prefix,
            version,
            route: route.clone(),
        };
        sign_request(cluster, key, &[update]).unwrap()
    };
    let requests = Vec::from_iter((1..=40_000).map(|index| sign_update(entry.version + index)));
    println!(
        "per request of one update ({} bytes):",
        requests[0].get_bytes().len()
    );
    measure_cost("  sign", 2000, || sign_update(1));
    measure_groups("  decode and hash", &requests, 50, |group| {
        Vec::from_iter(
            group
                .iter()
                .map(|request| WireRequest::decode(request.get_bytes())),
        )
    });
    for group_size in [1, 2, 3, 4, 8, 16, 40, 100, 200, 600, 2000] {
        // A new cluster has an empty signature cache.
        let cluster = &Cluster::new(cluster.get_file().clone())?;
        for name in ["  verify", "    again"] {
            measure_groups(name, &requests, group_size, |group| {
                verify_requests(group.to_vec(), cluster).unwrap()
            });
        }
        measure_groups("    baseline: zebra", &requests, group_size, |group| {
            verify_with_zebra(group, cluster)
        });
    }
    measure_groups("  is_dominated_by", &requests, 50, |group| {
        assert!(!group.iter().any(|request| request.is_dominated_by(&table)));
    });
    for (requests, group_size) in requests.chunks(13_000).zip([50, 200, 1000]) {
        measure_groups("  join", requests, group_size, |group| {
            table = table.join_records(group.iter().flat_map(WireRequest::iter_records));
        });
    }
    measure_groups("  build a proof", &requests, 1, |group| {
        table.prove_prefixes(group[0].iter_prefixes())
    });
    let (prefix, root) = (get_prefix(ENTRY_COUNT / 3), table.get_root());
    let proof = table.prove_prefixes([prefix]);
    measure_cost("  verify a proof", 2000, || {
        proof.verify(&root).unwrap().get_entry(&prefix).unwrap()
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
    measure_requests(&cluster, &operator_keys)?;
    measure_small_requests(&cluster, &operator_keys)
}
