//! The proposer's signature on one element of its stream (`docs/protocol.md` section 5).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Cluster, Domain, Error, Hash, Header, Height, NodeIndex, NodeSet, RequestId, Result, Signature,
    Signer, encode_borsh,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedProposal {
    pub header: Header,
    /// Height of the table into which the batch is joined.
    pub parent: Height,
    pub batch_hash: Hash,
    pub aggregators: NodeSet,
    pub proposer: NodeIndex,
    /// Covers all other fields.
    pub signature: Signature,
}

impl SignedProposal {
    pub fn sign(
        header: Header,
        parent: Height,
        batch_hash: Hash,
        aggregators: NodeSet,
        proposer: NodeIndex,
        signer: &dyn Signer,
    ) -> Self {
        let mut proposal = Self {
            header,
            parent,
            batch_hash,
            aggregators,
            proposer,
            signature: Signature([0; 64]),
        };
        proposal.signature = signer.sign_message(Domain::Proposal, &proposal.build_message());
        proposal
    }

    /// Checks the cluster hash, the node indexes and the signature. The caller checks that
    /// `proposer` is the proposer of the header's term.
    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        cluster.check_hash(self.header.cluster_hash)?;
        self.aggregators
            .iter()
            .chain([self.proposer])
            .try_for_each(|node| cluster.check_node(node))?;
        if !cluster.get_verifier().verify_message(
            self.proposer,
            Domain::Proposal,
            &self.build_message(),
            &self.signature,
        ) {
            return Err(Error::InvalidSignature("proposal"));
        }
        Ok(())
    }

    fn build_message(&self) -> Vec<u8> {
        encode_borsh(&(
            self.header,
            self.parent,
            self.batch_hash,
            self.aggregators,
            self.proposer,
        ))
    }
}

/// Hashes the ids of a batch's requests, in order.
pub fn compute_batch_hash(request_ids: impl IntoIterator<Item = RequestId>) -> Hash {
    let mut hasher = Sha256::new_with_prefix(b"CURLEW-V1-BATCH:");
    for request_id in request_ids {
        hasher.update(request_id.0);
    }
    Hash(hasher.finalize().into())
}
