//! Finds the views at which the nodes' clocks were set back (`docs/history.md`, Times).
//!
//! Voters accept any old timestamp, so a faulty proposer can also produce a drop. It is replaced
//! within seconds, after which the timestamps jump back.

use curlew_types::{Height, WireCertificate};

use crate::reader::MAX_VIEW_INTERVAL;
use crate::{Gap, Time};

/// Most consecutive views that count as backdated by faulty proposers.
const MAX_BACKDATED_VIEW_COUNT: usize = 2_000;

/// No view up to `height` is later than `time`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockCorrection {
    pub height: Height,
    pub time: Time,
}

#[derive(Default)]
pub(crate) struct CorrectionFinder {
    /// The greatest timestamp since the last correction.
    max_time: Option<Time>,
    /// The periods that `max_time` has skipped.
    jumps: Vec<Gap>,
    /// The views from a drop on, until one reaches `max_time`.
    lower_views: Vec<WireCertificate>,
    corrections: Vec<ClockCorrection>,
    used_certificates: Vec<WireCertificate>,
}

impl CorrectionFinder {
    pub fn add_view(&mut self, certificate: &WireCertificate) {
        let time = Time::from_header(&certificate.header);
        let max_time = self.max_time.unwrap_or(time);
        self.max_time = Some(max_time.max(time));
        if time < max_time {
            if !self.lower_views.is_empty() || max_time.get_duration_since(time) > MAX_VIEW_INTERVAL
            {
                self.lower_views.push(certificate.clone());
            }
            if self.lower_views.len() > MAX_BACKDATED_VIEW_COUNT {
                self.max_time = Some(time);
                self.finish_drop(true);
            }
            return;
        }
        if let Some(last) = self.lower_views.last() {
            let interval = time.get_duration_since(Time::from_header(&last.header));
            self.finish_drop(interval <= MAX_VIEW_INTERVAL && self.does_drop_undo_jump());
            self.used_certificates.push(certificate.clone());
        }
        if time.get_duration_since(max_time) > MAX_VIEW_INTERVAL {
            self.jumps.push(Gap {
                start: max_time,
                end: time,
            });
        }
    }

    /// Also returns the unverified certificates from which the corrections follow.
    pub fn into_corrections(mut self) -> (Vec<ClockCorrection>, Vec<WireCertificate>) {
        self.finish_drop(self.does_drop_undo_jump());
        (self.corrections, self.used_certificates)
    }

    fn get_drop(&self) -> Option<ClockCorrection> {
        self.lower_views.first().map(|first| ClockCorrection {
            height: first.header.height,
            time: Time::from_header(&first.header),
        })
    }

    fn does_drop_undo_jump(&self) -> bool {
        self.get_drop().is_some_and(|drop| {
            (self.jumps.iter()).any(|jump| (jump.start..jump.end).contains(&drop.time))
        })
    }

    fn finish_drop(&mut self, is_correction: bool) {
        self.corrections
            .extend(self.get_drop().filter(|_| is_correction));
        self.used_certificates.append(&mut self.lower_views);
    }
}
