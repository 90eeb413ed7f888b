//! The `Updates` service: admission of signed requests, and their receipts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_client::proto::updates_server::Updates;
use curlew_client::proto::{SubmitRequest, SubmitResponse};
use curlew_protocol::{Event, Refusal};
use curlew_types::{Author, Receipt, Request, View, WireRequest, verify_request};
use tokio::sync::Semaphore;
use tonic::{Code, Response, Status};

use super::rate_limits::RateLimits;
use super::request_verifier::RequestVerifier;
use crate::shared::Shared;

/// Bound on verified requests that wait for their receipt at this node.
const MAX_IN_FLIGHT_BYTES: usize = 64 << 20;

/// Bound on large requests that wait for their verification. A lower one would refuse a burst that
/// fits [`MAX_IN_FLIGHT_BYTES`].
const MAX_UNVERIFIED_BYTES: usize = MAX_IN_FLIGHT_BYTES;

/// Charged for each request in addition to its length, so at most 16,384 are in flight.
const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

/// Work on a larger request leaves the runtime's workers, so that it delays no small request.
const MAX_INLINE_REQUEST_BYTES: usize = 8 << 10;

/// Up to this size, the signature is most of a request's cost, and is worth waiting for a batch.
const MAX_BATCHED_REQUEST_BYTES: usize = 512;

/// The protocol replies within about 3 s. This timeout covers a protocol thread that is stalled.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct UpdatesService {
    shared: Arc<Shared>,
    verifier: RequestVerifier,
    rate_limits: Arc<RateLimits>,
    unverified_bytes: Arc<Semaphore>,
    in_flight_bytes: Arc<Semaphore>,
}

fn convert_request_error(error: curlew_types::Error) -> Status {
    use curlew_types::Error::{Expired, FutureEpoch};
    let code = match error {
        FutureEpoch { .. } | Expired { .. } => Code::FailedPrecondition,
        _ if error.is_unauthorized() => Code::PermissionDenied,
        _ => Code::InvalidArgument,
    };
    Status::new(code, error.to_string())
}

fn convert_refusal(refusal: Refusal) -> Status {
    let code = match refusal {
        Refusal::Unavailable(_) => Code::Unavailable,
        Refusal::Overloaded(_) => Code::ResourceExhausted,
        Refusal::TableFull { .. } => Code::FailedPrecondition,
    };
    Status::new(code, refusal.to_string())
}

fn get_result_label(result: &Result<SubmitResponse, Status>) -> &'static str {
    match result.as_ref().map_err(Status::code) {
        Ok(_) => "committed",
        Err(Code::Unavailable) => "unavailable",
        Err(Code::ResourceExhausted) => "overloaded",
        Err(Code::PermissionDenied) => "unauthorized",
        Err(Code::FailedPrecondition) => "refused",
        Err(_) => "invalid",
    }
}

/// A task fails only if the runtime shuts down, since a panic stops the process.
fn convert_join_error(_: tokio::task::JoinError) -> Status {
    Status::unavailable("the node is stopping")
}

/// Runs `work`, whose cost is proportional to `request_bytes`.
async fn run_work<T: Send + 'static>(
    request_bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Status> {
    if request_bytes <= MAX_INLINE_REQUEST_BYTES {
        return Ok(work());
    }
    tokio::task::spawn_blocking(work)
        .await
        .map_err(convert_join_error)
}

/// Like [`run_work`], but refuses a large request that exceeds `budget`: tokio's queue has no bound.
async fn run_verification<T: Send + 'static>(
    budget: &Semaphore,
    request_bytes: usize,
    verify: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Status> {
    let _permit = (request_bytes > MAX_INLINE_REQUEST_BYTES)
        .then(|| budget.try_acquire_many(request_bytes as u32))
        .transpose()
        .map_err(|_| {
            Status::resource_exhausted(format!(
                "unverified requests at this node exceed {MAX_UNVERIFIED_BYTES} bytes"
            ))
        })?;
    run_work(request_bytes, verify).await
}

