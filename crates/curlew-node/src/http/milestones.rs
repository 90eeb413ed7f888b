//! The `/v1/milestones` endpoint.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;

use crate::phases::MilestoneLog;
use crate::shared::Shared;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    #[serde(default)]
    after_us: u64,
}

pub(super) async fn list_milestones(
    State(shared): State<Arc<Shared>>,
    Query(parameters): Query<Parameters>,
) -> Json<MilestoneLog> {
    let status = &shared.get_status().protocol;
    Json(MilestoneLog {
        clock_offset_ms: status.clock_offset_ms,
        round_trips_us: (status.peers.iter())
            .filter_map(|peer| Some((peer.node, peer.round_trip?.as_micros() as u64)))
            .collect(),
        records: shared.metrics.phases.list_records(parameters.after_us),
    })
}
