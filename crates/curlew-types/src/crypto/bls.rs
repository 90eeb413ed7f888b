//! BLS signatures with signatures in G1 and keys in G2 (`min_sig`).

use blst::min_sig::{AggregateSignature, PublicKey, SecretKey, Signature};
use blst::{BLST_ERROR, MultiPoint, blst_scalar};
use rand::{CryptoRng, RngExt};

use super::{BlsPublicKey, BlsSignature, Domain};

/// Width of the random weights in batch verification. A bad batch passes with probability 2^-64.
const WEIGHT_BITS: usize = 64;

pub(crate) fn generate_key(rng: &mut impl CryptoRng) -> SecretKey {
    SecretKey::key_gen(&rng.random::<[u8; 32]>(), &[]).expect("the key material has 32 bytes")
}

pub(crate) fn get_public_key(key: &SecretKey) -> BlsPublicKey {
    BlsPublicKey(key.sk_to_pk().serialize())
}

pub(crate) fn sign_message(key: &SecretKey, domain: Domain, message: &[u8]) -> BlsSignature {
    BlsSignature(key.sign(message, domain.get_tag(), &[]).serialize())
}

/// Accepts a curve point other than the identity. Does not check the subgroup.
pub(crate) fn decode_key(key: &BlsPublicKey) -> Option<PublicKey> {
    PublicKey::deserialize(&key.0)
        .ok()
        .filter(|key| *key != PublicKey::default())
}

/// Accepts the canonical encoding of a curve point. Does not check the subgroup.
pub(crate) fn decode_signature(signature: &BlsSignature) -> Option<Signature> {
    Signature::deserialize(&signature.0).ok()
}

/// The sum gets its subgroup check when it is verified, so the terms need none.
pub(crate) fn aggregate_signatures(signatures: &[BlsSignature]) -> Option<BlsSignature> {
    let points = signatures
        .iter()
        .map(decode_signature)
        .collect::<Option<Vec<_>>>()?;
    (!points.is_empty()).then(|| encode_aggregate(points.add()))
}

pub(crate) fn encode_aggregate(aggregate: AggregateSignature) -> BlsSignature {
    BlsSignature(aggregate.to_signature().serialize())
}

pub(crate) fn is_identity(signature: &BlsSignature) -> bool {
    matches!(&signature.0, [0x40, rest @ ..] if *rest == [0; _])
}

/// Checks the encoding and subgroup of `signature`, and refuses the identity as `key`. The subgroup
/// of `key` is checked once, by `Cluster::verify_keys`.
pub(crate) fn verify_signature(
    key: &PublicKey,
    domain: Domain,
    message: &[u8],
    signature: &BlsSignature,
) -> bool {
    Signature::sig_validate(&signature.0, true).is_ok_and(|signature| {
        super::counts::count_bls_verification();
        signature.verify(false, message, domain.get_tag(), &[], key, false)
            == BLST_ERROR::BLST_SUCCESS
    })
}

pub(crate) fn prove_possession(key: &SecretKey) -> BlsSignature {
    sign_message(key, Domain::ProofOfPossession, &get_public_key(key).0)
}

/// Checks all proofs of possession in one batch, with subgroup checks of keys and proofs.
pub(crate) fn verify_possession(proofs: &[(BlsPublicKey, BlsSignature)]) -> bool {
    let decoded = proofs
        .iter()
        .map(|(key, proof)| decode_key(key).zip(decode_signature(proof)));
    let Some(decoded) = decoded.collect::<Option<Vec<_>>>() else {
        return false;
    };
    let (keys, signatures): (Vec<_>, Vec<_>) =
        decoded.iter().map(|(key, proof)| (key, proof)).unzip();
    let messages: Vec<&[u8]> = proofs.iter().map(|(key, _)| &key.0[..]).collect();
    let mut weights = vec![blst_scalar::default(); proofs.len()];
    for weight in &mut weights {
        rand::fill(&mut weight.b[..WEIGHT_BITS / 8]);
    }
    let tag = Domain::ProofOfPossession.get_tag();
    Signature::verify_multiple_aggregate_signatures(
        &messages,
        tag,
        &keys,
        true,
        &signatures,
        true,
        &weights,
        WEIGHT_BITS,
    ) == BLST_ERROR::BLST_SUCCESS
}
