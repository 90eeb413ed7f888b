//! Measurements of the gRPC server. `docs/edge-relay.md` lists them.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// Clones share their values. [`Self::register`] describes each field.
#[derive(Clone, Debug, Default)]
pub struct ServerMetrics {
    pub connections: Gauge,
    pub subscribers: Gauge,
    pub transfers: Gauge,
    pub cached_delta_bytes: Gauge,
    pub relays: Gauge,
    pub relays_behind: Gauge,
    pub relays_with_errors: Gauge,
    pub relay_max_lag_seconds: Gauge<f64, AtomicU64>,
    pub failed_handshakes: Counter,
    pub refusals: Counter,
    pub evictions: Counter,
    pub reads: Counter,
    pub encoded_deltas: Counter,
    pub merged_deltas: Counter,
    pub snapshots: Counter,
    pub sent_delta_bytes: Counter,
    pub sent_chunk_bytes: Counter,
}

impl ServerMetrics {
    /// Adds every metric to `registry`, with the prefix `server`.
    #[rustfmt::skip]
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("server");
        for (name, help, gauge) in [
            ("connections", "Open gRPC connections", &self.connections),
            ("subscribers", "Open subscriptions", &self.subscribers),
            ("transfers", "Admitted table transfers", &self.transfers),
            ("cached_delta_bytes", "Size of the deltas kept for subscribers", &self.cached_delta_bytes),
            ("relays", "Relays that report through this server and are not silent", &self.relays),
            ("relays_behind", "Those whose installed view is over 2 s old", &self.relays_behind),
            ("relays_with_errors", "Those that report an error", &self.relays_with_errors),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register("relay_max_lag_seconds", "Age of the oldest view that one of those relays has installed", self.relay_max_lag_seconds.clone());
        for (name, help, counter) in [
            ("failed_handshakes", "TLS handshakes that failed or timed out", &self.failed_handshakes),
            ("refusals", "Calls refused at a limit", &self.refusals),
            ("evictions", "gRPC connections closed to admit another client at a limit", &self.evictions),
            ("reads", "Reads answered with a proof", &self.reads),
            ("encoded_deltas", "Deltas encoded", &self.encoded_deltas),
            ("merged_deltas", "Deltas encoded for lagging subscribers", &self.merged_deltas),
            ("snapshots", "Tables encoded for transfers", &self.snapshots),
            ("sent_delta_bytes", "Bytes of the messages with deltas sent to subscribers", &self.sent_delta_bytes),
            ("sent_chunk_bytes", "Bytes of chunks sent in transfers", &self.sent_chunk_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
