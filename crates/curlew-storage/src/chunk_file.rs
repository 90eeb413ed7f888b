//! The verified chunks of an unfinished transfer, kept so that a restart fetches only the rest.
//!
//! The file is a cache. It is never synced, and any part of it may be lost at no cost but time.

use std::io;
use std::sync::Arc;

use curlew_table::{Delta, MAX_CHUNK_RECORD_COUNT};
use curlew_types::frame::FileFormat;
use curlew_types::{
    Certificate, Cluster, Height, SavedChunks, WireCertificate, encode_borsh, verify_certificate,
};
use parking_lot::Mutex;

use crate::{Disk, Segment, SegmentLog};

pub(crate) const FILE_NAME: &str = "chunks";
const FORMAT: FileFormat = FileFormat {
    name: "chunk file",
    magic: *b"CURLEWCH",
    version: 1,
};
/// Beyond this many bytes, or the cluster's `max_entry_count` records, chunks are not saved.
const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Default)]
struct State {
    log: Option<SegmentLog>,
    record_count: usize,
    /// The highest view of any saved chunk.
    height: Height,
}

/// The file `chunks` in the data directory of a node or a relay.
pub struct ChunkFile {
    segment: Segment,
    max_record_count: usize,
    state: Mutex<State>,
}

impl ChunkFile {
    /// Also returns the saved chunks, if they are from a view of `cluster` above `decided_height`.
    pub fn open(
        disk: &Arc<dyn Disk>,
        cluster: &Cluster,
        decided_height: Height,
    ) -> (Self, Option<SavedChunks>) {
        let file = Self {
            segment: Segment {
                temporary_name: FILE_NAME.into(),
                ..Segment::new(disk, FILE_NAME, FORMAT)
            },
            max_record_count: cluster.get_file().max_entry_count as usize,
            state: Mutex::default(),
        };
        let saved = report_error(file.read_chunks(cluster, decided_height)).flatten();
        if saved.is_none() {
            report_error(disk.remove_file(FILE_NAME));
        }
        (file, saved)
    }

    fn read_chunks(
        &self,
        cluster: &Cluster,
        decided_height: Height,
    ) -> io::Result<Option<SavedChunks>> {
        let contents = (self.segment).decode(&self.segment.disk.read_file(FILE_NAME)?)?;
        let mut chunks: Vec<(WireCertificate, Vec<u8>)> = contents.records;
        // A chunk of another epoch may hold routes whose tombstones have been collected.
        chunks.retain(|(wire, _)| wire.header.cluster_hash == cluster.get_hash());
        let highest = (chunks.iter().map(|(wire, _)| wire)).max_by_key(|wire| wire.header.height);
        let Some(highest) = highest.filter(|wire| wire.header.height > decided_height) else {
            return Ok(None);
        };
        let highest = verify_certificate(highest.clone(), cluster).map_err(io::Error::other)?;
        let deltas = (chunks.iter()).map(|(_, delta)| Delta::decode(delta, MAX_CHUNK_RECORD_COUNT));
        let deltas: Vec<_> = deltas.collect::<Result<_, _>>().map_err(io::Error::other)?;
        let (record_count, height) = (deltas.iter().map(Delta::len).sum(), highest.get_height());
        *self.state.lock() = State {
            log: Some(self.segment.open_log(contents.length)?),
            record_count,
            height,
        };
        tracing::info!(record_count, %height, "resuming a transfer");
        Ok(Some(SavedChunks { highest, deltas }))
    }

    /// Saves the records of a chunk that was verified against `certificate`.
    pub fn save_chunk(&self, certificate: &Certificate, delta: &Delta) {
        if !delta.is_empty() {
            report_error(self.append_chunk(certificate, delta));
        }
    }

    /// Removes the file if the view at `height` contains all saved chunks.
    pub fn remove_if_obsolete(&self, height: Height) {
        let mut state = self.state.lock();
        if state.log.is_some() && state.height <= height {
            *state = State::default();
            report_error(self.segment.disk.remove_file(FILE_NAME));
        }
    }

    fn append_chunk(&self, certificate: &Certificate, delta: &Delta) -> io::Result<()> {
        let payload = encode_borsh(&(certificate.as_wire(), delta.encode()));
        let state = &mut *self.state.lock();
        let log = match &mut state.log {
            Some(log) => log,
            absent => absent.insert(self.segment.create_temporary()?),
        };
        state.record_count += delta.len();
        if log.get_length() + payload.len() as u64 > MAX_FILE_BYTES
            || state.record_count > self.max_record_count
        {
            return Ok(());
        }
        state.height = state.height.max(certificate.get_height());
        log.write_payload(&payload)
    }
}

fn report_error<T>(result: io::Result<T>) -> Option<T> {
    if let Err(error) = &result
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(%error, "a transfer cannot resume from the file {FILE_NAME}");
    }
    result.ok()
}
