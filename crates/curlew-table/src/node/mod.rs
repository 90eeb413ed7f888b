//! Nodes of the Merkle trie.
//!
//! A set of at most [`MAX_LEAF_RECORD_COUNT`] records is a leaf. A larger set is a branch on the
//! first digit in which its keys differ. The shape therefore depends on the keys alone.

pub(crate) mod block;

use std::ops::{AddAssign, SubAssign};

use self::block::Block;
use crate::Hash;
use crate::encoding::{EncodedRecord, EncodedRecords};
use crate::key::{
    DIGIT_BITS, FAN_OUT, Key, KeyRange, MAX_KEY_BYTES, count_common_digits, get_digit,
};

pub(crate) use crate::pool::MAX_LEAF_RECORD_COUNT;
/// The first hashed byte of a branch. That of a leaf is a record's size, which is never 0.
pub(crate) const BRANCH_TAG: u8 = 0;

/// The size of a branch's hashed bytes with the longest path and all children.
pub(crate) const MAX_BRANCH_MESSAGE_BYTES: usize = 3 + MAX_KEY_BYTES + FAN_OUT * size_of::<Hash>();

/// The numbers of records and of live routes in a subtree, or a wrapping difference of those.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    record_count: u32,
    route_count: u32,
}

impl Counts {
    pub fn from_record(record: EncodedRecord) -> Self {
        Self {
            record_count: 1,
            route_count: record.is_live_route().into(),
        }
    }

    pub fn get_record_count(self) -> usize {
        self.record_count as usize
    }

    pub fn get_route_count(self) -> usize {
        self.route_count as usize
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.record_count = self.record_count.wrapping_add(other.record_count);
        self.route_count = self.route_count.wrapping_add(other.route_count);
    }
}

impl SubAssign for Counts {
    fn sub_assign(&mut self, other: Self) {
        self.record_count = self.record_count.wrapping_sub(other.record_count);
        self.route_count = self.route_count.wrapping_sub(other.route_count);
    }
}

/// A leaf or a branch. Its hash is stored in its parent, so that a join reads no sibling.
#[repr(C)]
pub(crate) struct Node {
    pub block: Block,
    /// Meaningless for an empty node.
    pub hash: Hash,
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

    /// Returns the digit of `key` that follows this path.
    pub fn get_next_digit(&self, key: &[u8]) -> usize {
        get_digit(key, self.get_digit_count())
    }
}

#[repr(C)]
pub(crate) struct Branch {
    pub counts: Counts,
    pub path: Path,
    pub children: [Node; FAN_OUT],
}

impl Branch {
    pub fn new(path: Path) -> Self {
        Self {
            counts: Counts::default(),
            path,
            children: [Node::EMPTY; FAN_OUT],
        }
    }

    /// Returns the number of hashed bytes that precede the hashes of the children.
    pub fn get_header_size(&self) -> usize {
        3 + (self.path.get_digit_count() * DIGIT_BITS).div_ceil(8)
    }

    /// Writes the hashed bytes to the start of `message`, and returns them.
    #[inline(always)]
    pub fn encode_message<'a>(&self, message: &'a mut [u8; MAX_BRANCH_MESSAGE_BYTES]) -> &'a [u8] {
        message[3..][..MAX_KEY_BYTES].copy_from_slice(&self.path.digits.0);
        let (mut size, mut child_bitmap) = (self.get_header_size(), 0);
        for (digit, child) in self.children.iter().enumerate() {
            message[size..][..size_of::<Hash>()].copy_from_slice(&child.hash.0);
            size += usize::from(!child.is_empty()) * size_of::<Hash>();
            child_bitmap |= u8::from(!child.is_empty()) << digit;
        }
        message[..3].copy_from_slice(&[BRANCH_TAG, self.path.digit_count, child_bitmap]);
        &message[..size]
    }
}

