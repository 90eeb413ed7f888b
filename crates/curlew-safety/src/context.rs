//! What a caller lends to [`crate::Safety`] for one call.

use std::time::Duration;

use curlew_types::{Cluster, NodeIndex, Signer, TermCertificate};
use rand_chacha::ChaCha12Rng;

use crate::OutputQueue;

/// `E` is the caller's type of effects.
pub struct Context<'a, E> {
    pub cluster: &'a Cluster,
    pub node: NodeIndex,
    pub signer: &'a dyn Signer,
    /// Must be unpredictable: the nonces of boot records and probes come from it.
    pub rng: &'a mut ChaCha12Rng,
    /// The monotonic time of the event.
    pub now: Duration,
    pub unix_us: u64,
    /// `None` in term 0.
    pub term_certificate: Option<&'a TermCertificate>,
    pub outputs: &'a mut OutputQueue<E>,
}
