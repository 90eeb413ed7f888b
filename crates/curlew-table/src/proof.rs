//! Merkle proofs of presence, absence and longest match.
//!
//! A proof is the trie in preorder, with each subtree that it does not need replaced by its hash.

use std::{fmt, net::IpAddr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{EncodedRecord, MAX_RECORD_BYTES, Reader, check_encoding, write_integer};
use crate::key::{DIGIT_BITS, FAN_OUT, Key, KeyRange, MAX_KEY_BYTES};
use crate::node::{BRANCH_TAG, MAX_BRANCH_MESSAGE_BYTES, MAX_LEAF_RECORD_COUNT, Node, Path};
use crate::prefix::iter_covering_prefixes;
use crate::{
    DEFAULT_ORIGIN_ID, Entry, Error, Hash, OriginId, Prefix, Record, RecordKey, Result, Table,
};

/// The paths of this many keys fit in a level 2 cache.
const MAX_PREFETCH_KEY_COUNT: usize = 128;
const FORMAT_VERSION: u8 = 1;
const LEAF_TAG: u8 = 1;
const PRUNED_TAG: u8 = 2;
/// A little more than what a key adds to a large proof in a table of 2 million entries.
const PROOF_BYTES_PER_KEY: usize = 1024;
const MAX_DIGIT_COUNT: usize = MAX_KEY_BYTES * 8 / DIGIT_BITS;

/// An unverified proof. Verification takes time and memory proportional to its size.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof(Vec<u8>);

impl Table {
    /// Proves the record, or the absence, of each of `keys`.
    pub fn prove_records(&self, keys: impl IntoIterator<Item = RecordKey>) -> Proof {
        let mut keys = Vec::from_iter(keys.into_iter().map(|key| Key::from_record_key(&key)));
        keys.sort_unstable();
        self.prove_keys(&keys)
    }

    /// Proves the entry, or the absence, of each of `prefixes` in the origin `default`.
    pub fn prove_prefixes(&self, prefixes: impl IntoIterator<Item = Prefix>) -> Proof {
        let build_key = |prefix| RecordKey::Entry(prefix, DEFAULT_ORIGIN_ID);
        self.prove_records(prefixes.into_iter().map(build_key))
    }

    /// Proves the longest match of `address`, and that no longer prefix of it has a route.
    /// With origins or drains the match depends on the reader, so this proves every covering prefix.
    pub fn prove_longest_match(&self, address: IpAddr) -> Proof {
        if self.has_origin_records() {
            return self.prove_selection(iter_covering_prefixes(address));
        }
        let length = self
            .find_longest_match(address)
            .map_or(0, |(prefix, _)| prefix.get_length());
        self.prove_prefixes(
            iter_covering_prefixes(address).take_while(|prefix| prefix.get_length() >= length),
        )
    }

    pub(crate) fn prove_keys(&self, sorted_keys: &[Key]) -> Proof {
        for keys in sorted_keys.chunks(MAX_PREFETCH_KEY_COUNT) {
            prefetch_paths(self.get_root_node(), keys);
        }
        let mut output = Vec::with_capacity(4096 + PROOF_BYTES_PER_KEY * sorted_keys.len());
        output.push(FORMAT_VERSION);
        write_node(&mut output, self.get_root_node(), sorted_keys);
        Proof(output)
    }
}

fn write_node(output: &mut Vec<u8>, node: &Node, keys: &[Key]) {
    if keys.is_empty() {
        output.push(PRUNED_TAG);
        output.extend_from_slice(&node.get_hash().0);
    } else if let Some(branch) = node.block.get_branch() {
        let path = &branch.path;
        let message = &mut [0; MAX_BRANCH_MESSAGE_BYTES];
        output.extend_from_slice(&branch.encode_message(message)[..branch.get_header_size()]);
        // The header alone proves the absence of the keys outside `path`.
        let is_inside = |key: &Key| path.contains_key(&key.0);
        let start = keys.iter().position(is_inside).unwrap_or(0);
        let end = keys
            .iter()
            .rposition(is_inside)
            .map_or(0, |index| index + 1);
        let parts = path.split_by_digit(&keys[start..end], |key| &key.0);
        for (child, child_keys) in branch.children.iter().zip(parts) {
            if !child.is_empty() {
                write_node(output, child, child_keys);
            }
        }
    } else {
        let records = node.iter_leaf_records().0;
        output.push(LEAF_TAG);
        write_integer(output, records.len() as u64);
        output.extend_from_slice(records);
    }
}

impl Proof {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    /// Returns the bytes that `docs/table-format.md` specifies. Borsh prepends their size.
    pub fn get_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn verify(&self, root: &Hash) -> Result<VerifiedProof> {
        let mut reader = Reader(&self.0);
        reader.read_format_version("proof", FORMAT_VERSION)?;
        let mut proof = VerifiedProof {
            records: Vec::new(),
            record_offsets: Vec::new(),
            key_heads: Vec::new(),
            pruned_subtrees: Vec::new(),
        };
        let actual_root = proof.read_node(&mut reader, Path::ROOT)?;
        reader.check_end()?;
        if actual_root != *root {
            return Err(Error::RootMismatch {
                actual_root,
                expected_root: *root,
            });
        }
        let get_head =
            |offset: &usize| EncodedRecord::from_start(&proof.records[*offset..]).get_key_head();
        proof.key_heads = proof.record_offsets.iter().map(get_head).collect();
        Ok(proof)
    }
}

/// The part of a table that a proof reveals: every key outside its pruned subtrees.
#[derive(Clone)]
pub struct VerifiedProof {
    /// Only the sizes are validated, because the caller may not have authenticated the root yet.
    pub(crate) records: Vec<u8>,
    record_offsets: Vec<usize>,
    /// The first bytes of each record's key. A search in them stays in the processor's cache.
    key_heads: Vec<u64>,
    /// Disjoint and in key order.
    pub(crate) pruned_subtrees: Vec<(Path, Hash)>,
}

impl VerifiedProof {
    /// Reads the subtree at `position` and returns its hash. Every level extends `position`, so
    /// the key size bounds the recursion.
    fn read_node(&mut self, reader: &mut Reader, position: Path) -> Result<Hash> {
        match reader.read_limited_integer("proof node tag", PRUNED_TAG.into())? as u8 {
            BRANCH_TAG => self.read_branch(reader, position),
            LEAF_TAG => {
                let size = reader
                    .read_limited_integer("leaf size", MAX_LEAF_RECORD_COUNT * MAX_RECORD_BYTES)?;
                let records = reader.read_bytes(size)?;
                // Whole records only: the hashed bytes of a branch must not pass as a leaf.
                let mut remainder = Reader(records);
                while !remainder.0.is_empty() {
                    self.record_offsets
                        .push(self.records.len() + size - remainder.0.len());
                    remainder.skip_record()?;
                }
                self.records.extend_from_slice(records);
                Ok(Hash::compute(records))
            }
            _ => {
                let hash = Hash(reader.read_array()?);
                self.pruned_subtrees.push((position, hash));
                Ok(hash)
            }
        }
    }

    fn read_branch(&mut self, reader: &mut Reader, position: Path) -> Result<Hash> {
        let digit_count = reader.read_limited_integer("branch digit_count", MAX_DIGIT_COUNT - 1)?;
        let child_bitmap =
            reader.read_limited_integer("branch child_bitmap", (1 << FAN_OUT) - 1)?;
        let digits = reader.read_bytes((digit_count * DIGIT_BITS).div_ceil(8))?;
        let path = Path::new(digits, digit_count);
        let is_nested = digit_count >= position.get_digit_count()
            && position.contains_key(&path.get_first_key().0);
        check_encoding(
            is_nested,
            "branch digit_count",
            digit_count,
            "a path that extends its parent's path",
        )?;

        let mut message = [0; MAX_BRANCH_MESSAGE_BYTES];
        let mut size = 3 + digits.len();
        message[..3].copy_from_slice(&[BRANCH_TAG, digit_count as u8, child_bitmap as u8]);
        message[3..size].copy_from_slice(digits);
        for digit in (0..FAN_OUT).filter(|digit| child_bitmap >> digit & 1 == 1) {
            let hash = self.read_node(reader, path.append_digit(digit))?;
            message[size..][..hash.0.len()].copy_from_slice(&hash.0);
            size += hash.0.len();
        }
        Ok(Hash::compute(&message[..size]))
    }

    /// Whether a pruned subtree could hold a key from `first` to `last`.
    fn is_pruned(&self, first: &Key, last: &Key) -> bool {
        let preceding_count =
            (self.pruned_subtrees).partition_point(|(path, _)| path.get_first_key() <= last);
        (self.pruned_subtrees[..preceding_count].last())
            .is_some_and(|(path, _)| path.get_first_key() >= first || path.contains_key(&first.0))
    }

    /// Returns the revealed records from `key` on.
    fn iter_from(&self, key: &Key) -> impl Iterator<Item = EncodedRecord<'_>> {
        let get_record = |offset: &usize| EncodedRecord::from_start(&self.records[*offset..]);
        let head = key.get_head();
        let first = self.key_heads.partition_point(|other| *other < head);
        let last = first + self.key_heads[first..].partition_point(|other| *other == head);
        let start = first
            + (self.record_offsets[first..last])
                .partition_point(|offset| get_record(offset).get_key() < key.get_bytes());
        self.record_offsets[start..].iter().map(get_record)
    }

    /// Returns `None` if `key` is proven absent, and an error if the proof does not cover it.
    pub fn get_record(&self, key: &RecordKey) -> Result<Option<Record>> {
        let position = Key::from_record_key(key);
        let record = (self.iter_from(&position).next())
            .filter(|record| record.get_key() == position.get_bytes());
        if record.is_none() && self.is_pruned(&position, &position) {
            return Err(Error::IncompleteProof {
                subject: key.to_string(),
            });
        }
        record
            .map(|record| Reader(record.0).read_record())
            .transpose()
    }

    /// Returns all records of `range`, or an error that names `subject` if the proof could omit one.
    pub(crate) fn list_records(
        &self,
        range: KeyRange,
        subject: fmt::Arguments,
    ) -> Result<Vec<Record>> {
        if self.is_pruned(&range.start, &range.end) {
            return Err(Error::IncompleteProof {
                subject: subject.to_string(),
            });
        }
        (self.iter_from(&range.start))
            .take_while(|record| record.is_in_range(&range))
            .map(|record| Reader(record.0).read_record())
            .collect()
    }

    /// Like [`Self::get_record`], for the entry of `prefix` in the origin `default`.
    pub fn get_entry(&self, prefix: &Prefix) -> Result<Option<Entry>> {
        self.get_origin_entry(prefix, DEFAULT_ORIGIN_ID)
    }

    pub fn get_origin_entry(&self, prefix: &Prefix, origin_id: OriginId) -> Result<Option<Entry>> {
        let record = self.get_record(&RecordKey::Entry(*prefix, origin_id))?;
        Ok(record.and_then(|record| Some(record.into_entry()?.2)))
    }

    /// Returns `None` if it is proven that no route of the origin `default` contains `address`, and an
    /// error if the proof does not cover a prefix that could change the answer.
    pub fn find_longest_match(&self, address: IpAddr) -> Result<Option<(Prefix, Entry)>> {
        for prefix in iter_covering_prefixes(address) {
            if let Some(entry) = self
                .get_entry(&prefix)?
                .filter(|entry| entry.route.is_some())
            {
                return Ok(Some((prefix, entry)));
            }
        }
        Ok(None)
    }
}

impl fmt::Debug for VerifiedProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("VerifiedProof")
            .field("record_count", &self.record_offsets.len())
            .finish_non_exhaustive()
    }
}

/// Prefetches the nodes from `root` to the leaf of each of `keys`.
fn prefetch_paths(root: &Node, keys: &[Key]) {
    let mut cursors: Vec<_> = keys.iter().map(|key| (root, key)).collect();
    while !cursors.is_empty() {
        cursors.retain_mut(|(node, key)| match node.block.get_branch() {
            Some(branch) => {
                *node = &branch.children[branch.path.get_next_digit(&key.0)];
                node.block.prefetch_contents();
                true
            }
            None => false,
        });
    }
}

impl Table {
    /// Speeds up lookups and proofs of `keys` that follow soon, by overlapping their cache misses.
    pub fn prefetch_records(&self, keys: impl IntoIterator<Item = RecordKey>) {
        let keys = Vec::from_iter(keys.into_iter().map(|key| Key::from_record_key(&key)));
        for keys in keys.chunks(MAX_PREFETCH_KEY_COUNT) {
            prefetch_paths(self.get_root_node(), keys);
        }
    }
}
