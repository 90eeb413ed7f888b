//! Hands views from the thread that adopts them to the threads that serve them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use curlew_fleet::RelayRegistry;
use curlew_types::{Adoption, Change, Cluster, Height, View};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::ServerMetrics;
use crate::relay_reports::RelayReports;

/// Most adoptions that wait for the reader threads. Later ones are dropped, which costs each
/// subscriber a transfer.
const MAX_QUEUED_ADOPTION_COUNT: usize = 1024;

/// Holds the newest view. It shares no lock with readers: one that is descheduled at low priority
/// would block the voter.
#[derive(Clone, Default)]
pub struct ViewPublisher(Arc<State>);

pub(crate) struct QueuedAdoption {
    pub adoption: Adoption,
    /// Otherwise only subscriptions and their transfers get the view.
    pub is_readable: bool,
}

#[derive(Default)]
struct State {
    view: ArcSwapOption<View>,
    cluster: ArcSwapOption<Cluster>,
    published_at: ArcSwapOption<Instant>,
    publication_count: AtomicU64,
    signed_height: ArcSwapOption<Height>,
    server_queue: ArcSwapOption<mpsc::Sender<QueuedAdoption>>,
    metrics: ServerMetrics,
    relay_reports: RelayReports,
    is_view_requested: AtomicBool,
    is_every_view_requested: AtomicBool,
}

impl ViewPublisher {
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves `adoption.view` from now on, unless it is not above the current view. Never blocks.
    /// Calls must not overlap.
    pub fn publish(&self, adoption: Adoption) {
        let view = adoption.view.clone();
        if self
            .get_view()
            .is_some_and(|current| current.get_height() >= view.get_height())
        {
            return;
        }
        self.queue_adoption(adoption, true);
        self.0.published_at.store(Some(Arc::new(Instant::now())));
        self.0.view.store(Some(Arc::new(view)));
        self.0.publication_count.fetch_add(1, Ordering::Relaxed);
        // The caller learns this at once, without a round trip through the reader threads.
        if self.0.is_every_view_requested.load(Ordering::Relaxed) {
            self.request_view();
        }
    }

    /// Selection among origins needs `cluster`. Call this before publishing a view of its epoch.
    pub fn set_cluster(&self, cluster: Arc<Cluster>) {
        self.0.cluster.store(Some(cluster));
    }

    /// The epoch of the current view, or a later one that was built from it.
    pub fn get_cluster(&self) -> Option<Arc<Cluster>> {
        self.0.cluster.load_full()
    }

    /// Sends `adoption` to subscribers before it is published, as while it is being synced. Reads must
    /// not go backward after a crash, but a subscriber refuses a lower height by itself.
    pub fn forward(&self, adoption: Adoption) {
        self.queue_adoption(adoption, false);
    }

    fn queue_adoption(&self, adoption: Adoption, is_readable: bool) {
        if let Some(queue) = &*self.0.server_queue.load() {
            queue
                .try_send(QueuedAdoption {
                    adoption,
                    is_readable,
                })
                .ok();
        }
    }

    /// Serves nothing until the next [`Self::publish`], whose view must be above all earlier ones.
    pub fn withdraw_view(&self) {
        self.0.view.store(None);
    }

    pub fn get_view(&self) -> Option<View> {
        self.0.view.load().as_deref().cloned()
    }

    /// Returns the monotonic time since the newest view was published.
    pub fn get_publication_age(&self) -> Option<Duration> {
        (self.0.published_at.load().as_deref()).map(Instant::elapsed)
    }

    pub fn get_publication_count(&self) -> u64 {
        self.0.publication_count.load(Ordering::Relaxed)
    }

    /// Sets the highest height that the node has signed or decided, or `None` while it may not
    /// vote. Fresh reads require the call before a vote or a seal reply leaves the node.
    pub fn set_signed_height(&self, height: Option<Height>) {
        self.0.signed_height.store(height.map(Arc::new));
    }

    pub(crate) fn get_signed_height(&self) -> Option<Height> {
        self.0.signed_height.load().as_deref().copied()
    }

    /// Returns `true` once each time that subscribers are due a new view, or a read waits for one.
    pub fn take_view_request(&self) -> bool {
        self.0.is_view_requested.swap(false, Ordering::Relaxed)
    }

    pub fn request_view(&self) {
        self.0.is_view_requested.store(true, Ordering::Relaxed);
    }

    pub(crate) fn request_every_view(&self, is_requested: bool) {
        let was_requested = (self.0.is_every_view_requested).swap(is_requested, Ordering::Relaxed);
        if is_requested && !was_requested {
            self.request_view();
        }
    }

    /// The measurements of the server that serves this publisher.
    pub fn get_metrics(&self) -> &ServerMetrics {
        &self.0.metrics
    }

    /// The reports of the relays that follow the server. A voter must not take its lock.
    pub fn get_relay_registry(&self) -> &Arc<Mutex<RelayRegistry>> {
        &self.0.relay_reports.0
    }

    pub(crate) fn get_relay_reports(&self) -> &RelayReports {
        &self.0.relay_reports
    }

    /// Returns the adoptions from now on, each queued before [`Self::get_view`] returns its view.
    /// Closes the previous queue.
    pub(crate) fn open_queue(&self) -> mpsc::Receiver<QueuedAdoption> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_ADOPTION_COUNT);
        self.0.server_queue.store(Some(Arc::new(sender)));
        receiver
    }
}

/// Builds an adoption that no earlier view leads to.
pub fn build_initial_adoption(view: View) -> Adoption {
    Adoption {
        base: view.get_height(),
        view,
        change: Change::Requests(Vec::new()),
    }
}
