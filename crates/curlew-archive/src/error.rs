use std::path::PathBuf;

use curlew_storage::LoadError;
use curlew_types::{Height, OperatorId};

use crate::{Gap, Time};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} has no segment, expected the data directory of `curlew archive`")]
    Empty(PathBuf),
    #[error("{0}; move it out of the archive to treat its period as a gap")]
    Damaged(LoadError),
    #[error(transparent)]
    Load(LoadError),
    #[error("the archived certificate of height {height} is invalid: {reason}")]
    InvalidCertificate { height: Height, reason: String },
    #[error(
        "since is {since}, expected {start} or later: the archive starts then, \
         and lacks the earlier routes of {entry_count} matching entries"
    )]
    BeforeStart {
        since: Time,
        start: Time,
        entry_count: usize,
    },
    #[error(
        "since is {since}, expected {start} or later: the archive starts then, \
         and lacks the withdrawals that the tombstone collection of epoch {epoch} has removed"
    )]
    BeforeCollection {
        since: Time,
        start: Time,
        epoch: u64,
    },
    #[error(
        "{parameter} is {time}, inside the archive's {gap}, whose changes have no known time; \
         expected {} or earlier, or {} or later",
        gap.start, Time(gap.end.0.saturating_add(1))
    )]
    InsideGap {
        parameter: &'static str,
        time: Time,
        gap: Gap,
    },
    #[error("since is {since}, expected at most {end}, the earlier of until and the newest view")]
    EmptyPeriod { since: Time, end: Time },
    #[error("operator_id is {0}, expected an operator of the current or an archived epoch")]
    UnknownOperator(OperatorId),
    #[error("cannot follow the cluster")]
    Client(#[from] curlew_client::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<LoadError> for Error {
    fn from(error: LoadError) -> Self {
        match error {
            LoadError::Damaged { .. } => Self::Damaged(error),
            LoadError::Io(error) => Self::Io(error),
            _ => Self::Load(error),
        }
    }
}
