//! Checksums that locate a few differing records among many (`journal/120-small-differences.md`).
//!
//! A salted hash of its key puts each record into one bucket of each of several partitions. A record
//! that two tables do not share changes the checksum of all its buckets.

use siphasher::sip::SipHasher13;

use crate::encoding::EncodedRecord;

const PARTITION_COUNT: usize = 3;
/// With 0.1% of the records changed, an eighth of the buckets differ, and an unchanged record is in
/// differing buckets only with probability 0.2%.
const BUCKET_RECORD_COUNT: usize = 128;
/// Each partition takes its bucket from this many bits of the key's hash.
const PARTITION_HASH_BITS: usize = 64 / PARTITION_COUNT;

/// A differing bucket keeps its checksum with probability 2^-32.
pub(crate) type Checksum = u32;

pub(crate) const fn get_bucket_count(record_count: usize) -> usize {
    record_count.div_ceil(BUCKET_RECORD_COUNT) * PARTITION_COUNT
}

pub(crate) struct Buckets {
    hasher: SipHasher13,
    bucket_count: usize,
}

impl Buckets {
    pub fn new(salt: u64, bucket_count: usize) -> Self {
        Self {
            hasher: SipHasher13::new_with_keys(salt, 0),
            bucket_count,
        }
    }

    /// Returns the indexes of the buckets of `record`, and none if there are too few buckets.
    pub fn iter_indexes(&self, record: EncodedRecord) -> impl Iterator<Item = usize> + use<> {
        let partition_size = self.bucket_count / PARTITION_COUNT;
        let hash = self.hasher.hash(record.get_key());
        let partition_count = if partition_size > 0 {
            PARTITION_COUNT
        } else {
            0
        };
        (0..partition_count).map(move |partition| {
            let bits = (hash >> (partition * PARTITION_HASH_BITS)) % (1 << PARTITION_HASH_BITS);
            let offset = (bits * partition_size as u64) >> PARTITION_HASH_BITS;
            partition * partition_size + offset as usize
        })
    }

    pub fn compute_checksums<'a>(
        &self,
        records: impl Iterator<Item = EncodedRecord<'a>>,
    ) -> Vec<Checksum> {
        let mut checksums = vec![0; self.bucket_count];
        for record in records.take_while(|_| self.bucket_count > 0) {
            let checksum = self.hasher.hash(record.0) as Checksum;
            self.iter_indexes(record)
                .for_each(|index| checksums[index] ^= checksum);
        }
        checksums
    }
}
