//! Changing the proposer (`docs/protocol.md` section 6): the current term, complaints and term votes.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet, TermCertificate, TermVote, combine_term_votes};
use rand::{Rng, RngExt};

use crate::interface::ReplicaConfig;

const COMPLAINT_LIFETIME: Duration = Duration::from_secs(1);
/// A preference arrives in heartbeats, one per second.
const PREFERENCE_LIFETIME: Duration = Duration::from_millis(2300);
/// Mean interval at which one more node begins to verify single shares. That costs a pairing per
/// share, and the first node to finish sends the term certificate to the others.
const SHARE_CHECK_SPACING: Duration = Duration::from_millis(30);

/// What is known about one term above the current one.
#[derive(Default)]
struct Election {
    /// When each node's complaint or preference expires.
    supporters: BTreeMap<NodeIndex, Duration>,
    /// Authenticated by the link. The shares are verified only when they are combined.
    votes: BTreeMap<NodeIndex, TermVote>,
    /// `Some` once a combination has failed: when this node begins to verify single shares.
    check_shares_at: Option<Duration>,
    /// The nodes whose shares have been verified singly.
    verified: NodeSet,
}

impl Election {
    fn select_quorum(&self, quorum: usize) -> Option<Vec<TermVote>> {
        let votes = (self.votes.values())
            .filter(|vote| self.check_shares_at.is_none() || self.verified.contains(vote.node));
        (votes.clone().count() >= quorum).then(|| votes.cloned().collect())
    }

    fn get_check_deadline(&self) -> Option<Duration> {
        self.check_shares_at
            .filter(|_| self.verified.len() < self.votes.len())
    }
}

pub(crate) struct Terms {
    config: ReplicaConfig,
    /// The current term's certificate and proposer. Term 0 has neither.
    current: Option<(TermCertificate, NodeIndex)>,
    elections: BTreeMap<u64, Election>,
}

impl Terms {
    pub fn new(config: ReplicaConfig, certificate: Option<TermCertificate>) -> Self {
        let mut terms = Self {
            config,
            current: None,
            elections: BTreeMap::new(),
        };
        if let Some(certificate) = certificate {
            terms.enter_term(certificate);
        }
        terms
    }

    pub fn get_term(&self) -> u64 {
        self.get_certificate().map_or(0, TermCertificate::get_term)
    }

    pub fn get_certificate(&self) -> Option<&TermCertificate> {
        self.current.as_ref().map(|(certificate, _)| certificate)
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        self.current.as_ref().map(|(_, proposer)| *proposer)
    }

    pub fn enter_term(&mut self, certificate: TermCertificate) {
        self.elections.retain(|term, election| {
            election.supporters.clear();
            *term > certificate.get_term()
        });
        let proposer = certificate.get_proposer(&self.config.cluster);
        self.current = Some((certificate, proposer));
    }

    /// One term per region is electable, which bounds the state that peers can create.
    fn get_election(&mut self, term: u64) -> Option<&mut Election> {
        let distance = term.checked_sub(self.get_term())?;
        (1..=self.config.cluster.get_region_count() as u64)
            .contains(&distance)
            .then(|| self.elections.entry(term).or_default())
    }

    fn add_supporter(&mut self, node: NodeIndex, term: u64, expires_at: Duration) {
        if let Some(election) = self.get_election(term) {
            let expiry = election.supporters.entry(node).or_default();
            *expiry = expires_at.max(*expiry);
        }
    }

    pub fn add_complaint(&mut self, node: NodeIndex, term: u64, now: Duration) {
        if term == self.get_term() {
            self.add_supporter(node, term + 1, now + COMPLAINT_LIFETIME);
        }
    }

    /// Records that `node`, which is in the current term, prefers the region of `preferred_term`.
    pub fn add_preference(&mut self, node: NodeIndex, preferred_term: u64, now: Duration) {
        self.add_supporter(node, preferred_term, now + PREFERENCE_LIFETIME);
    }

    pub fn add_vote(&mut self, vote: TermVote) {
        if let Some(election) = self.get_election(vote.term) {
            election.votes.entry(vote.node).or_insert(vote);
        }
    }

    pub fn list_own_votes(&self) -> Vec<TermVote> {
        self.elections
            .values()
            .filter_map(|election| election.votes.get(&self.config.node))
            .cloned()
            .collect()
    }

    /// Signs a term vote once a term has `q` current supporters or `f + 1` votes.
    pub fn sign_due_vote(&mut self, now: Duration) -> Option<TermVote> {
        let ReplicaConfig {
            cluster,
            node,
            signer,
            ..
        } = &self.config;
        let (term, election) = self.elections.iter_mut().find(|(_, election)| {
            let supporter_count = election
                .supporters
                .values()
                .filter(|expiry| now < **expiry)
                .count();
            !election.votes.contains_key(node)
                && (supporter_count >= cluster.get_quorum()
                    || election.votes.len() > cluster.get_max_faulty_count())
        })?;
        let vote = TermVote::sign(cluster, *term, *node, &**signer);
        election.votes.insert(*node, vote.clone());
        Some(vote)
    }

    /// Combines `q` term votes: unverified ones at first, and only verified ones after a failure.
    pub fn combine_votes(&mut self, now: Duration, rng: &mut impl Rng) -> Option<TermCertificate> {
        let cluster = &self.config.cluster;
        self.elections
            .iter_mut()
            .rev()
            .find_map(|(term, election)| {
                let votes = election.select_quorum(cluster.get_quorum())?;
                let certificate = combine_term_votes(&votes, cluster);
                if certificate.is_none() {
                    // The proposer's region starts sooner, since the proposer needs the certificate first.
                    let region_nodes = cluster.get_region_nodes(cluster.get_term_region(*term));
                    let node_count = if region_nodes.contains(self.config.node) {
                        region_nodes.len()
                    } else {
                        cluster.get_node_count()
                    };
                    let delay = SHARE_CHECK_SPACING * rng.random_range(0..node_count as u32);
                    election.check_shares_at = Some(now + delay);
                }
                certificate
            })
    }

    pub fn get_share_check_deadline(&self) -> Option<Duration> {
        self.elections
            .values()
            .filter_map(Election::get_check_deadline)
            .min()
    }

    /// Verifies one share if that is due. An error is the sender of an invalid share, which is dropped.
    pub fn check_next_share(&mut self, now: Duration) -> Option<Result<(), NodeIndex>> {
        let is_due = |election: &&mut Election| {
            election
                .get_check_deadline()
                .is_some_and(|time| now >= time)
        };
        let election = self.elections.values_mut().find(is_due)?;
        let (&node, vote) =
            (election.votes.iter()).find(|(node, _)| !election.verified.contains(**node))?;
        if vote.verify(&self.config.cluster).is_err() {
            election.votes.remove(&node);
            return Some(Err(node));
        }
        election.verified.insert(node);
        Some(Ok(()))
    }
}
