//! Holds the warnings of Rust threads until an event loop passes them to `logging`.

use std::io;
use std::sync::Mutex;

use pyo3::prelude::*;

use crate::lock;

/// Further warnings are dropped while no event loop takes them.
const MAX_WARNING_COUNT: usize = 100;

static WARNINGS: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// The formatter writes each event in one call.
struct WarningWriter;

impl io::Write for WarningWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut warnings = lock(&WARNINGS);
        if warnings.len() < MAX_WARNING_COUNT {
            warnings.push(String::from_utf8_lossy(line).trim().into());
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Does nothing after the first call.
pub fn collect_warnings() {
    let subscriber = tracing_subscriber::fmt()
        .with_max_level(tracing::Level::WARN)
        .with_writer(|| WarningWriter)
        .with_ansi(false)
        .with_level(false)
        .with_target(false)
        .without_time()
        .finish();
    tracing::subscriber::set_global_default(subscriber).ok();
}

#[pyfunction]
pub fn take_warnings() -> Vec<String> {
    std::mem::take(&mut lock(&WARNINGS))
}
