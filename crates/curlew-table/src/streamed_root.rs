//! Checks the root to which a large delta leads before the delta takes memory.

use std::collections::VecDeque;

use crate::delta_stream::DeltaStream;
use crate::encoding::{EncodedRecord, merge_records};
use crate::key::{DIGIT_BITS, FAN_OUT};
use crate::node::{BRANCH_TAG, MAX_LEAF_RECORD_COUNT, Path};
use crate::{Delta, Error, Hash, KeyRange, Result, Table};

/// A smaller delta is decoded and joined at once.
const MAX_UNCHECKED_BYTES: usize = 16 << 20;
/// Bounds the time of a check.
const MAX_RECORD_COUNT: usize = 100_000_000;

impl Table {
    /// Returns the join with the untrusted encoded delta `bytes`, and that delta, if the join has `expected_root`.
    pub fn join_delta_with_root(
        &self,
        bytes: &[u8],
        expected_root: Hash,
    ) -> Result<(Table, Delta)> {
        let check_root = |actual_root| match actual_root == expected_root {
            true => Ok(()),
            false => Err(Error::JoinMismatch {
                actual_root,
                expected_root,
            }),
        };
        let delta = match Delta::decode_within(bytes, MAX_RECORD_COUNT, MAX_UNCHECKED_BYTES) {
            Err(Error::DeltaTooLarge { .. }) => {
                check_root(self.compute_joined_root(bytes)?)?;
                Delta::decode(bytes, MAX_RECORD_COUNT)
            }
            result => result,
        }?;
        let table = self.join_delta(&delta);
        check_root(table.get_root())?;
        Ok((table, delta))
    }

    /// Returns the root of the join with the encoded delta `bytes`, and builds neither.
    pub fn compute_joined_root(&self, bytes: &[u8]) -> Result<Hash> {
        let mut stream = DeltaStream::open(bytes, MAX_RECORD_COUNT)?;
        let mut result = Ok(());
        let root = {
            let mut parts = (stream.iter_parts())
                .map_while(|part| part.map_err(|error| result = Err(error)).ok())
                .fuse();
            let mut own_records = self.get_root_node().iter_records(KeyRange::FULL).peekable();
            let read_records = || {
                let Some(part) = parts.next() else {
                    return Some(vec![own_records.next()?.0.to_vec()]);
                };
                let last = part.iter_encoded().last()?;
                let earlier = std::iter::from_fn(|| {
                    own_records.next_if(|record| record.compare_keys(last).is_le())
                });
                Some(
                    merge_records(earlier, part.iter_encoded())
                        .map(|record| record.0.to_vec())
                        .collect(),
                )
            };
            hash_subtree(
                Path::ROOT,
                &mut VecDeque::new(),
                &mut std::iter::from_fn(read_records).flatten(),
            )
        };
        result?;
        stream.check_end()?;
        Ok(root.unwrap_or_else(|| Table::default().get_root()))
    }
}

/// Consumes the leading records of `buffer`, and then of `records`, that start with `path`.
fn hash_subtree(
    path: Path,
    buffer: &mut VecDeque<Vec<u8>>,
    records: &mut impl Iterator<Item = Vec<u8>>,
) -> Option<Hash> {
    buffer.extend(records.take(MAX_LEAF_RECORD_COUNT + 1 - buffer.len()));
    match buffer.partition_point(|record| path.contains_key(EncodedRecord(record).get_key())) {
        0 => None,
        count @ ..=MAX_LEAF_RECORD_COUNT => Some(Hash::compute(
            &Vec::from_iter(buffer.drain(..count)).concat(),
        )),
        _ => {
            let digit_count = path.get_digit_count();
            let mut message = vec![BRANCH_TAG, digit_count as u8, 0];
            message.extend(&path.get_first_key().0[..(digit_count * DIGIT_BITS).div_ceil(8)]);
            let mut last_hash = None;
            for digit in 0..FAN_OUT {
                if let Some(hash) = hash_subtree(path.append_digit(digit), buffer, records) {
                    message[2] |= 1 << digit;
                    message.extend(last_hash.insert(hash).0);
                }
            }
            match message[2].count_ones() {
                1 => last_hash,
                _ => Some(Hash::compute(&message)),
            }
        }
    }
}
