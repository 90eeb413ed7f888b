//! Errors that stop a node or prevent its start.

use std::path::PathBuf;

/// An error that stops a node or prevents its start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot load {parameter} {}: {reason}", path.display())]
    InvalidFile {
        parameter: &'static str,
        path: PathBuf,
        reason: String,
    },
}
