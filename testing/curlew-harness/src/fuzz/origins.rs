//! The requests, receipts and cluster files of format version 3.

use std::net::IpAddr;
use std::sync::LazyLock;

use anyhow::Result;
use curlew_table::{DrainState, DrainTarget, Table};
use curlew_types::genesis::Generated;
use curlew_types::{
    Cluster, ClusterFile, ControlUpdate, OriginInfo, ReaderProfile, Receipt, SelectedTable,
    WireRequest, encode_borsh, sign_control_request, sign_origin_request, sign_tick_request,
    verify_request,
};

use super::signed;

static GENERATED: LazyLock<Generated> = LazyLock::new(|| {
    let mut generated = signed::GENERATED.clone();
    let origin = OriginInfo {
        id: 1,
        name: "site".into(),
        distance: 10,
        lease_s: 10,
        operators: vec![0],
        region: Some("region-0".into()),
        relay_selector: [("canary".into(), "true".into())].into(),
    };
    let edit_file = |file: &mut ClusterFile| {
        (file.format_version, file.max_origin_id, file.origins) = (3, 1, vec![origin]);
        file.operators[0].may_drain_next_hops = true;
    };
    generated.edit_cluster(edit_file).unwrap();
    generated
});
/// All requests that were ever signed under this file.
static REQUESTS: LazyLock<Vec<WireRequest>> = LazyLock::new(|| sign_requests().unwrap());

fn sign_requests() -> Result<Vec<WireRequest>> {
    let (cluster, key) = (&GENERATED.cluster, &GENERATED.operator_keys[0]);
    let updates = Vec::from_iter(signed::REQUESTS[0].iter_updates());
    let [next_hop, replacement] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]).into());
    let build_drain = |target, state| ControlUpdate::Drain {
        target,
        version: 1,
        state,
    };
    let mut requests = signed::REQUESTS.to_vec();
    requests.push(sign_origin_request(cluster, key, 1, &updates)?);
    requests.push(sign_tick_request(cluster, 0, &GENERATED.node_keys[0], 500).to_wire());
    for update in [
        ControlUpdate::Renewal {
            origin_id: 1,
            clock_ms: 0,
        },
        build_drain(DrainTarget::Origin(1), DrainState::Drained),
        build_drain(
            DrainTarget::NextHop(next_hop),
            DrainState::Replaced(replacement),
        ),
    ] {
        requests.push(sign_control_request(cluster, key, update)?);
    }
    Ok(requests)
}

fn build_table() -> Table {
    REQUESTS
        .iter()
        .flat_map(WireRequest::iter_records)
        .collect()
}

pub fn build_seeds() -> Result<Vec<Vec<u8>>> {
    let mut seeds = vec![GENERATED.cluster.to_toml().into_bytes()];
    for request in &REQUESTS[2..] {
        seeds.push(request.get_bytes().to_vec());
        let receipt = Receipt::build(request, &signed::build_view()?);
        seeds.extend(receipt.to_json().ok().map(String::into_bytes));
    }
    Ok(seeds)
}

/// `input` is a request, a receipt file or a cluster file.
pub fn check_input(input: &[u8]) -> Result<()> {
    match input.first() {
        Some(1) => check_request(WireRequest::decode(input)?),
        Some(b'{') => {
            let receipt = Receipt::from_json(str::from_utf8(input)?)?;
            let decoded = Receipt::from_json(&receipt.to_json()?).unwrap();
            assert_eq!(encode_borsh(&decoded), encode_borsh(&receipt));
            check_request(receipt.request)
        }
        _ => check_cluster_file(ClusterFile::from_toml(str::from_utf8(input)?)?),
    }
}

fn check_request(request: WireRequest) -> Result<()> {
    let table = build_table().join_records(request.iter_records());
    assert!(request.is_dominated_by(&table));
    super::table::check_delta(&table.diff(&Table::default()).encode()).unwrap();
    check_selection(table, &GENERATED.cluster);
    let is_authentic = REQUESTS.contains(&request);
    assert_eq!(
        verify_request(request, &GENERATED.cluster).is_ok(),
        is_authentic
    );
    Ok(())
}

fn check_cluster_file(mut file: ClusterFile) -> Result<()> {
    if Cluster::new(file.clone()).is_ok() {
        let hashes = [&GENERATED, &signed::GENERATED].map(|signed| signed.cluster.get_hash());
        assert!(
            hashes.contains(&file.compute_hash()),
            "an unsigned change is accepted"
        );
    }
    file.add_signature(&GENERATED.administrator_keys[0]);
    let cluster = Cluster::new(file)?;
    let decoded: ClusterFile = borsh::from_slice(&encode_borsh(cluster.get_file())).unwrap();
    assert_eq!(&decoded, cluster.get_file(), "the hash omits a field");
    check_selection(build_table(), &cluster);
    Ok(())
}

/// Checks that a scan selects the same routes as single reads.
fn check_selection(table: Table, cluster: &Cluster) {
    let reader = ReaderProfile {
        region: None,
        labels: GENERATED.cluster.get_file().origins[0]
            .relay_selector
            .clone(),
    };
    let selected = SelectedTable::new(table, cluster, &reader);
    for (prefix, route) in selected.iter_routes() {
        assert_eq!(selected.get_entry(&prefix).unwrap().route, Some(route));
    }
}
