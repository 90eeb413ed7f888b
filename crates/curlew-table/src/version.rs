//! Decides when the nodes of a trie are freed, without a reference count per node.
//!
//! A version is a trie that an [`Edit`] derived from its parent version, so versions form a tree.
//! Each has a generation above its parent's, and each node has the generation that allocated it.
//! For a version and its parent:
//!
//! - the nodes that only the version has are those with a generation above the parent's;
//! - the nodes that only the parent has are listed in `replaced`.
//!
//! An unreferenced version leaves the tree once it has at most one child. The tree therefore holds
//! fewer unreferenced versions than referenced ones (`journal/110-version-tree.md`).
#![expect(unsafe_code)]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::node::Node;
use crate::node::block::{Allocator, Block, free_blocks};
use crate::pool::LocalPool;

/// The generation of the empty trie, which is in no tree.
const EMPTY_GENERATION: u64 = 0;

static NEXT_GENERATION: AtomicU64 = AtomicU64::new(EMPTY_GENERATION + 1);

struct TreeEntry {
    parent: u64,
    children: Vec<u64>,
    /// One for the [`Version`], and one per former child whose nodes are being freed.
    reference_count: usize,
    root: Block,
    replaced: Vec<Block>,
}

/// Related versions, by generation.
#[derive(Default)]
struct Tree(BTreeMap<u64, TreeEntry>);

/// The work that follows [`Tree::release_reference`], outside the tree's lock.
enum Release {
    Blocks(Vec<Block>),
    /// Free the nodes of `root` that are newer than `parent`, then release a reference to `parent`.
    Trie {
        root: Block,
        parent: u64,
    },
}

impl Tree {
    fn get_entry(&mut self, generation: u64) -> &mut TreeEntry {
        self.0.get_mut(&generation).expect("the version is linked")
    }

    fn release_reference(&mut self, generation: u64) -> Release {
        let entry = self.get_entry(generation);
        entry.reference_count -= 1;
        if entry.reference_count > 0 || entry.children.len() > 1 {
            return Release::Blocks(Vec::new());
        }
        let entry = self.0.remove(&generation).expect("the version is linked");
        if let Some(parent) = self.0.get_mut(&entry.parent) {
            parent.children.retain(|child| *child != generation);
            parent.children.extend(&entry.children);
            parent.reference_count += usize::from(entry.children.is_empty());
        }
        let Some(&child) = entry.children.first() else {
            return Release::Trie {
                root: entry.root,
                parent: entry.parent,
            };
        };
        let child = self.get_entry(child);
        child.parent = entry.parent;
        let mut blocks = std::mem::replace(&mut child.replaced, entry.replaced);
        if entry.parent != EMPTY_GENERATION {
            let is_in_parent = |block: &mut Block| block.get_generation() <= entry.parent;
            child.replaced.extend(blocks.extract_if(.., is_in_parent));
        }
        Release::Blocks(blocks)
    }
}

/// Keeps the nodes of one trie allocated.
pub(crate) struct Version {
    root: Node,
    generation: u64,
    tree: Arc<Mutex<Tree>>,
}

impl Version {
    pub fn get_root(&self) -> &Node {
        &self.root
    }
}

impl Drop for Version {
    fn drop(&mut self) {
        let mut generation = self.generation;
        while generation != EMPTY_GENERATION {
            let release = self.tree.lock().release_reference(generation);
            let blocks;
            (blocks, generation) = match release {
                Release::Blocks(blocks) => (blocks, EMPTY_GENERATION),
                Release::Trie { root, parent } => (list_newer_blocks(root, parent), parent),
            };
            // SAFETY: only the version that has just left the tree had these nodes.
            unsafe { free_blocks(blocks) };
        }
    }
}

/// Lists the nodes of `root` with a generation above `generation`. No child is newer than its branch.
fn list_newer_blocks(root: Block, generation: u64) -> Vec<Block> {
    let is_newer = |block: &Block| block.get_generation() > generation;
    let mut blocks = Vec::new();
    let mut level = Vec::from_iter(Some(root).filter(is_newer));
    while !level.is_empty() {
        let next_level = (level.iter().filter_map(Block::get_branch))
            .flat_map(|branch| &branch.children)
            // SAFETY: no block is freed before this function returns.
            .map(|child| unsafe { child.block.copy_pointer() })
            .filter(is_newer)
            .collect();
        blocks.extend(std::mem::replace(&mut level, next_level));
    }
    blocks
}

/// The allocations and replacements that derive a version from its parent.
pub(crate) struct Edit<'a> {
    parent: Option<&'a Arc<Version>>,
    pub allocator: Allocator,
    replaced: Vec<Block>,
    /// Blocks that this edit has both allocated and replaced.
    discarded: Vec<Block>,
    /// Unless this is set, every joined record has changed the trie.
    pub may_have_lost_record: bool,
}

impl<'a> Edit<'a> {
    /// `parent` is `None` for the empty trie.
    pub fn new(parent: Option<&'a Arc<Version>>, pool: LocalPool) -> Self {
        let generation = NEXT_GENERATION.fetch_add(1, Ordering::Relaxed);
        Self::with_allocator(parent, Allocator::new(generation, pool))
    }

