//! Nodes of the Merkle trie.
//!
//! A set of at most [`MAX_LEAF_RECORD_COUNT`] records is a leaf. A larger set is a branch on the
//! first digit in which its keys differ. The shape therefore depends on the keys alone.

use triomphe::{Arc, ThinArc};

use crate::Hash;
use crate::encoding::{EncodedRecord, EncodedRecords};
use crate::key::{BOOT_KIND, DIGIT_BITS, FAN_OUT, Key, KeyRange, count_common_digits, get_digit};
use crate::prefetch::{prefetch_node, prefetch_records};

pub(crate) const MAX_LEAF_RECORD_COUNT: usize = 32;
/// The first hashed byte of a branch. That of a leaf is a record's size, which is never 0.
pub(crate) const BRANCH_TAG: u8 = 0;

#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    pub hash: Hash,
    pub record_count: u32,
    pub route_count: u32,
}

#[derive(Clone, Default)]
pub(crate) enum Node {
    #[default]
    Empty,
    /// Concatenated records in key order.
    Leaf(ThinArc<Summary, u8>),
    Branch(Arc<Branch>),
}

/// The digits that all keys of a subtree share.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Path {
    digit_count: u8,
    digits: Key,
}

impl Path {
    pub const ROOT: Self = Self {
        digit_count: 0,
        digits: Key::MIN,
    };

    pub fn new(key: &[u8], digit_count: usize) -> Self {
        Self {
            digit_count: digit_count as u8,
            digits: Key::from_bytes(key).pad_digits(digit_count, 0),
        }
    }

    pub fn get_digit_count(&self) -> usize {
        self.digit_count.into()
    }

    pub fn get_first_key(&self) -> &Key {
        &self.digits
    }

    pub fn get_last_key(&self) -> Key {
        self.digits.pad_digits(self.get_digit_count(), u8::MAX)
    }

    pub fn append_digit(&self, digit: usize) -> Self {
        Self {
            digit_count: self.digit_count + 1,
            digits: self.digits.with_digit(self.get_digit_count(), digit),
        }
    }

    /// Returns how many leading digits of this path `key` has.
    pub fn count_matching_digits(&self, key: &[u8]) -> usize {
        count_common_digits(&self.digits.0, key).min(self.get_digit_count())
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.count_matching_digits(key) == self.get_digit_count()
    }

    /// Splits sorted `items`, whose keys all start with this path, by their next digit.
    #[inline(always)]
    pub fn split_by_digit<'a, T>(
        &self,
        mut items: &'a [T],
        get_key: impl Fn(&T) -> &[u8],
    ) -> [&'a [T]; FAN_OUT] {
        let mut parts = [&items[..0]; FAN_OUT];
        while let Some((first, rest)) = items.split_first() {
            let digit = self.get_next_digit(get_key(first));
            let count =
                1 + rest.partition_point(|item| self.get_next_digit(get_key(item)) == digit);
            (parts[digit], items) = items.split_at(count);
        }
        parts
    }

    pub fn is_shorter_than(&self, key: &[u8]) -> bool {
        self.get_digit_count() * DIGIT_BITS < key.len() * 8
    }

    /// Returns the digit of `key` that follows this path.
    pub fn get_next_digit(&self, key: &[u8]) -> usize {
        get_digit(key, self.get_digit_count())
    }
}

/// `summary` comes first so that it shares a cache line with the reference count.
#[repr(C)]
pub(crate) struct Branch {
    pub summary: Summary,
    pub children: [Node; FAN_OUT],
    pub path: Path,
}

/// Appends the hashed bytes of a branch that precede the hashes of its children.
pub(crate) fn write_branch_header(
    output: &mut Vec<u8>,
    path: &Path,
    is_child_empty: [bool; FAN_OUT],
) {
    let child_bitmap = is_child_empty
        .iter()
        .rev()
        .fold(0, |bitmap, is_empty| bitmap << 1 | u8::from(!is_empty));
    output.extend_from_slice(&[BRANCH_TAG, path.digit_count, child_bitmap]);
    output.extend_from_slice(&path.digits.0[..(path.get_digit_count() * DIGIT_BITS).div_ceil(8)]);
}

