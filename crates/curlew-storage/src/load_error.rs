//! Tells a damaged file, which may be replaced, from one that must be kept.

use std::fmt::Display;
use std::path::Path;

use curlew_types::frame::HeaderError;

pub(crate) enum LoadError {
    /// The file is valid, but not for this program or cluster, or cannot be read.
    Refused(String),
    Damaged(String),
}

impl LoadError {
    pub fn from_damage(reason: impl ToString) -> Self {
        Self::Damaged(reason.to_string())
    }

    pub fn from_header(path: &Path, error: HeaderError) -> Self {
        let reason = format!("{}: {error}", path.display());
        match error {
            HeaderError::UnknownVersion { .. } => Self::Refused(reason),
            HeaderError::Damaged { .. } => Self::Damaged(reason),
        }
    }

    /// For a frame that has a valid checksum and does not decode.
    pub fn from_unknown_record(path: &Path, cause: impl Display) -> Self {
        Self::Refused(format!(
            "{} has an intact record of an unknown format ({cause}); start the release that wrote it",
            path.display()
        ))
    }
}
