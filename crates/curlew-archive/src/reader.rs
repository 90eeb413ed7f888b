//! Reads an archive, also while it is written, and finds its gaps.

use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use curlew_client::configuration_history::ConfigurationHistory;
use curlew_storage::FileDisk;
use curlew_types::{Cluster, Header, Height, WireCertificate};

use crate::corrections::{ClockCorrection, CorrectionFinder};
use crate::segment::{MAX_VIEW_INTERVAL, Segment, Step, list_segments, verify_in_epoch};
use crate::{Error, Result, Time};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A period of which the archive holds only the net change, in the view at `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub start: Time,
    pub end: Time,
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "gap from {} to {}", self.start, self.end)
    }
}

/// The views that a query has read.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    pub start: Time,
    /// The time of the last view: the greatest timestamp so far, so that a proposer with a slow
    /// clock cannot move a change before an earlier one, but at most that of a later clock correction.
    pub end: Time,
    pub view_count: u64,
    pub gaps: Vec<Gap>,
    pub(crate) height: Option<Height>,
    segment_index: u64,
    corrections: Vec<ClockCorrection>,
    /// For each of the last two views, the certificate that has set its time, and its own.
    recent_views: [Option<[WireCertificate; 2]>; 2],
}

impl Coverage {
    /// Returns the gap in which the changes of the view of `certificate` were made, if there is one.
    pub(crate) fn add_view(
        &mut self,
        certificate: &WireCertificate,
        follows_gap: bool,
    ) -> Option<Gap> {
        let (height, timestamp) = (
            certificate.header.height,
            Time::from_header(&certificate.header),
        );
        let start = self.end;
        let end = (self.corrections.iter())
            .filter(|correction| correction.height >= height)
            .fold(start.max(timestamp), |time, correction| {
                time.min(correction.time)
            });
        let previous = self.recent_views[1].take();
        let time_source = match &previous {
            Some([time_source, _]) if timestamp < start => time_source,
            _ => certificate,
        };
        let certificates = [time_source.clone(), certificate.clone()];
        self.recent_views = [previous, Some(certificates)];
        (self.end, self.view_count) = (end, self.view_count + 1);
        if self.height.replace(height).is_none() {
            self.start = end;
            return None;
        }
        let is_gap = follows_gap || end.get_duration_since(start) > MAX_VIEW_INTERVAL;
        self.gaps.extend(is_gap.then_some(Gap { start, end }));
        let is_corrected = timestamp > end;
        (self.gaps.last().copied()).filter(|gap| is_gap || is_corrected && gap.end == end)
    }

    /// Appends the certificates from which the last view's time, gap and changes follow.
    pub(crate) fn collect_certificates(&self, certificates: &mut Vec<WireCertificate>) {
        for certificate in self.recent_views.iter().flatten().flatten() {
            if !certificates
                .iter()
                .rev()
                .take(4)
                .any(|other| other == certificate)
            {
                certificates.push(certificate.clone());
            }
        }
    }

    /// Like [`Self::add_view`]. A missing segment before `segment` is a gap too.
    pub(crate) fn add_step(&mut self, segment: &Segment, step: &Step) -> Result<Option<Gap>> {
        let header = &step.certificate.header;
        if let Some(previous) = self.height.filter(|previous| *previous >= header.height) {
            let reason = format!("height is {}, expected above {previous}", header.height);
            return Err(segment.file.build_damage_error(reason).into());
        }
        let previous_index = std::mem::replace(&mut self.segment_index, segment.index);
        Ok(self.add_view(
            &step.certificate,
            step.follows_gap || segment.index - previous_index > 1,
        ))
    }
}

/// The segments that a directory held when it was opened. It takes no lock and uses no network.
pub struct Archive {
    pub(crate) cluster: Arc<Cluster>,
    /// Not empty.
    pub(crate) segments: Vec<Segment>,
}

impl Archive {
    /// `trusted` may be any epoch of the cluster: it authenticates the archived cluster files.
    pub fn open(directory: &Path, trusted: Cluster) -> Result<Self> {
        let segments = list_segments(&FileDisk::share(directory), &trusted)?;
        if segments.is_empty() {
            return Err(Error::Empty(directory.to_owned()));
        }
        let cluster = ConfigurationHistory::load(trusted, directory).get_newest();
        Ok(Self { cluster, segments })
    }

    /// Like [`Self::open`], once a running archiver has had the time to store the table of `header`.
    pub async fn wait_for_view(
        directory: &Path,
        trusted: &Cluster,
        header: &Header,
    ) -> Result<Self> {
        let deadline = Instant::now() + MAX_VIEW_INTERVAL;
        loop {
            let archive = Self::open(directory, trusted.clone())?;
            let steps = archive.read_steps(&archive.segments[archive.segments.len() - 1])?;
            let is_pending = |last: &Header| {
                let age = Time::from_header(header).get_duration_since(Time::from_header(last));
                last.height < header.height && last.root != header.root && age <= MAX_VIEW_INTERVAL
            };
            if Instant::now() >= deadline
                || !(steps.last()).is_some_and(|step| is_pending(&step.certificate.header))
            {
                return Ok(archive);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Rebuilds the table of every view, and checks its root and its certificate.
    pub fn verify_views(&self) -> Result<Coverage> {
        let mut coverage = self.start_coverage(&self.segments, None)?;
        for segment in &self.segments {
            let steps = self.read_steps(segment)?;
            segment.replay_steps(&steps, &self.cluster, |step, _| {
                coverage.add_step(segment, step).map(drop)
            })?;
            self.verify_certificates(&Vec::from_iter(
                steps.into_iter().map(|step| step.certificate),
            ))?;
        }
        Ok(coverage)
    }

    /// Returns an empty coverage that knows the clock corrections in `segments`, and then in `current`.
    pub(crate) fn start_coverage(
        &self,
        segments: &[Segment],
        current: Option<&WireCertificate>,
    ) -> Result<Coverage> {
        let mut finder = CorrectionFinder::default();
        for segment in segments {
            for step in self.read_steps(segment)? {
                if current
                    .is_none_or(|current| step.certificate.header.height < current.header.height)
                {
                    finder.add_view(&step.certificate);
                }
            }
        }
        if let Some(certificate) = current {
            finder.add_view(certificate);
        }
        let (corrections, certificates) = finder.into_corrections();
        self.verify_certificates(&certificates)?;
        Ok(Coverage {
            corrections,
            ..Coverage::default()
        })
    }

    /// Returns no steps if retention has removed `segment`.
    pub(crate) fn read_steps(&self, segment: &Segment) -> Result<Vec<Step>> {
        match segment
            .read_contents(self.segments.last().map(Segment::get_key) == Some(segment.get_key()))
        {
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => Ok(result?.0),
        }
    }

    /// Uses all cores, since each certificate costs a pairing.
    pub(crate) fn verify_certificates(&self, certificates: &[WireCertificate]) -> Result<()> {
        let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
        let verify_part = |part: &[WireCertificate]| {
            (part.iter()).try_for_each(|wire| verify_in_epoch(wire, &self.cluster).map(drop))
        };
        thread::scope(|scope| {
            let threads: Vec<_> = (certificates.chunks(certificates.len() / thread_count + 1))
                .map(|part| scope.spawn(move || verify_part(part)))
                .collect();
            threads.into_iter().try_for_each(|thread| {
                (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })
    }
}
