//! The Python exception of each Rust error.

use std::io;

use curlew_client::Error;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;

pyo3::import_exception!(curlew.errors, RequestError);
pyo3::import_exception!(curlew.errors, VerificationError);

pub fn convert_client_error(error: &Error) -> PyErr {
    let kind = match error {
        Error::InvalidConfig { .. } | Error::InvalidRequest(_) | Error::Tls(_) => {
            return build_value_error(error);
        }
        Error::Io(error) => return io::Error::new(error.kind(), error.to_string()).into(),
        Error::Unavailable(_) => "unavailable",
        Error::Overloaded(_) => "overloaded",
        Error::Unauthorized(_) => "unauthorized",
        Error::Refused(_) => "refused",
        Error::VerificationFailed(_) => "verification_failed",
        Error::Behind { .. } => "behind",
    };
    RequestError::new_err((error.to_string(), kind))
}

pub fn build_value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

pub fn build_verification_error(error: impl ToString) -> PyErr {
    VerificationError::new_err(error.to_string())
}

pub fn build_closed_error() -> PyErr {
    PyRuntimeError::new_err("the client is closed")
}
