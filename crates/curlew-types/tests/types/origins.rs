//! Format version 3: origins in the cluster file, and their requests and receipts.

use std::net::IpAddr;
use std::sync::Arc;

use curlew_table::{DrainState, DrainTarget, Record};

use super::*;

pub fn build_origin(id: u16, distance: u32) -> OriginInfo {
    OriginInfo {
        id,
        name: format!("site-{id}"),
        distance,
        lease_s: DEFAULT_LEASE_S,
        operators: vec![0, 1],
        region: None,
        relay_selector: Labels::new(),
    }
}

/// Operator 0 may drain next hops, and has the next hops of 192.0.2.0/24.
pub fn create_cluster_with_origins(origins: Vec<OriginInfo>) -> Generated {
    let mut generated = create_cluster(4);
    let edit_file = |file: &mut ClusterFile| {
        (file.format_version, file.max_origin_id, file.origins) = (3, 9, origins);
        file.operators[0].may_drain_next_hops = true;
        file.operators[0].next_hop_scopes = Some(vec!["192.0.2.0/24".parse().unwrap()]);
    };
    generated.edit_cluster(edit_file).unwrap();
    generated
}

fn create_two_sites() -> Generated {
    create_cluster_with_origins(vec![build_origin(1, 10), build_origin(2, 20)])
}

fn parse_address(text: &str) -> curlew_table::CanonicalAddress {
    text.parse::<IpAddr>().unwrap().into()
}

fn build_drain(target: DrainTarget, version: u64, state: DrainState) -> ControlUpdate {
    ControlUpdate::Drain {
        target,
        version,
        state,
    }
}

fn build_renewal(origin_id: u16) -> ControlUpdate {
    ControlUpdate::Renewal {
        origin_id,
        clock_ms: 1000,
    }
}

#[test]
fn cover_every_origin_field_by_hash_and_encodings() {
    let mut origin = build_origin(1, 10);
    origin.region = Some("region-1".into());
    origin.relay_selector.insert("canary".into(), "true".into());
    let file = create_cluster_with_origins(vec![origin])
        .cluster
        .get_file()
        .clone();
    assert_eq!(ClusterFile::from_toml(&file.to_toml()).unwrap(), file);
    assert_eq!(
        borsh::from_slice::<ClusterFile>(&encode_borsh(&file)).unwrap(),
        file
    );
    let edits: [fn(&mut ClusterFile); 10] = [
        |file| file.origins[0].id = 2,
        |file| file.origins[0].name.push('x'),
        |file| file.origins[0].distance += 1,
        |file| file.origins[0].lease_s += 1,
        |file| file.origins[0].operators.push(2),
        |file| file.origins[0].region = None,
        |file| file.origins[0].relay_selector.clear(),
        |file| file.max_origin_id += 1,
        |file| file.operators[1].may_drain_next_hops = true,
        |file| file.starting_lease_clock_ms = 1,
    ];
    for edit in edits {
        let mut edited = file.clone();
        edit(&mut edited);
        assert_ne!(edited.compute_hash(), file.compute_hash());
        let is_derived = edited.starting_lease_clock_ms > 0;
        assert_eq!(edited.list_changes(&file).is_empty(), is_derived);
    }
}

#[test]
fn refuse_invalid_origins() {
    type Edit = fn(&mut ClusterFile);
    let edits: [(Edit, &str); 11] = [
        (|file| file.format_version = 2, "none in format_version 2"),
        (|file| file.origins[0].id = 0, "origins[0].id is 0"),
        (|file| file.origins[1].id = 1, "origins[1].id is 1"),
        (|file| file.max_origin_id = 1, "origins[1].id is 2"),
        (|file| file.origins[1].name = "site-1".into(), "different"),
        (
            |file| file.origins[0].name = "default".into(),
            "another name",
        ),
        (|file| file.origins[0].name = "a,b".into(), "ASCII letters"),
        (|file| file.origins[0].lease_s = 2, "lease_s is 2"),
        (|file| file.origins[0].operators.push(77), "operators is 77"),
        (|file| file.origins[0].region = Some("moon".into()), "moon"),
        (
            |file| {
                _ = file.origins[0]
                    .relay_selector
                    .insert("a=b".into(), "c".into())
            },
            "relay_selector",
        ),
    ];
    for (edit, expected) in edits {
        assert_error(create_two_sites().edit_cluster(edit), expected);
    }
}

