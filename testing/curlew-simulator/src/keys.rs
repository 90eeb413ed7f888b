//! The keys of a simulated cluster: the real schemes, or a checksum that costs nanoseconds.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use anyhow::Result;
use curlew_table::{Table, Update};
use curlew_types::genesis::{DEFAULT_MAX_UPDATES_PER_SECOND, Generated, Spec, generate_cluster};
use curlew_types::{
    BlsSignature, Cluster, ClusterFile, ControlUpdate, DEFAULT_LEASE_S, Domain, Header, Height,
    NodeIndex, NodeSet, OperatorId, OperatorSignature, OriginInfo, PartialCertificate, Signature,
    Signer, Verifier, View, Vote, WireRequest, sign_control_request, sign_control_request_with,
    sign_request, sign_request_with, verify_certificate,
};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::resources::costs::{self, charge_time};
use crate::byzantine::OperatorSigner;

/// In the checksum scheme, lower author numbers are nodes.
const FIRST_OPERATOR_AUTHOR: u32 = 1 << 16;

/// The honest operators of a cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Operators {
    pub count: OperatorId,
    /// The further operators whose keys the faulty nodes hold.
    pub colluding_count: OperatorId,
    pub max_updates_per_second: u32,
    /// The limit on all operators' entries together.
    pub max_entry_count: u64,
    /// The origins have the ids from 1 and the default lease, and all operators may write them.
    pub origin_count: u16,
}

impl Default for Operators {
    fn default() -> Self {
        Self {
            count: 4,
            colluding_count: 1,
            max_updates_per_second: DEFAULT_MAX_UPDATES_PER_SECOND,
            origin_count: 0,
            // Not the default, whose change would give every seed another cluster hash and other proposers.
            max_entry_count: 4_000_000,
        }
    }
}

#[derive(Clone)]
pub struct Keys {
    pub cluster: Arc<Cluster>,
    generated: Arc<Generated>,
    operators: Operators,
    /// `None` with real signatures.
    scheme: Option<ChecksumScheme>,
}

impl Keys {
    /// Operators may update every IPv4 prefix and no IPv6 prefix. With checksums, `seed` selects the proposer order.
    pub fn new(node_count: usize, seed: u64, has_real_signatures: bool) -> Result<Self> {
        Self::with_operators(node_count, Operators::default(), seed, has_real_signatures)
    }

    pub(super) fn with_operators(
        node_count: usize,
        operators: Operators,
        seed: u64,
        has_real_signatures: bool,
    ) -> Result<Self> {
        let generated = generate_cached_cluster(node_count, operators)?;
        let quorum = generated.cluster.get_quorum();
        let scheme = (!has_real_signatures).then_some(ChecksumScheme {
            seed,
            quorum,
            checks_operators: true,
        });
        let cluster = scheme.map_or_else(
            || generated.cluster.clone(),
            |scheme| generated.cluster.with_verifier(Arc::new(scheme)),
        );
        Ok(Self {
            cluster: Arc::new(cluster),
            generated,
            operators,
            scheme,
        })
    }

    /// Signs `file` as the next epoch's, and returns the same keys in that epoch.
    pub(super) fn sign_successor(&self, mut file: ClusterFile) -> Result<Self> {
        file.add_signature(&self.generated.administrator_keys[0]);
        let mut cluster = self.cluster.build_successor(file)?;
        if let Some(scheme) = self.scheme {
            cluster = cluster.with_verifier(Arc::new(scheme));
        }
        Ok(Self {
            cluster: Arc::new(cluster),
            ..self.clone()
        })
    }

    pub fn get_signer(&self, node: NodeIndex) -> Arc<dyn Signer> {
        match self.scheme {
            Some(scheme) => Arc::new(ChecksumSigner { scheme, node }),
            None => Arc::new(self.generated.node_keys[usize::from(node)].clone()),
        }
    }

    pub fn sign_request(&self, operator_id: OperatorId, updates: &[Update]) -> Result<WireRequest> {
        Ok(match self.scheme {
            Some(scheme) => sign_request_with(&self.cluster, operator_id, updates, |message| {
                scheme.sign_message(
                    FIRST_OPERATOR_AUTHOR + operator_id,
                    Domain::OperatorRequest,
                    message,
                )
            }),
            None => sign_request(
                &self.cluster,
                &self.generated.operator_keys[operator_id as usize],
                updates,
            ),
        }?)
    }

