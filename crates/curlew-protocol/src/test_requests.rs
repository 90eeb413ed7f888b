//! Signed requests and contexts for unit tests.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_table::Update;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{NodeIndex, Request, sign_request, verify_request};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::context::Context;
use crate::{Now, ReplicaConfig};

static KEYS: LazyLock<Generated> =
    LazyLock::new(|| generate_cluster(&Spec::new(4), &mut ChaCha12Rng::seed_from_u64(0)).unwrap());

/// All withdrawals have the same prefix and operator.
pub fn sign_withdrawal(version: u64) -> Request {
    let update = Update {
        prefix: "192.0.2.0/24".parse().unwrap(),
        version,
        route: None,
    };
    let request = sign_request(&KEYS.cluster, &KEYS.operator_keys[0], &[update]).unwrap();
    verify_request(request, &KEYS.cluster).unwrap()
}

/// Returns the context of `node` at time zero, in a cluster of four nodes in four regions.
pub fn build_context(node: NodeIndex) -> Context {
    let config = ReplicaConfig {
        cluster: Arc::new(KEYS.cluster.clone()),
        node,
        signer: Arc::new(KEYS.node_keys[usize::from(node)].clone()),
        seed: [0; 32],
    };
    let now = Now {
        monotonic: Duration::ZERO,
        unix_us: 0,
    };
    Context::new(config, now)
}
