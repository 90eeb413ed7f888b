//! Verified transfer of key ranges (`docs/protocol.md` section 8).
//!
//! A *segment* is a largest subtree of at most [`MAX_SEGMENT_RECORD_COUNT`] records. The reader
//! sends fingerprints of its segments, which suit adjacent differences, and checksums of its
//! buckets, which suit scattered ones. The server names those that match, and sends the records that
//! are in none of them, with a proof of both ends of the range. The reader rebuilds every subtree
//! that the proof prunes inside the range, so no record can be added, changed or omitted.

use std::{collections::HashMap, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::buckets::{Buckets, Checksum, get_bucket_count};
use crate::encoding::{EncodedRecord, EncodedRecords, check_limit, merge_records};
use crate::key::Key;
use crate::node::Node;
use crate::{Delta, Error, Hash, KeyRange, Proof, Result, Table, VerifiedProof};

/// The largest number of records in a chunk.
pub const MAX_CHUNK_RECORD_COUNT: usize = 8192;
/// Bounds the encoded size of a chunk: incompressible records of the largest size, and a proof.
pub const MAX_CHUNK_BYTES: usize = 2 << 20;
const MAX_SEGMENT_RECORD_COUNT: usize = 512;
/// The largest number of fingerprints in a query.
const MAX_FINGERPRINT_COUNT: usize = 2048;
/// The largest number of records in the segments of a query.
const MAX_QUERY_RECORD_COUNT: usize = 5 * MAX_CHUNK_RECORD_COUNT;
const MAX_CHECKSUM_COUNT: usize = get_bucket_count(MAX_QUERY_RECORD_COUNT);
const MAX_BITMAP_BYTES: usize = (MAX_FINGERPRINT_COUNT + MAX_CHECKSUM_COUNT).div_ceil(8);
/// A server with more records in the queried range compares no checksums: nearly all would differ.
const MAX_COMPARED_RECORD_COUNT: usize = MAX_QUERY_RECORD_COUNT + 4 * MAX_SEGMENT_RECORD_COUNT;

/// A differing segment matches one of a query's fingerprints with probability 2^-37. The chunk then
/// fails verification, as after a collision of checksums, and a query with another salt succeeds.
type Fingerprint = [u8; 6];

/// A request for the leading part of a key range.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkQuery {
    /// The part of the requested range that `fingerprints` and `checksums` describe.
    leading_range: KeyRange,
    end: Key,
    salt: u64,
    #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_FINGERPRINT_COUNT>")]
    fingerprints: Vec<Fingerprint>,
    #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_CHECKSUM_COUNT>")]
    checksums: Vec<Checksum>,
}

impl ChunkQuery {
    fn get_bit_count(&self) -> usize {
        self.fingerprints.len() + self.checksums.len()
    }

    fn get_buckets(&self) -> Buckets {
        Buckets::new(self.salt, self.checksums.len())
    }

    fn is_in_matched_bucket(&self, record: EncodedRecord, match_bitmap: &[u8]) -> bool {
        self.get_buckets()
            .iter_indexes(record)
            .any(|index| is_bit_set(match_bitmap, self.fingerprints.len() + index))
    }
}

fn is_bit_set(bitmap: &[u8], index: usize) -> bool {
    bitmap[index / 8] >> (index % 8) & 1 == 1
}

fn set_bit(bitmap: &mut [u8], index: usize) {
    bitmap[index / 8] |= 1 << (index % 8);
}

/// An unverified reply to a [`ChunkQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    end: Key,
    /// One bit per fingerprint of the query, then one per checksum, set if the server's is equal.
    #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_BITMAP_BYTES>")]
    match_bitmap: Vec<u8>,
    #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_CHUNK_BYTES>")]
    encoded_delta: Vec<u8>,
    boundary_proof: Proof,
}

impl Chunk {
    /// Returns the keys that are left after this reply to `query`. Nothing is verified.
    pub fn get_remainder(&self, query: &ChunkQuery) -> Option<KeyRange> {
        KeyRange::new(self.end, query.end)
    }
}

