//! The writes of a session, and the Python objects of their results.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use curlew_client::{
    BatchCommit, BatchResult, BatchWriter, Client, Error, Result, RouteChange, WriteCommit, Writer,
};
use curlew_table::{DrainState, DrainTarget, OriginId};
use curlew_types::{
    ControlUpdate, DEFAULT_ORIGIN_NAME, Height, OperatorKey, Outcome, encode_borsh,
};
use futures::FutureExt;
use futures::future::{Either, join_all};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::calls::{Call, CallQueue};
use crate::errors::{build_closed_error, build_value_error, convert_client_error};
use crate::lock;
use crate::origins::{find_origin_id, get_origin_id};
use crate::receipts::{build_outcomes, encode_receipt};
use crate::runtime::select_worker;

/// Python restarts the renewals after this many results, so a lease ends if its event loop hangs.
const RENEWALS_PER_CALL: usize = 3;

pub struct Writes {
    client: Client,
    key: OperatorKey,
    timeout: Duration,
    writers: Mutex<HashMap<OriginId, BatchWriter>>,
    /// One worker runs all writers.
    worker: Handle,
    /// The calls that no writer tracks.
    other_calls: TaskTracker,
    /// Both `curlew.ChangeResult` values of each request whose callers have not all taken theirs.
    commits: Mutex<Vec<(Weak<WriteCommit>, Py<PyAny>)>>,
    receipt_height: Mutex<Height>,
}

/// A request without route changes.
pub enum Control {
    Renewal,
    OriginDrain(DrainState),
    NextHopDrain(DrainTarget, DrainState),
}

impl Writes {
    pub fn new(client: Client, key: OperatorKey, timeout: Duration) -> PyResult<Self> {
        Ok(Self {
            client,
            key,
            timeout,
            writers: Mutex::default(),
            worker: select_worker()?,
            other_calls: TaskTracker::new(),
            commits: Mutex::default(),
            receipt_height: Mutex::default(),
        })
    }

    /// The highest height of a result that Python has received.
    pub fn get_receipt_height(&self) -> Height {
        *lock(&self.receipt_height)
    }

    /// Waits until each call has its result.
    pub async fn close(&self) {
        self.other_calls.close();
        self.other_calls.wait().await;
        let closings = Vec::from_iter(lock(&self.writers).values().map(BatchWriter::close));
        join_all(closings).await;
    }

    /// The result is a `curlew.Commit`.
    pub fn submit_changes(
        self: Arc<Self>,
        queue: &CallQueue,
        origin: &str,
        changes: Vec<RouteChange>,
    ) -> Call {
        let submission = self.submit_call(origin, changes, false);
        queue.start_local_call(submission, move |py, result| {
            let part = result.map_err(|error| convert_client_error(&error))?;
            self.build_commit(py, &part.commit)
        })
    }

    /// The result is a `curlew.ChangeResult`.
    pub fn submit_change(
        self: Arc<Self>,
        queue: &CallQueue,
        origin: &str,
        change: RouteChange,
    ) -> Call {
        let submission = self.submit_call(origin, vec![change.clone()], true);
        queue.start_local_call(submission, move |py, result| {
            let part = result.map_err(|error| self.convert_change_error(&change, &error))?;
            let index = usize::from(part.get_outcomes()[0] == Outcome::Superseded);
            Ok(self
                .share_results(py, part)?
                .bind(py)
                .get_item(index)?
                .unbind())
        })
    }

    /// The result is a `curlew.Commit`.
    pub fn submit_control(
        self: Arc<Self>,
        queue: &CallQueue,
        origin: Option<String>,
        control: Control,
    ) -> Call {
        let writes = Arc::clone(&self);
        let submission = self.other_calls.track_future(async move {
            let origin = origin.as_deref().unwrap_or(DEFAULT_ORIGIN_NAME);
            let writer = writes.find_writer(origin).await?;
            let writer = writer.get_writer()?;
            let commit = match control {
                Control::Renewal => writer.renew_lease().await,
                Control::OriginDrain(state) => {
                    (writer.set_drain(DrainTarget::Origin(writer.get_origin_id()), state)).await
                }
                Control::NextHopDrain(target, state) => writer.set_drain(target, state).await,
            }?;
            Ok::<_, Arc<Error>>(WriteCommit {
                outcomes: commit.outcomes,
                receipts: vec![commit.receipt],
                certificate: commit.certificate,
                node: commit.node,
            })
        });
        queue.start_call(&self.worker.clone(), submission, move |py, result| {
            self.build_commit(py, &result.map_err(|error| convert_client_error(&error))?)
        })
    }

