//! Pointers to the contents of trie nodes, and their allocation.
#![expect(unsafe_code)]

use std::ptr::NonNull;

use super::Branch;
use crate::pool::{Address, LocalPool};
use crate::prefetch::prefetch_bytes;

/// The blocks that are allocated. Only one unit test may build tables.
#[cfg(test)]
pub(crate) static ALLOCATED_ADDRESSES: parking_lot::Mutex<std::collections::BTreeSet<usize>> =
    parking_lot::Mutex::new(std::collections::BTreeSet::new());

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
    pool: LocalPool,
}

impl Allocator {
    pub fn new(generation: u64, pool: LocalPool) -> Self {
        assert!(
            generation.leading_zeros() >= u16::BITS,
            "generation {generation} exceeds 48 bits"
        );
        Self { generation, pool }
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

    /// Allocates a copy of `source`, which `update` changes in place.
    #[inline(always)]
    pub fn allocate_branch(&mut self, source: &Branch, update: impl FnOnce(&mut Branch)) -> Block {
        let block = self.allocate_block(size_of::<Branch>(), Block::BRANCH);
        let mut branch = block.address.0.cast::<Branch>();
        // SAFETY: the block is unshared, and has the size and alignment of a branch, which owns nothing.
        update(unsafe {
            branch.copy_from_nonoverlapping(source.into(), 1);
            branch.as_mut()
        });
        block
    }

    #[inline(always)]
    fn allocate_block(&mut self, size: usize, size_tag: u16) -> Block {
        let address = self.pool.allocate(size);
        #[cfg(test)]
        assert!(ALLOCATED_ADDRESSES.lock().insert(address.0.addr().get()));
        Block {
            address,
            tag: self.generation << u16::BITS | u64::from(size_tag),
        }
    }
}

/// Frees `blocks`, without reading them.
///
/// # Safety
///
/// Each block must be non-empty, be freed once, and not be read afterwards through any pointer.
pub(crate) unsafe fn free_blocks(blocks: Vec<Block>) {
    let mut pool = LocalPool::new();
    for block in blocks {
        #[cfg(test)]
        assert!(ALLOCATED_ADDRESSES.lock().remove(&block.get_address()));
        let size = block.get_size();
        // SAFETY: the block was allocated with its size.
        unsafe { pool.free(block.address, size) };
    }
}
