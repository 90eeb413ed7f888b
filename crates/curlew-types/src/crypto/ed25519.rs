//! Ed25519 under the ZIP-215 rules, by which single and batch verification agree.
//!
//! A signature (R, s) under the key A is valid if A and R decode to curve points, canonically or
//! not, s is below the group order, and `[8]([s]B - [k]A - R)` is the identity. The challenge k is
//! the SHA-512 of the encodings of R and A as received, and the message.
//!
//! `ed25519-zebra` signs, and is the reference of the tests. Its batches decompress every key again,
//! so verification evaluates the equation with `curve25519-dalek` directly.

use std::sync::{LazyLock, OnceLock};
use std::thread;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::{HalfWidthScalar, Scalar};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use ed25519_zebra::{SigningKey, VerificationKey};
use sha2::{Digest, Sha512};

use super::{Domain, PublicKey, Signature};

/// A batch uses at most one thread per this many signatures. Smaller parts cost more per signature.
const MIN_THREAD_ITEM_COUNT: usize = 160;

static MAX_THREAD_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |count| count.get().min(4)));

fn prefix_tag(domain: Domain, message: &[u8]) -> Vec<u8> {
    [domain.get_tag(), message].concat()
}

pub(crate) fn get_public_key(key: &SigningKey) -> PublicKey {
    PublicKey(VerificationKey::from(key).into())
}

pub(crate) fn sign_message(key: &SigningKey, domain: Domain, message: &[u8]) -> Signature {
    Signature(key.sign(&prefix_tag(domain, message)).to_bytes())
}

/// A public key that is decompressed once, on first use: a client uses few of a cluster's keys.
pub(crate) struct PreparedKey {
    bytes: PublicKey,
    /// -A, or `None` if `bytes` is not a curve point.
    negated_point: OnceLock<Option<Box<EdwardsPoint>>>,
    /// `[2^128](-A)`, which halves the doublings of a single verification.
    shifted_point: OnceLock<Box<EdwardsPoint>>,
}

impl PreparedKey {
    pub fn new(bytes: PublicKey) -> Self {
        Self {
            bytes,
            negated_point: OnceLock::new(),
            shifted_point: OnceLock::new(),
        }
    }

    fn get_negated_point(&self) -> Option<&EdwardsPoint> {
        let decompress = || Some(Box::new(-CompressedEdwardsY(self.bytes.0).decompress()?));
        self.negated_point.get_or_init(decompress).as_deref()
    }

    /// Returns `None` if the key or the scalar of `signature` is malformed.
    pub fn build_item(
        &self,
        domain: Domain,
        message: &[u8],
        signature: &Signature,
    ) -> Option<Item<'_>> {
        let commitment = CompressedEdwardsY(*signature.0.first_chunk()?);
        let hasher = Sha512::new_with_prefix(commitment.0)
            .chain_update(self.bytes.0)
            .chain_update(domain.get_tag())
            .chain_update(message);
        Some(Item {
            key: self,
            negated_point: self.get_negated_point()?,
            commitment,
            response: Scalar::from_canonical_bytes(*signature.0.last_chunk()?).into_option()?,
            challenge: Scalar::from_hash(hasher),
        })
    }

    pub fn verify_message(&self, domain: Domain, message: &[u8], signature: &Signature) -> bool {
        self.build_item(domain, message, signature)
            .is_some_and(|item| verify_batch(&[item]))
    }
}

/// One signature, with its message hashed.
#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    key: &'a PreparedKey,
    /// -A
    negated_point: &'a EdwardsPoint,
    /// R
    commitment: CompressedEdwardsY,
    /// s
    response: Scalar,
    /// k
    challenge: Scalar,
}

impl Item<'_> {
    /// Returns `[s]B - [k]A - R`, or `None` if R is not a curve point.
    fn compute_residual(&self) -> Option<EdwardsPoint> {
        let shifted_point = self.key.shifted_point.get_or_init(|| {
            let (factor, point) = (Scalar::from(u128::MAX) + Scalar::ONE, self.negated_point);
            EdwardsPoint::vartime_double_scalar_mul_basepoint(&factor, point, &Scalar::ZERO).into()
        });
        let challenge = self.challenge.as_bytes();
        let expected_commitment = EdwardsPoint::vartime_triple_scalar_mul_basepoint(
            &HalfWidthScalar::from_bytes(*challenge.first_chunk()?),
            self.negated_point,
            &HalfWidthScalar::from_bytes(*challenge.last_chunk()?),
            shifted_point,
            &self.response,
        );
        Some(expected_commitment - self.commitment.decompress()?)
    }
}

