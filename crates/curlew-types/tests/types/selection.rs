//! The rules of selection, their proofs, and the lease clock.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use curlew_table::{
    Drain, DrainState, DrainTarget, Entry, Lease, LookupIndex, NextHop, Prefix, Record, Tick,
};
use rand::prelude::*;

use super::origins::{build_origin, create_cluster_with_origins};
use super::*;

const CANARY_ID: u16 = 5;

/// Origins 1 and 2 have the distances 10 and 20. 3 and 4 have 30, in regions 0 and 1. Then comes a canary.
fn create_sites() -> Cluster {
    let mut origins = [10, 20, 30, 30, 0]
        .into_iter()
        .zip(1..)
        .map(|(distance, id)| build_origin(id, distance))
        .collect::<Vec<_>>();
    (origins[2].region, origins[3].region) = (Some("region-0".into()), Some("region-1".into()));
    (origins[4].lease_s, origins[4].relay_selector) = (0, build_canary().labels);
    create_cluster_with_origins(origins).cluster
}

fn build_canary() -> ReaderProfile {
    ReaderProfile {
        region: Some("region-1".into()),
        labels: [("canary".into(), "true".into())].into(),
    }
}

fn build_address(host: u8) -> IpAddr {
    [192, 0, 2, host].into()
}

/// `next_hops` lists the last bytes of addresses, each with an optional `@WEIGHT`. None is a discard.
fn build_candidate(prefix: &str, origin_id: u16, next_hops: &str, metric: u32) -> Record {
    let parse = |text| format!("192.0.2.{text}").parse::<NextHop>().unwrap();
    let next_hops = Vec::from_iter(next_hops.split_whitespace().map(parse));
    let route = Route::from_next_hops(&next_hops, metric).unwrap_or(Route::new_discard(metric));
    let entry = Entry {
        epoch: 1,
        version: 1,
        operator_id: 0,
        route: Some(route),
    };
    Record::from_entry(prefix.parse().unwrap(), origin_id, entry)
}

fn build_lease(origin_id: u16, clock_ms: u64) -> Record {
    let lease = Lease {
        epoch: 1,
        clock_ms,
        operator_id: 0,
    };
    Record::Lease(origin_id, lease)
}

fn build_drain(target: DrainTarget, state: DrainState) -> Record {
    let drain = Drain {
        epoch: 1,
        version: 1,
        operator_id: 0,
        state,
    };
    Record::Drain(target, drain)
}

fn drain_origin(origin_id: u16) -> Record {
    build_drain(DrainTarget::Origin(origin_id), DrainState::Drained)
}

fn drain_next_hop(host: u8, replacement: Option<u8>) -> Record {
    let replace = |host| DrainState::Replaced(build_address(host).into());
    let state = replacement.map_or(DrainState::Drained, replace);
    build_drain(DrainTarget::NextHop(build_address(host).into()), state)
}

fn build_ticks(epoch: u64, values: &[u64]) -> Vec<Record> {
    let build_tick = |(node, &clock_ms)| Record::Tick(node, Tick { epoch, clock_ms });
    (0..).zip(values).map(build_tick).collect()
}

fn format_next_hops(route: &Route) -> String {
    let next_hops = route.iter_next_hops().map(|next_hop| next_hop.to_string());
    Vec::from_iter(next_hops).join(" ").replace("192.0.2.", "")
}

