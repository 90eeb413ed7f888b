//! The leases and drains of the served view, for the status page and the metrics.

use curlew_types::{Availability, OriginState, OriginStates};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use crate::shared::Shared;

fn read_states(shared: &Shared) -> Option<OriginStates> {
    let view = shared.publisher.get_view()?;
    let cluster = (shared.cluster).select_epoch(view.get_certificate().get_header().cluster_hash);
    Some(OriginStates::new(
        cluster,
        &view.get_table().list_controls(),
    ))
}

/// Adds `origins` and `next_hop_drains`, which are empty without a view.
pub(super) fn add_origin_fields(shared: &Shared, mut status: Value) -> Value {
    let states = read_states(shared);
    let origins = states.iter().flat_map(|states| &states.origins);
    status["origins"] = origins.map(OriginState::to_json).collect();
    status["next_hop_drains"] =
        states.map_or(json!([]), |states| states.describe_next_hop_drains());
    status
}

#[rustfmt::skip]
pub(super) fn register_origin_gauges(registry: &mut Registry, shared: &Shared) {
    let Some(states) = read_states(shared) else {
        return;
    };
    let [stale, drained] = [(); 2].map(|()| Family::<_, Gauge>::default());
    let origins = states.origins.iter().map(|state| (state.origin.name.clone(), state.availability));
    // With `default`, which is always live, every cluster has the series that the alerts read.
    for (name, availability) in origins.chain([("default".into(), Availability::default())]) {
        let labels = [("origin", name)];
        stale.get_or_create(&labels).set(availability.is_stale.into());
        drained.get_or_create(&labels).set(availability.is_drained.into());
    }
    registry.register("origin_stale", "1 while the origin's lease is not live", stale);
    registry.register("origin_drained", "1 while the origin is drained", drained);
    registry.register("drained_next_hops", "Next hops that are drained", ConstGauge::new(states.next_hop_drains.len() as i64));
    registry.register("lease_clock_seconds", "The lease clock of the served view", ConstGauge::new(states.lease_clock_ms as f64 / 1e3));
}
