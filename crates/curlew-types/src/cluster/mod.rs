//! The validated cluster file.

mod changes;
mod encoding;
mod field_checks;
mod file;
mod origins;
mod policy;
mod validation;
mod verifier;

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

pub use changes::FileChange;
pub(crate) use field_checks::{build_field_error, check_range};
pub use file::{
    AdministratorSignature, Beacon, CLUSTER_FORMAT_VERSION, ClusterFile, DerCertificate,
    EncryptedShare, Labels, NodeInfo, OperatorInfo, OriginInfo, PrefixLengths,
};
pub use origins::{DEFAULT_LEASE_S, DEFAULT_ORIGIN_NAME, MIN_LEASE_S};
pub use policy::Policy;
pub(crate) use validation::check_node_count;

use self::verifier::ClusterVerifier;
use crate::crypto::SignatureCache;
use crate::{
    Domain, Error, Hash, Height, NodeIndex, NodeKey, NodeSet, OperatorId, RegionIndex, Result,
    Verifier,
};
use crate::{compute_max_faulty_count, compute_quorum};

/// A cluster file with valid fields, signed by the threshold of its own administrator keys.
#[derive(Clone)]
pub struct Cluster {
    file: Arc<ClusterFile>,
    hash: Hash,
    all_nodes: NodeSet,
    region_nodes: Vec<NodeSet>,
    operator_indexes: HashMap<OperatorId, usize>,
    verifier: Arc<dyn Verifier>,
    /// One for all epochs, so that the requests in flight at a change are not verified again.
    signature_cache: Arc<SignatureCache>,
    previous: Option<Arc<Cluster>>,
}

impl Cluster {
    /// Validates `file`, except for the slow checks of [`Self::verify_keys`].
    pub fn new(file: ClusterFile) -> Result<Self> {
        Self::with_cache(file, Arc::default())
    }

    fn with_cache(file: ClusterFile, signature_cache: Arc<SignatureCache>) -> Result<Self> {
        validation::check_fields(&file)?;
        let mut region_nodes = vec![NodeSet::default(); file.regions.len()];
        for (index, node) in file.nodes.iter().enumerate() {
            region_nodes[node.region].insert(index as NodeIndex);
        }
        let cluster = Self {
            hash: file.compute_hash(),
            all_nodes: (0..file.nodes.len() as NodeIndex).collect(),
            region_nodes,
            operator_indexes: file
                .operators
                .iter()
                .map(|operator| operator.id)
                .zip(0..)
                .collect(),
            verifier: Arc::new(ClusterVerifier::new(&file)?.with_cache(signature_cache.clone())),
            signature_cache,
            file: Arc::new(file),
            previous: None,
        };
        cluster.verify_file_signatures(&cluster)?;
        Ok(cluster)
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        Self::new(ClusterFile::from_toml(text)?)
    }

    pub fn to_toml(&self) -> String {
        self.file.to_toml()
    }

    /// Checks each vote key's subgroup and proof of possession, each Ed25519 key's order, and that the
    /// beacon's share keys are shares of its key.
    ///
    /// Each administrator runs these checks before signing a file, and each node on its
    /// `cluster_file`. Clients rely on the signatures, as they do for the choice of keys.
    pub fn verify_keys(&self) -> Result<()> {
        validation::verify_keys(&self.file)
    }

    /// Checks that `administrator_threshold` distinct administrator keys signed `message`.
    pub fn verify_administrator_signatures(
        &self,
        domain: Domain,
        message: &[u8],
        signatures: &[AdministratorSignature],
    ) -> Result<()> {
        let valid_count = (self.file.administrator_keys.iter())
            .filter_map(|key| signatures.iter().find(|signed| signed.public_key == *key))
            .filter(|signed| signed.verify_message(domain, message))
            .count();
        let threshold = self.file.administrator_threshold;
        if valid_count < threshold as usize {
            return Err(build_field_error(
                "signatures",
                format!(
                    "valid for {valid_count} administrator_keys of epoch {}",
                    self.get_epoch()
                ),
                format!("at least administrator_threshold {threshold}"),
            ));
        }
        Ok(())
    }

    fn verify_file_signatures(&self, signed: &Cluster) -> Result<()> {
        self.verify_administrator_signatures(
            Domain::ClusterFile,
            &signed.hash.0,
            &signed.file.signatures,
        )
    }

    /// Checks that `next` is the file of the following epoch, signed by this epoch's administrators.
    pub fn verify_successor(&self, next: &Cluster) -> Result<()> {
        self.check_successor(&next.file)?;
        self.verify_file_signatures(next)
    }

    /// Like [`Self::verify_successor`] without the signatures, so that it also applies to a plan.
    pub fn check_successor(&self, file: &ClusterFile) -> Result<()> {
        let epoch = self.get_epoch() + 1;
        check_range(
            "cluster_id",
            file.cluster_id,
            self.file.cluster_id,
            self.file.cluster_id,
        )?;
        check_range("epoch", file.epoch, epoch, epoch)?;
        check_range(
            "previous_hash",
            file.previous_hash.unwrap_or(Hash([0; 32])),
            self.hash,
            self.hash,
        )?;
        self.check_next_format_version(file)?;
        self.check_next_origins(file)?;
        self.check_next_collection(file)
    }

