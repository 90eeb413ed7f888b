use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

use curlew_table::{BootRecord, Prefix};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

static GENERATED: LazyLock<Generated> = LazyLock::new(|| {
    let mut generated = create_cluster(4);
    generated
        .edit_cluster(|file| file.format_version = CLUSTER_FORMAT_VERSION)
        .unwrap();
    generated
});

fn sign_updates(updates: &[Update]) -> Result<WireRequest> {
    sign_request(&GENERATED.cluster, &GENERATED.operator_keys[1], updates)
}

#[test]
fn refuse_to_sign_impossible_next_hop() {
    let vectors: std::collections::HashMap<&str, Vec<&str>> =
        serde_json::from_str(include_str!("../../../../docs/vectors/next-hops.json")).unwrap();
    let build_updates = |next_hop| [create_update("10.0.0.0/8", 1, &["10.0.0.1", next_hop])];
    for next_hop in &vectors["possible"] {
        sign_updates(&build_updates(next_hop)).unwrap();
    }
    for next_hop in &vectors["impossible"] {
        let updates = build_updates(next_hop);
        let message = sign_updates(&updates).unwrap_err().to_string();
        assert!(
            message.starts_with(&format!("next hop {next_hop} is")),
            "{message}"
        );
    }
}

fn generate_update() -> impl Strategy<Value = Update> {
    let route = proptest::option::of((
        vec(
            any::<IpAddr>().prop_filter("impossible next hop", |address| {
                curlew_table::check_next_hop(*address).is_ok()
            }),
            1..=8,
        ),
        any::<u32>(),
        proptest::option::of(vec(1..=255u8, 0..=8)),
    ));
    (
        any::<(u128, bool)>(),
        0..=128u8,
        prop_oneof![0..2u64, any::<u64>()],
        route,
    )
        .prop_map(|((bits, is_ipv6), length, version, route)| {
            let length = if is_ipv6 { length } else { length % 33 };
            let bits = bits & !u128::MAX.unbounded_shr(length.into());
            let address = if is_ipv6 {
                Ipv6Addr::from_bits(bits).into()
            } else {
                Ipv4Addr::from_bits((bits >> 96) as u32).into()
            };
            let route = route.map(|(next_hops, metric, weights)| match weights {
                Some(weights) if weights.is_empty() => Route::new_discard(metric),
                _ => Route::new_weighted(&next_hops, &weights.unwrap_or_default(), metric)
                    .unwrap_or_else(|_| Route::new(&next_hops, metric).unwrap()),
            });
            Update {
                prefix: Prefix::new(address, length).unwrap(),
                version,
                route,
            }
        })
}

proptest! {
    #[test]
    fn round_trip_updates(updates in vec(generate_update(), 1..20)) {
        let signed = sign_updates(&updates).unwrap();
        let decoded: WireRequest = borsh::from_slice(&encode_borsh(&signed)).unwrap();
        let request = verify_request(decoded, &GENERATED.cluster).unwrap();
        prop_assert_eq!(request.get_id(), Hash::compute(signed.get_bytes()));
        prop_assert_eq!(request.iter_updates().collect::<Vec<_>>(), updates);
    }

    #[test]
    fn decode_only_canonical_bytes(updates in vec(generate_update(), 1..3)) {
        let valid = sign_updates(&updates).unwrap().get_bytes().to_vec();
        for size in 0..valid.len() {
            prop_assert!(WireRequest::decode(&valid[..size]).is_err());
        }
        // The bytes of update_count and the updates.
        let range = 14..valid.len() - 64;
        for bit in range.start * 8..range.end * 8 {
            let mut bytes = valid.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            if let Ok(request) = WireRequest::decode(&bytes) {
                let updates: Vec<_> = request.iter_updates().collect();
                let sign = |_: &[u8]| request.get_signature();
                let encoded = sign_request_with(&GENERATED.cluster, 1, &updates, sign).unwrap();
                prop_assert_eq!(encoded.get_bytes(), &bytes);
            }
        }
    }
}

