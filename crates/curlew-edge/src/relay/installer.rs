//! Stores each verified view, and only then serves it, so that a restart never serves an older one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::follower::Follower;
use curlew_client::get_unix_time_us;
use curlew_types::Adoption;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::store::Store;
use super::{State, get_view_age};
use crate::publisher::build_initial_adoption;

/// Pause after a failed write. The retry of a view writes a whole snapshot.
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Installer {
    state: Arc<State>,
    store: Store,
    /// With a damaged store, the last served height is unknown. A view proposed after this process
    /// started is above it.
    minimum_timestamp_us: u64,
    /// The newest view whose write failed, and the time of the next attempt.
    unstored: Option<(Adoption, Instant)>,
}

impl Installer {
    /// Serves the view of `store`.
    pub async fn new(state: Arc<State>, store: Store) -> io::Result<Self> {
        let minimum_timestamp_us = if store.is_damaged() {
            get_unix_time_us()
        } else {
            0
        };
        let installer = Self {
            state,
            store,
            minimum_timestamp_us,
            unstored: None,
        };
        installer
            .run_blocking(|installer| {
                if let Some(view) = installer.store.get_view() {
                    installer.serve_view(build_initial_adoption(view.clone()));
                }
            })
            .await
    }

    pub async fn install_views(
        mut self,
        mut follower: Follower,
        shutdown: CancellationToken,
    ) -> io::Result<()> {
        loop {
            let retry_at = self.unstored.as_ref().map(|(_, retry_at)| *retry_at);
            let adoption = tokio::select! {
                biased;
                // Dropping the store waits for its snapshot thread.
                () = shutdown.cancelled() => return Ok(spawn_blocking(|| drop(self)).await?),
                () = sleep_until(retry_at.unwrap_or_else(Instant::now)), if retry_at.is_some() => {
                    self.unstored.take().map(|(adoption, _)| adoption)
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

    fn install_view(&mut self, adoption: Adoption) {
        if adoption.view.get_certificate().get_header().timestamp_us < self.minimum_timestamp_us {
            return;
        }
        self.minimum_timestamp_us = 0;
        if let Err(error) = self.store.write_view(&adoption) {
            tracing::error!(%error, height = %adoption.view.get_height(), "cannot store the view; serving the previous one");
            self.state.metrics.storage_errors.inc();
            self.unstored = Some((adoption, Instant::now() + RETRY_DELAY));
            return;
        }
        let view = adoption.view.clone();
        self.serve_view(adoption);
        self.state
            .metrics
            .install_age
            .observe(get_view_age(&view).as_secs_f64());
    }

    fn serve_view(&self, adoption: Adoption) {
        let view = adoption.view.clone();
        if adoption.base == view.get_height() {
            let (route_count, age_ms) = (
                view.get_table().get_route_count(),
                get_view_age(&view).as_millis(),
            );
            tracing::info!(height = %view.get_height(), route_count, age_ms, "table loaded");
        }
        self.state.publisher.publish(adoption);
        self.state.views.send_replace(Some(view));
    }
}
