//! Routes the protocol's replies to the RPCs that wait for them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use curlew_protocol::Refusal;
use curlew_types::{RequestId, View};
use parking_lot::Mutex;
use tokio::sync::oneshot;

type Reply = Result<View, Refusal>;

/// Bounded by the in-flight limit of the `Updates` service.
#[derive(Default)]
pub(crate) struct PendingReplies(Mutex<HashMap<RequestId, Vec<oneshot::Sender<Reply>>>>);

impl PendingReplies {
    pub fn add_waiter(&self, request_id: RequestId) -> oneshot::Receiver<Reply> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().entry(request_id).or_default().push(sender);
        receiver
    }

    /// Removes the waiters for `request_id` whose receiver has been dropped.
    pub fn remove_closed_waiters(&self, request_id: RequestId) {
        if let Entry::Occupied(mut entry) = self.0.lock().entry(request_id) {
            entry.get_mut().retain(|sender| !sender.is_closed());
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }

    pub fn send_reply(&self, request_id: RequestId, reply: &Reply) {
        let waiters = self.0.lock().remove(&request_id);
        for waiter in waiters.into_iter().flatten() {
            waiter.send(reply.clone()).ok();
        }
    }
}
