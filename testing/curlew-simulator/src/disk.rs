//! The disk of a simulated node.

use curlew_node::storage::StorageOptions;
pub use curlew_test_disk::SimulatedDisk;

/// Returns sizes so small that a few simulated seconds cover several snapshots.
pub fn build_small_options(seed: u64) -> StorageOptions {
    StorageOptions {
        block_bytes: 64,
        growth_bytes: 2048,
        min_log_limit_bytes: 16 << 10,
        chunk_record_count: 24,
        ..StorageOptions::new(seed)
    }
}
