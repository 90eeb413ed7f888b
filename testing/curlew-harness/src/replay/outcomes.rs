//! Judges the replies to requests and reads against the faults, once the trace has ended.
//!
//! Times count from the start of the trace.

use std::time::Duration;

use curlew_node::Subject;
use curlew_types::{Height, OperatorId};
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use crate::history::{History, IsolatedReply};

/// An update without a receipt after this long has failed, if its client could reach a quorum.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit of P5.
pub const PROMISED_LATENCY: Duration = Duration::from_secs(2);
/// No honest node votes for a timestamp further ahead of its clock (`docs/protocol.md` section 4).
const MAX_TIMESTAMP_LEAD: Duration = Duration::from_millis(500);

/// The last reply to a request.
#[derive(Default, Serialize, Deserialize)]
pub enum Reply {
    Receipt(Height),
    #[default]
    Unavailable,
    DroppedAsOverloaded,
    OtherRefusal(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Status {
    Committed(Height),
    /// Refused while the client could not reach a quorum.
    Unavailable,
    /// Refused as `overloaded` and, on request, not retried.
    Overloaded,
    #[default]
    Failed,
}

/// An attempt that ended in another error than `unavailable` while no quorum was reachable.
#[derive(Serialize, Deserialize)]
pub struct Refusal {
    pub started_at: Duration,
    pub finished_at: Duration,
    pub message: String,
}

/// The result of one request.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    pub scheduled_at: Duration,
    pub finished_at: Duration,
    /// How late the harness began to sign the request. It is part of the latency.
    pub lateness: Duration,
    /// How long a large request then waited for its operator's earlier ones. It is part of the
    /// latency, but not of `RETRY_TIMEOUT`.
    pub pacing_delay: Duration,
    pub region: usize,
    pub operator: OperatorId,
    pub update_count: u64,
    /// Set if the nodes record the milestones of this request.
    pub sample: Option<Subject>,
    pub reply: Reply,
    /// Only with `--retry-without-quorum`.
    pub refusals: Vec<Refusal>,
    /// Set by `judge_reply`.
    #[serde(skip)]
    pub status: Status,
    /// Whether P5 applies: a voting quorum was reachable until the reply, or for `PROMISED_LATENCY`.
    #[serde(skip)]
    pub is_latency_promised: bool,
}

impl Outcome {
    /// Returns `None` unless the request has committed.
    pub fn get_commit_latency(&self) -> Option<Duration> {
        matches!(self.status, Status::Committed(_)).then(|| self.finished_at - self.scheduled_at)
    }

    /// Sets `status`, and adds the reply to `history` if the client was isolated throughout.
    pub fn judge_reply(&mut self, timeline: &Timeline, history: &mut History) {
        let access = timeline.get_access_between(self.region, self.scheduled_at, self.finished_at);
        let is_late = self.finished_at > self.scheduled_at + self.pacing_delay + RETRY_TIMEOUT;
        self.status = match self.reply {
            Reply::Receipt(_) if access.has_quorum && is_late => Status::Failed,
            Reply::Receipt(height) => Status::Committed(height),
            Reply::DroppedAsOverloaded => Status::Overloaded,
            _ if access.has_quorum => Status::Failed,
            _ => Status::Unavailable,
        };
        let promised_at = self.finished_at.min(self.scheduled_at + PROMISED_LATENCY);
        self.is_latency_promised = timeline
            .get_access_between(self.region, self.scheduled_at, promised_at)
            .has_quorum
            && !(timeline.fenced_periods.iter()).any(|period| period.contains(&self.scheduled_at));
        for refusal in self.refusals.drain(..) {
            if timeline
                .get_access_between(self.region, refusal.started_at, refusal.finished_at)
                .is_isolated
            {
                history.record_isolated_reply(
                    self.region,
                    &IsolatedReply::OtherRefusal(refusal.message),
                );
            }
        }
        if access.is_isolated {
            let reply = match &self.reply {
                Reply::Receipt(height) => IsolatedReply::Receipt(*height),
                Reply::Unavailable => IsolatedReply::Unavailable,
                Reply::DroppedAsOverloaded => IsolatedReply::OtherRefusal("overloaded".to_owned()),
                Reply::OtherRefusal(message) => IsolatedReply::OtherRefusal(message.clone()),
            };
            history.record_isolated_reply(self.region, &reply);
        }
    }
}

/// The result of one read by the client of a region.
#[derive(Serialize, Deserialize)]
pub struct ReadOutcome {
    pub region: usize,
    pub started_at: Duration,
    pub finished_at: Duration,
    /// The view's height and its age at `finished_at`, or the error message.
    pub result: Result<(Height, Duration), String>,
}

impl ReadOutcome {
    /// Adds the reply to `history` if the client was isolated throughout.
    pub fn judge_reply(self, timeline: &Timeline, history: &mut History) {
        let get_access_since =
            |time| timeline.get_access_between(self.region, time, self.finished_at);
        let access = get_access_since(self.started_at);
        let reply = match self.result {
            _ if !access.is_isolated => return,
            Ok((height, age)) => {
                let earliest_vote_time = self.finished_at.checked_sub(age + MAX_TIMESTAMP_LEAD);
                if earliest_vote_time.is_some_and(|time| get_access_since(time).lacks_quorum_votes)
                {
                    IsolatedReply::NewView(height)
                } else {
                    IsolatedReply::LastView
                }
            }
            Err(message) if access.has_stable_node => IsolatedReply::FailedRead(message),
            Err(_) => return,
        };
        history.record_isolated_reply(self.region, &reply);
    }
}

#[cfg(test)]
mod tests {
    use curlew_testnet::{Fault, Testnet, TestnetSpec};

