//! The copy-on-write removal of records from a trie. A small one shares every subtree that loses none.
#![expect(unsafe_code, reason = "the new trie shares nodes through raw pointers")]

use std::sync::Arc;

use crate::Hash;
use crate::encoding::EncodedRecord;
use crate::node::{Branch, Counts, MAX_BRANCH_MESSAGE_BYTES, MAX_LEAF_RECORD_COUNT, Node};
use crate::pool::LocalPool;
use crate::version::{Edit, Version};

/// From one possible removal in this many records on, the whole trie is copied into empty slabs. Copying
/// only the paths would leave a gap in most slabs (`journal/1500-the-pause-of-an-epoch-change.md`).
const COMPACTION_RECORD_COUNT: usize = 32;

/// Returns `version` without the records that pass `is_removed`, or `None` if it stays as it is. With
/// `keeps_routes` no live route may pass, so a small removal reads no subtree of live routes alone.
pub(crate) fn remove_records(
    version: &Arc<Version>,
    keeps_routes: bool,
    is_removed: impl Fn(EncodedRecord) -> bool,
) -> Option<Arc<Version>> {
    let counts = version.get_root().get_counts();
    let other_count = counts.get_record_count() - counts.get_route_count();
    let is_compacting =
        !keeps_routes || other_count * COMPACTION_RECORD_COUNT > counts.get_record_count();
    let pool = match is_compacting {
        true => LocalPool::new_compacting(),
        false => LocalPool::new(),
    };
    let mut removal = Removal {
        edit: Edit::new(Some(version), pool),
        is_compacting,
        is_removed,
        buffer: Vec::new(),
    };
    let (root, _) = removal.filter_subtree(version.get_root())?;
    // SAFETY: each node is visited once, and is replaced exactly if its subtree's result lacks it.
    // Only a result that becomes part of a merged leaf is replaced by its parent.
    Some(unsafe { removal.edit.finish(root) })
}

struct Removal<'a, F> {
    edit: Edit<'a>,
    is_compacting: bool,
    is_removed: F,
    buffer: Vec<u8>,
}

impl<F: Fn(EncodedRecord) -> bool> Removal<'_, F> {
    /// Returns the replacement of `node` and the counts of its removed records, unless it stays.
    fn filter_subtree(&mut self, node: &Node) -> Option<(Node, Counts)> {
        let result = match node.block.get_branch() {
            Some(branch) => self.filter_branch(branch, node.hash)?,
            None => self.filter_leaf(node)?,
        };
        self.edit.replace_block(&node.block);
        Some(result)
    }

    fn filter_leaf(&mut self, leaf: &Node) -> Option<(Node, Counts)> {
        let mut removed = Counts::default();
        self.buffer.clear();
        for record in leaf.iter_leaf_records() {
            match (self.is_removed)(record) {
                true => removed += Counts::from_record(record),
                false => self.buffer.extend_from_slice(record.0),
            }
        }
        if removed.get_record_count() > 0 {
            return Some((self.build_leaf(), removed));
        }
        self.is_compacting.then(|| {
            let block = self.edit.allocator.allocate_leaf(&self.buffer);
            (Node { block, ..*leaf }, removed)
        })
    }

    fn filter_branch(&mut self, old: &Branch, hash: Hash) -> Option<(Node, Counts)> {
        if !self.is_compacting && old.counts.get_record_count() == old.counts.get_route_count() {
            return None;
        }
        (old.children.iter()).for_each(|child| child.block.prefetch_contents());
        let mut removed = Counts::default();
        let children = old.children.each_ref().map(|child| {
            // SAFETY: the parent version outlives the edit.
            let unchanged = (unsafe { child.copy_pointer() }, Counts::default());
            let (node, counts) = self.filter_subtree(child).unwrap_or(unchanged);
            removed += counts;
            node
        });
        let mut branch = Branch { children, ..*old };
        branch.counts -= removed;
        if removed.get_record_count() > 0 {
            return Some((self.build_subtree(branch), removed));
        }
        self.is_compacting.then(|| {
            let block = self.edit.allocator.allocate_branch(&branch, |_| {});
            (Node { block, hash }, removed)
        })
    }

    /// Returns the canonical node for the records of `branch`, which may be too few for a branch.
    fn build_subtree(&mut self, branch: Branch) -> Node {
        let iter_children = || branch.children.iter().filter(|child| !child.is_empty());
        if iter_children().count() <= 1 {
            let mut children = branch.children.into_iter();
            return (children.find(|child| !child.is_empty())).unwrap_or(Node::EMPTY);
        }
        if branch.counts.get_record_count() <= MAX_LEAF_RECORD_COUNT {
            self.buffer.clear();
            for leaf in iter_children() {
                self.buffer.extend_from_slice(leaf.block.get_leaf_bytes());
                self.edit.replace_block(&leaf.block);
            }
            return self.build_leaf();
        }
        Node {
            hash: Hash::compute(branch.encode_message(&mut [0; MAX_BRANCH_MESSAGE_BYTES])),
            block: self.edit.allocator.allocate_branch(&branch, |_| {}),
        }
    }

    /// Builds the leaf of the records in `buffer`.
    fn build_leaf(&mut self) -> Node {
        Node {
            hash: Hash::compute(&self.buffer),
            block: self.edit.allocator.allocate_leaf(&self.buffer),
        }
    }
}
