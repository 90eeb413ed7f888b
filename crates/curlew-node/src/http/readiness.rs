//! Readiness checks for load balancers and rolling restarts.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use curlew_protocol::{Role, Status};
use serde::Deserialize;

use crate::shared::Shared;

/// A cluster that commits certifies several views per second, even when it is idle.
const MAX_WRITABLE_VIEW_AGE_MS: u64 = 3000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadParameters {
    max_age_ms: Option<u64>,
}

/// Fails if the node serves no view, or one older than `max_age_ms`.
pub(super) fn check_reads(shared: &Shared, max_age_ms: Option<u64>) -> Result<(), String> {
    let view = shared
        .publisher
        .get_view()
        .ok_or("the node serves no view yet")?;
    let age_ms = shared.get_view_age(&view).as_millis();
    match max_age_ms {
        Some(max_age_ms) if age_ms > max_age_ms.into() => Err(format!(
            "view age_ms is {age_ms}, expected at most {max_age_ms}"
        )),
        _ => Ok(()),
    }
}

/// Fails unless the node reaches a quorum, votes, and receives fresh certificates.
pub(super) fn check_writes(shared: &Shared, status: &Status) -> Result<(), String> {
    if shared.get_quorum_margin(status) < 0 {
        let (reachable_count, quorum) = (status.reachable.len(), shared.cluster.get_quorum());
        return Err(format!(
            "reachable_count is {reachable_count}, expected at least quorum {quorum}"
        ));
    }
    if status.is_sealed {
        return Err("the epoch is sealed, and the next cluster file has not arrived".into());
    }
    if status.role != Role::Voting {
        return Err("the node has not passed its restart fence".to_owned());
    }
    check_reads(shared, Some(MAX_WRITABLE_VIEW_AGE_MS))
}

fn build_response(result: Result<(), String>) -> (StatusCode, String) {
    match result {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("not ready: {reason}\n"),
        ),
    }
}

pub(super) async fn report_read_readiness(
    State(shared): State<Arc<Shared>>,
    Query(parameters): Query<ReadParameters>,
) -> (StatusCode, String) {
    build_response(check_reads(&shared, parameters.max_age_ms))
}

pub(super) async fn report_write_readiness(
    State(shared): State<Arc<Shared>>,
) -> (StatusCode, String) {
    build_response(check_writes(&shared, &shared.get_status().protocol))
}
