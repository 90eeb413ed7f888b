//! Gathers one operator's concurrent changes under one signature, and queues excess requests.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::{DELTA, MAX_REQUEST_UPDATE_COUNT, OperatorKey};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::batch_window::BatchWindow;
use super::change::{BatchResult, PlannedChange, VersionPolicy};
use super::retries::{Retries, is_transient};
use super::write::Write;
use super::{QueueLock, Writer};
use crate::{Client, Error, RouteChange, SUBMIT_TIMEOUT};

/// Changes accumulate this long after a request that was not full. An idle writer signs at once.
const BATCH_INTERVAL: Duration = DELTA.checked_div(20).unwrap();
/// Calls share a request up to this many updates. A larger request would have longer timeouts.
const MAX_BATCH_UPDATE_COUNT: usize = 1000;
/// Calls share a request, and with it a deadline, only if they were issued within this time.
const MAX_BATCH_PERIOD: Duration = DELTA;

struct Call {
    changes: Vec<RouteChange>,
    issued_at: Instant,
    is_shareable: bool,
    caller: Caller,
}

struct Caller {
    result: oneshot::Sender<BatchResult>,
    _queue_lock: QueueLock,
    _token: TaskTrackerToken,
}

struct Submitter {
    writer: Writer,
    window: BatchWindow,
}

/// Signs and submits the changes of one operator. Clones share their requests.
#[derive(Clone)]
pub struct BatchWriter {
    submitter: Result<Arc<Submitter>, Arc<Error>>,
    sender: mpsc::UnboundedSender<Call>,
    unfinished_calls: TaskTracker,
}

impl Client {
    /// Like [`BatchWriter::start`] with [`SUBMIT_TIMEOUT`]. If [`Writer::open`] fails, each call
    /// returns its error.
    pub fn open_batch_writer(&self, key: OperatorKey) -> BatchWriter {
        match Writer::open(self.clone(), key) {
            Ok(writer) => BatchWriter::start(writer, SUBMIT_TIMEOUT),
            Err(error) => BatchWriter {
                submitter: Err(Arc::new(error)),
                sender: mpsc::unbounded_channel().0,
                unfinished_calls: TaskTracker::new(),
            },
        }
    }
}

impl BatchWriter {
    /// Starts a task on the current runtime. It ends when the last clone of the result is dropped.
    ///
    /// A call fails after `timeout` without a receipt, plus Δ per 1,000 updates in flight. A bulk
    /// request's timeout starts again whenever another one gets its result.
    pub fn start(writer: Writer, timeout: Duration) -> Self {
        let window = BatchWindow::new(timeout, writer.get_rate_limit());
        let submitter = Arc::new(Submitter { writer, window });
        let (sender, calls) = mpsc::unbounded_channel();
        tokio::spawn(Arc::clone(&submitter).gather_calls(calls));
        Self {
            submitter: Ok(submitter),
            sender,
            unfinished_calls: TaskTracker::new(),
        }
    }

    /// Commits `changes` in one request, together with those of concurrent calls. Of two changes to
    /// one prefix, that of the later call wins. A refused call fails alone.
    ///
    /// The changes are issued before the result is first polled. If it is dropped, a request that
    /// has been sent or that another call needs goes on, and any other is never signed.
    pub fn submit_changes(
        &self,
        changes: Vec<RouteChange>,
    ) -> impl Future<Output = BatchResult> + use<> {
        self.submit_call(changes, Instant::now(), true)
    }

    pub fn get_writer(&self) -> Result<&Writer, Arc<Error>> {
        Ok(&self.submitter.as_ref().map_err(Arc::clone)?.writer)
    }

    /// Refuses later calls of all clones, and waits until each earlier one has its result.
    pub fn close(&self) -> impl Future<Output = ()> + use<> {
        let unfinished_calls = self.unfinished_calls.clone();
        unfinished_calls.close();
        async move { unfinished_calls.wait().await }
    }

    /// Like [`Self::submit_changes`], for changes that rank by `issued_at`. Unless the call
    /// `is_shareable`, its request holds no other call's changes.
    pub fn submit_call(
        &self,
        changes: Vec<RouteChange>,
        issued_at: Instant,
        is_shareable: bool,
    ) -> impl Future<Output = BatchResult> + use<> {
        let result = self.enqueue_call(changes, issued_at, is_shareable);
        async {
            (result?.await).map_err(|_| {
                Error::Unavailable("the runtime of this BatchWriter has ended".into())
            })?
        }
    }

