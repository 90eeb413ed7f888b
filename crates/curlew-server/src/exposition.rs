//! The answer to `/metrics`, which all programs share.

use axum::http::header;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

/// The version of the release, which all crates share.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Encodes `registry`, whose prefix is `curlew`, with `curlew_build_info` in the Prometheus text format.
pub fn build_metrics_response(mut registry: Registry) -> Response {
    registry.register(
        "build",
        "Version of the program",
        Info::new([("version", VERSION)]),
    );
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    (
        [(header::CONTENT_TYPE, prometheus_text::CONTENT_TYPE)],
        text,
    )
        .into_response()
}
