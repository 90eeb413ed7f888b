//! The messages of an epoch change (`docs/protocol.md` section 10).

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::BootRecord;

use crate::crypto::ed25519;
use crate::{
    AdministratorKey, AdministratorSignature, Cluster, ClusterFile, Domain, Error, Hash, NodeKey,
    Result, WireCertificate, WireRequest,
};

/// The administrators' order to stop voting in an epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    plan_hash: Hash,
    signatures: Vec<AdministratorSignature>,
}

impl Seal {
    pub fn from_plan(plan: &ClusterFile) -> Self {
        Self {
            plan_hash: plan.compute_hash(),
            signatures: plan.signatures.clone(),
        }
    }

    pub(crate) fn build_message(cluster_hash: Hash, plan_hash: Hash) -> Vec<u8> {
        [cluster_hash.0, plan_hash.0].concat()
    }

    /// Checks that the threshold of `cluster`'s administrators has signed for its epoch.
    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        let message = Self::build_message(cluster.get_hash(), self.plan_hash);
        cluster.verify_administrator_signatures(Domain::Seal, &message, &self.signatures)
    }
}

/// The state of an acceptor that has durably stopped voting, not verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealReply {
    /// `None` if the node has decided only the starting table.
    pub certificate: Option<WireCertificate>,
    pub pending: Vec<WireRequest>,
    /// The record that the node's current process submitted last.
    pub boot_record: BootRecord,
}

/// Proves to one node that its caller holds an administrator key of one epoch. It is bound to the
/// node's identity key, so a faulty node cannot use it at another.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CoordinatorToken(AdministratorSignature);

impl CoordinatorToken {
    pub fn sign(key: &AdministratorKey, cluster: &Cluster, node: &NodeKey) -> Self {
        Self(key.sign_message(Domain::Coordinator, &Self::build_message(cluster, node)))
    }

    pub fn verify(&self, cluster: &Cluster, node: &NodeKey) -> Result<()> {
        let AdministratorSignature {
            public_key,
            signature,
        } = &self.0;
        let message = Self::build_message(cluster, node);
        if !cluster.get_file().administrator_keys.contains(public_key)
            || !ed25519::verify_message(*public_key, Domain::Coordinator, &message, signature)
        {
            return Err(Error::InvalidSignature("coordinator token"));
        }
        Ok(())
    }

    fn build_message(cluster: &Cluster, node: &NodeKey) -> Vec<u8> {
        [cluster.get_hash().0, *node].concat()
    }
}
