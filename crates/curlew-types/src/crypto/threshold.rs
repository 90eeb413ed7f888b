//! Threshold BLS: Shamir shares of one key. Node `i` holds the polynomial's value at `i + 1`.

use blst::MultiPoint;
use blst::min_sig::{AggregatePublicKey, PublicKey, SecretKey};
use blstrs::Scalar;
use group::ff::{Field, PrimeField};
use rand::CryptoRng;
use vsss_rs::{IdentifierPrimeField, PrimeFieldShare};

use super::{BlsSignature, bls};
use crate::NodeIndex;

/// Returns a random key and `share_count` shares, of which any `threshold` can sign for it.
pub(crate) fn deal_shares(
    threshold: usize,
    share_count: usize,
    rng: &mut impl CryptoRng,
) -> Option<(SecretKey, Vec<SecretKey>)> {
    let convert_scalar = |scalar: Scalar| SecretKey::from_bytes(&scalar.to_bytes_be()).ok();
    let secret = IdentifierPrimeField(Scalar::random(&mut *rng));
    let shares: Vec<PrimeFieldShare<Scalar>> =
        vsss_rs::shamir::split_secret(threshold, share_count, &secret, rng).ok()?;
    let shares = shares.iter().map(|share| convert_scalar(share.value.0));
    convert_scalar(secret.0).zip(shares.collect())
}

/// Whether all keys are in the subgroup, and are the values at 0, 1, 2 and so on of a polynomial of
/// degree `threshold - 1`. Exactly then are the finite differences of that order a non-zero constant.
pub(crate) fn is_valid_sharing(
    key: &PublicKey,
    share_keys: &[PublicKey],
    threshold: usize,
) -> bool {
    let keys = || std::iter::once(key).chain(share_keys);
    let mut differences: Vec<_> = keys().map(AggregatePublicKey::from_public_key).collect();
    for _ in 1..threshold {
        for index in 1..differences.len() {
            let next = differences[index];
            differences[index - 1].sub_aggregate(&next);
        }
        differences.pop();
    }
    let mut differences = differences.iter().map(AggregatePublicKey::to_public_key);
    let first = differences.next().unwrap_or_default();
    first != PublicKey::default()
        && differences.all(|difference| difference == first)
        && keys().all(|key| key.validate().is_ok())
}

/// The Lagrange basis polynomial of `points[index]` at zero; `None` if that point is repeated.
fn compute_weight(points: &[Scalar], index: usize) -> Option<[u8; 32]> {
    let others = points[..index].iter().chain(&points[index + 1..]);
    let numerator: Scalar = others.clone().product();
    let denominator: Scalar = others.map(|point| point - points[index]).product();
    Some((numerator * denominator.invert().into_option()?).to_bytes_le())
}

/// Interpolates at zero with one multi-scalar multiplication, where `vsss_rs` would multiply each
/// share separately. All inputs are public, and the caller verifies the result.
pub(crate) fn combine_shares(shares: &[(NodeIndex, BlsSignature)]) -> Option<BlsSignature> {
    let decoded = shares.iter().map(|(node, share)| {
        Some((
            Scalar::from(u64::from(*node) + 1),
            bls::decode_signature(share)?,
        ))
    });
    let (points, signatures): (Vec<_>, Vec<_>) = decoded.collect::<Option<_>>()?;
    let weights = (0..points.len())
        .map(|index| compute_weight(&points, index))
        .collect::<Option<Vec<_>>>()?;
    (!shares.is_empty()).then(|| {
        bls::encode_aggregate(signatures.mult(weights.as_flattened(), Scalar::NUM_BITS as usize))
    })
}
