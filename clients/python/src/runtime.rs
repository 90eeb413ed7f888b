//! The threads that run all clients of a process, and that end for the duration of a `fork`.
//!
//! A child has only the forking thread. Any other would leave it a held lock, such as that of the
//! table's memory pool, or a dangling entry in `parking_lot`'s wait queues. So each worker is a
//! current-thread runtime, whose thread can end and be replaced without a loss of its tasks.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread::{self, JoinHandle, available_parallelism};
use std::time::Duration;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::lock;

/// More workers would finish calls faster than one interpreter can start them.
const MAX_WORKER_COUNT: usize = 3;
/// An idle blocking thread ends after this long, so it delays a `fork` by no more.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(20);
/// Limit on a `fork`'s wait for blocking threads, one of which may be stuck on a disk.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

static POOL: Mutex<Pool> = Mutex::new(Pool {
    workers: Vec::new(),
    next_index: 0,
    pause_count: 0,
    has_lost_threads: false,
});
static BLOCKING_THREAD_COUNT: Mutex<usize> = Mutex::new(0);
static BLOCKING_THREAD_ENDED: Condvar = Condvar::new();
/// The number of forks between the process that loaded this module and this one.
static FORK_DEPTH: AtomicU64 = AtomicU64::new(0);

struct Pool {
    /// Empty until the first use.
    workers: Vec<Worker>,
    next_index: usize,
    /// The number of threads that are in a `fork`.
    pause_count: usize,
    /// Whether this process was forked while a blocking thread ran.
    has_lost_threads: bool,
}

struct Worker {
    runtime: Arc<Runtime>,
    /// The thread ends when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Worker {
    fn new() -> io::Result<Self> {
        // Tokio calls this on the spawning thread. `on_thread_start` could run after a pause.
        let count_thread = || {
            *lock(&BLOCKING_THREAD_COUNT) += 1;
            "curlew-blocking".to_owned()
        };
        let runtime = Builder::new_current_thread()
            .enable_io()
            .enable_time()
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .thread_name_fn(count_thread)
            .on_thread_stop(|| {
                *lock(&BLOCKING_THREAD_COUNT) -= 1;
                BLOCKING_THREAD_ENDED.notify_all();
            })
            .build()?;
        Ok(Self {
            runtime: Arc::new(runtime),
            thread: None,
        })
    }

    fn start_thread(&mut self) -> io::Result<()> {
        if self.thread.is_none() {
            let (runtime, (sender, receiver)) = (Arc::clone(&self.runtime), oneshot::channel());
            let builder = thread::Builder::new().name("curlew-worker".into());
            let thread = builder.spawn(move || drop(runtime.block_on(receiver)))?;
            self.thread = Some((sender, thread));
        }
        Ok(())
    }

    fn stop_thread(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            thread.join().ok();
        }
    }
}

impl Pool {
    fn start_threads(&mut self) -> io::Result<()> {
        match self.pause_count {
            0 => self.workers.iter_mut().try_for_each(Worker::start_thread),
            _ => Ok(()),
        }
    }
}

/// Returns the workers in rotation.
pub fn select_worker() -> PyResult<Handle> {
    let mut pool = lock(&POOL);
    if pool.has_lost_threads {
        return Err(PyRuntimeError::new_err(format!(
            "this process was forked while a thread of the client was blocked for over \
             {PAUSE_TIMEOUT:?}, so it cannot use a client"
        )));
    }
    if pool.workers.is_empty() {
        let worker_count = available_parallelism().map_or(1, usize::from);
        let workers = (0..worker_count.min(MAX_WORKER_COUNT)).map(|_| Worker::new());
        pool.workers = workers.collect::<io::Result<_>>()?;
    }
    pool.start_threads()?;
    pool.next_index = (pool.next_index + 1) % pool.workers.len();
    Ok(pool.workers[pool.next_index].runtime.handle().clone())
}

/// Identifies the process that created an object whose tasks a forked child lacks.
#[derive(Clone, Copy)]
pub struct Owner(u64);

impl Owner {
    pub fn get_current() -> Self {
        Self(FORK_DEPTH.load(Ordering::Relaxed))
    }

    pub fn is_current(self) -> bool {
        self.0 == Self::get_current().0
    }
}

/// Call it before a `fork`.
#[pyfunction]
pub fn pause_threads() {
    let mut pool = lock(&POOL);
    pool.pause_count += 1;
    pool.workers.iter_mut().for_each(Worker::stop_thread);
    let count = lock(&BLOCKING_THREAD_COUNT);
    let wait = BLOCKING_THREAD_ENDED.wait_timeout_while(count, PAUSE_TIMEOUT, |count| *count > 0);
    drop(wait.unwrap_or_else(PoisonError::into_inner));
}

/// Call it in the parent after a `fork`.
#[pyfunction]
pub fn resume_threads() -> io::Result<()> {
    let mut pool = lock(&POOL);
    pool.pause_count = pool.pause_count.saturating_sub(1);
    pool.start_threads()
}

/// Call it in the child after a `fork`.
#[pyfunction]
pub fn reset_threads() {
    let mut pool = lock(&POOL);
    // Dropping a runtime would remove the parent's sockets from the epoll instance that both share.
    std::mem::forget(std::mem::take(&mut pool.workers));
    pool.pause_count = 0;
    pool.has_lost_threads |= !matches!(BLOCKING_THREAD_COUNT.try_lock().as_deref(), Ok(0));
    FORK_DEPTH.fetch_add(1, Ordering::Relaxed);
}
