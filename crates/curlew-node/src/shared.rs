//! State that the protocol thread shares with the gRPC and HTTP servers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_protocol::Status;
use curlew_server::ViewPublisher;
use curlew_types::{Cluster, NodeIndex, SealReply, View};
use parking_lot::Mutex;
use tokio::sync::broadcast;

use crate::clock::Clock;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::pending_replies::PendingReplies;
use crate::storage::StorageStatistics;

/// What the protocol thread last reported. Readers never wait for that thread.
pub(crate) struct StatusSnapshot {
    pub protocol: Status,
    pub storage: StorageStatistics,
    pub taken_at: Instant,
}

pub(crate) struct Shared {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    pub clock: Clock,
    pub inbox: Arc<Inbox>,
    pub metrics: Arc<Metrics>,
    /// Holds the newest durable view.
    pub publisher: ViewPublisher,
    pub pending_replies: PendingReplies,
    /// Each with whether the node had passed the fence.
    pub seal_replies: broadcast::Sender<(Box<SealReply>, bool)>,
    pub status: Mutex<Arc<StatusSnapshot>>,
}

impl Shared {
    pub fn get_status(&self) -> Arc<StatusSnapshot> {
        self.status.lock().clone()
    }

    /// Returns the newest durable view, unless it is of an earlier epoch.
    pub fn get_epoch_view(&self) -> Option<View> {
        (self.publisher.get_view())
            .filter(|view| view.get_height().epoch == self.cluster.get_epoch())
    }

    /// `view` is a published one. A slow system clock alone would make it look new.
    pub fn get_view_age(&self, view: &View) -> Duration {
        let age = view.get_certificate().get_age(self.clock.get_now().unix_us);
        age.max(self.publisher.get_publication_age().unwrap_or_default())
    }
}
