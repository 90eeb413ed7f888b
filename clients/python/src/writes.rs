//! The writes of a session, and the Python objects of their results.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use curlew_client::{BatchCommit, BatchWriter, Client, Error, RouteChange, WriteCommit, Writer};
use curlew_types::{Height, OperatorKey, encode_borsh};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::runtime::Handle;

use crate::calls::{Call, CallQueue};
use crate::errors::{build_value_error, convert_client_error};
use crate::lock;
use crate::receipts::{build_outcomes, encode_receipt};
use crate::runtime::select_worker;

pub struct Writes {
    writer: BatchWriter,
    /// One worker runs the writer and its calls, so that they need not wake each other's threads.
    worker: Handle,
    /// The `curlew.Commit` of each request whose callers have not all taken their results.
    commits: Mutex<Vec<(Weak<WriteCommit>, Py<PyAny>)>>,
    receipt_height: Mutex<Height>,
}

impl Writes {
    pub fn open(client: Client, key: OperatorKey, timeout: Duration) -> PyResult<Self> {
        let worker = select_worker()?;
        let _context = worker.enter();
        let writer = Writer::open(client, key).map_err(|error| convert_client_error(&error))?;
        Ok(Self {
            writer: BatchWriter::start(writer, timeout),
            worker: worker.clone(),
            commits: Mutex::default(),
            receipt_height: Mutex::default(),
        })
    }

    /// The highest height of a result that Python has received.
    pub fn get_receipt_height(&self) -> Height {
        *lock(&self.receipt_height)
    }

    pub fn close(&self) -> impl Future<Output = ()> + use<> {
        self.writer.close()
    }

    /// The result is a `curlew.Commit`.
    pub fn submit_changes(self: Arc<Self>, queue: &CallQueue, changes: Vec<RouteChange>) -> Call {
        let (submission, worker) = (
            self.writer.submit_changes_alone(changes),
            self.worker.clone(),
        );
        queue.start_call(&worker, submission, move |py, result| {
            let part = result.map_err(|error| convert_client_error(&error))?;
            self.build_commit(py, &part.commit)
        })
    }

    /// The result is a `curlew.Commit`, and the index of the change in it.
    pub fn submit_change(self: Arc<Self>, queue: &CallQueue, change: RouteChange) -> Call {
        let submission = self.writer.submit_changes(vec![change.clone()]);
        queue.start_call(&self.worker.clone(), submission, move |py, result| {
            let part = result.map_err(|error| self.convert_change_error(&change, &error))?;
            let index = part.update_range.start;
            Ok((self.share_commit(py, part)?, index))
        })
    }

    /// A change that the operator's policy forbids raises `ValueError`.
    fn convert_change_error(&self, change: &RouteChange, error: &Error) -> PyErr {
        match (error, self.writer.check_change(change)) {
            (Error::Unauthorized(_), Err(violation)) => build_value_error(violation),
            _ => convert_client_error(error),
        }
    }

    /// Python code runs without the mutex, since it may yield to another thread that needs it.
    fn share_commit(&self, py: Python<'_>, part: BatchCommit) -> PyResult<Py<PyAny>> {
        let key = Arc::downgrade(&part.commit);
        let cached = (lock(&self.commits).iter().rev())
            .find_map(|(other, object)| other.ptr_eq(&key).then(|| object.clone_ref(py)));
        if let Some(object) = cached {
            return Ok(object);
        }
        let object = self.build_commit(py, &part.commit)?;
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
