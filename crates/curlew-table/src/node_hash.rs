//! The hashes of trie nodes, one at a time or in batches.
//!
//! BLAKE3 hashes up to 16 messages of equal size in the lanes of one vector register. The messages
//! must be whole blocks, which is why the format pads them (`journal/111-node-hash.md`).

use std::ops::Range;

use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};

use crate::Hash;

/// The number of messages in a full batch: the lanes of AVX-512.
const LANE_COUNT: usize = 16;
/// The narrowest vector instructions hash this many messages in about the time of one.
const MIN_LANE_COUNT: usize = 4;
/// A longer message has several BLAKE3 chunks, and is hashed alone.
const MAX_BATCHED_BLOCK_COUNT: usize = CHUNK_LEN / BLOCK_LEN;

/// The key words and the flags of BLAKE3's unkeyed mode, which the library does not export.
const KEY_WORDS: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const CHUNK_START_FLAG: u8 = 1;
const CHUNK_END_FLAG: u8 = 2;
const ROOT_FLAG: u8 = 8;

/// Returns the BLAKE3 hash of `message`, padded with zeros to a multiple of 64 bytes.
pub(crate) fn hash_message(message: &[u8]) -> Hash {
    let padding_size = message.len().next_multiple_of(BLOCK_LEN) - message.len();
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(message)
        .update(&[0; BLOCK_LEN][..padding_size]);
    Hash(hasher.finalize().into())
}

type Hashes = [[u8; OUT_LEN]; LANE_COUNT];

/// Hashes 1 to [`LANE_COUNT`] concatenated messages of `SIZE` bytes.
fn hash_lanes<const SIZE: usize>(messages: &[u8]) -> Hashes {
    let messages = messages.as_chunks::<SIZE>().0;
    let lanes: [_; LANE_COUNT] =
        std::array::from_fn(|lane| &messages[lane.min(messages.len() - 1)]);
    let mut hashes = Hashes::default();
    Platform::detect().hash_many(
        &lanes[..messages.len().next_power_of_two().max(MIN_LANE_COUNT)],
        &KEY_WORDS,
        0,
        IncrementCounter::No,
        0,
        CHUNK_START_FLAG,
        CHUNK_END_FLAG | ROOT_FLAG,
        hashes.as_flattened_mut(),
    );
    hashes
}

macro_rules! list_lane_hashers {
    ($($block_count:literal)*) => { [$(hash_lanes::<{ $block_count * BLOCK_LEN }>),*] };
}

/// Indexed like [`BatchHasher::batches`].
const LANE_HASHERS: [fn(&[u8]) -> Hashes; MAX_BATCHED_BLOCK_COUNT] =
    list_lane_hashers!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);

/// Padded messages of one size.
#[derive(Default)]
struct Batch {
    messages: Vec<u8>,
    ids: Vec<usize>,
}

/// Computes [`hash_message`] of several messages at once.
#[derive(Default)]
pub(crate) struct BatchHasher {
    /// Indexed by a message's number of blocks minus one.
    batches: [Batch; MAX_BATCHED_BLOCK_COUNT],
}

impl BatchHasher {
    /// Queues `message`, and passes the id and hash of some queued messages to `set_hash`.
    #[inline(always)]
    pub fn queue_message(
        &mut self,
        message: &[u8],
        id: usize,
        mut set_hash: impl FnMut(usize, Hash),
    ) {
        let index = message.len().wrapping_sub(1) / BLOCK_LEN;
        let Some(Batch { messages, ids }) = self.batches.get_mut(index) else {
            return set_hash(id, hash_message(message));
        };
        if ids.is_empty() {
            ids.reserve(LANE_COUNT);
            messages.reserve((LANE_COUNT * (index + 1) + 1) * BLOCK_LEN);
        }
        ids.push(id);
        messages.extend_from_slice(message);
        messages.extend_from_slice(&[0; BLOCK_LEN]);
        messages.truncate(ids.len() * (index + 1) * BLOCK_LEN);
        if ids.len() == LANE_COUNT {
            self.flush_batch(index, &mut set_hash);
        }
    }

