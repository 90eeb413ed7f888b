//! The JSON endpoints behind the status page.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use curlew_types::{Evidence, NodeIndex, ReaderProfile, Selected, SelectedTable};
use serde_json::{Value, json};

use super::origins::add_origin_fields;
use crate::TableUsage;
use crate::api::build_node_status;
use crate::readiness::{check_reads, check_writes};
use crate::shared::Shared;
use crate::voters::{
    Voters, describe_closed_lanes, get_own_state_name, get_reason_name, get_voter_state_name,
};

type ErrorResponse = (StatusCode, Json<Value>);

fn build_error(code: StatusCode, message: String) -> ErrorResponse {
    (code, Json(json!({ "error": message })))
}

pub(super) async fn report_status(State(shared): State<Arc<Shared>>) -> Json<Value> {
    let protocol = &shared.get_status().protocol;
    let status = build_node_status(&shared, protocol);
    let file = shared.cluster.get_file();
    let voters = Voters::from_status(&shared, protocol);
    let writes = shared.metrics.writes.get_health(protocol);
    let mut problems = voters.describe_problems(writes);
    problems.extend(TableUsage::from_status(&status, file).describe_problem());
    problems.extend(describe_closed_lanes(protocol.closed_lanes));
    let nodes = (0..).zip(&file.nodes).map(|(index, info)| {
        let peer = protocol.peers.iter().find(|peer| peer.node == index);
        let link = match peer {
            _ if index == shared.node => "local",
            Some(_) => "direct",
            None if protocol.reachable.contains(index) => "relayed",
            None => "down",
        };
        let round_trip_ms = peer.and_then(|peer| peer.round_trip).map(|time| time.as_micros() as f64 / 1000.0);
        let reason = voters.get_reasons()[usize::from(index)];
        json!({ "node": index, "name": info.name, "region": info.region, "state": get_voter_state_name(reason), "non_voting_reason": get_reason_name(reason), "link": link, "round_trip_ms": round_trip_ms })
    });
    let fields = json!({
        "node": status.node,
        "version": status.version,
        "state": get_own_state_name(status.state()),
        "non_voting_reason": get_reason_name(voters.get_reasons()[usize::from(shared.node)]),
        "is_sealed": status.is_sealed,
        "read_error": check_reads(&shared, None).err(),
        "write_error": check_writes(&shared, protocol).err(),
        "quorum": status.quorum,
        "quorum_margin": voters.get_quorum_margin(),
        "write_latency_ms": status.write_latency_ms,
        "problems": problems,
        "term": status.term,
        "proposer": protocol.proposer.filter(|node| protocol.reachable.contains(*node)),
        "complaint": protocol.complaint,
        "height": status.height,
        "age_ms": status.age_ms,
        "route_count": status.route_count,
        "entry_count": status.entry_count,
        "max_entry_count": file.max_entry_count,
        "clock_offset_ms": protocol.clock_offset_ms,
        "catch_up": status.catch_up.as_ref().map(|progress| json!({
            "target_height": progress.target_height,
            "received_bytes": progress.received_bytes,
            "completed_fraction": progress.completed_fraction,
        })),
        "evidence": protocol.evidence.iter().map(Evidence::get_node).collect::<Vec<_>>(),
        "closed_lanes": Vec::from_iter(protocol.closed_lanes.iter()),
        "regions": file.regions,
        "nodes": nodes.collect::<Vec<_>>(),
        "commit_latency_ms": shared.metrics.commit_latency.list_samples_ms(),
        "view_latency_ms": shared.metrics.view_latency.list_samples_ms(),
    });
    Json(add_origin_fields(&shared, fields))
}

/// Returns the longest match without a proof: the caller trusts this node.
pub(super) async fn look_up_address(
    State(shared): State<Arc<Shared>>,
    Path(text): Path<String>,
) -> Result<(StatusCode, Json<Value>), ErrorResponse> {
    let address: IpAddr = text.parse().map_err(|_| {
        build_error(
            StatusCode::BAD_REQUEST,
            format!("address is {text:?}, expected an IPv4 or IPv6 address"),
        )
    })?;
    let view = shared.publisher.get_view().ok_or_else(|| {
        build_error(
            StatusCode::SERVICE_UNAVAILABLE,
            "the node serves no view yet".to_owned(),
        )
    })?;
    let file = shared.cluster.get_file();
    let reader = ReaderProfile {
        region: Some(file.regions[file.nodes[usize::from(shared.node)].region].clone()),
        ..ReaderProfile::default()
    };
    let found = SelectedTable::from_view(&view, &shared.cluster, &reader)
        .find_selected_match(address)
        .and_then(
            |(
                prefix,
                Selected {
                    origin_id, entry, ..
                },
            )| { Some((prefix, origin_id, entry.operator_id, entry.route?)) },
        );
    let (code, Json(mut fields)) = match found {
        Some((prefix, origin_id, operator_id, route)) => {
            let mut fields = json!({
                "prefix": prefix,
                "next_hops": route.get_next_hops(),
                "weights": route.get_weights(),
                "discard": route.is_discard(),
                "metric": route.get_metric(),
                "operator_id": operator_id,
            });
            if !file.origins.is_empty() {
                fields["origin"] = json!(shared.cluster.format_origin(origin_id));
            }
            (StatusCode::OK, Json(fields))
        }
        None => build_error(
            StatusCode::NOT_FOUND,
            format!("no route matches address {address}"),
        ),
    };
    fields["height"] = json!(view.get_height());
    fields["age_ms"] = json!(shared.get_view_age(&view).as_millis() as u64);
    Ok((code, Json(fields)))
}

pub(super) async fn export_evidence(
    State(shared): State<Arc<Shared>>,
    Path(node): Path<NodeIndex>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let status = shared.get_status();
    let evidence = status
        .protocol
        .evidence
        .iter()
        .find(|evidence| evidence.get_node() == node);
    let evidence = evidence.ok_or_else(|| {
        build_error(
            StatusCode::NOT_FOUND,
            format!("there is no evidence against node {node}"),
        )
    })?;
    Ok((
        [(header::CONTENT_TYPE, "application/json")],
        evidence.to_json(),
    ))
}
