//! `curlew._native`: the binding of `curlew-client` that the `curlew` Python package wraps.
//!
//! No Rust thread ever takes the interpreter lock. A [`calls::Call`] runs on a [`runtime`] thread,
//! and the event loop's own thread builds the Python objects of its result.

mod calls;
mod cluster;
mod errors;
mod origins;
mod reads;
mod receipts;
mod relays;
mod runtime;
mod session;
mod table;
mod values;
mod warnings;
mod watch;
mod writes;

#[pyo3::pymodule(name = "_native", gil_used = true)]
mod native {
    #[pymodule_export]
    use crate::calls::{Call, CallQueue};
    #[pymodule_export]
    use crate::cluster::{Cluster, load_config};
    #[pymodule_export]
    use crate::receipts::{
        decode_certificate, decode_request, format_receipt, load_receipt, verify_receipt,
    };
    #[pymodule_export]
    use crate::runtime::{pause_threads, reset_threads, resume_threads};
    #[pymodule_export]
    use crate::session::Session;
    #[pymodule_export]
    use crate::table::{ChangeCursor, EntryCursor, Table};
    #[pymodule_export]
    use crate::values::CheckedRoute;
    #[pymodule_export]
    use crate::warnings::take_warnings;
    #[pymodule_export]
    use crate::watch::Watch;

    #[pymodule_init]
    fn initialize_module(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::warnings::collect_warnings();
        Ok(())
    }
}

/// No critical section of this crate leaves its data inconsistent, so a panic poisons nothing.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    (mutex.lock()).unwrap_or_else(std::sync::PoisonError::into_inner)
}
