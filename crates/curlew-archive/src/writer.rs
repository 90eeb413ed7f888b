//! Appends views to the newest segment, starts segments and removes expired ones.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_client::chain::{ClusterChain, save_files};
use curlew_storage::files::{self, add_path};
use curlew_table::Table;
use curlew_types::{Cluster, View};

use crate::reader::verify_in_epoch;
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

/// A locked archive directory.
pub struct ArchiveWriter {
    directory: PathBuf,
    retention: Duration,
    segments: Vec<Segment>,
    open_segment: Option<OpenSegment>,
    /// The greatest archived timestamp. Retention never depends on the local clock.
    time: Time,
    has_received_view: bool,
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
            has_received_view: false,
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
        self.remove_expired_segments()?;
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
        let follows_gap = !std::mem::replace(&mut self.has_received_view, true) || is_transfer;
        let time = (self.time).max(Time::from_header(view.get_certificate().get_header()));
        let is_unchanged = self.get_view().map(View::get_table) == Some(view.get_table());
        if is_unchanged && !follows_gap && time.get_duration_since(self.time) < IDLE_VIEW_INTERVAL {
            return Ok(());
        }
        self.time = time;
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
        save_files(cluster, &self.directory)?;
        let index = (self.segments.last()).map_or(0, |last| last.index.saturating_add(1));
        let segment = Segment::new(&self.directory, index, self.time);
        let mut bytes = encode_header(cluster.get_file().cluster_id);
        bytes.extend(encode_frame(std::slice::from_ref(&step)));
        files::write_new(&segment.path, &bytes)?;
        self.segments.push(segment.clone());
        self.open_segment = Some(OpenSegment::open(segment, &step, bytes.len(), view)?);
        Ok(())
    }

    fn flush_steps(&mut self) -> io::Result<()> {
        (self.open_segment.as_mut()).map_or(Ok(()), OpenSegment::flush_steps)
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
