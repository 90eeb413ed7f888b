use std::net::{IpAddr, Ipv4Addr};

use curlew_table::{Chunk, ChunkQuery, Delta, KeyRange, MAX_CHUNK_BYTES, Record, Table};
use proptest::prelude::*;

use crate::model::*;

/// The borsh fields of a chunk: end key, match bitmap, encoded delta, proof.
type ChunkFields = ([u8; 33], Vec<u8>, Vec<u8>, Vec<u8>);

fn change_chunk(chunk: &Chunk, change_fields: impl FnOnce(&mut ChunkFields)) -> Chunk {
    let mut fields = borsh::from_slice(&borsh::to_vec(chunk).unwrap()).unwrap();
    change_fields(&mut fields);
    borsh::from_slice(&borsh::to_vec(&fields).unwrap()).unwrap()
}

/// Fetches `range`, each chunk from the next of `servers`. Returns the deltas and the bytes sent.
fn fetch_range(reader: &Table, servers: &[&Table], range: KeyRange) -> (Vec<Delta>, usize) {
    let (mut deltas, mut byte_count, mut remainder) = (Vec::new(), 0, Some(range));
    while let Some(range) = remainder {
        let server = servers[deltas.len() % servers.len()];
        let query = reader.build_chunk_query(range, deltas.len() as u64);
        let query_bytes = borsh::to_vec(&query).unwrap();
        let chunk_bytes =
            borsh::to_vec(&server.build_chunk(&borsh::from_slice(&query_bytes).unwrap())).unwrap();
        assert!(chunk_bytes.len() <= MAX_CHUNK_BYTES);
        let chunk = borsh::from_slice(&chunk_bytes).unwrap();
        let verified = reader
            .verify_chunk(&query, &chunk, &server.get_root())
            .unwrap();
        byte_count += query_bytes.len() + chunk_bytes.len();
        deltas.push(verified.delta);
        remainder = verified.remainder;
    }
    (deltas, byte_count)
}

fn build_host_routes(
    indexes: impl Iterator<Item = u32>,
    version: u64,
) -> impl Iterator<Item = Record> {
    indexes.map(move |index| {
        let address = IpAddr::from(Ipv4Addr::from_bits(index.wrapping_mul(2_654_435_761)));
        build_announcement(address.into(), version + u64::from(index))
    })
}

proptest! {
    #[test]
    fn chunks_deliver_the_difference_in_each_range(
        records in proptest::collection::vec(build_records_strategy(), 4),
        part_count in 1..8usize,
    ) {
        let base = build_table(&records[0]);
        let [reader, server] = [1, 2].map(|index| base.join_records(records[index].clone()));
        // The ranges come from an unrelated table, so they cut through leaves.
        let ranges = build_table(&records[3]).split_key_space(part_count);
        prop_assert!(ranges.len() <= part_count && KeyRange::FULL.is_partitioned_by(&ranges));
        for range in ranges {
            let expected: Delta = server.iter().filter(|record| range.contains_record(record)).collect();
            let (deltas, _) = fetch_range(&reader, &[&server], range);
            let joined = reader.join_records(deltas.iter().flat_map(Delta::iter));
            prop_assert_eq!(joined, reader.join_delta(&expected));
            prop_assert_eq!(fetch_range(&Table::default(), &[&server], range).0, [expected]);
        }
    }

    #[test]
    fn refuse_a_chunk_with_an_omitted_or_added_record(
        records in build_records_strategy(),
        added_record in build_strategy(generate_record),
        index in any::<prop::sample::Index>(),
    ) {
        let (reader, server) = (Table::default(), build_table(&records));
        for range in server.split_key_space(3) {
            let query = reader.build_chunk_query(range, 0);
            let chunk = server.build_chunk(&query);
            let delta = reader.verify_chunk(&query, &chunk, &server.get_root())?.delta;
            let mut forged_deltas = vec![delta.merge(&Delta::from_iter([added_record.clone()]))];
            for index in [0, index.index(delta.len().max(1)), delta.len().saturating_sub(1)] {
                forged_deltas.push(delta.iter().take(index).chain(delta.iter().skip(index + 1)).collect());
            }
            for forged_delta in forged_deltas.iter().filter(|forged| **forged != delta) {
                let forged = change_chunk(&chunk, |fields| fields.2 = forged_delta.encode());
                prop_assert!(reader.verify_chunk(&query, &forged, &server.get_root()).is_err());
            }
        }
    }

    #[test]
    fn read_range_returns_each_record_once(records in build_records_strategy(), limit in 1..200usize) {
        let table = build_table(&records);
        let (mut actual, mut remainder) = (Vec::new(), Some(KeyRange::FULL));
        while let Some(range) = remainder {
            let delta;
            (delta, remainder) = table.read_range(range, limit);
            prop_assert!(delta.len() == limit || delta.len() < limit && remainder.is_none());
            actual.extend(delta.iter());
        }
        prop_assert_eq!(actual, Model::new(&records).to_records());
    }
}

