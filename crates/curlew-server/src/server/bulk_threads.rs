//! The blocking threads that build chunks, large proofs and merged deltas.

use tonic::Status;

use crate::limits::{FairSemaphore, Peer};

pub(super) const BULK_THREAD_COUNT: usize = 2;

pub(super) struct BulkThreads(FairSemaphore);

impl BulkThreads {
    pub fn new() -> Self {
        Self(FairSemaphore::new(BULK_THREAD_COUNT))
    }

    /// Runs `compute` on a blocking thread, in turn with the work of other clients.
    pub async fn run_work<T: Send + 'static>(
        &self,
        peer: &Peer,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = self.0.acquire_permit(peer).await;
        run_blocking(move || {
            let _permit = permit;
            compute()
        })
        .await
    }
}

pub(super) async fn run_blocking<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Status> {
    tokio::task::spawn_blocking(compute)
        .await
        .map_err(|error| Status::internal(error.to_string()))
}
