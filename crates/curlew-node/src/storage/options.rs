//! The sizes of a node's log and snapshot.

#[derive(Clone, Copy, Debug)]
pub struct StorageOptions {
    /// Must be unpredictable: frame salts and checkpoint thresholds are drawn from it.
    pub seed: u64,
    /// The alignment of log frames in a new data directory. With at least the device's physical
    /// sector size, a torn write cannot damage an earlier frame.
    pub block_bytes: usize,
    /// A log file that is full grows by this many zeros, so most syncs change no metadata.
    /// At least `block_bytes`.
    pub growth_bytes: usize,
    /// The lower bound of the log size limit, which applies to small tables.
    pub min_log_limit_bytes: u64,
    /// The log size limit per table entry. Trades snapshot CPU time against restart time.
    pub log_limit_bytes_per_entry: u64,
    /// The maximum number of table records in one snapshot chunk.
    pub chunk_record_count: usize,
}

impl StorageOptions {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            block_bytes: 4096,
            growth_bytes: 256 << 10,
            min_log_limit_bytes: 4 << 20,
            log_limit_bytes_per_entry: 36,
            chunk_record_count: 16_384,
        }
    }
}
