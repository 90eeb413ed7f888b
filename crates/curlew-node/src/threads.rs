//! Threads, their priorities, and the rule that a failure on any of them stops the process.

use std::sync::Once;
use std::thread::JoinHandle;

use tokio::runtime::{Builder, Runtime};

use crate::Error;

/// Logs `reason` and exits at once. A node is built to recover from a crash, whereas one that
/// continues without its disk or one of its threads only appears to work.
pub(crate) fn exit_with_failure(reason: &dyn std::fmt::Display) -> ! {
    let thread = std::thread::current();
    let thread = thread.name().unwrap_or("unnamed");
    if tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!(thread, %reason, "stopping the node");
    } else {
        eprintln!("stopping the node: thread {thread}: {reason}");
    }
    std::process::exit(1)
}

/// Makes a panic on any thread or task stop the process.
pub(crate) fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            print_panic(panic);
            exit_with_failure(panic)
        }));
    });
}

/// Runs `body` on a new thread. An error stops the process.
pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &'static str,
    body: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<JoinHandle<T>, Error> {
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || body().unwrap_or_else(|error| exit_with_failure(&error)))
        .map_err(|cause| Error::Thread { name, cause })
}

/// Lowers the calling thread's scheduling priority by `nice_increment`. On Linux the nice value is
/// an attribute of the thread.
pub(crate) fn lower_thread_priority(nice_increment: i32) {
    if let Err(error) = rustix::process::nice(nice_increment) {
        tracing::warn!(nice_increment, %error, "cannot lower the thread priority");
    }
}

/// Builds a runtime with at most `max_thread_count` workers, and as many blocking threads.
pub(crate) fn build_runtime(
    name: &'static str,
    max_thread_count: usize,
    nice_increment: i32,
) -> Result<Runtime, Error> {
    let build = || {
        let thread_count = std::thread::available_parallelism()?
            .get()
            .min(max_thread_count);
        Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(thread_count)
            .max_blocking_threads(thread_count)
            .on_thread_start(move || lower_thread_priority(nice_increment))
            .enable_all()
            .build()
    };
    build().map_err(|cause| Error::Thread { name, cause })
}
