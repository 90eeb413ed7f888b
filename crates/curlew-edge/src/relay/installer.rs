//! Stores each verified view, and only then serves it, so that a restart never serves an older one.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::Connector;
use curlew_client::follower::Follower;
use curlew_server::build_initial_adoption;
use curlew_storage::view_store::ViewStore;
use curlew_types::{Adoption, Height, View};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::State;

/// Pause after a failed write. The retry of a view writes a whole snapshot.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The key of the view's files in [`State::storage_errors`].
const SUBJECT: &str = "the view";

pub(super) struct Installer {
    state: Arc<State>,
    store: ViewStore,
    /// A damaged store may also hold an outdated `served_height`.
    needs_new_view: bool,
    /// An upper bound of the heights that a damaged store has lost. `None` until a fresh read gives one.
    served_height: Option<Height>,
    /// The newest view whose write failed, and the time of the next attempt.
    unstored: Option<(Adoption, Instant)>,
}

impl Installer {
    /// Serves the view of `store`.
    pub async fn new(state: Arc<State>, store: ViewStore) -> io::Result<Self> {
        if let Some(damage) = store.get_damage() {
            let message =
                format!("the stored view is damaged: {damage}; waiting for a newly certified view");
            tracing::error!("{message}");
            state.storage_errors.lock().insert(SUBJECT, message);
        }
        let installer = Self {
            state,
            needs_new_view: store.get_damage().is_some(),
            served_height: store.get_served_height(),
            store,
            unstored: None,
        };
        installer
            .run_blocking(|installer| {
                if let Some(view) = installer.store.get_view()
                    && !installer.needs_new_view
                {
                    installer.serve_view(build_initial_adoption(view.clone()), false);
                }
            })
            .await
    }

    pub async fn install_views(
        mut self,
        mut follower: Follower,
        connector: Connector,
        shutdown: CancellationToken,
    ) -> io::Result<()> {
        let mut fresh_height = pin!(wait_for_fresh_height(connector, Arc::clone(&self.state)));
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
                // The follower's status reports its errors.
                result = follower.receive_adoption() => result.ok(),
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

    /// A slow clock makes an old view look new, but a source that is cut off sends no second view.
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
        self.serve_view(adoption, true);
        let age = self.state.freshness.get_age(&view);
        self.state.metrics.install_age.observe(age.as_secs_f64());
    }

    fn serve_view(&self, adoption: Adoption, is_from_source: bool) {
        let view = adoption.view.clone();
        if adoption.base == view.get_height() {
            let (route_count, age_ms) = (
                view.get_table().get_route_count(),
                self.state.freshness.get_age(&view).as_millis(),
            );
            tracing::info!(height = %view.get_height(), route_count, age_ms, "table loaded");
        }
        self.state.publisher.publish(adoption);
        if is_from_source {
            self.state.freshness.record_view(&view);
        }
        self.state.views.send_replace(Some(view));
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
