//! Experiment: counters per 200 ms, and switches.
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::OnceLock;
use std::time::Instant;
pub const NAMES: [&str; 9] = ["open", "conn", "close", "send", "unav", "over", "fail", "end", "backl"];
pub static START: OnceLock<Instant> = OnceLock::new();
pub static COUNTS: [[AtomicU32; 9]; 400] = [const { [const { AtomicU32::new(0) }; 9] }; 400];
pub fn count(kind: usize) {
    if let Some(start) = START.get() {
        COUNTS[(start.elapsed().as_millis() as usize / 200).min(399)][kind].fetch_add(1, Ordering::Relaxed);
    }
}
pub fn get(index: usize, default: u64) -> u64 {
    static VALUES: OnceLock<Vec<Option<u64>>> = OnceLock::new();
    VALUES.get_or_init(|| (0..16).map(|i| std::env::var(format!("Z{i}")).ok().and_then(|v| v.parse().ok())).collect())[index].unwrap_or(default)
}