/// Returns the sum of the residuals of `items`, each times a secret random weight of 128 bits, so
/// that invalid signatures cancel with probability 2^-128. Adjacent items of one key share a term.
fn compute_weighted_residual(items: &[Item]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut basepoint_factor = Scalar::ZERO;
    for key_items in items.chunk_by(|left, right| left.key.bytes == right.key.bytes) {
        let mut key_factor = Scalar::ZERO;
        for item in key_items {
            let weight = Scalar::from(rand::random::<u128>());
            basepoint_factor += weight * item.response;
            key_factor += weight * item.challenge;
            terms.push((weight, -item.commitment.decompress()?));
        }
        terms.push((key_factor, *key_items[0].negated_point));
    }
    terms.push((basepoint_factor, ED25519_BASEPOINT_POINT));
    Some(EdwardsPoint::vartime_multiscalar_mul(
        terms.iter().map(|(factor, _)| factor),
        terms.iter().map(|(_, point)| point),
    ))
}

pub(crate) fn verify_message(
    key: PublicKey,
    domain: Domain,
    message: &[u8],
    signature: &Signature,
) -> bool {
    PreparedKey::new(key).verify_message(domain, message, signature)
}

/// Returns whether all `items` are valid. A large batch is split over threads, since both the
/// proposer and the voters verify it on the path of a commit.
pub(crate) fn verify_items(mut items: Vec<Item>) -> bool {
    items.sort_unstable_by_key(|item| std::ptr::from_ref(item.key));
    let thread_count = MAX_THREAD_COUNT.min(items.len() / MIN_THREAD_ITEM_COUNT);
    if thread_count < 2 {
        return verify_batch(&items);
    }
    let (own_part, other_parts) = items.split_at(items.len().div_ceil(thread_count));
    thread::scope(|scope| {
        let start_worker = |part| {
            let builder = thread::Builder::new().name("verify".into());
            (
                part,
                builder.spawn_scoped(scope, move || verify_batch(part)),
            )
        };
        let workers: Vec<_> = other_parts
            .chunks(own_part.len())
            .map(start_worker)
            .collect();
        verify_batch(own_part)
            && workers.into_iter().all(|(part, worker)| match worker {
                Ok(worker) => worker.join().expect("a verification does not panic"),
                // The thread could not start.
                Err(_) => verify_batch(part),
            })
    })
}

fn verify_batch(items: &[Item]) -> bool {
    let residual = match items {
        [item] => item.compute_residual(),
        _ => compute_weighted_residual(items),
    };
    residual.is_some_and(|point| point.is_small_order())
}

