//! Returns the memory of collected tombstones to the operating system.

use std::time::Duration;

use curlew_edge::ViewPublisher;

/// Time for the last readers of the previous epoch's table to finish.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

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
