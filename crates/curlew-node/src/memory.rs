//! Returns unused memory to the operating system.

use std::sync::Once;
use std::thread;
use std::time::Duration;

use curlew_server::ViewPublisher;

/// Time for the last readers of the previous epoch's table to finish.
const RELEASE_DELAY: Duration = Duration::from_secs(2);

/// The interval at which the memory that a burst has left free is returned.
const TRIM_INTERVAL: Duration = Duration::from_secs(3);
/// Less free memory in glibc's heaps is likely to be used again soon.
#[cfg(target_env = "gnu")]
const MIN_TRIM_BYTES: u32 = 24 << 20;

/// Configures the allocator and starts a thread that returns free memory, once per process.
pub(crate) fn start_memory_release() {
    static START: Once = Once::new();
    START.call_once(|| {
        configure_allocator();
        thread::spawn(|| {
            loop {
                thread::sleep(Duration::from_secs(curlew_protocol::read_switch!("X_TRIM_S", TRIM_INTERVAL.as_secs())));
                curlew_table::release_idle_memory();
                trim_heaps();
            }
        });
    });
}

/// By itself glibc returns only the free memory at the end of a heap.
fn trim_heaps() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code)]
    // SAFETY: these functions have no precondition, and take the allocator's locks.
    unsafe {
        if nix::libc::mallinfo().fordblks as u32 >= MIN_TRIM_BYTES {
            nix::libc::malloc_trim(0);
        }
    }
}

/// Fixes glibc's thresholds. By default they rise to the size of the largest freed buffer, after which
/// each heap keeps that much free memory (`journal/112-node-memory.md`).
fn configure_allocator() {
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
