//! Appends views to the newest segment, starts segments and removes expired ones.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_client::configuration_history::{ConfigurationHistory, save_files};
use curlew_storage::{Disk, FileDisk, SegmentLog};
use curlew_table::Table;
use curlew_types::{Cluster, View};

use crate::retention::Retention;
use crate::segment::{MAX_VIEW_INTERVAL, Segment, Step, list_segments, verify_in_epoch};
use crate::{Error, Result, Time};

/// Views without a change are stored this often, as evidence that nothing was missed.
const IDLE_VIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A segment ends at this multiple of its first table's size, which bounds the replay before a
/// query's period, but not below `MIN_SEGMENT_BYTES`.
const SEGMENT_SIZE_FACTOR: usize = 3;
const MIN_SEGMENT_BYTES: usize = 4 << 20;
/// A segment also ends after `retention` divided by this, so that a quiet archive expires too.
const MIN_SEGMENTS_PER_RETENTION: u32 = 4;
/// [`ArchiveWriter::time`] advances at most this many times as fast as the monotonic clock.
const MAX_CLOCK_RATE: u32 = 2;

pub struct ReceivedView {
    pub view: View,
    /// Whether it came from a table transfer instead of deltas.
    pub is_transfer: bool,
    /// Its delta merges all views that were certified while the archiver had no upstream.
    pub is_first_of_subscription: bool,
    pub received_at: Instant,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Statistics {
    /// The views and gaps that this writer has stored.
    pub view_count: u64,
    pub gap_count: u64,
    pub last_gap_end: Option<Time>,
    /// From the oldest view of the archive to the newest.
    pub period: Duration,
    pub free_bytes: Option<u64>,
}

/// A locked archive directory.
pub struct ArchiveWriter {
    disk: Arc<dyn Disk>,
    retention: Duration,
    segments: Vec<Segment>,
    ages: Retention,
    open_segment: Option<OpenSegment>,
    /// The greatest timestamp, as far as time has elapsed for it.
    time: Time,
    /// That of the last view, but at most `time`. On a full disk, no segment expires before it says so.
    timestamp: Time,
    /// When the last view arrived.
    received_at: Option<Instant>,
    /// The timestamp of the last view that this writer has stored, and at least `time` as it was then.
    view_time: Time,
    last_gap_end: Option<Time>,
    view_count: u64,
    gap_count: u64,
}

struct OpenSegment {
    segment: Segment,
    log: SegmentLog,
    newest_view: View,
    /// The length at which the segment ends.
    max_length: u64,
    unwritten_steps: Vec<Step>,
}

impl ArchiveWriter {
    /// Locks `directory`, and continues its newest segment. A damaged one is left as it is.
    pub fn open(directory: &Path, cluster: &Cluster, retention: Duration) -> Result<Self> {
        Self::open_disk(FileDisk::lock(directory)?, cluster, retention)
    }

    /// Like [`Self::open`].
    pub fn open_disk(disk: Arc<dyn Disk>, cluster: &Cluster, retention: Duration) -> Result<Self> {
        let segments = list_segments(&disk, cluster)?;
        let mut writer = Self {
            ages: Retention::load(&disk, &segments, retention / MIN_SEGMENTS_PER_RETENTION)?,
            disk,
            retention,
            segments,
            open_segment: None,
            time: Time::default(),
            timestamp: Time::default(),
            received_at: None,
            view_time: Time::default(),
            last_gap_end: None,
            view_count: 0,
            gap_count: 0,
        };
        if let Some(segment) = writer.segments.last().cloned() {
            let cluster =
                ConfigurationHistory::load_disk(cluster.clone(), &writer.disk).get_newest();
            match writer.recover_segment(segment, &cluster) {
                Err(error @ Error::Damaged(_)) => tracing::warn!("{error}"),
                result => result?,
            }
        }
        for name in writer.disk.list_files()? {
            // A crash has left it.
            if name.starts_with(".tmp") && name.ends_with(".tmp") {
                writer.disk.remove_file(&name)?;
            }
        }
        writer.remove_expired_segments()?;
        Ok(writer)
    }

    /// The newest archived view.
    pub fn get_view(&self) -> Option<&View> {
        self.open_segment.as_ref().map(|open| &open.newest_view)
    }

