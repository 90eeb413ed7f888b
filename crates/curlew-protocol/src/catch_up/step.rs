//! What the roles share during one call.

use curlew_types::NodeIndex;

use super::job::Finished;
use super::payload::PayloadError;
use super::sources::Sources;
use super::{Context, Job, Message, Output, Query, Reply};

pub(super) struct Step<'a> {
    pub context: &'a Context<'a>,
    pub sources: &'a mut Sources,
    pub outputs: &'a mut Vec<Output>,
    /// Payload bytes of the answers that this node's reader has accepted for verification.
    pub received_bytes: usize,
    /// The peer that gets every query, in a step of the fallback transfer.
    pub only_source: Option<NodeIndex>,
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
            only_source: None,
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
        self.outputs.push(Output::RunJob(Job {
            work: Box::new(job),
            is_low_priority: false,
        }));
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
