//! One file of the archive: a whole table, then the deltas of later views of the same epoch.
//!
//! The first frame holds the cluster id, and each later one the steps of one fsync. A segment
//! depends on no other, so retention only removes files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_storage::Disk;
use curlew_table::{Delta, Table};
use curlew_types::frame::FileFormat;
use curlew_types::{Certificate, Cluster, WireCertificate, verify_certificate};

use crate::{Error, Result, Time};

/// A longer interval between two archived views is a gap, whatever the archiver has recorded.
pub(crate) const MAX_VIEW_INTERVAL: Duration = Duration::from_secs(3);
const FORMAT: FileFormat = FileFormat {
    name: "archive segment",
    magic: *b"CURLEWAR",
    version: 1,
};
const NAME_PREFIX: &str = "segment-";
const TEMPORARY_NAME: &str = ".tmp.tmp";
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

#[derive(Clone)]
pub(crate) struct Segment {
    pub index: u64,
    /// The time of the first view.
    pub start: Time,
    pub file: curlew_storage::Segment,
}

/// Returns the segments on `disk`, oldest first.
pub(crate) fn list_segments(disk: &Arc<dyn Disk>, cluster: &Cluster) -> io::Result<Vec<Segment>> {
    let parse_name = |name: String| {
        let (index, start) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
        let mut segment = Segment::new(
            disk,
            cluster,
            index.parse().ok()?,
            Time(start.parse().ok()?),
        );
        segment.file.name = name;
        Some(segment)
    };
    let mut segments = Vec::from_iter(disk.list_files()?.into_iter().filter_map(parse_name));
    segments.sort_unstable_by_key(Segment::get_key);
    Ok(segments)
}

impl Segment {
    pub fn new(disk: &Arc<dyn Disk>, cluster: &Cluster, index: u64, start: Time) -> Self {
        let name = format!("{NAME_PREFIX}{index:08}-{}", start.0);
        let file = curlew_storage::Segment {
            cluster_id: Some(cluster.get_file().cluster_id),
            temporary_name: TEMPORARY_NAME.into(),
            ..curlew_storage::Segment::new(disk, &name, FORMAT)
        };
        Self { index, start, file }
    }

    pub fn get_key(&self) -> (u64, u64) {
        (self.index, self.start.0)
    }

    /// Like [`Self::decode_contents`], and reads the file without a sync.
    pub fn read_contents(&self, is_newest: bool) -> Result<(Vec<Step>, u64)> {
        self.decode_contents(&self.file.disk.read_file(&self.file.name)?, is_newest)
    }

    /// Returns at least one step of the file's `bytes`, and the offset of the next frame. Only a
    /// segment that `is_newest` may end in a torn frame.
    pub fn decode_contents(&self, bytes: &[u8], is_newest: bool) -> Result<(Vec<Step>, u64)> {
        let contents = self.file.decode::<Vec<Step>>(bytes)?;
        let steps = Vec::from_iter(contents.records.into_iter().flatten());
        if steps.is_empty() || contents.is_torn && !is_newest {
            let reason = format!("the frame at offset {} is invalid", contents.length);
            return Err(self.file.build_damage_error(reason).into());
        }
        Ok((steps, contents.length))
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
                curlew_table::Error::JoinMismatch { .. } => self
                    .file
                    .build_damage_error(format!("at height {}, {error}", header.height)),
                _ => self.file.build_format_error(error),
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
}

/// Verifies `wire` with the epoch of `cluster` that its header names.
pub(crate) fn verify_in_epoch(wire: &WireCertificate, cluster: &Cluster) -> Result<Certificate> {
    let epoch = cluster.select_epoch(wire.header.cluster_hash);
    verify_certificate(wire.clone(), epoch).map_err(|error| Error::InvalidCertificate {
        height: wire.header.height,
        reason: error.to_string(),
    })
}
