//! Candidates and control records: their reads, their proofs and their documented bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use curlew_table::{
    Candidate, Drain, DrainState, DrainTarget, Error, Hash, Lease, Prefix, Record, RecordKey,
    Route, Table, Tick,
};
use proptest::{collection::vec, prelude::*};

use crate::model::*;

fn group_candidates(records: &[Record]) -> BTreeMap<Prefix, Vec<Candidate>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (prefix, origin_id, entry) in Model::new(records).list_entries() {
        groups.entry(prefix).or_default().push((origin_id, entry));
    }
    groups
}

proptest! {
    #[test]
    fn read_candidates_like_model(
        records in build_records_strategy(),
        scopes in vec(build_strategy(generate_prefix), 20),
    ) {
        let (table, groups) = (build_table(&records), group_candidates(&records));
        let all = Vec::from_iter(table.iter_candidates(Prefix::MIN, Prefix::MAX));
        prop_assert_eq!(all, Vec::from_iter(groups.clone()));
        for prefix in groups.keys().chain(&scopes) {
            prop_assert_eq!(table.list_candidates(prefix), groups.get(prefix).cloned().unwrap_or_default());
        }
        for scope in scopes.into_iter().chain(["0.0.0.0/9".parse()?]) {
            let contained = table.iter_candidates(scope, scope.get_last_subprefix());
            prop_assert!(contained.map(|(prefix, _)| prefix).eq(groups.keys().copied().filter(|prefix| scope.contains(prefix))));
            let mut covering = table.list_covering_prefixes(scope);
            prop_assert!(covering.iter().all(|prefix| prefix.contains(&scope)));
            covering.retain(|prefix| groups.contains_key(prefix));
            prop_assert!(covering.iter().eq(groups.keys().rev().filter(|prefix| prefix.contains(&scope))));
        }
    }

    #[test]
    fn project_each_origin(records in vec(build_records_strategy(), 2), origin_id in 0..3u16) {
        let [(left, left_entries), (right, right_entries)] = [0, 1].map(|index| {
            let mut entries = Model::new(&records[index]).list_entries();
            entries.retain(|(_, id, _)| *id == origin_id);
            let entries = BTreeSet::from_iter(entries.into_iter().map(|(prefix, _, entry)| (prefix, entry)));
            (build_table(&records[index]).to_origin_table(origin_id), entries)
        });
        prop_assert!(left.iter_entries().eq(left_entries.iter().cloned()));
        let changed = (&left_entries ^ &right_entries).into_iter().map(|(prefix, _)| prefix);
        prop_assert_eq!(left.list_changed_prefixes(&right), Vec::from_iter(BTreeSet::from_iter(changed)));
    }

    /// Whichever keys a server reveals, a read is complete or fails.
    #[test]
    fn detect_every_omission(records in build_records_strategy(), step in 1..30usize) {
        let (table, groups) = (build_table(&records), group_candidates(&records));
        let keys = table.iter().step_by(step).map(|record| record.get_key());
        let proof = table.prove_records(keys).verify(&table.get_root())?;
        for (prefix, expected) in &groups {
            prop_assert!(proof.list_candidates(prefix).ok().is_none_or(|actual| actual == *expected));
        }
        for key in table.iter().map(|record| record.get_key()) {
            prop_assert!(proof.get_record(&key).ok().is_none_or(|actual| actual == table.get_record(&key)));
        }
        prop_assert!(proof.list_controls().ok().is_none_or(|actual| actual == table.list_controls()));
        for &prefix in groups.keys().step_by(10) {
            let complete = table.prove_selection([prefix]).verify(&table.get_root())?;
            let (actual, expected) = (proof.read_selection([prefix]), complete.read_selection([prefix])?);
            prop_assert!(actual.ok().is_none_or(|actual| actual == expected));
        }
    }

    #[test]
    fn prove_all_candidates_and_controls(
        records in build_records_strategy(),
        mut prefixes in vec(build_strategy(generate_prefix), 0..5),
    ) {
        let table = build_table(&records);
        prefixes.extend(group_candidates(&records).into_keys().step_by(40));
        prefixes.push("0.0.0.0/8".parse()?);
        let proof = table.prove_selection(prefixes.clone()).verify(&table.get_root())?;
        for (prefix, candidates) in proof.read_selection(prefixes)?.candidates {
            prop_assert_eq!(candidates, table.list_candidates(&prefix));
        }
        let is_control = |record: &Record| matches!(record, Record::Lease(..) | Record::Tick(..) | Record::Drain(..));
        let proof = table.prove_controls().verify(&table.get_root())?;
        prop_assert_eq!(proof.list_controls()?, Vec::from_iter(table.iter().filter(is_control)));
    }

    #[test]
    fn keep_proofs_of_table_without_origins(
        mut records in build_records_strategy(),
        prefix in build_strategy(generate_prefix),
    ) {
        records.retain(|record| matches!(record, Record::Route(..) | Record::Boot(..)));
        let table = build_table(&records);
        let proof = table.prove_prefixes([prefix]);
        prop_assert_eq!(&table.prove_selection([prefix]), &proof);
        let proof = proof.verify(&table.get_root())?;
        prop_assert_eq!(proof.read_selection([prefix])?.candidates, [(prefix, table.list_candidates(&prefix))]);
        let address = prefix.get_address();
        let inputs = table.prove_longest_match(address).verify(&table.get_root())?.read_lookup(address)?;
        let expected = table.find_longest_match(address).map(|(prefix, entry)| (prefix, vec![(0, entry)]));
        prop_assert_eq!(inputs.candidates, Vec::from_iter(expected));
    }
}

