//! Gathers one operator's concurrent changes under one signature.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{DELTA, MAX_REQUEST_UPDATE_COUNT, OperatorKey, Outcome};
use tokio::sync::{mpsc, oneshot};

use super::{Client, Commit, RouteChange};
use crate::Error;

/// Changes accumulate this long after a request that was not full. An idle writer signs at once.
const BATCH_INTERVAL: Duration = DELTA.checked_div(20).unwrap();
/// Calls share a request up to this many updates. A larger request would have longer timeouts.
const MAX_BATCH_UPDATE_COUNT: usize = 1000;

/// All calls that shared a request share its error.
type BatchResult = Result<BatchCommit, Arc<Error>>;
type Call = (Vec<RouteChange>, oneshot::Sender<BatchResult>);

/// Signs and submits the changes of one operator. Clones share their requests.
#[derive(Clone)]
pub struct BatchWriter(mpsc::Sender<Call>);

/// One call's part of a verified receipt.
#[derive(Clone, Debug)]
pub struct BatchCommit {
    /// Also covers the changes of the calls that shared the request.
    pub commit: Arc<Commit>,
    /// The indexes of this call's changes in the request.
    pub update_range: Range<usize>,
}

impl BatchCommit {
    /// One per change of this call, in their order.
    pub fn get_outcomes(&self) -> &[Outcome] {
        &self.commit.outcomes[self.update_range.clone()]
    }
}

impl Client {
    /// Starts a task on the current runtime. It ends when the last clone of the writer is dropped.
    pub fn open_batch_writer(&self, key: OperatorKey) -> BatchWriter {
        let (sender, calls) = mpsc::channel(MAX_BATCH_UPDATE_COUNT);
        tokio::spawn(self.clone().gather_calls(key, calls));
        BatchWriter(sender)
    }

    async fn gather_calls(self, key: OperatorKey, mut receiver: mpsc::Receiver<Call>) {
        let mut calls = Vec::new();
        while receiver.recv_many(&mut calls, MAX_BATCH_UPDATE_COUNT).await > 0 {
            let is_full = calls.len() == MAX_BATCH_UPDATE_COUNT;
            let (mut batch, mut callers) = (Vec::new(), Vec::new());
            for (changes, caller) in calls.drain(..) {
                if !batch.is_empty() && batch.len() + changes.len() > MAX_BATCH_UPDATE_COUNT {
                    self.submit_batch(
                        &key,
                        &std::mem::take(&mut batch),
                        std::mem::take(&mut callers),
                    );
                }
                if self.can_share_request(&key, &changes) {
                    callers.push((batch.len()..batch.len() + changes.len(), caller));
                    batch.extend(changes);
                } else {
                    self.submit_batch(&key, &changes, vec![(0..changes.len(), caller)]);
                }
            }
            if !batch.is_empty() {
                self.submit_batch(&key, &batch, callers);
            }
            if !is_full {
                tokio::time::sleep(BATCH_INTERVAL).await;
            }
        }
    }

    /// One invalid change invalidates its whole request, so such a call must fail alone.
    fn can_share_request(&self, key: &OperatorKey, changes: &[RouteChange]) -> bool {
        let mut routes = changes.iter().filter_map(|(_, route)| route.as_ref());
        (1..=MAX_REQUEST_UPDATE_COUNT).contains(&changes.len())
            && routes.all(|route| route.check_next_hops().is_ok())
            && self
                .get_cluster()
                .get_policy(key.get_operator_id())
                .is_ok_and(|policy| {
                    (changes.iter())
                        .all(|(prefix, route)| policy.check_change(*prefix, route.as_ref()).is_ok())
                })
    }

    fn submit_batch(
        &self,
        key: &OperatorKey,
        changes: &[RouteChange],
        callers: Vec<(Range<usize>, oneshot::Sender<BatchResult>)>,
    ) {
        // Signing here keeps versions in the order of the calls.
        let (client, request) = (self.clone(), self.sign_changes(key, changes));
        tokio::spawn(async move {
            let result = async { client.submit_request(request?).await }.await;
            let result = result.map(Arc::new).map_err(Arc::new);
            for (update_range, caller) in callers {
                caller
                    .send(result.clone().map(|commit| BatchCommit {
                        commit,
                        update_range,
                    }))
                    .ok();
            }
        });
    }
}

impl BatchWriter {
    /// Commits `changes` in one request, together with those of concurrent calls. Of two changes to
    /// one prefix, the one that was submitted later wins.
    pub async fn submit_changes(&self, changes: Vec<RouteChange>) -> BatchResult {
        let (caller, result) = oneshot::channel();
        self.0.send((changes, caller)).await.ok();
        result
            .await
            .map_err(|_| Error::Unavailable("the runtime of this BatchWriter has ended".into()))?
    }
}