impl Node {
    pub const EMPTY: Self = Self {
        block: Block::EMPTY,
        hash: Hash([0; 32]),
    };

    /// # Safety
    ///
    /// As for [`Block::copy_pointer`].
    #[expect(unsafe_code)]
    pub unsafe fn copy_pointer(&self) -> Self {
        Self {
            // SAFETY: the caller's obligation.
            block: unsafe { self.block.copy_pointer() },
            hash: self.hash,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.block.is_empty()
    }

    pub fn get_hash(&self) -> Hash {
        if self.is_empty() {
            Hash::compute(&[])
        } else {
            self.hash
        }
    }

    pub fn get_counts(&self) -> Counts {
        let branch = self.block.get_branch();
        let mut counts = branch.map_or_else(Counts::default, |branch| branch.counts);
        for record in self.iter_leaf_records() {
            counts += Counts::from_record(record);
        }
        counts
    }

    pub fn get_record_count(&self) -> usize {
        match self.block.get_branch() {
            Some(branch) => branch.counts.get_record_count(),
            None => self.iter_leaf_records().count(),
        }
    }

    /// Counts the records whose first byte passes `is_counted`. Only the top of the trie mixes those bytes.
    pub fn count_by_kind(&self, is_counted: fn(u8) -> bool) -> Counts {
        let mut counts = Counts::default();
        match self.block.get_branch() {
            Some(branch) if branch.path.get_digit_count() * DIGIT_BITS < 8 => {
                for child in &branch.children {
                    counts += child.count_by_kind(is_counted);
                }
            }
            Some(branch) if is_counted(branch.path.digits.0[0]) => counts = branch.counts,
            _ => (self.iter_leaf_records())
                .filter(|record| is_counted(record.get_kind()))
                .for_each(|record| counts += Counts::from_record(record)),
        }
        counts
    }

    /// Returns the records of a leaf, and none for any other node.
    pub fn iter_leaf_records(&self) -> EncodedRecords<'_> {
        EncodedRecords(self.block.get_leaf_bytes())
    }

    /// Returns the only leaf that can hold `key`, and the number of leading digits that select it.
    pub fn find_leaf(&self, key: &Key) -> (&Node, usize) {
        let (mut node, mut digit_count) = (self, 0);
        while let Some(branch) = node.block.get_branch() {
            node = &branch.children[branch.path.get_next_digit(&key.0)];
            digit_count = branch.path.get_digit_count() + 1;
            node.block.prefetch_contents();
        }
        (node, digit_count)
    }

    /// Returns a subtree that holds all records of the narrow `range`.
    pub fn find_enclosing_subtree(&self, range: &KeyRange) -> &Node {
        let (mut node, digit_count) = (self, count_common_digits(&range.start.0, &range.end.0));
        while let Some(branch) = node.block.get_branch()
            && branch.path.get_digit_count() < digit_count
        {
            node = &branch.children[branch.path.get_next_digit(&range.start.0)];
        }
        node
    }

    pub fn find_record(&self, key: &Key) -> Option<EncodedRecord<'_>> {
        self.find_leaf(key).0.iter_leaf_records().find(|record| {
            record.get_key_head() == key.get_head() && record.get_key() == key.get_bytes()
        })
    }

    /// Returns a lower bound of the keys of this subtree that exceeds all keys of earlier subtrees.
    pub fn get_lower_bound(&self) -> Key {
        match self.block.get_branch() {
            Some(branch) => branch.path.digits,
            _ => self
                .iter_leaf_records()
                .next()
                .map_or(Key::MAX, EncodedRecord::to_key),
        }
    }

    fn get_upper_bound(&self) -> Key {
        match self.block.get_branch() {
            Some(branch) => branch.path.get_last_key(),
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
                match node.block.get_branch() {
                    Some(branch) if node.get_record_count() > max_record_count => {
                        for child in &branch.children {
                            child.block.prefetch_contents();
                        }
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
