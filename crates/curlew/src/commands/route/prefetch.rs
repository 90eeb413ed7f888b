//! Downloads the table while a large route file is still being read.

use std::cell::Cell;

use curlew_client::{Client, Error, ViewWatch};
use tokio::task::JoinHandle;

use super::late_writes::wait_for_height;

/// A file of this size probably has too many routes for reads with proof.
const LARGE_FILE_BYTES: u64 = 1 << 20;

pub struct TablePrefetch {
    /// Until the download starts.
    client: Cell<Option<Client>>,
    download: Cell<Option<JoinHandle<curlew_client::Result<ViewWatch>>>>,
}

impl TablePrefetch {
    pub fn new(client: &Client) -> Self {
        Self {
            client: Some(client.clone()).into(),
            download: Cell::default(),
        }
    }

    pub fn handle_progress(&self, byte_count: u64) {
        if byte_count >= LARGE_FILE_BYTES
            && let Some(client) = self.client.take()
        {
            // This opens the connections of the command's own fresh read.
            let quorum_client = client.clone();
            tokio::spawn(async move { quorum_client.read_fresh_certificate().await });
            let download = tokio::spawn(async move { client.watch_views().await });
            self.download.set(Some(download));
        }
    }

    /// Like [`Client::watch_views`]: the view is at or above all earlier reads of `client`.
    pub async fn watch_views(&self, client: &Client) -> anyhow::Result<ViewWatch> {
        if let Some(download) = self.download.take()
            && let Ok(mut watch) = download.await?
        {
            let read =
                (client.read_certificate().await).map_err(Error::report_lag_as_unavailable)?;
            wait_for_height(&mut watch, read.certificate.get_height()).await?;
            return Ok(watch);
        }
        Ok((client.watch_views().await).map_err(Error::report_lag_as_unavailable)?)
    }
}
