//! Runs a future on a worker, and wakes the event loop that waits for it through a socket.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use pyo3::{IntoPyObjectExt, intern};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::lock;

/// Builds a call's result or exception, with the interpreter lock.
type ResultBuilder = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// The finished calls of one event loop.
#[pyclass(frozen, module = "curlew._native")]
pub struct CallQueue {
    finished: Arc<FinishedCalls>,
    call_count: AtomicU64,
}

/// `reader` holds one byte exactly while `ids` is not empty.
struct FinishedCalls {
    ids: Mutex<VecDeque<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl FinishedCalls {
    fn push_id(&self, id: u64) {
        let mut ids = lock(&self.ids);
        if ids.is_empty() {
            (&self.writer).write_all(&[0]).ok();
        }
        ids.push_back(id);
    }

    fn pop_id(&self) -> Option<u64> {
        let mut ids = lock(&self.ids);
        if ids.len() == 1 {
            (&self.reader).read_exact(&mut [0]).ok();
        }
        ids.pop_front()
    }
}

/// Reports a call as finished when its task ends in any way, also by a panic.
struct Notifier {
    finished: Arc<FinishedCalls>,
    id: u64,
}

impl Drop for Notifier {
    fn drop(&mut self) {
        self.finished.push_id(self.id);
    }
}

#[pymethods]
impl CallQueue {
    #[new]
    fn new() -> io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        Ok(Self {
            finished: Arc::new(FinishedCalls {
                ids: Mutex::default(),
                reader,
                writer,
            }),
            call_count: AtomicU64::new(0),
        })
    }

    /// The descriptor that is readable while a finished call has not been reported.
    fn fileno(&self) -> RawFd {
        self.finished.reader.as_raw_fd()
    }

    /// Completes the future of each finished call. After an exception, such as `KeyboardInterrupt`,
    /// the descriptor stays readable for the remaining ones.
    fn wake_futures(&self, futures_by_id: &Bound<'_, PyDict>) -> PyResult<()> {
        let (py, finished_count) = (futures_by_id.py(), lock(&self.finished.ids).len());
        for id in (0..finished_count).map_while(|_| self.finished.pop_id()) {
            if let Some(future) = futures_by_id.get_item(id)?
                && !future.call_method0(intern!(py, "done"))?.is_truthy()?
            {
                future.call_method1(intern!(py, "set_result"), (py.None(),))?;
            }
        }
        Ok(())
    }
}

impl CallQueue {
    /// Runs `future` on `worker`. `build_result` converts its output on the event loop's thread.
    pub fn start_call<T: Send + 'static, R: for<'py> IntoPyObject<'py>>(
        &self,
        worker: &Handle,
        future: impl Future<Output = T> + Send + 'static,
        build_result: impl FnOnce(Python<'_>, T) -> PyResult<R> + Send + 'static,
    ) -> Call {
        let id = self.call_count.fetch_add(1, Ordering::Relaxed);
        let (finished, (sender, receiver)) = (Arc::clone(&self.finished), oneshot::channel());
        let task = worker.spawn(async move {
            let _notifier = Notifier { finished, id };
            let output = future.await;
            let builder: ResultBuilder = Box::new(|py| build_result(py, output)?.into_py_any(py));
            sender.send(builder).ok();
        });
        Call {
            id,
            running: Mutex::new(Some((receiver, AbortOnDropHandle::new(task)))),
        }
    }
}

/// A running operation. Dropping it cancels its future.
#[pyclass(frozen, module = "curlew._native")]
pub struct Call {
    #[pyo3(get)]
    id: u64,
    running: Mutex<Option<(oneshot::Receiver<ResultBuilder>, AbortOnDropHandle<()>)>>,
}

#[pymethods]
impl Call {
    /// Returns the result, or raises the error, of a call that its queue has reported.
    fn take_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let running = lock(&self.running).take();
        let builder = running.and_then(|(mut receiver, _)| receiver.try_recv().ok());
        builder.ok_or_else(|| PyRuntimeError::new_err("the call's task has panicked"))?(py)
    }

    fn cancel(&self) {
        lock(&self.running).take();
    }
}
