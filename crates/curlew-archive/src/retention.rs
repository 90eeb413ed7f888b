//! The age of each segment, without trust in the nodes' clocks.
//!
//! Retention follows the time for which each segment was recorded, because in the timestamps a jump of
//! those clocks looks the same as the archiver's downtime. The host's uptime at a segment's start
//! bounds its age from below, also across restarts of the archiver.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_storage::Disk;
use curlew_types::frame::FileFormat;
use nix::time::ClockId;

use crate::Time;
use crate::segment::{MAX_VIEW_INTERVAL, Segment, Step};

const DURATIONS_FORMAT: FileFormat = FileFormat {
    name: "durations of the segments",
    magic: *b"CURLEWAD",
    version: 1,
};
const UPTIMES_FORMAT: FileFormat = FileFormat {
    name: "uptimes of the segments",
    magic: *b"CURLEWAU",
    version: 1,
};

/// A file with one value in microseconds for each [`Segment::get_key`].
struct SegmentValues {
    file: curlew_storage::Segment,
    values_us: BTreeMap<(u64, u64), u64>,
}

impl SegmentValues {
    fn load(disk: &Arc<dyn Disk>, name: &str, format: FileFormat) -> io::Result<Self> {
        let file = curlew_storage::Segment::new(disk, name, format);
        let values_us = file.read_value()?;
        Ok(Self { file, values_us })
    }
}

pub(crate) struct Retention {
    durations: SegmentValues,
    uptimes: SegmentValues,
}

fn read_uptime_us() -> u64 {
    let uptime = (ClockId::CLOCK_BOOTTIME.now()).expect("Linux has CLOCK_BOOTTIME");
    Duration::from(uptime).as_micros() as u64
}

impl Retention {
    /// A segment without a duration has lasted until the next one, unless that exceeds `max_duration`.
    pub fn load(
        disk: &Arc<dyn Disk>,
        segments: &[Segment],
        max_duration: Duration,
    ) -> io::Result<Self> {
        let mut durations = SegmentValues::load(disk, "retention.state", DURATIONS_FORMAT)?;
        for (segment, next) in segments.iter().zip(segments.iter().skip(1)) {
            let duration = next.start.get_duration_since(segment.start);
            if duration <= max_duration + MAX_VIEW_INTERVAL {
                (durations.values_us.entry(segment.get_key()))
                    .or_insert(duration.as_micros() as u64);
            }
        }
        let uptimes = SegmentValues::load(disk, "uptimes.state", UPTIMES_FORMAT)?;
        Ok(Self { durations, uptimes })
    }

    /// Adds the last of `segments`, and forgets all but these. A full disk must not stop the archiver here.
    pub fn add_last_segment(&mut self, segments: &[Segment]) {
        (self.uptimes.values_us).extend(
            segments
                .last()
                .map(|last| (last.get_key(), read_uptime_us())),
        );
        for SegmentValues { file, values_us } in [&mut self.durations, &mut self.uptimes] {
            *values_us = (segments.iter().map(Segment::get_key))
                .filter_map(|key| Some((key, *values_us.get(&key)?)))
                .collect();
            if let Err(error) = file.replace([&*values_us]) {
                tracing::warn!(%error, "cannot store the {}", file.format.name);
            }
        }
    }

    pub fn get_duration(&self, segment: &Segment) -> Duration {
        Duration::from_micros(
            *self
                .durations
                .values_us
                .get(&segment.get_key())
                .unwrap_or(&0),
        )
    }

    pub fn add_duration(&mut self, segment: &Segment, duration: Duration) {
        let duration_us = self
            .durations
            .values_us
            .entry(segment.get_key())
            .or_default();
        *duration_us = duration_us.saturating_add(duration.as_micros() as u64);
    }

    /// Sets the duration of the `segment` that was open to the time that its `steps` cover without gaps.
    pub fn recover_duration(&mut self, segment: &Segment, steps: &[Step]) {
        self.durations.values_us.insert(segment.get_key(), 0);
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

    /// Returns the start of `segment` plus the time that has certainly elapsed since, if that is recorded.
    pub fn compute_min_time(&self, segment: &Segment) -> Option<Time> {
        let (start_us, now_us) = (
            *self.uptimes.values_us.get(&segment.get_key())?,
            read_uptime_us(),
        );
        // After a reboot, at least the whole uptime has elapsed.
        let elapsed_us = now_us.checked_sub(start_us).unwrap_or(now_us);
        Some(Time(segment.start.0.saturating_add(elapsed_us)))
    }
}
