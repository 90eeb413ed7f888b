//! Returns unused memory to the operating system.

use std::time::Duration;

use curlew_edge::ViewPublisher;

/// Time for the last readers of the previous epoch's table to finish.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

/// Fixes glibc's thresholds. By default they rise to the size of the largest freed buffer, after which
/// each heap keeps that much free memory (`journal/112-node-memory.md`).
pub(crate) fn configure_allocator() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code)]
    // SAFETY: `mallopt` has no precondition, and takes the allocator's lock.
    unsafe {
        use nix::libc::{M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};
        mallopt(M_MMAP_THRESHOLD, 4 << 20);
        mallopt(M_TRIM_THRESHOLD, 8 << 20);
    }
}

/// Waits until a view of `epoch` has replaced the table with the tombstones, then releases its memory.
pub(crate) async fn release_collected_memory(publisher: ViewPublisher, epoch: u64) {
    while publisher
        .get_view()
        .is_none_or(|view| view.get_height().epoch < epoch)
    {
        tokio::time::sleep(RELEASE_DELAY).await;
    }
    tokio::time::sleep(RELEASE_DELAY).await;
    curlew_table::release_unused_memory();
}