    /// Passes the id and hash of every queued message to `set_hash`.
    pub fn flush_messages(&mut self, mut set_hash: impl FnMut(usize, Hash)) {
        for index in 0..MAX_BATCHED_BLOCK_COUNT {
            if !self.batches[index].ids.is_empty() {
                self.flush_batch(index, &mut set_hash);
            }
        }
    }

    fn flush_batch(&mut self, index: usize, set_hash: &mut impl FnMut(usize, Hash)) {
        let Batch { messages, ids } = &mut self.batches[index];
        if let [id] = ids[..] {
            set_hash(id, Hash(blake3::hash(messages).into()));
        } else {
            for (id, hash) in ids.iter().zip(&LANE_HASHERS[index](messages)) {
                set_hash(*id, Hash(*hash));
            }
        }
        ids.clear();
        messages.clear();
    }
}

/// The hashed bytes of the nodes of a trie, with gaps for the hashes of their children.
pub(crate) struct MessageTree {
    /// The gap for the root's hash, then the messages.
    bytes: Vec<u8>,
    /// Each message's level, range in `bytes`, and the offset of the gap for its hash.
    messages: Vec<(usize, Range<usize>, usize)>,
}

impl MessageTree {
    pub const ROOT_GAP_OFFSET: usize = 0;

    pub fn with_capacity(size: usize) -> Self {
        let mut bytes = Vec::with_capacity(OUT_LEN + size);
        bytes.resize(OUT_LEN, 0);
        Self {
            bytes,
            messages: Vec::new(),
        }
    }

    /// Adds a message of `start` and `gap_count` gaps, and returns the offsets of those. Its hash
    /// fills the gap at `gap_offset`, which must be in a message of a higher `level`.
    pub fn add_message(
        &mut self,
        start: &[u8],
        gap_count: usize,
        level: usize,
        gap_offset: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        let offset = self.bytes.len();
        let gaps = offset + start.len()..offset + start.len() + gap_count * OUT_LEN;
        self.bytes.extend_from_slice(start);
        self.bytes.resize(gaps.end, 0);
        self.messages.push((level, offset..gaps.end, gap_offset));
        gaps.step_by(OUT_LEN)
    }

    pub fn fill_gap(&mut self, gap_offset: usize, hash: Hash) {
        self.bytes[gap_offset..][..OUT_LEN].copy_from_slice(&hash.0);
    }

    pub fn compute_root(mut self) -> Hash {
        let mut messages = std::mem::take(&mut self.messages);
        messages.sort_unstable_by_key(|(level, ..)| *level);
        let (mut hasher, mut hashes) = (BatchHasher::default(), Vec::new());
        for level in messages.chunk_by(|left, right| left.0 == right.0) {
            let mut set_hash = |gap_offset, hash| hashes.push((gap_offset, hash));
            for (_, range, gap_offset) in level {
                hasher.queue_message(&self.bytes[range.clone()], *gap_offset, &mut set_hash);
            }
            hasher.flush_messages(set_hash);
            for (gap_offset, hash) in hashes.drain(..) {
                self.fill_gap(gap_offset, hash);
            }
        }
        Hash(*self.bytes.first_chunk().expect("the root has a gap"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batched_hashes_equal_blake3_of_the_padded_message() {
        for step in [1, 3, 5, 11, 40, 64] {
            let messages: Vec<Vec<u8>> = (0..2 * CHUNK_LEN)
                .step_by(step)
                .map(|size| (0..size).map(|index| (index * 7 + size) as u8).collect())
                .collect();
            let mut hashes = vec![None; messages.len()];
            let mut hasher = BatchHasher::default();
            for (id, message) in messages.iter().enumerate() {
                hasher.queue_message(message, id, |id, hash| hashes[id] = Some(hash));
            }
            hasher.flush_messages(|id, hash| hashes[id] = Some(hash));
            for (mut message, hash) in messages.into_iter().zip(hashes) {
                assert_eq!(hash, Some(hash_message(&message)));
                message.resize(message.len().next_multiple_of(BLOCK_LEN), 0);
                assert_eq!(hash, Some(Hash(blake3::hash(&message).into())));
            }
        }
    }
}
