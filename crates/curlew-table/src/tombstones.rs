//! The copy-on-write removal of expired tombstones from a trie.
#![expect(unsafe_code, reason = "the new trie shares nodes through raw pointers")]

use crate::Table;
use crate::encoding::EncodedRecord;
use crate::node::{Branch, MAX_LEAF_RECORD_COUNT, Node};
use crate::node_hash::hash_message;
use crate::version::Edit;

impl Table {
    /// Omits the tombstones of epochs below `minimum_epoch` (`docs/protocol.md` section 10).
    #[must_use]
    pub fn remove_tombstones(&self, minimum_epoch: u64) -> Table {
        let mut edit = Edit::new(self.version.as_ref());
        match filter_node(self.get_root_node(), minimum_epoch, &mut edit) {
            None => self.clone(),
            // SAFETY: `filter_node` replaces each node that its result lacks, once.
            Some(root) => Table {
                version: Some(unsafe { edit.finish(root) }),
            },
        }
    }
}

/// Returns `None` if `node` has no expired tombstone.
fn filter_node(node: &Node, minimum_epoch: u64, edit: &mut Edit) -> Option<Node> {
    let Some(old) = node.block.get_branch() else {
        let is_kept = |record: &EncodedRecord| !record.is_expired_tombstone(minimum_epoch);
        if node.iter_leaf_records().all(|record| is_kept(&record)) {
            return None;
        }
        edit.replace_node(node);
        return Some(build_leaf(node.iter_leaf_records().filter(is_kept), edit));
    };
    if old.counts.get_route_count() == old.counts.get_record_count() {
        return None;
    }
    let mut branch = Branch::new(old.path);
    for (child, old_child) in branch.children.iter_mut().zip(&old.children) {
        *child = filter_node(old_child, minimum_epoch, edit)
            // SAFETY: an unchanged child is not replaced.
            .unwrap_or_else(|| unsafe { old_child.copy_pointer() });
        branch.counts += child.get_counts();
    }
    let record_count = branch.counts.get_record_count();
    if record_count == old.counts.get_record_count() {
        return None;
    }
    edit.replace_node(node);
    let mut children = branch.children.iter_mut();
    if let Some(only_child) = children.find(|child| child.get_record_count() == record_count) {
        return Some(std::mem::replace(only_child, Node::EMPTY));
    }
    if record_count <= MAX_LEAF_RECORD_COUNT {
        for child in &branch.children {
            edit.replace_node(child);
        }
        let records = branch.children.iter().flat_map(Node::iter_leaf_records);
        return Some(build_leaf(records, edit));
    }
    let (message, size) = branch.encode_message();
    Some(Node {
        hash: hash_message(&message[..size]),
        block: edit.allocator.allocate_branch(branch),
    })
}

fn build_leaf<'a>(records: impl Iterator<Item = EncodedRecord<'a>>, edit: &mut Edit) -> Node {
    let mut bytes = Vec::new();
    records.for_each(|record| bytes.extend_from_slice(record.0));
    Node {
        hash: hash_message(&bytes),
        block: edit.allocator.allocate_leaf(&bytes),
    }
}
