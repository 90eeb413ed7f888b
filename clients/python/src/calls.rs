//! Wakes the event loop that waits for a Rust future through a socket.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;
use pyo3::{IntoPyObjectExt, intern};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::lock;

/// Builds a call's result or exception, with the interpreter lock.
type ResultBuilder = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type CallFuture = Pin<Box<dyn Future<Output = ResultBuilder> + Send>>;

/// The calls of one event loop that can make progress.
#[pyclass(frozen, module = "curlew._native")]
pub struct CallQueue {
    woken: Arc<WokenCalls>,
    call_count: AtomicU64,
}

/// `reader` holds one byte exactly while `ids` is not empty.
struct WokenCalls {
    ids: Mutex<VecDeque<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl WokenCalls {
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

struct CallWaker {
    woken: Arc<WokenCalls>,
    id: u64,
}

impl Wake for CallWaker {
    fn wake(self: Arc<Self>) {
        self.woken.push_id(self.id);
    }
}

#[pymethods]
impl CallQueue {
    #[new]
    fn new() -> io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        Ok(Self {
            woken: Arc::new(WokenCalls {
                ids: Mutex::default(),
                reader,
                writer,
            }),
            call_count: AtomicU64::new(0),
        })
    }

    /// The descriptor that is readable while a woken call has not been reported.
    fn fileno(&self) -> RawFd {
        self.woken.reader.as_raw_fd()
    }

    /// Completes the future of each woken call. After an exception, such as `KeyboardInterrupt`,
    /// the descriptor stays readable for the remaining ones.
    fn wake_futures(&self, futures_by_id: &Bound<'_, PyDict>) -> PyResult<()> {
        let (py, woken_count) = (futures_by_id.py(), lock(&self.woken.ids).len());
        for id in (0..woken_count).map_while(|_| self.woken.pop_id()) {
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
        let task = AbortOnDropHandle::new(worker.spawn(future));
        self.start_local_call(task, |py, result| {
            build_result(
                py,
                result.map_err(|error| PyRuntimeError::new_err(error.to_string()))?,
            )
        })
    }

    /// Like [`Self::start_call`], for a `future` that only waits for a worker. The event loop's
    /// thread polls it, which saves a task and a system call.
    pub fn start_local_call<T: Send + 'static, R: for<'py> IntoPyObject<'py>>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
        build_result: impl FnOnce(Python<'_>, T) -> PyResult<R> + Send + 'static,
    ) -> Call {
        let id = self.call_count.fetch_add(1, Ordering::Relaxed);
        let future = future.map(|output| -> ResultBuilder {
            Box::new(|py| build_result(py, output)?.into_py_any(py))
        });
        let woken = Arc::clone(&self.woken);
        Call {
            id,
            waker: Arc::new(CallWaker { woken, id }).into(),
            future: Mutex::new(Some(Box::pin(future))),
        }
    }
}

/// A running operation. Dropping it cancels its future.
#[pyclass(frozen, module = "curlew._native")]
pub struct Call {
    #[pyo3(get)]
    id: u64,
    waker: Waker,
    /// `None` once it has ended or is cancelled.
    future: Mutex<Option<CallFuture>>,
}

#[pymethods]
impl Call {
    /// Returns the result, raises the error, or returns `Ellipsis` until the queue reports the call.
    fn poll_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let future = lock(&self.future).take();
        let mut future = future.ok_or_else(|| PyRuntimeError::new_err("the call has ended"))?;
        match future.as_mut().poll(&mut Context::from_waker(&self.waker)) {
            Poll::Ready(build_result) => build_result(py),
            Poll::Pending => {
                *lock(&self.future) = Some(future);
                Ok(py.Ellipsis())
            }
        }
    }

    fn cancel(&self) {
        lock(&self.future).take();
    }
}
