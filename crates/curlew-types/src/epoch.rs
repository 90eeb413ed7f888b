//! The messages of an epoch change (`docs/protocol.md` section 10).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Table;

use crate::backup::{decode_table, encode_table};
use crate::{
    AdministratorKey, AdministratorSignature, Cluster, ClusterFile, Decided, Domain, Error, Hash,
    Height, NodeIndex, NodeKey, Result, WireRequest, decode_optional_certificate, encode_borsh,
    remove_redundant_requests, verify_pending_requests,
};

/// Identifies one process, which enters each epoch at most once.
pub type BootNonce = [u8; 16];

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
    pub decided_height: Height,
    pub pending: Vec<WireRequest>,
    /// The height of the newest certificate that the node's current process has seen.
    pub newest_height: Height,
}

/// A table that dominates every view that a sealed epoch can ever certify.
pub struct StartingTable {
    pub view: Decided,
    /// Joined into the table of `view`, these give `table`.
    pub pending: Vec<WireRequest>,
    pub table: Table,
}

impl StartingTable {
    /// Joins the verified `requests` into the table of `view`.
    pub fn new<'a>(view: Decided, requests: impl Iterator<Item = &'a WireRequest>) -> Self {
        let mut pending: Vec<_> = requests.cloned().collect();
        pending.retain(|request| {
            request.is_allowed_at(Height::new(request.get_epoch(), u64::MAX, u64::MAX))
        });
        remove_redundant_requests(&mut pending, |request| {
            request.is_dominated_by(view.get_table())
        });
        let table =
            (view.get_table()).join_records(pending.iter().flat_map(WireRequest::iter_records));
        Self {
            view,
            pending,
            table,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let records = encode_table(self.view.get_table());
        encode_borsh(&(self.view.encode_certificate(), records, &self.pending))
    }

    /// Verifies the result of [`Self::encode`] in any of `cluster`'s epochs. Omits the requests that
    /// `cluster` does not authorize.
    pub fn decode(bytes: &[u8], cluster: &Cluster) -> Result<Self> {
        let (certificate, records, pending): (Vec<u8>, Vec<u8>, Vec<WireRequest>) =
            borsh::from_slice(bytes).map_err(|error| Error::new_malformed("table", error))?;
        let (certificate, Height { epoch, .. }) =
            decode_optional_certificate(&certificate, cluster)?;
        let root =
            Decided::get_expected_root(certificate.as_ref(), cluster.select_epoch_number(epoch));
        let table = decode_table(&records, root)?;
        let view = Decided::new(certificate, table, cluster.select_epoch_number(epoch))?;
        let is_valid = |request: &&WireRequest| {
            verify_pending_requests(std::slice::from_ref(request), cluster, epoch).is_ok()
        };
        Ok(Self::new(view, pending.iter().filter(is_valid)))
    }
}

/// The replies that count toward a starting table.
#[derive(Default)]
pub struct SealReplies(BTreeMap<NodeIndex, SealReply>);

impl SealReplies {
    /// The caller has verified the requests of `reply`, and holds a view at or above its height.
    pub fn insert(&mut self, node: NodeIndex, reply: SealReply) {
        self.0.insert(node, reply);
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the starting table if `quorum` nodes have replied. `view` must reach every reply's height.
    ///
    /// A reply from an outdated process is removed, and its sender is passed to `on_discard`: a
    /// later process of that node may have lost the seal with its disk, and voted. Its second boot
    /// record is then in the table, with a height above every certificate that the sender saw.
    pub fn build_starting_table(
        &mut self,
        cluster: &Cluster,
        quorum: usize,
        view: impl Into<Decided>,
        mut on_discard: impl FnMut(NodeIndex),
    ) -> Option<StartingTable> {
        let view = view.into();
        while self.0.len() >= quorum {
            let requests = self.0.values().flat_map(|reply| &reply.pending);
            let starting_table = StartingTable::new(view.clone(), requests);
            let outdated = self.0.extract_if(.., |node, reply| {
                starting_table
                    .table
                    .get_boot_record(&cluster.get_node(*node).identity_key)
                    .is_some_and(|record| record.height > reply.newest_height)
            });
            if outdated.inspect(|(node, _)| on_discard(*node)).count() == 0 {
                return Some(starting_table);
            }
        }
        None
    }
}

/// Proves to one node that its caller holds an administrator key of one epoch. It is bound to the
/// node's identity key, so a faulty node cannot use it at another. With that key, it also lets the
/// node send cluster files to the nodes of that epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CoordinatorToken(AdministratorSignature);

impl CoordinatorToken {
    pub fn sign(key: &AdministratorKey, cluster: &Cluster, node: &NodeKey) -> Self {
        Self(key.sign_message(Domain::Coordinator, &Self::build_message(cluster, node)))
    }

    /// Returns the index of its signer in `administrator_keys`.
    pub fn verify(&self, cluster: &Cluster, node: &NodeKey) -> Result<usize> {
        let (Self(signed), message) = (self, Self::build_message(cluster, node));
        (cluster.get_file().administrator_keys.iter())
            .position(|key| *key == signed.public_key)
            .filter(|_| signed.verify_message(Domain::Coordinator, &message))
            .ok_or(Error::InvalidSignature("coordinator token"))
    }

    fn build_message(cluster: &Cluster, node: &NodeKey) -> Vec<u8> {
        [cluster.get_hash().0, *node].concat()
    }
}

impl ClusterFile {
    /// Signs the current contents, replacing any earlier signature of `key`. A signature on a plan
    /// authorizes the [`Seal`] of the previous epoch, and never makes the plan a valid cluster file.
    pub fn add_signature(&mut self, key: &AdministratorKey) {
        let hash = self.compute_hash();
        let signed = match self.previous_hash.filter(|_| self.is_plan()) {
            Some(previous_hash) => {
                key.sign_message(Domain::Seal, &Seal::build_message(previous_hash, hash))
            }
            None => key.sign_message(Domain::ClusterFile, &hash.0),
        };
        self.signatures
            .retain(|other| other.public_key != signed.public_key);
        self.signatures.push(signed);
    }
}
