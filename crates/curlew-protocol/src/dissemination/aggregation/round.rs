//! The signatures collected for one header.

use std::time::Duration;

use curlew_types::{Cluster, Header, NodeIndex, NodeSet, PartialCertificate};

/// A vote or a partial certificate.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Part {
    pub sender: NodeIndex,
    pub signed: PartialCertificate,
    /// The sender has added other nodes' votes without verifying them, so an honest one may have sent an invalid part.
    pub is_optimistic: bool,
}

/// At most one part per sender.
#[derive(Default)]
pub(super) struct Parts {
    parts: Vec<Part>,
    senders: NodeSet,
    /// The senders whose part needs no verification by itself: this node's, and those that have passed one.
    verified: NodeSet,
}

impl Parts {
    pub fn get(&self, sender: NodeIndex) -> Option<&Part> {
        self.parts.iter().find(|part| part.sender == sender)
    }

    pub fn insert(&mut self, part: Part, is_own: bool) {
        self.remove(part.sender);
        self.senders.insert(part.sender);
        if is_own {
            self.verified.insert(part.sender);
        }
        self.parts.push(part);
    }

    pub fn remove(&mut self, sender: NodeIndex) {
        self.parts.retain(|part| part.sender != sender);
        self.senders.remove(sender);
        self.verified.remove(sender);
    }

    /// Returns whether `sender` had an optimistic part.
    pub fn remove_optimistic(&mut self, sender: NodeIndex) -> bool {
        let is_optimistic = self.get(sender).is_some_and(|part| part.is_optimistic);
        if is_optimistic {
            self.remove(sender);
        }
        is_optimistic
    }

    pub fn select(&self, senders: NodeSet) -> impl Iterator<Item = &PartialCertificate> {
        (self.parts.iter())
            .filter_map(move |part| senders.contains(part.sender).then_some(&part.signed))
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

    /// Iterates over the parts that may go into an aggregate without being verified.
    pub fn iter_trusted(&self, suspects: NodeSet) -> impl Iterator<Item = &Part> {
        let senders = self.senders - suspects - self.verified;
        (self.parts.iter()).filter(move |part| senders.contains(part.sender))
    }

    pub fn verify_part(&mut self, part: &Part, cluster: &Cluster) -> bool {
        let is_valid = part.signed.verify(cluster).is_ok();
        if is_valid && self.get(part.sender) == Some(part) {
            self.verified.insert(part.sender);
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
