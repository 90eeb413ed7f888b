//! Signed requests for unit tests.

use std::sync::LazyLock;

use curlew_table::{BootRecord, Update};
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{Height, NodeIndex, Request, sign_boot_request, sign_request, verify_request};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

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

pub fn sign_boot_record(node: NodeIndex, sequence: u64) -> Request {
    let record = BootRecord {
        height: Height {
            sequence,
            ..Height::default()
        },
        nonce: [0; 16],
    };
    sign_boot_request(
        &KEYS.cluster,
        node,
        &KEYS.node_keys[usize::from(node)],
        record,
    )
}
