//! Release of tries, and reuse of their branches' memory.
//!
//! An allocator finds each free block through the previous one, which costs one cache miss per
//! branch. The pool is an array of recently used blocks instead (`journal/011-join-speed.md`).

use std::collections::VecDeque;

use parking_lot::Mutex;
use triomphe::{Arc, UniqueArc};

use crate::node::{Branch, Node};
use crate::prefetch::prefetch_node;

/// Bounds the pool to about 1 MiB per process.
const MAX_POOLED_BRANCH_COUNT: usize = 8192;
/// The number of queued nodes that [`release_node`] prefetches.
const PREFETCH_DISTANCE: usize = 32;
/// Reaches the children of a branch.
const PREFETCH_BYTES: usize = 64;

/// Branches without children.
static POOL: Mutex<Vec<UniqueArc<Branch>>> = Mutex::new(Vec::new());

/// Returns at most `max_count` allocated branches to overwrite.
pub(crate) fn take_branches(max_count: usize) -> Vec<UniqueArc<Branch>> {
    let mut pool = POOL.lock();
    let remaining_count = pool.len().saturating_sub(max_count);
    pool.drain(remaining_count..).collect()
}

/// Drops `root` breadth-first, so that its cache misses overlap.
pub(crate) fn release_node(root: Node) {
    let mut queue = VecDeque::new();
    let mut unused_branches = Vec::new();
    let mut next_node = Some(root);
    while let Some(node) = next_node {
        if let Node::Branch(branch) = node
            && let Ok(mut branch) = Arc::try_unique(branch)
        {
            for child in std::mem::take(&mut branch.children) {
                if queue.len() <= PREFETCH_DISTANCE {
                    prefetch_node(&child, PREFETCH_BYTES);
                }
                queue.push_back(child);
            }
            if unused_branches.len() < MAX_POOLED_BRANCH_COUNT {
                unused_branches.push(branch);
            }
        }
        next_node = queue.pop_front();
        if let Some(node) = queue.get(PREFETCH_DISTANCE) {
            prefetch_node(node, PREFETCH_BYTES);
        }
    }
    if !unused_branches.is_empty() {
        let mut pool = POOL.lock();
        let count = unused_branches
            .len()
            .min(MAX_POOLED_BRANCH_COUNT - pool.len());
        pool.extend(unused_branches.drain(..count));
    }
}
