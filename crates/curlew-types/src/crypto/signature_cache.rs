//! Remembers the valid operator signatures of the last seconds.
//!
//! After an outage a node receives one request many times: from its client, in announcements and in
//! proposals.

use std::sync::Mutex;

use foldhash::HashSet;
use sha2::{Digest, Sha256};

use super::{OperatorSignature, PublicKey};

/// About 3 s of the peak load. It fills a hash table of 2 MiB.
const GENERATION_ENTRY_COUNT: usize = 57_344;

/// Covers every input of a verification, so a cached result is the one that it would compute.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct CacheKey([u8; 32]);

impl CacheKey {
    pub fn new(key: PublicKey, signed: &OperatorSignature) -> Self {
        let hasher = Sha256::new_with_prefix(key.0)
            .chain_update(signed.message)
            .chain_update(signed.signature.0);
        Self(hasher.finalize().into())
    }
}

/// The current generation and the previous one.
#[derive(Default)]
pub(crate) struct SignatureCache(Mutex<[HashSet<CacheKey>; 2]>);

impl SignatureCache {
    pub(super) fn remove_verified<T>(&self, signatures: &mut Vec<(CacheKey, T)>) {
        let generations = self.0.lock().expect("no holder of the lock panics");
        signatures.retain(|(key, _)| !generations.iter().any(|keys| keys.contains(key)));
    }

    pub(super) fn insert_verified(&self, keys: impl IntoIterator<Item = CacheKey>) {
        let [current, previous] = &mut *self.0.lock().expect("no holder of the lock panics");
        for key in keys {
            if current.len() == GENERATION_ENTRY_COUNT {
                previous.clear();
                std::mem::swap(current, previous);
            }
            current.insert(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_last_two_generations() {
        let build_key = |index: usize| CacheKey(Sha256::digest(index.to_le_bytes()).into());
        let (cache, indexes) = (SignatureCache::default(), 0..3 * GENERATION_ENTRY_COUNT);
        cache.insert_verified(indexes.clone().map(build_key));
        let mut signatures = Vec::from_iter(indexes.map(|index| (build_key(index), index)));
        cache.remove_verified(&mut signatures);
        let unverified = signatures.iter().map(|(_, index)| *index);
        assert!(unverified.eq(0..GENERATION_ENTRY_COUNT));
    }
}
