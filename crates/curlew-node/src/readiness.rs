//! Readiness checks for load balancers and rolling restarts.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use curlew_protocol::Status;
use serde::Deserialize;

use crate::shared::Shared;
use crate::voters::{Voters, find_own_reason, get_reason_name};
use crate::write_health::MAX_WRITE_LATENCY;

/// A cluster that commits certifies several views per second, even when it is idle.
const MAX_WRITABLE_VIEW_AGE_MS: u64 = 3000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ReadParameters {
    max_age_ms: Option<u64>,
}

/// Fails if the node serves no view, or one older than `max_age_ms`.
pub(crate) fn check_reads(shared: &Shared, max_age_ms: Option<u64>) -> Result<(), String> {
    let view = shared
        .publisher
        .get_view()
        .ok_or("the node serves no view yet")?;
    let age_ms = shared.get_view_age(&view).as_millis();
    match max_age_ms {
        Some(max_age_ms) if age_ms > max_age_ms.into() => Err(format!(
            "the newest certified view is {age_ms} ms old, above the limit of {max_age_ms} ms"
        )),
        _ => Ok(()),
    }
}

/// Fails unless the node reaches a quorum of voters, votes, and receives fresh certificates.
pub(crate) fn check_writes(shared: &Shared, status: &Status) -> Result<(), String> {
    if status.is_sealed {
        return Err("the epoch is sealed, and the next cluster file has not arrived".into());
    }
    let voter_count = Voters::from_status(shared, status).get_voter_count();
    let quorum = shared.cluster.get_quorum();
    if voter_count < quorum {
        return Err(format!(
            "only {voter_count} of {} nodes can vote, and a quorum needs {quorum}",
            shared.cluster.get_node_count()
        ));
    }
    if let Some(reason) = get_reason_name(find_own_reason(shared, status)) {
        return Err(format!(
            "the node cannot vote: non_voting_reason is {reason}"
        ));
    }
    let latency = shared.metrics.writes.get_health(status).latency;
    if latency > MAX_WRITE_LATENCY {
        return Err(format!(
            "a write takes about {:.1} s, above the limit of {} s",
            latency.as_secs_f64(),
            MAX_WRITE_LATENCY.as_secs()
        ));
    }
    check_reads(shared, Some(MAX_WRITABLE_VIEW_AGE_MS))?;
    if status.has_timed_out_request {
        return Err("the last write has timed out".to_owned());
    }
    Ok(())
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

pub(crate) async fn report_read_readiness(
    State(shared): State<Arc<Shared>>,
    Query(parameters): Query<ReadParameters>,
) -> (StatusCode, String) {
    build_response(check_reads(&shared, parameters.max_age_ms))
}

pub(crate) async fn report_write_readiness(
    State(shared): State<Arc<Shared>>,
) -> (StatusCode, String) {
    let status = &shared.get_status().protocol;
    build_response(check_writes(&shared, status).map_err(|reason| {
        let writes = shared.metrics.writes.get_health(status);
        let problems = Voters::from_status(&shared, status).describe_problems(writes);
        [vec![reason], problems].concat().join("\n")
    }))
}

#[cfg(test)]
mod tests {
    use curlew_protocol::{DurableState, PeerStatus, Replica, ReplicaConfig, StateMachine};
    use curlew_server::build_initial_adoption;
    use curlew_types::genesis::{Spec, generate_cluster};
    use curlew_types::{Header, Height, PartialCertificate, View, Vote, verify_certificate};

    use super::*;
    use crate::clock::Clock;
    use crate::inbox::Inbox;
    use crate::metrics::Metrics;
    use crate::shared::StatusSnapshot;

    /// Returns a voting node that has just published a view with a timestamp ahead of its clock.
    fn build_voting_node() -> (Shared, Status) {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let (cluster, clock) = (Arc::new(generated.cluster), Clock::start());
        let config = ReplicaConfig {
            cluster: cluster.clone(),
            node: 0,
            signer: Arc::new(generated.node_keys[0].clone()),
            seed: [0; 32],
        };
        let mut status =
            Replica::new(config, DurableState::new_genesis(&cluster), clock.get_now()).get_status();
        status.non_voting_reason = None;
        status.peers = Vec::from_iter((1..4).map(|node| PeerStatus {
            node,
            round_trip: None,
            non_voting_reason: None,
        }));
        let header = Header {
            cluster_hash: cluster.get_hash(),
            height: Height::new(1, 1, 1),
            timestamp_us: u64::MAX,
            root: status.table.get_root(),
        };
        let votes = Vec::from_iter(
            ((0..).zip(&generated.node_keys))
                .map(|(node, keys)| Vote::sign(header, node, keys).to_partial()),
        );
        let wire = PartialCertificate::aggregate(&Vec::from_iter(&votes), &cluster).unwrap();
        let view = View::new(
            verify_certificate(wire, &cluster).unwrap(),
            status.table.clone(),
        );
        let shared = Shared {
            cluster,
            node: 0,
            clock,
            inbox: Inbox::new(4).into(),
            metrics: Metrics::new().into(),
            publisher: Default::default(),
            pending_replies: Default::default(),
            seal_replies: tokio::sync::broadcast::Sender::new(1),
            status: Arc::new(StatusSnapshot {
                protocol: status.clone(),
                storage: Default::default(),
                taken_at: std::time::Instant::now(),
            })
            .into(),
        };
        (shared.publisher).publish(build_initial_adoption(view.unwrap()));
        (shared, status)
    }

    #[test]
    fn report_growing_age_of_node_with_slow_clock() {
        let (shared, _) = build_voting_node();
        std::thread::sleep(std::time::Duration::from_millis(20));
        assert!(check_reads(&shared, Some(10)).is_err());
    }

    #[test]
    fn fail_write_readiness_while_protocol_thread_does_not_run() {
        let (shared, status) = build_voting_node();
        *shared.status.lock() = Arc::new(StatusSnapshot {
            protocol: status.clone(),
            storage: Default::default(),
            taken_at: std::time::Instant::now() - MAX_WRITE_LATENCY * 2,
        });
        let expected = "the node cannot vote: non_voting_reason is unresponsive";
        assert_eq!(check_writes(&shared, &status), Err(expected.into()));
    }

    #[test]
    fn fail_write_readiness_after_timeout_despite_fresh_view() {
        let (shared, mut status) = build_voting_node();
        assert_eq!(check_writes(&shared, &status), Ok(()));
        status.has_timed_out_request = true;
        assert_eq!(
            check_writes(&shared, &status),
            Err("the last write has timed out".into())
        );
    }
}