    pub(crate) fn get_statistics(&self) -> Statistics {
        let start = self.segments.first().map_or(self.time, |first| first.start);
        let space = nix::sys::statvfs::statvfs(&self.disk.get_path("")).ok();
        Statistics {
            view_count: self.view_count,
            gap_count: self.gap_count,
            last_gap_end: self.last_gap_end,
            period: self.time.get_duration_since(start),
            free_bytes: space.map(|space| space.blocks_available() * space.fragment_size()),
        }
    }

    /// Makes `views` durable. Their heights must increase, and `cluster` must know their epochs.
    /// An error consumes the writer, since a repeated fsync can succeed after a loss of data.
    pub fn write_views(
        mut self,
        views: impl IntoIterator<Item = ReceivedView>,
        cluster: &Cluster,
    ) -> Result<Self> {
        if let Some(open) = self.open_segment.take_if(|open| !open.log.is_intact()) {
            let path = open.segment.file.get_path();
            tracing::warn!(
                ?path,
                "the open segment was moved, removed or changed: starting another"
            );
        }
        for received in views {
            self.add_view(received, cluster)?;
        }
        self.flush_steps()?;
        Ok(self)
    }

    fn recover_segment(&mut self, segment: Segment, cluster: &Cluster) -> Result<()> {
        let bytes = self.disk.read_durable(&segment.file.name)?;
        let (steps, length) = segment.decode_contents(&bytes, true)?;
        let table = segment.replay_steps(&steps, cluster, |_, _| Ok(()))?;
        let certificate = verify_in_epoch(&steps[steps.len() - 1].certificate, cluster)?;
        self.time = Time::from_header(certificate.get_header());
        let view = View::new(certificate, table)
            .map_err(|error| segment.file.build_damage_error(error))?;
        self.ages.recover_duration(&segment, &steps);
        self.open_segment = Some(OpenSegment::open(segment, &steps[0], length, view)?);
        Ok(())
    }

    fn add_view(&mut self, received: ReceivedView, cluster: &Cluster) -> io::Result<()> {
        let ReceivedView {
            view,
            is_transfer,
            is_first_of_subscription,
            received_at,
        } = received;
        let follows_gap = self.view_count == 0
            || is_transfer
            || self.get_view().is_none_or(|newest| {
                is_first_of_subscription
                    && !(view.get_table().list_changed_origins(newest.get_table())).is_empty()
            });
        let timestamp = get_timestamp(&view);
        self.advance_time(timestamp, received_at);
        let is_redundant = self.get_view().is_some_and(|newest| {
            let interval = Duration::from_micros(get_timestamp(newest).0.abs_diff(timestamp.0));
            newest.get_table().equals_except_leases(view.get_table())
                && interval < IDLE_VIEW_INTERVAL
        });
        if is_redundant && !follows_gap {
            return Ok(());
        }
        let view_time = self.time.max(timestamp);
        let is_gap =
            follows_gap || view_time.get_duration_since(self.view_time) > MAX_VIEW_INTERVAL;
        if is_gap && !self.segments.is_empty() {
            (self.gap_count, self.last_gap_end) = (self.gap_count + 1, Some(self.time));
        }
        (self.view_time, self.view_count) = (view_time, self.view_count + 1);
        // Precedes the write, which may need the space.
        self.remove_expired_segments()?;
        let build_step = |base: &Table| Step {
            certificate: view.get_certificate().to_wire(),
            follows_gap,
            delta: view.get_table().diff(base).encode(),
        };
        // A new epoch may remove entries, which a delta cannot express.
        if let Some(open) = &mut self.open_segment
            && open.newest_view.get_height().epoch == view.get_height().epoch
            && open.log.get_length() < open.max_length
            && self
                .time
                .get_duration_since(open.segment.start)
                .max(self.ages.get_duration(&open.segment))
                < self.retention / MIN_SEGMENTS_PER_RETENTION
        {
            let step = build_step(open.newest_view.get_table());
            open.unwritten_steps.push(step);
            open.newest_view = view;
            return Ok(());
        }
        self.start_segment(build_step(&Table::default()), view, cluster)
    }

