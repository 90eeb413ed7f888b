//! Encoded deltas that subscribers share.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_rpc::proto::ViewUpdate;
use curlew_types::Height;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::feed::Release;

/// A delta that no subscriber has read for this long is evicted.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Past either limit, the least recently read deltas are evicted.
const MAX_CACHED_BYTES: usize = 32 << 20;
const MAX_CACHED_DELTA_COUNT: usize = 512;
/// Most delta bytes in one message. gRPC copies each message into a buffer of its connection.
const MAX_PART_BYTES: usize = 16_000;

/// The changes from any decided table at or above `base` to the one at `height`.
pub(super) struct SharedDelta {
    base: Height,
    pub height: Height,
    certificate: Bytes,
    /// Counted before merging.
    record_count: usize,
    pub bytes: OnceCell<Bytes>,
    read_at: Mutex<Instant>,
}

impl SharedDelta {
    /// Builds the message that starts at `offset`. The last one has the certificate. Returns `None`
    /// until the delta is encoded.
    pub fn read_part(&self, offset: usize) -> Option<ViewUpdate> {
        let bytes = self.bytes.get()?;
        *self.read_at.lock() = Instant::now();
        let end = bytes.len().min(offset + MAX_PART_BYTES);
        Some(ViewUpdate {
            certificate: if end == bytes.len() {
                self.certificate.clone()
            } else {
                Bytes::new()
            },
            delta_part: bytes.slice(offset..end),
            delta_offset: offset as u64,
            ..ViewUpdate::default()
        })
    }
}

#[derive(Default)]
pub(super) struct DeltaCache {
    deltas: Vec<Arc<SharedDelta>>,
}

impl DeltaCache {
    pub fn find_exact(&self, base: Height, height: Height) -> Option<Arc<SharedDelta>> {
        self.deltas
            .iter()
            .find(|delta| (delta.base, delta.height) == (base, height))
            .cloned()
    }

    /// Finds an encoded delta that advances the table at `base`, and is within a factor of two of
    /// the `record_count` that this table lacks. Join is idempotent, so an older base is harmless.
    pub fn find_similar(&self, base: Height, record_count: usize) -> Option<Arc<SharedDelta>> {
        let record_counts = record_count / 2 + 1..=record_count * 2;
        self.deltas
            .iter()
            .filter(|delta| (delta.base..delta.height).contains(&base))
            .filter(|delta| {
                record_counts.contains(&delta.record_count) && delta.bytes.initialized()
            })
            .max_by_key(|delta| delta.height)
            .cloned()
    }

    pub fn find_or_insert(
        &mut self,
        base: Height,
        release: &Release,
        record_count: usize,
    ) -> Arc<SharedDelta> {
        self.find_exact(base, release.height).unwrap_or_else(|| {
            let delta = Arc::new(SharedDelta {
                base,
                height: release.height,
                certificate: release.certificate.clone(),
                record_count,
                bytes: OnceCell::new(),
                read_at: Mutex::new(Instant::now()),
            });
            self.deltas.insert(0, Arc::clone(&delta));
            delta
        })
    }

    /// Applies the limits, which one delta may exceed, and returns the size of what remains.
    pub fn evict_deltas(&mut self) -> usize {
        self.deltas
            .sort_by_cached_key(|delta| Reverse(*delta.read_at.lock()));
        self.deltas.truncate(MAX_CACHED_DELTA_COUNT);
        let mut byte_count = 0;
        self.deltas.retain(|delta| {
            let is_in_use = Arc::strong_count(delta) > 1;
            let is_kept = is_in_use
                || (byte_count < MAX_CACHED_BYTES && delta.read_at.lock().elapsed() < IDLE_TIMEOUT);
            if is_kept {
                byte_count += delta.bytes.get().map_or(0, Bytes::len);
            }
            is_kept
        });
        byte_count
    }
}