    fn enqueue_call(
        &self,
        changes: Vec<RouteChange>,
        issued_at: Instant,
        is_shareable: bool,
    ) -> Result<oneshot::Receiver<BatchResult>, Arc<Error>> {
        if !(1..=MAX_REQUEST_UPDATE_COUNT).contains(&changes.len()) {
            return Err(Arc::new(Error::InvalidRequest(format!(
                "changes has {} items, expected 1 to {MAX_REQUEST_UPDATE_COUNT}",
                changes.len()
            ))));
        }
        let token = self.unfinished_calls.token();
        if self.unfinished_calls.is_closed() {
            return Err(Error::InvalidRequest("this BatchWriter is closed".into()).into());
        }
        let writer = self.get_writer()?;
        let (result, receiver) = oneshot::channel();
        let call = Call {
            changes,
            issued_at,
            is_shareable,
            caller: Caller {
                result,
                _queue_lock: writer.lock_queue(),
                _token: token,
            },
        };
        self.sender.send(call).ok();
        Ok(receiver)
    }
}

impl Submitter {
    async fn gather_calls(self: Arc<Self>, mut receiver: mpsc::UnboundedReceiver<Call>) {
        let mut calls = Vec::new();
        while receiver.recv_many(&mut calls, MAX_BATCH_UPDATE_COUNT).await > 0 {
            let needs_pause = calls.len() < MAX_BATCH_UPDATE_COUNT
                && calls.last().is_some_and(|call| call.is_shareable);
            calls.retain(|call| !call.caller.result.is_closed());
            while !calls.is_empty() {
                let batch = calls.drain(..count_sharing_calls(&calls)).collect();
                Arc::clone(&self).start_batch(batch).await;
            }
            if needs_pause {
                sleep(BATCH_INTERVAL).await;
            }
        }
    }

    /// Returns once the changes of `calls` are ranked, which keeps versions in the order of the calls.
    async fn start_batch(self: Arc<Self>, calls: Vec<Call>) {
        let change_counts = Vec::from_iter(calls.iter().map(|call| call.changes.len()));
        let issued_at = calls[calls.len() - 1].issued_at;
        let (mut changes, mut callers) = (Vec::new(), Vec::new());
        for call in calls {
            changes.extend(
                call.changes
                    .into_iter()
                    .map(|(prefix, route)| PlannedChange {
                        read_at: call.issued_at,
                        issued_at: call.issued_at,
                        ..PlannedChange::new(prefix, route, None)
                    }),
            );
            callers.push(call.caller);
        }
        let mut write = Write::new(changes, VersionPolicy::Timestamp);
        let deadline = self.window.compute_deadline(issued_at);
        let mut retries = Retries::new(deadline);
        let ranking = loop {
            let result = (self.writer.rank_write(&mut write, Some(deadline))).await;
            if !retries.wait_for_retry(result.as_ref().err()).await {
                break result.map(drop);
            }
        };
        tokio::spawn(async move {
            let result = match ranking {
                Ok(()) => {
                    let update_count = write.changes.len();
                    let (_permit, deadline) =
                        self.window.acquire_permit(update_count, issued_at).await;
                    if callers.iter().all(|caller| caller.result.is_closed()) {
                        return;
                    }
                    self.submit_write(&mut write, deadline).await
                }
                Err(error) => Err(error),
            };
            let deadline = self.window.compute_deadline(issued_at);
            let results = self
                .writer
                .split_result_until(write, result, change_counts, deadline)
                .await;
            for (caller, result) in callers.into_iter().zip(results) {
                caller.result.send(result).ok();
            }
        });
    }

    async fn submit_write(
        &self,
        write: &mut Write,
        deadline: Instant,
    ) -> crate::Result<super::WriteCommit> {
        if Instant::now() >= deadline {
            let reason = "nothing was signed: the earlier requests got no receipt in time";
            return Err(Error::Unavailable(reason.into()));
        }
        let (mut retries, update_count) = (Retries::new(deadline), write.changes.len());
        loop {
            let result = (self.writer.submit_write(write, Some(retries.deadline))).await;
            if !result.as_ref().is_err_and(is_transient) {
                self.window.record_progress(update_count);
            }
            retries.deadline = self.window.extend_deadline(retries.deadline, update_count);
            if !retries.wait_for_retry(result.as_ref().err()).await {
                return result;
            }
        }
    }
}

/// Returns the number of leading `calls` that form one request: at least 1.
fn count_sharing_calls(calls: &[Call]) -> usize {
    let mut update_count = 0;
    let sharing_calls = calls.iter().take_while(|call| {
        update_count += call.changes.len();
        call.is_shareable
            && update_count <= MAX_BATCH_UPDATE_COUNT
            && call.issued_at <= calls[0].issued_at + MAX_BATCH_PERIOD
    });
    sharing_calls.count().max(1)
}