    fn advance_time(&mut self, timestamp: Time, received_at: Instant) {
        let elapsed = self.received_at.map(|previous| received_at - previous);
        self.received_at = self.received_at.max(Some(received_at));
        if let Some(open) = &self.open_segment {
            self.ages
                .add_duration(&open.segment, elapsed.unwrap_or_default());
        }
        let limit = elapsed.map(|elapsed| {
            let max_advance = elapsed * MAX_CLOCK_RATE;
            Time(self.time.0.saturating_add(max_advance.as_micros() as u64))
        });
        self.time = (self.time).max(limit.map_or(timestamp, |limit| limit.min(timestamp)));
        self.timestamp = self.time.min(timestamp);
    }

    fn start_segment(&mut self, step: Step, view: View, cluster: &Cluster) -> io::Result<()> {
        self.flush_steps()?;
        self.open_segment = None;
        let index = (self.segments.last()).map_or(0, |last| last.index.saturating_add(1));
        let segment = Segment::new(&self.disk, cluster, index, self.view_time);
        let length = self.write_or_free_space(|writer| {
            save_files(cluster, &*writer.disk)?;
            segment.file.replace([std::slice::from_ref(&step)])
        })?;
        self.segments.push(segment.clone());
        self.ages.add_last_segment(&self.segments);
        self.open_segment = Some(OpenSegment::open(segment, &step, length, view)?);
        Ok(())
    }

    fn flush_steps(&mut self) -> io::Result<()> {
        self.write_or_free_space(|writer| {
            (writer.open_segment.as_mut()).map_or(Ok(()), OpenSegment::flush_steps)
        })
    }

    /// Repeats `write` while the disk is full and the oldest segment has only expired timestamps.
    /// The nodes' clocks may be wrong, so such a segment goes only to make room.
    fn write_or_free_space<T>(
        &mut self,
        write: impl Fn(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match write(self) {
                Err(error) if is_disk_full(&error) && self.has_oldest_segment_expired() => {
                    self.disk.remove_file(&self.segments.remove(0).file.name)?;
                }
                result => return result,
            }
        }
    }

    fn has_oldest_segment_expired(&self) -> bool {
        let open = self
            .open_segment
            .as_ref()
            .map(|open| open.segment.get_key());
        let Some(oldest) = self
            .segments
            .first()
            .filter(|oldest| Some(oldest.get_key()) != open)
        else {
            return false;
        };
        let now = (self.ages.compute_min_time(oldest))
            .map_or(self.timestamp, |time| time.min(self.timestamp));
        let has_expired = |time| now.get_duration_since(time) > self.retention;
        match oldest.read_contents(true) {
            Ok((steps, _)) => {
                has_expired(oldest.start)
                    && (steps.iter())
                        .all(|step| has_expired(Time::from_header(&step.certificate.header)))
            }
            // An operator may have moved the file away already.
            Err(error) => {
                matches!(error, Error::Io(error) if error.kind() == io::ErrorKind::NotFound)
            }
        }
    }

    /// A segment has expired once the later ones were recorded for longer than `retention`.
    fn remove_expired_segments(&mut self) -> io::Result<()> {
        while let [oldest, later @ ..] = &self.segments[..]
            && later
                .iter()
                .map(|segment| self.ages.get_duration(segment))
                .sum::<Duration>()
                > self.retention
        {
            self.disk.remove_file(&oldest.file.name)?;
            self.segments.remove(0);
        }
        Ok(())
    }
}

impl OpenSegment {
    /// Truncates the file to `length`, which removes a torn frame.
    fn open(
        segment: Segment,
        first_step: &Step,
        length: u64,
        newest_view: View,
    ) -> io::Result<Self> {
        let max_bytes = MIN_SEGMENT_BYTES.max(first_step.delta.len() * SEGMENT_SIZE_FACTOR);
        Ok(Self {
            log: segment.file.open_log(length)?,
            segment,
            newest_view,
            max_length: max_bytes as u64,
            unwritten_steps: Vec::new(),
        })
    }

    fn flush_steps(&mut self) -> io::Result<()> {
        if !self.unwritten_steps.is_empty() {
            self.log.append_record(&self.unwritten_steps)?;
            self.unwritten_steps.clear();
        }
        Ok(())
    }
}

fn get_timestamp(view: &View) -> Time {
    Time::from_header(view.get_certificate().get_header())
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}
