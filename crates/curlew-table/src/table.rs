//! The immutable table and its lattice operations (`docs/protocol.md` section 2).

use std::{fmt, net::IpAddr, ops::RangeInclusive, sync::Arc};

use crate::delta::{encode_records, sort_records};
use crate::diff::iter_undominated;
use crate::encoding::EncodedRecord;
use crate::join::{MAX_PASS_RECORD_COUNT, join_records};
use crate::key::{DIGIT_BITS, IPV4_KIND, IPV6_KIND, Key, is_entry_kind};
use crate::node::Node;
use crate::prefix::{build_mask, get_address_bits};
use crate::version::Version;
use crate::{
    BootRecord, DEFAULT_ORIGIN_ID, Delta, Entry, Hash, KeyRange, NodeKey, Prefix, Record,
    RecordKey, Route,
};

/// A longer input is joined in batches of this many records, which bounds temporary memory.
const MAX_BATCH_RECORD_COUNT: usize = 1 << 19;
/// The largest number of ranges that [`Table::split_key_space`] returns.
pub const MAX_KEY_RANGE_COUNT: usize = 4096;

/// A map from each key to its highest-ranked record. Clones share all memory, and the root
/// depends on the contents alone.
///
/// The methods that name no origin, such as [`Self::get_entry`], read the origin `default`.
#[derive(Clone, Default)]
pub struct Table {
    /// `None` for the default table.
    pub(crate) version: Option<Arc<Version>>,
}

impl Table {
    pub(crate) fn get_root_node(&self) -> &Node {
        self.version
            .as_deref()
            .map_or(&Node::EMPTY, Version::get_root)
    }

    pub fn get_root(&self) -> Hash {
        self.get_root_node().get_hash()
    }

    /// Returns the number of routes of all origins.
    pub fn get_route_count(&self) -> usize {
        self.get_root_node().get_counts().get_route_count()
    }

    /// Returns the number of routes and tombstones of all origins.
    pub fn get_entry_count(&self) -> usize {
        (self.get_root_node().count_by_kind(is_entry_kind)).get_record_count()
    }

    /// Returns the number of records of all kinds.
    pub fn get_record_count(&self) -> usize {
        self.get_root_node().get_record_count()
    }

    pub fn get_record(&self, key: &RecordKey) -> Option<Record> {
        let record = self.get_root_node().find_record(&Key::from_record_key(key));
        record.map(EncodedRecord::decode)
    }

    pub fn contains_key(&self, key: &RecordKey) -> bool {
        (self.get_root_node().find_record(&Key::from_record_key(key))).is_some()
    }

    pub fn get_entry(&self, prefix: &Prefix) -> Option<Entry> {
        self.get_origin_entry(prefix, DEFAULT_ORIGIN_ID)
    }

    pub fn get_boot_record(&self, node_key: &NodeKey) -> Option<BootRecord> {
        match self.get_record(&RecordKey::Boot(*node_key))? {
            Record::Boot(_, boot_record) => Some(boot_record),
            _ => None,
        }
    }

    /// Returns the most specific prefix that contains `address` and has a route.
    pub fn find_longest_match(&self, address: IpAddr) -> Option<(Prefix, Entry)> {
        let mut leaves = self.iter_covering_leaves(address.into(), Key::from_prefix);
        leaves.find_map(|(leaf, lengths)| {
            let min_length = *lengths.start();
            let matches = leaf.iter_leaf_records().filter(|record| {
                record.get_prefix().is_some_and(|prefix| {
                    prefix.contains_address(address) && prefix.get_length() >= min_length
                }) && record.get_kind() <= IPV6_KIND
                    && record.is_live_route()
            });
            matches.last()?.decode_entry()
        })
    }

