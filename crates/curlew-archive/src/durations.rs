//! For how long each segment was recorded. Retention follows these durations, because in the
//! timestamps a jump of the nodes' clocks looks the same as the archiver's downtime.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_storage::value_file::{read_value, write_value};
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;

use crate::Time;
use crate::reader::MAX_VIEW_INTERVAL;
use crate::segment::{Segment, Step};

const FILE_NAME: &str = "retention.state";
const FORMAT: FileFormat = FileFormat {
    name: "durations of the segments",
    magic: *b"CURLEWAD",
    version: 1,
};

pub(crate) struct SegmentDurations {
    path: PathBuf,
    /// By the index and the start of the segment.
    durations_us: BTreeMap<(u64, u64), u64>,
}

pub(crate) fn get_key(segment: &Segment) -> (u64, u64) {
    (segment.index, segment.start.0)
}

impl SegmentDurations {
    /// A segment that the file lacks has lasted until the next one, unless that exceeds `max_duration`.
    pub fn load(
        directory: &Path,
        segments: &[Segment],
        max_duration: Duration,
    ) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let mut durations_us: BTreeMap<_, _> = read_value(&path, &FORMAT)?;
        for (segment, next) in segments.iter().zip(segments.iter().skip(1)) {
            let duration = next.start.get_duration_since(segment.start);
            if duration <= max_duration + MAX_VIEW_INTERVAL {
                (durations_us.entry(get_key(segment))).or_insert(duration.as_micros() as u64);
            }
        }
        Ok(Self { path, durations_us })
    }

    /// Forgets all but `segments`. A full disk must not stop the archiver here.
    pub fn save(&mut self, segments: &[Segment]) {
        self.durations_us = (segments.iter().map(get_key))
            .filter_map(|key| Some((key, *self.durations_us.get(&key)?)))
            .collect();
        if let Err(error) = write_value(&self.path, &FORMAT, &encode_borsh(&self.durations_us)) {
            tracing::warn!(%error, "cannot store the {}", FORMAT.name);
        }
    }

    pub fn get_duration(&self, segment: &Segment) -> Duration {
        Duration::from_micros(*self.durations_us.get(&get_key(segment)).unwrap_or(&0))
    }

    pub fn add_duration(&mut self, segment: &Segment, duration: Duration) {
        let duration_us = self.durations_us.entry(get_key(segment)).or_default();
        *duration_us = duration_us.saturating_add(duration.as_micros() as u64);
    }

    /// Sets the duration of the `segment` that was open to the time that its `steps` cover without gaps.
    pub fn recover_duration(&mut self, segment: &Segment, steps: &[Step]) {
        self.durations_us.insert(get_key(segment), 0);
        let mut latest = segment.start;
        for step in steps {
            let time = Time::from_header(&step.certificate.header);
            let interval = time.get_duration_since(latest);
            if interval <= MAX_VIEW_INTERVAL {
                self.add_duration(segment, interval);
            }
            latest = latest.max(time);
        }
    }
}