    fn with_allocator(parent: Option<&'a Arc<Version>>, allocator: Allocator) -> Self {
        Self {
            parent,
            allocator,
            replaced: Vec::new(),
            discarded: Vec::new(),
            may_have_lost_record: false,
        }
    }

    /// Returns a part of this edit for another thread. Pass it to [`Self::merge_edit`] afterwards.
    pub fn split_edit(&self, pool: LocalPool) -> Self {
        Self::with_allocator(
            self.parent,
            Allocator::new(self.allocator.get_generation(), pool),
        )
    }

    pub fn merge_edit(&mut self, part: Self) {
        self.replaced.extend(part.replaced);
        self.discarded.extend(part.discarded);
        self.may_have_lost_record |= part.may_have_lost_record;
    }

    /// Records that the new trie lacks `block`, which stays readable until [`Self::finish`].
    pub fn replace_block(&mut self, block: &Block) {
        // SAFETY: the pointer is only used to free the block.
        let block = unsafe { block.copy_pointer() };
        if block.get_generation() == self.allocator.get_generation() {
            self.discarded.push(block);
        } else if !block.is_empty() {
            self.replaced.push(block);
        }
    }

    /// # Safety
    ///
    /// The trie of `root` must consist of nodes of the parent and of this edit's allocator. No
    /// node of it may have been passed to [`Self::replace_block`], and no node twice.
    pub unsafe fn finish(self, root: Node) -> Arc<Version> {
        let generation = self.allocator.get_generation();
        let entry = TreeEntry {
            parent: (self.parent).map_or(EMPTY_GENERATION, |parent| parent.generation),
            children: Vec::new(),
            reference_count: 1,
            // SAFETY: the nodes of a version in the tree are not freed.
            root: unsafe { root.block.copy_pointer() },
            replaced: self.replaced,
        };
        let tree = (self.parent).map_or_else(Arc::default, |parent| parent.tree.clone());
        {
            let mut tree = tree.lock();
            if let Some(parent) = tree.0.get_mut(&entry.parent) {
                parent.children.push(generation);
            }
            tree.0.insert(generation, entry);
        }
        // SAFETY: no version has these nodes.
        unsafe { free_blocks(self.discarded) };
        Arc::new(Version {
            root,
            generation,
            tree,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

    use rand::prelude::*;

    use super::*;
    use crate::node::block::ALLOCATED_ADDRESSES;
    use crate::{Entry, Prefix, Record, Route, Table};

    fn build_record(rng: &mut StdRng) -> Record {
        let shift = rng.random_range(0..3) * 11;
        let address = Ipv4Addr::from_bits(rng.random_range(0..2000) << shift).into();
        let entry = Entry {
            epoch: rng.random_range(0..3),
            version: rng.random_range(0..1000),
            operator_id: 0,
            route: Route::new(&[address], 1)
                .ok()
                .filter(|_| rng.random_bool(0.3)),
        };
        Record::Route(Prefix::from(address), entry)
    }

    /// Checks that exactly the nodes of the linked versions are allocated, and that few are linked.
    fn check_allocations(tables: &[Table]) {
        let (mut addresses, mut generations) = (BTreeSet::new(), BTreeSet::new());
        for version in tables.iter().filter_map(|table| table.version.as_ref()) {
            let tree = version.tree.lock();
            assert!(tree.0.contains_key(&version.generation));
            for (generation, entry) in &tree.0 {
                if generations.insert(*generation) {
                    // SAFETY: the tree is locked.
                    let root = unsafe { entry.root.copy_pointer() };
                    let blocks = list_newer_blocks(root, EMPTY_GENERATION);
                    addresses.extend(blocks.iter().map(Block::get_address));
                }
            }
        }
        assert!(generations.len() <= 2 * tables.len());
        assert!(*ALLOCATED_ADDRESSES.lock() == addresses);
    }

    #[test]
    fn free_exactly_the_unreachable_nodes() {
        for seed in 0..5 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut tables: Vec<Table> = Vec::new();
            for _ in 0..150 {
                let parent = tables.choose(rng).cloned().unwrap_or_default();
                let record_count = *[1, 1, 5, 5, 40, 500, 6000].choose(rng).unwrap();
                tables.push(match rng.random_range(0..8) {
                    0 => parent.remove_tombstones(rng.random_range(0..4)),
                    // Few enough tombstones for a removal that shares nodes.
                    1 => (parent.remove_tombstones(u64::MAX))
                        .join_records((0..5).map(|_| build_record(rng)))
                        .remove_tombstones(u64::MAX),
                    2 => parent.join(tables.choose(rng).unwrap_or(&parent)),
                    _ => parent.join_records((0..record_count).map(|_| build_record(rng))),
                });
                drop(parent);
                while tables.len() > rng.random_range(0..30) {
                    tables.swap_remove(rng.random_range(0..tables.len()));
                    check_allocations(&tables);
                }
            }
            drop(tables);
            check_allocations(&[]);
        }
    }
}
