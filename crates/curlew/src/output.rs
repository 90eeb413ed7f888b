//! Standard output and logging. Unlike `println!`, these functions do not panic on a closed pipe.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

static HAS_PRINTED_JSON: AtomicBool = AtomicBool::new(false);

/// Prints `text` and a newline.
pub fn print_line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Prints `value` on one line.
pub fn print_json(value: &serde_json::Value) -> io::Result<()> {
    HAS_PRINTED_JSON.store(true, Ordering::Relaxed);
    print_line(value)
}

/// Whether the command has printed its one JSON object already.
pub fn has_printed_json() -> bool {
    HAS_PRINTED_JSON.load(Ordering::Relaxed)
}

/// Sends logs to standard error, filtered by `CURLEW_LOG` (default `info`), as JSON lines if `json`.
pub fn start_logging(json: bool) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("CURLEW_LOG")
        .from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr);
    if json {
        builder.json().init();
    } else {
        builder.with_ansi(io::stderr().is_terminal()).init();
    }
}
