//! Longest matches among IPv4 prefixes of at most 24 bits, by indexing arrays with the address.
//!
//! A lookup has two uncached reads and no unpredictable branch, so the processor overlaps the
//! reads of consecutive lookups (`journal/115-direct-lookup.md`).

use foldhash::HashMap;

use crate::Entry;
use crate::pool::advise_huge_pages;
use crate::prefetch::prefetch_value;

/// The longest prefix that [`DirectIndex`] holds.
pub(super) const MAX_DIRECT_LENGTH: u8 = 24;
/// The longest prefix in [`Block::short_match`].
const BLOCK_LENGTH: u8 = 16;
const BLOCK_COUNT: usize = 1 << BLOCK_LENGTH;
const SLOTS_PER_BLOCK: usize = 1 << (MAX_DIRECT_LENGTH - BLOCK_LENGTH);
/// There are fewer than 2^25 prefixes of at most 24 bits.
const INDEX_BITS: u8 = MAX_DIRECT_LENGTH + 1;
/// Arrays get huge pages once the table has this many entries.
const MIN_HUGE_PAGE_ENTRY_COUNT: usize = 100_000;

/// A prefix length plus one, then the index of the prefix's entry. The longer match is the greater
/// value, and the default is no match.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Match(u32);

/// The addresses of one /16.
#[derive(Clone, Copy, Default)]
struct Block {
    short_match: Match,
    /// The index of the block's first slot. Blocks without prefixes of 17 to 24 bits share slot 0.
    first_slot: u32,
}

#[derive(Clone)]
pub(super) struct DirectIndex {
    blocks: Vec<Block>,
    /// The longest match of 17 to 24 bits of each /24. At most 64 MiB.
    slots: Vec<Match>,
    entries: Vec<Entry>,
    /// Indexes into `entries`, by [`get_prefix_number`].
    entry_indexes: HashMap<u32, u32>,
}

/// Returns a 1 bit followed by the first `length` bits of `address`.
fn get_prefix_number(address: u32, length: u8) -> u32 {
    1 << length | address.unbounded_shr(32 - u32::from(length))
}

fn get_block_index(address: u32) -> usize {
    (address >> (32 - BLOCK_LENGTH)) as usize
}

impl Match {
    fn new(length: u8, entry_index: u32) -> Self {
        Self(u32::from(length + 1) << INDEX_BITS | entry_index)
    }
}

impl Block {
    fn get_slot_index(self, address: u32) -> usize {
        self.first_slot as usize + (address >> (32 - MAX_DIRECT_LENGTH)) as usize % SLOTS_PER_BLOCK
    }
}

impl DirectIndex {
    /// `entry_count` is the expected size.
    pub fn new(entry_count: usize) -> Self {
        let mut slots = Vec::with_capacity((1 + entry_count.min(BLOCK_COUNT)) * SLOTS_PER_BLOCK);
        let mut entries = Vec::with_capacity(2 * entry_count);
        if entry_count >= MIN_HUGE_PAGE_ENTRY_COUNT {
            advise_huge_pages(slots.spare_capacity_mut());
            advise_huge_pages(entries.spare_capacity_mut());
        }
        slots.resize(SLOTS_PER_BLOCK, Match::default());
        Self {
            blocks: vec![Block::default(); BLOCK_COUNT],
            slots,
            entries,
            entry_indexes: HashMap::default(),
        }
    }

    /// `length` is at most [`MAX_DIRECT_LENGTH`].
    pub fn insert_entry(&mut self, address: u32, length: u8, entry: Entry) {
        let (number, is_live) = (get_prefix_number(address, length), entry.route.is_some());
        let next_index = self.entries.len() as u32;
        let index = *self.entry_indexes.entry(number).or_insert(next_index);
        let was_live = if index == next_index {
            self.entries.push(entry);
            false
        } else {
            let old = std::mem::replace(&mut self.entries[index as usize], entry);
            old.route.is_some()
        };
        let own_match = Match::new(length, index);
        if is_live && !was_live {
            self.update_matches(address, length, |old| old.max(own_match));
        } else if was_live && !is_live {
            let covering = self.find_covering_match(address, length);
            let replace = |old| if old == own_match { covering } else { old };
            self.update_matches(address, length, replace);
        }
    }

    /// Returns the longest route that is shorter than `length` and stored in the same array.
    fn find_covering_match(&self, address: u32, length: u8) -> Match {
        let min_length = u8::from(length > BLOCK_LENGTH) * (BLOCK_LENGTH + 1);
        let mut matches = (min_length..length).rev().filter_map(|length| {
            let index = *(self.entry_indexes).get(&get_prefix_number(address, length))?;
            let is_live = self.entries[index as usize].route.is_some();
            is_live.then(|| Match::new(length, index))
        });
        matches.next().unwrap_or_default()
    }

    /// Applies `update` to each stored match that a prefix of `length` can be.
    fn update_matches(&mut self, address: u32, length: u8, update: impl Fn(Match) -> Match) {
        let blocks = &mut self.blocks[get_block_index(address)..];
        if length <= BLOCK_LENGTH {
            for block in &mut blocks[..1 << (BLOCK_LENGTH - length)] {
                block.short_match = update(block.short_match);
            }
            return;
        }
        if blocks[0].first_slot == 0 {
            blocks[0].first_slot = self.slots.len() as u32;
            self.slots.extend([Match::default(); SLOTS_PER_BLOCK]);
        }
        let slots = &mut self.slots[blocks[0].get_slot_index(address)..];
        for slot in &mut slots[..1 << (MAX_DIRECT_LENGTH - length)] {
            *slot = update(*slot);
        }
    }

    pub fn prefetch_slot(&self, address: u32) {
        prefetch_value(&self.slots[self.blocks[get_block_index(address)].get_slot_index(address)]);
    }

    /// Returns the length and the entry of the longest prefix of `address` that has a route.
    #[inline]
    pub fn find_longest_match(&self, address: u32) -> Option<(u8, &Entry)> {
        let block = self.blocks[get_block_index(address)];
        let Match(found) = self.slots[block.get_slot_index(address)].max(block.short_match);
        let length = (found >> INDEX_BITS).checked_sub(1)?;
        Some((
            length as u8,
            &self.entries[found as usize % (1 << INDEX_BITS)],
        ))
    }
}
