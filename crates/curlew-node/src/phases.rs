//! Times the phases of a commit, from the events and actions that pass through the driver.
//!
//! Each phase has a histogram. The newest milestones are also kept with their wall-clock times, so
//! that a tool can follow one view or request across all nodes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use curlew_protocol::{Action, Event, LogRecord};
use curlew_types::{Height, NodeIndex, RequestId};
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde::{Deserialize, Serialize};

/// About 15 s at 100 views and 20,000 requests per second.
const MAX_RECORD_COUNT: usize = 8192;
/// Views or requests whose next milestone is outstanding. Beyond it, the lowest is forgotten.
const MAX_OPEN_COUNT: usize = 1024;

/// The end of a phase. Those of a view and those of a request each occur in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// The ingress has verified the request.
    Admitted,
    /// This node, as the proposer, has built and signed the view, or a view with the request.
    Proposed,
    /// The same at another node.
    Signed,
    /// The vote is on disk, and may be sent.
    Synced,
    /// The node has verified a certificate for the view.
    Certified,
    /// The adoption is on disk, and readers get the view.
    Published,
    /// The ingress has a view for the request's receipt.
    Replied,
    /// A subscriber has verified the view's certificate. Only the subscriber can record this.
    Delivered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    View(Height),
    /// The first eight bytes of the request's id.
    Request(u64),
}

impl Subject {
    /// Samples one request in 128, the same ones in every process.
    pub fn sample_request(id: RequestId) -> Option<Self> {
        let prefix = u64::from_be_bytes(*id.0.first_chunk()?);
        (prefix.leading_zeros() >= 7).then_some(Self::Request(prefix))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MilestoneRecord {
    pub unix_us: u64,
    pub subject: Subject,
    pub milestone: Milestone,
}

/// The response of `/v1/milestones`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MilestoneLog {
    /// This node's wall clock minus the median of its peers' clocks.
    pub clock_offset_ms: i64,
    pub round_trips_us: BTreeMap<NodeIndex, u64>,
    pub records: Vec<MilestoneRecord>,
}

type PhaseHistograms = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

/// Its clones share their state.
#[derive(Clone)]
pub(crate) struct PhaseMetrics {
    /// Labeled by `phase`.
    pub histograms: PhaseHistograms,
    records: Arc<Mutex<VecDeque<MilestoneRecord>>>,
}

impl PhaseMetrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.000_5, 2.0, 13));
        Self {
            histograms: Family::new_with_constructor(create_histogram),
            records: Arc::default(),
        }
    }

    /// Returns the retained records that are later than `after_us`.
    pub fn list_records(&self, after_us: u64) -> Vec<MilestoneRecord> {
        let records = self.records.lock();
        Vec::from_iter((records.iter().copied()).filter(|record| record.unix_us > after_us))
    }
}

/// Follows one state machine.
pub(crate) struct PhaseTracker {
    metrics: PhaseMetrics,
    /// The time of the last milestone of each view or request that expects another.
    open_subjects: BTreeMap<Subject, u64>,
    /// When each unpublished view was signed.
    signing_times_us: BTreeMap<Height, u64>,
    persisted_count: u64,
    /// Each vote with the `record_count` that makes it durable.
    unsynced_votes: VecDeque<(u64, Height)>,
    pub is_proposer: bool,
}

impl PhaseTracker {
    pub fn new(metrics: PhaseMetrics) -> Self {
        Self {
            metrics,
            open_subjects: BTreeMap::new(),
            signing_times_us: BTreeMap::new(),
            persisted_count: 0,
            unsynced_votes: VecDeque::new(),
            is_proposer: false,
        }
    }

    pub fn handle_event(&mut self, event: &Event, unix_us: u64) {
        match event {
            Event::Submit(requests) => {
                for subject in sample_requests(requests.iter().map(|request| request.get_id())) {
                    self.record_milestone(subject, Milestone::Admitted, unix_us);
                }
            }
            Event::Synced { record_count } => {
                while let Some((_, height)) =
                    (self.unsynced_votes).pop_front_if(|(count, _)| *count <= *record_count)
                {
                    self.record_milestone(Subject::View(height), Milestone::Synced, unix_us);
                }
            }
            _ => {}
        }
    }

