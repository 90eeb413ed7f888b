//! Ed25519 under the ZIP-215 rules, by which single and batch verification agree.

use std::sync::LazyLock;
use std::thread;

use ed25519_zebra::{SigningKey, VerificationKey, batch};

use super::{Domain, PublicKey, Signature};

/// A batch uses at most one thread per this many signatures. Each part decompresses and multiplies
/// its keys again, so the protocol's jobs, which already run in parallel, stay below twice this size.
const MIN_THREAD_ITEM_COUNT: usize = 1024;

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

/// Returns whether all `items` are valid. A large batch, as in a recovery, is split over threads.
pub(crate) fn verify_items(items: &[batch::Item]) -> bool {
    let thread_count = MAX_THREAD_COUNT.min(items.len() / MIN_THREAD_ITEM_COUNT);
    if thread_count < 2 {
        return verify_batch(items);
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

fn verify_batch(items: &[batch::Item]) -> bool {
    if let [item] = items {
        return item.clone().verify_single().is_ok();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().cloned().for_each(|item| verifier.queue(item));
    verifier.verify(rand::rng()).is_ok()
}

/// Whether `key` is a curve point of large order. ZIP-215 accepts the all-zero signature on every
/// message under exactly the keys of small order, such as an all-zero placeholder.
pub(crate) fn is_valid_key(key: PublicKey) -> bool {
    let zero = ed25519_zebra::Signature::from_bytes(&[0; 64]);
    VerificationKey::try_from(key.0).is_ok_and(|key| key.verify(&zero, b"").is_err())
}
