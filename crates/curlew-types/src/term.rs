//! Term votes and term certificates (`docs/protocol.md` section 6).
//!
//! A term certificate is a threshold signature: every quorum of votes gives the same bytes, and
//! fewer votes reveal nothing about them. Its hash therefore selects an unpredictable proposer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BlsSignature, Cluster, Error, Hash, NodeIndex, NodeSet, RegionIndex, Result, Signer,
    encode_borsh,
};

fn build_message(cluster: &Cluster, term: u64) -> Vec<u8> {
    encode_borsh(&(cluster.get_hash(), term))
}

/// The nodes that can be a term's proposer. The term's number, modulo twice the number of regions,
/// encodes them, so a quorum chooses the candidates by the term that it votes for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Candidates {
    /// To move the role to a region with a lower commit latency.
    Inside(RegionIndex),
    /// To replace a failed proposer of that region.
    Outside(RegionIndex),
}

impl Candidates {
    /// Returns the number of consecutive terms that hold each value once.
    pub fn get_period(cluster: &Cluster) -> u64 {
        2 * cluster.get_region_count() as u64
    }

    pub fn from_term(cluster: &Cluster, term: u64) -> Self {
        let index = (term % Self::get_period(cluster)) as usize;
        (index.checked_sub(cluster.get_region_count())).map_or(Self::Inside(index), Self::Outside)
    }

    /// Returns the lowest term above `term` that has these candidates.
    pub fn find_next_term(self, cluster: &Cluster, term: u64) -> u64 {
        (term + 1..=term + Self::get_period(cluster))
            .find(|next| Self::from_term(cluster, *next) == self)
            .expect("the region is in the cluster")
    }

    pub fn get_nodes(self, cluster: &Cluster) -> NodeSet {
        match self {
            Self::Inside(region) => cluster.get_region_nodes(region),
            Self::Outside(region) => cluster.get_all_nodes() - cluster.get_region_nodes(region),
        }
    }
}

/// One node's vote to enter `term`, not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermVote {
    pub term: u64,
    pub node: NodeIndex,
    pub share: BlsSignature,
}

impl TermVote {
    pub fn sign(cluster: &Cluster, term: u64, node: NodeIndex, signer: &dyn Signer) -> Self {
        Self {
            term,
            node,
            share: signer.sign_term(&build_message(cluster, term)),
        }
    }

    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        cluster.check_node(self.node)?;
        if !cluster.get_verifier().verify_term_share(
            self.node,
            &build_message(cluster, self.term),
            &self.share,
        ) {
            return Err(Error::InvalidSignature("term vote"));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WireTermCertificate {
    pub term: u64,
    pub signature: BlsSignature,
}

/// Proof that a quorum voted for a term. It encodes like [`WireTermCertificate`] and has no decoder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct TermCertificate(WireTermCertificate);

impl TermCertificate {
    pub fn get_term(&self) -> u64 {
        self.0.term
    }

    pub fn to_wire(&self) -> WireTermCertificate {
        self.0.clone()
    }

    /// The signature's hash selects one of the term's candidates.
    pub fn get_proposer(&self, cluster: &Cluster) -> NodeIndex {
        let nodes = Candidates::from_term(cluster, self.0.term).get_nodes(cluster);
        self.draw_node(nodes, 0).expect("no region is empty")
    }

    /// It also selects the proposer's backup among the other nodes of that region, if there are any.
    pub fn get_backup(&self, cluster: &Cluster) -> Option<NodeIndex> {
        let proposer = self.get_proposer(cluster);
        let nodes = cluster.get_region_nodes(cluster.get_region(proposer));
        self.draw_node(nodes - NodeSet::from_node(proposer), 8)
    }

    /// Uses the eight bytes of the hash from `offset` on.
    fn draw_node(&self, nodes: NodeSet, offset: usize) -> Option<NodeIndex> {
        let hash = Hash::compute(&self.0.signature.0);
        let random = u64::from_le_bytes(std::array::from_fn(|index| hash.0[offset + index]));
        (nodes.iter()).nth(random.checked_rem(nodes.len() as u64)? as usize)
    }
}

pub fn verify_term_certificate(
    wire: WireTermCertificate,
    cluster: &Cluster,
) -> Result<TermCertificate> {
    if !cluster
        .get_verifier()
        .verify_term_signature(&build_message(cluster, wire.term), &wire.signature)
    {
        return Err(Error::InvalidSignature("term certificate"));
    }
    Ok(TermCertificate(wire))
}

/// Combines the first quorum of `votes`, which are unverified, for one term and from distinct nodes.
/// Returns `None` if they are too few, or if one of those shares is invalid.
pub fn combine_term_votes(votes: &[TermVote], cluster: &Cluster) -> Option<TermCertificate> {
    let votes = votes.get(..cluster.get_quorum())?;
    let shares: Vec<_> = votes.iter().map(|vote| (vote.node, vote.share)).collect();
    let signature = cluster.get_verifier().combine_term_shares(&shares)?;
    let term = votes[0].term;
    verify_term_certificate(WireTermCertificate { term, signature }, cluster).ok()
}
