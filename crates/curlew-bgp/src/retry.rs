//! Retries while the cluster is unreachable or the disk is full.

use std::time::Duration;

use anyhow::Result;
use curlew_client::Error;
use tokio::time::sleep;

/// Pause before another attempt to reach the peer or the cluster.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Pause after a failed write, since the next one writes a whole snapshot.
pub const STORE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub fn is_permanent(error: &Error) -> bool {
    matches!(
        error,
        Error::Unauthorized(_) | Error::InvalidConfig { .. } | Error::Tls(_) | Error::Io(_)
    )
}

/// Repeats `read` until it succeeds or fails permanently.
pub async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    loop {
        match read().await {
            Err(error) if !is_permanent(&error) => {
                tracing::warn!(%error, "waiting for the cluster")
            }
            result => return Ok(result?),
        }
        sleep(RETRY_INTERVAL).await;
    }
}
