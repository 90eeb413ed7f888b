//! Keeps long computations off the async runtime.

use std::sync::Arc;
use std::thread::available_parallelism;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Runs `compute` on a blocking thread. At most one computation per core runs at a time.
pub async fn run_computation<T: Send + 'static>(compute: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = get_core_permits().acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        compute()
    });
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task next.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// A forked process gets its own permits, since its parent's tasks would never return theirs.
fn get_core_permits() -> Arc<Semaphore> {
    static PERMITS: Mutex<Option<(u32, Arc<Semaphore>)>> = Mutex::new(None);
    let (mut permits, process_id) = (PERMITS.lock(), std::process::id());
    permits.take_if(|(owner_id, _)| *owner_id != process_id);
    let (_, semaphore) = permits.get_or_insert_with(|| {
        let core_count = available_parallelism().map_or(1, usize::from);
        (process_id, Arc::new(Semaphore::new(core_count)))
    });
    Arc::clone(semaphore)
}
