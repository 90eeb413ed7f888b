//! The write-ahead log and the snapshot. `docs/storage.md` describes the format and recovery.
//!
//! [`Storage`] is synchronous and uses no thread or clock, so the simulator runs it unchanged.
//! [`StorageThread`] runs it for the real node.

mod error;
mod options;
mod recovery;
mod segment;
mod snapshot;
mod thread;

use std::sync::Arc;

use curlew_protocol::{DurableState, LogRecord};
use curlew_storage::LoadError;
pub use curlew_storage::{Disk, FileDisk};
use curlew_types::{Cluster, Height};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

pub use error::{Error, Result};
pub use options::StorageOptions;
pub use segment::LOG_FILE_NAMES;
use segment::{OpenSegment, SegmentId};
pub use snapshot::{SNAPSHOT_FILE_NAME, SnapshotProgress, SnapshotWriter};
pub use thread::{StorageEvent, StorageThread};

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
    segment: OpenSegment,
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
        recovery::replace_files(&disk, id, &DurableState::new_genesis(cluster), &options)?;
        Ok(())
    }

    /// Recovers the node's state. Missing or damaged files give a state with `is_lost` set.
    pub fn open(
        disk: Arc<dyn Disk>,
        cluster: &Arc<Cluster>,
        options: StorageOptions,
    ) -> Result<(Self, DurableState)> {
        let mut rng = ChaCha12Rng::seed_from_u64(options.seed);
        let (state, segment, snapshot_height) = match recovery::load_files(&disk, cluster, &options)
        {
            Err(Error::Load(reason @ LoadError::Damaged { .. })) => {
                tracing::warn!(
                    %reason,
                    "the disk is lost: no votes or reads until the restart fence is passed"
                );
                let state = DurableState::new_lost(cluster);
                let id = SegmentId::new(rng.random(), &options);
                let segment = recovery::replace_files(&disk, id, &state, &options)?;
                (state, segment, None)
            }
            result => result?,
        };
        let mut storage = Self {
            threshold_percent: draw_threshold_percent(&mut rng),
            disk,
            options,
            rng,
            segment,
            phase: Phase::Appending,
            statistics: StorageStatistics::default(),
        };
        if let Some(height) = snapshot_height {
            storage.start_snapshot(height);
        }
        Ok((storage, state))
    }

    fn start_snapshot(&mut self, checkpoint_height: Height) {
        let writer = SnapshotWriter::new(
            &self.disk,
            self.segment.id,
            checkpoint_height,
            &self.options,
        );
        self.phase = Phase::Snapshotting(Some(writer));
    }

    /// Appends and syncs `records`. Returns the `record_count` for `Event::Synced`.
    pub fn commit_records(&mut self, records: &[LogRecord]) -> Result<u64> {
        for batch in records.chunk_by(|_, next| !matches!(next, LogRecord::Checkpoint(_))) {
            match recovery::get_checkpoint_height(&batch[0]) {
                Some(height) if !matches!(self.phase, Phase::Snapshotting(_)) => {
                    self.segment = self.segment.start_next(&*self.disk, batch, &self.options)?;
                    self.start_snapshot(height);
                    self.threshold_percent = draw_threshold_percent(&mut self.rng);
                }
                _ => self.segment.append_batch(batch)?,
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
        self.segment.log.get_length() >= threshold.max(2 * self.segment.first_batch_bytes)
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
        let file = (self.disk).open_file(self.segment.id.get_next().get_file_name())?;
        Ok(file.truncate(max_length).map(drop)?)
    }

    /// Prepares for a new driver: records are counted from zero, and an abandoned snapshot or
    /// checkpoint request is due again. The driver must publish only views above the log's.
    pub fn reset_driver(&mut self) {
        self.statistics.record_count = 0;
        match self.phase {
            Phase::CheckpointRequested => self.phase = Phase::Appending,
            Phase::Snapshotting(None) => self.start_snapshot(Height::default()),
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
            log_bytes: self.segment.log.get_length(),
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
