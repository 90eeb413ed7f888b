//! Prefetching, which overlaps cache misses.
//!
//! A depth-first traversal of a large trie waits for one miss at a time. See
//! `journal/011-join-speed.md` for the measured gain of prefetching.

const CACHE_LINE_BYTES: usize = 64;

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
