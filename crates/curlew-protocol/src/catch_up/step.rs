//! What the roles share during one call.

use curlew_types::{Certificate, NodeIndex};

use super::job::{Finished, Verified};
use super::payload::PayloadError;
use super::upstreams::Upstreams;
use super::{Answer, Context, Job, Message, Output, Query, Reply, Request};

pub(super) struct Step<'a> {
    pub context: &'a Context<'a>,
    pub upstreams: &'a mut Upstreams,
    pub outputs: &'a mut Vec<Output>,
    /// Payload bytes of the answers that this node's reader has accepted for verification.
    pub received_bytes: usize,
    /// The peer that gets every query, in a step of the fallback transfer.
    pub only_upstream: Option<NodeIndex>,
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
        upstreams: &'a mut Upstreams,
        outputs: &'a mut Vec<Output>,
    ) -> Self {
        Self {
            context,
            upstreams,
            outputs,
            received_bytes: 0,
            only_upstream: None,
        }
    }

    pub fn send_request(&mut self, to: NodeIndex, id: u64, query: Query, may_relay: bool) {
        let message = Message::Request(Request {
            id,
            query,
            may_relay,
        });
        self.outputs.push(Output::Send {
            to,
            message,
            is_bulk: false,
        });
    }

    pub fn send_reply(&mut self, to: NodeIndex, id: u64, reply: Reply, is_bulk: bool) {
        self.outputs.push(Output::Send {
            to,
            message: Message::Reply { id, reply },
            is_bulk,
        });
    }

    pub fn run_job(&mut self, job: impl FnOnce() -> Finished + Send + Sync + 'static) {
        self.outputs.push(Output::RunJob(Job {
            work: Box::new(job),
            is_low_priority: false,
        }));
    }

    /// Runs a transfer's job that verifies the certificate of `answer`, then calls `verify_payload`.
    pub fn verify_answer(
        &mut self,
        id: u64,
        query: &Query,
        answer: Box<Answer>,
        verify_payload: impl FnOnce(&Answer, Certificate) -> Result<Verified, PayloadError>
        + Send
        + Sync
        + 'static,
    ) {
        let (cluster, min_height) = (self.upstreams.cluster.clone(), query.get_min_height());
        self.run_transfer_job(id, move || {
            verify_payload(&answer, answer.verify_certificate(min_height, &cluster)?)
        });
    }

    pub fn run_transfer_job(
        &mut self,
        id: u64,
        job: impl FnOnce() -> Result<Verified, PayloadError> + Send + Sync + 'static,
    ) {
        let is_fallback = self.only_upstream.is_some();
        self.run_job(move || Finished::Transfer {
            id,
            is_fallback,
            result: job(),
        });
    }

    /// Reacts to an invalid answer. Only its author is reported: an honest regional cache passes on lies.
    pub fn blame_origin(&mut self, origin: Origin, query: &Query, error: &PayloadError) {
        self.upstreams
            .reject_peer(origin.peer, query, self.context.now);
        if origin.is_author && error.proves_fault() && origin.peer != self.upstreams.node {
            self.outputs.push(Output::Misbehaved {
                peer: origin.peer,
                reason: error.to_string(),
            });
        }
    }
}
