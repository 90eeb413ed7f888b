//! Prefetching, which overlaps cache misses.
//!
//! A depth-first traversal of a large trie waits for one miss at a time. See
//! `journal/011-join-speed.md` for the measured gain of prefetching.

use crate::key::Key;
use crate::node::Node;
use crate::{RecordKey, Table};

const CACHE_LINE_BYTES: usize = 64;
/// The paths of this many keys fit in a level 2 cache.
pub(crate) const MAX_PREFETCH_KEY_COUNT: usize = 128;

#[inline(always)]
fn prefetch_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no effect on the
    // program's state.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(_address.cast(), _MM_HINT_T0);
    }
}

#[inline(always)]
pub(crate) fn prefetch_bytes(address: *const u8, size: usize) {
    for index in 0..(address.addr() % CACHE_LINE_BYTES + size).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(address.wrapping_add(index * CACHE_LINE_BYTES));
    }
}

pub(crate) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// Prefetches the nodes from `root` to the leaf of each of `keys`.
pub(crate) fn prefetch_paths(root: &Node, keys: &[Key]) {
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