    /// Returns the leaves to which `build_key` maps `prefix` and the prefixes that contain it, longest
    /// first, each with the lengths of those prefixes.
    #[inline(always)]
    pub(crate) fn iter_covering_leaves(
        &self,
        prefix: Prefix,
        build_key: impl Fn(&Prefix) -> Key,
    ) -> impl Iterator<Item = (&Node, RangeInclusive<u8>)> {
        let address = prefix.get_address();
        let (bits, mut next_length) = (get_address_bits(address), Some(prefix.get_length()));
        std::iter::from_fn(move || {
            let max_length = next_length?;
            let key = build_key(&Prefix::from_bits(address.is_ipv6(), bits, max_length));
            let (leaf, digit_count) = self.get_root_node().find_leaf(&key);
            // A shorter prefix is in the same leaf if it keeps all set bits that selected the leaf.
            let bit_count = (digit_count * DIGIT_BITS).saturating_sub(8);
            let min_length = if bit_count <= max_length.into() {
                128 - (bits & build_mask(bit_count as u8)).trailing_zeros() as u8
            } else {
                max_length
            };
            next_length = min_length.checked_sub(1);
            Some((leaf, min_length..=max_length))
        })
    }

    /// Returns all records in key order.
    pub fn iter(&self) -> impl Iterator<Item = Record> + '_ {
        self.get_root_node()
            .iter_records(KeyRange::FULL)
            .map(EncodedRecord::decode)
    }

    /// Returns the prefixes that have a route, in key order.
    pub fn iter_routes(&self) -> impl Iterator<Item = (Prefix, Route)> + '_ {
        self.get_root_node()
            .iter_records(KeyRange::from_kinds(IPV4_KIND, IPV6_KIND))
            .filter_map(EncodedRecord::decode_entry)
            .filter_map(|(prefix, entry)| Some((prefix, entry.route?)))
    }

    /// Returns the join with `records`, which may be unsorted and may repeat keys.
    #[must_use]
    pub fn join_records(&self, records: impl IntoIterator<Item = Record>) -> Table {
        let mut table = self.clone();
        table.extend(records);
        table
    }

    fn join_encoded(&mut self, unsorted_records: &[u8]) {
        let mut records = sort_records(unsorted_records).peekable();
        while records.peek().is_some() {
            *self = self.join_sorted(records.by_ref().take(MAX_PASS_RECORD_COUNT));
        }
    }

    /// Equals `join_records(delta.iter())`, but does not decode or sort the records.
    #[must_use]
    pub fn join_delta(&self, delta: &Delta) -> Table {
        self.join_sorted(delta.iter_encoded())
    }

    /// Returns the join, and the records of `delta` that this table does not dominate. Those equal the
    /// join's [`Self::diff`] from this table, which would also read the siblings of each changed node.
    pub fn join_and_reduce_delta(&self, delta: Delta) -> (Table, Delta) {
        let (version, may_have_lost_record) =
            join_records(self.version.as_ref(), delta.iter_encoded());
        let version = version.or_else(|| self.version.clone());
        if !may_have_lost_record {
            return (Table { version }, delta);
        }
        let reduced = Delta::from_sorted(delta.iter_encoded().filter(|record| {
            let older = self.get_root_node().find_record(&record.to_key());
            older.is_none_or(|older| older.get_value() < record.get_value())
        }));
        (Table { version }, reduced)
    }

    #[must_use]
    pub fn join_deltas(self, deltas: &[Delta]) -> Table {
        deltas
            .iter()
            .fold(self, |table, delta| table.join_delta(delta))
    }

    #[must_use]
    pub fn join(&self, other: &Table) -> Table {
        if other.dominates(self) {
            return other.clone();
        }
        self.join_sorted(iter_undominated(
            other.get_root_node(),
            self.get_root_node(),
        ))
    }

    /// Returns whether `other <= self` in the lattice.
    pub fn dominates(&self, other: &Table) -> bool {
        self.get_record_count() >= other.get_record_count()
            && iter_undominated(other.get_root_node(), self.get_root_node())
                .next()
                .is_none()
    }

    /// Returns whether this table holds `record` or a higher-ranked record of its key.
    pub fn dominates_record(&self, record: &Record) -> bool {
        self.get_record(&record.get_key()).as_ref() >= Some(record)
    }

    /// Returns the records of this table that `older` does not dominate.
    pub fn diff(&self, older: &Table) -> Delta {
        Delta::from_sorted(iter_undominated(
            self.get_root_node(),
            older.get_root_node(),
        ))
    }

    /// Returns [`Self::diff`] in parts of at most `max_record_count` records, each built on demand.
    pub fn iter_diff_parts<'a>(
        &'a self,
        older: &'a Table,
        max_record_count: usize,
    ) -> impl Iterator<Item = Delta> {
        let mut records = iter_undominated(self.get_root_node(), older.get_root_node());
        std::iter::repeat_with(move || Delta::from_sorted(records.by_ref().take(max_record_count)))
            .take_while(|part| !part.is_empty())
    }

    /// Returns the prefixes whose entry differs from `other`'s, or exists in only one table.
    pub fn list_changed_prefixes(&self, other: &Table) -> Vec<Prefix> {
        self.list_changed_origin_prefixes(other, |origin_id| origin_id == DEFAULT_ORIGIN_ID)
    }

    /// Joins `records`, which have strictly increasing keys.
    pub(crate) fn join_sorted<'a>(
        &self,
        records: impl Iterator<Item = EncodedRecord<'a>>,
    ) -> Table {
        let (version, _) = join_records(self.version.as_ref(), records);
        Table {
            version: version.or_else(|| self.version.clone()),
        }
    }

    /// Returns the first `max_record_count` records of `range`, and the remainder of `range` if it
    /// holds more records.
    pub fn read_range(
        &self,
        range: KeyRange,
        max_record_count: usize,
    ) -> (Delta, Option<KeyRange>) {
        let mut records = self.get_root_node().iter_records(range);
        let delta = Delta::from_sorted(records.by_ref().take(max_record_count));
        (
            delta,
            records
                .next()
                .and_then(|record| KeyRange::new(record.to_key(), range.end)),
        )
    }

    /// Partitions [`KeyRange::FULL`] into 1 to `part_count` ranges with about equal record counts.
    /// A small table yields fewer ranges. Check a peer's ranges with [`KeyRange::is_partitioned_by`].
    pub fn split_key_space(&self, part_count: usize) -> Vec<KeyRange> {
        let part_size = self
            .get_record_count()
            .div_ceil(part_count.clamp(1, MAX_KEY_RANGE_COUNT));
        let mut ranges = Vec::new();
        let (mut start, mut record_count) = (Key::MIN, 0);
        for subtree in self
            .get_root_node()
            .iter_subtrees(KeyRange::FULL, part_size / 16)
        {
            if record_count >= (ranges.len() + 1) * part_size {
                let end = subtree.get_lower_bound();
                ranges.push(KeyRange { start, end });
                start = end;
            }
            record_count += subtree.get_record_count();
        }
        ranges.push(KeyRange {
            start,
            end: Key::MAX,
        });
        ranges
    }
}

impl Extend<Record> for Table {
    /// Like [`Table::join_records`], but reuses the memory of replaced nodes as it proceeds.
    fn extend<I: IntoIterator<Item = Record>>(&mut self, records: I) {
        let mut records = records.into_iter().peekable();
        while records.peek().is_some() {
            self.join_encoded(&encode_records(
                records.by_ref().take(MAX_BATCH_RECORD_COUNT),
            ));
        }
    }
}

impl FromIterator<Record> for Table {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        Self::default().join_records(records)
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.get_root() == other.get_root()
    }
}

impl Eq for Table {}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Table")
            .field("root", &self.get_root())
            .field("record_count", &self.get_record_count())
            .finish()
    }
}
