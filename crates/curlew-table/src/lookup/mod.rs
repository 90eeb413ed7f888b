//! An index for longest matches. The Merkle trie takes more than ten dependent reads per lookup.

mod direct;
mod hashed;

use std::net::IpAddr;
use std::sync::Arc;

use direct::{DirectIndex, MAX_DIRECT_LENGTH};
use foldhash::HashSet;
use hashed::HashedIndex;

use crate::diff::iter_undominated;
use crate::encoding::EncodedRecord;
use crate::key::IPV6_KIND;
use crate::prefetch::prefetch_value;
use crate::prefix::get_address_bits;
use crate::{Entry, Prefix, Table};

/// The number of next-hop lists below which unused ones are kept.
const MIN_SWEEP_LIST_COUNT: usize = 1024;
/// The number of lookups whose cache misses [`LookupIndex::find_longest_matches`] overlaps.
const GROUP_ADDRESS_COUNT: usize = 64;

/// Answers [`Table::find_longest_match`] faster, from a mutable copy of the table's entries.
#[derive(Clone)]
pub struct LookupIndex {
    table: Table,
    direct: DirectIndex,
    /// One bit per IPv4 /20, set if it contains a prefix that is too long for `direct`.
    long_prefix_bitmap: Vec<u64>,
    /// The IPv4 prefixes that are too long for `direct`, then the IPv6 prefixes.
    hashed: [HashedIndex; 2],
    /// At most twice the number of lists that were in use at the last sweep.
    next_hop_lists: HashSet<Arc<[IpAddr]>>,
    sweep_list_count: usize,
    expected_entry_count: usize,
}

/// Returns the word index and the mask of `address` in `long_prefix_bitmap`.
fn get_bitmap_position(address: u32) -> (usize, u64) {
    let position = address as usize >> 12;
    (position / 64, 1 << (position % 64))
}

impl Default for LookupIndex {
    fn default() -> Self {
        Self {
            table: Table::default(),
            direct: DirectIndex::new(0),
            long_prefix_bitmap: vec![0; get_bitmap_position(u32::MAX).0 + 1],
            hashed: [HashedIndex::new(), HashedIndex::new()],
            next_hop_lists: HashSet::default(),
            sweep_list_count: MIN_SWEEP_LIST_COUNT,
            expected_entry_count: 0,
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
    /// if `table` dominates the previous one, and to the size of `table` otherwise or whenever that
    /// size has doubled.
    pub fn set_table(&mut self, table: &Table) {
        if self.is_undersized(table.get_entry_count()) || !table.dominates(&self.table) {
            *self = Self::with_capacity(table.get_entry_count());
        }
        let previous = std::mem::replace(&mut self.table, table.clone());
        for (prefix, entry) in iter_undominated(table.get_root_node(), previous.get_root_node())
            .take_while(|record| record.get_kind() <= IPV6_KIND)
            .filter_map(EncodedRecord::decode_entry)
        {
            self.insert_entry(prefix, entry);
        }
    }

    /// Returns an empty index with room for `entry_count` entries, for [`Self::insert_entry`].
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            direct: DirectIndex::new(entry_count),
            expected_entry_count: entry_count,
            ..Self::default()
        }
    }

    /// Whether a new index for `entry_count` entries is better: it has arrays of the right size.
    pub fn is_undersized(&self, entry_count: usize) -> bool {
        entry_count > 2 * self.expected_entry_count
    }

    /// Sets the entry of `prefix`, whatever its rank. A tombstone removes the route. An index is
    /// filled either by this method or by [`Self::set_table`].
    #[inline]
    pub fn insert_entry(&mut self, prefix: Prefix, mut entry: Entry) {
        if let Some(route) = &mut entry.route {
            self.intern_next_hops(&mut route.next_hops);
        }
        let address = prefix.get_address();
        if let IpAddr::V4(address) = address {
            if prefix.get_length() <= MAX_DIRECT_LENGTH {
                return (self.direct).insert_entry(address.to_bits(), prefix.get_length(), entry);
            }
            let (index, mask) = get_bitmap_position(address.to_bits());
            self.long_prefix_bitmap[index] |= mask;
        }
        self.hashed[usize::from(address.is_ipv6())].insert_entry(
            get_address_bits(address),
            prefix.get_length(),
            entry,
        );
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
    #[inline(always)]
    pub fn find_longest_match(&self, address: IpAddr) -> Option<(Prefix, &Entry)> {
        Some(build_match(address, self.find_entry(address)?))
    }

    /// Returns the length and the entry of the longest match, without reading the entry.
    #[inline(always)]
    fn find_entry(&self, address: IpAddr) -> Option<(u8, &Entry)> {
        let bits = get_address_bits(address);
        let IpAddr::V4(address) = address else {
            return self.hashed[1].find_longest_match(bits);
        };
        let (index, mask) = get_bitmap_position(address.to_bits());
        if self.long_prefix_bitmap[index] & mask != 0
            && let Some(found) = self.hashed[0].find_longest_match(bits)
        {
            return Some(found);
        }
        self.direct.find_longest_match(address.to_bits())
    }

    /// Looks up each of `addresses`. Faster than separate lookups unless their entries are cached.
    pub fn find_longest_matches(
        &self,
        addresses: &[IpAddr],
    ) -> impl Iterator<Item = Option<(Prefix, &Entry)>> {
        addresses.chunks(GROUP_ADDRESS_COUNT).flat_map(|group| {
            (group.iter().zip(self.prefetch_entries(group)))
                .map(|(&address, found)| Some(build_match(address, found?)))
        })
    }

    /// Returns [`Self::find_entry`] of each address of `group`.
    fn prefetch_entries(&self, group: &[IpAddr]) -> [Option<(u8, &Entry)>; GROUP_ADDRESS_COUNT] {
        for address in group {
            if let IpAddr::V4(address) = address {
                self.direct.prefetch_slot(address.to_bits());
            }
        }
        std::array::from_fn(|index| {
            let found = self.find_entry(*group.get(index)?);
            found.inspect(|(_, entry)| prefetch_value(*entry))
        })
    }
}

#[inline(always)]
fn build_match(address: IpAddr, (length, entry): (u8, &Entry)) -> (Prefix, &Entry) {
    let prefix = Prefix::from_bits(address.is_ipv6(), get_address_bits(address), length);
    (prefix, entry)
}
