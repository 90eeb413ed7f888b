//! Standard output and logging. Unlike `println!`, these functions do not panic on a closed pipe.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::{STORAGE_LOG_TARGET, get_unix_time_us};
use curlew_server::LogQueue;
use curlew_types::{Certificate, Height};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

static HAS_PRINTED_JSON: AtomicBool = AtomicBool::new(false);

/// The height of a certified result, and its JSON object if that is yet to be printed.
pub type CapturedResult = (Height, Option<Value>);

/// `Some` during [`capture_certified`].
static CAPTURED_RESULT: Mutex<Option<Option<CapturedResult>>> = Mutex::new(None);

/// Runs `command`, and returns what it has passed to [`print_certified`].
pub fn capture_certified<T>(command: impl FnOnce() -> T) -> (T, Option<CapturedResult>) {
    *CAPTURED_RESULT.lock() = Some(None);
    let result = command();
    (result, CAPTURED_RESULT.lock().take().flatten())
}

/// Prints `text` and a newline.
pub fn print_line(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Prints `value` on one line.
pub fn print_json(value: &Value) -> io::Result<()> {
    HAS_PRINTED_JSON.store(true, Ordering::Relaxed);
    print_line(value)
}

/// Prints `fields` if `json`, and otherwise `text`.
pub fn print_result(text: impl Display, fields: &Value, json: bool) -> anyhow::Result<()> {
    match json {
        true => Ok(print_json(fields)?),
        false => Ok(print_line(text)?),
    }
}

/// Prints `value` before the exit. A service must exit even if nothing reads its output.
pub fn print_final_json(value: Value) {
    let timeout = LogQueue::get().map_or(Duration::MAX, |_| Duration::from_secs(1));
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(print_json(&value)));
    receiver.recv_timeout(timeout).ok();
}

/// Returns a buffered standard output, to which no error object will be appended.
pub fn start_json_output() -> impl Write {
    HAS_PRINTED_JSON.store(true, Ordering::Relaxed);
    io::BufWriter::new(io::stdout())
}

/// Prints the non-empty object `fields` with one more field, `list_name`, whose `items` are streamed.
pub fn print_json_with_list(
    fields: &Value,
    list_name: &str,
    items: impl Iterator<Item = Value>,
) -> io::Result<()> {
    let mut writer = start_json_output();
    let mut open_object = fields.to_string();
    open_object.pop();
    write!(writer, "{open_object},{}:[", json!(list_name))?;
    for (index, item) in items.enumerate() {
        write!(writer, "{}{item}", if index == 0 { "" } else { "," })?;
    }
    writeln!(writer, "]}}")?;
    writer.flush()
}

/// Prints a result with its certificate: `fields` if `json`, otherwise `text`.
pub fn print_certified(
    text: String,
    fields: Value,
    certificate: &Certificate,
    json: bool,
) -> io::Result<()> {
    let mut fields = json.then(|| add_certificate(fields, certificate));
    if let Some(captured) = &mut *CAPTURED_RESULT.lock() {
        *captured = Some((certificate.get_height(), fields.take()));
    }
    if json {
        fields.iter().try_for_each(print_json)
    } else {
        print_line(format!("{text}\n{}", format_certificate(certificate)))
    }
}

/// Prints `text` to standard error. A failure to do so cannot be reported anywhere.
pub fn print_notice(text: impl Display) {
    match LogQueue::get() {
        Some(queue) => queue.push_message(format!("{text}\n").as_bytes()),
        None => _ = writeln!(io::stderr(), "{text}"),
    }
}

/// Adds `height`, `age_ms` and `certificate` to the object `fields`.
pub fn add_certificate(mut fields: Value, certificate: &Certificate) -> Value {
    fields["height"] = json!(certificate.get_height());
    fields["age_ms"] = json!(get_age_ms(certificate));
    fields["certificate"] = json!(certificate.as_wire());
    fields
}

/// Moves the fields of the object `source` into the object `target`.
pub fn merge_fields(target: &mut Value, source: Value) {
    if let (Value::Object(target), Value::Object(source)) = (target, source) {
        target.extend(source);
    }
}

pub fn get_age_ms(certificate: &Certificate) -> u64 {
    certificate.get_age(get_unix_time_us()).as_millis() as u64
}

pub fn format_certificate(certificate: &Certificate) -> String {
    format!(
        "certificate: height {}, age {} ms, {} signers, root {:.16}",
        certificate.get_height(),
        get_age_ms(certificate),
        certificate.get_signers().len(),
        certificate.get_header().root.to_string(),
    )
}

pub fn join_items(items: impl IntoIterator<Item: ToString>, separator: &str) -> String {
    items
        .into_iter()
        .map(|item| item.to_string())
        .collect::<Vec<_>>()
        .join(separator)
}

/// Aligns `rows` in columns.
pub fn format_table(rows: &[Vec<String>]) -> String {
    let measure_column = |index| {
        rows.iter()
            .filter_map(|row| row.get(index))
            .map(|cell: &String| cell.chars().count())
            .max()
    };
    let widths: Vec<_> = (0..).map_while(measure_column).collect();
    let format_row = |row: &Vec<String>| {
        let cells: Vec<_> = row
            .iter()
            .zip(&widths)
            .map(|(cell, width)| format!("{cell:width$}"))
            .collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

/// Shows a progress bar on standard error, if that is a terminal, until the result is dropped.
pub fn start_progress_bar(template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("template is a valid literal");
    let progress_bar = ProgressBar::no_length()
        .with_style(style)
        .with_finish(ProgressFinish::AndClear);
    progress_bar.enable_steady_tick(Duration::from_millis(100));
    progress_bar
}

/// Whether the command has printed its one JSON object already.
pub fn has_printed_json() -> bool {
    HAS_PRINTED_JSON.load(Ordering::Relaxed)
}

/// Sends only the client's warnings about its `state_directory` to standard error.
pub fn start_storage_warnings() {
    tracing_subscriber::fmt()
        .with_env_filter(format!("{STORAGE_LOG_TARGET}=warn"))
        .with_writer(io::stderr)
        .with_ansi(false)
        .with_target(false)
        .without_time()
        // Standard error may be a file on the same full disk.
        .log_internal_errors(false)
        .init();
}

/// Sends logs to standard error, filtered by `CURLEW_LOG` (default `info`), as JSON lines if `json`.
pub fn start_logging(json: bool) -> io::Result<()> {
    let queue = LogQueue::start()?;
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("CURLEW_LOG")
        .from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // Reporting a failed write on standard error would panic.
        .log_internal_errors(false)
        .with_writer(move || queue);
    if json {
        builder.json().init();
    } else {
        builder.with_ansi(io::stderr().is_terminal()).init();
    }
    Ok(())
}
