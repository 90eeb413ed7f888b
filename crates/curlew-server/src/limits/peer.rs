//! The remote end of one connection, as the limits see it.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use tokio_util::sync::CancellationToken;

/// Identifies the nested groups of a connection: credential, network, address, and the connection itself.
/// During a handshake, an address has one more level.
pub(super) type GroupPath = Vec<u128>;

pub(crate) struct Peer {
    pub(super) path: GroupPath,
    /// The connection's task ends when this is cancelled.
    pub closure: CancellationToken,
    /// Nanoseconds since an arbitrary instant.
    active_at_ns: AtomicU64,
}

impl Peer {
    /// `credential_id` is 0 before authentication. The connection closes at `shutdown` at the latest.
    pub fn new(credential_id: u128, address: IpAddr, shutdown: &CancellationToken) -> Arc<Self> {
        static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
        // One site usually has a whole IPv4 /24 or IPv6 /48.
        let (address, host_bit_count) = match address.to_canonical() {
            IpAddr::V4(address) => (address.to_ipv6_mapped().to_bits(), 8),
            IpAddr::V6(address) => (address.to_bits(), 80),
        };
        let network = address >> host_bit_count << host_bit_count;
        let connection_id = CONNECTION_COUNT.fetch_add(1, Ordering::Relaxed);
        let peer = Self {
            path: vec![credential_id, network, address, connection_id.into()],
            closure: shutdown.child_token(),
            active_at_ns: AtomicU64::new(0),
        };
        peer.record_activity();
        Arc::new(peer)
    }

    /// Returns the same connection in the groups of its unverified claims. `claimed_id` only divides
    /// its address's share, so false claims gain nothing against other addresses.
    pub fn with_handshake_claims(&self, has_cluster_file: bool, claimed_id: u128) -> Arc<Self> {
        let mut path = self.path.clone();
        path[0] = has_cluster_file.into();
        path.insert(path.len() - 1, claimed_id);
        Arc::new(Self {
            path,
            closure: self.closure.clone(),
            active_at_ns: self.get_activity_time().into(),
        })
    }

    pub fn get_credential_id(&self) -> u128 {
        self.path[0]
    }

    pub fn record_activity(&self) {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        let now_ns = ORIGIN.elapsed().as_nanos() as u64;
        self.active_at_ns.store(now_ns, Ordering::Relaxed);
    }

    pub(super) fn get_activity_time(&self) -> u64 {
        self.active_at_ns.load(Ordering::Relaxed)
    }

    #[cfg(test)]
    pub fn from_text(credential_id: u128, address: &str) -> Arc<Self> {
        Self::new(credential_id, address.parse().unwrap(), &Default::default())
    }
}
