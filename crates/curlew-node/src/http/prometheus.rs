//! The `/metrics` endpoint. `docs/monitoring.md` lists every metric.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use curlew_protocol::{Role, Status};
use curlew_rpc::proto::node_status::NonVotingReason;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::metrics::{Metrics, read_own_usage};
use crate::readiness::{check_reads, check_writes};
use crate::shared::{Shared, StatusSnapshot};
use crate::voters::{Voters, get_reason_name};

pub(super) async fn export_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("curlew");
    let status = shared.get_status();
    register_status_gauges(&mut registry, &shared, &status);
    register_status_counters(&mut registry, &status);
    register_measurements(&mut registry, &shared.metrics);
    register_usage(&mut registry);
    super::origins::register_origin_gauges(&mut registry, &shared);
    shared.publisher.get_metrics().register(&mut registry);
    curlew_server::build_metrics_response(registry)
}

pub(super) async fn export_standby_metrics(epoch: u64) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("curlew");
    registry.register(
        "standby",
        "1 while the node is not a member of its epoch",
        ConstGauge::new(1),
    );
    registry.register("epoch", "Current epoch", ConstGauge::new(epoch as f64));
    curlew_server::build_metrics_response(registry)
}

fn register_status_gauges(registry: &mut Registry, shared: &Shared, snapshot: &StatusSnapshot) {
    let (cluster, status): (_, &Status) = (&shared.cluster, &snapshot.protocol);
    let voters = Voters::from_status(shared, status);
    let own_reason = voters.get_reasons()[usize::from(shared.node)];
    let reasons = Family::<_, Gauge>::default();
    if let Some(name) = get_reason_name(own_reason) {
        reasons.get_or_create(&[("reason", name)]).set(1);
    }
    registry.register(
        "non_voting",
        "1 for the reason why the node cannot vote",
        reasons,
    );
    #[rustfmt::skip]
    let mut gauges = vec![
        ("node_index", "Index of this node in the cluster file", f64::from(shared.node)),
        ("uptime_seconds", "Time since the node started", shared.clock.get_now().monotonic.as_secs_f64()),
        ("read_ready", "1 if the node serves a view", check_reads(shared, None).is_ok().into()),
        ("write_ready", "1 if the node votes and commits", check_writes(shared, status).is_ok().into()),
        ("write_latency_estimate_seconds", "Time that a write would take now", shared.metrics.writes.get_health(status).latency.as_secs_f64()),
        ("voting", "1 while the node can vote in time", (own_reason == NonVotingReason::None).into()),
        ("disk_lost", "1 while the node recovers from a lost disk", (status.role == Role::Lost).into()),
        ("sealed", "1 while the node has stopped voting for an epoch change", status.is_sealed.into()),
        ("catching_up", "1 while the node fetches a newer table", status.catch_up.is_some().into()),
        ("proposer", "1 if this node is the proposer", (status.proposer == Some(shared.node)).into()),
        ("epoch", "Current epoch", cluster.get_epoch() as f64),
        ("term", "Current term", status.term as f64),
        ("nodes", "Nodes in the cluster file", cluster.get_node_count() as f64),
        ("quorum", "Votes in a certificate", cluster.get_quorum() as f64),
        ("quorum_margin", "Reachable nodes that can vote, minus the quorum", voters.get_quorum_margin() as f64),
        ("lost_nodes", "Reachable nodes with a lost disk", voters.filter_nodes(NonVotingReason::LostDisk).len() as f64),
        ("connected_peers", "Peers whose direct link is up", status.peers.len() as f64),
        ("clock_offset_seconds", "This clock minus the median of the peers", status.clock_offset_ms as f64 / 1e3),
        ("equivocating_nodes", "Nodes that signed conflicting messages", (status.closed_lanes | status.evidence.iter().map(curlew_types::Evidence::get_node).collect()).len() as f64),
        ("pending_requests", "Requests voted for and undecided", status.pending_request_count as f64),
        ("forwarded_requests", "Requests forwarded and undecided", status.forwarded_request_count as f64),
        ("max_entries", "The cluster file's max_entry_count", cluster.get_file().max_entry_count as f64),
        ("log_bytes", "Size of the write-ahead log", snapshot.storage.log_bytes as f64),
    ];
    if let Some(view) = shared.publisher.get_view() {
        let table = view.get_table();
        #[rustfmt::skip]
        gauges.extend([
            ("view_age_seconds", "Age of the served view", shared.get_view_age(&view).as_secs_f64()),
            ("routes", "Live routes in the served view", table.get_route_count() as f64),
            ("entries", "Live routes and tombstones in the served view", table.get_entry_count() as f64),
        ]);
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_status_counters(registry: &mut Registry, snapshot: &StatusSnapshot) {
    let totals = &snapshot.protocol.counters;
    #[rustfmt::skip]
    let counters = [
        ("proposals", "Proposals sent", totals.proposal_count),
        ("votes", "Votes signed", totals.vote_count),
        ("nacks", "Proposals refused", totals.nack_count),
        ("adoptions", "Decided views adopted", totals.adoption_count),
        ("term_changes", "Terms entered", totals.term_change_count),
        ("takeovers", "Changes of the proposer within a term", totals.takeover_count),
        ("escalated_requests", "Requests that took the node's lane", totals.announced_request_count),
        ("relayed_messages", "Messages routed around a cut link", totals.bypassed_message_count),
        ("wide_area_catch_up_bytes", "Catch-up bytes sent to other regions", totals.wide_area_catch_up_bytes),
        ("snapshots", "Snapshots written", snapshot.storage.snapshot_count),
    ];
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
}

#[rustfmt::skip]
fn register_usage(registry: &mut Registry) {
    let usage = read_own_usage();
    registry.register("cpu_seconds", "CPU time of the process", ConstCounter::new(usage.cpu_time_us as f64 / 1e6));
    registry.register("resident_bytes", "Resident memory of the process", ConstGauge::new(usage.resident_bytes as f64));
    registry.register("bls_verifications", "BLS pairing checks", ConstCounter::new(usage.bls_verification_count));
    registry.register("ed25519_verifications", "Ed25519 signatures verified", ConstCounter::new(usage.ed25519_verification_count));
}

#[rustfmt::skip]
fn register_measurements(registry: &mut Registry, metrics: &Metrics) {
    registry.register("requests", "Submitted requests by result", metrics.requests.clone());
    registry.register("committed_updates", "Updates in receipts issued", metrics.committed_updates.clone());
    registry.register("commit_phase_seconds", "Duration of each phase of a commit", metrics.phases.histograms.clone());
    registry.register("peer_unsent_datagrams", "UDP datagrams that the kernel refused", metrics.unsent_datagrams.clone());
    registry.register("peer_handshakes", "QUIC handshakes started", metrics.handshakes.clone());
    registry.register("peer_bans", "Temporary bans of peers", metrics.bans.clone());
    for (name, help, histogram) in [
        ("commit_latency_seconds", "From a request's arrival to its receipt", &metrics.commit_latency.histogram),
        ("view_latency_seconds", "From a view's proposal until it is served", &metrics.view_latency.histogram),
        ("log_sync_seconds", "Duration of a log write with its fsync", &metrics.sync_duration),
        ("event_seconds", "Time that the protocol thread spent on an event", &metrics.event_duration),
    ] {
        registry.register(name, help, histogram.clone());
    }
    for (prefix, traffic) in [("peer_sent", &metrics.sent), ("peer_received", &metrics.received)] {
        let registry = registry.sub_registry_with_prefix(prefix);
        registry.register("messages", "Protocol messages", traffic.messages.clone());
        registry.register("dropped_messages", "Messages discarded", traffic.dropped_messages.clone());
        registry.register("datagrams", "UDP datagrams", traffic.datagrams.clone());
        registry.register("bytes", "UDP payload bytes", traffic.bytes.clone());
        registry.register("queued_bytes", "Bytes of queued messages", traffic.queued_bytes.clone());
    }
}
