//! Finds the views at which the nodes' clocks were set back (`docs/history.md`, Times).
//!
//! Voters accept any old timestamp, so a faulty proposer can also produce a drop. It is replaced
//! within seconds, after which the timestamps jump back.

use curlew_types::{Height, WireCertificate};

use crate::Time;
use crate::segment::MAX_VIEW_INTERVAL;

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
    /// The view with the greatest timestamp since the last correction.
    latest_view: Option<WireCertificate>,
    /// The views around each period that `latest_view` has skipped.
    jumps: Vec<[WireCertificate; 2]>,
    /// The views from a drop on, until one reaches the timestamp of `latest_view`.
    lower_views: Vec<WireCertificate>,
    corrections: Vec<ClockCorrection>,
    used_certificates: Vec<WireCertificate>,
}

impl CorrectionFinder {
    pub fn add_view(&mut self, certificate: &WireCertificate) {
        let latest = self.latest_view.as_ref().unwrap_or(certificate).clone();
        if get_time(certificate) < get_time(&latest) {
            if self.lower_views.is_empty() {
                if !is_jump(certificate, &latest) {
                    return;
                }
                self.used_certificates.push(latest.clone());
            }
            self.lower_views.push(certificate.clone());
            if self.lower_views.len() <= MAX_BACKDATED_VIEW_COUNT {
                return;
            }
            self.finish_drop(true);
        } else if let Some(last) = self.lower_views.last() {
            let is_correction = !is_jump(last, certificate) && self.find_undone_jump().is_some();
            self.finish_drop(is_correction);
            self.used_certificates.push(certificate.clone());
        }
        if is_jump(&latest, certificate) {
            self.jumps.push([latest, certificate.clone()]);
        }
        self.latest_view = Some(certificate.clone());
    }

    /// Also returns the unverified certificates from which the corrections follow.
    pub fn into_corrections(mut self) -> (Vec<ClockCorrection>, Vec<WireCertificate>) {
        self.finish_drop(self.find_undone_jump().is_some());
        (self.corrections, self.used_certificates)
    }

    /// Returns the jump that has skipped the time to which the timestamps have dropped.
    fn find_undone_jump(&self) -> Option<[WireCertificate; 2]> {
        let time = get_time(self.lower_views.first()?);
        (self.jumps.iter())
            .rfind(|[start, end]| (get_time(start)..get_time(end)).contains(&time))
            .cloned()
    }

    fn finish_drop(&mut self, is_correction: bool) {
        if let Some(first) = self.lower_views.first().filter(|_| is_correction) {
            let (height, time) = (first.header.height, get_time(first));
            self.corrections.push(ClockCorrection { height, time });
        }
        self.used_certificates
            .extend(self.find_undone_jump().into_iter().flatten());
        self.used_certificates.append(&mut self.lower_views);
    }
}

fn get_time(certificate: &WireCertificate) -> Time {
    Time::from_header(&certificate.header)
}

fn is_jump(earlier: &WireCertificate, later: &WireCertificate) -> bool {
    get_time(later).get_duration_since(get_time(earlier)) > MAX_VIEW_INTERVAL
}
