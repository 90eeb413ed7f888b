//! The queue of unverified requests. It forms batches, and serves credentials, and the connections of
//! each, in round-robin order, since a request's operator is only a claim until its signature is verified.

use std::collections::VecDeque;
use std::time::Instant;

use curlew_rpc::proto::TaggedBytes;
use curlew_server::ConnectionId;
use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};

use super::responses::Responder;

/// Charged for each request in addition to its length: the bytes that cost as much as a signature.
const REQUEST_OVERHEAD_BYTES: usize = 1 << 10;
/// A backlog is verified in batches of this size, in which a signature costs a quarter of a single one.
const FULL_BATCH_BYTES: usize = 1024 * REQUEST_OVERHEAD_BYTES;
/// A connection may add a message while the mean of its queue and its credential's is shorter than
/// the unused part of this budget.
const MAX_QUEUED_BYTES: usize = 128 << 20;

/// The requests of one gRPC message.
pub(super) struct Submission {
    pub requests: Vec<TaggedBytes>,
    pub responder: Responder,
    pub received_at: Instant,
}

impl Submission {
    fn count_bytes(&self) -> usize {
        self.requests
            .iter()
            .map(|request| request.bytes.len() + REQUEST_OVERHEAD_BYTES)
            .sum()
    }
}

#[derive(Default)]
struct ConnectionQueue {
    submissions: VecDeque<Submission>,
    queued_bytes: usize,
}

#[derive(Default)]
struct CredentialQueue {
    /// Its keys of `State::connections`, in the order of service.
    schedule: VecDeque<ConnectionId>,
    queued_bytes: usize,
}

#[derive(Default)]
struct State {
    connections: HashMap<ConnectionId, ConnectionQueue>,
    credentials: HashMap<u128, CredentialQueue>,
    /// The keys of `credentials`, in the order of service.
    schedule: VecDeque<u128>,
    queued_bytes: usize,
    is_closed: bool,
}

impl State {
    fn pop_submission(&mut self) -> Option<Submission> {
        let credential_id = self.schedule.pop_front()?;
        let credential = self.credentials.get_mut(&credential_id)?;
        let connection = credential.schedule.pop_front()?;
        let queue = self.connections.get_mut(&connection)?;
        let submission = queue.submissions.pop_front()?;
        queue.queued_bytes -= submission.count_bytes();
        credential.queued_bytes -= submission.count_bytes();
        self.queued_bytes -= submission.count_bytes();
        if queue.submissions.is_empty() {
            self.connections.remove(&connection);
        } else {
            credential.schedule.push_back(connection);
        }
        if credential.schedule.is_empty() {
            self.credentials.remove(&credential_id);
        } else {
            self.schedule.push_back(credential_id);
        }
        Some(submission)
    }
}

#[derive(Default)]
pub(super) struct RequestQueue {
    state: Mutex<State>,
    batch_ready: Condvar,
}

impl RequestQueue {
    /// Returns `submission` if the queue of `connection` is full. Call [`Self::wake_consumer`] after
    /// the last submission that is at hand.
    pub fn push_submission(
        &self,
        connection: ConnectionId,
        submission: Submission,
    ) -> Result<(), Submission> {
        let (byte_count, state) = (submission.count_bytes(), &mut *self.state.lock());
        let own_bytes = state
            .connections
            .get(&connection)
            .map(|queue| queue.queued_bytes);
        let credential_bytes =
            (state.credentials.get(&connection.credential_id)).map(|queue| queue.queued_bytes);
        if state.queued_bytes
            + own_bytes
                .unwrap_or(0)
                .midpoint(credential_bytes.unwrap_or(0))
            >= MAX_QUEUED_BYTES
        {
            return Err(submission);
        }
        state.queued_bytes += byte_count;
        if credential_bytes.is_none() {
            state.schedule.push_back(connection.credential_id);
        }
        let credential = state
            .credentials
            .entry(connection.credential_id)
            .or_default();
        credential.queued_bytes += byte_count;
        if own_bytes.is_none() {
            credential.schedule.push_back(connection);
        }
        let queue = state.connections.entry(connection).or_default();
        queue.queued_bytes += byte_count;
        queue.submissions.push_back(submission);
        Ok(())
    }

