//! Counts the signature verifications of this process.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static BLS_COUNT: AtomicU64 = AtomicU64::new(0);
static ED25519_COUNT: AtomicU64 = AtomicU64::new(0);

/// Totals since the process started, successful or not. TLS handshakes are not included.
#[derive(Clone, Copy, Debug)]
pub struct VerificationCounts {
    /// Pairing checks. An aggregate or a batch is one check.
    pub bls_count: u64,
    /// Signatures of nodes and operators. Each signature of a batch counts.
    pub ed25519_count: u64,
}

pub fn get_verification_counts() -> VerificationCounts {
    VerificationCounts {
        bls_count: BLS_COUNT.load(Relaxed),
        ed25519_count: ED25519_COUNT.load(Relaxed),
    }
}

pub(crate) fn count_bls_verification() {
    BLS_COUNT.fetch_add(1, Relaxed);
}

pub(crate) fn count_ed25519_verifications(signature_count: usize) {
    ED25519_COUNT.fetch_add(signature_count as u64, Relaxed);
}
