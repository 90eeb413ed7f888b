//! Follows the certified views. An exporting gateway records each one before it announces it, so
//! that it can restart without any node, and never announces an older table than before.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use curlew_client::follower::FollowerStatus;
use curlew_client::{Client, ViewWatch};
use curlew_server::build_initial_adoption;
use curlew_storage::view_store::ViewStore;
use curlew_types::{Adoption, Height, View};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use crate::monitor::{MAX_VIEW_AGE, Monitor};
use crate::retry::{RETRY_INTERVAL, STORE_RETRY_INTERVAL, is_permanent, retry_read};

/// Lower bound of the time for which a starting gateway tries to update its stored view.
const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ViewFollower {
    view_watch: ViewWatch,
    store: Option<ViewStore>,
    next_write_at: Instant,
    monitor: Arc<Monitor>,
}

impl ViewFollower {
    /// Returns once there is a view to announce: that of a reachable node, or else the stored one.
    /// With a stored view, half of `grace_period` remains for the session.
    pub async fn start(
        client: &Client,
        store: Option<ViewStore>,
        monitor: Arc<Monitor>,
        grace_period: Duration,
    ) -> Result<Self> {
        let damage = store.as_ref().and_then(ViewStore::get_damage);
        let stored_view = store.as_ref().and_then(ViewStore::get_view);
        let view_watch = if let (Some(view), None) = (stored_view, damage) {
            let mut view_watch = client.resume_views(view.clone());
            let limit = MIN_CATCH_UP_TIMEOUT.max(grace_period / 2);
            match timeout(limit, catch_up_with_node(client, &mut view_watch)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) if is_permanent(&error) => return Err(error.into()),
                _ => tracing::warn!("no node has delivered its view; announcing the stored view"),
            }
            view_watch
        } else {
            if let Some(damage) = damage {
                tracing::error!(damage, "the stored view is unusable; waiting for a node");
            }
            // The client's height file may lack the heights that could not be written to it.
            let minimum_height = match store.as_ref().map(ViewStore::get_served_height) {
                None => Height::default(),
                Some(Some(height)) => height,
                Some(None) => retry_read(|| client.get_connector().read_fresh_height()).await?,
            };
            let mut view_watch = retry_read(|| client.watch_views()).await?;
            while view_watch.get_view().get_height() < minimum_height {
                match view_watch.wait_for_view().await {
                    Err(error) if is_permanent(&error) => return Err(error.into()),
                    Err(error) => tracing::warn!(%error, "waiting for the cluster"),
                    Ok(()) => {}
                }
            }
            view_watch
        };
        monitor.freshness.set_follower(view_watch.watch_status());
        let mut follower = Self {
            view_watch,
            store,
            next_write_at: Instant::now(),
            monitor,
        };
        let adoption = build_initial_adoption(follower.get_view().clone());
        while !follower.record_view(&adoption) {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(follower)
    }

    pub fn get_view(&self) -> &View {
        self.view_watch.get_view()
    }

    pub fn watch_status(&self) -> watch::Receiver<FollowerStatus> {
        self.view_watch.watch_status()
    }

    pub async fn follow_views(mut self, sender: watch::Sender<View>) -> Result<Infallible> {
        loop {
            let height = self.get_view().get_height();
            let warn_periodically = async {
                loop {
                    sleep(2 * MAX_VIEW_AGE).await;
                    tracing::warn!(%height, "the view is stale: the reachable nodes may be cut off from the quorum");
                }
            };
            let result = tokio::select! {
                result = self.view_watch.receive_adoption() => result,
                result = warn_periodically => result,
            };
            match result {
                Ok(adoption) if self.record_view(&adoption) => {
                    self.monitor.freshness.record_view(&adoption.view);
                    sender.send_replace(adoption.view);
                }
                Ok(_) => {}
                Err(error) if is_permanent(&error) => return Err(error.into()),
                Err(error) => tracing::warn!(%error, %height, "cannot follow the table"),
            }
        }
    }

    /// Returns whether the view may be announced. On a full disk its height suffices, or a mark that
    /// it is unknown. Either keeps a restarted gateway from announcing the older stored view.
    fn record_view(&mut self, adoption: &Adoption) -> bool {
        let height = adoption.view.get_height();
        if let Some(store) = &mut self.store {
            let is_stored =
                |store: &ViewStore| store.get_view().map(View::get_height) >= Some(height);
            if !is_stored(store)
                && Instant::now() >= self.next_write_at
                && let Err(error) = block_in_place(|| store.write_view(adoption))
            {
                tracing::error!(%error, "cannot store the view");
                self.monitor.metrics.storage_errors.inc();
                self.next_write_at = Instant::now() + STORE_RETRY_INTERVAL;
            }
            if !is_stored(store)
                && store.write_served_height(height).is_err()
                && store.invalidate_served_height().is_err()
            {
                return false;
            }
        }
        *self.monitor.view.lock() = Some(adoption.view.clone());
        true
    }
}

async fn catch_up_with_node(
    client: &Client,
    view_watch: &mut ViewWatch,
) -> curlew_client::Result<()> {
    let height = client.read_certificate().await?.certificate.get_height();
    while view_watch.get_view().get_height() < height {
        view_watch.wait_for_view().await?;
    }
    Ok(())
}
