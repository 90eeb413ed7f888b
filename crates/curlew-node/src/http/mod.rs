//! The unauthenticated, read-only HTTP server: status page, metrics and readiness checks.

mod milestones;
mod origins;
mod prometheus;
mod relays;
mod status;

use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};

use crate::readiness;
use crate::shared::Shared;

fn serve_asset(content_type: &'static str, body: &'static str) -> MethodRouter<Arc<Shared>> {
    get(([(header::CONTENT_TYPE, content_type)], body))
}

async fn add_common_headers(response: Response) -> impl IntoResponse {
    let headers = [
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src data:; frame-ancestors 'none'",
        ),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, response)
}

/// A standby has no status, and is ready for nothing.
pub(crate) fn build_standby_router(epoch: u64) -> Router {
    let body = axum::Json(serde_json::json!({ "state": "standby", "epoch": epoch }));
    Router::new()
        .route(
            "/metrics",
            get(move || prometheus::export_standby_metrics(epoch)),
        )
        .fallback((StatusCode::SERVICE_UNAVAILABLE, body))
}

pub(crate) fn build_router(shared: Arc<Shared>, connector: curlew_client::Connector) -> Router {
    Router::new()
        .route(
            "/",
            serve_asset("text/html; charset=utf-8", include_str!("page/index.html")),
        )
        .route(
            "/page.css",
            serve_asset("text/css", include_str!("page/page.css")),
        )
        .route(
            "/page.js",
            serve_asset(
                "text/javascript; charset=utf-8",
                include_str!("page/page.js"),
            ),
        )
        .route("/metrics", get(prometheus::export_metrics))
        .route("/ready/read", get(readiness::report_read_readiness))
        .route("/ready/write", get(readiness::report_write_readiness))
        .route("/v1/status", get(status::report_status))
        .route("/v1/milestones", get(milestones::list_milestones))
        .route("/v1/relays", relays::build_handler(connector))
        .route("/v1/lookup/{address}", get(status::look_up_address))
        .route("/v1/evidence/{node}", get(status::export_evidence))
        .layer(map_response(add_common_headers))
        .with_state(shared)
}