/// The reader's table joined with `delta` dominates the server's table in the queried range, up to
/// `remainder`. If the reader's table is empty, `delta` is exactly the server's part of that range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedChunk {
    pub delta: Delta,
    pub remainder: Option<KeyRange>,
    /// The server's records in the covered keys, including those that the reader has.
    pub record_count: usize,
}

fn read_bounded_list<R: io::Read, T: BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    check_limit("list length", length.into(), MAX_LENGTH)?;
    Vec::deserialize_reader(&mut io::Read::chain(&length.to_le_bytes()[..], reader))
}

fn compute_fingerprint(segment: &Node, salt: u64) -> Fingerprint {
    let mut input = [0; 40];
    input[..8].copy_from_slice(&salt.to_le_bytes());
    input[8..].copy_from_slice(&segment.get_hash().0);
    let hash = Hash::compute(&input);
    std::array::from_fn(|index| hash.0[index])
}

impl Table {
    fn iter_segments(&self, range: KeyRange) -> impl Iterator<Item = &Node> {
        self.get_root_node()
            .iter_subtrees(range, MAX_SEGMENT_RECORD_COUNT)
    }

    /// Describes this table's records at the start of `range`. Use a new random `salt` for every
    /// query: an operator who predicts it can craft routes that make honest chunks fail.
    pub fn build_chunk_query(&self, range: KeyRange, salt: u64) -> ChunkQuery {
        let mut segments = self.iter_segments(range).peekable();
        let (mut fingerprints, mut record_count) = (Vec::new(), 0);
        while fingerprints.len() < MAX_FINGERPRINT_COUNT
            && let Some(segment) = segments.next_if(|segment| {
                record_count + segment.get_record_count() <= MAX_QUERY_RECORD_COUNT
            })
        {
            fingerprints.push(compute_fingerprint(segment, salt));
            record_count += segment.get_record_count();
        }
        let end = segments.next().map_or(range.end, Node::get_lower_bound);
        let leading_range = KeyRange { end, ..range };
        let buckets = Buckets::new(salt, get_bucket_count(record_count));
        ChunkQuery {
            leading_range,
            end: range.end,
            salt,
            fingerprints,
            checksums: buckets.compute_checksums(self.get_root_node().iter_records(leading_range)),
        }
    }

    /// Returns a match bitmap in which only the bits of checksums are set.
    fn match_checksums(&self, query: &ChunkQuery) -> Vec<u8> {
        let mut match_bitmap = vec![0; query.get_bit_count().div_ceil(8)];
        let mut record_count = 0;
        let is_comparable = self.iter_segments(query.leading_range).all(|segment| {
            record_count += segment.get_record_count();
            record_count <= MAX_COMPARED_RECORD_COUNT
        });
        if is_comparable {
            let records = self.get_root_node().iter_records(query.leading_range);
            let checksums = query.get_buckets().compute_checksums(records);
            (0..checksums.len())
                .filter(|&index| checksums[index] == query.checksums[index])
                .for_each(|index| set_bit(&mut match_bitmap, query.fingerprints.len() + index));
        }
        match_bitmap
    }

    pub fn build_chunk(&self, query: &ChunkQuery) -> Chunk {
        let indexes: HashMap<_, _> = query.fingerprints.iter().zip(0usize..).collect();
        let mut match_bitmap = self.match_checksums(query);
        let KeyRange { start, mut end } = query.leading_range;
        let mut records = Vec::new();
        for segment in self.iter_segments(query.leading_range) {
            if let Some(&index) = indexes.get(&compute_fingerprint(segment, query.salt)) {
                set_bit(&mut match_bitmap, index);
            } else if records.len() + segment.get_record_count() <= MAX_CHUNK_RECORD_COUNT {
                records.extend(
                    segment
                        .iter_records(query.leading_range)
                        .filter(|&record| !query.is_in_matched_bucket(record, &match_bitmap)),
                );
            } else {
                end = segment.get_lower_bound();
                break;
            }
        }
        Chunk {
            end,
            match_bitmap,
            encoded_delta: Delta::from_sorted(records).encode(),
            boundary_proof: self.prove_keys(&[start, end]),
        }
    }

