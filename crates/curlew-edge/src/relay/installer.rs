//! Stores each verified view, and only then serves it, so that a restart never serves an older one.
//! Relays below this one get the view at once.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::configuration_history::ConfigurationHistory;
use curlew_client::follower::{Follower, FollowerStatus};
use curlew_server::build_initial_adoption;
use curlew_storage::view_store::ViewStore;
use curlew_types::{Adoption, Height, SelectedTable, View};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::State;

/// Pause after a failed write. The retry of a view writes a whole snapshot.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A starting relay serves its stored view once its upstreams have sent no chunk for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// Limit on the whole wait, which a faulty upstream could otherwise extend.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(30);

/// The key of the view's files in [`State::storage_errors`].
const SUBJECT: &str = "the view";

/// Takes the follower's views while the installer waits for the disk, which then skips to the newest.
#[derive(Default)]
struct Inbox {
    adoption: watch::Sender<Option<Adoption>>,
    /// Notified when no upstream has a view.
    failure: Notify,
    /// Set once the relay serves a view.
    is_forwarding: AtomicBool,
}

impl Inbox {
    async fn receive_views(self: Arc<Self>, mut follower: Follower, state: Arc<State>) {
        loop {
            let Ok(adoption) = follower.receive_adoption().await else {
                self.failure.notify_one();
                // A follower whose task has stopped fails at once.
                tokio::task::yield_now().await;
                continue;
            };
            if state.kernel_mirror.get().is_some() {
                state.kernel_history.lock().push(&adoption);
            }
            self.adoption.send_modify(|newest| {
                if self.is_forwarding.load(Ordering::Relaxed) {
                    state.publisher.forward(adoption.clone());
                }
                *newest = Some(adoption);
            });
        }
    }

    /// Starts at the newest view. A gap after the stored one would end the transfers of the relays below.
    fn start_forwarding(&self, state: &State) {
        let newest = self.adoption.borrow();
        if !self.is_forwarding.swap(true, Ordering::Relaxed) {
            (newest.iter().cloned()).for_each(|adoption| state.publisher.forward(adoption));
        }
    }
}

pub(super) struct Installer {
    state: Arc<State>,
    inbox: Arc<Inbox>,
    history: ConfigurationHistory,
    store: ViewStore,
    /// A damaged store may also hold an outdated `served_height`.
    needs_new_view: bool,
    /// An upper bound of the heights that a damaged store has lost. `None` until a fresh read gives one.
    served_height: Option<Height>,
    /// Set while intact stored views are withheld, since the directory may be an old copy.
    /// Dropping it tells the receiver that the wait has ended.
    catch_up: Option<oneshot::Sender<()>>,
    /// The newest view whose write failed, and the time of the next attempt.
    unstored: Option<(Adoption, Instant)>,
}

impl Installer {
    /// Drops `catch_up` once it serves the view of `store` or a later one, or at once without such a view.
    pub fn new(
        state: Arc<State>,
        history: ConfigurationHistory,
        store: ViewStore,
        catch_up: oneshot::Sender<()>,
    ) -> Self {
        if let Some(damage) = store.get_damage() {
            let message =
                format!("the stored view is damaged: {damage}; waiting for a newly certified view");
            tracing::error!("{message}");
            state.storage_errors.lock().insert(SUBJECT, message);
        }
        let is_intact = store.get_view().is_some() && store.get_damage().is_none();
        Self {
            state,
            needs_new_view: store.get_damage().is_some(),
            served_height: store.get_served_height(),
            catch_up: is_intact.then_some(catch_up),
            inbox: Arc::default(),
            history,
            store,
            unstored: None,
        }
    }

