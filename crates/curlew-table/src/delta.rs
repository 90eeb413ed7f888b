//! Sorted sets of records.

use std::cmp::Reverse;
use std::fmt;

use crate::encoding::{
    EncodedRecord, EncodedRecords, Reader, merge_records, validate_records, write_record,
};
use crate::{Record, Result, compression};

/// Records in key order, at most one per key.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Delta {
    bytes: Vec<u8>,
    record_count: usize,
}

impl Delta {
    /// `records` must have strictly increasing keys.
    pub(crate) fn from_sorted<'a>(records: impl IntoIterator<Item = EncodedRecord<'a>>) -> Self {
        let mut delta = Self::default();
        for record in records {
            delta.bytes.extend_from_slice(record.0);
            delta.record_count += 1;
        }
        delta.bytes.shrink_to_fit();
        delta
    }

    pub(crate) fn iter_encoded(&self) -> EncodedRecords<'_> {
        EncodedRecords(&self.bytes)
    }

    pub fn len(&self) -> usize {
        self.record_count
    }

    pub fn is_empty(&self) -> bool {
        self.record_count == 0
    }

    /// Returns the heap memory that this delta occupies.
    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn iter(&self) -> impl Iterator<Item = Record> + '_ {
        self.iter_encoded().map(EncodedRecord::decode)
    }

    /// Returns the highest-ranked record of each key in either delta.
    pub fn merge(&self, other: &Delta) -> Delta {
        Self::from_sorted(merge_records(self.iter_encoded(), other.iter_encoded()))
    }

    /// Omits the tombstones of epochs below `minimum_epoch` (`docs/protocol.md` section 10).
    pub fn remove_tombstones(&self, minimum_epoch: u64) -> Delta {
        Self::from_sorted(
            self.iter_encoded()
                .filter(|record| !record.is_expired_tombstone(minimum_epoch)),
        )
    }

    /// Returns the compressed form for the network and the disk.
    pub fn encode(&self) -> Vec<u8> {
        compression::compress_records(self.iter_encoded(), self.len())
    }

    /// Returns the number of records that an encoded delta declares.
    pub fn read_record_count(bytes: &[u8]) -> Result<usize> {
        Ok(compression::read_header(&mut Reader(bytes), usize::MAX)?.0)
    }

    /// Whether [`Self::decode_within`] is certain to accept the encoded delta with `max_bytes`.
    pub fn is_decodable_within(&self, max_bytes: usize) -> bool {
        self.bytes.len() + self.record_count * compression::MAX_COLUMN_OVERHEAD_BYTES <= max_bytes
    }

    /// Like [`Self::decode_within`] without `max_bytes`. A record takes up to 178 bytes, so
    /// `max_record_count` must be small if `bytes` comes from the network.
    pub fn decode(bytes: &[u8], max_record_count: usize) -> Result<Delta> {
        Self::decode_within(bytes, max_record_count, usize::MAX)
    }

    /// Decodes untrusted `bytes`, which can expand 100,000 times. Stops with
    /// [`crate::Error::DeltaTooLarge`] before the columns or the records exceed `max_bytes`.
    pub fn decode_within(bytes: &[u8], max_record_count: usize, max_bytes: usize) -> Result<Delta> {
        let mut bytes = compression::decompress_records(bytes, max_record_count, max_bytes)?;
        bytes.shrink_to_fit();
        Ok(Self {
            record_count: validate_records(&bytes)?,
            bytes,
        })
    }
}

impl FromIterator<Record> for Delta {
    /// Accepts any order, and keeps the highest-ranked record of each key.
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        Self::from_sorted(sort_records(&encode_records(records)))
    }
}

pub(crate) fn encode_records(records: impl IntoIterator<Item = Record>) -> Vec<u8> {
    let mut bytes = Vec::new();
    records
        .into_iter()
        .for_each(|record| write_record(&mut bytes, &record));
    bytes
}

/// Returns the highest-ranked record of each key in `bytes`, in key order.
pub(crate) fn sort_records(bytes: &[u8]) -> impl Iterator<Item = EncodedRecord<'_>> {
    let get_record = |&(_, offset): &(u64, usize)| EncodedRecord::from_start(&bytes[offset..]);
    let mut end = 0;
    let mut heads: Vec<_> = EncodedRecords(bytes)
        .map(|record| {
            end += record.0.len();
            (record.get_key_head(), end - record.0.len())
        })
        .collect();
    heads.sort_unstable_by_key(|(head, _)| *head);
    for ties in heads.chunk_by_mut(|left, right| left.0 == right.0) {
        ties.sort_unstable_by_key(|item| {
            let record = get_record(item);
            (record.get_key(), Reverse(record.get_value()))
        });
    }
    heads.dedup_by(|right, left| {
        left.0 == right.0 && get_record(left).compare_keys(get_record(right)).is_eq()
    });
    heads.into_iter().map(move |item| get_record(&item))
}

impl fmt::Debug for Delta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
