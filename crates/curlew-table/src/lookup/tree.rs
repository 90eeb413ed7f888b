//! Longest matches in a path-compressed tree bitmap with one level per address byte.

use crate::Entry;
use crate::prefetch::prefetch_value;
use crate::prefix::build_mask;

/// A map from the positions `0..64 * WORD_COUNT`, stored as a bitmap and the values in order.
#[derive(Clone)]
struct SparseArray<T, const WORD_COUNT: usize> {
    bitmap: [u64; WORD_COUNT],
    /// The number of values before each word of `bitmap`.
    ranks: [u16; WORD_COUNT],
    values: Box<[T]>,
}

impl<T, const WORD_COUNT: usize> SparseArray<T, WORD_COUNT> {
    fn new() -> Self {
        Self {
            bitmap: [0; WORD_COUNT],
            ranks: [0; WORD_COUNT],
            values: Box::default(),
        }
    }

    fn contains(&self, position: usize) -> bool {
        self.bitmap[position / 64] >> (position % 64) & 1 == 1
    }

    fn get_rank(&self, position: usize) -> usize {
        let lower_bits = self.bitmap[position / 64] & ((1 << (position % 64)) - 1);
        usize::from(self.ranks[position / 64]) + lower_bits.count_ones() as usize
    }

    fn get(&self, position: usize) -> Option<&T> {
        self.contains(position)
            .then(|| &self.values[self.get_rank(position)])
    }

    fn get_or_insert_with(&mut self, position: usize, build_value: impl FnOnce() -> T) -> &mut T {
        let rank = self.get_rank(position);
        if !self.contains(position) {
            let mut values = std::mem::take(&mut self.values).into_vec();
            values.reserve_exact(1);
            values.insert(rank, build_value());
            self.values = values.into_boxed_slice();
            self.bitmap[position / 64] |= 1 << (position % 64);
            self.ranks[position / 64 + 1..]
                .iter_mut()
                .for_each(|rank| *rank += 1);
        }
        &mut self.values[rank]
    }
}

/// The prefixes that start with the first `depth` bytes of `bits` and are longer than those.
#[derive(Clone)]
pub(super) struct IndexNode {
    bits: u128,
    depth: u8,
    /// The prefixes that end within the next byte, at the positions of [`get_position`].
    entries: SparseArray<Entry, 8>,
    children: SparseArray<IndexNode, 4>,
}

/// Numbers the prefixes of a byte like the nodes of a binary heap.
fn get_position(byte: usize, bit_count: u8) -> usize {
    (256 | byte) >> (8 - bit_count)
}

fn get_byte(bits: u128, index: u8) -> usize {
    bits.to_be_bytes()[usize::from(index)].into()
}

impl IndexNode {
    pub fn new(bits: u128, depth: u8) -> Self {
        Self {
            bits: bits & build_mask(8 * depth),
            depth,
            entries: SparseArray::new(),
            children: SparseArray::new(),
        }
    }

    fn count_common_bytes(&self, bits: u128) -> u8 {
        ((self.bits ^ bits).leading_zeros() / 8) as u8
    }

    pub fn insert_entry(&mut self, bits: u128, length: u8, entry: Entry) {
        let entry_depth = length.saturating_sub(1) / 8;
        let common_depth = self.count_common_bytes(bits).min(entry_depth);
        if common_depth < self.depth {
            let child = std::mem::replace(self, Self::new(bits, common_depth));
            self.children
                .get_or_insert_with(get_byte(child.bits, common_depth), || child);
        }
        let byte = get_byte(bits, self.depth);
        if entry_depth == self.depth {
            let position = get_position(byte, length - 8 * self.depth);
            let slot = self.entries.get_or_insert_with(position, || entry.clone());
            *slot = entry;
        } else {
            let child = self
                .children
                .get_or_insert_with(byte, || Self::new(bits, entry_depth));
            child.insert_entry(bits, length, entry);
        }
    }

    /// Returns the length and entry of each prefix of this node that matches `byte`, longest first.
    fn iter_entries(&self, byte: usize) -> impl Iterator<Item = (u8, &Entry)> {
        (0..9).rev().filter_map(move |bit_count| {
            Some((
                8 * self.depth + bit_count,
                self.entries.get(get_position(byte, bit_count))?,
            ))
        })
    }

    pub fn find_longest_match(&self, bits: u128) -> Option<(u8, &Entry)> {
        if self.count_common_bytes(bits) < self.depth {
            return None;
        }
        let byte = get_byte(bits, self.depth);
        self.children
            .get(byte)
            .inspect(|child| prefetch_value(*child))
            .and_then(|child| child.find_longest_match(bits))
            .or_else(|| {
                self.iter_entries(byte)
                    .find(|(_, entry)| entry.route.is_some())
            })
    }

    /// Prefetches the next read of a lookup of `bits`, and returns it if it is a node.
    pub fn prefetch_next(&self, bits: u128) -> Option<&Self> {
        let byte = get_byte(bits, self.depth);
        let child = self.children.get(byte);
        if let Some(child) = child {
            prefetch_value(child);
        } else if let Some((_, entry)) = self.iter_entries(byte).next() {
            prefetch_value(entry);
        }
        child
    }
}
