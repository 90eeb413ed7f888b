//! One subscription. It has no queue: each message is built when the connection can take it.

use std::sync::{Arc, Weak};

use curlew_rpc::proto::{SubscribeRequest, ViewUpdate};
use curlew_types::Height;
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::Status;

use super::delta_cache::SharedDelta;
use super::feed::{Feed, Release};
use crate::limits::{Charge, Peer};

pub(super) struct Subscriber {
    feed: Arc<Feed>,
    peer: Arc<Peer>,
    releases: watch::Receiver<Option<Release>>,
    /// The height of the last complete update.
    height: Option<Height>,
    /// The delta being sent, and the offset of its next part.
    delta: Weak<SharedDelta>,
    delta_offset: usize,
    skip_transfer: bool,
    transfer_id: Option<u64>,
    _charge: Charge,
}

impl Subscriber {
    pub fn new(
        feed: Arc<Feed>,
        peer: Arc<Peer>,
        request: SubscribeRequest,
    ) -> Result<Self, Status> {
        feed.get_view()?;
        let charge = feed.subscribers.charge_unit(&peer)?;
        Ok(Self {
            releases: feed.watch_releases(),
            feed,
            peer,
            height: request.height.map(Height::from),
            delta: Weak::new(),
            delta_offset: 0,
            skip_transfer: request.skip_transfer,
            transfer_id: None,
            _charge: charge,
        })
    }

    pub async fn build_message(&mut self) -> Result<ViewUpdate, Status> {
        loop {
            if let Some(message) = self.take_delta_part() {
                return Ok(message);
            }
            let release = self.wait_for_release().await?;
            let delta = match self.height {
                Some(height) => self.feed.get_delta(&self.peer, height, &release).await?,
                None => None,
            };
            match delta {
                Some(delta) => (self.delta, self.delta_offset) = (delta, 0),
                None => return self.start_transfer(release),
            }
        }
    }

    /// Returns `None` if no delta is being sent, or the cache has evicted it.
    fn take_delta_part(&mut self) -> Option<ViewUpdate> {
        let delta = self.delta.upgrade()?;
        let message = delta.read_part(self.delta_offset)?;
        self.delta_offset += message.delta_part.len();
        if !message.certificate.is_empty() {
            (self.height, self.delta) = (Some(delta.height), Weak::new());
        }
        let byte_count = message.delta_part.len() + message.certificate.len();
        self.feed.metrics.sent_delta_bytes.inc_by(byte_count as u64);
        Some(message)
    }

    async fn wait_for_release(&mut self) -> Result<Release, Status> {
        let is_newer = |release: &Option<Release>| {
            release.as_ref().map(|release| release.height) > self.height
        };
        let waiting_since = Instant::now();
        let release = self
            .releases
            .wait_for(is_newer)
            .await
            .ok()
            .and_then(|release| release.clone());
        let release = release.ok_or_else(|| Status::unavailable("the server is stopping"))?;
        if release.released_at > waiting_since {
            (self.feed.wake_delays).record_delay(release.released_at.elapsed());
        }
        Ok(release)
    }

    fn start_transfer(&mut self, release: Release) -> Result<ViewUpdate, Status> {
        if self.skip_transfer {
            self.height = Some(release.height);
            return Ok(ViewUpdate {
                certificate: release.certificate,
                ..ViewUpdate::default()
            });
        }
        self.end_transfer();
        let (height, certificate) = self.feed.select_transfer_start(self.height, release);
        let (transfer_id, count) = self.feed.transfers.admit_transfer(&self.peer, height)?;
        (self.height, self.transfer_id) = (Some(height), Some(transfer_id));
        Ok(ViewUpdate {
            certificate,
            transfer_id,
            transfer_count: count as u32,
            ..ViewUpdate::default()
        })
    }

    fn end_transfer(&mut self) {
        if let Some(transfer_id) = self.transfer_id.take() {
            self.feed.transfers.end_transfer(transfer_id);
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.end_transfer();
    }
}
