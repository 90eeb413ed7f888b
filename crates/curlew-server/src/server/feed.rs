//! The published views as readers see them: the newest view, recent changes, and paced releases.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use curlew_rpc::proto::MAX_DELTA_RECORD_COUNT;
use curlew_types::{Change, Height, View, ViewHistory, encode_borsh, merge_changes};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::Status;

use super::delta_cache::{DeltaCache, IDLE_TIMEOUT, SharedDelta};
use super::pacer::{Pacer, WakeDelays};
use super::snapshots::Snapshots;
use super::transfers::Transfers;
use super::{BULK_THREAD_COUNT, ServerMetrics, ServerOptions};
use crate::limits::{Budget, FairQueue, Peer};
use crate::publisher::{QueuedAdoption, ViewPublisher, build_initial_adoption};

/// How long a read waits for its `minimum_height`.
const HEIGHT_TIMEOUT: Duration = Duration::from_millis(500);
/// A delta of more records takes over a few milliseconds, and is encoded on a blocking thread.
const MAX_INLINE_RECORD_COUNT: usize = 10_000;
/// A transfer starts at an earlier snapshot only if at most this many records have changed since.
const MAX_SNAPSHOT_LAG_RECORD_COUNT: usize = 500_000;
/// A node needs about this long to verify a certificate and to store its view.
const ADOPTION_DURATION: Duration = Duration::from_millis(15);

/// A view with its encoded certificate.
#[derive(Clone)]
pub(super) struct ServedView {
    pub view: View,
    pub certificate: Bytes,
}

/// A view that subscribers are sent. At most one is released per update interval.
#[derive(Clone)]
pub(super) struct Release {
    pub height: Height,
    pub certificate: Bytes,
    /// The height of the previous release, which every current subscriber has.
    previous_height: Option<Height>,
    pub released_at: Instant,
}

pub(super) struct Feed {
    pub metrics: ServerMetrics,
    pub transfers: Transfers,
    pub snapshots: Snapshots,
    pub subscribers: Arc<Budget>,
    pub publisher: ViewPublisher,
    pub wake_delays: WakeDelays,
    /// The view of subscriptions and transfers, and that of reads, which may be lower.
    newest: watch::Sender<Option<ServedView>>,
    readable: watch::Sender<Option<ServedView>>,
    release: watch::Sender<Option<Release>>,
    history: Mutex<ViewHistory>,
    deltas: Mutex<DeltaCache>,
    /// Held while a large delta is merged for a lagging subscriber, so that the next can reuse it.
    merge_lock: FairQueue,
    bulk_threads: FairQueue,
}

impl Feed {
    pub fn start(publisher: &ViewPublisher, options: ServerOptions, runtime: &Handle) -> Arc<Self> {
        let metrics = publisher.get_metrics();
        let subscribers = Budget::new(
            "max_subscriber_count",
            options.max_subscriber_count,
            metrics,
        );
        let feed = Arc::new(Self {
            metrics: metrics.clone(),
            transfers: Transfers::new(options.max_transfer_count, metrics),
            snapshots: Snapshots::default(),
            subscribers: Arc::new(subscribers.with_gauge(&metrics.subscribers)),
            publisher: publisher.clone(),
            wake_delays: WakeDelays::default(),
            newest: watch::Sender::new(None),
            readable: watch::Sender::new(None),
            release: watch::Sender::new(None),
            history: Mutex::default(),
            deltas: Mutex::default(),
            merge_lock: FairQueue::new(1),
            bulk_threads: FairQueue::new(BULK_THREAD_COUNT),
        });
        let mut queue = publisher.open_queue();
        feed.drain_queue(&mut queue);
        runtime.spawn(Arc::clone(&feed).receive_adoptions(queue));
        runtime.spawn(Arc::clone(&feed).release_views(options.update_interval));
        runtime.spawn((publisher.get_relay_reports().clone()).maintain_registry(metrics.clone()));
        feed
    }

    async fn receive_adoptions(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedAdoption>) {
        while let Some(adoption) = queue.recv().await {
            self.add_adoption(adoption);
            self.drain_queue(&mut queue);
        }
    }

