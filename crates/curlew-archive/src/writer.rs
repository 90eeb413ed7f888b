//! Appends views to the newest segment, starts segments and removes expired ones.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_client::chain::{ClusterChain, save_files};
use curlew_storage::files::{self, add_path};
use curlew_table::Table;
use curlew_types::{Cluster, View};

use crate::reader::{MAX_VIEW_INTERVAL, verify_in_epoch};
use crate::segment::{Segment, Step, encode_frame, encode_header, list_segments};
use crate::{Error, Result, Time};

/// Views without a change are stored this often, as evidence that nothing was missed.
const IDLE_VIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A segment ends at this multiple of its first table's size, which bounds the replay before a
/// query's period, but not below `MIN_SEGMENT_BYTES`.
const SEGMENT_SIZE_FACTOR: usize = 3;
const MIN_SEGMENT_BYTES: usize = 4 << 20;
/// A segment also ends after `retention` divided by this, so that a quiet archive expires too.
const MIN_SEGMENTS_PER_RETENTION: u32 = 4;

pub struct ReceivedView {
    pub view: View,
    /// Whether it came from a table transfer instead of deltas.
    pub is_transfer: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Statistics {
    /// The views and gaps that this writer has stored.
    pub view_count: u64,
    pub gap_count: u64,
    /// From the oldest view of the archive to the newest.
    pub period: Duration,
    pub free_bytes: Option<u64>,
}

/// A locked archive directory.
pub struct ArchiveWriter {
    directory: PathBuf,
    retention: Duration,
    segments: Vec<Segment>,
    open_segment: Option<OpenSegment>,
    /// The greatest archived timestamp. Retention never depends on the local clock.
    time: Time,
    view_count: u64,
    gap_count: u64,
    _lock: File,
}

struct OpenSegment {
    segment: Segment,
    file: File,
    newest_view: View,
    remaining_bytes: usize,
    unwritten_steps: Vec<Step>,
}

impl ArchiveWriter {
    /// Locks `directory`, and continues its newest segment. A damaged one is left as it is.
    pub fn open(directory: &Path, cluster: &Cluster, retention: Duration) -> Result<Self> {
        let mut writer = Self {
            _lock: files::lock_data_directory(directory)?,
            directory: directory.to_owned(),
            retention,
            segments: list_segments(directory)?,
            open_segment: None,
            time: Time::default(),
            view_count: 0,
            gap_count: 0,
        };
        if let Some(segment) = writer.segments.last().cloned() {
            let cluster = ClusterChain::load(cluster.clone(), directory).get_newest();
            match writer.recover_segment(segment, &cluster) {
                Err(error @ Error::Damaged { .. }) => tracing::warn!("{error}"),
                result => result?,
            }
        }
        remove_temporary_files(directory)?;
        writer.remove_expired_segments()?;
        Ok(writer)
    }

    /// The newest archived view.
    pub fn get_view(&self) -> Option<&View> {
        self.open_segment.as_ref().map(|open| &open.newest_view)
    }

