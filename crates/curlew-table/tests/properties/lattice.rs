use std::net::{IpAddr, Ipv6Addr};

use curlew_table::{Delta, Entry, LookupIndex, Prefix, Record, Route, Table};
use proptest::{collection::vec, prelude::*};

use crate::model::*;

proptest! {
    #[test]
    fn table_equals_model(records in build_records_strategy(), probes in build_records_strategy()) {
        let (table, model) = (build_table(&records), Model::new(&records));
        prop_assert_eq!(table.iter().collect::<Vec<_>>(), model.to_records());
        let routes: Vec<_> = (model.entries.iter())
            .filter_map(|(prefix, entry)| Some((*prefix, entry.route.clone()?)))
            .collect();
        let entries = model.list_entries();
        let route_count = entries.iter().filter(|(.., entry)| entry.route.is_some()).count();
        prop_assert_eq!(table.get_route_count(), route_count);
        prop_assert_eq!(table.iter_routes().collect::<Vec<_>>(), routes);
        prop_assert_eq!(table.get_entry_count(), entries.len());
        for probe in probes.iter().chain(&records) {
            prop_assert_eq!(table.dominates_record(probe), model.dominates_record(probe));
            match probe {
                Record::Route(prefix, _) => {
                    prop_assert_eq!(table.get_entry(prefix), model.entries.get(prefix).cloned());
                }
                Record::Boot(key, _) => {
                    let expected = model.boot_records.get(key).copied();
                    prop_assert_eq!(table.get_boot_record(key), expected);
                }
                _ => {
                    let key = probe.get_key();
                    prop_assert_eq!(table.get_record(&key), model.origin_records.get(&key).cloned());
                }
            }
        }
    }

    #[test]
    fn root_depends_on_contents_alone(records in build_records_strategy(), batch_size in 1..200usize) {
        let sorted = Model::new(&records).to_records();
        let expected = build_table(&sorted);
        let reversed: Vec<_> = sorted.iter().rev().cloned().collect();
        for sequence in [records, sorted, reversed] {
            let batches = sequence.chunks(batch_size);
            let table = batches.fold(Table::default(), |table, batch| table.join_records(batch.to_vec()));
            prop_assert_eq!(&table, &expected);
            prop_assert_eq!(table.get_route_count(), expected.get_route_count());
            prop_assert_eq!(table.get_entry_count(), expected.get_entry_count());
        }
    }

    #[test]
    fn join_satisfies_lattice_laws(records in vec(build_records_strategy(), 3)) {
        let [first, second, third] = [0, 1, 2].map(|index| build_table(&records[index]));
        let joined = first.join(&second);
        let expected = Model::new(records[0].iter().chain(&records[1])).to_records();
        prop_assert_eq!(joined.iter().collect::<Vec<_>>(), expected);
        prop_assert_eq!(&joined, &second.join(&first));
        prop_assert_eq!(joined.join(&third), first.join(&second.join(&third)));
        prop_assert_eq!(&first.join(&first), &first);
        prop_assert_eq!(&first.join_records(records[0].clone()), &first);
        prop_assert_eq!(&first.join(&Table::default()), &first);
        prop_assert!(joined.dominates(&first) && joined.dominates(&second));
        prop_assert_eq!(first.dominates(&second), joined == first);
        // A join leaves its operands unchanged.
        prop_assert_eq!(first.iter().collect::<Vec<_>>(), Model::new(&records[0]).to_records());
    }

    #[test]
    fn diff_returns_undominated_records(records in vec(build_records_strategy(), 3)) {
        let base = build_table(&records[0]);
        let [newer, older] = [1, 2].map(|index| base.join_records(records[index].clone()));
        let model = Model::new(records[0].iter().chain(&records[2]));
        let expected: Vec<_> = newer.iter().filter(|record| !model.dominates_record(record)).collect();
        let delta = newer.diff(&older);
        prop_assert_eq!(older.dominates(&newer), expected.is_empty());
        prop_assert_eq!(delta.len(), expected.len());
        prop_assert_eq!(delta.iter().collect::<Vec<_>>(), expected);
        prop_assert_eq!(older.join_delta(&delta), older.join_records(records[1].clone()));
    }

    #[test]
    fn lookup_index_follows_growing_and_replaced_tables(
        records in vec(build_records_strategy(), 2),
        addresses in vec(build_strategy(generate_address), 100),
    ) {
        let mut index = LookupIndex::default();
        // Raises the rank of every other entry, and swaps its route for a tombstone or the reverse.
        let mut toggled = Model::new(&records.concat()).to_records();
        for record in toggled.iter_mut().step_by(2) {
            if let Record::Route(_, entry) = record && entry.version < u64::MAX {
                entry.version += 1;
                entry.route = Route::new(&addresses[..1], 0).ok().xor(entry.route.take());
            }
        }
        for records in [&records[0], &records.concat(), &toggled, &records[1]] {
            let (table, model) = (build_table(records), Model::new(records));
            index.set_table(&table);
            for (&address, grouped) in addresses.iter().zip(index.find_longest_matches(&addresses)) {
                let actual = index.find_longest_match(address);
                prop_assert_eq!(actual, grouped);
                let actual = actual.map(|(prefix, entry)| (prefix, entry.clone()));
                prop_assert_eq!(&actual, &model.find_longest_match(address));
                prop_assert_eq!(actual, table.find_longest_match(address));
            }
        }
    }

    #[test]
    fn merged_deltas_equal_model(records in vec(build_records_strategy(), 2)) {
        let [left, right] = [0, 1].map(|index| Delta::from_iter(records[index].clone()));
        let expected = Model::new(records.iter().flatten()).to_records();
        prop_assert_eq!(left.merge(&right).iter().collect::<Vec<_>>(), expected);
    }

    #[test]
    fn removing_dominated_records_equals_difference_of_join(records in vec(build_records_strategy(), 2)) {
        let table = Table::from_iter(records[0].clone());
        let winners = table.join_records(records[1].clone()).diff(&table);
        let mixed = Delta::from_iter(records[1].iter().chain(records[0].iter().step_by(2)).cloned());
        let add_loser = |record: &Record| winners.merge(&Delta::from_iter([record.clone()]));
        for delta in records[0].iter().take(16).map(add_loser).chain([winners.clone(), mixed]) {
            let expected = table.join_delta(&delta);
            let (joined, reduced) = table.join_and_reduce_delta(delta);
            prop_assert_eq!(joined.get_root(), expected.get_root());
            prop_assert_eq!(reduced, expected.diff(&table));
        }
    }

    #[test]
    fn removing_tombstones_equals_rebuilding(
        mut records in build_records_strategy(),
        route_interval in 1..40usize,
        minimum_epoch in prop_oneof![0..4u64, Just(u64::MAX)],
        is_small_share: bool,
    ) {
        for (index, record) in records.iter_mut().enumerate() {
            if let Record::Route(_, entry) = record && index % route_interval != 0 {
                entry.route = None;
            }
        }
        // So many other routes that only the paths to the tombstones are copied.
        let route = Route::new(&[[192, 0, 2, 1].into()], 0).ok();
        for index in 0..32 * records.len() as u32 * u32::from(is_small_share) {
            let address = IpAddr::from(index.wrapping_mul(0x9e37_79b9).to_be_bytes());
            let entry = Entry { epoch: 1, version: 1, operator_id: 0, route: route.clone() };
            records.push(Record::Route(address.into(), entry));
        }
        let mut expected = Model::new(&records).to_records();
        expected.retain(|record| is_kept(record, minimum_epoch));
        let [table, rebuilt] = [build_table(&records).remove_tombstones(minimum_epoch), build_table(&expected)];
        prop_assert_eq!(&table, &rebuilt);
        // The root covers neither the counts nor the children's pointers.
        prop_assert_eq!(&Vec::from_iter(table.iter()), &expected);
        let get_counts = |table: &Table| (table.get_route_count(), table.get_entry_count());
        prop_assert_eq!(get_counts(&table), get_counts(&rebuilt));
        prop_assert_eq!(table.join_records(records.clone()), build_table(&records));
        let delta = Delta::from_iter(records).remove_tombstones(minimum_epoch);
        prop_assert_eq!(delta, Delta::from_iter(expected));
    }
}