    pub fn sign_control_request(
        &self,
        operator_id: OperatorId,
        update: ControlUpdate,
    ) -> Result<WireRequest> {
        let author = FIRST_OPERATOR_AUTHOR + operator_id;
        let key = &self.generated.operator_keys[operator_id as usize];
        Ok(match self.scheme {
            Some(scheme) => {
                sign_control_request_with(&self.cluster, operator_id, update, |message| {
                    scheme.sign_message(author, Domain::OperatorRequest, message)
                })
            }
            None => sign_control_request(&self.cluster, key, update),
        }?)
    }

    /// Returns the first operator whose key the faulty nodes hold. All lower ones are honest.
    pub(super) fn get_colluding_operator(&self) -> OperatorId {
        self.operators.count
    }

    /// The colluding operators take turns, by the version of the first update.
    pub(super) fn build_colluding_signer(&self) -> OperatorSigner {
        let keys = self.clone();
        Arc::new(move |updates| {
            let offset = updates[0].version % u64::from(keys.operators.colluding_count);
            (keys.sign_request(
                keys.get_colluding_operator() + offset as OperatorId,
                updates,
            ))
            .expect("the updates are well-formed")
        })
    }

    /// Signs `table` with every node's key, for tests that run no replicas.
    pub fn certify_table(&self, height: Height, table: Table) -> Result<View> {
        let header = Header {
            cluster_hash: self.cluster.get_hash(),
            height,
            timestamp_us: 0,
            root: table.get_root(),
        };
        let votes: Vec<_> = self
            .cluster
            .get_all_nodes()
            .iter()
            .map(|node| Vote::sign(header, node, &*self.get_signer(node)).to_partial())
            .collect();
        let wire = PartialCertificate::aggregate(&votes.iter().collect::<Vec<_>>(), &self.cluster)?;
        Ok(View::new(verify_certificate(wire, &self.cluster)?, table)?)
    }

    /// Returns a cluster that accepts any operator signature. `None` with real signatures.
    pub(super) fn build_permissive_cluster(&self) -> Option<Arc<Cluster>> {
        let scheme = ChecksumScheme {
            checks_operators: false,
            ..self.scheme?
        };
        Some(Arc::new(self.cluster.with_verifier(Arc::new(scheme))))
    }
}

/// Key generation costs more than a simulation, so all seeds of one `node_count` share their keys.
fn generate_cached_cluster(node_count: usize, operators: Operators) -> Result<Arc<Generated>> {
    static CLUSTERS: Mutex<BTreeMap<(usize, Operators), Arc<Generated>>> =
        Mutex::new(BTreeMap::new());
    let mut clusters = CLUSTERS.lock();
    if let Some(generated) = clusters.get(&(node_count, operators)) {
        return Ok(generated.clone());
    }
    let spec = Spec {
        operator_count: (operators.count + operators.colluding_count) as usize,
        max_updates_per_second: operators.max_updates_per_second,
        max_entry_count: operators.max_entry_count,
        operator_scopes: vec!["0.0.0.0/0".parse()?],
        ..Spec::new(node_count)
    };
    let mut generated = generate_cluster(&spec, &mut ChaCha8Rng::seed_from_u64(node_count as u64))?;
    if operators.origin_count > 0 {
        generated.edit_cluster(|file| {
            let build_origin = |id| OriginInfo {
                id,
                name: format!("origin-{id}"),
                distance: id.into(),
                lease_s: DEFAULT_LEASE_S,
                operators: (0..=operators.count).collect(),
                region: None,
                relay_selector: BTreeMap::new(),
            };
            file.origins = (1..=operators.origin_count).map(build_origin).collect();
            (file.format_version, file.max_origin_id) = (3, operators.origin_count);
        })?;
    }
    let generated = Arc::new(generated);
    clusters.insert((node_count, operators), generated.clone());
    Ok(generated)
}

/// Not cryptography: a signature is the message's hash times the author's weight, so signatures
/// add up like BLS ones. A simulated node cannot forge them because it holds only its own [`Signer`].
#[derive(Clone, Copy)]
struct ChecksumScheme {
    seed: u64,
    quorum: usize,
    checks_operators: bool,
}

fn compute_hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value) | 1
}

fn encode_checksum<const LENGTH: usize>(checksum: u64) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

impl ChecksumScheme {
    fn compute_checksum(
        &self,
        authors: impl IntoIterator<Item = u32>,
        domain: Domain,
        message: &[u8],
    ) -> u64 {
        let weight = authors
            .into_iter()
            .map(compute_hash)
            .fold(0, u64::wrapping_add);
        compute_hash((self.seed, domain.get_tag(), message)).wrapping_mul(weight)
    }