#[test]
fn never_reuse_origin_id() {
    let generated = create_two_sites();
    let cluster = Arc::new(generated.cluster);
    let build_successor = |origin_id, max_origin_id| {
        let mut file = cluster.get_file().clone();
        (file.epoch, file.previous_hash) = (2, Some(cluster.get_hash()));
        (file.origins, file.max_origin_id) = (vec![build_origin(origin_id, 0)], max_origin_id);
        file.add_signature(&generated.administrator_keys[0]);
        cluster.build_successor(file)
    };
    assert_eq!(
        build_successor(10, 10).unwrap().get_origin_name(1),
        Some("site-1")
    );
    build_successor(2, 9).unwrap();
    assert_error(build_successor(3, 9), "above max_origin_id 9");
    assert_error(build_successor(2, 8), "max_origin_id is 8");
}

#[test]
fn authorize_candidates_by_origin_and_scope() {
    let generated = create_two_sites();
    let verify = |cluster: &Cluster, operator: usize, origin_id, next_hop| {
        let updates = [create_update("10.0.0.0/8", 1, &[next_hop])];
        let key = &generated.operator_keys[operator];
        verify_request(
            sign_origin_request(cluster, key, origin_id, &updates)?,
            cluster,
        )
    };
    let cluster = &generated.cluster;
    let request = verify(cluster, 0, 2, "192.0.2.1").unwrap();
    let records = Vec::from_iter(request.iter_records());
    assert!(matches!(records[..], [Record::Candidate(_, id, _)] if id.get() == 2));
    verify(cluster, 2, 0, "192.0.2.1").unwrap();
    assert_error(verify(cluster, 2, 1, "192.0.2.1"), "origin \"site-1\"");
    assert_error(verify(cluster, 0, 3, "192.0.2.1"), "origin_id 3");
    assert_error(verify(cluster, 0, 1, "198.51.100.1"), "next_hop_scopes");
    assert_error(
        verify(&create_cluster(4).cluster, 0, 1, "192.0.2.1"),
        "origin_id 1",
    );
}

#[test]
fn authorize_renewals_drains_and_ticks() {
    let generated = create_two_sites();
    let cluster = &generated.cluster;
    let verify = |operator: usize, update| {
        let request = sign_control_request(cluster, &generated.operator_keys[operator], update);
        verify_request(request?, cluster)
    };
    let next_hop = DrainTarget::NextHop(parse_address("192.0.2.1"));
    let replace = |target, text| build_drain(target, 1, DrainState::Replaced(parse_address(text)));
    let drain_origin = |id| build_drain(DrainTarget::Origin(id), 1, DrainState::Drained);
    assert_eq!(
        verify(1, build_renewal(1)).unwrap().get_author(),
        Author::Origin(1)
    );
    verify(1, drain_origin(2)).unwrap();
    verify(0, replace(next_hop, "::ffff:192.0.2.2")).unwrap();
    for (operator, update, expected) in [
        (2, build_renewal(1), "site-1"),
        (0, build_renewal(0), "origin_id 0"),
        (2, drain_origin(1), "site-1"),
        (0, drain_origin(0), "origin_id 0"),
        (
            1,
            build_drain(next_hop, 1, DrainState::Undrained),
            "may_drain",
        ),
        (0, replace(next_hop, "198.51.100.1"), "next_hop_scopes"),
        (0, replace(next_hop, "127.0.0.1"), "loopback"),
        (0, replace(next_hop, "192.0.2.1"), "replacement"),
        (
            0,
            replace(DrainTarget::Origin(1), "192.0.2.2"),
            "replacement",
        ),
    ] {
        assert_error(verify(operator, update), expected);
    }

    let sign_tick = |node| sign_tick_request(cluster, node, &generated.node_keys[1], 5).to_wire();
    verify_request(sign_tick(1), cluster).unwrap();
    assert_error(verify_request(sign_tick(2), cluster), "node 2");
    assert_error(
        verify_request(sign_tick(1), &create_cluster(4).cluster),
        "format_version 3",
    );
}

