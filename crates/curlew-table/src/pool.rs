//! The memory of all trie nodes of a process: size classes in slabs, on huge pages.
//!
//! A general allocator writes to each block that it frees, finds each free block through the
//! previous one, and uses small pages. Each is a cache or TLB miss per node. Free blocks are arrays
//! of addresses here (`journal/112-node-memory.md`).
#![expect(unsafe_code)]

use std::alloc::{self, Layout};
use std::ptr::{NonNull, slice_from_raw_parts_mut};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::encoding::MAX_RECORD_BYTES;
use crate::prefetch::prefetch_bytes;

/// A full leaf is the largest block.
pub(crate) const MAX_LEAF_RECORD_COUNT: usize = 16;
/// The alignment of a block, and the difference between the capacities of consecutive classes.
const CLASS_STEP_BYTES: usize = 32;
const CLASS_COUNT: usize = (MAX_LEAF_RECORD_COUNT * MAX_RECORD_BYTES).div_ceil(CLASS_STEP_BYTES);
/// The size and alignment of a slab, which holds blocks of one class.
const SLAB_BYTES: usize = 16 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Address space is reserved in regions of this size, and never returned.
const REGION_BYTES: usize = 64 << 20;
/// Empty slabs are collected whenever the free blocks have grown by this much.
const COLLECTION_INTERVAL_BYTES: usize = 16 << 20;
/// Large joins free that much many times per second, and soon use it again.
const MIN_COLLECTION_INTERVAL: Duration = Duration::from_millis(500);
/// Empty slabs beyond this total return their memory to the operating system.
const MAX_SPARE_BYTES: usize = 32 << 20;
/// Partly used slabs are drained if their free blocks have at least this size.
const MIN_DRAINING_BYTES: usize = 24 << 20;
/// Less idle memory is not worth splitting huge pages for.
const MIN_IDLE_BYTES: usize = 8 << 20;
/// The number of blocks that a [`LocalPool`] takes from the pool at once.
const REFILL_BLOCK_COUNT: usize = 64;
/// A block is prefetched this many allocations of its class before its use.
const PREFETCH_DISTANCE: usize = 16;
/// Fills freed blocks in debug builds. It forms no valid record or address, so a later read fails.
const POISON_BYTE: u8 = 0xdd;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address(pub NonNull<u8>);

// SAFETY: a block is written only before it is shared, and freed only after its last use.
unsafe impl Send for Address {}
// SAFETY: as for `Send`.
unsafe impl Sync for Address {}

impl Address {
    /// Divides the `size` bytes at this address into parts of `part_size`, the last part first.
    fn split_memory(self, size: usize, part_size: usize) -> impl Iterator<Item = Self> {
        (0..size / part_size).rev().map(move |index| {
            Self((self.0).map_addr(|address| address.saturating_add(index * part_size)))
        })
    }

    fn is_in_same_slab(&self, other: &Self) -> bool {
        self.get_slab_number() == other.get_slab_number()
    }

    fn get_slab_number(&self) -> usize {
        self.0.addr().get() / SLAB_BYTES
    }
}

type FreeLists = [Vec<Address>; CLASS_COUNT];

const EMPTY_LISTS: FreeLists = [const { Vec::new() }; CLASS_COUNT];

fn get_class(size: usize) -> usize {
    (size - 1) / CLASS_STEP_BYTES
}

fn get_capacity(class: usize) -> usize {
    (class + 1) * CLASS_STEP_BYTES
}

fn allocate_region() -> Address {
    let layout =
        Layout::from_size_align(REGION_BYTES, HUGE_PAGE_BYTES).expect("the layout is valid");
    // SAFETY: the size is not zero.
    let address = NonNull::new(unsafe { alloc::alloc(layout) });
    Address(address.unwrap_or_else(|| alloc::handle_alloc_error(layout)))
}

