//! The reads of a session.

use std::sync::OnceLock;
use std::time::Duration;

use curlew_client::{Client, Error, Result};
use curlew_scheduling::Backoff;
use curlew_types::{DELTA, Height};
use tokio::time::{Instant, sleep};

/// The pause between the attempts of a read.
const RETRY_BACKOFF: Backoff = Backoff::new(DELTA, DELTA.saturating_mul(10));

pub struct Reads {
    /// It carries on without its height file, as a write must on a full disk.
    write_client: Client,
    /// It fails without the height file, since a later process could then read backward.
    read_client: OnceLock<Client>,
    /// A failed read is repeated for this long.
    retry_period: Duration,
}

impl Reads {
    pub fn new(write_client: Client, retry_period: Duration) -> Self {
        Self {
            write_client,
            read_client: OnceLock::new(),
            retry_period,
        }
    }

    /// Runs `read` at or above `receipt_height`, and if `is_fresh` at or above every client's receipts.
    pub async fn run_read<T, F: Future<Output = Result<T>>>(
        &self,
        is_fresh: bool,
        receipt_height: Height,
        read: impl Fn(Client) -> F,
    ) -> Result<T> {
        let (client, deadline) = (self.open_client()?, Instant::now() + self.retry_period);
        let mut backoff = RETRY_BACKOFF;
        loop {
            let attempt = async {
                // The height file lacks a receipt that came while it could not be written.
                if is_fresh || client.get_minimum_height()? < receipt_height {
                    Box::pin(client.read_fresh_certificate()).await?;
                }
                // Each wrapper up to the task would otherwise copy this large future.
                Box::pin(read(client.clone())).await
            };
            match (attempt.await, backoff.record_failure()) {
                (
                    Err(Error::Unavailable(_) | Error::Overloaded(_) | Error::Behind { .. }),
                    delay,
                ) if Instant::now() + delay < deadline => sleep(delay).await,
                (result, _) => return result,
            }
        }
    }

    fn open_client(&self) -> Result<&Client> {
        if let Some(client) = self.read_client.get() {
            return Ok(client);
        }
        let connector = self.write_client.get_connector().clone();
        let client = Client::new(connector, self.write_client.get_state_directory())?;
        Ok(self.read_client.get_or_init(|| client))
    }
}
