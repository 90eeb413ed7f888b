//! An index for longest matches: a path-compressed tree bitmap with one level per address byte.
//!
//! The Merkle trie takes more than ten dependent memory reads per lookup. This index takes three
//! nodes and one entry for an IPv4 /24.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;

use crate::diff::iter_undominated;
use crate::encoding::EncodedRecord;
use crate::prefetch::prefetch_value;
use crate::prefix::{build_mask, get_address_bits};
use crate::{Entry, Prefix, Table};

/// The number of next-hop lists below which unused ones are kept.
const MIN_SWEEP_LIST_COUNT: usize = 1024;
/// The number of lookups whose cache misses [`LookupIndex::find_longest_matches`] overlaps.
const GROUP_ADDRESS_COUNT: usize = 64;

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
struct IndexNode {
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
    fn new(bits: u128, depth: u8) -> Self {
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

    fn insert_entry(&mut self, bits: u128, length: u8, entry: Entry) {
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

    fn find_longest_match(&self, bits: u128) -> Option<(u8, &Entry)> {
        if self.count_common_bytes(bits) < self.depth {
            return None;
        }
        let byte = get_byte(bits, self.depth);
        self.children
            .get(byte)
            .and_then(|child| child.find_longest_match(bits))
            .or_else(|| {
                self.iter_entries(byte)
                    .find(|(_, entry)| entry.route.is_some())
            })
    }
}

/// Answers [`Table::find_longest_match`] faster, from a mutable copy of the table's entries.
#[derive(Clone)]
pub struct LookupIndex {
    table: Table,
    /// IPv4, then IPv6.
    roots: [IndexNode; 2],
    /// At most twice the number of lists that were in use at the last sweep.
    next_hop_lists: HashSet<Arc<[IpAddr]>>,
    sweep_list_count: usize,
}

impl Default for LookupIndex {
    fn default() -> Self {
        Self {
            table: Table::default(),
            roots: [IndexNode::new(0, 0), IndexNode::new(0, 0)],
            next_hop_lists: HashSet::new(),
            sweep_list_count: MIN_SWEEP_LIST_COUNT,
        }
    }
}

impl LookupIndex {
    pub fn new(table: &Table) -> Self {
        let mut index = Self::default();
        index.set_table(table);
        index
    }

    pub fn get_table(&self) -> &Table {
        &self.table
    }

    /// Indexes `table` instead of the previous one. The time is proportional to their difference
    /// if `table` dominates the previous one, and to the size of `table` otherwise.
    pub fn set_table(&mut self, table: &Table) {
        if !table.dominates(&self.table) {
            *self = Self::default();
        }
        let previous = std::mem::replace(&mut self.table, table.clone());
        for (prefix, mut entry) in iter_undominated(table.get_root_node(), previous.get_root_node())
            .filter_map(EncodedRecord::decode_entry)
        {
            if let Some(route) = &mut entry.route {
                self.intern_next_hops(&mut route.next_hops);
            }
            let address = prefix.get_address();
            self.roots[usize::from(address.is_ipv6())].insert_entry(
                get_address_bits(address),
                prefix.get_length(),
                entry,
            );
        }
    }

    fn intern_next_hops(&mut self, next_hops: &mut Arc<[IpAddr]>) {
        if let Some(interned) = self.next_hop_lists.get(next_hops) {
            *next_hops = interned.clone();
            return;
        }
        if self.next_hop_lists.len() >= self.sweep_list_count {
            self.next_hop_lists
                .retain(|list| Arc::strong_count(list) > 1);
            self.sweep_list_count = MIN_SWEEP_LIST_COUNT.max(2 * self.next_hop_lists.len());
        }
        self.next_hop_lists.insert(next_hops.clone());
    }

    /// Returns the most specific prefix that contains `address` and has a route.
    pub fn find_longest_match(&self, address: IpAddr) -> Option<(Prefix, &Entry)> {
        let bits = get_address_bits(address);
        let (length, entry) =
            self.roots[usize::from(address.is_ipv6())].find_longest_match(bits)?;
        Some((Prefix::from_bits(address.is_ipv6(), bits, length), entry))
    }

    /// Looks up each of `addresses`. Faster than separate lookups unless their entries are cached.
    pub fn find_longest_matches(
        &self,
        addresses: &[IpAddr],
    ) -> impl Iterator<Item = Option<(Prefix, &Entry)>> {
        addresses.chunks(GROUP_ADDRESS_COUNT).flat_map(|group| {
            self.prefetch_matches(group);
            group
                .iter()
                .map(|&address| self.find_longest_match(address))
        })
    }

    fn prefetch_matches(&self, addresses: &[IpAddr]) {
        let mut cursors: Vec<_> = addresses
            .iter()
            .map(|&address| {
                (
                    &self.roots[usize::from(address.is_ipv6())],
                    get_address_bits(address).to_be_bytes(),
                )
            })
            .collect();
        while !cursors.is_empty() {
            cursors.retain_mut(|(node, bytes)| {
                let byte = bytes[usize::from(node.depth)].into();
                if let Some(child) = node.children.get(byte) {
                    prefetch_value(child);
                    *node = child;
                    return true;
                }
                if let Some((_, entry)) = node.iter_entries(byte).next() {
                    prefetch_value(entry);
                }
                false
            });
        }
    }
}