    /// Verifies `chunk` against the `root` of the server's table. This table must be the one that
    /// built `query`. A valid chunk covers all fingerprints of `query` or is almost full.
    pub fn verify_chunk(
        &self,
        query: &ChunkQuery,
        chunk: &Chunk,
        root: &Hash,
    ) -> Result<VerifiedChunk> {
        let KeyRange {
            start,
            end: max_end,
        } = query.leading_range;
        let Some(range) = KeyRange::new(start, chunk.end).filter(|range| range.end <= max_end)
        else {
            return reject_chunk(format!(
                "end is {:?}, expected above {start:?} and at most {max_end:?}",
                chunk.end
            ));
        };
        let bit_count = query.get_bit_count();
        let (bitmap_size, expected_size) = (chunk.match_bitmap.len(), bit_count.div_ceil(8));
        if bitmap_size != expected_size {
            return reject_chunk(format!(
                "match_bitmap has {bitmap_size} bytes, expected {expected_size}"
            ));
        }
        let is_matched = |index: usize| is_bit_set(&chunk.match_bitmap, index);
        if let Some(index) = (bit_count..bitmap_size * 8).find(|index| is_matched(*index)) {
            return reject_chunk(format!(
                "match_bitmap sets bit {index}, expected below bit_count {bit_count}"
            ));
        }
        let proof = chunk.boundary_proof.verify(root)?;
        let delta = Delta::decode(&chunk.encoded_delta, MAX_CHUNK_RECORD_COUNT)?;
        let min_record_count = MAX_CHUNK_RECORD_COUNT - MAX_SEGMENT_RECORD_COUNT;
        if chunk.end < max_end && delta.len() < min_record_count {
            return reject_chunk(format!(
                "record_count of a partial chunk is {}, expected at least {min_record_count}",
                delta.len()
            ));
        }
        let matched_records = self
            .iter_segments(range)
            .zip(0..query.fingerprints.len())
            .flat_map(|(segment, index)| {
                segment.iter_records(range).filter(move |&record| {
                    is_matched(index) || query.is_in_matched_bucket(record, &chunk.match_bitmap)
                })
            });
        let records: Vec<_> = merge_records(matched_records, delta.iter_encoded()).collect();
        check_range(&proof, range, &records)?;
        let record_count = records.len();
        Ok(VerifiedChunk {
            delta,
            remainder: chunk.get_remainder(query),
            record_count,
        })
    }
}

fn reject_chunk<T>(reason: String) -> Result<T> {
    Err(Error::InvalidChunk { reason })
}

/// Checks that the sorted `records` are exactly those of the proven table in `range`.
fn check_range(
    proof: &VerifiedProof,
    range: KeyRange,
    mut records: &[EncodedRecord],
) -> Result<()> {
    let mut unpruned_records = Vec::new();
    for (path, expected_hash) in &proof.pruned_subtrees {
        let (first_key, last_key) = (*path.get_first_key(), path.get_last_key());
        if last_key < range.start || first_key >= range.end {
            continue;
        }
        if first_key < range.start || last_key >= range.end {
            return Err(Error::IncompleteProof {
                subject: format!("both ends of {range:?}"),
            });
        }
        let start = records.partition_point(|record| record.to_key() < first_key);
        let end = records.partition_point(|record| record.to_key() <= last_key);
        let hash = Table::default()
            .join_sorted(records[start..end].iter().copied())
            .get_root();
        if hash != *expected_hash {
            return reject_chunk(format!(
                "subtree {first_key:?} has hash {hash}, expected {expected_hash}"
            ));
        }
        unpruned_records.extend_from_slice(&records[..start]);
        records = &records[end..];
    }
    unpruned_records.extend_from_slice(records);
    if !EncodedRecords(&proof.records)
        .filter(|record| record.is_in_range(&range))
        .eq(unpruned_records)
    {
        return reject_chunk(format!(
            "records at the ends of {range:?} differ from the leaves of boundary_proof"
        ));
    }
    Ok(())
}
