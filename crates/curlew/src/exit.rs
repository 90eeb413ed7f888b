//! Maps errors to exit codes.

use std::fmt::Display;
use std::io;
use std::process::ExitCode;
use std::sync::Arc;

use serde_json::json;

use crate::output;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success
  1  other error
  2  invalid usage or input
  3  not found
  4  unavailable
  5  overloaded
  6  unauthorized
  7  verification failed
  8  superseded
  9  every reachable node is behind this client's last read
  10 the write is certified, but --wait-for-relays has timed out";

/// The kind of an error. The discriminant is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Other = 1,
    InvalidInput = 2,
    NotFound = 3,
    Unavailable = 4,
    Overloaded = 5,
    Unauthorized = 6,
    VerificationFailed = 7,
    Superseded = 8,
    Behind = 9,
    Undelivered = 10,
}

impl Failure {
    /// Returns an error that ends the process with this exit code, whatever context is added to it.
    pub fn with_message(self, message: impl Display) -> anyhow::Error {
        ClassifiedError {
            failure: self,
            message: format!("{message:#}"),
        }
        .into()
    }

    pub fn from_error(error: &anyhow::Error) -> Self {
        (error.chain().find_map(classify_cause)).unwrap_or(Self::Other)
    }

    /// The value of `error` in JSON output.
    fn get_name(self) -> &'static str {
        match self {
            Self::Other => "other",
            Self::InvalidInput => "invalid_input",
            Self::NotFound => "not_found",
            Self::Unavailable => "unavailable",
            Self::Overloaded => "overloaded",
            Self::Unauthorized => "unauthorized",
            Self::VerificationFailed => "verification_failed",
            Self::Superseded => "superseded",
            Self::Behind => "behind",
            Self::Undelivered => "undelivered",
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct ClassifiedError {
    failure: Failure,
    message: String,
}

fn classify_cause(cause: &(dyn std::error::Error + 'static)) -> Option<Failure> {
    if let Some(error) = cause.downcast_ref::<ClassifiedError>() {
        return Some(error.failure);
    }
    if let Some(error) = cause.downcast_ref() {
        return classify_archive_error(error);
    }
    if let Some(error) = cause.downcast_ref::<curlew_admin::Error>() {
        return Some(match error {
            curlew_admin::Error::InvalidInput(_) => Failure::InvalidInput,
            curlew_admin::Error::Unavailable(_) => Failure::Unavailable,
            curlew_admin::Error::VerificationFailed(_) => Failure::VerificationFailed,
        });
    }
    if cause.is::<curlew_storage::files::InvalidFile>() {
        return Some(Failure::InvalidInput);
    }
    use curlew_client::Error;
    let shared = cause.downcast_ref::<Arc<Error>>().map(Arc::as_ref);
    Some(match shared.or(cause.downcast_ref())? {
        Error::InvalidConfig { .. } | Error::InvalidRequest(_) => Failure::InvalidInput,
        Error::Unavailable(_) => Failure::Unavailable,
        Error::Overloaded(_) => Failure::Overloaded,
        Error::Unauthorized(_) => Failure::Unauthorized,
        Error::VerificationFailed(_) => Failure::VerificationFailed,
        Error::Behind { .. } => Failure::Behind,
        Error::Refused(_) | Error::Tls(_) | Error::Io(_) => Failure::Other,
    })
}

fn classify_archive_error(error: &curlew_archive::Error) -> Option<Failure> {
    use curlew_archive::Error;
    match error {
        Error::Empty(_)
        | Error::Load(curlew_storage::LoadError::UnknownFormat { .. })
        | Error::BeforeStart { .. }
        | Error::BeforeCollection { .. }
        | Error::InsideGap { .. }
        | Error::EmptyPeriod { .. }
        | Error::UnknownOperator(_) => Some(Failure::InvalidInput),
        Error::Load(_) | Error::Damaged(_) | Error::InvalidCertificate { .. } => {
            Some(Failure::VerificationFailed)
        }
        Error::Client(_) | Error::Io(_) => None,
    }
}

pub fn describe_error(error: &anyhow::Error) -> serde_json::Value {
    json!({ "error": Failure::from_error(error).get_name(), "message": format!("{error:#}") })
}

/// Prints `error` to standard error, with `json` also to standard output, and returns its exit code.
pub fn report_error(error: &anyhow::Error, json: bool) -> ExitCode {
    // The reader of a pipe, such as `head`, has all that it needs.
    let is_broken_pipe = error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
    if !is_broken_pipe {
        output::print_notice(format!("error: {error:#}"));
        if json && !output::has_printed_json() {
            output::print_final_json(describe_error(error));
        }
    }
    ExitCode::from(Failure::from_error(error) as u8)
}
