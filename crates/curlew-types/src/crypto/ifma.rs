//! ZIP-215 verification with `commonware-cryptography-curve25519`, which computes on eight points at
//! a time with AVX-512 IFMA. Without those instructions it is slower than `ed25519-zebra`.
//!
//! Nodes with different processors must accept the same signatures, so the tests compare both libraries.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use super::Domain;
use super::operator_batch::Item;

/// A batch has a fixed cost of about five single verifications.
const MIN_BATCH_ITEM_COUNT: usize = 6;
/// The tag of [`Domain::OperatorRequest`], and the message.
const SIGNED_BYTES: usize = 18 + 64;

struct DecodedItem {
    key: VerifyingKey,
    signature: Signature,
    signed_bytes: [u8; SIGNED_BYTES],
}

impl DecodedItem {
    fn new(&Item { key, signed }: &Item<'_>) -> Self {
        let (tag, mut signed_bytes) = (Domain::OperatorRequest.get_tag(), [0; SIGNED_BYTES]);
        signed_bytes[..tag.len()].copy_from_slice(tag);
        signed_bytes[tag.len()..].copy_from_slice(&signed.message);
        Self {
            key: VerifyingKey::decode(Copying(&key.0[..])).expect("any 32 bytes are a key"),
            signature: Signature::decode(Copying(&signed.signature.0[..]))
                .expect("any 64 bytes are a signature"),
            signed_bytes,
        }
    }

    /// The library hashes a namespace's length as a varint, the namespace and the message. The tag's
    /// first byte serves as that length, so it hashes exactly `signed_bytes`.
    fn to_entry(&self) -> BatchEntry<'_, VerifyingKey> {
        let [namespace_length, rest @ ..] = &self.signed_bytes;
        let (namespace, message) = rest.split_at(usize::from(*namespace_length));
        BatchEntry {
            namespace,
            message,
            public_key: &self.key,
            signature: &self.signature,
        }
    }
}

/// Whether the library selects its AVX-512 backend on this processor.
pub(super) fn is_supported() -> bool {
    static OFF: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("NOIFMA").is_ok());
    !*OFF && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512ifma")
}

pub(super) fn verify_items(items: &[Item<'_>]) -> bool {
    let items = Vec::from_iter(items.iter().map(DecodedItem::new));
    if items.len() < MIN_BATCH_ITEM_COUNT {
        return (items.iter().map(DecodedItem::to_entry)).all(|entry| {
            (entry.public_key).verify(entry.namespace, entry.message, entry.signature)
        });
    }
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &items,
        |_, item| item.to_entry(),
        &Sequential,
    )
}