    pub async fn install_views(
        mut self,
        follower: Follower,
        connector: Connector,
        shutdown: CancellationToken,
    ) -> io::Result<()> {
        let mut fresh_height = pin!(wait_for_fresh_height(connector, Arc::clone(&self.state)));
        let stall = wait_for_stall(follower.watch_status());
        let mut stall = pin!(timeout(MAX_CATCH_UP_DURATION, stall));
        let mut adoptions = self.inbox.adoption.subscribe();
        let inbox = Arc::clone(&self.inbox);
        let receiver = inbox.clone().receive_views(follower, self.state.clone());
        let _receiver = AbortOnDropHandle::new(tokio::spawn(receiver));
        loop {
            let retry_at = self.unstored.as_ref().map(|(_, retry_at)| *retry_at);
            let adoption = tokio::select! {
                biased;
                // Dropping the store waits for its snapshot thread.
                () = shutdown.cancelled() => return Ok(spawn_blocking(|| drop(self)).await?),
                () = sleep_until(retry_at.unwrap_or_else(Instant::now)), if retry_at.is_some() => {
                    self.unstored.take().map(|(adoption, _)| adoption)
                }
                height = &mut fresh_height, if self.served_height.is_none() => {
                    self.served_height = Some(height);
                    None
                }
                _ = &mut stall, if self.catch_up.is_some() => {
                    self = self.run_blocking(Self::end_catch_up).await?;
                    None
                }
                Ok(()) = adoptions.changed() => adoptions.borrow_and_update().clone(),
                () = inbox.failure.notified() => {
                    // The follower's status reports the error.
                    // With a kernel table, the search may have preceded the removal of a wrong route.
                    let has_kernel_table = self.state.kernel_status.lock().is_loading;
                    if self.catch_up.is_some() && !has_kernel_table {
                        self = self.run_blocking(Self::end_catch_up).await?;
                    }
                    None
                }
            };
            match (adoption, &mut self.unstored) {
                (Some(adoption), Some((unstored, _))) => *unstored = adoption,
                (Some(adoption), None) => {
                    self = self
                        .run_blocking(|installer| installer.install_view(adoption))
                        .await?
                }
                (None, _) => {}
            }
        }
    }

    async fn run_blocking(
        mut self,
        operation: impl FnOnce(&mut Self) + Send + 'static,
    ) -> io::Result<Self> {
        let task = spawn_blocking(|| {
            operation(&mut self);
            self
        });
        Ok(task.await?)
    }

    /// A slow clock makes an old view look new, but an upstream that is cut off sends no second view.
    fn is_new(&self, view: &View) -> bool {
        let initial_height = self.state.follower_status.borrow().initial_height;
        (self.served_height).is_some_and(|height| view.get_height() >= height)
            && view.get_height() > initial_height
            && self.state.freshness.is_after_start(view)
    }

    fn install_view(&mut self, adoption: Adoption) {
        if self.needs_new_view && !self.is_new(&adoption.view) {
            return;
        }
        self.needs_new_view = false;
        if !(self.state).record_write(SUBJECT, self.store.write_view(&adoption)) {
            self.unstored = Some((adoption, Instant::now() + RETRY_DELAY));
            return;
        }
        let view = adoption.view.clone();
        if self.catch_up.is_none() {
            self.serve_view(adoption, true);
        } else {
            self.state.freshness.record_view(&view);
            if self.state.freshness.is_after_start(&view) {
                self.end_catch_up();
            }
        }
        let age = self.state.freshness.get_age(&view);
        self.state.metrics.install_age.observe(age.as_secs_f64());
    }

    fn end_catch_up(&mut self) {
        if let Some(view) = self.store.get_view() {
            self.serve_view(build_initial_adoption(view.clone()), false);
        }
        self.catch_up = None;
    }

    fn serve_view(&self, adoption: Adoption, is_from_upstream: bool) {
        let view = adoption.view.clone();
        if adoption.base == view.get_height() {
            let (route_count, age_ms) = (
                view.get_table().get_route_count(),
                self.state.freshness.get_age(&view).as_millis(),
            );
            tracing::info!(height = %view.get_height(), route_count, age_ms, "table loaded");
        }
        self.inbox.start_forwarding(&self.state);
        let cluster = self.history.get_newest();
        let table = SelectedTable::from_view(&view, &cluster, &self.state.reader);
        self.state
            .selection
            .send_replace(Some((view.clone(), table)));
        self.state.publisher.set_cluster(cluster);
        self.state.publisher.publish(adoption);
        if is_from_upstream {
            self.state.freshness.record_view(&view);
        }
        self.state.views.send_replace(Some(view));
    }
}

/// Returns after `CATCH_UP_TIMEOUT` without a chunk.
async fn wait_for_stall(status: watch::Receiver<FollowerStatus>) {
    let mut chunk_bytes = 0;
    loop {
        sleep(CATCH_UP_TIMEOUT).await;
        let previous_bytes = std::mem::replace(&mut chunk_bytes, status.borrow().chunk_bytes);
        if chunk_bytes == previous_bytes {
            return;
        }
    }
}

/// Returns a height at or above every view that an earlier run can have served.
async fn wait_for_fresh_height(connector: Connector, state: Arc<State>) -> Height {
    loop {
        let error = match connector.read_fresh_height().await {
            Ok(height) => return height,
            Err(error) => error,
        };
        let message = format!(
            "data_directory is damaged, and only a quorum can bound the served height: {error}; \
             to accept an older view instead, stop the relay and delete the file served-height, \
             or all of data_directory if the view is damaged too"
        );
        tracing::warn!("{message}");
        state.storage_errors.lock().insert(SUBJECT, message);
        sleep(RETRY_DELAY).await;
    }
}
