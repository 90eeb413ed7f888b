//! The relay's unauthenticated HTTP server.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, Path};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use curlew_types::{Certificate, View};
use serde::Deserialize;
use serde_json::{Value, json};

use super::health::Checker;
use super::metrics::build_registry;
use super::{Resolution, RouteMatch, State};

const MAX_BODY_BYTES: usize = 1024;

type SharedState = axum::extract::State<Arc<State>>;
type Reply = (StatusCode, Json<Value>);

pub(super) fn build_router(state: Arc<State>) -> Router {
    Router::new()
        .route("/v1/lookup/{address}", get(lookup_address))
        .route("/v1/status", get(get_status))
        .route("/v1/next-hops/{address}", put(report_next_hop))
        .route("/ready", get(check_readiness))
        .route("/metrics", get(get_metrics))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}

fn build_error(status: StatusCode, name: &str, message: impl ToString) -> Reply {
    (
        status,
        Json(json!({ "error": name, "message": message.to_string() })),
    )
}

/// Adds `height`, `age_ms` and `certificate`, which are null without a view.
fn add_view((status, Json(mut fields)): Reply, view: Option<&View>, state: &State) -> Reply {
    fields["height"] = json!(view.map(View::get_height));
    fields["age_ms"] = json!(view.map(|view| state.freshness.get_age(view).as_millis() as u64));
    fields["certificate"] = json!(view.map(|view| view.get_certificate().as_wire()));
    (status, Json(fields))
}

fn parse_address(text: &str) -> Result<IpAddr, Reply> {
    text.parse().map_err(|_| {
        build_error(
            StatusCode::BAD_REQUEST,
            "invalid_input",
            format!("address is \"{text:.64}\", expected an IPv4 or IPv6 address"),
        )
    })
}

async fn lookup_address(state: SharedState, Path(text): Path<String>) -> Result<Reply, Reply> {
    let address = parse_address(&text)?;
    let (view, table) = state.selection.borrow().clone().ok_or_else(|| {
        build_error(
            StatusCode::SERVICE_UNAVAILABLE,
            "unavailable",
            "the relay holds no view yet",
        )
    })?;
    let (selected, resolver) = (
        table.find_selected_match(address),
        state.resolver.borrow().clone(),
    );
    let found = (selected.as_ref()).and_then(|(prefix, selected)| {
        RouteMatch::from_entry(address, *prefix, &selected.entry, &resolver)
    });
    let origin = selected.as_ref().and_then(|(_, selected)| {
        let cluster = state.publisher.get_cluster()?;
        cluster
            .get_origin_name(selected.origin_id)
            .map(str::to_owned)
    });
    let reply = match found {
        Some(found) => {
            let (gateway, unresolved_reason) = match found.resolution {
                Resolution::Forward(path) => (path.gateway, None),
                Resolution::Unresolved(reason) => (None, Some(reason)),
                Resolution::Discard { .. } | Resolution::Delegated => (None, None),
            };
            let is_installed = (state.kernel_mirror.get()).map(|mirror| {
                mirror
                    .read()
                    .has_route(address, found.prefix, found.resolution)
            });
            let is_effective = is_installed != Some(false);
            let shares = super::forwarding::iter_shares(found.prefix, found.route, &resolver).map(
                |(selection, weight)| json!({ "next_hop": selection.next_hop, "weight": weight }),
            );
            let fields = json!({
                "prefix": found.prefix,
                "origin": origin,
                "next_hops": found.route.get_next_hops(),
                "metric": found.route.get_metric(),
                "weights": found.route.get_weights(),
                "shares": Vec::from_iter(shares),
                "next_hop": (!found.route.is_discard()).then_some(found.next_hop),
                "healthy": found.is_healthy,
                "installed": is_installed,
                "gateway": gateway.filter(|_| is_effective),
                "discard": is_effective && matches!(found.resolution, Resolution::Discard { .. }),
                "resolved": unresolved_reason.is_none(),
                "unresolved_reason": unresolved_reason,
            });
            (StatusCode::OK, Json(fields))
        }
        None => build_error(
            StatusCode::NOT_FOUND,
            "not_found",
            format!("no route matches address {address}"),
        ),
    };
    Ok(add_view(reply, Some(&view), &state))
}

async fn get_status(state: SharedState) -> Reply {
    let (view, follower) = (
        state.publisher.get_view(),
        state.follower_status.borrow().clone(),
    );
    let kernel = state.kernel_status.lock().clone();
    let resolver = state.resolver.borrow().clone();
    let installed = state.get_installed_certificate();
    let fields = json!({
        "version": curlew_server::VERSION,
        "name": state.name,
        "labels": state.reader.labels,
        "installed_height": installed.as_ref().map(Certificate::get_height),
        "installed_age_ms": installed.map(|view| state.freshness.get_certificate_age(&view).as_millis() as u64),
        "ready": state.check_readiness().is_ok(),
        "route_count": view.as_ref().map(|view| view.get_table().get_route_count()),
        "source": follower.upstream.map(|upstream| upstream.to_string()),
        "last_error": state.get_last_error(),
        "down_next_hops": *resolver.down_next_hops,
        "failed_gateways": Vec::from_iter(resolver.failed_gateways.iter().map(|(address, _)| address)),
        "subscriber_count": state.publisher.get_metrics().subscribers.get(),
        "kernel_route_count": kernel.route_count,
        "kernel_pending_count": kernel.pending_count,
        "unresolved_route_count": kernel.unresolved_route_count,
        "unresolved_next_hops": kernel.unresolved_next_hops,
        "pinned_addresses": kernel.pinned_addresses,
    });
    add_view((StatusCode::OK, Json(fields)), view.as_ref(), &state)
}

async fn check_readiness(state: SharedState) -> Reply {
    let reply = match state.check_readiness() {
        Ok(()) => (StatusCode::OK, Json(json!({}))),
        Err(message) => build_error(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message),
    };
    add_view(reply, state.publisher.get_view().as_ref(), &state)
}

async fn get_metrics(state: SharedState) -> impl IntoResponse {
    curlew_server::build_metrics_response(build_registry(&state))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HealthReport {
    healthy: bool,
}

/// A report redirects traffic, so only local programs may send one. A browser sends `Origin`.
async fn report_next_hop(
    state: SharedState,
    Extension(peer_address): Extension<IpAddr>,
    Path(text): Path<String>,
    headers: HeaderMap,
    report: Result<Json<HealthReport>, JsonRejection>,
) -> Result<Json<Value>, Reply> {
    if !peer_address.is_loopback() || headers.contains_key(header::ORIGIN) {
        let message = format!(
            "the report is from {peer_address}, expected a loopback address and no Origin header"
        );
        return Err(build_error(StatusCode::FORBIDDEN, "unauthorized", message));
    }
    let next_hop = parse_address(&text)?;
    let report = report.map_err(|rejection| {
        build_error(rejection.status(), "invalid_input", rejection.body_text())
    })?;
    state
        .health
        .report_next_hop(next_hop, Checker::External, report.healthy)
        .map_err(|error| build_error(StatusCode::TOO_MANY_REQUESTS, "overloaded", error))?;
    if !state.health.down_reports.store_value(&state).await {
        let message = "the report is in effect, but cannot be stored, so a restart may lose it";
        return Err(build_error(
            StatusCode::SERVICE_UNAVAILABLE,
            "unavailable",
            message,
        ));
    }
    let is_down = (state.resolver.borrow().down_next_hops).contains(&next_hop.to_canonical());
    Ok(Json(json!({ "next_hop": next_hop, "healthy": !is_down })))
}
