//! Signature types, and the two traits through which the protocol signs and verifies.

pub(crate) mod bls;
#[cfg(all(feature = "commonware", target_arch = "x86_64"))]
mod commonware;
pub(crate) mod counts;
pub(crate) mod ed25519;
pub(crate) mod operator_batch;
pub(crate) mod operator_key;
pub(crate) mod signature_cache;
#[cfg(test)]
pub(crate) mod test_vectors;
pub(crate) mod threshold;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
pub use counts::{VerificationCounts, get_verification_counts};
use serde::{Deserialize, Serialize};
pub(crate) use signature_cache::SignatureCache;

use crate::{NodeIndex, NodeSet, OperatorId};

macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "hex::serde")] pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({}..)", stringify!($name), hex::encode(&self.0[..8]))
            }
        }
    };
}

define_byte_array!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64
);
define_byte_array!(
    /// An uncompressed BLS12-381 G2 point. Decompression would cost a square root per key.
    BlsPublicKey, 192
);
define_byte_array!(
    /// An uncompressed BLS12-381 G1 point. Verification checks the point; decoding does not.
    BlsSignature, 96
);

/// The type of a signed message. A signature is valid in one domain only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Domain {
    Vote,
    Proposal,
    TermVote,
    Relay,
    OperatorRequest,
    BootRequest,
    ClusterFile,
    Seal,
    Coordinator,
    ProofOfPossession,
    SealReply,
    Lane,
}

impl Domain {
    /// The hash-to-curve tag of a BLS domain, or the message prefix of an Ed25519 domain.
    /// No tag is a prefix of another.
    pub fn get_tag(self) -> &'static [u8] {
        match self {
            Self::Vote => b"CURLEW-V1-VOTE_BLS12381G1_XMD:SHA-256_SSWU_RO_",
            Self::TermVote => b"CURLEW-V1-TERM_BLS12381G1_XMD:SHA-256_SSWU_RO_",
            Self::ProofOfPossession => b"CURLEW-V1-POP_BLS12381G1_XMD:SHA-256_SSWU_RO_",
            Self::Proposal => b"CURLEW-V1-PROPOSAL:",
            Self::Relay => b"CURLEW-V1-RELAY:",
            Self::OperatorRequest => b"CURLEW-V1-REQUEST:",
            Self::BootRequest => b"CURLEW-V1-BOOT:",
            Self::ClusterFile => b"CURLEW-V1-CLUSTER:",
            Self::Coordinator => b"CURLEW-V1-COORDINATOR:",
            Self::Seal => b"CURLEW-V1-SEAL:",
            Self::SealReply => b"CURLEW-V1-SEAL-REPLY:",
            Self::Lane => b"CURLEW-V1-LANE:",
        }
    }
}

/// The secret keys of one node.
pub trait Signer: Send + Sync {
    /// Signs with the Ed25519 identity key.
    fn sign_message(&self, domain: Domain, message: &[u8]) -> Signature;
    /// Signs with the BLS vote key, in [`Domain::Vote`].
    fn sign_vote(&self, message: &[u8]) -> BlsSignature;
    /// Signs with the node's share of the beacon key, in [`Domain::TermVote`].
    fn sign_term(&self, message: &[u8]) -> BlsSignature;
}

/// One signature in [`Domain::OperatorRequest`].
#[derive(Clone, Copy, Debug)]
pub struct OperatorSignature {
    pub operator_id: OperatorId,
    /// The cluster id, then the hash of the request body.
    pub message: [u8; 64],
    pub signature: Signature,
}

/// The public keys of one cluster file. An unknown node or operator fails verification.
pub trait Verifier: Send + Sync {
    /// Checks a result of [`Signer::sign_message`].
    fn verify_message(
        &self,
        node: NodeIndex,
        domain: Domain,
        message: &[u8],
        signature: &Signature,
    ) -> bool;
    /// Returns whether all `signatures` are valid. The result is independent of batching.
    fn verify_operator_signatures(&self, signatures: &[OperatorSignature]) -> bool;
    /// Adds votes or aggregates without verifying them. `None` if one cannot be decoded.
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;
    /// Checks the aggregate of one [`Signer::sign_vote`] result from each of `signers`. The sum of
    /// valid aggregates with disjoint signers is valid.
    fn verify_votes(&self, signers: NodeSet, message: &[u8], signature: &BlsSignature) -> bool;
    /// Checks a result of [`Signer::sign_term`].
    fn verify_term_share(&self, node: NodeIndex, message: &[u8], share: &BlsSignature) -> bool;
    /// Interpolates a quorum of shares without verifying them. `None` if one cannot be decoded.
    fn combine_term_shares(&self, shares: &[(NodeIndex, BlsSignature)]) -> Option<BlsSignature>;
    /// Checks a combined signature. Exactly one byte string is valid for each `message`.
    fn verify_term_signature(&self, message: &[u8], signature: &BlsSignature) -> bool;
}
