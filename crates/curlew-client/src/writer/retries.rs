//! Repeats the steps of a write while the nodes are unavailable or overloaded.

use curlew_scheduling::{Backoff, add_jitter};
use curlew_types::DELTA;
use tokio::time::{Instant, sleep};

use crate::{Error, Result};

/// A retry does not make room in a table that some nodes have called full.
pub fn is_transient(error: &Error) -> bool {
    matches!(
        error,
        Error::Unavailable(_) | Error::Overloaded(_) | Error::Behind { .. }
    ) && !error.is_partial_refusal()
}

pub struct Retries {
    pub deadline: Instant,
    backoff: Backoff,
}

impl Retries {
    pub fn new(deadline: Instant) -> Self {
        Self {
            deadline,
            backoff: Backoff::new(DELTA, 10 * DELTA),
        }
    }

    /// Returns `false` at once if the attempt that ended with `error` is the last. A later one
    /// needs time for an answer, or its error would name no cause.
    pub async fn wait_for_retry(&mut self, error: Option<&Error>) -> bool {
        if !error.is_some_and(is_transient) {
            return false;
        }
        let delay = add_jitter(self.backoff.record_failure(), &mut rand::rng());
        if Instant::now() + delay + 5 * DELTA > self.deadline {
            return false;
        }
        sleep(delay).await;
        true
    }
}

/// Returns the result of the last attempt of `read`. None starts after `deadline`, but the first.
pub async fn retry_read<T, F: Future<Output = Result<T>>>(
    deadline: Instant,
    read: impl Fn() -> F,
) -> Result<T> {
    let mut retries = Retries::new(deadline);
    loop {
        let error = match read().await {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        if !retries.wait_for_retry(Some(&error)).await {
            return Err(error);
        }
    }
}
