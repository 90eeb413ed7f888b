//! Deltas, proofs, chunks and chunk queries.

use std::net::IpAddr;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use curlew_table::{
    BootRecord, Chunk, ChunkQuery, Delta, Drain, DrainState, DrainTarget, Entry, Error, Hash,
    Height, KeyRange, Lease, MAX_CHUNK_RECORD_COUNT, Prefix, Proof, Record, Route, Table, Tick,
};
use curlew_types::encode_borsh;

use super::{PART_SEPARATOR, decode_canonical, split_parts};

/// The format version and a one-byte record count.
const DELTA_HEADER_BYTES: usize = 2;
const DELTA_COLUMN_COUNT: usize = 9;
const TABLE_RECORD_COUNT: u32 = 300;
/// Record indexes: the last two are beyond the table.
const PROBE_INDEXES: [u32; 6] = [1, 2, 24, 25, 310, 311];

static TABLE: LazyLock<Table> = LazyLock::new(|| build_table(0..TABLE_RECORD_COUNT));
/// Tables that lack all, a few or none of the records of `TABLE`, each with several queries.
static READERS: LazyLock<Vec<(Table, ChunkQuery)>> = LazyLock::new(|| {
    let mut readers = Vec::new();
    for missing_count in [TABLE_RECORD_COUNT, 3, 0] {
        let table = build_table(missing_count..TABLE_RECORD_COUNT);
        for range in TABLE.split_key_space(4).into_iter().chain([KeyRange::FULL]) {
            readers.push((table.clone(), table.build_chunk_query(range, 0)));
        }
    }
    readers
});

fn build_address(index: u32) -> IpAddr {
    let hash = Hash::compute(&index.to_le_bytes()).0;
    if index.is_multiple_of(2) {
        IpAddr::from(std::array::from_fn::<_, 4, _>(|index| hash[index]))
    } else {
        IpAddr::from(std::array::from_fn::<_, 16, _>(|index| hash[index]))
    }
}

fn build_prefix(index: u32) -> Prefix {
    let address = build_address(index);
    let length = index % if address.is_ipv4() { 33 } else { 129 };
    Prefix::new_truncated(address, length as u8).unwrap()
}

/// Returns records of every kind, and entries of both families, with integers of every width.
fn build_record(index: u32) -> Record {
    let version = u64::MAX >> (index * 7 % 64);
    if index % 50 == 7 {
        let height = Height {
            epoch: 1,
            term: version,
            sequence: 1,
        };
        return Record::Boot(
            [index as u8; 32],
            BootRecord {
                height,
                nonce: [1; 16],
            },
        );
    }
    let (epoch, clock_ms, operator_id, id) = (1, version, index % 4, (index % 5) as u16);
    let drain = Drain {
        epoch,
        version,
        operator_id,
        state: DrainState::Replaced(build_address(index).into()),
    };
    match index % 31 {
        3 => return Record::Tick(index as u16, Tick { epoch, clock_ms }),
        4 => {
            return Record::Lease(
                id,
                Lease {
                    epoch,
                    clock_ms,
                    operator_id,
                },
            );
        }
        5 => return Record::Drain(DrainTarget::Origin(id), drain),
        6 => return Record::Drain(DrainTarget::NextHop(build_address(index % 3).into()), drain),
        _ => {}
    }
    let next_hops: Vec<_> = (0..index % 3).map(build_address).collect();
    let entry = Entry {
        epoch: 1,
        version,
        operator_id: index % 4,
        route: Route::new(&next_hops, index).ok(),
    };
    Record::from_entry(build_prefix(index), id / 2, entry)
}

fn build_table(indexes: std::ops::Range<u32>) -> Table {
    Table::default().join_records(indexes.map(build_record))
}

/// Calls `verify` with the root of `TABLE`, or else with the root that the input hashes to, as a
/// reader does that checks the certificate last. Also returns whether the root is that of `TABLE`.
fn verify_with_any_root<T>(verify: impl Fn(&Hash) -> curlew_table::Result<T>) -> Result<(T, bool)> {
    match verify(&TABLE.get_root()) {
        Err(Error::RootMismatch { actual_root, .. }) => Ok((verify(&actual_root)?, false)),
        result => Ok((result?, true)),
    }
}

pub fn build_delta_seeds() -> Result<Vec<Vec<u8>>> {
    let deltas =
        [0..0, 0..4, 4..8, 126..130].map(|indexes| Delta::from_iter(indexes.map(build_record)));
    Ok(deltas.iter().map(Delta::encode).collect())
}

pub fn check_delta(input: &[u8]) -> Result<()> {
    let delta = Delta::decode(input, MAX_CHUNK_RECORD_COUNT)?;
    // Deltas compare their hashed bytes, so this fails for a record that has a second encoding.
    assert_eq!(Delta::from_iter(delta.iter()), delta);
    assert_eq!(Delta::decode(&delta.encode(), delta.len()).unwrap(), delta);
    assert_eq!(
        Table::default().join_delta(&delta).diff(&Table::default()),
        delta
    );
    let joined = TABLE.join_delta(&delta);
    assert!(joined.dominates(&TABLE));
    assert!(delta.iter().all(|record| joined.dominates_record(&record)));
    Ok(())
}

