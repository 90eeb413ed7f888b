//! The memory of trie nodes, and a pool of free blocks in front of the global allocator.
//!
//! An allocator writes to each block that it frees, and finds each free block through the previous
//! one. Both are cache misses. The pool is arrays of addresses (`journal/110-version-tree.md`).
#![expect(unsafe_code)]

use std::alloc::{self, Layout};
use std::ptr::NonNull;

use parking_lot::Mutex;

use crate::node::Branch;
use crate::prefetch::prefetch_bytes;

/// The difference between the capacities of consecutive size classes.
const CLASS_STEP_BYTES: usize = 64;
/// A capacity leaves this much of its last step to the global allocator's header.
const ALLOCATOR_HEADER_BYTES: usize = 8;
/// Blocks of larger classes are not pooled.
const POOLED_CLASS_COUNT: usize = 32;
/// Bounds the pooled memory of the class of branches.
const MAX_POOLED_BRANCH_BYTES: usize = 6 << 20;
/// Bounds the pooled memory of every other class.
const MAX_POOLED_CLASS_BYTES: usize = 384 << 10;
/// The number of blocks that an [`Allocator`] takes from the pool at once.
const REFILL_BLOCK_COUNT: usize = 64;
/// A block is prefetched this many allocations of its class before its use.
const PREFETCH_DISTANCE: usize = 3;

struct Address(NonNull<u8>);

// SAFETY: a block is written only before it is shared, and freed only after its last use.
unsafe impl Send for Address {}
// SAFETY: as for `Send`.
unsafe impl Sync for Address {}

type FreeLists = [Vec<Address>; POOLED_CLASS_COUNT];

static POOL: Mutex<FreeLists> = Mutex::new([const { Vec::new() }; POOLED_CLASS_COUNT]);

#[cfg(test)]
thread_local! {
    /// The blocks that this thread has allocated and not freed.
    pub(crate) static ALLOCATED_ADDRESSES: std::cell::RefCell<std::collections::HashSet<usize>> =
        Default::default();
}

fn get_class(size: usize) -> usize {
    (size + ALLOCATOR_HEADER_BYTES - 1) / CLASS_STEP_BYTES
}

fn get_layout(class: usize) -> Layout {
    let capacity = (class + 1) * CLASS_STEP_BYTES - ALLOCATOR_HEADER_BYTES;
    Layout::from_size_align(capacity, align_of::<Branch>()).expect("a node has under 64 KiB")
}

/// A pointer to the immutable contents of a node. It neither owns nor counts references: the
/// [version tree](crate::version) decides when the memory is freed.
pub(crate) struct Block {
    address: Address,
    /// The generation that allocated the block, then 16 bits: a leaf's size or [`Self::BRANCH`].
    tag: u64,
}

impl Block {
    const BRANCH: u16 = u16::MAX;
    /// A leaf without records.
    pub const EMPTY: Self = Self {
        address: Address(NonNull::dangling()),
        tag: 0,
    };

    pub fn is_empty(&self) -> bool {
        self.tag == 0
    }

    #[cfg(test)]
    pub fn get_address(&self) -> usize {
        self.address.0.addr().get()
    }

    pub fn is_branch(&self) -> bool {
        self.tag as u16 == Self::BRANCH
    }

    pub fn get_generation(&self) -> u64 {
        self.tag >> u16::BITS
    }

    fn get_size(&self) -> usize {
        match self.tag as u16 {
            Self::BRANCH => size_of::<Branch>(),
            size => size.into(),
        }
    }

    pub fn get_branch(&self) -> Option<&Branch> {
        // SAFETY: `allocate_branch` wrote a branch, and a block in use is not freed.
        self.is_branch()
            .then(|| unsafe { self.address.0.cast().as_ref() })
    }

    /// Returns the concatenated records of a leaf, and no bytes for a branch.
    pub fn get_leaf_bytes(&self) -> &[u8] {
        let size = if self.is_branch() { 0 } else { self.get_size() };
        // SAFETY: `allocate_leaf` wrote `size` bytes, and a block in use is not freed.
        unsafe { std::slice::from_raw_parts(self.address.0.as_ptr(), size) }
    }

    #[inline(always)]
    pub fn prefetch_contents(&self) {
        prefetch_bytes(self.address.0.as_ptr(), self.get_size());
    }

    /// # Safety
    ///
    /// The contents must not be read through the result after the block has been freed.
    pub unsafe fn copy_pointer(&self) -> Self {
        Self {
            address: Address(self.address.0),
            tag: self.tag,
        }
    }
}

