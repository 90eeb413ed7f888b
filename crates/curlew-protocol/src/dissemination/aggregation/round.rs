//! The signatures collected for one header.

use std::time::Duration;

use curlew_types::{Cluster, Header, NodeIndex, NodeSet, PartialCertificate};

/// At most one vote or partial certificate per sender.
#[derive(Default)]
pub(super) struct Parts {
    parts: Vec<(NodeIndex, PartialCertificate)>,
    senders: NodeSet,
    /// The senders whose part is known to be valid by itself.
    verified: NodeSet,
}

impl Parts {
    pub fn get(&self, sender: NodeIndex) -> Option<&PartialCertificate> {
        self.select(NodeSet::from_node(sender)).next()
    }

    pub fn insert(&mut self, sender: NodeIndex, part: PartialCertificate, is_verified: bool) {
        self.remove(sender);
        self.parts.push((sender, part));
        self.senders.insert(sender);
        if is_verified {
            self.verified.insert(sender);
        }
    }

    pub fn remove(&mut self, sender: NodeIndex) {
        self.parts.retain(|(node, _)| *node != sender);
        self.senders.remove(sender);
        self.verified.remove(sender);
    }

    pub fn select(&self, senders: NodeSet) -> impl Iterator<Item = &PartialCertificate> {
        (self.parts.iter())
            .filter_map(move |(sender, part)| senders.contains(*sender).then_some(part))
    }

    pub fn are_verified(&self, senders: NodeSet) -> bool {
        (senders - self.verified).is_empty()
    }

    /// Returns the senders whose part may go into an aggregate.
    pub fn get_usable_senders(&self, suspects: NodeSet) -> NodeSet {
        (self.senders - suspects) | self.verified
    }

    pub fn find_suspect(&self, suspects: NodeSet) -> Option<NodeIndex> {
        (self.senders - self.get_usable_senders(suspects))
            .iter()
            .next()
    }

    /// Returns the parts that may go into an aggregate without being verified.
    pub fn list_trusted(&self, suspects: NodeSet) -> Vec<(NodeIndex, PartialCertificate)> {
        let senders = self.senders - suspects - self.verified;
        let parts = self
            .parts
            .iter()
            .filter(|(node, _)| senders.contains(*node));
        parts.cloned().collect()
    }

    /// Verifies `failed_part`, or without one the part of `sender`.
    pub fn verify_part(
        &mut self,
        sender: NodeIndex,
        failed_part: Option<PartialCertificate>,
        cluster: &Cluster,
    ) -> bool {
        let part = failed_part.as_ref().or(self.get(sender));
        let is_valid = part.is_some_and(|part| part.verify(cluster).is_ok());
        if is_valid && part == self.get(sender) {
            self.verified.insert(sender);
        }
        is_valid
    }
}

pub(super) struct Round {
    pub header: Header,
    /// The peer whose message opened the round, until the proposal arrives.
    pub opener: Option<NodeIndex>,
    pub opened_at: Duration,
    pub votes: Parts,
    /// Voters with a client that waits for this certificate.
    pub waiters: NodeSet,
    pub partials: Parts,
    /// Where to publish the region's votes; `Some` if the proposal names this node as aggregator.
    pub recipients: Option<NodeSet>,
    pub publish_at: Option<Duration>,
    pub publication_count: usize,
    /// A publication did not wait for its delay, since no further vote was expected.
    pub has_published_early: bool,
}

impl Round {
    pub fn new(header: Header, opener: Option<NodeIndex>, now: Duration) -> Self {
        Self {
            header,
            opener,
            opened_at: now,
            votes: Parts::default(),
            waiters: NodeSet::default(),
            partials: Parts::default(),
            recipients: None,
            publish_at: None,
            publication_count: 0,
            has_published_early: false,
        }
    }

    pub fn has_suspect(&self, suspects: NodeSet) -> bool {
        (self.votes.find_suspect(suspects))
            .or(self.partials.find_suspect(suspects))
            .is_some()
    }

    /// Returns the largest partial certificate of each region and the votes that those lack, if
    /// together they reach the quorum.
    pub fn select_quorum(
        &self,
        suspects: NodeSet,
        cluster: &Cluster,
    ) -> Option<Vec<&PartialCertificate>> {
        let senders = self.partials.get_usable_senders(suspects);
        let mut parts: Vec<_> = (0..cluster.get_region_count())
            .filter_map(|region| {
                (self
                    .partials
                    .select(senders & cluster.get_region_nodes(region)))
                .max_by_key(|partial| partial.signers.len())
            })
            .collect();
        let covered = (parts.iter()).fold(NodeSet::default(), |set, partial| set | partial.signers);
        let voters = self.votes.get_usable_senders(suspects) - covered;
        if (covered | voters).len() < cluster.get_quorum() {
            return None;
        }
        parts.extend(self.votes.select(voters));
        Some(parts)
    }
}
