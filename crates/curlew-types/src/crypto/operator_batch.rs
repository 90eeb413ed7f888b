//! Verifies many operator signatures together. The cost of each falls with the size of the batch.

use std::sync::LazyLock;
use std::thread;

use super::operator_key::Item;
use super::{Domain, ed25519};

/// A batch uses at most one thread per this many signatures, since smaller parts cost more in total.
const MIN_THREAD_ITEM_COUNT: usize = 1024;

static MAX_THREAD_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |count| count.get().min(4)));

/// Returns whether all `items` are valid. A large batch is split over threads.
pub(crate) fn verify_items(mut items: Vec<Item<'_>>) -> bool {
    let thread_count = MAX_THREAD_COUNT.min(items.len() / MIN_THREAD_ITEM_COUNT);
    if thread_count < 2 {
        return verify_part(&items);
    }
    // A key costs more than a signature, once in each part that has it.
    items.sort_unstable_by_key(|item| item.signed.operator_id);
    let (own_part, other_parts) = items.split_at(items.len().div_ceil(thread_count));
    thread::scope(|scope| {
        let start_worker = |part| {
            let builder = thread::Builder::new().name("verify".into());
            (part, builder.spawn_scoped(scope, move || verify_part(part)))
        };
        let workers: Vec<_> = other_parts
            .chunks(own_part.len())
            .map(start_worker)
            .collect();
        verify_part(own_part)
            && workers.into_iter().all(|(part, worker)| match worker {
                Ok(worker) => worker.join().expect("a verification does not panic"),
                // The thread could not start.
                Err(_) => verify_part(part),
            })
    })
}

/// A rejection bans a peer, so it always comes from `ed25519-zebra`, which every node has.
fn verify_part(items: &[Item<'_>]) -> bool {
    #[cfg(all(feature = "commonware", target_arch = "x86_64"))]
    if super::commonware::verify_items(items) {
        return true;
    }
    verify_with_zebra(items)
}

pub(crate) fn verify_with_zebra(items: &[Item<'_>]) -> bool {
    ed25519::verify_batch(items.iter().map(|&Item { key, signed }| {
        let domain = Domain::OperatorRequest;
        ed25519::build_item(key.bytes, domain, &signed.message, &signed.signature)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OperatorSignature;
    use crate::crypto::operator_key::OperatorPublicKey;

    #[test]
    fn reject_invalid_signature_in_any_part_of_parallel_batch() {
        let secret_key = ed25519_zebra::SigningKey::from([1; 32]);
        let key = &OperatorPublicKey::new(ed25519::get_public_key(&secret_key));
        let message = [2; 64];
        let signature = ed25519::sign_message(&secret_key, Domain::OperatorRequest, &message);
        let valid = Vec::from_iter((0..4501).map(|operator_id| OperatorSignature {
            operator_id,
            message,
            signature,
        }));
        let verify_signatures = |signatures: &[OperatorSignature]| {
            verify_items(Vec::from_iter(
                signatures.iter().map(|signed| Item { key, signed }),
            ))
        };
        assert!(verify_signatures(&valid));
        for index in (0..valid.len()).step_by(450) {
            let mut signatures = valid.clone();
            signatures[index].message[0] ^= 1;
            assert!(!verify_signatures(&signatures), "index {index}");
        }
    }
}