#[test]
fn follow_rules_1_to_4() {
    let cluster = create_sites();
    let (plain, canary) = (&ReaderProfile::default(), &build_canary());
    let sites: &[_] = &[(1, "1", 9), (2, "2", 0)];
    let equal: &[_] = &[(3, "3", 0), (4, "4", 0)];
    let with_canary: &[_] = &[(0, "9", 0), (CANARY_ID, "5", 7)];
    type Routes<'a> = &'a [(u16, &'a str, u32)];
    #[rustfmt::skip]
    let cases: Vec<(Routes, &[u16], Vec<Record>, _, _, _)> = vec![
        (sites, &[], vec![], plain, "1 2", "lower distance"),
        (sites, &[1], vec![], plain, "2 1", "preferred candidates are stale or drained"),
        (sites, &[2], vec![], plain, "1 2", "other candidates are stale or drained"),
        (sites, &[1, 2], vec![], plain, "1 2", "lower distance"),
        (sites, &[], vec![drain_origin(1)], plain, "2 1", "preferred candidates are stale or drained"),
        // A drained site that still renews is better than one that may be dead.
        (sites, &[1], vec![drain_origin(2)], plain, "2 1", "preferred candidates are stale or drained"),
        (equal, &[], vec![], plain, "3 4", "lower origin id"),
        (equal, &[], vec![], canary, "4 3", "same region"),
        (&[(3, "3", 0), (4, "4", 1)], &[], vec![], canary, "3 4", "lower metric"),
        (with_canary, &[], vec![], plain, "9", "only candidate"),
        (with_canary, &[], vec![], canary, "5 9", "matching relay_selector"),
        (&[(1, "1", 0), (2, "", 0)], &[1], vec![], plain, "1", "only candidate"),
        (&[(1, "", 0), (2, "2", 0)], &[], vec![], plain, "", "lower distance"),
        (&[(1, "", 0), (2, "2", 0)], &[1], vec![], plain, "2", "preferred candidates are stale or drained"),
        (&[(1, "1@3 2@1", 0), (2, "3@5 2@5", 0)], &[], vec![], plain, "1@3 2@1 3", "lower distance"),
        (&[(1, "1 2 3 4 5 6 7", 0), (2, "8 9", 0)], &[], vec![], plain, "1 2 3 4 5 6 7 8", "lower distance"),
        (&[(0, "1 2", 0)], &[], vec![drain_next_hop(1, None)], plain, "2", "only candidate"),
        (&[(0, "1", 0)], &[], vec![drain_next_hop(1, None)], plain, "1", "only candidate"),
        (&[(0, "1@3 2@1", 0)], &[], vec![drain_next_hop(1, Some(2))], plain, "2@4", "only candidate"),
        (sites, &[2], vec![drain_next_hop(1, None)], plain, "2", "preferred candidates are stale or drained"),
        (sites, &[], vec![drain_next_hop(2, Some(7))], plain, "1 7", "lower distance"),
        (&[(0, "1", 0)], &[], vec![drain_next_hop(1, Some(2)), drain_next_hop(2, Some(3))], plain, "2", "only candidate"),
        (&[(0, "1 4", 0)], &[], vec![drain_next_hop(1, Some(2)), drain_next_hop(2, Some(3))], plain, "4", "only candidate"),
        (&[(2, "2", 0), (8, "8", 0)], &[2], vec![], plain, "2", "only candidate"),
    ];
    for (index, (routes, stale_ids, mut records, reader, expected, reason)) in
        cases.into_iter().enumerate()
    {
        records.extend(
            (1..=4)
                .filter(|id| !stale_ids.contains(id))
                .map(|id| build_lease(id, 0)),
        );
        let build = |&(id, next_hops, metric)| build_candidate("10.0.0.0/8", id, next_hops, metric);
        records.extend(routes.iter().map(build));
        let (table, prefix) = (Table::from_iter(records), "10.0.0.0/8".parse().unwrap());
        let selected = SelectedTable::new(table.clone(), &cluster, reader);
        let route = selected.get_entry(&prefix).unwrap().route.unwrap();
        let explanation = selected
            .get_selector()
            .explain_selection(&table.list_candidates(&prefix));
        assert_eq!(
            (&*format_next_hops(&route), explanation.reason),
            (expected, Some(reason)),
            "case {index}"
        );
        assert_eq!(explanation.candidates.len(), routes.len());
    }
}

#[test]
fn leave_longest_match_only_for_live_forwarding_route() {
    let cluster = create_sites();
    let stale = [
        build_candidate("10.1.1.0/24", 1, "1", 0),
        build_candidate("10.1.0.0/16", 1, "2", 0),
    ];
    for (covering, expected_length) in [
        (vec![], 24),
        (vec![build_candidate("10.0.0.0/8", 0, "3", 0)], 8),
        (vec![build_candidate("10.0.0.0/8", 2, "3", 0)], 24),
        (
            vec![
                build_candidate("10.0.0.0/8", 0, "", 0),
                build_candidate("0.0.0.0/0", 0, "3", 0),
            ],
            24,
        ),
    ] {
        let table = Table::from_iter(stale.iter().cloned().chain(covering));
        let selected = SelectedTable::new(table, &cluster, &ReaderProfile::default());
        let (prefix, _) = selected.find_longest_match([10, 1, 1, 1].into()).unwrap();
        assert_eq!(prefix.get_length(), expected_length);
    }
}

fn generate_address(rng: &mut impl Rng) -> IpAddr {
    Ipv4Addr::from_bits(rng.random::<u32>() & 0x83_81_81_01).into()
}

fn generate_record(rng: &mut impl Rng, version: u64) -> Record {
    let (origin_id, host) = (rng.random_range(0..7), rng.random_range(1..6));
    let state = *[DrainState::Undrained, DrainState::Drained]
        .choose(rng)
        .unwrap();
    let mut record = match rng.random_range(0..40) {
        0 => build_lease(origin_id, version * 100),
        1 => Record::Tick(
            rng.random_range(0..4),
            Tick {
                epoch: 1,
                clock_ms: version * 100,
            },
        ),
        2 => build_drain(DrainTarget::Origin(origin_id), state),
        3 => build_drain(DrainTarget::NextHop(build_address(host).into()), state),
        4 if rng.random_bool(0.3) => drain_next_hop(host, Some(host + 1)),
        _ => {
            let length = *[0, 1, 7, 8, 9, 16, 17, 24, 25, 32].choose(rng).unwrap();
            let prefix = Prefix::new_truncated(generate_address(rng), length).unwrap();
            let next_hops = ["", &format!("{host}"), &format!("{host}@2 6@1 1")]
                .choose(rng)
                .unwrap()
                .to_string();
            build_candidate(
                &prefix.to_string(),
                origin_id,
                &next_hops,
                rng.random_range(0..2),
            )
        }
    };
    match &mut record {
        Record::Route(_, entry) | Record::Candidate(_, _, entry) => {
            entry.version = version;
            entry.route.take_if(|_| rng.random_bool(0.5));
        }
        Record::Drain(_, drain) => drain.version = version,
        _ => {}
    }
    record
}

/// Keeps copies of a random table's routes up to date as a kernel, a BGP export and a data plane do.
#[test]
fn agree_in_scans_changes_indexes_and_proofs() {
    let (cluster, mut hidden_count) = (create_sites(), 0);
    for seed in 0..8 {
        let rng = &mut create_rng(seed);
        let (mut previous, mut table) = (SelectedTable::default(), Table::default());
        let (mut routes, mut sets, mut index) =
            (BTreeMap::new(), BTreeMap::new(), LookupIndex::default());
        for step in 0..100 {
            table.extend(
                (0..rng.random_range(1..12)).map(|offset| generate_record(rng, step * 12 + offset)),
            );
            let reader = if step % 40 < 20 {
                ReaderProfile::default()
            } else {
                build_canary()
            };
            let selected = SelectedTable::new(table.clone(), &cluster, &reader);
            for prefix in selected.list_changed_prefixes(&previous) {
                routes.insert(
                    prefix,
                    selected.get_entry(&prefix).and_then(|entry| entry.route),
                );
            }
            for prefix in selected.list_changed_candidates(&previous) {
                sets.insert(prefix, selected.get_candidates(&prefix));
            }
            selected.update_index(&mut index, &previous);

            let expected = Vec::from_iter(selected.iter_routes());
            let copied =
                (routes.iter()).filter_map(|(prefix, route)| Some((*prefix, route.clone()?)));
            assert_eq!(Vec::from_iter(copied), expected, "seed {seed}, step {step}");
            let selector = selected.get_selector();
            let shared = (sets.iter())
                .filter_map(|(prefix, set)| Some((*prefix, selector.select_route(set.as_ref()?))));
            assert!(
                shared.eq(expected
                    .iter()
                    .map(|(prefix, route)| (*prefix, route.with_metric(0))))
            );
            let first = Prefix::new_truncated(generate_address(rng), 17).unwrap();
            let tail = expected
                .iter()
                .map(|(prefix, _)| *prefix)
                .filter(|prefix| *prefix >= first);
            assert!(
                selected
                    .iter_candidates(first)
                    .map(|(prefix, _)| prefix)
                    .eq(tail)
            );

            for address in (0..10).map(|_| generate_address(rng)) {
                let found = expected
                    .iter()
                    .rfind(|(prefix, _)| prefix.contains_address(address));
                let get_route = |(prefix, entry): (Prefix, Entry)| (prefix, entry.route.unwrap());
                assert_eq!(
                    selected.find_longest_match(address).map(get_route).as_ref(),
                    found
                );
                let indexed = index.find_longest_match(address);
                assert_eq!(
                    indexed
                        .map(|(prefix, entry)| get_route((prefix, entry.clone())))
                        .as_ref(),
                    found
                );
                let proof = table
                    .prove_longest_match(address)
                    .verify(&table.get_root())
                    .unwrap();
                let inputs = proof.read_lookup(address).unwrap();
                let proven_selector = Selector::new(&cluster, &reader, &inputs.controls);
                let has_route = |(_, candidates): &&(_, Vec<_>)| {
                    proven_selector.build_candidate_set(candidates).is_some()
                };
                let longest = inputs
                    .candidates
                    .iter()
                    .find(has_route)
                    .map(|(prefix, _)| prefix);
                hidden_count += usize::from(longest != found.map(|(prefix, _)| prefix));
                let proven = proven_selector.find_longest_match(inputs.candidates);
                assert_eq!(proven, selected.find_selected_match(address));
            }
            previous = selected;
        }
    }
    assert!(
        hidden_count > 100,
        "rule 5 has applied {hidden_count} times"
    );
}

#[test]
fn refuse_proof_without_candidate_lease_tick_or_drain() {
    let prefix = "10.0.0.0/8";
    let mut records = build_ticks(1, &[0; 100]);
    for id in 1..100 {
        records.extend([
            build_lease(id, 0),
            drain_origin(id),
            drain_next_hop(id as u8, None),
        ]);
        records.extend(
            [id, 0].map(|origin_id| build_candidate(&format!("{id}.0.0.0/8"), origin_id, "1", 0)),
        );
    }
    let table = Table::from_iter(records);
    let read_selection = |is_omitted: &dyn Fn(&Record) -> bool| {
        let keys = table
            .iter()
            .filter(|record| !is_omitted(record))
            .map(|record| record.get_key());
        let proof = table.prove_records(keys).verify(&table.get_root()).unwrap();
        proof
            .read_selection([prefix.parse().unwrap()])
            .map_err(Error::from)
    };
    read_selection(&|_| false).unwrap();
    type Filter = fn(&Record) -> bool;
    let omissions: [(Filter, _); 5] = [
        (
            |record| matches!(record, Record::Candidate(..)),
            "candidates",
        ),
        (
            |record| matches!(record, Record::Lease(..)),
            "lease of origin_id 10",
        ),
        (|record| matches!(record, Record::Tick(32..48, _)), "ticks"),
        (
            |record| matches!(record, Record::Drain(DrainTarget::Origin(_), _)),
            "drain of origin_id 10",
        ),
        (
            |record| matches!(record, Record::Drain(DrainTarget::NextHop(_), _)),
            "next hop 192.0.2.1",
        ),
    ];
    for (is_omitted, expected) in omissions {
        assert_error(read_selection(&is_omitted), expected);
    }
}

#[test]
fn take_lease_clock_from_honest_node_of_epoch() {
    let mut generated = create_cluster_with_origins(vec![build_origin(1, 0)]);
    generated
        .edit_cluster(|file| file.starting_lease_clock_ms = 50)
        .unwrap();
    for (epoch, values, expected) in [
        (1, &[][..], 50),
        (1, &[u64::MAX], 50),
        (1, &[70, u64::MAX, 90, 0], 90),
        (1, &[10, 20], 50),
        (0, &[900, 900, 900], 50),
    ] {
        let clock_ms = generated
            .cluster
            .compute_lease_clock_ms(&build_ticks(epoch, values));
        assert_eq!(clock_ms, expected, "{values:?}");
    }
}

#[test]
fn keep_lease_live_from_cited_clock_for_its_duration() {
    let cluster = create_sites();
    for (clock_ms, expected) in [
        (4999, None),
        (5000, Some(10_000)),
        (15_000, Some(0)),
        (15_001, None),
    ] {
        let records = [build_ticks(1, &[clock_ms; 2]), vec![build_lease(1, 5000)]].concat();
        let states = OriginStates::new(&cluster, &records).origins;
        assert_eq!(states[0].remaining_lease_ms, expected);
        let is_stale = Vec::from_iter(states.iter().map(|state| state.availability.is_stale));
        assert_eq!(is_stale, [expected.is_none(), true, true, true, false]);
    }
}

#[test]
fn tick_at_real_rate_and_pause_after_gap() {
    let (mut ticker, mut decided_ms, mut values) = (LeaseTicker::default(), 7000, BTreeMap::new());
    for time_ms in (0..40_000).step_by(100) {
        let (now, has_quorum) = (
            Duration::from_millis(time_ms),
            !(10_000..30_000).contains(&time_ms),
        );
        if has_quorum {
            ticker.handle_view(now);
            decided_ms = values.values().copied().max().unwrap_or(decided_ms);
        }
        values.extend(
            ticker
                .poll_tick(now, || decided_ms)
                .map(|value| (time_ms, value)),
        );
    }
    let get_values =
        |range: std::ops::Range<u64>| Vec::from_iter(values.range(range).map(|(_, value)| *value));
    assert_eq!(get_values(0..6100), [7000, 7500]);
    assert_eq!(get_values(9500..35_500), [11_000, 11_500, 12_000]);
    assert_eq!(get_values(35_500..36_100), [12_500, 13_000]);
}