/// On a processor without IFMA, these test the library's portable backend.
#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::crypto::operator_batch::verify_with_zebra;
    use crate::crypto::test_vectors::{GROUP_ORDER, iter_small_order_encodings};
    use crate::crypto::{self, OperatorSignature, PublicKey};

    type Case = (PublicKey, OperatorSignature);

    struct Comparison {
        rng: ChaCha8Rng,
        valid_cases: Vec<Case>,
    }

    fn build_case(key: [u8; 32], message: [u8; 64], point: [u8; 32], scalar: [u8; 32]) -> Case {
        let signed = OperatorSignature {
            operator_id: 0,
            message,
            signature: crypto::Signature([point, scalar].as_flattened().try_into().unwrap()),
        };
        (PublicKey(key), signed)
    }

    impl Comparison {
        /// Each run has new inputs, and a failure prints their seed.
        fn new() -> Self {
            let seed = rand::random();
            println!("seed is {seed}");
            let mut comparison = Self {
                rng: ChaCha8Rng::seed_from_u64(seed),
                valid_cases: Vec::new(),
            };
            comparison.valid_cases = (0..20).map(|_| comparison.sign_case(0, 0)).collect();
            comparison
        }

        /// Adds the points of small order with these indexes to the key and to the signature's point.
        fn sign_case(&mut self, key_torsion_index: usize, point_torsion_index: usize) -> Case {
            let [secret, nonce] =
                [(); 2].map(|()| Scalar::from_bytes_mod_order_wide(&self.rng.random()));
            let [key, point] = [(secret, key_torsion_index), (nonce, point_torsion_index)].map(
                |(scalar, index)| {
                    let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[index];
                    point.compress().0
                },
            );
            let message: [u8; 64] = self.rng.random();
            let tag = Domain::OperatorRequest.get_tag();
            let digest = Sha512::digest([&point[..], &key, tag, &message].concat());
            let scalar = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
            build_case(key, message, point, scalar.to_bytes())
        }

        /// Verifies `case` with both libraries: alone, and at a random index of a batch.
        #[track_caller]
        fn assert_validity(&mut self, case: Case, expected: bool) {
            let other_count = (self.rng).random_range(MIN_BATCH_ITEM_COUNT..self.valid_cases.len());
            let mut batch = self.valid_cases[..other_count].to_vec();
            batch.insert(self.rng.random_range(0..=other_count), case);
            for cases in [&[case][..], &batch] {
                let items =
                    Vec::from_iter(cases.iter().map(|(key, signed)| Item { key: *key, signed }));
                let results = [verify_items(&items), verify_with_zebra(&items)];
                assert_eq!(results, [expected; 2], "{case:?} in {} items", cases.len());
            }
        }
    }

    #[test]
    fn agree_with_zebra_on_points_of_small_order() {
        let mut comparison = Comparison::new();
        let group_order = hex::FromHex::from_hex(GROUP_ORDER).unwrap();
        for key in iter_small_order_encodings() {
            for point in iter_small_order_encodings() {
                for (scalar, expected) in [([0; 32], true), ([1; 32], false), (group_order, false)]
                {
                    comparison.assert_validity(build_case(key, [2; 64], point, scalar), expected);
                }
            }
        }
    }

    #[test]
    fn agree_with_zebra_on_points_of_mixed_order() {
        let mut comparison = Comparison::new();
        for index in 0..4 * 64 {
            let mut case = comparison.sign_case(index % 8, index / 8 % 8);
            comparison.assert_validity(case, true);
            case.1.message[0] ^= 1;
            comparison.assert_validity(case, false);
        }
    }

    #[test]
    fn agree_with_zebra_on_unreduced_scalars() {
        let mut comparison = Comparison::new();
        let group_order = hex::decode(GROUP_ORDER).unwrap();
        for _ in 0..20 {
            let mut case = comparison.sign_case(0, 0);
            // Fifteen times the order still fits 256 bits, and fourteen leave room for the scalar.
            for _ in 0..14 {
                let mut carry = false;
                for (byte, addend) in case.1.signature.0[32..].iter_mut().zip(&group_order) {
                    (*byte, carry) = byte.carrying_add(*addend, carry);
                }
                comparison.assert_validity(case, false);
            }
        }
    }

    #[test]
    fn agree_with_zebra_on_every_flipped_bit() {
        let mut comparison = Comparison::new();
        let valid = comparison.sign_case(0, 0);
        comparison.assert_validity(valid, true);
        for bit_index in 0..8 * (32 + 64 + 64) {
            let (mut key, mut signed) = valid;
            let mut bytes = (key.0.iter_mut())
                .chain(&mut signed.message)
                .chain(&mut signed.signature.0);
            *bytes.nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
            comparison.assert_validity((key, signed), false);
        }
    }

    /// The library's window width depends on the size of the batch, and it merges equal keys.
    #[test]
    fn find_one_forgery_in_batches_of_all_sizes() {
        let mut comparison = Comparison::new();
        let mut cases = Vec::from_iter((0..2500).map(|index| comparison.sign_case(index % 8, 0)));
        cases.extend_from_within(..);
        let verify_cases = |cases: &[Case]| {
            verify_items(&Vec::from_iter(
                cases.iter().map(|(key, signed)| Item { key: *key, signed }),
            ))
        };
        for size in (1..=40).chain([64, 100, 200, 400, 800, 1600, 5000]) {
            let mut batch = cases[..size].to_vec();
            assert!(verify_cases(&batch), "size {size}");
            batch[comparison.rng.random_range(0..size)].1.message[0] ^= 1;
            assert!(!verify_cases(&batch), "size {size}");
        }
    }
}