/// Whether `key` is a curve point of large order. ZIP-215 accepts the all-zero signature on every
/// message under exactly the keys of small order, such as an all-zero placeholder.
pub(crate) fn is_valid_key(key: PublicKey) -> bool {
    CompressedEdwardsY(key.0)
        .decompress()
        .is_some_and(|point| !point.is_small_order())
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    const DOMAIN: Domain = Domain::OperatorRequest;
    const MESSAGE: &[u8] = b"signed";

    /// The eight points of small order, up to the sign bit, then non-canonical encodings of some.
    const SMALL_ORDER_POINTS: [&str; 7] = [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];
    /// A non-canonical encoding of the scalar 0.
    const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

    fn parse_bytes(text: &str) -> [u8; 32] {
        hex::FromHex::from_hex(text).unwrap()
    }

    fn iter_small_order_encodings() -> impl Iterator<Item = [u8; 32]> {
        SMALL_ORDER_POINTS.into_iter().flat_map(|text| {
            [0, 0x80].map(|sign_bit| {
                let mut point = parse_bytes(text);
                point[31] |= sign_bit;
                point
            })
        })
    }

    fn build_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
        Signature([commitment, response].concat().try_into().unwrap())
    }

    fn sign_with_seed(seed: u8) -> (PreparedKey, Signature) {
        let secret_key = SigningKey::from([seed; 32]);
        let signature = sign_message(&secret_key, DOMAIN, MESSAGE);
        (PreparedKey::new(get_public_key(&secret_key)), signature)
    }

    /// Nodes verify one request in different batches, so the result must not depend on the batch.
    #[track_caller]
    fn assert_validity(key: PublicKey, signature: Signature, expected: bool) {
        let reference = VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &prefix_tag(DOMAIN, MESSAGE)));
        assert_eq!(
            reference.is_ok(),
            expected,
            "key {key}, signature {signature}"
        );
        let (prepared_key, (other_key, other_signature)) =
            (PreparedKey::new(key), sign_with_seed(9));
        let item = prepared_key.build_item(DOMAIN, MESSAGE, &signature);
        let other = other_key.build_item(DOMAIN, MESSAGE, &other_signature);
        for batch in [&[item][..], &[item, other], &[other, item, other, item]] {
            let items: Option<Vec<_>> = batch.iter().copied().collect();
            assert_eq!(
                items.is_some_and(verify_items),
                expected,
                "key {key}, signature {signature}"
            );
        }
    }

    #[test]
    fn follow_zip_215_for_small_order_and_non_canonical_encodings() {
        let responses = [
            ([0; 32], true),
            ([1; 32], false),
            (parse_bytes(GROUP_ORDER), false),
        ];
        for key in iter_small_order_encodings().map(PublicKey) {
            assert!(!is_valid_key(key));
            for commitment in iter_small_order_encodings() {
                for (response, is_valid) in responses {
                    assert_validity(key, build_signature(commitment, response), is_valid);
                }
            }
        }
    }

    #[test]
    fn accept_torsion_components_in_key_and_commitment() {
        let [secret, nonce] = [3, 5].map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        let encode_point =
            |scalar, torsion: EdwardsPoint| (EdwardsPoint::mul_base(scalar) + torsion).compress().0;
        for key in EIGHT_TORSION.map(|torsion| encode_point(&secret, torsion)) {
            for commitment in EIGHT_TORSION.map(|torsion| encode_point(&nonce, torsion)) {
                let hashed = [&commitment, &key, DOMAIN.get_tag(), MESSAGE].concat();
                let response = nonce + Scalar::hash_from_bytes::<Sha512>(&hashed) * secret;
                for (response, is_valid) in [(response, true), (response + Scalar::ONE, false)] {
                    let signature = build_signature(commitment, response.to_bytes());
                    assert_validity(PublicKey(key), signature, is_valid);
                }
            }
        }
    }

    #[test]
    fn reject_every_flipped_bit() {
        let (PreparedKey { bytes: key, .. }, signature) = sign_with_seed(1);
        assert_validity(key, signature, true);
        for bit_index in 0..8 * (32 + 64) {
            let (mut key, mut signature) = (key, signature);
            let mut bytes = key.0.iter_mut().chain(&mut signature.0);
            *bytes.nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
            assert_validity(key, signature, false);
        }
    }

    #[test]
    fn reject_invalid_signatures_whose_errors_cancel() {
        let (key, signature) = sign_with_seed(1);
        let mut items = vec![key.build_item(DOMAIN, MESSAGE, &signature).unwrap(); 4];
        items[0].response += Scalar::ONE;
        items[1].response -= Scalar::ONE;
        assert!(!verify_items(items));
    }

    #[test]
    fn reject_invalid_signature_in_any_part_of_parallel_batch() {
        let signers = Vec::from_iter((0..11).map(sign_with_seed));
        let build_item = |index: usize, message| {
            let (key, signature) = &signers[index % signers.len()];
            key.build_item(DOMAIN, message, signature).unwrap()
        };
        let valid_items = Vec::from_iter((0..1001).map(|index| build_item(index, MESSAGE)));
        assert!(verify_items(valid_items.clone()));
        for index in (0..valid_items.len()).step_by(100) {
            let mut items = valid_items.clone();
            items[index] = build_item(index, b"forged");
            assert!(!verify_items(items), "index {index}");
        }
    }
}
