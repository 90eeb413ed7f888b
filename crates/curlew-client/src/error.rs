use curlew_storage::files::InvalidFile;
use curlew_types::Height;

pub type Result<T, E = Error> = std::result::Result<T, E>;

const PARTIAL_REFUSAL: &str = "a node that has not refused the request may still commit it";
const FULL_TABLE_REFUSAL: &str = "the request may still be decided if a faulty node passes it on";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid {parameter}: {reason}")]
    InvalidConfig {
        parameter: &'static str,
        reason: String,
    },
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// No receipt or answer came in time. A submitted request may still be decided: sending it
    /// again is harmless, and a higher version cancels it.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Like `Unavailable`, but the nodes refused because of load or the operator's rate limit.
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("unauthorized: {0}")]
    Unauthorized(String),
    /// The nodes refuse a valid request for a reason that a retry does not remove, such as a full table.
    /// The table's size is no part of a request's validity, so that request may still be decided.
    #[error("refused: {0}")]
    Refused(String),
    /// At least f + 1 nodes, or the pinned one, sent an invalid certificate or proof.
    #[error("verification failed: {0}")]
    VerificationFailed(String),
    #[error(
        "every reachable node is behind this client's last read: \
         the newest height is {newest_height}, expected at least {minimum_height}"
    )]
    Behind {
        newest_height: Height,
        minimum_height: Height,
    },
    #[error(transparent)]
    Tls(#[from] curlew_rpc::tls::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<InvalidFile> for Error {
    fn from(InvalidFile { parameter, reason }: InvalidFile) -> Self {
        Self::InvalidConfig { parameter, reason }
    }
}

impl Error {
    /// Nodes that stay behind are cut off from the quorum, which writes and fresh reads report in one way.
    pub fn report_lag_as_unavailable(self) -> Self {
        match self {
            Self::Behind { .. } => Self::Unavailable(self.to_string()),
            _ => self,
        }
    }

    /// Whether the contents of a request caused this error, so that a retry cannot remove it.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::Unauthorized(_) | Self::InvalidRequest(_) | Self::Refused(_)
        )
    }

    /// Only a request's first node checks the table's size, so a `refusal` by others is not final.
    pub(crate) fn from_partial_refusal(refusal: Self) -> Self {
        Self::Unavailable(format!("{PARTIAL_REFUSAL}; {refusal}"))
    }

    pub(crate) fn is_partial_refusal(&self) -> bool {
        matches!(self, Self::Unavailable(reason) if reason.starts_with(PARTIAL_REFUSAL))
    }

    pub(crate) fn from_full_table(reason: &str) -> Self {
        Self::Refused(format!("{reason}; {FULL_TABLE_REFUSAL}"))
    }

    pub(crate) fn is_full_table(&self) -> bool {
        matches!(self, Self::Refused(reason) if reason.ends_with(FULL_TABLE_REFUSAL))
    }

    /// Converts the reason why a request is invalid in the cluster file.
    pub(crate) fn from_invalid_request(error: curlew_types::Error) -> Self {
        if error.is_unauthorized() {
            Self::Unauthorized(error.to_string())
        } else {
            Self::InvalidRequest(error.to_string())
        }
    }
}
