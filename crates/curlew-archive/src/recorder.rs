//! Follows a cluster, and passes its views to an [`ArchiveWriter`].

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use curlew_client::Connector;
use curlew_client::configuration_history::save_files;
use curlew_client::follower::{Follower, FollowerConfig};
use curlew_types::View;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::monitor::Monitor;
use crate::{ArchiveWriter, Error, ReceivedView, Result};

/// About 10 s of views, so that the follower merges none while the disk stores a whole table.
const MAX_QUEUED_VIEW_COUNT: usize = 1024;

/// Like [`ArchiveWriter::open`], but first fetches any cluster file that the archive needs.
pub async fn open_writer(
    connector: &Connector,
    directory: &Path,
    retention: Duration,
) -> Result<ArchiveWriter> {
    let open = || ArchiveWriter::open(directory, &connector.get_history().get_newest(), retention);
    connector.complete_history().await;
    let writer = match open() {
        Err(Error::InvalidCertificate { .. }) => {
            connector.fetch_files_until(|| false).await;
            open()
        }
        result => result,
    }?;
    // A full disk must not stop the archiver here, since it frees space as it runs.
    if let Err(error) = save_files(
        &connector.get_history().get_newest(),
        &*curlew_storage::FileDisk::share(directory),
    ) {
        tracing::warn!(%error, "cannot repair the archive's cluster files before the next segment");
    }
    Ok(writer)
}

/// Archives each view until `shutdown` completes, a write fails or the credential is refused.
/// `report_ready` is called once, when the first received view is durable.
/// `http_listener` serves `/metrics` and `/ready`.
pub async fn record_views(
    connector: Connector,
    mut writer: ArchiveWriter,
    http_listener: Option<TcpListener>,
    report_ready: impl FnOnce(&View) + Send + 'static,
    shutdown: impl Future<Output = ()>,
) -> Result<()> {
    let history = connector.get_history().clone();
    // The archive stores its own cluster files, and must follow the cluster to free a full disk.
    history.use_directory_as_cache();
    let monitor = Arc::new(Monitor::default());
    let writer_monitor = Arc::clone(&monitor);
    let follower = Follower::start(FollowerConfig::new(connector), writer.get_view().cloned());
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_VIEW_COUNT);
    let writer_task = tokio::task::spawn_blocking(move || {
        let (mut views, mut report_ready) = (Vec::new(), Some(report_ready));
        while receiver.blocking_recv_many(&mut views, MAX_QUEUED_VIEW_COUNT) > 0 {
            writer = writer.write_views(views.drain(..), &history.get_newest())?;
            writer_monitor.record_progress(&writer);
            if let Some((report_ready, view)) = report_ready.take().zip(writer.get_view()) {
                report_ready(view);
            }
        }
        Ok::<_, Error>(())
    });
    let serve_http = async {
        let router = Arc::clone(&monitor).build_router();
        Some(curlew_server::serve_http(http_listener?, router).await)
    };
    let result = tokio::select! {
        Some(result) = serve_http => result.map_err(Error::from),
        never = monitor.warn_while_not_ready() => match never {},
        result = forward_views(follower, &sender) => result,
        () = sender.closed() => Ok(()),
        () = shutdown => Ok(()),
    };
    drop(sender);
    writer_task.await.map_err(std::io::Error::from)?.and(result)
}

async fn forward_views(mut follower: Follower, sender: &mpsc::Sender<ReceivedView>) -> Result<()> {
    let (status, mut subscription_count) = (follower.watch_status(), 0);
    while let Ok(permit) = sender.reserve().await {
        match follower.receive_adoption().await {
            Ok(adoption) => permit.send(ReceivedView {
                is_transfer: adoption.base == adoption.view.get_height(),
                is_first_of_subscription: {
                    let count = status.borrow().subscription_count;
                    std::mem::replace(&mut subscription_count, count) != count
                },
                view: adoption.view,
                received_at: Instant::now(),
            }),
            Err(error @ curlew_client::Error::Unauthorized(_)) => return Err(error.into()),
            Err(error) => tracing::warn!(%error, "no view received; still trying"),
        }
    }
    Ok(())
}
