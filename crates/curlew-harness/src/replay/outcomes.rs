//! Judges the replies to requests and reads against the faults, once the trace has ended.
//!
//! Times count from the start of the trace.

use std::time::Duration;

use curlew_types::{Height, OperatorId};
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;
use crate::history::{History, IsolatedReply};

/// An update without a receipt after this long has failed, if its client could reach a quorum.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// No honest node votes for a timestamp further ahead of its clock (`docs/protocol.md` section 4).
const MAX_TIMESTAMP_LEAD: Duration = Duration::from_millis(500);

/// The last reply to a request.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Receipt(Height),
    Unavailable,
    DroppedAsOverloaded,
    OtherRefusal(String),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Status {
    Committed(Height),
    /// Refused while the client could not reach a quorum.
    Unavailable,
    /// Refused as `overloaded` and, on request, not retried.
    Overloaded,
    #[default]
    Failed,
}

/// The result of one request.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub scheduled_at: Duration,
    pub finished_at: Duration,
    /// How late the harness began to sign the request. It is part of the latency.
    pub lateness: Duration,
    pub region: usize,
    pub operator: OperatorId,
    pub update_count: u64,
    pub reply: Reply,
    /// Set by `judge_reply`.
    #[serde(skip)]
    pub status: Status,
}

impl Outcome {
    /// Sets `status`, and adds the reply to `history` if the client was isolated throughout.
    pub fn judge_reply(&mut self, timeline: &Timeline, history: &mut History) {
        let access = timeline.get_access_between(self.region, self.scheduled_at, self.finished_at);
        let is_late = self.finished_at > self.scheduled_at + RETRY_TIMEOUT;
        self.status = match self.reply {
            Reply::Receipt(_) if access.has_quorum && is_late => Status::Failed,
            Reply::Receipt(height) => Status::Committed(height),
            Reply::DroppedAsOverloaded => Status::Overloaded,
            _ if access.has_quorum => Status::Failed,
            _ => Status::Unavailable,
        };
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
                if earliest_vote_time.is_some_and(|time| get_access_since(time).is_isolated) {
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