    pub fn wake_consumer(&self) {
        if !self.state.lock().schedule.is_empty() {
            self.batch_ready.notify_one();
        }
    }

    /// Blocks while the queue is empty. Returns `None` once it is closed.
    pub fn pop_batch(&self) -> Option<Vec<Submission>> {
        let mut state = self.state.lock();
        (self.batch_ready).wait_while(&mut state, |state| {
            state.schedule.is_empty() && !state.is_closed
        });
        if state.is_closed {
            return None;
        }
        let (initial_bytes, mut batch) = (state.queued_bytes, Vec::new());
        while initial_bytes - state.queued_bytes < FULL_BATCH_BYTES
            && let Some(submission) = state.pop_submission()
        {
            batch.push(submission);
        }
        if !state.schedule.is_empty() {
            self.batch_ready.notify_one();
        }
        Some(batch)
    }

    pub fn take_submissions(&self) -> Vec<Submission> {
        let mut state = self.state.lock();
        std::iter::from_fn(|| state.pop_submission()).collect()
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.batch_ready.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use curlew_rpc::proto::MAX_MESSAGE_REQUEST_COUNT;
    use curlew_types::MAX_REQUEST_BYTES;

    use super::*;
    use crate::api::responses::tests::build_closed_responder;

    /// Pushes a request of the maximum size, whose tag is the `index` of its connection.
    fn push_request(queue: &RequestQueue, credential_id: u128, index: u64) -> bool {
        let submission = Submission {
            requests: vec![TaggedBytes {
                tag: index,
                bytes: Bytes::from(vec![0; MAX_REQUEST_BYTES]),
                ..Default::default()
            }],
            responder: build_closed_responder(),
            received_at: Instant::now(),
        };
        queue
            .push_submission(
                ConnectionId {
                    credential_id,
                    index,
                },
                submission,
            )
            .is_ok()
    }

    #[test]
    fn serve_other_credential_beside_many_connections() {
        let queue = RequestQueue::default();
        for index in 0..100 {
            push_request(&queue, 1, index);
        }
        assert!(push_request(&queue, 2, 100));
        let tags = [(); 3].map(|()| queue.pop_batch().unwrap()[0].requests[0].tag);
        assert_eq!(tags, [0, 100, 1]);
    }

    #[test]
    fn serve_other_connection_beside_full_queue() {
        let queue = RequestQueue::default();
        let push_request = |index| push_request(&queue, 1, index);
        // Half of 128 MiB, in requests of 1,680,000 bytes and their overhead.
        assert_eq!((0..100).take_while(|_| push_request(1)).count(), 40);
        assert!(push_request(2));
        let tags = [(); 3].map(|()| queue.pop_batch().unwrap()[0].requests[0].tag);
        assert_eq!(tags, [1, 2, 1]);
        queue.close();
        assert!(queue.pop_batch().is_none());
    }

    #[test]
    fn deliver_every_batch_of_backlog_after_one_wake_up() {
        let (queue, (sender, batch_sizes)) = (RequestQueue::default(), std::sync::mpsc::channel());
        let delivered_count = std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    while let Some(batch) = queue.pop_batch() {
                        sender.send(batch.len()).unwrap();
                    }
                });
            }
            let is_delivered = |&index: &u64| {
                let mut remaining_count = [1, 1, 20][index as usize % 3];
                for _ in 0..remaining_count {
                    let submission = Submission {
                        requests: vec![TaggedBytes::default(); MAX_MESSAGE_REQUEST_COUNT],
                        responder: build_closed_responder(),
                        received_at: Instant::now(),
                    };
                    let connection = ConnectionId {
                        credential_id: 1,
                        index,
                    };
                    assert!(queue.push_submission(connection, submission).is_ok());
                }
                queue.wake_consumer();
                while remaining_count > 0
                    && let Ok(size @ ..=8) = batch_sizes.recv_timeout(Duration::from_secs(10))
                {
                    remaining_count -= size;
                }
                remaining_count == 0
            };
            let delivered_count = (0..60).take_while(is_delivered).count();
            queue.close();
            delivered_count
        });
        assert_eq!(delivered_count, 60);
    }
}