/// Asks the operating system to back the whole huge pages within `memory` by huge pages.
pub(crate) fn advise_huge_pages<T>(memory: *mut [T]) {
    let start = (memory.cast::<u8>()).map_addr(|start| start.next_multiple_of(HUGE_PAGE_BYTES));
    let end = (memory.addr() + memory.len() * size_of::<T>()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if end > start.addr() {
        #[cfg(target_os = "linux")]
        // SAFETY: the advice changes the contents of no memory.
        unsafe {
            libc::madvise(start.cast(), end - start.addr(), libc::MADV_HUGEPAGE);
        }
    }
}

struct Pool {
    free_lists: FreeLists,
    /// Free blocks that are used only if there is no other, so that their slabs become empty.
    draining_lists: FreeLists,
    /// For each class, the number of the lowest slab that is being drained.
    first_draining_slabs: [usize; CLASS_COUNT],
    /// The capacity of all free blocks, and its minimum since the last collection.
    free_bytes: usize,
    min_free_bytes: usize,
    collected_at: Option<Instant>,
    /// Empty slabs that are resident.
    spare_slabs: Vec<Address>,
    /// The minimum length of `spare_slabs` since [`release_idle_memory`].
    idle_slab_count: usize,
    /// Empty slabs that were never used, or whose memory was returned.
    unused_slabs: Vec<Address>,
}

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

impl Pool {
    const fn new() -> Self {
        Self {
            free_lists: EMPTY_LISTS,
            draining_lists: EMPTY_LISTS,
            first_draining_slabs: [usize::MAX; CLASS_COUNT],
            free_bytes: 0,
            min_free_bytes: 0,
            collected_at: None,
            spare_slabs: Vec::new(),
            idle_slab_count: 0,
            unused_slabs: Vec::new(),
        }
    }

    /// Moves free blocks of `class` to `list`, or else the blocks of an empty slab.
    fn take_blocks(&mut self, class: usize, max_reused_count: usize, list: &mut Vec<Address>) {
        let mut pooled = &mut self.free_lists[class];
        if pooled.is_empty() {
            pooled = &mut self.draining_lists[class];
        }
        let count = pooled.len().min(max_reused_count);
        list.extend(pooled.drain(pooled.len() - count..));
        self.free_bytes -= count * get_capacity(class);
        self.min_free_bytes = self.min_free_bytes.min(self.free_bytes);
        if count == 0 {
            list.extend(
                self.take_slab()
                    .split_memory(SLAB_BYTES, get_capacity(class)),
            );
        }
    }

    fn take_slab(&mut self) -> Address {
        if let Some(slab) = self.spare_slabs.pop().or_else(|| self.unused_slabs.pop()) {
            self.idle_slab_count = self.idle_slab_count.min(self.spare_slabs.len());
            return slab;
        }
        let region = allocate_region();
        // The start keeps small pages, so that a small table takes little memory.
        let start = region.0.as_ptr().wrapping_add(HUGE_PAGE_BYTES);
        advise_huge_pages(slice_from_raw_parts_mut(
            start,
            REGION_BYTES - HUGE_PAGE_BYTES,
        ));
        (self.unused_slabs).extend(region.split_memory(REGION_BYTES, SLAB_BYTES));
        self.take_slab()
    }

    fn return_blocks(&mut self, free_lists: &mut FreeLists) {
        for (class, list) in free_lists.iter_mut().enumerate() {
            self.free_bytes += list.len() * get_capacity(class);
            let first_slab = self.first_draining_slabs[class];
            let draining = list.extract_if(.., |address| address.get_slab_number() >= first_slab);
            self.draining_lists[class].extend(draining);
            self.free_lists[class].append(list);
        }
        if self.free_bytes > self.min_free_bytes + COLLECTION_INTERVAL_BYTES
            && (self.collected_at).is_none_or(|time| time.elapsed() >= MIN_COLLECTION_INTERVAL)
        {
            self.collected_at = Some(Instant::now());
            self.collect_slabs(MAX_SPARE_BYTES);
        }
    }

    /// Drains slabs for three quarters of the free blocks of `class`, whose list must be sorted.
    fn start_draining(&mut self, class: usize) {
        let list = &mut self.free_lists[class];
        let slab_count = list.len() * 3 / 4 / (SLAB_BYTES / get_capacity(class));
        let slabs = list.chunk_by(Address::is_in_same_slab).take(slab_count);
        let block_count: usize = slabs.map(<[_]>::len).sum();
        self.draining_lists[class].extend(list.drain(..block_count));
        if let Some(lowest) = self.draining_lists[class].last() {
            self.first_draining_slabs[class] = lowest.get_slab_number();
        }
    }

    /// Makes the slabs whose blocks are all free available to every class. If much other memory
    /// is free, starts to drain the highest slabs, which updates gradually empty.
    fn collect_slabs(&mut self, max_spare_bytes: usize) {
        for (class, list) in self.free_lists.iter_mut().enumerate() {
            let mut blocks = std::mem::take(&mut self.draining_lists[class]);
            blocks.append(&mut std::mem::take(list));
            blocks.sort_by(|left, right| right.cmp(left));
            for slab in blocks.chunk_by(Address::is_in_same_slab) {
                let addresses = slab.iter().map(|address| Address(address.0));
                if slab.len() == SLAB_BYTES / get_capacity(class) {
                    self.spare_slabs.extend(addresses.min());
                    self.free_bytes -= slab.len() * get_capacity(class);
                } else {
                    list.extend(addresses);
                }
            }
        }
        self.min_free_bytes = self.free_bytes;
        self.first_draining_slabs.fill(usize::MAX);
        if self.free_bytes >= MIN_DRAINING_BYTES {
            (0..CLASS_COUNT).for_each(|class| self.start_draining(class));
        }
        // Returning adjacent slabs at once keeps whole huge pages whole.
        self.spare_slabs.sort_unstable();
        let kept_count = self.spare_slabs.len().min(max_spare_bytes / SLAB_BYTES);
        let slabs = self.spare_slabs.split_off(kept_count);
        #[cfg(target_os = "linux")]
        for run in slabs.chunk_by(|a, b| a.get_slab_number() + 1 == b.get_slab_number()) {
            let (start, size) = (run[0].0.as_ptr().cast(), run.len() * SLAB_BYTES);
            // SAFETY: no block of these slabs is in use, and they are whole pages.
            unsafe {
                if SLAB_BYTES.is_multiple_of(libc::sysconf(libc::_SC_PAGESIZE) as usize) {
                    libc::madvise(start, size, libc::MADV_DONTNEED);
                }
            }
        }
        self.unused_slabs.extend(slabs.into_iter().rev());
    }
}

/// Returns the memory of dropped tables to the operating system. Otherwise about 48 MiB may stay
/// in reserve.
pub fn release_unused_memory() {
    POOL.lock().collect_slabs(0);
}

/// Like [`release_unused_memory`], but only if much memory was unused since the previous call.
pub fn release_idle_memory() {
    let mut pool = POOL.lock();
    if pool.idle_slab_count * SLAB_BYTES >= MIN_IDLE_BYTES {
        pool.collect_slabs(0);
    } else if pool.min_free_bytes >= MIN_DRAINING_BYTES {
        pool.collect_slabs(MAX_SPARE_BYTES);
    }
    pool.idle_slab_count = pool.spare_slabs.len();
}

/// Free blocks that one thread uses without a lock. They return to the pool when this is dropped.
pub(crate) struct LocalPool {
    free_lists: FreeLists,
    is_compacting: bool,
}

impl LocalPool {
    pub fn new() -> Self {
        Self {
            free_lists: EMPTY_LISTS,
            is_compacting: false,
        }
    }

    /// Returns a pool that fills empty slabs, instead of the gaps between other blocks.
    pub fn new_compacting() -> Self {
        Self {
            free_lists: EMPTY_LISTS,
            is_compacting: true,
        }
    }

    /// Returns `size` uninitialized bytes, at most the size of the largest leaf.
    #[inline(always)]
    pub fn allocate(&mut self, size: usize) -> Address {
        let class = get_class(size);
        let list = &mut self.free_lists[class];
        if list.is_empty() {
            refill_list(list, class, self.is_compacting);
        }
        if let Some(address) = list.iter().nth_back(PREFETCH_DISTANCE) {
            prefetch_bytes(address.0.as_ptr(), get_capacity(class));
        }
        list.pop().expect("a refill adds a block")
    }

    /// # Safety
    ///
    /// `address` must come from [`Self::allocate`] with `size`, and must not be used afterwards.
    pub unsafe fn free(&mut self, address: Address, size: usize) {
        if cfg!(debug_assertions) {
            // SAFETY: the block has `size` bytes and no other user.
            unsafe { address.0.write_bytes(POISON_BYTE, size) };
        }
        self.free_lists[get_class(size)].push(address);
    }
}

#[cold]
fn refill_list(list: &mut Vec<Address>, class: usize, is_compacting: bool) {
    let max_reused_count = if is_compacting { 0 } else { REFILL_BLOCK_COUNT };
    POOL.lock().take_blocks(class, max_reused_count, list);
    for address in list.iter().rev().take(PREFETCH_DISTANCE) {
        prefetch_bytes(address.0.as_ptr(), get_capacity(class));
    }
}

impl Drop for LocalPool {
    fn drop(&mut self) {
        if self.free_lists.iter().any(|list| !list.is_empty()) {
            POOL.lock().return_blocks(&mut self.free_lists);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_the_highest_slabs_as_their_blocks_are_replaced() {
        let (mut pool, class) = (Pool::new(), get_class(1024));
        let mut lists = EMPTY_LISTS;
        let slab_count = 2 * MIN_DRAINING_BYTES / SLAB_BYTES;
        (0..slab_count).for_each(|_| pool.take_blocks(class, 0, &mut lists[class]));
        let is_used = |address: &mut Address| address.0.addr().get().is_multiple_of(4096);
        let used: Vec<_> = lists[class].extract_if(.., is_used).collect();
        pool.return_blocks(&mut lists);
        assert!(pool.spare_slabs.is_empty());

        let mut replacements = Vec::new();
        for address in used {
            pool.take_blocks(class, 1, &mut replacements);
            lists[class].push(address);
            pool.return_blocks(&mut lists);
        }
        pool.collect_slabs(MAX_SPARE_BYTES);
        assert!(pool.spare_slabs.len() > slab_count / 2);
        replacements.sort();
        replacements.dedup();
        assert_eq!(replacements.len(), slab_count * SLAB_BYTES / 4096);
    }

    #[test]
    fn collect_only_slabs_whose_blocks_are_all_free() {
        let mut pool = Pool::new();
        for class in 0..CLASS_COUNT {
            let mut lists = EMPTY_LISTS;
            (0..3).for_each(|_| pool.take_blocks(class, 0, &mut lists[class]));
            let slab_block_count = lists[class].len() / 3;
            let used = lists[class].swap_remove(slab_block_count);
            // SAFETY: the test owns the block.
            unsafe { used.0.write_bytes(1, get_capacity(class)) };
            pool.return_blocks(&mut lists);

            pool.collect_slabs(MAX_SPARE_BYTES);
            assert_eq!(pool.spare_slabs.len(), 2);
            assert_eq!(pool.free_lists[class].len(), slab_block_count - 1);
            pool.collect_slabs(0);
            assert!(pool.spare_slabs.is_empty());
            // SAFETY: the block is initialized and was not returned.
            let bytes = unsafe { std::slice::from_raw_parts(used.0.as_ptr(), get_capacity(class)) };
            assert!(bytes.iter().all(|byte| *byte == 1));
        }
    }
}
