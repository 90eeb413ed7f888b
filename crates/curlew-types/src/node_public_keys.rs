//! What a node's host gives to the administrator, and the encrypted beacon share that it gets back.

use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    BeaconShare, BlsPublicKey, BlsSignature, ClusterFile, EncryptedShare, Error, FORMAT_VERSION,
    NodeKeys, PublicKey, Result,
};

/// The `info` input of HPKE (RFC 9180).
const SHARE_CONTEXT: &[u8] = b"CURLEW-V1-BEACON-SHARE";
/// An encrypted share is an X25519 encapsulated key, then the ciphertext.
const ENCAPSULATED_KEY_BYTES: usize = 32;

/// The contents of a node's public key file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodePublicKeys {
    format_version: u32,
    pub identity_key: PublicKey,
    pub vote_key: BlsPublicKey,
    pub proof_of_possession: BlsSignature,
    #[serde(with = "hex::serde")]
    encryption_key: [u8; 32],
}

impl NodePublicKeys {
    /// Encrypts `share` for this node, so that a public cluster file can carry it.
    pub fn encrypt_share(
        &self,
        share: &BeaconShare,
        rng: &mut impl CryptoRng,
    ) -> Result<EncryptedShare> {
        let (encapsulated_key, ciphertext) = Deserializable::from_bytes(&self.encryption_key)
            .and_then(|key| {
                hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(
                    &OpModeS::Base,
                    &key,
                    SHARE_CONTEXT,
                    &share.to_bytes(),
                    &[],
                    rng,
                )
            })
            .map_err(|error| Error::new_malformed("encryption_key", error))?;
        Ok(EncryptedShare(
            [&encapsulated_key.to_bytes()[..], &ciphertext].concat(),
        ))
    }
}

impl NodeKeys {
    pub fn to_public_keys(&self) -> NodePublicKeys {
        NodePublicKeys {
            format_version: FORMAT_VERSION,
            identity_key: PublicKey(self.get_identity_key()),
            vote_key: self.get_vote_key(),
            proof_of_possession: self.prove_possession(),
            encryption_key: Kem::derive_keypair(&self.get_identity_secret())
                .1
                .to_bytes()
                .into(),
        }
    }

    /// Adds the beacon share that `file` carries for this node, if it carries one.
    pub fn with_share_from(self, file: &ClusterFile) -> Result<Self> {
        let identity_key = self.get_identity_key();
        let mut shares = file.nodes.iter().zip(&file.encrypted_beacon_shares);
        let Some((node, share)) = shares.find(|(node, _)| node.identity_key == identity_key) else {
            return Ok(self);
        };
        let secret = self.decrypt_share(share).ok_or_else(|| {
            Error::KeyMismatch(format!(
                "identity_secret cannot decrypt the encrypted_beacon_shares entry of node {:?}",
                node.name
            ))
        })?;
        Ok(self.with_beacon_share(BeaconShare::from_bytes(&secret)?))
    }

    fn decrypt_share(&self, share: &EncryptedShare) -> Option<[u8; 32]> {
        let (encapsulated_key, ciphertext) = share.0.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
        let secret = hpke::single_shot_open::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &Kem::derive_keypair(&self.get_identity_secret()).0,
            &Deserializable::from_bytes(encapsulated_key).ok()?,
            SHARE_CONTEXT,
            ciphertext,
            &[],
        );
        secret.ok()?.try_into().ok()
    }
}