#[test]
fn refuse_proof_that_omits_one_of_many_candidates() {
    let prefix = "10.0.0.0/16".parse().unwrap();
    let (_, _, entry) = build_announcement(prefix, 1).into_entry().unwrap();
    let table = Table::from_iter((0..100).map(|id| Record::from_entry(prefix, id, entry.clone())));
    let keys = (0..100).filter(|id| !(32..48).contains(id));
    let proof = table.prove_records(keys.map(|id| RecordKey::Entry(prefix, id)));
    let result = (proof.verify(&table.get_root()).unwrap()).list_candidates(&prefix);
    assert!(matches!(result, Err(Error::IncompleteProof { .. })));
}

#[test]
fn match_documented_records_of_format_3() {
    let prefix = "10.0.0.0/16".parse().unwrap();
    let (_, _, entry) = build_announcement(prefix, 1000).into_entry().unwrap();
    let (epoch, clock_ms, operator_id) = (1, 1000, 7);
    let build_drain = |state| Drain {
        epoch,
        version: 1000,
        operator_id,
        state,
    };
    let [next_hop, replacement] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]).into());
    let lease = Lease {
        epoch,
        clock_ms,
        operator_id,
    };
    for (record, expected) in [
        (
            Record::from_entry(prefix, 2, entry),
            "14030a00000010000201f903e80702c00002010a",
        ),
        (Record::Lease(2, lease), "0905000201f903e807"),
        (
            Record::Tick(3, Tick { epoch, clock_ms }),
            "0806000301f903e8",
        ),
        (
            Record::Drain(DrainTarget::Origin(2), build_drain(DrainState::Drained)),
            "0a07000201f903e80701",
        ),
        (
            Record::Drain(
                DrainTarget::NextHop(next_hop),
                build_drain(DrainState::Replaced(replacement)),
            ),
            "280800000000000000000000ffffc000020101f903e8070200000000000000000000ffffc0000202",
        ),
    ] {
        let root = Hash::compute(&hex::decode(expected).unwrap());
        assert_eq!(build_table(&[record]).get_root(), root, "{expected}");
        assert!(include_str!("../../../../docs/table-format.md").contains(expected));
    }
}

#[test]
fn merge_weights_of_replaced_next_hops() {
    let addresses = [1, 2, 3, 4].map(|host| IpAddr::from([192, 0, 2, host]));
    let route = Route::new_weighted(&addresses, &[255, 255, 30], 5).unwrap();
    let merged = route.replace_next_hops(|address| Some(address.max(addresses[1])));
    assert_eq!(
        merged,
        Route::new_weighted(&addresses[1..], &[255, 15], 5).ok()
    );
    let backup =
        route.replace_next_hops(|address| Some(address).filter(|_| address == addresses[3]));
    assert_eq!(backup, Route::new(&addresses[3..], 5).ok());
    assert_eq!(route.replace_next_hops(|_| None), None);
}
