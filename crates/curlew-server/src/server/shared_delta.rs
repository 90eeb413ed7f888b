//! One delta of a subscription, as the gRPC frames that every subscriber is sent.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use curlew_rpc::proto::ViewUpdate;
use curlew_table::Delta;
use curlew_types::{Change, Height, merge_changes};
use parking_lot::Mutex;
use prost::Message;

use super::message_stream::encode_frame;
use super::request_body::MESSAGE_HEADER_BYTES;

/// Most delta bytes in one message. With a certificate it fits one HTTP/2 frame.
const MAX_PART_BYTES: usize = 16_000;

pub(super) struct DeltaHeader {
    /// The delta leads from any decided table at or above `base` to the one at `height`.
    pub base: Height,
    pub height: Height,
    pub certificate: Bytes,
    /// Counted before merging.
    pub record_count: usize,
}

pub(super) struct SharedDelta {
    pub header: DeltaHeader,
    /// Empty once `encoding` is set.
    changes: Mutex<Vec<Change>>,
    encoding: OnceLock<Encoding>,
    /// Subscribers wait here while one of them encodes the delta.
    pub encoding_lock: tokio::sync::Mutex<()>,
    read_at: Mutex<Instant>,
}

struct Encoding {
    /// Separate allocations, so that a stalled connection keeps only those that it holds.
    frames: Vec<Bytes>,
    decoded_bytes: usize,
}

impl SharedDelta {
    /// Nothing is encoded until a subscriber needs it.
    pub fn new(header: DeltaHeader, changes: Vec<Change>) -> Self {
        Self {
            header,
            changes: Mutex::new(changes),
            encoding: OnceLock::new(),
            encoding_lock: tokio::sync::Mutex::new(()),
            read_at: Mutex::new(Instant::now()),
        }
    }

    /// Returns the encoded merge of `deltas`, which must be consecutive and not empty.
    pub fn merge_deltas(deltas: &[Arc<Self>]) -> Self {
        let last = &deltas[deltas.len() - 1].header;
        let header = DeltaHeader {
            base: deltas[0].header.base,
            height: last.height,
            certificate: last.certificate.clone(),
            record_count: deltas.iter().map(|delta| delta.header.record_count).sum(),
        };
        let changes = deltas.iter().flat_map(|delta| delta.list_changes());
        let merge = Self::new(header, changes.collect());
        merge.encode_changes();
        merge
    }

    pub fn is_encoded(&self) -> bool {
        self.encoding.get().is_some()
    }

    pub fn encode_changes(&self) {
        self.encoding.get_or_init(|| {
            let changes = self.changes.lock().clone();
            let (bytes, decoded_bytes) = match &changes[..] {
                _ if self.header.record_count == 0 => (Vec::new(), 0),
                [Change::Delta(delta)] => (delta.encode(), delta.get_memory_bytes()),
                _ => {
                    let delta = merge_changes(&changes);
                    (delta.encode(), delta.get_memory_bytes())
                }
            };
            let frames = self.encode_frames(bytes.into());
            Encoding {
                frames,
                decoded_bytes,
            }
        });
        let _changes = std::mem::take(&mut *self.changes.lock());
    }

    /// The last frame has the certificate.
    fn encode_frames(&self, bytes: Bytes) -> Vec<Bytes> {
        let encode_part = |offset: usize| {
            let end = bytes.len().min(offset + MAX_PART_BYTES);
            let certificate = (end == bytes.len()).then(|| self.header.certificate.clone());
            encode_frame(&ViewUpdate {
                certificate: certificate.unwrap_or_default(),
                delta_part: bytes.slice(offset..end),
                delta_offset: offset as u64,
                ..ViewUpdate::default()
            })
        };
        let offsets = (0..bytes.len().max(1)).step_by(MAX_PART_BYTES);
        offsets.map(encode_part).collect()
    }

    fn list_changes(&self) -> Vec<Change> {
        let changes = self.changes.lock().clone();
        let Some(encoding) = self.encoding.get() else {
            return changes;
        };
        let mut bytes = Vec::new();
        for frame in &encoding.frames {
            let message = ViewUpdate::decode(frame.slice(MESSAGE_HEADER_BYTES..));
            bytes.extend_from_slice(&message.expect("this process encoded it").delta_part);
        }
        let delta = (!bytes.is_empty()).then(|| Delta::decode(&bytes, self.header.record_count));
        Vec::from_iter(
            delta.map(|delta| Change::Delta(delta.expect("this process encoded it").into())),
        )
    }

    /// Returns the frame at `index`, and whether it is the last. `None` until the delta is encoded.
    pub fn read_frame(&self, index: usize) -> Option<(Bytes, bool)> {
        let frames = &self.encoding.get()?.frames;
        if index > 0 {
            *self.read_at.lock() = Instant::now();
        }
        Some((frames[index].clone(), index + 1 == frames.len()))
    }

    /// When the delta was created, or a subscriber was last in the middle of it.
    pub fn get_read_time(&self) -> Instant {
        *self.read_at.lock()
    }

    /// An upper bound of the memory of the records at a subscriber.
    pub fn get_decoded_bytes(&self) -> usize {
        let change_bytes = self.get_change_bytes();
        (self.encoding.get()).map_or(change_bytes, |encoding| encoding.decoded_bytes)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let change_bytes = self.get_change_bytes();
        let frames = self.encoding.get().map(|encoding| &encoding.frames);
        let frame_bytes: usize = frames.into_iter().flatten().map(Bytes::len).sum();
        size_of::<Self>() + self.header.certificate.len() + change_bytes + frame_bytes
    }

    fn get_change_bytes(&self) -> usize {
        let changes = self.changes.lock();
        changes.iter().map(Change::get_memory_bytes).sum()
    }
}
