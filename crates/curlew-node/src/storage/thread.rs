//! Runs [`Storage`] for the real node: group commit on one thread, snapshots on another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, TrySendError, bounded, select};
use curlew_protocol::LogRecord;
use curlew_types::View;
use parking_lot::Mutex;

use super::{Error, Result, SnapshotProgress, SnapshotWriter, Storage, StorageStatistics};

/// Added to the nice value of the snapshot thread, so that it yields to votes.
const SNAPSHOT_NICE_INCREMENT: i32 = 9;

/// Upper bound on records that wait for the disk: minutes of traffic. Beyond it the node stops.
const MAX_QUEUED_RECORD_COUNT: usize = 16_384;

/// After each chunk the snapshot thread pauses for this multiple of the time that the chunk took.
const SNAPSHOT_PAUSE_FACTOR: u32 = 7;

/// The longest pause between chunks, and the polling interval while the checkpoint's view is unpublished.
const MAX_SNAPSHOT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub enum StorageEvent {
    /// `record_count` records are durable. The last write and sync took `duration`.
    Synced {
        record_count: u64,
        duration: Duration,
    },
    CheckpointRequested,
    /// The node must exit.
    Failed(Error),
}

struct Shared {
    report_event: Box<dyn Fn(StorageEvent) + Send + Sync>,
    published: Mutex<Option<View>>,
    statistics: Mutex<StorageStatistics>,
    /// The next checkpoint waits for the snapshot in progress, which therefore runs unpaced.
    is_log_full: AtomicBool,
}

/// Dropping this value syncs the queued records, abandons a snapshot in progress and joins the threads.
pub struct StorageThread {
    shared: Arc<Shared>,
    /// `None` once a record has been dropped, since the log must have no gap.
    records: Mutex<Option<Sender<Box<LogRecord>>>>,
    threads: Vec<JoinHandle<()>>,
    stopped_storage: Receiver<Storage>,
}

impl StorageThread {
    /// `report_event` must not block.
    pub fn start(
        mut storage: Storage,
        report_event: impl Fn(StorageEvent) + Send + Sync + 'static,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            report_event: Box::new(report_event),
            published: Mutex::new(None),
            statistics: Mutex::new(storage.get_statistics()),
            is_log_full: AtomicBool::new(false),
        });
        let (record_sender, records) = bounded(MAX_QUEUED_RECORD_COUNT);
        let (writer_sender, writers) = bounded(1);
        let (result_sender, results) = bounded(1);
        let (storage_sender, stopped_storage) = bounded(1);
        let (log_shared, snapshot_shared) = (shared.clone(), shared.clone());
        let threads = vec![
            thread::Builder::new().name("log".into()).spawn(move || {
                crate::threads::request_short_time_slices();
                if let Err(error) = run_log(
                    &mut storage,
                    &log_shared,
                    &records,
                    &writer_sender,
                    &results,
                ) {
                    (log_shared.report_event)(StorageEvent::Failed(error));
                } else {
                    storage_sender.send(storage).ok();
                }
            })?,
            thread::Builder::new()
                .name("snapshot".into())
                .spawn(move || {
                    crate::threads::lower_thread_priority(SNAPSHOT_NICE_INCREMENT);
                    while let Some(result) = write_next_snapshot(&snapshot_shared, &writers)
                        && result_sender.send(result).is_ok()
                    {}
                })?,
        ];
        Ok(Self {
            shared,
            records: Mutex::new(Some(record_sender)),
            threads,
            stopped_storage,
        })
    }

    /// Like dropping this value, but returns the storage. Panics after [`StorageEvent::Failed`].
    pub fn stop(self) -> Storage {
        let stopped_storage = self.stopped_storage.clone();
        drop(self);
        stopped_storage
            .recv()
            .expect("a storage failure stops the process")
    }

    /// Queues `record` without blocking.
    pub fn persist(&self, record: LogRecord) {
        let mut records = self.records.lock();
        // If the channel is disconnected, the log thread has already reported its failure.
        if let Some(Err(TrySendError::Full(_))) = records
            .as_ref()
            .map(|sender| sender.try_send(Box::new(record)))
        {
            *records = None;
            (self.shared.report_event)(StorageEvent::Failed(Error::QueueFull {
                record_count: MAX_QUEUED_RECORD_COUNT,
            }));
        }
    }

    /// Makes `view` the source of snapshot chunks. Call this for every `Action::Publish`.
    pub fn publish(&self, view: &View) {
        // Free the previous table after the lock is released.
        let _previous = self.shared.published.lock().replace(view.clone());
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        *self.shared.statistics.lock()
    }
}

impl Drop for StorageThread {
    fn drop(&mut self) {
        *self.records.get_mut() = None;
        for thread in self.threads.drain(..) {
            // The panic hook has already printed a panic.
            let _ = thread.join();
        }
    }
}

fn run_log(
    storage: &mut Storage,
    shared: &Shared,
    records: &Receiver<Box<LogRecord>>,
    writers: &Sender<SnapshotWriter>,
    results: &Receiver<Result<()>>,
) -> Result<()> {
    let get_entry_count = || {
        shared
            .published
            .lock()
            .as_ref()
            .map(|view| view.get_table().get_entry_count())
    };
    let report_panic = || std::io::Error::other("the snapshot thread has panicked");
    loop {
        if let Some(writer) = storage.take_snapshot_writer() {
            writers.send(writer).map_err(|_| report_panic())?;
        }
        select! {
            recv(records) -> first => {
                let Ok(first) = first else { return Ok(()) };
                let queued = records.try_iter().take(MAX_QUEUED_RECORD_COUNT);
                let batch: Vec<_> = [first].into_iter().chain(queued).map(|record| *record).collect();
                let start = Instant::now();
                let record_count = storage.commit_records(&batch)?;
                (shared.report_event)(StorageEvent::Synced { record_count, duration: start.elapsed() });
            }
            recv(results) -> result => {
                result.map_err(|_| report_panic())??;
                storage.finish_snapshot(get_entry_count().unwrap_or_default())?;
            }
        }
        if let Some(entry_count) = get_entry_count() {
            shared
                .is_log_full
                .store(storage.is_log_full(entry_count), Ordering::Relaxed);
            if storage.poll_checkpoint_request(entry_count) {
                (shared.report_event)(StorageEvent::CheckpointRequested);
            }
        }
        *shared.statistics.lock() = storage.get_statistics();
    }
}

/// Waits for a writer and runs it to its end. Returns `None` once the log thread has exited.
fn write_next_snapshot(shared: &Shared, writers: &Receiver<SnapshotWriter>) -> Option<Result<()>> {
    let mut writer = writers.recv().ok()?;
    loop {
        let start = Instant::now();
        let view = shared.published.lock().clone();
        let pause = match view.map(|view| writer.write_chunk(&view)) {
            Some(Err(error)) => return Some(Err(error)),
            Some(Ok(SnapshotProgress::Finished)) => return Some(Ok(())),
            Some(Ok(SnapshotProgress::ViewTooOld)) | None => MAX_SNAPSHOT_PAUSE,
            Some(Ok(SnapshotProgress::ChunkWritten))
                if shared.is_log_full.load(Ordering::Relaxed) =>
            {
                Duration::ZERO
            }
            Some(Ok(SnapshotProgress::ChunkWritten)) => {
                MAX_SNAPSHOT_PAUSE.min(start.elapsed() * SNAPSHOT_PAUSE_FACTOR)
            }
        };
        // No second writer exists before this one finishes, so this only waits or detects the exit.
        if let Err(RecvTimeoutError::Disconnected) = writers.recv_timeout(pause) {
            return None;
        }
    }
}