#[test]
fn refuse_every_modified_byte() {
    let cluster = &GENERATED.cluster;
    let record = BootRecord {
        height: create_height(3),
        nonce: [9; 16],
    };
    let boot = sign_boot_request(cluster, 2, &GENERATED.node_keys[2], record).to_wire();
    let table = Table::default().join_records(boot.iter_records());
    assert_eq!(
        table.get_boot_record(&cluster.get_node(2).identity_key),
        Some(record)
    );
    assert!(boot.is_dominated_by(&table) && !boot.is_dominated_by(&Table::default()));

    for request in [
        boot,
        sign_updates(&[create_update("192.0.2.0/24", 1, &["10.0.0.1"])]).unwrap(),
    ] {
        verify_request(request.clone(), cluster).unwrap();
        for index in 0..request.get_bytes().len() {
            let mut bytes = request.get_bytes().to_vec();
            bytes[index] ^= 1;
            assert!(
                WireRequest::decode(&bytes)
                    .and_then(|request| verify_request(request, cluster))
                    .is_err(),
                "index {index}"
            );
        }
    }
}

#[test]
fn enforce_size_limits() {
    let next_hops = Vec::from_iter((1..=8).map(|byte| IpAddr::from([byte; 16])));
    let largest: Vec<_> = (1..=10_001)
        .map(|version| Update {
            route: Some(Route::new_weighted(&next_hops, &[1; 8], 0).unwrap()),
            ..create_update("2001:db8::1/128", version, &[])
        })
        .collect();
    WireRequest::decode(sign_updates(&largest[1..]).unwrap().get_bytes()).unwrap();
    assert_error(sign_updates(&largest), "update_count is 10001");
    assert_error(sign_updates(&[]), "update_count is 0");
    assert_error(
        WireRequest::decode(&vec![1; MAX_REQUEST_BYTES + 1]),
        "size is 1680001",
    );
    assert_error(
        WireRequest::decode(&[2; 100]),
        "request has format_version 2",
    );
    assert!(borsh::from_slice::<WireRequest>(&[0xff; 8]).is_err());
}

#[test]
fn refuse_unauthorized_requests() {
    let mut generated = create_cluster(4);
    generated
        .edit_cluster(|file| file.operators[0].scopes = vec!["10.0.0.0/8".parse().unwrap()])
        .unwrap();
    let (cluster, key) = (&generated.cluster, &generated.operator_keys[0]);
    let sign_prefix = |cluster, key: &OperatorKey, prefix| {
        sign_request(
            cluster,
            key,
            &[
                create_update("10.1.0.0/16", 1, &[]),
                create_update(prefix, 1, &[]),
            ],
        )
        .unwrap()
    };
    let valid = sign_prefix(cluster, key, "10.0.0.0/8");
    assert_eq!(
        verify_requests(vec![valid.clone(); 3], cluster)
            .unwrap()
            .len(),
        3
    );
    let other = create_cluster(5);
    let record = BootRecord {
        height: create_height(1),
        nonce: [0; 16],
    };
    for (request, expected) in [
        (
            sign_prefix(cluster, key, "10.0.0.0/7"),
            "prefix 10.0.0.0/7 is outside",
        ),
        (
            sign_prefix(cluster, key, "a00::/16"),
            "prefix a00::/16 is outside",
        ),
        (
            sign_prefix(
                cluster,
                &OperatorKey::generate(77, &mut create_rng(99)),
                "::/0",
            ),
            "operator_id 77",
        ),
        (
            sign_prefix(
                cluster,
                &OperatorKey::generate(2, &mut create_rng(99)),
                "::/0",
            ),
            "key for operator_id 2",
        ),
        (
            sign_prefix(&other.cluster, key, "10.0.0.0/8"),
            "key for operator_id 0",
        ),
        (
            sign_boot_request(cluster, 1, &generated.node_keys[2], record).to_wire(),
            "key for node 1",
        ),
    ] {
        assert!(
            verify_request(request.clone(), cluster)
                .unwrap_err()
                .is_unauthorized()
        );
        assert_error(
            verify_requests(vec![valid.clone(), request, valid.clone()], cluster),
            expected,
        );
    }
}

#[test]
fn check_request_epoch() {
    let mut next = GENERATED.clone();
    next.edit_cluster(|file| {
        (file.epoch, file.previous_hash) = (2, Some(GENERATED.cluster.get_hash()))
    })
    .unwrap();
    let updates = [create_update("0.0.0.0/0", u64::MAX, &[])];
    let old = sign_updates(&updates).unwrap();
    let new = sign_request(&next.cluster, &next.operator_keys[0], &updates).unwrap();
    assert_error(
        verify_request(new, &GENERATED.cluster),
        "request epoch is 2",
    );
    verify_request(old.clone(), &next.cluster).unwrap();
    next.edit_cluster(|file| file.minimum_request_epoch = 2)
        .unwrap();
    assert_error(verify_request(old, &next.cluster), "expired");
}
