//! The write-ahead log and the snapshot. `docs/storage.md` describes the format and recovery.
//!
//! [`Storage`] is synchronous and uses no thread or clock, so the simulator runs it unchanged.
//! [`StorageThread`] runs it for the real node.

mod recovery;
mod segment;
mod snapshot;
mod thread;

use std::io;
use std::sync::Arc;

use curlew_protocol::{DurableState, LogRecord, RecoveryError};
pub use curlew_storage::disk::{Disk, DiskFile, FileDisk};
use curlew_types::frame::HeaderError;
use curlew_types::{Cluster, Height};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use recovery::LoadError;
pub use segment::LOG_FILE_NAMES;
use segment::{Segment, SegmentId};
pub use snapshot::{SNAPSHOT_FILE_NAME, SnapshotProgress, SnapshotWriter};
pub use thread::{StorageEvent, StorageThread};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Every error must stop the node: a retried fsync can succeed after its data was lost.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    UnknownVersion(HeaderError),
    #[error(
        "{file_name} in data_directory has an intact frame that this release cannot decode ({cause}): start the newer release that wrote it"
    )]
    Undecodable {
        file_name: &'static str,
        cause: String,
    },
    #[error(
        "data_directory belongs to another cluster file: {0}; if it is of this cluster, start another node or copy each missing epoch-N.toml into it"
    )]
    OtherCluster(Box<RecoveryError>),
    #[error("data_directory already contains {file_name}, expected no node data")]
    NotEmpty { file_name: &'static str },
    #[error("the disk is stalled: {record_count} log records are queued")]
    QueueFull { record_count: usize },
}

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

/// Totals since the storage was opened, and current sizes.
#[derive(Clone, Copy, Debug, Default)]
pub struct StorageStatistics {
    pub record_count: u64,
    pub sync_count: u64,
    pub snapshot_count: u64,
    /// The length of the log since the last checkpoint that started a segment.
    pub log_bytes: u64,
}

enum Phase {
    /// The snapshot belongs to the current segment, and the other log file is free.
    Appending,
    CheckpointRequested,
    /// Both log files are in use. Holds the writer until the driver takes it.
    Snapshotting(Option<SnapshotWriter>),
}

/// An open data directory. It must not be used after any error.
pub struct Storage {
    disk: Arc<dyn Disk>,
    options: StorageOptions,
    rng: ChaCha12Rng,
    segment: Segment,
    phase: Phase,
    /// The percentage of the log size limit at which the next checkpoint is due. All nodes
    /// write the same log, so without a random value they would all snapshot at once.
    threshold_percent: u64,
    statistics: StorageStatistics,
}

impl Storage {
    /// Writes the data directory of a new cluster's node. Refuses to overwrite node data.
    pub fn create_genesis(
        disk: Arc<dyn Disk>,
        cluster: &Cluster,
        options: StorageOptions,
    ) -> Result<()> {
        check_empty(&*disk)?;
        let id = SegmentId::new(ChaCha12Rng::seed_from_u64(options.seed).random(), &options);
        recovery::replace_files(&*disk, id, &DurableState::new_genesis(cluster), &options)?;
        Ok(())
    }

