//! `/v1/relays`: the lag of the whole fleet, which the node collects from all nodes on demand.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use curlew_client::Connector;
use curlew_client::fleet::{FleetCollector, FleetSummary, LAG_THRESHOLD_MS};
use serde_json::{Value, json};
use tokio::sync::Mutex;

/// Requests need no credential, so they cause at most one collection in this time.
const CACHE_DURATION: Duration = Duration::from_secs(10);
const MAX_LAGGARD_COUNT: usize = 10;

type Reply = (StatusCode, Json<Value>);

pub(super) fn build_handler<S: Clone + Send + Sync + 'static>(
    connector: Connector,
) -> MethodRouter<S> {
    let cache = Arc::new(Mutex::new(None::<(Instant, Reply)>));
    let get_reply = async move || {
        let mut cache = cache.lock().await;
        cache.take_if(|(collected_at, _)| collected_at.elapsed() >= CACHE_DURATION);
        match &*cache {
            Some((_, reply)) => reply.clone(),
            None => {
                let reply = match describe_fleet(&connector).await {
                    Ok(fields) => (StatusCode::OK, Json(fields)),
                    Err(error) => build_error(error),
                };
                cache.insert((Instant::now(), reply)).1.clone()
            }
        }
    };
    // A request that is cancelled must still fill the cache.
    get(move || async move {
        tokio::spawn(async move { get_reply().await })
            .await
            .unwrap_or_else(build_error)
    })
}

fn build_error(error: impl ToString) -> Reply {
    (
        StatusCode::SERVICE_UNAVAILABLE,
        Json(json!({ "error": error.to_string() })),
    )
}

async fn describe_fleet(connector: &Connector) -> curlew_client::Result<Value> {
    let mut fleet = FleetCollector::start(connector)?.list_relays().await?;
    let mut fields = json!(FleetSummary::from_iter(&fleet.reports));
    fleet
        .reports
        .retain(|report| report.get_lag_ms() > LAG_THRESHOLD_MS);
    fleet
        .reports
        .sort_by_key(|report| std::cmp::Reverse(report.get_lag_ms()));
    fields["laggards"] = (fleet.reports.iter().take(MAX_LAGGARD_COUNT))
        .map(|report| json!({ "name": report.name, "lag_ms": report.get_lag_ms(), "silent": report.is_silent() }))
        .collect();
    fields["unreachable_node_count"] = json!(fleet.unreachable_nodes.len());
    Ok(fields)
}
