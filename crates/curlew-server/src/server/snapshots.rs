//! Encoded tables that concurrent transfers share (`journal/1100-shared-snapshots.md`).
//!
//! A snapshot exists while a stream reads it. It holds its view's table only until it is encoded.

use std::collections::VecDeque;
use std::net::Ipv6Addr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_rpc::proto::SnapshotPart;
use curlew_table::{KeyRange, Table};
use curlew_types::{Height, View, encode_borsh};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::bulk_threads::BulkThreads;
use crate::ServerMetrics;
use crate::limits::Peer;

/// A later transfer starts at a snapshot of at most this age, and gets the deltas since.
const MAX_SHARED_AGE: Duration = Duration::from_secs(10);
/// A further snapshot ends the streams of the oldest, which by then is over 30 s old at a steady load.
const MAX_SNAPSHOT_COUNT: usize = 4;
/// Most chunk bytes in one message. gRPC copies each message into a buffer of its connection.
const MAX_PART_BYTES: usize = 32 << 10;

pub(super) struct Snapshot {
    pub height: Height,
    pub certificate: Bytes,
    created_at: Instant,
    contents: watch::Sender<Contents>,
}

#[derive(Default)]
struct Contents {
    chunks: Vec<Bytes>,
    is_complete: bool,
    is_evicted: bool,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Snapshots(Mutex<VecDeque<Weak<Snapshot>>>);

impl Snapshots {
    /// Returns the snapshot at which a new transfer may start.
    pub fn find_recent(&self) -> Option<Arc<Snapshot>> {
        let newest = self.0.lock().back()?.upgrade();
        newest.filter(|snapshot| snapshot.created_at.elapsed() <= MAX_SHARED_AGE)
    }

    /// Returns a reader of a snapshot at or above `minimum_height`. A new one is of the result of
    /// `get_view`, which also has the encoded certificate.
    pub fn open_reader(
        &self,
        minimum_height: Height,
        get_view: impl FnOnce() -> Result<(View, Bytes), Status>,
        threads: &Arc<BulkThreads>,
        metrics: &ServerMetrics,
    ) -> Result<SnapshotReader, Status> {
        let mut snapshots = self.0.lock();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        let newest = snapshots.back().and_then(Weak::upgrade);
        if let Some(snapshot) = newest.filter(|snapshot| snapshot.height >= minimum_height) {
            return Ok(SnapshotReader::new(snapshot));
        }
        let (view, certificate) = get_view()?;
        let snapshot = Arc::new(Snapshot {
            height: view.get_height(),
            certificate,
            created_at: Instant::now(),
            contents: watch::Sender::default(),
        });
        snapshots.push_back(Arc::downgrade(&snapshot));
        if snapshots.len() > MAX_SNAPSHOT_COUNT
            && let Some(oldest) = snapshots.pop_front().as_ref().and_then(Weak::upgrade)
        {
            oldest.evict_chunks();
        }
        metrics.snapshots.inc();
        let table = view.get_table().clone();
        tokio::spawn(encode_table(
            threads.clone(),
            table,
            Arc::downgrade(&snapshot),
        ));
        Ok(SnapshotReader::new(snapshot))
    }
}

impl Snapshot {
    fn evict_chunks(&self) {
        self.contents.send_replace(Contents {
            is_evicted: true,
            ..Contents::default()
        });
    }
}

async fn encode_table(threads: Arc<BulkThreads>, table: Table, snapshot: Weak<Snapshot>) {
    // The work takes turns as a client of its own, so no reader's other calls can delay it.
    let peer = Peer::new(0, Ipv6Addr::UNSPECIFIED.into(), &CancellationToken::new());
    let mut remainder = Some(KeyRange::FULL);
    while let Some(range) = remainder {
        let table = table.clone();
        let encode_chunk = move || {
            let query = Table::default().build_chunk_query(range, 0);
            let chunk = table.build_chunk(&query);
            (encode_borsh(&chunk), chunk.get_remainder(&query))
        };
        let result = threads.run_work(&peer, encode_chunk).await;
        let Some(snapshot) = snapshot.upgrade() else {
            return;
        };
        let Ok((chunk, rest)) = result else {
            return snapshot.evict_chunks();
        };
        remainder = rest;
        snapshot.contents.send_modify(|contents| {
            if contents.is_evicted {
                remainder = None;
            } else {
                contents.chunks.push(chunk.into_boxed_slice().into());
                contents.is_complete = rest.is_none();
            }
        });
    }
}

pub(super) struct SnapshotReader {
    _snapshot: Arc<Snapshot>,
    contents: watch::Receiver<Contents>,
    /// Empty once it is sent.
    certificate: Bytes,
    chunk_index: usize,
    offset: usize,
}

impl SnapshotReader {
    fn new(snapshot: Arc<Snapshot>) -> Self {
        Self {
            contents: snapshot.contents.subscribe(),
            certificate: snapshot.certificate.clone(),
            _snapshot: snapshot,
            chunk_index: 0,
            offset: 0,
        }
    }

    /// Returns `None` after the last part.
    pub async fn read_part(&mut self) -> Result<Option<SnapshotPart>, Status> {
        let is_decided = |contents: &Contents| {
            contents.chunks.len() > self.chunk_index || contents.is_complete || contents.is_evicted
        };
        let contents = (self.contents.wait_for(is_decided).await.ok())
            .filter(|contents| !contents.is_evicted)
            .ok_or_else(|| Status::unavailable("later snapshots have replaced this one"))?;
        let Some(chunk) = contents.chunks.get(self.chunk_index) else {
            return Ok(None);
        };
        let end = chunk.len().min(self.offset + MAX_PART_BYTES);
        let part = SnapshotPart {
            certificate: std::mem::take(&mut self.certificate),
            chunk_part: chunk.slice(self.offset..end),
            is_chunk_end: end == chunk.len(),
        };
        (self.chunk_index, self.offset) = match part.is_chunk_end {
            true => (self.chunk_index + 1, 0),
            false => (self.chunk_index, end),
        };
        Ok(Some(part))
    }
}