    /// Recovers the node's state. Missing or damaged files give a state with `is_lost` set.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster: &Arc<Cluster>,
        options: StorageOptions,
    ) -> Result<(Self, DurableState)> {
        let mut rng = ChaCha12Rng::seed_from_u64(options.seed);
        let (state, segment, snapshot_height) = match recovery::load_files(&*disk, cluster) {
            Ok(loaded) => (
                loaded.state,
                loaded.segment,
                loaded.unfinished_snapshot_height,
            ),
            Err(LoadError::Fatal(error)) => return Err(error),
            Err(LoadError::Damaged(reason)) => {
                tracing::warn!(
                    reason,
                    "the disk is lost: no votes or reads until the restart fence is passed"
                );
                let state = DurableState::new_lost(cluster);
                let id = SegmentId::new(rng.random(), &options);
                let segment = recovery::replace_files(&*disk, id, &state, &options)?;
                (state, segment, None)
            }
        };
        let phase = snapshot_height.map_or(Phase::Appending, |height| {
            Phase::Snapshotting(Some(SnapshotWriter::new(
                disk.clone(),
                segment.id,
                height,
                &options,
            )))
        });
        let threshold_percent = draw_threshold_percent(&mut rng);
        let statistics = StorageStatistics::default();
        Ok((
            Self {
                disk,
                options,
                rng,
                segment,
                phase,
                threshold_percent,
                statistics,
            },
            state,
        ))
    }

    /// Appends and syncs `records`. Returns the `record_count` for `Event::Synced`.
    pub fn commit_records(&mut self, records: &[LogRecord]) -> Result<u64> {
        for batch in records.chunk_by(|_, next| !matches!(next, LogRecord::Checkpoint(_))) {
            match recovery::get_checkpoint_height(&batch[0]) {
                Some(height) if !matches!(self.phase, Phase::Snapshotting(_)) => {
                    self.segment = self.segment.start_next(&*self.disk, batch, &self.options)?;
                    let writer = SnapshotWriter::new(
                        self.disk.clone(),
                        self.segment.id,
                        height,
                        &self.options,
                    );
                    self.phase = Phase::Snapshotting(Some(writer));
                    self.threshold_percent = draw_threshold_percent(&mut self.rng);
                }
                _ => self.segment.append_batch(batch, &self.options)?,
            }
            self.statistics.sync_count += 1;
        }
        self.statistics.record_count += records.len() as u64;
        Ok(self.statistics.record_count)
    }

    /// Returns whether the log has reached its threshold for a table with `entry_count` entries.
    /// A checkpoint holds all pending requests, so it is repeated only after as many other bytes.
    pub fn is_log_full(&self, entry_count: usize) -> bool {
        let threshold = self.get_log_limit(entry_count) * self.threshold_percent / 100;
        self.segment.length >= threshold.max(2 * self.segment.first_batch_bytes)
    }

    /// Returns `true` once per segment, when `Event::CheckpointRequested` is due.
    pub fn poll_checkpoint_request(&mut self, entry_count: usize) -> bool {
        let is_due = matches!(self.phase, Phase::Appending) && self.is_log_full(entry_count);
        if is_due {
            self.phase = Phase::CheckpointRequested;
        }
        is_due
    }

    /// Returns the writer of a snapshot that is due. When it has finished, call [`Self::finish_snapshot`].
    pub fn take_snapshot_writer(&mut self) -> Option<SnapshotWriter> {
        match &mut self.phase {
            Phase::Snapshotting(writer) => writer.take(),
            _ => None,
        }
    }

    /// Frees the previous segment's file for reuse, and shrinks it if a large record has grown it.
    pub fn finish_snapshot(&mut self, entry_count: usize) -> Result<()> {
        self.phase = Phase::Appending;
        self.statistics.snapshot_count += 1;
        let max_length = self.get_log_limit(entry_count) + 2 * self.options.growth_bytes as u64;
        Ok(self
            .disk
            .open_file(self.segment.id.get_next().get_file_name())?
            .truncate(max_length)?)
    }

    /// Prepares for a new driver: records are counted from zero, and an abandoned snapshot or
    /// checkpoint request is due again. The driver must publish only views above the log's.
    pub fn reset_driver(&mut self) {
        self.statistics.record_count = 0;
        match &mut self.phase {
            Phase::CheckpointRequested => self.phase = Phase::Appending,
            Phase::Snapshotting(writer @ None) => {
                let (disk, height) = (self.disk.clone(), Height::default());
                *writer = Some(SnapshotWriter::new(
                    disk,
                    self.segment.id,
                    height,
                    &self.options,
                ));
            }
            _ => {}
        }
    }

    pub fn has_unfinished_snapshot(&self) -> bool {
        matches!(self.phase, Phase::Snapshotting(_))
    }

    pub(crate) fn get_disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        StorageStatistics {
            log_bytes: self.segment.length,
            ..self.statistics
        }
    }

    fn get_log_limit(&self, entry_count: usize) -> u64 {
        self.options
            .min_log_limit_bytes
            .max(entry_count as u64 * self.options.log_limit_bytes_per_entry)
    }
}

/// Checks that `disk` holds no node data.
pub(crate) fn check_empty(disk: &dyn Disk) -> Result<()> {
    for file_name in recovery::FILE_NAMES {
        if disk.has_file(file_name)? {
            return Err(Error::NotEmpty { file_name });
        }
    }
    Ok(())
}

fn draw_threshold_percent(rng: &mut ChaCha12Rng) -> u64 {
    rng.random_range(60..=100)
}
