//! Term votes and term certificates (`docs/protocol.md` section 6).
//!
//! A term certificate is a threshold signature: every quorum of votes gives the same bytes, and
//! fewer votes reveal nothing about them. Its hash therefore selects an unpredictable proposer.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlsSignature, Cluster, Error, Hash, NodeIndex, NodeSet, Result, Signer, encode_borsh};

/// Invalid shares are searched in groups of this size, then one by one. Bisection measured slower.
const SHARE_GROUP_SIZE: usize = 8;

fn build_message(cluster: &Cluster, term: u64) -> Vec<u8> {
    encode_borsh(&(cluster.get_hash(), term))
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
        if !cluster.get_verifier().verify_term_shares(
            &build_message(cluster, self.term),
            &[(self.node, self.share)],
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

    /// Regions take turns; the signature's hash selects the node within the region.
    pub fn get_proposer(&self, cluster: &Cluster) -> NodeIndex {
        let nodes =
            cluster.get_region_nodes((self.0.term % cluster.get_region_count() as u64) as usize);
        let hash = Hash::compute(&self.0.signature.0);
        let random = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
        nodes
            .iter()
            .nth((random % nodes.len() as u64) as usize)
            .expect("the index is below the region's size")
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
///
/// On failure returns every node of `votes` whose share is invalid; the caller removes those and
/// tries again. The set is empty if all shares are valid but are not a quorum.
pub fn combine_term_votes(
    votes: &[TermVote],
    cluster: &Cluster,
) -> Result<TermCertificate, NodeSet> {
    if votes.len() < cluster.get_quorum() {
        return Err(NodeSet::default());
    }
    let term = votes[0].term;
    let shares: Vec<_> = votes.iter().map(|vote| (vote.node, vote.share)).collect();
    (cluster
        .get_verifier()
        .combine_term_shares(&shares[..cluster.get_quorum()]))
    .and_then(|signature| {
        verify_term_certificate(WireTermCertificate { term, signature }, cluster).ok()
    })
    .ok_or_else(|| find_invalid_shares(&shares, &build_message(cluster, term), cluster))
}

fn find_invalid_shares(
    shares: &[(NodeIndex, BlsSignature)],
    message: &[u8],
    cluster: &Cluster,
) -> NodeSet {
    let has_invalid = |shares: &&[_]| !cluster.get_verifier().verify_term_shares(message, shares);
    let groups = shares.chunks(SHARE_GROUP_SIZE).filter(has_invalid);
    groups
        .flat_map(|group| group.chunks(1))
        .filter(has_invalid)
        .map(|share| share[0].0)
        .collect()
}
