//! Returns the memory of collected tombstones to the operating system.

use std::time::Duration;

use curlew_edge::ViewPublisher;

/// Time for the last readers of the previous epoch's table to finish.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

/// Waits until a view of `epoch` has replaced the table with the tombstones, then trims the heap.
pub(crate) async fn release_collected_memory(publisher: ViewPublisher, epoch: u64) {
    while publisher
        .get_view()
        .is_none_or(|view| view.get_height().epoch < epoch)
    {
        tokio::time::sleep(RELEASE_DELAY).await;
    }
    tokio::time::sleep(RELEASE_DELAY).await;
    #[cfg(target_env = "gnu")]
    #[allow(
        unsafe_code,
        reason = "glibc keeps the freed pages: journal/083-tombstone-collection.md"
    )]
    // SAFETY: `malloc_trim` has no precondition, and takes the allocator's locks.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}