#[test]
fn match_each_of_129_nested_prefixes() {
    for bits in [0, u128::MAX] {
        let address = IpAddr::from(Ipv6Addr::from_bits(bits));
        let mut table = Table::default();
        for length in 0..=128 {
            let prefix = Prefix::new_truncated(address, length).unwrap();
            table = table.join_records([build_announcement(prefix, 1)]);
            assert_eq!(table.find_longest_match(address).unwrap().0, prefix);
        }
        for length in 0..128 {
            let address = Ipv6Addr::from_bits(bits ^ 1 << (127 - length)).into();
            let proof = table.prove_longest_match(address);
            assert!(proof.get_bytes().len() < 16 << 10);
            let result = proof
                .verify(&table.get_root())
                .unwrap()
                .find_longest_match(address);
            assert_eq!(result.unwrap().unwrap().0.get_length(), length);
        }
    }
}

#[test]
fn parallel_join_of_several_passes_equals_small_joins() {
    let base = build_table(&generate_records(1, 20_000));
    let mut records = generate_records(2, 20_000);
    records.extend((0..40_000u128).map(|index| {
        let address = IpAddr::from(Ipv6Addr::from_bits((index * index) << 90));
        build_announcement(address.into(), 1)
    }));
    let expected = (records.chunks(100)).fold(base.clone(), |table, batch| {
        table.join_records(batch.to_vec())
    });
    let actual = base.join_delta(&records.into_iter().collect());
    assert_eq!(actual, expected);
    let entries = expected.iter().filter_map(Record::into_entry);
    let route_count = entries.filter(|(.., entry)| entry.route.is_some()).count();
    assert_eq!(actual.get_route_count(), route_count);
    assert_eq!(actual.get_record_count(), expected.iter().count());
    assert!(actual.iter().eq(expected.iter()));
}
