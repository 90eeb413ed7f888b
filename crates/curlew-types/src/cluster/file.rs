//! The fields of the cluster file.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{OriginId, Prefix, Table};
use serde::{Deserialize, Serialize};

use crate::crypto::ed25519;
use crate::text::{format_toml, parse_versioned_toml};
use crate::{
    BlsPublicKey, BlsSignature, Domain, Hash, NodeKey, OperatorId, PublicKey, RegionIndex, Result,
    Signature, encode_borsh,
};

/// The newest `format_version` of a cluster file.
pub const CLUSTER_FORMAT_VERSION: u32 = 3;
/// The `starting_root` of a plan.
const UNKNOWN_ROOT: Hash = Hash([0; 32]);

/// The membership and keys of one epoch, not yet validated: see [`crate::Cluster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub format_version: u32,
    /// Random, and equal in all epochs. Request signatures are bound to it.
    pub cluster_id: Hash,
    /// The first epoch is 1.
    pub epoch: u64,
    /// Hash of the previous epoch's file; `None` in epoch 1.
    pub previous_hash: Option<Hash>,
    /// Root of the table at height (epoch, 0, 0).
    pub starting_root: Hash,
    /// The lease clock at that height: that of the previous epoch's final table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub starting_lease_clock_ms: u64,
    /// The highest origin id of this and all earlier epochs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_origin_id: OriginId,
    /// Requests of earlier epochs are expired.
    pub minimum_request_epoch: u64,
    /// The epoch that began with the last lagging collection, or 0. See [`Self::get_minimum_table_epoch`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub lagging_collection_epoch: u64,
    /// Table size, tombstones included, past which admission refuses new prefixes.
    pub max_entry_count: u64,
    pub regions: Vec<String>,
    /// The authorities that issue client and edge relay credentials.
    pub client_ca_certificates: Vec<DerCertificate>,
    /// SHA-256 of the SubjectPublicKeyInfo of each revoked credential.
    pub revoked_credentials: Vec<Hash>,
    pub administrator_keys: Vec<PublicKey>,
    /// Number of `administrator_keys` that must sign: more than half.
    pub administrator_threshold: u32,
    pub beacon: Beacon,
    pub nodes: Vec<NodeInfo>,
    pub operators: Vec<OperatorInfo>,
    /// By ascending id, without `default`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<OriginInfo>,
    /// By node index. Empty if the node key files hold the shares, as on a testnet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub encrypted_beacon_shares: Vec<EncryptedShare>,
    /// Signatures on the hash of all preceding fields.
    #[serde(default)]
    pub signatures: Vec<AdministratorSignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeInfo {
    pub name: String,
    pub region: RegionIndex,
    /// UDP address for QUIC between nodes.
    pub peer_address: SocketAddr,
    /// TCP address of the gRPC API.
    pub api_address: SocketAddr,
    #[serde(with = "hex::serde")]
    pub identity_key: NodeKey,
    pub vote_key: BlsPublicKey,
    pub proof_of_possession: BlsSignature,
    /// The boot nonce with which the node skips the fence (`docs/protocol.md` section 10).
    #[serde(default, with = "crate::text::optional_hex")]
    pub boot_nonce: Option<[u8; 16]>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorInfo {
    pub id: OperatorId,
    pub name: String,
    pub public_key: PublicKey,
    /// The operator may update these prefixes and all that they contain.
    pub scopes: Vec<Prefix>,
    /// Applies at admission only, never to validity.
    pub max_updates_per_second: u32,
    /// `None` is no limit, as in the next two fields. [`ClusterFile`] encodes the fields from here on.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv4_prefix_lengths: Option<PrefixLengths>,
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6_prefix_lengths: Option<PrefixLengths>,
    /// An empty list allows only discard routes and withdrawals.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_hop_scopes: Option<Vec<Prefix>>,
    /// Such a drain changes the routes of all operators.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_default")]
    pub may_drain_next_hops: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Public data of the threshold key that signs term certificates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Beacon {
    pub public_key: BlsPublicKey,
    /// One key per node, by node index.
    pub share_keys: Vec<BlsPublicKey>,
}

/// A beacon share that only its node can decrypt: see [`crate::NodePublicKeys::encrypt_share`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EncryptedShare(#[serde(with = "hex::serde")] pub Vec<u8>);

/// An X.509 certificate, which this crate does not parse.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DerCertificate(#[serde(with = "hex::serde")] pub Vec<u8>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdministratorSignature {
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl AdministratorSignature {
    /// The caller checks that `public_key` is an administrator's.
    pub(crate) fn verify_message(&self, domain: Domain, message: &[u8]) -> bool {
        ed25519::verify_message(self.public_key, domain, message, &self.signature)
    }
}

impl ClusterFile {
    pub fn from_toml(text: &str) -> Result<Self> {
        parse_versioned_toml("cluster file", text, CLUSTER_FORMAT_VERSION)
    }

    /// Whether `format_version` has discard routes, weights, prefix lengths and next-hop scopes.
    pub fn is_extended(&self) -> bool {
        self.format_version >= 2
    }

    pub fn to_toml(&self) -> String {
        format_toml(self)
    }

    /// SHA-256 of the borsh encoding without `signatures`, and without
    /// `encrypted_beacon_shares` if that is empty.
    pub fn compute_hash(&self) -> Hash {
        let bytes = encode_borsh(self);
        let mut length = bytes.len() - encode_borsh(&self.signatures).len();
        if self.encrypted_beacon_shares.is_empty() {
            length -= encode_borsh(&self.encrypted_beacon_shares).len();
        }
        Hash::compute(&bytes[..length])
    }

    /// Returns the last epoch that began with a tombstone collection, or 1. A table of an earlier
    /// epoch may hold collected tombstones, and routes that they have withdrawn.
    pub fn get_minimum_table_epoch(&self) -> u64 {
        self.minimum_request_epoch
            .max(self.lagging_collection_epoch)
    }

    /// Whether this file expires the requests of all earlier epochs, as a forced recovery must.
    pub fn has_complete_collection(&self) -> bool {
        self.minimum_request_epoch == self.epoch
    }

    /// Returns `minimum_request_epoch` if this file collects the tombstones below it.
    pub fn get_raised_minimum_request_epoch(&self) -> Option<u64> {
        Some(self.minimum_request_epoch).filter(|_| self.get_minimum_table_epoch() == self.epoch)
    }

    /// Returns what this epoch removes from a table that precedes [`Self::get_minimum_table_epoch`].
    /// No later request can write a removed origin, since its id is never used again.
    pub fn build_collection(&self) -> curlew_table::Collection {
        let is_removed =
            |id: &_| (self.origins.binary_search_by_key(id, |origin| origin.id)).is_err();
        curlew_table::Collection {
            minimum_epoch: self.minimum_request_epoch,
            removed_origin_ids: (1..=self.max_origin_id).filter(is_removed).collect(),
        }
    }

    /// Returns the `starting_root` of this epoch if the previous one has ended with `table`.
    pub fn compute_starting_root(&self, table: &Table) -> Hash {
        match self.get_raised_minimum_request_epoch() {
            Some(_) => table.collect_records(&self.build_collection()).get_root(),
            None => table.get_root(),
        }
    }

    /// Whether this file is the plan of an epoch change, which lacks the starting table's root.
    pub fn is_plan(&self) -> bool {
        self.starting_root == UNKNOWN_ROOT
    }

    /// Returns the unsigned plan from which an epoch change derives this file.
    pub fn to_plan(&self) -> Self {
        let mut plan = self.clone();
        (plan.starting_root, plan.starting_lease_clock_ms) = (UNKNOWN_ROOT, 0);
        plan.signatures.clear();
        for node in &mut plan.nodes {
            node.boot_nonce = None;
        }
        plan
    }
}

/// A relay's labels, or those that a selector requires.
pub type Labels = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OriginInfo {
    /// From 1. No later origin gets the id of a removed one.
    pub id: OriginId,
    pub name: String,
    /// The candidate with the lowest distance wins. That of `default` is 0.
    pub distance: u32,
    /// 0 for an origin without a lease, which is never stale.
    pub lease_s: u32,
    /// These may write, renew and drain the origin.
    pub operators: Vec<OperatorId>,
    /// Among equal candidates, the readers of this region prefer this origin's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// A reader ignores the origin unless it has all of these labels.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub relay_selector: Labels,
}

/// An inclusive range, written as `[min, max]`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "Vec<u8>", into = "Vec<u8>")]
pub struct PrefixLengths {
    pub min: u8,
    pub max: u8,
}

impl TryFrom<Vec<u8>> for PrefixLengths {
    type Error = String;

    fn try_from(lengths: Vec<u8>) -> Result<Self, String> {
        match lengths[..] {
            [min, max] => Ok(Self { min, max }),
            _ => Err(format!(
                "prefix lengths are {lengths:?}, expected [MIN, MAX]"
            )),
        }
    }
}

impl From<PrefixLengths> for Vec<u8> {
    fn from(lengths: PrefixLengths) -> Self {
        vec![lengths.min, lengths.max]
    }
}

impl fmt::Display for PrefixLengths {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}, {}]", self.min, self.max)
    }
}
