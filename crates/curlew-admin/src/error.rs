//! The kinds of failure that callers tell apart.

use std::fmt::Display;

/// A cause in the chain of an [`anyhow::Error`] that this crate returns.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    InvalidInput(String),
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    VerificationFailed(String),
}

pub fn build_input_error(message: impl Display) -> anyhow::Error {
    Error::InvalidInput(format!("{message:#}")).into()
}
