//! Verifies the requests of concurrent calls in batches, which halves the cost of a signature. Their
//! calls then continue together, and share the wake-ups of the protocol and mesh threads.

use std::sync::Arc;
use std::time::Duration;

use curlew_types::{Cluster, Request, WireRequest, verify_request, verify_requests};
use tokio::sync::{mpsc, oneshot};

/// Most requests in the queue. A further call verifies its request itself.
const MAX_QUEUED_REQUEST_COUNT: usize = 1024;
/// Most requests in one batch, which occupies a worker for about a millisecond.
const MAX_BATCH_REQUEST_COUNT: usize = 64;
/// Requests accumulate this long after a batch that was not full. An idle verifier starts at once.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// The sender is dropped if any request of the batch is invalid.
type Job = (WireRequest, oneshot::Sender<Request>);

#[derive(Clone)]
pub(super) struct RequestVerifier {
    cluster: Arc<Cluster>,
    jobs: mpsc::Sender<Job>,
}

impl RequestVerifier {
    /// Starts a task on the current runtime. It ends when the last clone is dropped.
    pub fn start(cluster: Arc<Cluster>) -> Self {
        let (jobs, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        tokio::spawn(verify_batches(receiver, cluster.clone()));
        Self { cluster, jobs }
    }

    /// Has the same result as [`verify_request`], whatever else is in the batch.
    pub async fn verify_request(&self, request: WireRequest) -> curlew_types::Result<Request> {
        let (sender, receiver) = oneshot::channel();
        self.jobs.try_send((request.clone(), sender)).ok();
        (receiver.await).or_else(|_| verify_request(request, &self.cluster))
    }
}

async fn verify_batches(mut receiver: mpsc::Receiver<Job>, cluster: Arc<Cluster>) {
    let mut jobs = Vec::new();
    while receiver.recv_many(&mut jobs, MAX_BATCH_REQUEST_COUNT).await > 0 {
        let is_full = jobs.len() == MAX_BATCH_REQUEST_COUNT;
        let (requests, senders): (Vec<_>, Vec<_>) = jobs.drain(..).unzip();
        let verified = verify_requests(requests, &cluster).unwrap_or_default();
        for (sender, request) in senders.into_iter().zip(verified) {
            sender.send(request).ok();
        }
        if is_full {
            tokio::task::yield_now().await;
        } else {
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use curlew_table::Update;
    use curlew_types::genesis::{Generated, Spec, generate_cluster};
    use curlew_types::sign_request;

    use super::*;

    fn sign_withdrawal(generated: &Generated, version: u64) -> WireRequest {
        let update = Update {
            prefix: "192.0.2.0/24".parse().unwrap(),
            version,
            route: None,
        };
        sign_request(&generated.cluster, &generated.operator_keys[0], &[update]).unwrap()
    }

    #[tokio::test]
    async fn verify_without_waiting_once_the_queue_is_full() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let request = sign_withdrawal(&generated, 1);
        let verifier = RequestVerifier::start(Arc::new(generated.cluster));
        // This test never yields, so the verifier's task does not run.
        for queued_count in 0..=MAX_QUEUED_REQUEST_COUNT {
            let call = pin!(verifier.verify_request(request.clone()));
            let result = call.poll(&mut Context::from_waker(Waker::noop()));
            assert_eq!(
                matches!(result, Poll::Ready(Ok(_))),
                queued_count == MAX_QUEUED_REQUEST_COUNT
            );
        }
    }

    #[tokio::test]
    async fn refuse_only_the_invalid_requests_of_a_batch() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let verifier = RequestVerifier::start(Arc::new(generated.cluster.clone()));
        let mut calls = tokio::task::JoinSet::new();
        for version in 1..=4 * MAX_BATCH_REQUEST_COUNT as u64 {
            let signed = sign_withdrawal(&generated, version);
            let (mut bytes, is_valid) = (signed.get_bytes().to_vec(), version % 100 != 0);
            let scalar_index = bytes.len() - 32;
            bytes[scalar_index] ^= u8::from(!is_valid);
            let (request, verifier) = (WireRequest::decode(&bytes).unwrap(), verifier.clone());
            calls.spawn(async move {
                let expected = is_valid.then(|| request.get_id());
                let verified = verifier.verify_request(request).await.ok();
                assert_eq!(
                    verified.map(|request| request.get_id()),
                    expected,
                    "version {version}"
                );
            });
        }
        calls.join_all().await;
    }
}
