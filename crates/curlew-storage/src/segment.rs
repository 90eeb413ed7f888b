//! A file of records: a versioned header, optionally a frame with the cluster id, and then one frame
//! per record. It is created atomically with its first records, and [`SegmentLog`] appends more.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::Hash;
use curlew_types::frame::{FileFormat, Framing, HeaderError, Scan, Tail};

use crate::disk::{Disk, get_temporary_name};
use crate::segment_log::SegmentLog;

/// Only a damaged file may be replaced. After any other error it may be intact, and must be kept.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("{path} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error("cannot read {path}: {reason}; start the newer release that wrote it")]
    UnknownFormat { path: PathBuf, reason: String },
    #[error("{path} has cluster_id {actual}, expected {expected}")]
    ClusterMismatch {
        path: PathBuf,
        actual: Hash,
        expected: Hash,
    },
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<LoadError> for io::Error {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Io(error) => error,
            _ => Self::other(error),
        }
    }
}

pub struct Contents<Record> {
    pub records: Vec<Record>,
    /// The offset at which the next frame belongs.
    pub length: u64,
    /// Whether an invalid last frame was omitted. It cannot be told from an unfinished append.
    pub is_torn: bool,
}

#[derive(Clone)]
pub struct Segment {
    pub disk: Arc<dyn Disk>,
    pub name: String,
    pub format: FileFormat,
    pub cluster_id: Option<Hash>,
    pub temporary_name: String,
}

impl Segment {
    pub fn new(disk: &Arc<dyn Disk>, name: &str, format: FileFormat) -> Self {
        Self {
            disk: disk.clone(),
            name: name.into(),
            format,
            cluster_id: None,
            temporary_name: get_temporary_name(name),
        }
    }

    pub fn get_path(&self) -> PathBuf {
        self.disk.get_path(&self.name)
    }

    pub fn build_damage_error(&self, reason: impl ToString) -> LoadError {
        let (path, reason) = (self.get_path(), reason.to_string());
        LoadError::Damaged { path, reason }
    }

    /// A frame with a valid checksum holds what some release wrote, so it is no damage.
    pub fn build_format_error(&self, reason: impl ToString) -> LoadError {
        let (path, reason) = (self.get_path(), reason.to_string());
        LoadError::UnknownFormat { path, reason }
    }

    /// Returns `None` if the file is missing. It syncs the file, since the previous process may have
    /// ended between a write and its sync.
    pub fn read_bytes(&self) -> io::Result<Option<Vec<u8>>> {
        self.disk.read_if_present(&self.name)
    }

    /// Returns the encoded records in the file's `bytes`.
    pub fn scan_frames<'a>(&self, bytes: &'a [u8]) -> Result<Contents<&'a [u8]>, LoadError> {
        let frames = (self.format.strip_header(bytes)).map_err(|error| match error {
            HeaderError::Damaged { .. } => self.build_damage_error(error),
            HeaderError::UnknownVersion { .. } => self.build_format_error(error),
        })?;
        let Scan {
            mut payloads,
            valid_length,
            tail,
        } = Framing::PACKED.scan(frames);
        if payloads.is_empty() || tail == Tail::LaterFrame {
            let reason = format!("frame {} has an invalid checksum", payloads.len());
            return Err(self.build_damage_error(reason));
        }
        if let Some(expected) = self.cluster_id
            && let actual = self.decode_record(payloads.remove(0))?
            && actual != expected
        {
            let path = self.get_path();
            return Err(LoadError::ClusterMismatch {
                path,
                actual,
                expected,
            });
        }
        Ok(Contents {
            records: payloads,
            length: (bytes.len() - frames.len() + valid_length) as u64,
            is_torn: tail != Tail::Empty,
        })
    }

    pub fn decode_record<R: BorshDeserialize>(&self, payload: &[u8]) -> Result<R, LoadError> {
        borsh::from_slice(payload).map_err(|error| self.build_format_error(error))
    }

    /// Like [`Self::scan_frames`], and decodes the records.
    pub fn decode<R: BorshDeserialize>(&self, bytes: &[u8]) -> Result<Contents<R>, LoadError> {
        let contents = self.scan_frames(bytes)?;
        let records = (contents.records.iter()).map(|payload| self.decode_record(payload));
        Ok(Contents {
            records: records.collect::<Result<_, _>>()?,
            length: contents.length,
            is_torn: contents.is_torn,
        })
    }

    /// Starts the file under `temporary_name`, and syncs nothing.
    pub fn create_temporary(&self) -> io::Result<SegmentLog> {
        let (file, header) = (
            self.disk.create_file(&self.temporary_name)?,
            self.format.encode_header(),
        );
        file.write_at(0, &header)?;
        let mut log = SegmentLog::open(file, header.len() as u64)?;
        (self.cluster_id).map_or(Ok(()), |id| log.write_payload(&id.0))?;
        Ok(log)
    }

    /// Creates or replaces the file atomically and durably, and returns its length.
    pub fn replace(&self, records: impl IntoIterator<Item: BorshSerialize>) -> io::Result<u64> {
        let mut length = 0;
        let written = self.create_temporary().and_then(|mut log| {
            for record in records {
                log.write_payload(&borsh::to_vec(&record)?)?;
            }
            length = log.get_length();
            log.get_file().sync_data()
        });
        (self.disk).commit_file(&self.temporary_name, &self.name, written)?;
        Ok(length)
    }

    /// `length` is that of the file's [`Contents`], or the result of [`Self::replace`].
    pub fn open_log(&self, length: u64) -> io::Result<SegmentLog> {
        SegmentLog::open(self.disk.open_file(&self.name)?, length)
    }

    /// Reads the first record of a file that a process can do without. A missing, unreadable or
    /// damaged file gives the default value, and the last two are logged.
    pub fn read_value<T: BorshDeserialize + Default>(&self) -> io::Result<T> {
        let load_value = || match self.read_bytes()? {
            Some(bytes) => Ok(self.decode(&bytes)?.records.into_iter().next()),
            None => Ok(None),
        };
        match load_value() {
            Err(error @ (LoadError::Damaged { .. } | LoadError::Io(_))) => {
                tracing::error!(%error, "starting without the {}", self.format.name);
                Ok(T::default())
            }
            result => Ok(result?.unwrap_or_default()),
        }
    }
}
