//! 256-bit digests.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Error, Result};

/// The number of SIMD lanes of the widest SHA-256 implementation.
pub(crate) const HASH_BATCH_SIZE: usize = 32;
/// Unused lanes take as long as used ones, so a smaller batch is hashed one message at a time.
const MIN_SIMD_BATCH_SIZE: usize = 12;

/// A SHA-256 digest. Its text form is 64 hexadecimal digits.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl Hash {
    /// Returns the SHA-256 digest of `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

/// Returns the number of compressions that SHA-256 needs for `message` and its padding.
pub(crate) fn count_hash_blocks(message: &[u8]) -> usize {
    (message.len() + 9).div_ceil(64)
}

/// Returns an array that starts with the digests of at most [`HASH_BATCH_SIZE`] `messages`. A batch
/// takes as long as if every message had the size of the longest.
#[inline]
pub(crate) fn hash_batch(messages: &[&[u8]]) -> [[u8; 32]; HASH_BATCH_SIZE] {
    let mut digests = [[0; _]; _];
    if messages.len() >= MIN_SIMD_BATCH_SIZE {
        // `hash_many` compares its empty prefix through a dangling pointer, which is very slow in
        // glibc's AVX-512 `memcmp` (`journal/191-batched-node-hashes.md`).
        tape_sha256::hash_many_prefixed(
            &messages[0][..0],
            messages,
            &mut digests[..messages.len()],
        );
    } else {
        for (digest, message) in digests.iter_mut().zip(messages) {
            *digest = Hash::compute(message).0;
        }
    }
    digests
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Hash {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        hex::FromHex::from_hex(text)
            .map(Self)
            .map_err(|_| Error::InvalidHash {
                text: text.to_owned(),
            })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::encoding::MAX_RECORD_BYTES;
    use crate::node::MAX_LEAF_RECORD_COUNT;

    #[test]
    fn hash_batches_like_single_messages() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut bytes = [0; MAX_LEAF_RECORD_COUNT * MAX_RECORD_BYTES + HASH_BATCH_SIZE];
        rng.fill_bytes(&mut bytes);
        for max_size in 0..=bytes.len() - HASH_BATCH_SIZE {
            for min_size in [0, max_size] {
                let messages: Vec<_> = (0..rng
                    .random_range(MIN_SIMD_BATCH_SIZE - 1..=HASH_BATCH_SIZE))
                    .map(|offset| &bytes[offset..][..rng.random_range(min_size..=max_size)])
                    .collect();
                for (message, digest) in messages.iter().zip(hash_batch(&messages)) {
                    assert_eq!(
                        Hash(digest),
                        Hash::compute(message),
                        "size {}",
                        message.len()
                    );
                }
            }
        }
    }
}
