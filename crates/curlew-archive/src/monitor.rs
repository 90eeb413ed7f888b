//! An archiver's readiness check, metrics and warnings.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use curlew_client::get_unix_time_us;
use curlew_types::View;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::writer::{ArchiveWriter, Statistics};

/// An archiver of a healthy cluster stores at least one view a second.
const MAX_VIEW_AGE: Duration = Duration::from_secs(10);

/// What the archiver has made durable since it started.
#[derive(Default)]
pub(crate) struct Monitor(Mutex<Option<Progress>>);

struct Progress {
    view: View,
    stored_at: Instant,
    statistics: Statistics,
}

impl Progress {
    /// The monotonic clock bounds the age if the wall clock is slow.
    fn get_view_age(&self) -> Duration {
        (self.view.get_certificate().get_age(get_unix_time_us())).max(self.stored_at.elapsed())
    }
}

impl Monitor {
    pub fn record_progress(&self, writer: &ArchiveWriter) {
        *self.0.lock() = writer.get_view().map(|view| Progress {
            view: view.clone(),
            stored_at: Instant::now(),
            statistics: writer.get_statistics(),
        });
    }

    pub fn build_router(self: Arc<Self>) -> Router {
        Router::new()
            .route("/ready", get(report_readiness))
            .route("/metrics", get(export_metrics))
            .with_state(self)
    }

    pub async fn warn_while_not_ready(&self) -> Infallible {
        loop {
            tokio::time::sleep(MAX_VIEW_AGE).await;
            if let Err(reason) = self.check_readiness() {
                tracing::warn!("changes are not being archived: {reason}");
            }
        }
    }

    fn check_readiness(&self) -> Result<(), String> {
        match self.0.lock().as_ref().map(Progress::get_view_age) {
            None => Err("no view has been stored since the archiver started".into()),
            Some(age) if age > MAX_VIEW_AGE => Err(format!(
                "the newest stored view has an age of {age:.0?}, expected at most {MAX_VIEW_AGE:?}"
            )),
            Some(_) => Ok(()),
        }
    }
}

async fn report_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, Json<Value>) {
    match monitor.check_readiness() {
        Ok(()) => (StatusCode::OK, Json(json!({}))),
        Err(message) => (
            StatusCode::SERVICE_UNAVAILABLE,
            Json(json!({ "error": "unavailable", "message": message })),
        ),
    }
}

#[rustfmt::skip]
async fn export_metrics(State(monitor): State<Arc<Monitor>>) -> Response {
    let mut root = Registry::with_prefix("curlew");
    let registry = root.sub_registry_with_prefix("archive");
    let mut gauges = vec![("ready", "1 while the readiness check passes", f64::from(monitor.check_readiness().is_ok()))];
    let mut statistics = Statistics::default();
    if let Some(progress) = &*monitor.0.lock() {
        statistics = progress.statistics;
        gauges.extend([
            ("view_age_seconds", "Age of the newest stored view", progress.get_view_age().as_secs_f64()),
            ("routes", "Live routes in the newest stored view", progress.view.get_table().get_route_count() as f64),
            ("period_seconds", "Time from the oldest stored view to the newest", statistics.period.as_secs_f64()),
            ("last_gap_timestamp_seconds", "Unix time at which the newest gap ended, or 0", statistics.last_gap_end.unwrap_or_default().0 as f64 / 1e6),
        ]);
        gauges.extend(statistics.free_bytes.map(|bytes| ("disk_free_bytes", "Space available on the archive's file system", bytes as f64)));
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    registry.register("views", "Views stored", ConstCounter::new(statistics.view_count));
    registry.register("gaps", "Periods of which only the net change was stored", ConstCounter::new(statistics.gap_count));
    curlew_server::build_metrics_response(root)
}