    pub fn handle_action(&mut self, action: &Action, unix_us: u64) {
        self.persisted_count += u64::from(matches!(action, Action::Persist(_)));
        match action {
            Action::Persist(LogRecord::Vote { height, requests }) => {
                let milestone = match self.is_proposer {
                    true => Milestone::Proposed,
                    false => Milestone::Signed,
                };
                (self.unsynced_votes).push_back((self.persisted_count, *height));
                insert_bounded(&mut self.signing_times_us, *height, unix_us);
                self.record_milestone(Subject::View(*height), milestone, unix_us);
                for subject in sample_requests(requests.iter().map(|request| request.get_id())) {
                    if self.is_proposer || self.open_subjects.contains_key(&subject) {
                        self.record_milestone(subject, milestone, unix_us);
                    }
                }
            }
            Action::Persist(LogRecord::Adoption { certificate, .. }) => {
                let subject = Subject::View(certificate.header.height);
                self.record_milestone(subject, Milestone::Certified, unix_us);
            }
            Action::Publish(adoption) => {
                let header = adoption.view.get_certificate().get_header();
                if let Some(signed_us) = self.signing_times_us.remove(&header.height) {
                    self.observe_phase("proposal", header.timestamp_us, signed_us);
                }
                self.record_milestone(Subject::View(header.height), Milestone::Published, unix_us);
            }
            Action::Reply {
                request_ids,
                result,
            } => {
                for subject in sample_requests(request_ids.iter().copied()) {
                    if result.is_ok() {
                        self.record_milestone(subject, Milestone::Replied, unix_us);
                    }
                    self.open_subjects.remove(&subject);
                }
            }
            _ => {}
        }
    }

    fn record_milestone(&mut self, subject: Subject, milestone: Milestone, unix_us: u64) {
        let phase = match (subject, milestone) {
            (Subject::Request(_), Milestone::Proposed | Milestone::Signed) => Some("dissemination"),
            (_, Milestone::Replied) => Some("decision"),
            (_, Milestone::Synced) => Some("vote_sync"),
            (_, Milestone::Certified) => Some("certificate"),
            (_, Milestone::Published) => Some("adoption_sync"),
            _ => None,
        };
        let started_us = self.open_subjects.remove(&subject);
        if let Some((phase, started_us)) = phase.zip(started_us) {
            self.observe_phase(phase, started_us, unix_us);
        }
        let expects_milestone = match subject {
            Subject::View(_) => milestone != Milestone::Published,
            Subject::Request(_) => milestone == Milestone::Admitted || started_us.is_some(),
        };
        if expects_milestone {
            insert_bounded(&mut self.open_subjects, subject, unix_us);
        }
        let mut records = self.metrics.records.lock();
        if records.len() == MAX_RECORD_COUNT {
            records.pop_front();
        }
        records.push_back(MilestoneRecord {
            unix_us,
            subject,
            milestone,
        });
    }

    fn observe_phase(&self, phase: &'static str, started_us: u64, ended_us: u64) {
        (self.metrics.histograms.get_or_create(&[("phase", phase)]))
            .observe(ended_us.saturating_sub(started_us) as f64 / 1e6);
    }
}

fn sample_requests(ids: impl Iterator<Item = RequestId>) -> impl Iterator<Item = Subject> {
    ids.filter_map(Subject::sample_request)
}

/// A node skips the certificates of some views, so their entries leave only here.
fn insert_bounded<Key: Ord>(times_us: &mut BTreeMap<Key, u64>, key: Key, unix_us: u64) {
    if times_us.len() == MAX_OPEN_COUNT {
        times_us.pop_first();
    }
    times_us.insert(key, unix_us);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_sync_of_vote_once_its_record_is_durable() {
        let metrics = PhaseMetrics::new();
        let mut tracker = PhaseTracker::new(metrics.clone());
        let height = Height::new(1, 1, 2);
        let requests = Vec::new();
        tracker.handle_action(&Action::Persist(LogRecord::Seal), 100);
        tracker.handle_action(&Action::Persist(LogRecord::Vote { height, requests }), 200);
        tracker.handle_event(&Event::Synced { record_count: 1 }, 300);
        tracker.handle_event(&Event::Synced { record_count: 2 }, 400);
        let list_milestones = |after_us| {
            let records = metrics.list_records(after_us).into_iter();
            Vec::from_iter(records.map(|record| (record.unix_us, record.milestone)))
        };
        let expected = [(200, Milestone::Signed), (400, Milestone::Synced)];
        assert_eq!(list_milestones(0), expected);
        assert_eq!(list_milestones(200), expected[1..]);
    }

    #[test]
    fn bound_memory_while_no_view_is_certified() {
        let metrics = PhaseMetrics::new();
        let mut tracker = PhaseTracker::new(metrics.clone());
        for sequence in 1..20_000 {
            let (height, requests) = (Height::new(1, 1, sequence), Vec::new());
            tracker.handle_action(&Action::Persist(LogRecord::Vote { height, requests }), 1);
        }
        assert_eq!(metrics.list_records(0).len(), MAX_RECORD_COUNT);
        assert_eq!(tracker.open_subjects.len(), MAX_OPEN_COUNT);
        assert_eq!(tracker.signing_times_us.len(), MAX_OPEN_COUNT);
    }
}
