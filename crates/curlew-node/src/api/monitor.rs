//! The `Monitor` service.

use std::sync::Arc;

use curlew_protocol::Status;
use curlew_rpc::proto::monitor_server::Monitor;
use curlew_rpc::proto::node_status::{CatchUp, Peer};
use curlew_rpc::proto::{GetStatusRequest, NodeStatus};
use curlew_types::{Height, NodeSet};
use tonic::{Request, Response};

use super::encode_field;
use crate::shared::Shared;
use crate::voters::{Voters, get_own_state, get_voter_state};

pub(super) struct MonitorService(pub Arc<Shared>);

fn encode_height(height: Height) -> Vec<u64> {
    vec![height.epoch, height.term, height.sequence]
}

/// Builds the status that gRPC and HTTP report. Its view is the one that this node serves.
pub(crate) fn build_node_status(shared: &Shared, status: &Status) -> NodeStatus {
    let cluster = &shared.cluster;
    let peers = (status.reachable - NodeSet::from_node(shared.node))
        .iter()
        .map(|node| {
            let round_trip = status
                .peers
                .iter()
                .find(|peer| peer.node == node)
                .and_then(|peer| peer.round_trip);
            Peer {
                node: node.into(),
                round_trip_us: round_trip.map(|time| time.as_micros() as u64),
            }
        })
        .collect();
    let voters = Voters::from_status(shared, status);
    let reasons = voters.get_reasons();
    let writes = shared.metrics.writes.get_health(status);
    let mut node_status = NodeStatus {
        node: shared.node.into(),
        region: cluster.get_file().regions[cluster.get_region(shared.node)].clone(),
        state: get_own_state(reasons[usize::from(shared.node)], status.catch_up.is_some()).into(),
        term: status.term,
        proposer: status.proposer.map(u32::from),
        reachable_peers: peers,
        quorum: cluster.get_quorum() as u32,
        has_quorum: voters.get_quorum_margin() >= 0,
        voter_states: Vec::from_iter(reasons.iter().map(|reason| get_voter_state(*reason) as i32)),
        non_voting_reasons: Vec::from_iter(reasons.iter().map(|reason| *reason as i32)),
        is_sealed: status.is_sealed,
        write_latency_ms: writes.latency.as_millis() as u64,
        has_failed_write: writes.has_failed,
        clock_offset_us: status.clock_offset_ms.saturating_mul(1000),
        catch_up: status.catch_up.as_ref().map(|progress| CatchUp {
            target_height: encode_height(progress.target),
            received_bytes: progress.received_bytes,
            completed_fraction: progress.fraction,
        }),
        evidence: status.evidence.iter().map(encode_field).collect(),
        closed_lanes: status.closed_lanes.iter().map(u32::from).collect(),
        version: curlew_server::VERSION.to_owned(),
        wide_area_catch_up_bytes: status.counters.wide_area_catch_up_bytes,
        announced_request_count: status.counters.announced_request_count,
        usage: Some(crate::metrics::read_own_usage()),
        ..NodeStatus::default()
    };
    if let Some(view) = shared.publisher.get_view() {
        node_status.height = encode_height(view.get_height());
        node_status.certificate = encode_field(&view.get_certificate().to_wire());
        node_status.age_ms = Some(shared.get_view_age(&view).as_millis() as u64);
        node_status.route_count = view.get_table().get_route_count() as u64;
        node_status.entry_count = view.get_table().get_entry_count() as u64;
    }
    node_status
}

#[tonic::async_trait]
impl Monitor for MonitorService {
    async fn get_status(
        &self,
        _: Request<GetStatusRequest>,
    ) -> Result<Response<NodeStatus>, tonic::Status> {
        Ok(Response::new(build_node_status(
            &self.0,
            &self.0.get_status().protocol,
        )))
    }
}
