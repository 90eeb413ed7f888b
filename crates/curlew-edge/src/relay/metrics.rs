//! Prometheus metrics of a relay. `docs/edge-relay.md` lists them.

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::State;

const INSTALL_AGE_BUCKETS_S: [f64; 10] = [0.1, 0.2, 0.25, 0.3, 0.4, 0.5, 0.75, 1.0, 2.0, 5.0];

pub(super) struct RelayMetrics {
    pub install_age: Histogram,
    pub storage_errors: Counter,
}

impl Default for RelayMetrics {
    fn default() -> Self {
        Self {
            install_age: Histogram::new(INSTALL_AGE_BUCKETS_S),
            storage_errors: Counter::default(),
        }
    }
}

#[rustfmt::skip]
pub(super) fn build_registry(state: &State) -> Registry {
    let (metrics, follower) = (&state.metrics, state.follower_status.borrow().clone());
    let kernel = state.kernel_status.lock().clone();
    let mut root = Registry::with_prefix("curlew");
    state.publisher.get_metrics().register(&mut root);
    let registry = root.sub_registry_with_prefix("edge");

    let mut gauges = vec![
        ("ready", "1 while the readiness check passes", f64::from(state.check_readiness().is_ok())),
        ("subscribed", "1 while the relay has an upstream", follower.upstream.is_some().into()),
        ("down_next_hops", "Next hops reported as down", state.resolver.borrow().down_next_hops.len() as f64),
        ("failed_gateways", "Gateways that answer no neighbor request", state.resolver.borrow().failed_gateways.len() as f64),
        ("kernel_routes", "Routes installed in the kernel", kernel.route_count as f64),
        ("kernel_pending_routes", "Prefixes that wait for a kernel update", kernel.pending_count as f64),
        ("unresolved_routes", "Routes of which no next hop resolves", kernel.unresolved_route_count as f64),
    ];
    if let Some(view) = state.publisher.get_view() {
        gauges.extend([
            ("view_age_seconds", "Age of the served view", state.freshness.get_age(&view).as_secs_f64()),
            ("routes", "Live routes in the installed view", view.get_table().get_route_count() as f64),
        ]);
    }
    if let Some(certificate) = state.get_installed_certificate() {
        let age = state.freshness.get_certificate_age(&certificate);
        gauges.push(("installed_view_age_seconds", "Age of the newest view that the data plane has in full", age.as_secs_f64()));
    }
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("subscriptions", "Subscriptions opened", follower.subscription_count),
        ("invalid_sources", "Subscriptions ended by invalid data", follower.invalid_upstream_count),
        ("transfers", "Table transfers started", follower.transfer_count),
        ("received_delta_bytes", "Bytes of deltas and certificates received", follower.delta_bytes),
        ("received_chunk_bytes", "Bytes of chunks received", follower.chunk_bytes),
        ("storage_errors", "Failed writes of a view", metrics.storage_errors.get()),
        ("kernel_errors", "Netlink requests that failed", kernel.error_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("install_age_seconds", "Age of each view when it was installed", metrics.install_age.clone());
    root
}
