//! The published views as readers see them: the newest view, recent changes, and paced releases.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_types::{Height, View, encode_borsh};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::Status;

use super::bulk_threads::{BulkThreads, run_blocking};
use super::delta_log::{DeltaLog, IDLE_TIMEOUT, NextDelta};
use super::pacer::{Pacer, ThreadStatistics, WakeDelays, wait_for_fresh_view};
use super::shared_delta::SharedDelta;
use super::snapshots::Snapshots;
use super::transfers::Transfers;
use super::{ServerMetrics, ServerOptions};
use crate::limits::{Budget, Peer};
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
    pub released_at: Instant,
    pub height: Height,
    pub certificate: Bytes,
}

pub(super) struct Feed {
    pub metrics: ServerMetrics,
    pub transfers: Transfers,
    pub snapshots: Snapshots,
    pub subscribers: Arc<Budget>,
    pub publisher: ViewPublisher,
    pub wake_delays: WakeDelays,
    threads: Arc<ThreadStatistics>,
    /// The view of subscriptions and transfers, and that of reads, which may be lower.
    newest: watch::Sender<Option<ServedView>>,
    readable: watch::Sender<Option<ServedView>>,
    release: watch::Sender<Option<Release>>,
    /// Held while `newest` changes, so that its pending changes lead to that view.
    deltas: Mutex<DeltaLog>,
    pub bulk_threads: Arc<BulkThreads>,
}

