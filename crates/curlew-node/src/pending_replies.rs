//! Hands the protocol's replies to the API thread that builds receipts.

use std::time::Instant;

use crossbeam_channel::{Receiver, Sender};
use curlew_protocol::Refusal;
use curlew_types::{RequestId, View};

type Reply = (Vec<RequestId>, Result<View, Refusal>);

/// Bounded by the admission window, since a request leaves it only when its reply is received.
pub(crate) struct PendingReplies(Sender<Reply>, Receiver<Reply>);

impl Default for PendingReplies {
    fn default() -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded();
        Self(sender, receiver)
    }
}

impl PendingReplies {
    /// Never blocks.
    pub fn send_reply(&self, request_ids: Vec<RequestId>, result: Result<View, Refusal>) {
        self.0.send((request_ids, result)).ok();
    }

    pub fn receive_reply(&self, deadline: Instant) -> Option<Reply> {
        self.1.recv_deadline(deadline).ok()
    }
}