    pub(crate) fn get_statistics(&self) -> Statistics {
        let start = self.segments.first().map_or(self.time, |first| first.start);
        let space = nix::sys::statvfs::statvfs(&self.directory).ok();
        Statistics {
            view_count: self.view_count,
            gap_count: self.gap_count,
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
        for received in views {
            self.add_view(received, cluster)?;
        }
        self.flush_steps()?;
        Ok(self)
    }

    fn recover_segment(&mut self, segment: Segment, cluster: &Cluster) -> Result<()> {
        let bytes = files::read_durable(&segment.path)?;
        let contents = segment.decode_contents(&bytes, cluster.get_file().cluster_id, true)?;
        let steps = contents.steps;
        let table = segment.replay_steps(&steps, |_, _| Ok(()))?;
        let certificate = verify_in_epoch(&steps[steps.len() - 1].certificate, cluster)?;
        self.time = segment
            .start
            .max(Time::from_header(certificate.get_header()));
        let view =
            View::new(certificate, table).map_err(|error| segment.build_damage_error(error))?;
        self.open_segment = Some(OpenSegment::open(
            segment,
            &steps[0],
            contents.valid_length,
            view,
        )?);
        Ok(())
    }

    fn add_view(&mut self, received: ReceivedView, cluster: &Cluster) -> io::Result<()> {
        let ReceivedView { view, is_transfer } = received;
        let follows_gap = self.view_count == 0 || is_transfer;
        let time = (self.time).max(Time::from_header(view.get_certificate().get_header()));
        let is_unchanged = self.get_view().map(View::get_table) == Some(view.get_table());
        if is_unchanged && !follows_gap && time.get_duration_since(self.time) < IDLE_VIEW_INTERVAL {
            return Ok(());
        }
        let is_gap = follows_gap || time.get_duration_since(self.time) > MAX_VIEW_INTERVAL;
        self.gap_count += u64::from(is_gap && !self.segments.is_empty());
        (self.time, self.view_count) = (time, self.view_count + 1);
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
            && open.remaining_bytes > 0
            && time.get_duration_since(open.segment.start)
                < self.retention / MIN_SEGMENTS_PER_RETENTION
        {
            let step = build_step(open.newest_view.get_table());
            open.unwritten_steps.push(step);
            open.newest_view = view;
            return Ok(());
        }
        self.start_segment(build_step(&Table::default()), view, cluster)
    }

    fn start_segment(&mut self, step: Step, view: View, cluster: &Cluster) -> io::Result<()> {
        self.flush_steps()?;
        let index = (self.segments.last()).map_or(0, |last| last.index.saturating_add(1));
        let segment = Segment::new(&self.directory, index, self.time);
        let mut bytes = encode_header(cluster.get_file().cluster_id);
        bytes.extend(encode_frame(std::slice::from_ref(&step)));
        let write_files = || {
            save_files(cluster, &self.directory)?;
            files::write_new(&segment.path, &bytes)
        };
        match write_files() {
            // The last view before a gap is the base of its changes, so it goes only to make room.
            Err(error) if is_disk_full(&error) && self.has_newest_segment_expired() => {
                self.open_segment = None;
                (self.segments.drain(..)).try_for_each(|segment| remove_file(&segment.path))?;
                write_files()?;
            }
            result => result?,
        }
        self.segments.push(segment.clone());
        self.open_segment = Some(OpenSegment::open(segment, &step, bytes.len(), view)?);
        Ok(())
    }

    fn flush_steps(&mut self) -> io::Result<()> {
        (self.open_segment.as_mut()).map_or(Ok(()), OpenSegment::flush_steps)
    }

    fn has_newest_segment_expired(&self) -> bool {
        self.open_segment.as_ref().is_some_and(|open| {
            let end = Time::from_header(open.newest_view.get_certificate().get_header());
            self.time.get_duration_since(end.max(open.segment.start)) > self.retention
        })
    }

    /// A segment has expired once the next one starts before the retention period.
    fn remove_expired_segments(&mut self) -> io::Result<()> {
        while let [oldest, next, ..] = &self.segments[..]
            && self.time.get_duration_since(next.start) > self.retention
        {
            remove_file(&oldest.path)?;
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
        length: usize,
        newest_view: View,
    ) -> io::Result<Self> {
        let open_file = || {
            let file = File::options().append(true).open(&segment.path)?;
            file.set_len(length as u64)?;
            file.sync_all().map(|()| file)
        };
        let max_bytes = MIN_SEGMENT_BYTES.max(first_step.delta.len() * SEGMENT_SIZE_FACTOR);
        Ok(Self {
            file: open_file().map_err(|error| add_path(error, "open", &segment.path))?,
            segment,
            newest_view,
            remaining_bytes: max_bytes.saturating_sub(length),
            unwritten_steps: Vec::new(),
        })
    }

    /// Writes one frame per fsync, so that a crash can tear only the last frame.
    fn flush_steps(&mut self) -> io::Result<()> {
        if self.unwritten_steps.is_empty() {
            return Ok(());
        }
        let frame = encode_frame(&std::mem::take(&mut self.unwritten_steps));
        self.remaining_bytes = self.remaining_bytes.saturating_sub(frame.len());
        (self.file.write_all(&frame))
            .and_then(|()| self.file.sync_data())
            .map_err(|error| add_path(error, "append to", &self.segment.path))
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Removes what a crash in [`files::write_new`] has left.
fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if (name.to_str()).is_some_and(|name| name.starts_with(".tmp") && name.ends_with(".tmp")) {
            remove_file(&directory.join(name))?;
        }
    }
    Ok(())
}

/// An operator may have moved the file away already.
fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(add_path(error, "remove", path))
        }
        _ => Ok(()),
    }
}
