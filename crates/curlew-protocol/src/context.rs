//! What every component needs while it handles an event: identity, time, term and the outbox.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{
    Cluster, Evidence, Height, NodeIndex, NodeSet, Signer, TermCertificate, WireTermCertificate,
};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::interface::{Counters, Now, ReplicaConfig};
use crate::outbox::{Effect, Outbox};
use crate::tuning::DELTA;

#[derive(Default)]
pub(crate) struct Penalties {
    /// The end of each peer's latest ban.
    pub bans: BTreeMap<NodeIndex, Duration>,
    pub evidence: BTreeMap<NodeIndex, Evidence>,
}

/// A term has two nodes that may propose: the primary in the even ranges of sequences, and the backup
/// in the odd ones. The one that does not own the current range is the standby.
pub(crate) struct Term {
    pub certificate: TermCertificate,
    pub primary: NodeIndex,
    pub backup: Option<NodeIndex>,
    /// The range that this node follows. It never decreases.
    pub range: u32,
}

impl Term {
    pub fn new(certificate: TermCertificate, cluster: &Cluster) -> Self {
        Self {
            primary: certificate.get_proposer(cluster),
            backup: certificate.get_backup(cluster),
            range: 0,
            certificate,
        }
    }

    pub fn get_owner(&self, range: u32) -> Option<NodeIndex> {
        [Some(self.primary), self.backup][range as usize % 2]
    }
}

pub(crate) struct Context {
    pub cluster: Arc<Cluster>,
    pub node: NodeIndex,
    pub signer: Arc<dyn Signer>,
    pub rng: ChaCha12Rng,
    /// The monotonic time of the event.
    pub now: Duration,
    pub unix_us: u64,
    /// `None` in term 0. Only the pacemaker changes it.
    pub term: Option<Term>,
    /// The current bound on a one-way delay. Only the pacemaker sets it.
    pub delay_bound: Duration,
    /// The peers of the last `Event::Congested` for stream messages, and those for any messages.
    pub congested_peers: NodeSet,
    pub backlogged_peers: NodeSet,
    pub outbox: Outbox,
    pub penalties: Penalties,
    pub counters: Counters,
    pub sig: [f64; 4],
    pub patience: f64,
}

impl Context {
    pub fn new(config: ReplicaConfig, now: Now) -> Self {
        Self {
            cluster: config.cluster,
            node: config.node,
            signer: config.signer,
            rng: ChaCha12Rng::from_seed(config.seed),
            now: now.monotonic,
            unix_us: now.unix_us,
            term: None,
            delay_bound: DELTA,
            congested_peers: NodeSet::default(),
            backlogged_peers: NodeSet::default(),
            outbox: Outbox::default(),
            penalties: Penalties::default(),
            counters: Counters::default(),
 sig: [0.0;4], patience: 1.0,
        }
    }

    pub fn lend_to_safety(&mut self) -> curlew_safety::Context<'_, Effect> {
        curlew_safety::Context {
            cluster: &self.cluster,
            node: self.node,
            signer: &*self.signer,
            rng: &mut self.rng,
            now: self.now,
            unix_us: self.unix_us,
            term_certificate: self.term.as_ref().map(|term| &term.certificate),
            outputs: &mut self.outbox.queue,
        }
    }

    /// Returns the current length of a timeout from [`crate::tuning`].
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.delay_bound.div_duration_f64(DELTA))
    }

    /// Returns whether the scaled `timeout` has passed since `started_at`.
    pub fn has_expired(&self, started_at: Duration, timeout: Duration) -> bool {
        self.now >= started_at + self.scale_timeout(timeout)
    }

    pub fn get_term(&self) -> u64 {
        (self.term.as_ref()).map_or(0, |term| term.certificate.get_term())
    }

    pub fn get_term_certificate(&self) -> Option<WireTermCertificate> {
        (self.term.as_ref()).map(|term| term.certificate.to_wire())
    }

    pub fn get_range(&self) -> u32 {
        self.term.as_ref().map_or(0, |term| term.range)
    }

    /// Returns the height below the first proposal of the current range.
    pub fn get_range_start(&self) -> Height {
        let sequence = u64::from(self.get_range()) << u32::BITS;
        Height::new(self.cluster.get_epoch(), self.get_term(), sequence)
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        self.term.as_ref()?.get_owner(self.get_range())
    }

    pub fn get_standby(&self) -> Option<NodeIndex> {
        self.term.as_ref()?.get_owner(self.get_range() ^ 1)
    }

    pub fn get_other_nodes(&self) -> NodeSet {
        self.cluster.get_all_nodes() - NodeSet::from_node(self.node)
    }

    /// Returns the nodes in `node`'s region, `node` included.
    pub fn get_region_members(&self, node: NodeIndex) -> NodeSet {
        self.cluster.get_region_nodes(self.cluster.get_region(node))
    }

    pub fn get_region_peers(&self) -> NodeSet {
        self.get_region_members(self.node) & self.get_other_nodes()
    }
}
