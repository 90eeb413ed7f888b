//! Threads, their priorities, and the rule that a failure on any of them stops the process.

use std::sync::Once;
use std::thread::JoinHandle;

pub(crate) use curlew_server::lower_thread_priority;
use tokio::runtime::{Builder, Runtime};

use crate::Error;

const MAX_BLOCKING_THREAD_COUNT: usize = 2;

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
    curlew_server::LogQueue::flush_messages();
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

/// Builds a runtime with one worker.
pub(crate) fn build_runtime(name: &'static str, nice_increment: i32) -> Result<Runtime, Error> {
    build_runtime_with_idle_hook(name, nice_increment, || ())
}

/// The worker calls `on_idle` each time before it waits for events.
pub(crate) fn build_runtime_with_idle_hook(
    name: &'static str,
    nice_increment: i32,
    on_idle: impl Fn() + Send + Sync + 'static,
) -> Result<Runtime, Error> {
    Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(if name == "api" { std::env::var("API").map_or(1, |v| v.parse().unwrap()) } else { 1 })
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .on_thread_start(move || lower_thread_priority(nice_increment))
        .on_thread_park(on_idle)
        .enable_all()
        .build()
        .map_err(|cause| Error::Thread { name, cause })
}
