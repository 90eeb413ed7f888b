//! The reads of a session.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use curlew_client::{Client, Result, retry_read};
use curlew_types::Height;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A node serves about 8,000 reads per second on one connection, so concurrent reads use several.
const READ_CLIENT_COUNT: usize = 3;
/// Up to this many concurrent reads use only the first connection.
const LIGHT_LOAD_READ_COUNT: usize = 32;

pub struct Reads {
    /// It carries on without its height file, as a write must on a full disk.
    write_client: Client,
    /// They fail without the height file, since a later process could then read backward.
    read_clients: [OnceLock<Client>; READ_CLIENT_COUNT],
    light_load_permits: Semaphore,
    rotated_read_count: AtomicUsize,
    /// A failed read is repeated for this long.
    retry_period: Duration,
}

impl Reads {
    pub fn new(write_client: Client, retry_period: Duration) -> Self {
        Self {
            write_client,
            read_clients: Default::default(),
            light_load_permits: Semaphore::new(LIGHT_LOAD_READ_COUNT),
            rotated_read_count: AtomicUsize::new(0),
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
        // A fresh read connects to every node, so it always uses the first client.
        let permit = self.light_load_permits.try_acquire();
        let index = match permit.is_ok() || is_fresh {
            true => 0,
            false => self.rotated_read_count.fetch_add(1, Ordering::Relaxed) % READ_CLIENT_COUNT,
        };
        let (client, deadline) = (self.open_client(index)?, Instant::now() + self.retry_period);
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

    fn open_client(&self, index: usize) -> Result<&Client> {
        if let Some(client) = self.read_clients[index].get() {
            return Ok(client);
        }
        let connector = self.write_client.get_connector().clone();
        let client = Client::new(connector, self.write_client.get_state_directory())?;
        Ok(self.read_clients[index].get_or_init(|| client))
    }
}
