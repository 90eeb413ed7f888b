//! Ed25519 under the ZIP-215 rules, by which single and batch verification agree.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use ed25519_zebra::{SigningKey, VerificationKey, batch};

use super::{Domain, PublicKey, Signature};

fn prefix_tag(domain: Domain, message: &[u8]) -> Vec<u8> {
    [domain.get_tag(), message].concat()
}

pub(crate) fn get_public_key(key: &SigningKey) -> PublicKey {
    PublicKey(VerificationKey::from(key).into())
}

pub(crate) fn sign_message(key: &SigningKey, domain: Domain, message: &[u8]) -> Signature {
    Signature(key.sign(&prefix_tag(domain, message)).to_bytes())
}

/// A key that signs for each request. It gives the signatures of [`SigningKey`] in half of the time.
#[derive(Clone)]
pub(crate) struct RequestSigningKey {
    pub secret: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

impl RequestSigningKey {
    pub fn new(secret: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&secret).expect("the seed has 32 bytes");
        let pair = Arc::new(pair);
        Self { secret, pair }
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey((self.pair.public_key().as_ref().try_into()).expect("the key has 32 bytes"))
    }

    pub fn sign_message(&self, message: &[u8]) -> Signature {
        let signature = self
            .pair
            .sign(&prefix_tag(Domain::OperatorRequest, message));
        Signature((signature.as_ref().try_into()).expect("the signature has 64 bytes"))
    }
}

pub(crate) fn build_item(
    key: PublicKey,
    domain: Domain,
    message: &[u8],
    signature: &Signature,
) -> batch::Item {
    let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
    (key.0.into(), signature, &prefix_tag(domain, message)).into()
}

pub(crate) fn verify_message(
    key: PublicKey,
    domain: Domain,
    message: &[u8],
    signature: &Signature,
) -> bool {
    build_item(key, domain, message, signature)
        .verify_single()
        .is_ok()
}

pub(crate) fn verify_batch(mut items: impl ExactSizeIterator<Item = batch::Item>) -> bool {
    if items.len() == 1 {
        return items.all(|item| item.verify_single().is_ok());
    }
    let mut verifier = batch::Verifier::new();
    items.for_each(|item| verifier.queue(item));
    verifier.verify(rand::rng()).is_ok()
}

/// Whether `key` is a curve point of large order. ZIP-215 accepts the all-zero signature on every
/// message under exactly the keys of small order, such as an all-zero placeholder.
pub(crate) fn is_valid_key(key: PublicKey) -> bool {
    let zero = ed25519_zebra::Signature::from_bytes(&[0; 64]);
    VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&zero, b"").is_err())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sign_requests_with_equal_bytes_in_both_libraries() {
        for length in 0..200 {
            let (secret, message) = (rand::random::<[u8; 32]>(), vec![rand::random(); length]);
            let (key, expected_key) = (RequestSigningKey::new(secret), SigningKey::from(secret));
            assert_eq!(key.get_public_key(), get_public_key(&expected_key));
            assert_eq!(
                key.sign_message(&message),
                sign_message(&expected_key, Domain::OperatorRequest, &message)
            );
        }
    }
}