impl UpdatesService {
    /// Must be called within the runtime that serves the calls.
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            verifier: RequestVerifier::start(shared.cluster.clone()),
            shared,
            rate_limits: Arc::default(),
            unverified_bytes: Arc::new(Semaphore::new(MAX_UNVERIFIED_BYTES)),
            in_flight_bytes: Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES)),
        }
    }

    async fn commit_request(self, submission: SubmitRequest) -> Result<SubmitResponse, Status> {
        let started_at = Instant::now();
        let request_bytes = submission.request.len();
        let request = self.verify_bytes(submission.request).await?;
        let _permit = self
            .in_flight_bytes
            .try_acquire_many((request_bytes + REQUEST_OVERHEAD_BYTES) as u32)
            .map_err(|_| {
                Status::resource_exhausted(format!(
                    "requests in flight at this node exceed {MAX_IN_FLIGHT_BYTES} bytes"
                ))
            })?;
        // A decided request takes no tokens, or anyone who holds a receipt could replay its
        // request to exhaust the operator's rate limit.
        let view = match self
            .shared
            .publisher
            .get_view()
            .filter(|view| request.is_dominated_by(view.get_table()))
        {
            Some(view) => view,
            None => {
                self.admit_request(&request)?;
                self.decide_request(request.clone()).await?
            }
        };
        self.shared
            .metrics
            .committed_updates
            .inc_by(request.get_update_count() as u64);
        let build_response = move || {
            let receipt = Receipt::build(&request, &view);
            SubmitResponse {
                certificate: super::encode_field(&receipt.certificate),
                proof: super::encode_field(&receipt.proof),
            }
        };
        let response = run_work(request_bytes, build_response).await?;
        self.shared
            .metrics
            .commit_latency
            .observe(started_at.elapsed());
        Ok(response)
    }

    async fn verify_bytes(&self, bytes: Bytes) -> Result<Request, Status> {
        let request_bytes = bytes.len();
        let decode = move || WireRequest::decode(&bytes);
        let result = if request_bytes <= MAX_BATCHED_REQUEST_BYTES {
            let request = decode().map_err(convert_request_error)?;
            self.verifier.verify_request(request).await
        } else {
            let cluster = self.shared.cluster.clone();
            let verify = move || verify_request(decode()?, &cluster);
            run_verification(&self.unverified_bytes, request_bytes, verify).await?
        };
        result.map_err(convert_request_error)
    }

    fn admit_request(&self, request: &Request) -> Result<(), Status> {
        let author = request.get_author();
        let operator = match author {
            Author::Operator(id) => self.shared.cluster.get_operator(id),
            Author::Node(_) => None,
        };
        let operator = operator.ok_or_else(|| {
            Status::permission_denied(format!("request author is {author}, expected an operator"))
        })?;
        let rate = operator.max_updates_per_second;
        if !self
            .rate_limits
            .try_admit(operator.id, rate, request.get_update_count())
        {
            return Err(Status::resource_exhausted(format!(
                "{author} exceeds max_updates_per_second {rate}"
            )));
        }
        Ok(())
    }

    async fn decide_request(&self, request: Request) -> Result<View, Status> {
        let request_id = request.get_id();
        let reply = self.shared.pending_replies.add_waiter(request_id);
        self.shared.inbox.push_event(Event::Submit(vec![request]));
        if let Ok(Ok(result)) = tokio::time::timeout(REPLY_TIMEOUT, reply).await {
            return result.map_err(convert_refusal);
        }
        self.shared
            .pending_replies
            .remove_closed_waiters(request_id);
        Err(Status::unavailable(format!(
            "the request was not decided within {REPLY_TIMEOUT:?}"
        )))
    }
}

#[tonic::async_trait]
impl Updates for UpdatesService {
    async fn submit(
        &self,
        request: tonic::Request<SubmitRequest>,
    ) -> Result<Response<SubmitResponse>, Status> {
        // The task outlives a cancelled RPC, so that its request still counts as in flight.
        let task = tokio::spawn(self.clone().commit_request(request.into_inner()));
        let result = task.await.map_err(convert_join_error)?;
        self.shared
            .metrics
            .requests
            .get_or_create(&[("result", get_result_label(&result))])
            .inc();
        result.map(Response::new)
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::MAX_REQUEST_BYTES;

    use super::*;

    #[tokio::test]
    async fn queue_32_requests_of_maximum_size_for_verification() {
        let budget = Semaphore::new(MAX_UNVERIFIED_BYTES);
        let mut queued = Vec::new();
        for _ in 0..32 {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            let verify = move || receiver.recv().ok();
            let mut call = Box::pin(run_verification(&budget, MAX_REQUEST_BYTES, verify));
            assert!(futures::poll!(&mut call).is_pending());
            queued.push((sender, call));
        }
    }

    #[tokio::test]
    async fn refuse_only_large_requests_while_verification_queue_is_full() {
        let budget = Semaphore::new(MAX_UNVERIFIED_BYTES);
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let mut blocked = Box::pin(run_verification(&budget, MAX_UNVERIFIED_BYTES, move || {
            receiver.recv().ok()
        }));
        assert!(futures::poll!(&mut blocked).is_pending());
        let verify = |request_bytes| run_verification(&budget, request_bytes, || ());
        let status = verify(MAX_INLINE_REQUEST_BYTES + 1).await.unwrap_err();
        assert_eq!(status.code(), Code::ResourceExhausted);
        verify(MAX_INLINE_REQUEST_BYTES).await.unwrap();
        drop(sender);
        blocked.await.unwrap();
        verify(MAX_INLINE_REQUEST_BYTES + 1).await.unwrap();
    }
}
