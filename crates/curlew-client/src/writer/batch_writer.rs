//! Gathers one operator's concurrent changes under one signature.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::{DELTA, MAX_REQUEST_UPDATE_COUNT, OperatorKey};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::change::{BatchResult, PlannedChange, VersionPolicy};
use super::write::Write;
use super::{QueueLock, Writer};
use crate::{Client, Error, RouteChange, SUBMIT_TIMEOUT};

/// Changes accumulate this long after a request that was not full. An idle writer signs at once.
const BATCH_INTERVAL: Duration = DELTA.checked_div(20).unwrap();
/// Calls share a request up to this many updates. A larger request would have longer timeouts.
const MAX_BATCH_UPDATE_COUNT: usize = 1000;

type Call = (
    Vec<PlannedChange>,
    (oneshot::Sender<BatchResult>, QueueLock),
);

/// Signs and submits the changes of one operator. Clones share their requests.
#[derive(Clone)]
pub struct BatchWriter(Result<(Arc<Writer>, mpsc::Sender<Call>), Arc<Error>>);

impl Client {
    /// Starts a task on the current runtime. It ends when the last clone of the writer is dropped.
    /// If [`Writer::open`] fails, each call returns its error.
    pub fn open_batch_writer(&self, key: OperatorKey) -> BatchWriter {
        let writer = Writer::open(self.clone(), key).map_err(Arc::new);
        BatchWriter(writer.map(Arc::new).map(|writer| {
            let (sender, calls) = mpsc::channel(MAX_BATCH_UPDATE_COUNT);
            tokio::spawn(gather_calls(Arc::clone(&writer), calls));
            (writer, sender)
        }))
    }
}

impl BatchWriter {
    /// Commits `changes` in one request, together with those of concurrent calls. Of two changes to
    /// one prefix, the one that was submitted later wins. A refused call fails alone.
    pub async fn submit_changes(&self, changes: Vec<RouteChange>) -> BatchResult {
        if !(1..=MAX_REQUEST_UPDATE_COUNT).contains(&changes.len()) {
            return Err(Arc::new(Error::InvalidRequest(format!(
                "changes has {} items, expected 1 to {MAX_REQUEST_UPDATE_COUNT}",
                changes.len()
            ))));
        }
        let issued_at = Instant::now();
        let changes = changes.into_iter().map(|(prefix, route)| PlannedChange {
            prefix,
            route,
            current: None,
            read_at: issued_at,
            issued_at,
            latest_issued_at: None,
            version_tag: None,
        });
        let (caller, result) = oneshot::channel();
        let (writer, sender) = self.0.as_ref().map_err(Arc::clone)?;
        let caller = (caller, writer.lock_queue());
        sender.send((changes.collect(), caller)).await.ok();
        result
            .await
            .map_err(|_| Error::Unavailable("the runtime of this BatchWriter has ended".into()))?
    }
}

async fn gather_calls(writer: Arc<Writer>, mut receiver: mpsc::Receiver<Call>) {
    let mut calls = Vec::new();
    while receiver.recv_many(&mut calls, MAX_BATCH_UPDATE_COUNT).await > 0 {
        let is_full = calls.len() == MAX_BATCH_UPDATE_COUNT;
        while !calls.is_empty() {
            let mut update_count = 0;
            let fitting_calls = calls.iter().take_while(|(changes, _)| {
                update_count += changes.len();
                update_count <= MAX_BATCH_UPDATE_COUNT
            });
            let call_count = fitting_calls.count().max(1);
            start_batch(Arc::clone(&writer), calls.drain(..call_count).collect()).await;
        }
        if !is_full {
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
    }
}

/// Returns once the changes of `calls` are ranked, which keeps versions in the order of the calls.
async fn start_batch(writer: Arc<Writer>, calls: Vec<Call>) {
    let (changes, callers): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    let change_counts = Vec::from_iter(changes.iter().map(Vec::len));
    let changes = Vec::from_iter(changes.into_iter().flatten());
    let deadline = (changes.last()).map(|change| change.issued_at + SUBMIT_TIMEOUT);
    let mut write = Write::new(changes, VersionPolicy::Timestamp);
    let ranking = writer.rank_write(&mut write, deadline).await;
    tokio::spawn(async move {
        let result = match ranking {
            Ok(_) => writer.submit_write(&mut write, None).await,
            Err(error) => Err(error),
        };
        let results = writer.split_result(write, result, change_counts).await;
        for ((caller, _queue_lock), result) in callers.into_iter().zip(results) {
            caller.send(result).ok();
        }
    });
}
