//! Follows the table on a worker, however slowly Python takes its views.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::follower::FollowerStatus;
use curlew_client::{Client, Error, ViewWatch};
use curlew_types::{Certificate, Labels, encode_borsh};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio_util::sync::CancellationToken;

use crate::calls::{Call, CallQueue};
use crate::errors::{build_closed_error, convert_client_error};
use crate::runtime::Owner;
use crate::table::Table;

/// The last view is repeated after this long without a new one.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The newest view, or the error that has ended the task.
type ViewResult = Result<(Table, Certificate), Arc<Error>>;

#[pyclass(frozen, module = "curlew._native")]
pub struct Watch {
    views: Arc<tokio::sync::Mutex<watch::Receiver<ViewResult>>>,
    status: watch::Receiver<FollowerStatus>,
    task: AbortHandle,
    worker: Handle,
    owner: Owner,
}

impl Watch {
    /// Follows `upstream` on the current worker until `closing` is cancelled.
    pub fn start(
        client: Client,
        mut upstream: ViewWatch,
        labels: Arc<Labels>,
        closing: CancellationToken,
    ) -> Self {
        let select_view = move |upstream: &ViewWatch| {
            let view = upstream.get_view();
            Ok((
                Table::new(&client, view, &labels),
                view.get_certificate().clone(),
            ))
        };
        let (sender, mut views) = watch::channel(select_view(&upstream));
        views.mark_changed();
        let status = upstream.watch_status();
        let task = tokio::spawn(closing.run_until_cancelled_owned(async move {
            loop {
                match upstream.wait_for_view().await {
                    Ok(()) => drop(sender.send_replace(select_view(&upstream))),
                    Err(error @ Error::Io(_)) => break drop(sender.send(Err(Arc::new(error)))),
                    // The follower keeps trying, and its status has the cause.
                    Err(_) => {}
                }
            }
        }));
        Self {
            views: Arc::new(views.into()),
            status,
            task: task.abort_handle(),
            worker: Handle::current(),
            owner: Owner::get_current(),
        }
    }
}

#[pymethods]
impl Watch {
    /// The result is the newest view's table, its changes since `previous`, and its certificate.
    /// It is `None` after a second without a new view.
    fn receive_view(&self, queue: &CallQueue, previous: Option<&Table>) -> PyResult<Call> {
        if !self.owner.is_current() {
            let message = "this watch belongs to the parent process, so call watch_table again";
            return Err(PyRuntimeError::new_err(message));
        }
        let (views, previous) = (Arc::clone(&self.views), previous.cloned());
        let receive = async move {
            let mut views = views.lock().await;
            match tokio::time::timeout(REPEAT_INTERVAL, views.changed()).await {
                Ok(result) => result.map_err(|_| build_closed_error())?,
                Err(_) => return Ok(None),
            }
            let view = views.borrow_and_update().clone();
            let (table, certificate) = view.map_err(|error| convert_client_error(&error))?;
            let task = tokio::task::spawn_blocking(move || {
                let changes = previous.map(|previous| table.find_changes(&previous));
                (
                    table,
                    changes.unwrap_or_default(),
                    encode_borsh(&certificate),
                )
            });
            Ok(Some(task.await.map_err(std::io::Error::from)?))
        };
        Ok(queue.start_call(&self.worker, receive, |_, result| result))
    }

    /// Says why no view arrives.
    fn describe_stall(&self) -> String {
        let status = self.status.borrow();
        match (&status.upstream, &status.last_error) {
            (Some(upstream), _) => format!("no new view from {upstream}"),
            (None, Some(error)) => format!("no node serves views: {error}"),
            (None, None) => "no node serves views".into(),
        }
    }

    fn close(&self) {
        self.task.abort();
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.close();
    }
}