/// Allocates the blocks of one generation.
pub(crate) struct Allocator {
    generation: u64,
    free_lists: FreeLists,
}

impl Allocator {
    pub fn new(generation: u64) -> Self {
        assert!(
            generation.leading_zeros() >= u16::BITS,
            "generation {generation} exceeds 48 bits"
        );
        Self {
            generation,
            free_lists: FreeLists::default(),
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn allocate_leaf(&mut self, bytes: &[u8]) -> Block {
        let size = bytes.len();
        assert!(size < Block::BRANCH.into(), "leaf size {size} is too large");
        if size == 0 {
            return Block::EMPTY;
        }
        let block = self.allocate_block(size, size as u16);
        // SAFETY: the block is unshared and has at least `size` bytes.
        unsafe { std::ptr::copy_nonoverlapping(bytes.as_ptr(), block.address.0.as_ptr(), size) };
        block
    }

    #[inline(always)]
    pub fn allocate_branch(&mut self, branch: Branch) -> Block {
        let block = self.allocate_block(size_of::<Branch>(), Block::BRANCH);
        // SAFETY: the block is unshared, and has the size and alignment of a branch.
        unsafe { block.address.0.cast().write(branch) };
        block
    }

    #[inline(always)]
    fn allocate_block(&mut self, size: usize, size_tag: u16) -> Block {
        let class = get_class(size);
        let address = self.pop_free_address(class).unwrap_or_else(|| {
            let layout = get_layout(class);
            // SAFETY: `layout` has a non-zero size.
            let address = NonNull::new(unsafe { alloc::alloc(layout) });
            Address(address.unwrap_or_else(|| alloc::handle_alloc_error(layout)))
        });
        #[cfg(test)]
        assert!(ALLOCATED_ADDRESSES.with_borrow_mut(|set| set.insert(address.0.addr().get())));
        Block {
            address,
            tag: self.generation << u16::BITS | u64::from(size_tag),
        }
    }

    #[inline(always)]
    fn pop_free_address(&mut self, class: usize) -> Option<Address> {
        let list = self.free_lists.get_mut(class)?;
        if list.is_empty() {
            refill_list(list, class);
        }
        if let Some(address) = list.iter().nth_back(PREFETCH_DISTANCE) {
            prefetch_bytes(address.0.as_ptr(), get_layout(class).size());
        }
        list.pop()
    }
}

#[cold]
fn refill_list(list: &mut Vec<Address>, class: usize) {
    {
        let pooled = &mut POOL.lock()[class];
        list.extend(pooled.drain(pooled.len().saturating_sub(REFILL_BLOCK_COUNT)..));
    }
    for address in list.iter().rev().take(PREFETCH_DISTANCE) {
        prefetch_bytes(address.0.as_ptr(), get_layout(class).size());
    }
}

impl Drop for Allocator {
    fn drop(&mut self) {
        return_to_pool(&mut self.free_lists);
    }
}

/// Deallocates the blocks for which the pool has no room.
fn return_to_pool(free_lists: &mut FreeLists) {
    for (class, (pooled, list)) in POOL.lock().iter_mut().zip(&mut *free_lists).enumerate() {
        if list.is_empty() {
            continue;
        }
        let max_bytes = if class == get_class(size_of::<Branch>()) {
            MAX_POOLED_BRANCH_BYTES
        } else {
            MAX_POOLED_CLASS_BYTES
        };
        let vacant_count = max_bytes / get_layout(class).size() - pooled.len();
        pooled.extend(list.drain(list.len().saturating_sub(vacant_count)..));
    }
    for (class, list) in free_lists.iter_mut().enumerate() {
        for address in list.drain(..) {
            // SAFETY: a free list holds the only pointer to a block of its class.
            unsafe { alloc::dealloc(address.0.as_ptr(), get_layout(class)) };
        }
    }
}

/// Frees `blocks`, without reading those that the pool takes.
///
/// # Safety
///
/// Each block must be non-empty, be freed once, and not be read afterwards through any pointer.
pub(crate) unsafe fn free_blocks(blocks: Vec<Block>) {
    if blocks.is_empty() {
        return;
    }
    let mut free_lists = FreeLists::default();
    for block in blocks {
        #[cfg(test)]
        assert!(ALLOCATED_ADDRESSES.with_borrow_mut(|set| set.remove(&block.get_address())));
        let class = get_class(block.get_size());
        match free_lists.get_mut(class) {
            Some(list) => list.push(block.address),
            // SAFETY: the block was allocated with the layout of its class.
            None => unsafe { alloc::dealloc(block.address.0.as_ptr(), get_layout(class)) },
        }
    }
    return_to_pool(&mut free_lists);
}
