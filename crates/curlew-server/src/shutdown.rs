//! The signals that stop a service.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers of SIGTERM and SIGINT. The result completes at the first of them.
pub fn listen_for_shutdown() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