    fn sign_message(&self, author: u32, domain: Domain, message: &[u8]) -> Signature {
        Signature(encode_checksum(self.compute_checksum(
            [author],
            domain,
            message,
        )))
    }

    fn sign_bls(&self, author: u32, domain: Domain, message: &[u8]) -> BlsSignature {
        BlsSignature(encode_checksum(self.compute_checksum(
            [author],
            domain,
            message,
        )))
    }

    fn sign_as_beacon(&self, message_hash: u64) -> BlsSignature {
        self.sign_bls(u32::MAX, Domain::TermVote, &message_hash.to_le_bytes())
    }

    /// A share carries `message_hash`, since shares are combined without their message.
    fn sign_share(&self, node: NodeIndex, message_hash: u64) -> BlsSignature {
        let mut share = self.sign_bls(node.into(), Domain::TermVote, &message_hash.to_le_bytes());
        share.0[8..16].copy_from_slice(&message_hash.to_le_bytes());
        share
    }

    fn are_shares_valid(&self, message_hash: u64, shares: &[(NodeIndex, BlsSignature)]) -> bool {
        shares
            .iter()
            .all(|(node, share)| *share == self.sign_share(*node, message_hash))
    }
}

impl Verifier for ChecksumScheme {
    fn verify_message(
        &self,
        node: NodeIndex,
        domain: Domain,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        charge_time(costs::ED25519_VERIFICATION);
        *signature == self.sign_message(node.into(), domain, message)
    }

    fn verify_operator_signatures(&self, signatures: &[OperatorSignature]) -> bool {
        let is_valid = !self.checks_operators
            || signatures.iter().all(|signed| {
                signed.signature
                    == self.sign_message(
                        FIRST_OPERATOR_AUTHOR + signed.operator_id,
                        Domain::OperatorRequest,
                        &signed.message,
                    )
            });
        crate::resources::signature_cache::charge_verification(signatures, is_valid);
        is_valid
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        charge_time(costs::BLS_ADDITION * signatures.len() as u32);
        let sum = signatures.iter().try_fold(0, |sum: u64, signature| {
            let checksum = u64::from_le_bytes(*signature.0.first_chunk()?);
            (signature.0 == encode_checksum(checksum)).then_some(sum.wrapping_add(checksum))
        })?;
        Some(BlsSignature(encode_checksum(sum)))
    }

    fn verify_votes(&self, signers: NodeSet, message: &[u8], signature: &BlsSignature) -> bool {
        charge_time(costs::BLS_VERIFICATION);
        !signers.is_empty()
            && signature.0
                == encode_checksum(self.compute_checksum(
                    signers.iter().map(u32::from),
                    Domain::Vote,
                    message,
                ))
    }

    fn verify_term_share(&self, node: NodeIndex, message: &[u8], share: &BlsSignature) -> bool {
        charge_time(costs::BLS_VERIFICATION);
        self.are_shares_valid(compute_hash(message), &[(node, *share)])
    }

    fn combine_term_shares(&self, shares: &[(NodeIndex, BlsSignature)]) -> Option<BlsSignature> {
        charge_time(costs::BLS_INTERPOLATION * shares.len() as u32);
        let message_hash = u64::from_le_bytes(*shares.first()?.1.0[8..].first_chunk()?);
        let signers: NodeSet = shares.iter().map(|(node, _)| *node).collect();
        (signers.len() >= self.quorum && self.are_shares_valid(message_hash, shares))
            .then(|| self.sign_as_beacon(message_hash))
    }

    fn verify_term_signature(&self, message: &[u8], signature: &BlsSignature) -> bool {
        charge_time(costs::BLS_VERIFICATION);
        *signature == self.sign_as_beacon(compute_hash(message))
    }
}

struct ChecksumSigner {
    scheme: ChecksumScheme,
    node: NodeIndex,
}

impl Signer for ChecksumSigner {
    fn sign_message(&self, domain: Domain, message: &[u8]) -> Signature {
        charge_time(costs::ED25519_SIGNING);
        self.scheme.sign_message(self.node.into(), domain, message)
    }

    fn sign_vote(&self, message: &[u8]) -> BlsSignature {
        charge_time(costs::BLS_SIGNING);
        self.scheme
            .sign_bls(self.node.into(), Domain::Vote, message)
    }

    fn sign_term(&self, message: &[u8]) -> BlsSignature {
        charge_time(costs::BLS_SIGNING);
        self.scheme.sign_share(self.node, compute_hash(message))
    }
}