pub fn build_column_seeds() -> Result<Vec<Vec<u8>>> {
    let mut seeds = Vec::new();
    for delta in build_delta_seeds()? {
        let (header, rest) = delta.split_at(DELTA_HEADER_BYTES);
        if let Some((sizes, frame)) = rest.split_at_checked(DELTA_COLUMN_COUNT) {
            let content = zstd::decode_all(frame)?;
            let (mut content, mut parts) = (&content[..], vec![header]);
            for size in sizes {
                parts.push(
                    content
                        .split_off(..usize::from(*size))
                        .context("a column size exceeds one byte")?,
                );
            }
            seeds.push(parts.join(PART_SEPARATOR));
        }
    }
    Ok(seeds)
}

/// The parts of `input` are a delta's header and its columns before compression.
pub fn check_columns(input: &[u8]) -> Result<()> {
    let compress_parts = |input| {
        let parts = split_parts(input);
        let mut bytes = parts[0].to_vec();
        bytes.extend(parts[1..].iter().map(|column| column.len() as u8));
        bytes.extend(zstd::bulk::compress(&parts[1..].concat(), 1).unwrap());
        bytes
    };
    let bytes = compress_parts(input);
    check_delta(&bytes)?;
    let padded = compress_parts(&[input, &[0]].concat());
    assert!(
        check_delta(&padded).is_err(),
        "an unused column byte is accepted"
    );
    let padded = [bytes, zstd::bulk::compress(&[], 1)?].concat();
    assert!(
        check_delta(&padded).is_err(),
        "a second zstd frame is accepted"
    );
    Ok(())
}

pub fn build_proof_seeds() -> Result<Vec<Vec<u8>>> {
    let proofs = PROBE_INDEXES.into_iter().flat_map(|index| {
        [
            TABLE.prove_prefixes([build_prefix(index)]),
            TABLE.prove_longest_match(build_address(index)),
        ]
    });
    Ok(proofs.map(|proof| proof.get_bytes().to_vec()).collect())
}

pub fn check_proof(input: &[u8]) -> Result<()> {
    let proof = Proof::from_bytes(input.to_vec());
    let (proof, is_authentic) = verify_with_any_root(|root| proof.verify(root))?;
    for index in PROBE_INDEXES {
        let (prefix, address) = (build_prefix(index), build_address(index));
        if let Ok(entry) = proof.get_entry(&prefix)
            && is_authentic
        {
            assert_eq!(entry, TABLE.get_entry(&prefix));
        }
        if let Ok(longest_match) = proof.find_longest_match(address)
            && is_authentic
        {
            assert_eq!(longest_match, TABLE.find_longest_match(address));
        }
        if let Ok(inputs) = proof.read_lookup(address)
            && is_authentic
        {
            let complete = TABLE.prove_longest_match(address).verify(&TABLE.get_root());
            assert_eq!(Ok(inputs), complete.unwrap().read_lookup(address));
        }
    }
    Ok(())
}

pub fn build_query_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(READERS
        .iter()
        .map(|(_, query)| encode_borsh(query))
        .collect())
}

pub fn check_query(input: &[u8]) -> Result<()> {
    let chunk = TABLE.build_chunk(&decode_canonical(input)?);
    assert_eq!(
        decode_canonical::<Chunk>(&encode_borsh(&chunk)).unwrap(),
        chunk
    );
    Ok(())
}

pub fn build_chunk_seeds() -> Result<Vec<Vec<u8>>> {
    let chunks = READERS.iter().map(|(_, query)| TABLE.build_chunk(query));
    Ok((0u8..)
        .zip(chunks)
        .map(|seed| encode_borsh(&seed))
        .collect())
}

/// The leading fields of a chunk are `end` and `match_bitmap`.
fn decode_match_bitmap(chunk: &Chunk) -> Vec<u8> {
    let bytes = encode_borsh(chunk);
    let mut fields = &bytes[encode_borsh(&KeyRange::FULL).len() / 2..];
    borsh::BorshDeserialize::deserialize(&mut fields).unwrap()
}

/// The first byte of `input` selects the reader.
pub fn check_chunk(input: &[u8]) -> Result<()> {
    let (reader_index, chunk): (u8, Chunk) = decode_canonical(input)?;
    let (table, query) = &READERS[usize::from(reader_index) % READERS.len()];
    let (actual, is_authentic) =
        verify_with_any_root(|root| table.verify_chunk(query, &chunk, root))?;
    if is_authentic {
        let expected = table
            .verify_chunk(query, &TABLE.build_chunk(query), &TABLE.get_root())
            .unwrap();
        // The reader's own table matches every bit that the query defines.
        let defined_bits = decode_match_bitmap(&table.build_chunk(query));
        let bits = decode_match_bitmap(&chunk);
        assert_eq!(bits.len(), defined_bits.len());
        assert!(std::iter::zip(bits, defined_bits).all(|(bits, defined)| bits & !defined == 0));
        // A match bit must not hide a record that the root does not cover.
        for record in actual.delta.iter() {
            assert!(
                TABLE.iter().any(|other| other == record),
                "{record:?} is forged"
            );
        }
        assert_eq!(actual.remainder, expected.remainder);
        assert_eq!(
            table.join_delta(&actual.delta).get_root(),
            table.join_delta(&expected.delta).get_root()
        );
    }
    Ok(())
}
