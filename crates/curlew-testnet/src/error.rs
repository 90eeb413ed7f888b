//! The crate's error type.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A parameter that the caller supplied is invalid.
    #[error("{0}")]
    InvalidInput(String),
    #[error("cannot bind {transport} port {} on {}: {cause}", address.port(), address.ip())]
    Bind {
        transport: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("the testnet in {} is running already", .0.display())]
    AlreadyRunning(PathBuf),
    #[error("the testnet in {} is not running: start it with `curlew testnet up`", .0.display())]
    NotRunning(PathBuf),
    #[error("node {node} exited: {message}")]
    NodeExited { node: u16, message: String },
    #[error("node {node} is not ready after {timeout:?}: {reason}")]
    NotReady {
        node: u16,
        timeout: Duration,
        reason: String,
    },
    #[error(transparent)]
    Client(#[from] curlew_client::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot {operation}: {cause}")]
    Operation { operation: String, cause: String },
}

/// Attaches the failed operation to a foreign error.
pub(crate) trait Context<T> {
    fn with_operation<S: Into<String>>(self, operation: impl FnOnce() -> S) -> Result<T>;
}

impl<T, E: std::fmt::Display> Context<T> for Result<T, E> {
    fn with_operation<S: Into<String>>(self, operation: impl FnOnce() -> S) -> Result<T> {
        self.map_err(|cause| Error::Operation {
            operation: operation().into(),
            cause: format!("{cause:#}"),
        })
    }
}

/// Returns `Error::InvalidInput` with the formatted message unless the condition holds.
macro_rules! ensure_input {
    ($condition:expr, $($message:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::Error::InvalidInput(format!($($message)+)));
        }
    };
}
pub(crate) use ensure_input;

impl From<curlew_storage::files::InvalidFile> for Error {
    fn from(error: curlew_storage::files::InvalidFile) -> Self {
        curlew_client::Error::from(error).into()
    }
}
