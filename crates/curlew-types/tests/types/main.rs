mod certificates;
mod cluster;
mod epochs;
mod history;
mod origins;
mod policy;
mod receipts;
mod requests;
mod selection;
mod vectors;

use curlew_table::{Route, Table, Update};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

fn create_rng(seed: u64) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(seed)
}

fn create_cluster(node_count: usize) -> Generated {
    generate_cluster(&Spec::new(node_count), &mut create_rng(node_count as u64)).unwrap()
}

fn create_height(sequence: u64) -> Height {
    Height {
        epoch: 1,
        term: 1,
        sequence,
    }
}

/// No `next_hops` is a withdrawal.
fn create_update(prefix: &str, version: u64, next_hops: &[&str]) -> Update {
    let next_hops: Vec<_> = next_hops.iter().map(|hop| hop.parse().unwrap()).collect();
    Update {
        prefix: prefix.parse().unwrap(),
        version,
        route: Route::new(&next_hops, 100).ok(),
    }
}

/// The timestamp is `sequence` seconds.
fn create_header(cluster: &Cluster, sequence: u64, root: Hash) -> Header {
    Header {
        cluster_hash: cluster.get_hash(),
        height: create_height(sequence),
        timestamp_us: sequence * 1_000_000,
        root,
    }
}

fn aggregate_votes(
    generated: &Generated,
    header: Header,
    nodes: impl Iterator<Item = NodeIndex>,
) -> WireCertificate {
    let parts: Vec<_> = nodes
        .map(|node| Vote::sign(header, node, &generated.node_keys[usize::from(node)]).to_partial())
        .collect();
    PartialCertificate::aggregate(&parts.iter().collect::<Vec<_>>(), &generated.cluster).unwrap()
}

fn certify_table(generated: &Generated, sequence: u64, table: Table) -> View {
    let cluster = &generated.cluster;
    let header = create_header(cluster, sequence, table.get_root());
    let wire = aggregate_votes(generated, header, 0..cluster.get_quorum() as NodeIndex);
    View::new(verify_certificate(wire, cluster).unwrap(), table).unwrap()
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains(expected),
        "error is {message:?}, expected to contain {expected:?}"
    );
}