impl Feed {
    pub fn start(
        publisher: &ViewPublisher,
        options: ServerOptions,
        runtime: &Handle,
        threads: Arc<ThreadStatistics>,
    ) -> Arc<Self> {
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
            threads,
            newest: watch::Sender::new(None),
            readable: watch::Sender::new(None),
            release: watch::Sender::new(None),
            deltas: Mutex::new(DeltaLog::new(std::time::Instant::now())),
            bulk_threads: Arc::new(BulkThreads::new()),
        });
        let mut queue = publisher.open_queue();
        feed.drain_queue(&mut queue);
        runtime.spawn(Arc::clone(&feed).receive_adoptions(queue));
        let pacer = Pacer::new(
            options.min_interval_per_subscriber,
            options.update_interval,
            Instant::now(),
        );
        runtime.spawn(Arc::clone(&feed).release_views(pacer));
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
        let get_height = |current: &watch::Sender<Option<ServedView>>| {
            (current.borrow().as_ref()).map(|current| current.view.get_height())
        };
        let (height, previous_height) = (adoption.view.get_height(), get_height(&self.newest));
        let build_view = || ServedView {
            view: adoption.view.clone(),
            certificate: encode_borsh(adoption.view.get_certificate().as_wire()).into(),
        };
        // A reader that has seen a height must find it in a subscription, so `newest` comes first.
        if Some(height) > previous_height {
            let mut deltas = self.deltas.lock();
            deltas.add_change(previous_height, adoption.base, adoption.change.clone());
            self.newest.send_replace(Some(build_view()));
        }
        if is_readable && Some(height) > get_height(&self.readable) {
            self.readable.send_replace(Some(build_view()));
        }
    }

    async fn release_views(self: Arc<Self>, mut pacer: Pacer) {
        let mut newest = self.newest.subscribe();
        newest.mark_changed();
        loop {
            let is_changed = timeout(IDLE_TIMEOUT, newest.changed()).await.is_ok();
            let release = {
                let (mut deltas, now) = (self.deltas.lock(), Instant::now());
                let view = is_changed.then(|| newest.borrow_and_update().clone());
                let release = view.flatten().map(|ServedView { view, certificate }| {
                    deltas.add_step(view.get_height(), certificate.clone(), now.into_std());
                    Release {
                        released_at: now,
                        height: view.get_height(),
                        certificate,
                    }
                });
                let byte_count = deltas.evict_deltas(now.into_std());
                self.metrics.cached_delta_bytes.set(byte_count as i64);
                release
            };
            if release.is_some() {
                self.release.send_replace(release);
                self.pause_releases(&mut pacer, &mut newest).await;
            }
        }
    }

    /// Waits until `pacer` allows a release. A node verifies few certificates unless it is asked, so
    /// it is asked for every view, except those that a later one would replace within the pause.
    async fn pause_releases(
        &self,
        pacer: &mut Pacer,
        newest: &mut watch::Receiver<Option<ServedView>>,
    ) {
        let (subscriber_count, now) = (self.metrics.subscribers.get() as u32, Instant::now());
        let pause = pacer.record_release(
            subscriber_count,
            self.wake_delays.take_mean(),
            || self.threads.take_times(),
            now,
        );
        if pause.start > ADOPTION_DURATION {
            self.publisher.request_every_view(false);
            sleep_until(now + pause.start - ADOPTION_DURATION).await;
        }
        self.publisher.request_every_view(subscriber_count > 0);
        // Even an elapsed timer waits for the next millisecond.
        if !pause.start.is_zero() {
            wait_for_fresh_view(newest, now + pause.start..now + pause.end).await;
        }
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

    /// Returns an encoded delta from the table at `base` to a later one, or `None` if the changes
    /// since `base` are not retained.
    pub async fn get_delta(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        base: Height,
    ) -> Result<Option<Arc<SharedDelta>>, Status> {
        let next_delta = (self.deltas.lock()).select_delta(base, std::time::Instant::now());
        match next_delta {
            None => Ok(None),
            Some(NextDelta::Shared(delta)) if delta.is_encoded() => Ok(Some(delta)),
            Some(NextDelta::Shared(step)) => Box::pin(self.encode_step(step)).await.map(Some),
            // A task of its own ends the merge even if the subscriber leaves.
            Some(NextDelta::Merge(steps)) => {
                let merge = tokio::spawn(Arc::clone(self).merge_steps(Arc::clone(peer), steps));
                (merge.await.map(|merge| merge.map(Some)))
                    .map_err(|error| Status::internal(error.to_string()))?
            }
        }
    }

    async fn encode_step(&self, step: Arc<SharedDelta>) -> Result<Arc<SharedDelta>, Status> {
        let guard = step.encoding_lock.lock().await;
        if !step.is_encoded() {
            self.metrics.encoded_deltas.inc();
            if step.header.record_count <= MAX_INLINE_RECORD_COUNT {
                step.encode_changes();
            } else {
                let step = Arc::clone(&step);
                run_blocking(move || step.encode_changes()).await?;
            }
            self.deltas.lock().record_encoding(&step);
        }
        drop(guard);
        Ok(step)
    }

    async fn merge_steps(
        self: Arc<Self>,
        peer: Arc<Peer>,
        steps: Vec<Arc<SharedDelta>>,
    ) -> Result<Arc<SharedDelta>, Status> {
        self.metrics.encoded_deltas.inc();
        self.metrics.merged_deltas.inc();
        let start = std::time::Instant::now();
        let merge = move || Arc::new(SharedDelta::merge_deltas(&steps));
        let result = self.bulk_threads.run_work(&peer, merge).await;
        (self.deltas.lock()).finish_merge(result.clone().ok(), start, std::time::Instant::now());
        result
    }

    /// Returns the view from which a subscriber at `height` gets deltas during a transfer: that of a
    /// snapshot that others are reading, or else `release`.
    pub fn select_transfer_start(
        &self,
        height: Option<Height>,
        release: Release,
    ) -> (Height, Bytes) {
        let snapshot = self.snapshots.find_recent().filter(|snapshot| {
            let record_count = self.deltas.lock().count_records_since(snapshot.height);
            Some(snapshot.height) > height
                && snapshot.height.epoch == release.height.epoch
                && record_count.is_some_and(|count| count <= MAX_SNAPSHOT_LAG_RECORD_COUNT)
        });
        snapshot.map_or((release.height, release.certificate), |snapshot| {
            (snapshot.height, snapshot.certificate.clone())
        })
    }
}
