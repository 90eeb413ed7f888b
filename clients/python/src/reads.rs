//! The reads of a session.

use std::sync::OnceLock;
use std::time::Duration;

use curlew_client::{Client, Result, retry_read};
use curlew_types::Height;
use tokio::time::Instant;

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
        let attempt = || async {
            // The height file lacks a receipt that came while it could not be written.
            if is_fresh || client.get_minimum_height()? < receipt_height {
                Box::pin(client.read_fresh_certificate()).await?;
            }
            // Each wrapper up to the task would otherwise copy this large future.
            Box::pin(read(client.clone())).await
        };
        retry_read(deadline, attempt).await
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
