//! What the roles share during one call, and the timing of one request.

use std::time::Duration;

use curlew_types::NodeIndex;

use super::job::Finished;
use super::payload::PayloadError;
use super::sources::Sources;
use super::{Context, Job, Message, Output, Query, Reply, Request};

/// The time in which a region peer must reply to a `Query::Delta`, at least with `Reply::Pending`.
pub(super) const REGION_REPLY_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for a node in another region.
const REMOTE_REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// Added to the timeout of a relayed request, so that the relay reports a silent source in time.
const RELAY_MARGIN: Duration = Duration::from_millis(500);

pub(super) struct Step<'a> {
    pub context: &'a Context<'a>,
    pub sources: &'a mut Sources,
    pub outputs: &'a mut Vec<Output>,
    /// Payload bytes of the answers that this node's reader has accepted for verification.
    pub received_bytes: usize,
}

/// A request in flight.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub id: u64,
    pub peer: NodeIndex,
    pub sent_at: Duration,
    pub deadline: Duration,
    answer_deadline: Duration,
}

impl Call {
    /// Handles `Reply::Pending`. Repeating that reply gains no more time.
    pub fn extend_deadline(&mut self) {
        self.deadline = self.answer_deadline;
    }
}

/// The peer that delivered an answer to this node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub peer: NodeIndex,
    /// `false` if the peer says that it only relayed the answer.
    pub is_author: bool,
}

impl<'a> Step<'a> {
    pub fn new(
        context: &'a Context<'a>,
        sources: &'a mut Sources,
        outputs: &'a mut Vec<Output>,
    ) -> Self {
        Self {
            context,
            sources,
            outputs,
            received_bytes: 0,
        }
    }

    pub fn send_request(
        &mut self,
        peer: NodeIndex,
        query: &Query,
        may_relay: bool,
        timeout_exponent: u8,
    ) -> Call {
        let request = Request {
            id: self.sources.generate_id(),
            query: query.clone(),
            may_relay,
            timeout_exponent,
        };
        let (id, now) = (request.id, self.context.now);
        let answer_deadline = now + request.get_timeout() + RELAY_MARGIN * u32::from(may_relay);
        let deadline = match query {
            Query::Delta { .. } if self.sources.region.contains(peer) => {
                now + request.scale_timeout(REGION_REPLY_TIMEOUT)
            }
            Query::Delta { .. } => now + request.scale_timeout(REMOTE_REPLY_TIMEOUT),
            _ => answer_deadline,
        };
        let is_bulk = matches!(query, Query::Chunk { .. });
        self.outputs.push(Output::Send {
            to: peer,
            message: Message::Request(request),
            is_bulk,
        });
        Call {
            id,
            peer,
            sent_at: now,
            deadline,
            answer_deadline,
        }
    }

    pub fn send_reply(&mut self, to: NodeIndex, id: u64, reply: Reply, is_bulk: bool) {
        self.outputs.push(Output::Send {
            to,
            message: Message::Reply { id, reply },
            is_bulk,
        });
    }

    pub fn run_job(&mut self, job: impl FnOnce() -> Finished + Send + Sync + 'static) {
        self.outputs.push(Output::RunJob(Job(Box::new(job))));
    }

    /// Reacts to an invalid answer. Only its author is reported: an honest relay passes on lies.
    pub fn blame_origin(&mut self, origin: Origin, query: &Query, error: &PayloadError) {
        self.sources
            .reject_peer(origin.peer, query, self.context.now);
        if origin.is_author && error.proves_fault() && origin.peer != self.sources.node {
            self.outputs.push(Output::Misbehaved {
                peer: origin.peer,
                reason: error.to_string(),
            });
        }
    }
}
