//! One file of the archive: a whole table, then the deltas of later views of the same epoch.
//!
//! The first frame holds the cluster id, and each later one the steps of one fsync. A segment
//! depends on no other, so retention only removes files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_storage::files::add_path;
use curlew_table::{Delta, Table};
use curlew_types::frame::{FileFormat, Framing, HeaderError, Tail};
use curlew_types::{Cluster, Hash, WireCertificate, encode_borsh};

use crate::reader::verify_in_epoch;
use crate::{Error, Result, Time};

const FORMAT: FileFormat = FileFormat {
    name: "archive segment",
    magic: *b"CURLEWAR",
    version: 1,
};
const NAME_PREFIX: &str = "segment-";
/// Bounds the memory that forged views can take.
const MAX_UNVERIFIED_RECORD_COUNT: usize = 100_000;

/// One archived view, not verified.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Step {
    pub certificate: WireCertificate,
    /// Whether the archiver restarted or downloaded the table since the previous view.
    pub follows_gap: bool,
    /// The encoded difference from the previous step of the segment, or from the empty table.
    pub delta: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Segment {
    pub index: u64,
    /// The time of the first view.
    pub start: Time,
    pub path: PathBuf,
}

pub(crate) struct Contents {
    /// Not empty.
    pub steps: Vec<Step>,
    /// The length of the file without a torn last frame.
    pub valid_length: usize,
}

pub(crate) fn encode_header(cluster_id: Hash) -> Vec<u8> {
    [
        FORMAT.encode_header(),
        Framing::PACKED.encode(&cluster_id.0),
    ]
    .concat()
}

pub(crate) fn encode_frame(steps: &[Step]) -> Vec<u8> {
    Framing::PACKED.encode(&encode_borsh(&steps))
}

/// Returns the segments of `directory`, oldest first.
pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<Segment>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory).map_err(|error| add_path(error, "list", directory))? {
        segments.extend(Segment::from_path(entry?.path()));
    }
    segments.sort_unstable();
    Ok(segments)
}

impl Segment {
    pub fn new(directory: &Path, index: u64, start: Time) -> Self {
        let path = directory.join(format!("{NAME_PREFIX}{index:08}-{}", start.0));
        Self { index, start, path }
    }

    fn from_path(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let (index, start) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
        let (index, start) = (index.parse().ok()?, Time(start.parse().ok()?));
        Some(Self { index, start, path })
    }

    /// Decodes the file's `bytes`. Only a segment that `is_newest` may end in a torn frame.
    pub fn decode_contents(
        &self,
        bytes: &[u8],
        cluster_id: Hash,
        is_newest: bool,
    ) -> Result<Contents> {
        let frames = FORMAT.strip_header(bytes).map_err(|error| match error {
            HeaderError::Damaged { .. } => self.build_damage_error(error),
            HeaderError::UnknownVersion { .. } => self.build_format_error(error),
        })?;
        let scan = Framing::PACKED.scan(frames);
        let is_valid_tail = scan.tail == Tail::Empty || is_newest && scan.tail != Tail::LaterFrame;
        if scan.payloads.len() < 2 || !is_valid_tail {
            return Err(
                self.build_damage_error(format!("frame {} is invalid", scan.payloads.len()))
            );
        }
        let actual: Hash = self.decode_payload(scan.payloads[0])?;
        if actual != cluster_id {
            return Err(Error::ClusterMismatch {
                path: self.path.clone(),
                actual,
                expected: cluster_id,
            });
        }
        let mut steps = Vec::new();
        for payload in &scan.payloads[1..] {
            steps.extend(self.decode_payload::<Vec<Step>>(payload)?);
        }
        if steps.is_empty() {
            return Err(self.build_damage_error("it holds no view"));
        }
        Ok(Contents {
            steps,
            valid_length: bytes.len() - frames.len() + scan.valid_length,
        })
    }

    /// Calls `visit` with the table of each step, whose root equals its header's, and returns the
    /// last table. It verifies only the certificates that bound its memory.
    pub fn replay_steps(
        &self,
        steps: &[Step],
        cluster: &Cluster,
        mut visit: impl FnMut(&Step, &Table) -> Result<()>,
    ) -> Result<Table> {
        let (mut table, mut unverified_count) = (Table::default(), 0_usize);
        for step in steps {
            let header = &step.certificate.header;
            let convert_error = |error| match error {
                curlew_table::Error::JoinMismatch { .. } => {
                    self.build_damage_error(format!("at height {}, {error}", header.height))
                }
                _ => self.build_format_error(error),
            };
            let record_count = Delta::read_record_count(&step.delta).map_err(convert_error)?;
            unverified_count = unverified_count.saturating_add(record_count);
            if unverified_count > MAX_UNVERIFIED_RECORD_COUNT {
                verify_in_epoch(&step.certificate, cluster)?;
                unverified_count = 0;
            }
            (table, _) = table
                .join_delta_with_root(&step.delta, header.root)
                .map_err(convert_error)?;
            visit(step, &table)?;
        }
        Ok(table)
    }

    fn decode_payload<T: BorshDeserialize>(&self, payload: &[u8]) -> Result<T> {
        borsh::from_slice(payload).map_err(|error| self.build_format_error(error))
    }

    /// An intact frame that does not decode is no damage, since a newer release may have written it.
    fn build_format_error(&self, reason: impl ToString) -> Error {
        Error::UnknownFormat {
            path: self.path.clone(),
            reason: reason.to_string(),
        }
    }

    pub fn build_damage_error(&self, reason: impl ToString) -> Error {
        Error::Damaged {
            path: self.path.clone(),
            reason: reason.to_string(),
        }
    }
}
