//! Measures what one drain costs a relay whose prefixes have two origins: `cargo bench -p curlew-types`.

use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Instant;

use curlew_table::{
    Drain, DrainState, DrainTarget, Entry, LookupIndex, Prefix, Record, Route, Table,
};
use curlew_types::genesis::{Spec, generate_cluster};
use curlew_types::{Cluster, Labels, OriginInfo, ReaderProfile, SelectedTable};

const PREFIX_COUNT: u32 = 500_000;

fn build_cluster() -> Cluster {
    let mut generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
    let origins = [1, 2].map(|id| OriginInfo {
        id,
        name: format!("site-{id}"),
        distance: id.into(),
        lease_s: 0,
        operators: vec![0],
        region: None,
        relay_selector: Labels::new(),
    });
    let result = generated.edit_cluster(|file| {
        (file.format_version, file.max_origin_id, file.origins) = (3, 2, origins.into());
    });
    result.unwrap();
    generated.cluster
}

fn build_table() -> Table {
    let build_records = |index: u32| {
        let prefix = Prefix::new(Ipv4Addr::from_bits(11 << 24 | index << 8).into(), 24).unwrap();
        [1, 2].map(|host| {
            let entry = Entry {
                epoch: 1,
                version: 1,
                operator_id: 0,
                route: Route::new(&[[192, 0, 2, host].into()], 0).ok(),
            };
            Record::from_entry(prefix, host.into(), entry)
        })
    };
    (0..PREFIX_COUNT).flat_map(build_records).collect()
}

fn measure_ms<T>(operation: impl FnOnce() -> T) -> u128 {
    let started_at = Instant::now();
    black_box(operation());
    started_at.elapsed().as_millis()
}

fn main() {
    // `cargo test --all-targets` runs this program without `--bench`.
    if !std::env::args().any(|argument| argument == "--bench") {
        return;
    }
    let (cluster, table) = (build_cluster(), build_table());
    let select_routes = |table| SelectedTable::new(table, &cluster, &ReaderProfile::default());
    let before = select_routes(table.clone());
    let next_hop = DrainTarget::NextHop(IpAddr::from([192, 0, 2, 1]).into());
    for (name, target) in [("origin", DrainTarget::Origin(1)), ("next hop", next_hop)] {
        let drain = Drain {
            epoch: 1,
            version: 1,
            operator_id: 0,
            state: DrainState::Drained,
        };
        let after = select_routes(table.join_records([Record::Drain(target, drain)]));
        let mut index = LookupIndex::default();
        before.update_index(&mut index, &SelectedTable::default());
        println!(
            "{name} drain: prefixes for the kernel {} ms, changed routes {} ms, lookup index {} ms",
            measure_ms(|| after.list_changed_candidates(&before)),
            measure_ms(|| after.list_changed_prefixes(&before)),
            measure_ms(|| after.update_index(&mut index, &before)),
        );
    }
}
