//! A queue for processor time in which a client with many jobs does not delay one with few.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Peer;

/// Every group of connections has a FIFO semaphore, and a job takes those of its groups from the
/// innermost outward. So a group has at most `permit_count` jobs in the queue of its parent.
pub(crate) struct FairSemaphore {
    permit_count: usize,
    semaphores: Mutex<HashMap<Vec<u128>, Arc<Semaphore>>>,
}

impl FairSemaphore {
    /// At most `permit_count` jobs run at a time.
    pub fn new(permit_count: usize) -> Self {
        Self {
            permit_count,
            semaphores: Mutex::default(),
        }
    }

    /// The job may run until the result is dropped.
    pub async fn acquire_permit(&self, peer: &Peer) -> Vec<OwnedSemaphorePermit> {
        let mut permits = Vec::new();
        for length in (0..=peer.path.len()).rev() {
            let semaphore = self.get_semaphore(&peer.path[..length]);
            permits.extend(semaphore.acquire_owned().await);
        }
        permits
    }

    fn get_semaphore(&self, path: &[u128]) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock();
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            // As many insertions as this scan has kept entries precede the next one.
            let used_count = semaphores.len();
            semaphores.reserve(used_count);
        }
        let create_semaphore = || Arc::new(Semaphore::new(self.permit_count));
        Arc::clone(
            semaphores
                .entry(path.into())
                .or_insert_with(create_semaphore),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn run_job_of_other_credential_before_backlog() {
        let (queue, order) = (&FairSemaphore::new(1), &Mutex::new(Vec::new()));
        let jobs = [1; 20].into_iter().chain([2]).map(async |credential_id| {
            let peer = Peer::from_text(credential_id, "::1");
            let _permit = queue.acquire_permit(&peer).await;
            order.lock().push(credential_id);
            tokio::task::yield_now().await;
        });
        futures::future::join_all(jobs).await;
        assert_eq!(order.lock()[..3], [1, 2, 1]);
    }
}
