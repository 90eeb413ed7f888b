//! Hands the protocol's replies to the API thread that builds receipts.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use curlew_protocol::Refusal;
use curlew_types::{RequestId, View};
use parking_lot::Mutex;

type Reply = (Vec<RequestId>, Result<View, Refusal>);

/// Bounded by the admission window, since a request leaves it only when its reply is received.
/// A `crossbeam_channel` receiver would yield before it sleeps, and on a busy host wait for a whole time slice.
pub(crate) struct PendingReplies(Sender<Reply>, Mutex<Receiver<Reply>>);

impl Default for PendingReplies {
    fn default() -> Self {
        let (sender, receiver) = channel();
        Self(sender, Mutex::new(receiver))
    }
}

impl PendingReplies {
    /// Never blocks.
    pub fn send_reply(&self, request_ids: Vec<RequestId>, result: Result<View, Refusal>) {
        self.0.send((request_ids, result)).ok();
    }

    pub fn receive_reply(&self, deadline: Instant) -> Option<Reply> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        self.1.lock().recv_timeout(timeout).ok()
    }
}