    /// Allows no collection, a complete one or a lagging one (`docs/protocol.md` section 10). So a
    /// collection has followed a table exactly if its epoch is below `get_minimum_table_epoch`.
    fn check_next_collection(&self, next: &ClusterFile) -> Result<()> {
        let (minimum, epoch) = (next.minimum_request_epoch, self.get_epoch());
        if next.lagging_collection_epoch == epoch + 1 {
            return check_range("minimum_request_epoch", minimum, epoch, epoch);
        }
        let expected = self.file.lagging_collection_epoch;
        check_range(
            "lagging_collection_epoch",
            next.lagging_collection_epoch,
            expected,
            expected,
        )?;
        if minimum != self.file.minimum_request_epoch {
            check_range("minimum_request_epoch", minimum, epoch + 1, epoch + 1)?;
        }
        Ok(())
    }

    /// The version never decreases, since the table may hold routes that an older one lacks.
    pub fn check_next_format_version(&self, next: &ClusterFile) -> Result<()> {
        check_range(
            "format_version",
            next.format_version,
            self.file.format_version,
            CLUSTER_FORMAT_VERSION,
        )
    }

    /// Validates `file` as the following epoch's. The result remembers this epoch.
    pub fn build_successor(self: &Arc<Self>, file: ClusterFile) -> Result<Self> {
        let mut next = Self::with_cache(file, self.signature_cache.clone())?;
        self.verify_successor(&next)?;
        next.previous = Some(self.clone());
        Ok(next)
    }

    /// This epoch and the earlier ones that it was built from, newest first.
    pub fn iter_epochs(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |cluster| cluster.previous.as_deref())
    }

    /// Returns the epoch whose file has `cluster_hash`, or else this one, which then refuses the hash.
    pub fn select_epoch(&self, cluster_hash: Hash) -> &Self {
        self.iter_epochs()
            .find(|cluster| cluster.hash == cluster_hash)
            .unwrap_or(self)
    }

    /// Returns the file of `epoch`, or else this one.
    pub fn select_epoch_number(&self, epoch: u64) -> &Self {
        self.iter_epochs()
            .find(|cluster| cluster.get_epoch() == epoch)
            .unwrap_or(self)
    }

    /// Checks that a message's `cluster_hash` names this file.
    pub fn check_hash(&self, cluster_hash: Hash) -> Result<()> {
        if cluster_hash != self.hash {
            return Err(Error::ClusterMismatch {
                actual: cluster_hash,
                expected: self.hash,
            });
        }
        Ok(())
    }

    /// Checks that a `node` index from untrusted input is in range.
    pub fn check_node(&self, node: NodeIndex) -> Result<()> {
        if !self.all_nodes.contains(node) {
            return Err(Error::UnknownNode {
                node,
                node_count: self.get_node_count(),
            });
        }
        Ok(())
    }

    pub fn get_file(&self) -> &ClusterFile {
        &self.file
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_epoch(&self) -> u64 {
        self.file.epoch
    }

    /// The height of the table whose root is `starting_root`.
    pub fn get_starting_height(&self) -> Height {
        Height {
            epoch: self.file.epoch,
            term: 0,
            sequence: 0,
        }
    }

    pub fn get_node_count(&self) -> usize {
        self.file.nodes.len()
    }

    pub fn get_quorum(&self) -> usize {
        compute_quorum(self.get_node_count())
    }

    pub fn get_max_faulty_count(&self) -> usize {
        compute_max_faulty_count(self.get_node_count())
    }

    pub fn get_all_nodes(&self) -> NodeSet {
        self.all_nodes
    }

    /// Panics if `node` is out of range: see [`Self::check_node`].
    pub fn get_node(&self, node: NodeIndex) -> &NodeInfo {
        &self.file.nodes[usize::from(node)]
    }

    pub fn find_node(&self, identity_key: &NodeKey) -> Option<NodeIndex> {
        self.all_nodes
            .iter()
            .find(|&node| self.get_node(node).identity_key == *identity_key)
    }

    pub fn get_region_count(&self) -> usize {
        self.region_nodes.len()
    }

    /// Panics if `node` is out of range: see [`Self::check_node`].
    pub fn get_region(&self, node: NodeIndex) -> RegionIndex {
        self.get_node(node).region
    }

    /// Empty only if `region` is out of range.
    pub fn get_region_nodes(&self, region: RegionIndex) -> NodeSet {
        self.region_nodes.get(region).copied().unwrap_or_default()
    }

    pub fn get_operator(&self, operator_id: OperatorId) -> Option<&OperatorInfo> {
        self.operator_indexes
            .get(&operator_id)
            .map(|&index| &self.file.operators[index])
    }

    pub fn get_verifier(&self) -> &dyn Verifier {
        &*self.verifier
    }

    /// Returns a copy that checks signatures with `verifier`, for simulation with a cheaper scheme.
    pub fn with_verifier(&self, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            verifier,
            ..self.clone()
        }
    }
}

impl fmt::Debug for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Cluster"))
            .field("epoch", &self.get_epoch())
            .field("hash", &self.hash)
            .finish_non_exhaustive()
    }
}
