//! Secret keys and their TOML files. `Debug` prints public data only.

use std::fmt;
use std::net::SocketAddr;

use blst::min_sig::SecretKey;
use ed25519_zebra::SigningKey;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::NodeIndex;
use crate::crypto::{bls, ed25519, threshold};
use crate::text::{format_toml, parse_toml};
use crate::{
    Beacon, BlsPublicKey, BlsSignature, Domain, Error, FORMAT_VERSION, NodeInfo, NodeKey,
    OperatorId, PublicKey, RegionIndex, Result, Signature, Signer, cluster, compute_quorum,
};

#[derive(Serialize, Deserialize)]
struct SecretBytes(#[serde(with = "hex::serde")] [u8; 32]);

fn decode_bls_secret(field: &'static str, bytes: &[u8; 32]) -> Result<SecretKey> {
    SecretKey::from_bytes(bytes)
        .map_err(|_| Error::new_malformed(field, "expected a non-zero BLS12-381 scalar"))
}

/// One node's share of the key that signs term certificates.
#[derive(Clone)]
pub struct BeaconShare(SecretKey);

impl BeaconShare {
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self> {
        decode_bls_secret("beacon_share", bytes).map(Self)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> BlsPublicKey {
        bls::get_public_key(&self.0)
    }
}

/// Deals a new beacon key to `node_count` nodes, any quorum of which can sign with it.
pub fn deal_beacon(
    node_count: usize,
    rng: &mut impl CryptoRng,
) -> Result<(Beacon, Vec<BeaconShare>)> {
    cluster::check_node_count(node_count)?;
    let (key, shares) = threshold::deal_shares(compute_quorum(node_count), node_count, rng)
        .expect("the quorum is between 2 and node_count, and random scalars are not zero");
    let shares: Vec<_> = shares.into_iter().map(BeaconShare).collect();
    let share_keys = shares.iter().map(BeaconShare::get_public_key).collect();
    Ok((
        Beacon {
            public_key: bls::get_public_key(&key),
            share_keys,
        },
        shares,
    ))
}

/// A node's identity key, vote key and beacon share.
#[derive(Clone)]
pub struct NodeKeys {
    identity: SigningKey,
    vote: SecretKey,
    beacon_share: Option<BeaconShare>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeKeyFile {
    format_version: u32,
    identity_secret: SecretBytes,
    vote_secret: SecretBytes,
    beacon_share: Option<SecretBytes>,
}

impl NodeKeys {
    /// Generates the two keys that never leave the node's host. The administrator deals the third:
    /// see [`Self::with_beacon_share`].
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self {
            identity: SigningKey::new(&mut *rng),
            vote: bls::generate_key(rng),
            beacon_share: None,
        }
    }

    pub fn with_beacon_share(self, share: BeaconShare) -> Self {
        Self {
            beacon_share: Some(share),
            ..self
        }
    }

    pub fn get_beacon_share(&self) -> Option<&BeaconShare> {
        self.beacon_share.as_ref()
    }

    pub fn get_identity_key(&self) -> NodeKey {
        self.get_public_key().0
    }

    fn get_public_key(&self) -> PublicKey {
        ed25519::get_public_key(&self.identity)
    }

    /// The RFC 8032 secret of the identity key, for TLS.
    pub fn get_identity_secret(&self) -> [u8; 32] {
        self.identity.to_bytes()
    }

    pub fn get_vote_key(&self) -> BlsPublicKey {
        bls::get_public_key(&self.vote)
    }

    pub(crate) fn prove_possession(&self) -> BlsSignature {
        bls::prove_possession(&self.vote)
    }

    /// Builds this node's entry of the cluster file, with its proof of possession.
    pub fn build_node_info(
        &self,
        name: String,
        region: RegionIndex,
        peer_address: SocketAddr,
        api_address: SocketAddr,
    ) -> NodeInfo {
        NodeInfo {
            name,
            region,
            peer_address,
            api_address,
            identity_key: self.get_identity_key(),
            vote_key: self.get_vote_key(),
            proof_of_possession: self.prove_possession(),
            boot_nonce: None,
        }
    }

    pub fn to_toml(&self) -> String {
        format_toml(&NodeKeyFile {
            format_version: FORMAT_VERSION,
            identity_secret: SecretBytes(self.identity.to_bytes()),
            vote_secret: SecretBytes(self.vote.to_bytes()),
            beacon_share: self
                .beacon_share
                .as_ref()
                .map(|share| SecretBytes(share.to_bytes())),
        })
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        let file: NodeKeyFile = parse_toml("node key file", text)?;
        Ok(Self {
            identity: file.identity_secret.0.into(),
            vote: decode_bls_secret("vote_secret", &file.vote_secret.0)?,
            beacon_share: file
                .beacon_share
                .map(|share| BeaconShare::from_bytes(&share.0))
                .transpose()?,
        })
    }
}

impl Signer for NodeKeys {
    fn sign_message(&self, domain: Domain, message: &[u8]) -> Signature {
        ed25519::sign_message(&self.identity, domain, message)
    }

    fn sign_vote(&self, message: &[u8]) -> BlsSignature {
        bls::sign_message(&self.vote, Domain::Vote, message)
    }

    /// Without a beacon share the result is invalid. `Cluster::check_node_keys` refuses such keys.
    fn sign_term(&self, message: &[u8]) -> BlsSignature {
        match &self.beacon_share {
            Some(share) => bls::sign_message(&share.0, Domain::TermVote, message),
            None => BlsSignature([0; 96]),
        }
    }
}

/// The key with which an operator signs requests.
#[derive(Clone)]
pub struct OperatorKey {
    operator_id: OperatorId,
    key: ed25519::RequestSigningKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorKeyFile {
    format_version: u32,
    operator_id: OperatorId,
    operator_secret: SecretBytes,
}

impl OperatorKey {
    pub fn generate(operator_id: OperatorId, rng: &mut impl CryptoRng) -> Self {
        Self {
            operator_id,
            key: ed25519::RequestSigningKey::new(SigningKey::new(rng).to_bytes()),
        }
    }

    pub fn get_operator_id(&self) -> OperatorId {
        self.operator_id
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> Signature {
        self.key.sign_message(message)
    }

    pub fn to_toml(&self) -> String {
        format_toml(&OperatorKeyFile {
            format_version: FORMAT_VERSION,
            operator_id: self.operator_id,
            operator_secret: SecretBytes(self.key.secret),
        })
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        let file: OperatorKeyFile = parse_toml("operator key file", text)?;
        Ok(Self {
            operator_id: file.operator_id,
            key: ed25519::RequestSigningKey::new(file.operator_secret.0),
        })
    }
}

/// One of the keys that sign cluster files and seals.
#[derive(Clone)]
pub struct AdministratorKey(SigningKey);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AdministratorKeyFile {
    format_version: u32,
    administrator_secret: SecretBytes,
}

impl AdministratorKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(SigningKey::new(rng))
    }

    pub fn get_public_key(&self) -> PublicKey {
        ed25519::get_public_key(&self.0)
    }

    pub fn sign_message(&self, domain: Domain, message: &[u8]) -> crate::AdministratorSignature {
        let signature = ed25519::sign_message(&self.0, domain, message);
        crate::AdministratorSignature {
            public_key: self.get_public_key(),
            signature,
        }
    }

    pub fn to_toml(&self) -> String {
        format_toml(&AdministratorKeyFile {
            format_version: FORMAT_VERSION,
            administrator_secret: SecretBytes(self.0.to_bytes()),
        })
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        let file: AdministratorKeyFile = parse_toml("administrator key file", text)?;
        Ok(Self(file.administrator_secret.0.into()))
    }
}

macro_rules! implement_public_debug {
    ($($name:ident),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.debug_tuple(stringify!($name)).field(&self.get_public_key()).finish()
            }
        }
    )*};
}

implement_public_debug!(BeaconShare, NodeKeys, OperatorKey, AdministratorKey);

impl Cluster {
    /// Returns the index of the node whose three public keys match `keys`.
    pub fn check_node_keys(&self, keys: &NodeKeys) -> Result<NodeIndex> {
        let identity_key = PublicKey(keys.get_identity_key());
        let node = (self.find_node(&identity_key.0)).ok_or_else(|| {
            Error::KeyMismatch(format!("no node has identity_key {identity_key}"))
        })?;
        if keys.get_vote_key() != self.get_node(node).vote_key {
            return Err(Error::KeyMismatch(format!(
                "vote_secret is not the secret of nodes[{node}].vote_key"
            )));
        }
        let share_key = keys.get_beacon_share().map(BeaconShare::get_public_key);
        if share_key != Some(self.get_file().beacon.share_keys[usize::from(node)]) {
            return Err(Error::KeyMismatch(format!(
                "beacon_share is missing or not the secret of beacon.share_keys[{node}]"
            )));
        }
        Ok(node)
    }
}