#[test]
fn chunks_from_mixed_views_and_deltas_rebuild_the_last_view() {
    let reader: Table = build_host_routes(0..80_000, 1).collect();
    let first = reader.join_records(build_host_routes((0..120_000).step_by(2), 2));
    let second = first.join_records(generate_records(1, 3000));
    let last = second.join_records(build_host_routes((0..130_000).step_by(101), 3));
    let (deltas, _) = fetch_range(&reader, &[&last, &first, &second], KeyRange::FULL);
    assert!(deltas.len() > 10);
    let table = deltas
        .iter()
        .fold(reader, |table, delta| table.join_delta(delta));
    assert!(table.dominates(&first) && table != last);
    assert_eq!(table.join_delta(&last.diff(&first)), last);
}

#[test]
fn small_difference_costs_under_a_twentieth_of_the_table() {
    let reader: Table = build_host_routes(0..100_000, 1).collect();
    let server = reader.join_records(build_host_routes((0..100_000).step_by(1000), 2));
    let (_, table_bytes) = fetch_range(&Table::default(), &[&server], KeyRange::FULL);
    let (deltas, difference_bytes) = fetch_range(&reader, &[&server], KeyRange::FULL);
    assert!(
        difference_bytes * 20 < table_bytes,
        "{difference_bytes} of {table_bytes} bytes"
    );
    assert_eq!(
        reader.join_records(deltas.iter().flat_map(Delta::iter)),
        server
    );
}

#[test]
fn split_key_space_into_similar_parts() {
    let table: Table = build_host_routes(0..30_000, 1).collect();
    let ranges = table.split_key_space(15);
    assert_eq!(ranges.len(), 15);
    assert!(!KeyRange::FULL.is_partitioned_by(&ranges[1..]));
    assert!(!KeyRange::FULL.is_partitioned_by(&ranges[..14]));
    for range in ranges {
        assert!((1800..2200).contains(&table.read_range(range, usize::MAX).0.len()));
    }
}

#[test]
fn refuse_false_matches_stale_views_and_short_chunks() {
    let reader: Table = build_host_routes(0..2000, 1).collect();
    let server = reader.join_records(build_host_routes(1000..1001, 2));
    let query = reader.build_chunk_query(KeyRange::FULL, 0);
    let verify_chunk = |chunk: &Chunk| reader.verify_chunk(&query, chunk, &server.get_root());
    let chunk = server.build_chunk(&query);
    assert!(verify_chunk(&chunk).is_ok());

    let all_matched = change_chunk(&chunk, |fields| {
        fields.1.fill(255);
        fields.2 = Delta::default().encode();
    });
    assert!(verify_chunk(&all_matched).is_err());
    let root_only = server.prove_prefixes([]).get_bytes().to_vec();
    assert!(verify_chunk(&change_chunk(&all_matched, |fields| fields.3 = root_only)).is_err());
    assert!(verify_chunk(&reader.build_chunk(&query)).is_err());

    let short_query = reader.build_chunk_query(reader.split_key_space(2)[0], 0);
    let short_chunk = change_chunk(&server.build_chunk(&short_query), |fields| {
        change_chunk(&chunk, |full| fields.1.resize(full.1.len(), 0));
    });
    let error = verify_chunk(&short_chunk).unwrap_err();
    assert!(error.to_string().contains("partial chunk"), "{error}");
}

#[test]
fn corrupt_queries_and_chunks_never_yield_wrong_records() {
    let reader: Table = build_host_routes(0..300, 1).collect();
    let server = reader.join_records(build_host_routes(299..302, 2));
    let query = reader.build_chunk_query(reader.split_key_space(3)[1], 0);
    let chunk = server.build_chunk(&query);
    let expected = reader
        .verify_chunk(&query, &chunk, &server.get_root())
        .unwrap();
    let (query_bytes, chunk_bytes) = (
        borsh::to_vec(&query).unwrap(),
        borsh::to_vec(&chunk).unwrap(),
    );
    let queries = iter_corruptions(&query_bytes)
        .filter_map(|bytes| borsh::from_slice::<ChunkQuery>(&bytes).ok());
    let chunks = iter_corruptions(&chunk_bytes).filter_map(|bytes| borsh::from_slice(&bytes).ok());
    for chunk in chunks.chain(queries.map(|query| server.build_chunk(&query))) {
        if let Ok(verified) = reader.verify_chunk(&query, &chunk, &server.get_root()) {
            assert_eq!(
                reader.join_delta(&verified.delta),
                reader.join_delta(&expected.delta)
            );
            assert_eq!(verified.remainder, expected.remainder);
        }
    }
}
