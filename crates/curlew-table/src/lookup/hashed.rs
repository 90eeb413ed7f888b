//! Longest matches with one hash map per prefix length.
//!
//! A probe that fails reads only the map's control bytes, which fit in the processor's cache. So a
//! lookup has one uncached read, that of its result (`journal/186-ipv6-lookups.md`).

use foldhash::HashMap;

use crate::Entry;
use crate::prefix::build_mask;

/// The leading address bits that select an element of [`HashedIndex::block_lengths`].
const BLOCK_LENGTH: u8 = 16;
const MAX_LENGTH: u8 = 128;

/// The routes of one address family. Addresses are left-aligned.
#[derive(Clone)]
pub(super) struct HashedIndex {
    /// The entries that have a route, by prefix length and address.
    entries: Vec<HashMap<u128, Entry>>,
    /// For each /16, bit `length - 1` is set if a route of that length has ever overlapped it.
    block_lengths: Vec<u128>,
}

fn get_block_index(bits: u128) -> usize {
    (bits >> (MAX_LENGTH - BLOCK_LENGTH)) as usize
}

impl HashedIndex {
    pub fn new() -> Self {
        Self {
            entries: vec![HashMap::default(); usize::from(MAX_LENGTH) + 1],
            block_lengths: vec![0; 1 << BLOCK_LENGTH],
        }
    }

    pub fn insert_entry(&mut self, bits: u128, length: u8, entry: Entry) {
        let entries = &mut self.entries[usize::from(length)];
        if entry.route.is_none() {
            entries.remove(&bits);
        } else if entries.insert(bits, entry).is_none() && length > 0 {
            let block_count = 1 << BLOCK_LENGTH.saturating_sub(length);
            for lengths in &mut self.block_lengths[get_block_index(bits)..][..block_count] {
                *lengths |= 1 << (length - 1);
            }
        }
    }

    /// Returns the length and the entry of the longest prefix of `bits` that has a route.
    pub fn find_longest_match(&self, bits: u128) -> Option<(u8, &Entry)> {
        let mut lengths = self.block_lengths[get_block_index(bits)];
        loop {
            let length = MAX_LENGTH - lengths.leading_zeros() as u8;
            if let Some(entry) = self.entries[usize::from(length)].get(&(bits & build_mask(length)))
            {
                return Some((length, entry));
            }
            lengths ^= 1 << length.checked_sub(1)?;
        }
    }
}