    use super::*;

    const HEIGHT: Height = Height::new(1, 1, 1);

    /// Region 0 is cut off between seconds 20 and 22, and reconnected between 40 and 42.
    fn build_timeline() -> Timeline {
        build_partition_timeline(1, false)
    }

    /// Like `build_timeline`, for the first `cut_region_count` of four regions.
    fn build_partition_timeline(cut_region_count: usize, one_way: bool) -> Timeline {
        let hosts = (0..4).map(|index| {
            format!("127.0.1.{}=region-{index}", index + 1)
                .parse()
                .unwrap()
        });
        let spec = TestnetSpec::from_hosts(4, 7000, hosts.collect());
        let testnet = Testnet::create(tempfile::tempdir().unwrap().path(), &spec).unwrap();
        let partition = Fault::Partition {
            sides: [0..cut_region_count, cut_region_count..4]
                .map(|side| side.map(Into::into).collect())
                .into(),
            one_way,
        };
        let mut timeline = Timeline::new(&testnet);
        for (fault, at_s) in [(partition, 20), (Fault::Heal, 40)] {
            timeline.begin_fault(&fault, testnet.get_cluster()).unwrap();
            timeline.set_action_period(Duration::from_secs(at_s), Duration::from_secs(at_s + 2));
        }
        timeline
    }

    fn count_violations(judge_reply: impl FnOnce(&mut History)) -> u64 {
        let mut history = History::new(crate::history::WatchedPrefixes { period: 1 });
        judge_reply(&mut history);
        history
            .check_promises(HEIGHT, std::iter::empty())
            .violation_count
    }

    #[test]
    fn judge_request_by_faults_between_submission_and_reply() {
        let timeline = build_timeline();
        #[rustfmt::skip]
        let cases = [
            (0, 1, 11, Reply::Unavailable, Status::Failed, 0),
            (0, 1, 12, Reply::Receipt(HEIGHT), Status::Failed, 0),
            (0, 19, 21, Reply::Unavailable, Status::Unavailable, 0),
            (0, 21, 23, Reply::Receipt(HEIGHT), Status::Committed(HEIGHT), 0),
            (0, 23, 24, Reply::Receipt(HEIGHT), Status::Committed(HEIGHT), 1),
            (0, 23, 24, Reply::DroppedAsOverloaded, Status::Overloaded, 1),
            (0, 23, 24, Reply::Unavailable, Status::Unavailable, 0),
            (1, 23, 33, Reply::Unavailable, Status::Failed, 0),
            (0, 39, 41, Reply::Receipt(HEIGHT), Status::Committed(HEIGHT), 0),
            (0, 43, 53, Reply::Unavailable, Status::Failed, 0),
        ];
        for (region, start_s, end_s, reply, expected_status, expected_count) in cases {
            let mut outcome = Outcome {
                scheduled_at: Duration::from_secs(start_s),
                finished_at: Duration::from_secs(end_s),
                region,
                update_count: 1,
                reply,
                ..Outcome::default()
            };
            let count = count_violations(|history| outcome.judge_reply(&timeline, history));
            assert_eq!(
                (outcome.status, count),
                (expected_status, expected_count),
                "region {region} from {start_s} to {end_s} s"
            );
        }
    }

    #[test]
    fn exempt_request_before_quorum_votes_from_latency_promise_but_not_from_failure() {
        let mut timeline = build_timeline();
        (timeline.fenced_periods).push(Duration::from_secs(42)..Duration::from_secs(44));
        for (start_s, expected) in [(43, false), (44, true)] {
            let mut outcome = Outcome {
                scheduled_at: Duration::from_secs(start_s),
                finished_at: Duration::from_secs(start_s + 10),
                ..Outcome::default()
            };
            count_violations(|history| outcome.judge_reply(&timeline, history));
            let actual = (outcome.status, outcome.is_latency_promised);
            assert_eq!(actual, (Status::Failed, expected), "start_s {start_s}");
        }
    }

    #[test]
    fn report_new_view_or_failed_read_of_isolated_region() {
        let timeline = build_timeline();
        let build_view = |age_s| Ok((HEIGHT, Duration::from_secs(age_s)));
        for (region, result, expected_count) in [
            (0, build_view(9), 0),
            (0, build_view(1), 1),
            (0, Err("timeout".to_owned()), 1),
            (1, build_view(1), 0),
        ] {
            let outcome = ReadOutcome {
                region,
                started_at: Duration::from_secs(29),
                finished_at: Duration::from_secs(30),
                result: result.clone(),
            };
            let count = count_violations(|history| outcome.judge_reply(&timeline, history));
            assert_eq!(count, expected_count, "region {region}: {result:?}");
        }
    }

    #[test]
    fn accept_new_view_but_no_receipt_on_receiving_side_of_one_way_cut() {
        let timeline = build_partition_timeline(2, true);
        let (started_at, finished_at) = (Duration::from_secs(29), Duration::from_secs(30));
        for (region, expected_counts) in [(0, [0, 1]), (2, [1, 1])] {
            let read = ReadOutcome {
                region,
                started_at,
                finished_at,
                result: Ok((HEIGHT, Duration::from_secs(1))),
            };
            let mut request = Outcome {
                scheduled_at: started_at,
                finished_at,
                region,
                reply: Reply::Receipt(HEIGHT),
                ..Outcome::default()
            };
            let counts = [
                count_violations(|history| read.judge_reply(&timeline, history)),
                count_violations(|history| request.judge_reply(&timeline, history)),
            ];
            assert_eq!(counts, expected_counts, "region {region}");
        }
    }
}
