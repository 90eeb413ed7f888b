//! A cluster of four nodes for unit tests.

use std::sync::LazyLock;
use std::time::Duration;

use curlew_table::Update;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{
    Header, NodeSet, PartialCertificate, Request, Vote, WireCertificate, sign_request,
    verify_request,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::{Context, Output, OutputQueue};

static KEYS: LazyLock<Generated> =
    LazyLock::new(|| generate_cluster(&Spec::new(4), &mut ChaCha12Rng::seed_from_u64(0)).unwrap());

pub fn sign_withdrawal(version: u64) -> Request {
    let update = Update {
        prefix: "192.0.2.0/24".parse().unwrap(),
        version,
        route: None,
    };
    let request = sign_request(&KEYS.cluster, &KEYS.operator_keys[0], &[update]).unwrap();
    verify_request(request, &KEYS.cluster).unwrap()
}

pub fn sign_certificate(header: Header, signers: NodeSet) -> WireCertificate {
    let parts: Vec<_> = (signers.iter())
        .map(|node| Vote::sign(header, node, &KEYS.node_keys[usize::from(node)]).to_partial())
        .collect();
    PartialCertificate::aggregate(&Vec::from_iter(&parts), &KEYS.cluster).unwrap()
}

/// Calls `test` with the context of node 0 at time zero.
pub fn run_with_context(test: impl FnOnce(&mut Context<Output>)) {
    test(&mut Context {
        cluster: &KEYS.cluster,
        node: 0,
        signer: &KEYS.node_keys[0],
        rng: &mut ChaCha12Rng::seed_from_u64(0),
        now: Duration::ZERO,
        unix_us: 0,
        term_certificate: None,
        outputs: &mut OutputQueue::default(),
    });
}