    fn drain_queue(&self, queue: &mut mpsc::Receiver<QueuedAdoption>) {
        let published = self.publisher.get_view();
        while let Ok(adoption) = queue.try_recv() {
            self.add_adoption(adoption);
        }
        // This view is new only if the queue did not exist yet or was full.
        if let Some(view) = published {
            self.add_adoption(QueuedAdoption {
                adoption: build_initial_adoption(view),
                is_readable: true,
            });
        }
    }

    fn add_adoption(
        &self,
        QueuedAdoption {
            adoption,
            is_readable,
        }: QueuedAdoption,
    ) {
        let is_above = |current: &watch::Sender<Option<ServedView>>| {
            let height = (current.borrow().as_ref()).map(|current| current.view.get_height());
            Some(adoption.view.get_height()) > height
        };
        let build_view = || ServedView {
            view: adoption.view.clone(),
            certificate: encode_borsh(adoption.view.get_certificate().as_wire()).into(),
        };
        // A reader that has seen a height must find it in a subscription, so `newest` comes first.
        if is_above(&self.newest) {
            self.history.lock().push(&adoption);
            self.newest.send_replace(Some(build_view()));
        }
        if is_readable && is_above(&self.readable) {
            self.readable.send_replace(Some(build_view()));
        }
    }

    async fn release_views(self: Arc<Self>, max_interval: Duration) {
        let mut pacer = Pacer::new(max_interval, Instant::now());
        let mut newest = self.newest.subscribe();
        let mut previous_height = None;
        loop {
            let release = newest.borrow_and_update().as_ref().map(|newest| Release {
                height: newest.view.get_height(),
                certificate: newest.certificate.clone(),
                previous_height,
                released_at: Instant::now(),
            });
            if let Some(release) = release.filter(|release| Some(release.height) > previous_height)
            {
                previous_height = Some(release.height);
                self.release.send_replace(Some(release));
                self.pause_releases(&mut pacer).await;
            }
            self.evict_deltas();
            timeout(IDLE_TIMEOUT, newest.changed()).await.ok();
        }
    }

    /// Waits until `pacer` allows a release. A node verifies few certificates unless it is asked, so
    /// it is asked for every view, except those that a later one would replace within the pause.
    async fn pause_releases(&self, pacer: &mut Pacer) {
        let (subscriber_count, now) = (self.metrics.subscribers.get() as u32, Instant::now());
        let pause = pacer.record_release(subscriber_count, self.wake_delays.take_mean(), now);
        if pause > ADOPTION_DURATION {
            self.publisher.request_every_view(false);
            sleep_until(now + pause - ADOPTION_DURATION).await;
        }
        self.publisher.request_every_view(subscriber_count > 0);
        // Even an elapsed timer waits for the next millisecond.
        if !pause.is_zero() {
            sleep_until(now + pause).await;
        }
    }

    fn evict_deltas(&self) {
        let byte_count = self.deltas.lock().evict_deltas();
        self.metrics.cached_delta_bytes.set(byte_count as i64);
    }

    pub fn watch_releases(&self) -> watch::Receiver<Option<Release>> {
        self.release.subscribe()
    }

    /// Returns the view of subscriptions and transfers.
    pub fn get_view(&self) -> Result<ServedView, Status> {
        self.read_view(&self.newest)
    }

    fn read_view(&self, view: &watch::Sender<Option<ServedView>>) -> Result<ServedView, Status> {
        view.borrow()
            .clone()
            .filter(|_| self.publisher.get_view().is_some())
            .ok_or_else(|| Status::unavailable("the server holds no view yet"))
    }

    /// Returns the view of reads, once it is at `minimum_height` or [`HEIGHT_TIMEOUT`] has passed.
    pub async fn wait_for_view(
        &self,
        minimum_height: Option<impl Into<Height>>,
    ) -> Result<ServedView, Status> {
        let minimum_height = minimum_height.map(Into::into).unwrap_or_default();
        let is_high_enough = |newest: &ServedView| newest.view.get_height() >= minimum_height;
        let current = self.read_view(&self.readable)?;
        if is_high_enough(&current) {
            return Ok(current);
        }
        drop(current);
        self.publisher.request_view();
        let mut newest = self.readable.subscribe();
        timeout(
            HEIGHT_TIMEOUT,
            newest.wait_for(|newest| newest.as_ref().is_some_and(is_high_enough)),
        )
        .await
        .ok();
        self.read_view(&self.readable)
    }

