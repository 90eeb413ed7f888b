//! Readiness and Prometheus metrics. `docs/bgp.md` lists them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use curlew_client::follower::Freshness;
use curlew_types::View;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::rib::Rib;

/// A healthy cluster certifies several views a second.
pub const MAX_VIEW_AGE: Duration = Duration::from_secs(5);

pub struct Monitor {
    pub freshness: Freshness,
    pub view: Mutex<Option<View>>,
    pub rib: OnceLock<Arc<Rib>>,
    /// Why the import has stopped.
    pub import_error: OnceLock<String>,
    pub metrics: Metrics,
}

/// `get_metrics` has the description of each metric.
#[derive(Default)]
pub struct Metrics {
    pub session_established: Gauge,
    /// The part of the pending changes that the importer has taken from the RIB.
    pub queued_changes: Gauge,
    pub rejected_routes: Gauge,
    pub overridden_routes: Gauge,
    pub exported_routes: Gauge,
    pub withheld_routes: Gauge,
    pub origin_stale: Gauge,
    pub sessions: Counter,
    pub certified_updates: Counter,
    pub failed_requests: Counter,
    pub storage_errors: Counter,
    pub filtered_announcements: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Monitor {
    pub fn new(freshness: Freshness) -> Self {
        Self {
            freshness,
            view: Mutex::default(),
            rib: OnceLock::new(),
            import_error: OnceLock::new(),
            metrics: Metrics::default(),
        }
    }

    /// Returns the numbers of the peer's routes and of pending changes.
    pub fn get_import_counts(&self) -> (usize, usize) {
        let (route_count, changed_count) = self.rib.get().map_or((0, 0), |rib| rib.get_counts());
        (
            route_count,
            changed_count + self.metrics.queued_changes.get() as usize,
        )
    }

    fn get_view_age(&self) -> Option<Duration> {
        (self.view.lock().as_ref()).map(|view| self.freshness.get_age(view))
    }

    fn check_readiness(&self) -> Result<(), String> {
        if let Some(error) = self.import_error.get() {
            return Err(format!("the import has stopped: {error}"));
        }
        let age = self.get_view_age().ok_or("the gateway holds no view yet")?;
        if age > MAX_VIEW_AGE {
            return Err(format!(
                "view age is {} ms, expected at most {} ms",
                age.as_millis(),
                MAX_VIEW_AGE.as_millis()
            ));
        }
        if self.metrics.session_established.get() == 0 {
            return Err("the BGP session is not established".into());
        }
        Ok(self.freshness.check_confirmed()?)
    }
}

pub fn build_router(monitor: Arc<Monitor>) -> Router {
    Router::new()
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .with_state(monitor)
}

async fn get_readiness(monitor: State<Arc<Monitor>>) -> (StatusCode, Json<Value>) {
    match monitor.check_readiness() {
        Ok(()) => (StatusCode::OK, Json(json!({}))),
        Err(message) => {
            let body = json!({ "error": "unavailable", "message": message });
            (StatusCode::SERVICE_UNAVAILABLE, Json(body))
        }
    }
}

#[rustfmt::skip]
async fn get_metrics(monitor: State<Arc<Monitor>>) -> Response {
    let (mut root, metrics) = (Registry::with_prefix("curlew"), &monitor.metrics);
    let registry = root.sub_registry_with_prefix("bgp");
    registry.register("ready", "1 while the readiness check passes", ConstGauge::new(i64::from(monitor.check_readiness().is_ok())));
    if let Some(age) = monitor.get_view_age() {
        registry.register("view_age_seconds", "Age of the gateway's view", ConstGauge::new(age.as_secs_f64()));
    }
    let (route_count, pending_count) = monitor.get_import_counts();
    registry.register("received_routes", "Routes of the router, stale ones included", ConstGauge::new(route_count as i64));
    registry.register("pending_changes", "Changes that are queued, in flight or refused", ConstGauge::new(pending_count as i64));
    for (name, help, gauge) in [
        ("session_established", "1 while the BGP session is established", &metrics.session_established),
        ("rejected_routes", "Prefixes that the operator cannot write in this epoch", &metrics.rejected_routes),
        ("overridden_routes", "Routes of the router that yield to another writer's", &metrics.overridden_routes),
        ("exported_routes", "Routes announced in this session", &metrics.exported_routes),
        ("withheld_routes", "Routes that are not announced because they could cut the path to the nodes", &metrics.withheld_routes),
        ("origin_stale", "1 while the lease of the gateway's origin is not live", &metrics.origin_stale),
    ] {
        registry.register(name, help, gauge.clone());
    }
    for (name, help, counter) in [
        ("sessions", "Sessions established", &metrics.sessions),
        ("certified_updates", "Imported changes that were certified", &metrics.certified_updates),
        ("failed_requests", "Requests that ended without a receipt", &metrics.failed_requests),
        ("storage_errors", "Failed writes of a view or of the import log", &metrics.storage_errors),
    ] {
        registry.register(name, help, counter.clone());
    }
    registry.register("filtered_announcements", "Announcements that counted as withdrawals", metrics.filtered_announcements.clone());
    curlew_server::build_metrics_response(root)
}
