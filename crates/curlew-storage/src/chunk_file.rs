//! The verified chunks of an unfinished transfer, kept so that a restart fetches only the rest.
//!
//! The file is a cache. It is never synced, and any part of it may be lost at no cost but time.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use curlew_table::{Delta, MAX_CHUNK_RECORD_COUNT};
use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{
    Certificate, Cluster, Height, SavedChunks, WireCertificate, encode_borsh, verify_certificate,
};
use parking_lot::Mutex;

const FILE_NAME: &str = "chunks";
const FORMAT: FileFormat = FileFormat {
    name: "chunk file",
    magic: *b"CURLEWCH",
    version: 1,
};
/// Beyond this many bytes, or the cluster's `max_entry_count` records, chunks are not saved.
const MAX_FILE_BYTES: usize = 256 << 20;

#[derive(Default)]
struct Contents {
    byte_count: usize,
    record_count: usize,
    /// The highest view of any saved chunk. `None` without a file.
    height: Option<Height>,
}

/// The file `chunks` in the data directory of a node or a relay.
pub struct ChunkFile {
    path: PathBuf,
    max_record_count: usize,
    contents: Mutex<Contents>,
}

impl ChunkFile {
    /// Also returns the saved chunks, if they are from a view of `cluster` above `decided_height`.
    pub fn open(
        directory: &Path,
        cluster: &Cluster,
        decided_height: Height,
    ) -> (Self, Option<SavedChunks>) {
        let file = Self {
            path: directory.join(FILE_NAME),
            max_record_count: cluster.get_file().max_entry_count as usize,
            contents: Mutex::default(),
        };
        let saved = report_error(&file.path, file.read_chunks(cluster, decided_height)).flatten();
        if saved.is_none() {
            Self::remove_from(directory);
        }
        (file, saved)
    }

    fn read_chunks(
        &self,
        cluster: &Cluster,
        decided_height: Height,
    ) -> io::Result<Option<SavedChunks>> {
        let bytes = fs::read(&self.path)?;
        let frames = FORMAT.strip_header(&bytes).map_err(io::Error::other)?;
        let scan = Framing::PACKED.scan(frames);
        let mut chunks: Vec<(WireCertificate, Vec<u8>)> = scan
            .payloads
            .iter()
            .map(|payload| borsh::from_slice(payload))
            .collect::<Result<_, _>>()?;
        // A chunk of another epoch may hold routes whose tombstones have been collected.
        chunks.retain(|(wire, _)| wire.header.cluster_hash == cluster.get_hash());
        let highest = chunks
            .iter()
            .map(|(wire, _)| wire)
            .max_by_key(|wire| wire.header.height);
        let Some(highest) = highest.filter(|wire| wire.header.height > decided_height) else {
            return Ok(None);
        };
        let highest = verify_certificate(highest.clone(), cluster).map_err(io::Error::other)?;
        let deltas: Vec<Delta> = chunks
            .iter()
            .map(|(_, delta)| {
                Delta::decode(delta, MAX_CHUNK_RECORD_COUNT).map_err(io::Error::other)
            })
            .collect::<Result<_, _>>()?;
        // Frames after a torn one could not be read.
        let byte_count = bytes.len() - frames.len() + scan.valid_length;
        OpenOptions::new()
            .write(true)
            .open(&self.path)?
            .set_len(byte_count as u64)?;
        let (record_count, height) = (deltas.iter().map(Delta::len).sum(), highest.get_height());
        tracing::info!(record_count, %height, "resuming a transfer");
        *self.contents.lock() = Contents {
            byte_count,
            record_count,
            height: Some(height),
        };
        Ok(Some(SavedChunks { highest, deltas }))
    }

    /// Saves the records of a chunk that was verified against `certificate`.
    pub fn save_chunk(&self, certificate: &Certificate, delta: &Delta) {
        if !delta.is_empty() {
            report_error(&self.path, self.append_chunk(certificate, delta));
        }
    }

    /// Removes the file if the view at `height` contains all saved chunks.
    pub fn remove_if_obsolete(&self, height: Height) {
        let mut contents = self.contents.lock();
        if contents.height.is_some_and(|saved| saved <= height) {
            *contents = Contents::default();
            report_error(&self.path, fs::remove_file(&self.path));
        }
    }

    /// Removes the file of `directory`, if there is one.
    pub fn remove_from(directory: &Path) {
        let path = directory.join(FILE_NAME);
        report_error(&path, fs::remove_file(&path));
    }

    fn append_chunk(&self, certificate: &Certificate, delta: &Delta) -> io::Result<()> {
        let mut bytes =
            Framing::PACKED.encode(&encode_borsh(&(certificate.as_wire(), delta.encode())));
        let mut contents = self.contents.lock();
        if contents.byte_count == 0 {
            bytes.splice(..0, FORMAT.encode_header());
        }
        contents.byte_count += bytes.len();
        contents.record_count += delta.len();
        if contents.byte_count > MAX_FILE_BYTES || contents.record_count > self.max_record_count {
            return Ok(());
        }
        contents.height = contents.height.max(Some(certificate.get_height()));
        OpenOptions::new()
            .append(true)
            .create(true)
            .open(&self.path)?
            .write_all(&bytes)
    }
}

fn report_error<T>(path: &Path, result: io::Result<T>) -> Option<T> {
    if let Err(error) = &result
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "a transfer cannot resume from this file");
    }
    result.ok()
}