    /// Runs `compute` on a blocking thread, in turn with all other chunks, large proofs and merges.
    pub async fn run_bulk_work<T: Send + 'static>(
        &self,
        peer: &Peer,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = self.bulk_threads.acquire_permit(peer).await;
        run_blocking(move || {
            let _permit = permit;
            compute()
        })
        .await
    }

    /// Returns an encoded delta from the table at `base` toward `release`, or `None` if the changes
    /// since `base` are not retained. The cache owns the delta, so a stalled subscriber pins no memory.
    pub async fn get_delta(
        &self,
        peer: &Peer,
        base: Height,
        release: &Release,
    ) -> Result<Option<Weak<SharedDelta>>, Status> {
        if let Some(delta) = self
            .deltas
            .lock()
            .find_exact(base, release.height)
            .filter(|delta| delta.bytes.initialized())
        {
            return Ok(Some(Arc::downgrade(&delta)));
        }
        let Some(changes) = self.list_changes(base, release.height) else {
            return Ok(None);
        };
        let record_count: usize = changes
            .into_iter()
            .map(|change| change.get_record_count())
            .sum();
        if record_count > MAX_DELTA_RECORD_COUNT {
            return Ok(None);
        }
        let is_lagging = Some(base) < release.previous_height;
        let is_large = record_count > MAX_INLINE_RECORD_COUNT;
        let _merge_guard = if is_lagging && is_large {
            Some(self.merge_lock.acquire_permit(peer).await)
        } else {
            None
        };
        if let Some(delta) = self.deltas.lock().find_similar(base, record_count) {
            return Ok(Some(Arc::downgrade(&delta)));
        }
        // Listed again, so that subscribers in line for `merge_lock` hold no expired changes.
        let Some(changes) = self.list_changes(base, release.height) else {
            return Ok(None);
        };
        let delta = self
            .deltas
            .lock()
            .find_or_insert(base, release, record_count);
        let initialize = || async {
            self.metrics.encoded_deltas.inc();
            self.metrics.merged_deltas.inc_by(is_lagging.into());
            let encode = move || match record_count {
                0 => Bytes::new(),
                _ => merge_changes(&changes).encode().into_boxed_slice().into(),
            };
            match (is_large, is_lagging) {
                (false, _) => Ok(encode()),
                (true, false) => run_blocking(encode).await,
                (true, true) => self.run_bulk_work(peer, encode).await,
            }
            .inspect(|_| self.evict_deltas())
        };
        delta.bytes.get_or_try_init(initialize).await?;
        Ok(Some(Arc::downgrade(&delta)))
    }

    /// Returns the view from which a subscriber at `height` gets deltas during a transfer: that of a
    /// snapshot that others are reading, or else `release`.
    pub fn select_transfer_start(
        &self,
        height: Option<Height>,
        release: Release,
    ) -> (Height, Bytes) {
        let snapshot = self.snapshots.find_recent().filter(|snapshot| {
            let record_count = self.history.lock().count_records_since(snapshot.height);
            Some(snapshot.height) > height
                && snapshot.height.epoch == release.height.epoch
                && record_count.is_some_and(|count| count <= MAX_SNAPSHOT_LAG_RECORD_COUNT)
        });
        snapshot.map_or((release.height, release.certificate), |snapshot| {
            (snapshot.height, snapshot.certificate.clone())
        })
    }

    fn list_changes(&self, base: Height, height: Height) -> Option<Vec<Change>> {
        let history = self.history.lock();
        let steps = history
            .iter_since(base)?
            .take_while(|(certificate, _)| certificate.get_height() <= height);
        let changes: Vec<Change> = steps.map(|(_, change)| change.clone()).collect();
        // Empty if the step to `height` has expired and a later one has a base at or below `base`.
        (!changes.is_empty()).then_some(changes)
    }
}

async fn run_blocking<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Status> {
    tokio::task::spawn_blocking(compute)
        .await
        .map_err(|error| Status::internal(error.to_string()))
}
