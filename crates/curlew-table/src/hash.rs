//! SHA-256 digests.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, block_api::compress256};

use crate::{Error, Result};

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
    pub fn compute(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

/// The number of messages that [`hash_padded_messages`] interleaves.
pub(crate) const LANE_COUNT: usize = 4;
const BLOCK_BYTES: usize = 64;
/// The initial hash value of SHA-256.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Appends the SHA-256 padding of the message `buffer[start..]`.
pub(crate) fn pad_message(buffer: &mut Vec<u8>, start: usize) {
    let size = buffer.len() - start;
    let bit_count = (size as u64 * 8).to_be_bytes();
    buffer.push(0x80);
    buffer.extend_from_slice(&[0; BLOCK_BYTES]);
    buffer.truncate(
        start + (size + 1 + bit_count.len()).next_multiple_of(BLOCK_BYTES) - bit_count.len(),
    );
    buffer.extend_from_slice(&bit_count);
}

/// Equals [`Hash::compute`] of each message before [`pad_message`]. Alternating between independent
/// messages lets the processor overlap their compressions (`journal/011-join-speed.md`).
pub(crate) fn hash_padded_messages(messages: [&[u8]; LANE_COUNT]) -> [Hash; LANE_COUNT] {
    let mut lanes = messages.map(|message| (INITIAL_STATE, message.as_chunks::<BLOCK_BYTES>().0));
    for index in 0..lanes
        .iter()
        .map(|(_, blocks)| blocks.len())
        .max()
        .unwrap_or(0)
    {
        for (state, blocks) in &mut lanes {
            if let Some(block) = blocks.get(index) {
                compress256(state, std::slice::from_ref(block));
            }
        }
    }
    lanes.map(|(state, _)| {
        let mut hash = Hash::default();
        hash.0
            .copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
        hash
    })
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
    use super::*;

    #[test]
    fn interleaved_hashes_equal_sha256() {
        for size in 0..300 {
            let messages: [_; LANE_COUNT] =
                std::array::from_fn(|lane| vec![lane as u8 + 1; size + 50 * lane]);
            let mut padded = messages.clone();
            padded
                .iter_mut()
                .for_each(|message| pad_message(message, 0));
            assert_eq!(
                hash_padded_messages(padded.each_ref().map(Vec::as_slice)),
                messages.map(|message| Hash::compute(&message))
            );
        }
    }
}