#[test]
fn keep_highest_tick_beside_boot_request() {
    let generated = create_two_sites();
    let (cluster, signer) = (&generated.cluster, &generated.node_keys[1]);
    let record = curlew_table::BootRecord {
        height: create_height(1),
        nonce: [0; 16],
    };
    let boot = sign_boot_request(cluster, 1, signer, record).to_wire();
    let [low, high] =
        [5, 6].map(|clock_ms| sign_tick_request(cluster, 1, signer, clock_ms).to_wire());
    let mut requests = vec![high.clone(), boot.clone(), low];
    remove_redundant_requests(&mut requests, |_| false);
    assert_eq!(requests, [high, boot]);
}

#[test]
fn verify_saved_receipt_of_each_request_kind() {
    let generated = create_two_sites();
    let (cluster, key) = (&generated.cluster, &generated.operator_keys[0]);
    let next_hop = DrainTarget::NextHop(parse_address("192.0.2.1"));
    let controls = [
        build_renewal(1),
        build_drain(DrainTarget::Origin(2), 1, DrainState::Drained),
        build_drain(
            next_hop,
            2,
            DrainState::Replaced(parse_address("192.0.2.2")),
        ),
        build_drain(next_hop, 1, DrainState::Undrained),
    ];
    let updates = [create_update("10.0.0.0/8", 1, &["192.0.2.1"])];
    let mut requests = vec![sign_origin_request(cluster, key, 1, &updates).unwrap()];
    requests.extend(controls.map(|update| sign_control_request(cluster, key, update).unwrap()));
    let table = Table::from_iter(requests.iter().flat_map(WireRequest::iter_records));
    let view = certify_table(&generated, 1, table);
    let outcomes = requests.iter().flat_map(|request| {
        let text = Receipt::build(request, &view).to_json().unwrap();
        let receipt = Receipt::from_json(&text).unwrap();
        assert_eq!(receipt.request, *request);
        receipt.verify(cluster).unwrap().outcomes
    });
    let superseded = outcomes.map(|outcome| outcome == Outcome::Superseded);
    assert_eq!(
        Vec::from_iter(superseded),
        [false, false, false, false, true]
    );

    // The candidate of one origin is no receipt for the same update in another.
    let other = sign_origin_request(cluster, key, 2, &updates).unwrap();
    assert_error(
        Receipt::build(&other, &view).verify(cluster),
        "does not dominate",
    );
}

#[test]
fn match_documented_request_bodies() {
    let generated = create_two_sites();
    let (cluster, key) = (&generated.cluster, &generated.operator_keys[1]);
    let next_hop = DrainTarget::NextHop(parse_address("192.0.2.1"));
    let sign_control = |update| sign_control_request(cluster, key, update).unwrap();
    let withdrawal = [create_update("10.0.0.0/8", 0, &[])];
    for (request, expected) in [
        (
            sign_origin_request(cluster, key, 2, &withdrawal).unwrap(),
            "02 01000000 0200 0100 00080a",
        ),
        (
            sign_control(build_renewal(2)),
            "03 01000000 00 0200 e803000000000000",
        ),
        (
            sign_control(build_drain(DrainTarget::Origin(2), 5, DrainState::Drained)),
            "03 01000000 01 00 0200 0500000000000000 01",
        ),
        (
            sign_control(build_drain(next_hop, 5, DrainState::Undrained)),
            "03 01000000 01 01 00000000000000000000ffffc0000201 0500000000000000 00",
        ),
        (
            sign_tick_request(cluster, 3, &generated.node_keys[3], 1000).to_wire(),
            "04 0300 e803000000000000",
        ),
    ] {
        let bytes = request.get_bytes();
        assert_eq!(
            hex::encode(&bytes[9..bytes.len() - 64]),
            expected.replace(' ', "")
        );
        assert!(include_str!("../../../../docs/formats.md").contains(expected));
    }
}
