//! The host's uptime at the start of each segment. It bounds a segment's age from below, also
//! across restarts of the archiver, and whatever the wall clocks say.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_storage::value_file::{read_value, write_value};
use curlew_types::encode_borsh;
use curlew_types::frame::FileFormat;
use nix::time::ClockId;

use crate::Time;
use crate::durations::get_key;
use crate::segment::Segment;

const FILE_NAME: &str = "uptimes.state";
const FORMAT: FileFormat = FileFormat {
    name: "uptimes of the segments",
    magic: *b"CURLEWAU",
    version: 1,
};

pub(crate) struct SegmentUptimes {
    path: PathBuf,
    /// By the index and the start of the segment.
    uptimes_us: BTreeMap<(u64, u64), u64>,
}

fn read_uptime_us() -> u64 {
    let uptime = ClockId::CLOCK_BOOTTIME
        .now()
        .expect("Linux has CLOCK_BOOTTIME");
    Duration::from(uptime).as_micros() as u64
}

impl SegmentUptimes {
    pub fn load(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let uptimes_us = read_value(&path, &FORMAT)?;
        Ok(Self { path, uptimes_us })
    }

    /// Adds the last of `segments`, and forgets all but these. A full disk must not stop the archiver here.
    pub fn add_last_segment(&mut self, segments: &[Segment]) {
        self.uptimes_us = (segments.iter().map(get_key))
            .filter_map(|key| Some((key, *self.uptimes_us.get(&key)?)))
            .chain(
                segments
                    .last()
                    .map(|last| (get_key(last), read_uptime_us())),
            )
            .collect();
        if let Err(error) = write_value(&self.path, &FORMAT, &encode_borsh(&self.uptimes_us)) {
            tracing::warn!(%error, "cannot store the {}", FORMAT.name);
        }
    }

    /// Returns the start of `segment` plus the time that has certainly elapsed since, if that is recorded.
    pub fn compute_min_time(&self, segment: &Segment) -> Option<Time> {
        let (start_us, now_us) = (*self.uptimes_us.get(&get_key(segment))?, read_uptime_us());
        // After a reboot, at least the whole uptime has elapsed.
        let elapsed_us = now_us.checked_sub(start_us).unwrap_or(now_us);
        Some(Time(segment.start.0.saturating_add(elapsed_us)))
    }
}