impl Node {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }

    pub fn get_summary(&self) -> Option<&Summary> {
        match self {
            Self::Empty => None,
            Self::Leaf(leaf) => Some(&leaf.header.header),
            Self::Branch(branch) => Some(&branch.summary),
        }
    }

    pub fn get_hash(&self) -> Hash {
        self.get_summary()
            .map_or_else(|| Hash::compute(&[]), |summary| summary.hash)
    }

    pub fn get_record_count(&self) -> usize {
        self.get_summary()
            .map_or(0, |summary| summary.record_count as usize)
    }

    pub fn get_route_count(&self) -> usize {
        self.get_summary()
            .map_or(0, |summary| summary.route_count as usize)
    }

    /// Boot records have the greatest keys, so this follows one path.
    pub fn count_boot_records(&self) -> usize {
        let Self::Branch(branch) = self else {
            return self
                .iter_leaf_records()
                .filter(|record| record.get_kind() == BOOT_KIND)
                .count();
        };
        if branch.path.get_digit_count() * DIGIT_BITS < 8 {
            branch.children[branch.path.get_next_digit(&[BOOT_KIND])].count_boot_records()
        } else if branch.path.digits.0[0] == BOOT_KIND {
            self.get_record_count()
        } else {
            0
        }
    }

    /// Returns the records of a leaf, and none for any other node.
    pub fn iter_leaf_records(&self) -> EncodedRecords<'_> {
        match self {
            Self::Leaf(leaf) => EncodedRecords(&leaf.slice),
            _ => EncodedRecords::default(),
        }
    }

    /// Returns the only leaf that can hold `key`, and the number of leading digits that select it.
    pub fn find_leaf(&self, key: &Key) -> (&Node, usize) {
        let (mut node, mut digit_count) = (self, 0);
        while let Self::Branch(branch) = node {
            node = &branch.children[branch.path.get_next_digit(&key.0)];
            digit_count = branch.path.get_digit_count() + 1;
            prefetch_node(node, size_of::<Branch>());
        }
        prefetch_records(node);
        (node, digit_count)
    }

    pub fn find_record(&self, key: &Key) -> Option<EncodedRecord<'_>> {
        self.find_leaf(key).0.iter_leaf_records().find(|record| {
            record.get_key_head() == key.get_head() && record.get_key() == key.get_bytes()
        })
    }

    /// Returns a lower bound of the keys of this subtree that exceeds all keys of earlier subtrees.
    pub fn get_lower_bound(&self) -> Key {
        match self {
            Self::Branch(branch) => branch.path.digits,
            _ => self
                .iter_leaf_records()
                .next()
                .map_or(Key::MAX, EncodedRecord::to_key),
        }
    }

    fn get_upper_bound(&self) -> Key {
        match self {
            Self::Branch(branch) => branch.path.get_last_key(),
            _ => self
                .iter_leaf_records()
                .last()
                .map_or(Key::MIN, EncodedRecord::to_key),
        }
    }

    /// Returns, in key order, the largest subtrees that overlap `range` and are leaves or have at
    /// most `max_record_count` records.
    pub fn iter_subtrees(
        &self,
        range: KeyRange,
        max_record_count: usize,
    ) -> impl Iterator<Item = &Node> {
        let mut stack = vec![self];
        let mut has_reached_start = false;
        std::iter::from_fn(move || {
            loop {
                let node = stack.pop()?;
                if node.get_lower_bound() >= range.end
                    || !has_reached_start && node.get_upper_bound() < range.start
                {
                    continue;
                }
                match node {
                    Self::Branch(branch) if node.get_record_count() > max_record_count => {
                        stack.extend(branch.children.iter().rev())
                    }
                    _ => {
                        has_reached_start = true;
                        return Some(node);
                    }
                }
            }
        })
    }

    pub fn iter_records(&self, range: KeyRange) -> impl Iterator<Item = EncodedRecord<'_>> {
        self.iter_subtrees(range, 0)
            .flat_map(Node::iter_leaf_records)
            .filter(move |record| record.is_in_range(&range))
    }
}