    /// Renews the lease of `origin` for `RENEWALS_PER_CALL` results, and logs transient failures.
    pub fn keep_lease(
        self: Arc<Self>,
        queue: &CallQueue,
        origin: String,
        closing: CancellationToken,
    ) -> Call {
        let worker = self.worker.clone();
        let renewals = closing.run_until_cancelled_owned(async move {
            let (writer, mut result_count) = (self.find_writer(&origin).await?, 0);
            let handle_result = |result: Result<_>| {
                match result {
                    Err(error @ (Error::Unavailable(_) | Error::Overloaded(_))) => {
                        tracing::warn!("a renewal of the lease of origin {origin} failed: {error}");
                    }
                    Err(error) => return Err(Err(Arc::new(error))),
                    Ok(_) => {}
                }
                result_count += 1;
                (result_count < RENEWALS_PER_CALL)
                    .then_some(())
                    .ok_or(Ok(()))
            };
            let writer = writer.get_writer()?;
            writer.check_control(ControlUpdate::Renewal {
                origin_id: writer.get_origin_id(),
                clock_ms: 0,
            })?;
            let Err(result) = writer.keep_lease(handle_result).await;
            result
        });
        queue.start_call(&worker, renewals, |_, result| {
            (result.ok_or_else(build_closed_error)?).map_err(|error| convert_client_error(&error))
        })
    }

    /// Issues `changes` now, also if only a later epoch than the known one has `origin`.
    fn submit_call(
        self: &Arc<Self>,
        origin: &str,
        changes: Vec<RouteChange>,
        is_shareable: bool,
    ) -> impl Future<Output = BatchResult> + use<> {
        let issued_at = Instant::now();
        let submit =
            move |writer: BatchWriter| writer.submit_call(changes, issued_at, is_shareable);
        if let Ok(writer) = get_origin_id(&self.client, origin).and_then(|id| self.get_writer(id)) {
            return Either::Left(submit(writer));
        }
        let (writes, origin) = (Arc::clone(self), origin.to_owned());
        let submission = async move { submit(writes.find_writer(&origin).await?).await };
        let task = self.other_calls.spawn_on(submission, &self.worker);
        Either::Right(
            AbortOnDropHandle::new(task)
                .map(|result| result.unwrap_or_else(|error| Err(Error::Io(error.into()).into()))),
        )
    }

    async fn find_writer(&self, origin: &str) -> Result<BatchWriter> {
        self.get_writer(find_origin_id(&self.client, origin).await?)
    }

    /// Opens the writer at its first use.
    fn get_writer(&self, origin_id: OriginId) -> Result<BatchWriter> {
        let mut writers = lock(&self.writers);
        if let Some(writer) = writers.get(&origin_id) {
            return Ok(writer.clone());
        }
        let _context = self.worker.enter();
        let writer = Writer::open_for_origin(self.client.clone(), self.key.clone(), origin_id)?;
        let writer = BatchWriter::start(writer, self.timeout);
        writers.insert(origin_id, writer.clone());
        Ok(writer)
    }

    /// A change that the operator's scopes or limits forbid raises `ValueError`.
    fn convert_change_error(&self, (prefix, route): &RouteChange, error: &Error) -> PyErr {
        let policy = (self.client.get_cluster()).get_policy(self.key.get_operator_id());
        let check = policy.map(|policy| policy.check_change(*prefix, route.as_ref()));
        match (error, check) {
            (Error::Unauthorized(_), Ok(Err(violation))) => build_value_error(violation),
            _ => convert_client_error(error),
        }
    }

    /// Python code runs without the mutex, since it may yield to another thread that needs it.
    fn share_results(&self, py: Python<'_>, part: BatchCommit) -> PyResult<Py<PyAny>> {
        static BUILD_RESULTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let key = Arc::downgrade(&part.commit);
        let cached = (lock(&self.commits).iter().rev())
            .find_map(|(other, object)| other.ptr_eq(&key).then(|| object.clone_ref(py)));
        if let Some(object) = cached {
            return Ok(object);
        }
        let build_results = BUILD_RESULTS.import(py, "curlew.receipt", "build_change_results")?;
        let object = build_results
            .call1((self.build_commit(py, &part.commit)?,))?
            .unbind();
        let mut commits = lock(&self.commits);
        let unused = Vec::from_iter(commits.extract_if(.., |(key, _)| key.strong_count() == 0));
        commits.push((key, object.clone_ref(py)));
        drop((commits, unused));
        Ok(object)
    }

    fn build_commit(&self, py: Python<'_>, commit: &WriteCommit) -> PyResult<Py<PyAny>> {
        static BUILD_COMMIT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        {
            let mut height = lock(&self.receipt_height);
            *height = commit.certificate.get_height().max(*height);
        }
        let arguments = (
            Vec::from_iter(commit.receipts.iter().map(encode_receipt)),
            build_outcomes(py, &commit.outcomes),
            encode_borsh(&commit.certificate),
        );
        let build_commit = BUILD_COMMIT.import(py, "curlew.receipt", "build_commit")?;
        Ok(build_commit.call1(arguments)?.unbind())
    }
}
