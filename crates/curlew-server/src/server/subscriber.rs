//! One subscription. It has no queue: each message is built when the connection can take it.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use curlew_rpc::proto::{SubscribeRequest, ViewUpdate};
use curlew_types::Height;
use futures::{Stream, stream};
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::Status;

use super::feed::{Feed, Release};
use super::message_stream::encode_frame;
use super::shared_delta::SharedDelta;
use crate::limits::{Charge, Peer};

pub(super) struct Subscriber {
    feed: Arc<Feed>,
    peer: Arc<Peer>,
    releases: watch::Receiver<Option<Release>>,
    /// The height of the last complete update.
    height: Option<Height>,
    /// The delta being sent, and the index of its next frame. A stalled subscriber pins no delta.
    delta: Weak<SharedDelta>,
    frame_index: usize,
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
            frame_index: 0,
            skip_transfer: request.skip_transfer,
            transfer_id: None,
            _charge: charge,
        })
    }

    pub fn into_frames(self) -> impl Stream<Item = Result<Bytes, Status>> {
        stream::try_unfold(Box::new(self), |mut subscriber| async {
            Ok(Some((subscriber.receive_frame().await?, subscriber)))
        })
    }

    async fn receive_frame(&mut self) -> Result<Bytes, Status> {
        if let Some(frame) = (self.delta.upgrade()).and_then(|delta| self.take_frame(&delta)) {
            return Ok(frame);
        }
        let release = self.wait_for_release().await?;
        let delta = match self.height {
            Some(height) => self.feed.get_delta(&self.peer, height).await?,
            None => None,
        };
        self.frame_index = 0;
        match delta.and_then(|delta| self.take_frame(&delta)) {
            Some(frame) => Ok(frame),
            None => Ok(encode_frame(&self.start_transfer(release)?)),
        }
    }

    fn take_frame(&mut self, delta: &Arc<SharedDelta>) -> Option<Bytes> {
        let (frame, is_last) = delta.read_frame(self.frame_index)?;
        self.frame_index += 1;
        match is_last {
            true => (self.height, self.delta) = (Some(delta.header.height), Weak::new()),
            false => self.delta = Arc::downgrade(delta),
        }
        (self.feed.metrics.sent_delta_bytes).inc_by(frame.len() as u64);
        Some(frame)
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
