//! The answer to `/metrics`, which all programs share.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::LogQueue;

/// The version of the release, which all crates share.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Encodes `registry`, whose prefix is `curlew`, with the metrics of every program, in the Prometheus text format.
pub fn build_metrics_response(mut registry: Registry) -> Response {
    registry.register(
        "build",
        "Version of the program",
        Info::new([("version", VERSION)]),
    );
    registry.register(
        "dropped_log_messages",
        "Log messages that were dropped because standard error was not read",
        ConstCounter::new(LogQueue::get().map_or(0, LogQueue::get_dropped_count)),
    );
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    (
        [(header::CONTENT_TYPE, prometheus_text::CONTENT_TYPE)],
        text,
    )
        .into_response()
}
