//! Remembers the valid operator signatures of the last seconds.
//!
//! A node receives one request many times: from its client, in a proposal, and after a fault also in
//! lanes and nacks.

use std::hash::BuildHasher;
use std::sync::Mutex;

use foldhash::fast::RandomState;
use foldhash::{HashSet, HashSetExt};
use sha2::{Digest, Sha256};

use super::{OperatorSignature, PublicKey};

/// 4 MiB. At the peak load, an entry is still there after 1 s in 96% of the cases, and after 4 s in 65%.
const SET_COUNT: usize = 1 << 16;

/// Covers every input of a verification, so a cached result is the one that it would compute.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CacheKey([u64; 4]);

impl CacheKey {
    pub fn new(key: PublicKey, signed: &OperatorSignature) -> Self {
        let hasher = Sha256::new_with_prefix(key.0)
            .chain_update(signed.message)
            .chain_update(signed.signature.0);
        Self::from_digest(hasher.finalize().into())
    }

    fn from_digest(digest: [u8; 32]) -> Self {
        let (words, _) = digest.as_chunks();
        Self(std::array::from_fn(|index| {
            u64::from_le_bytes(words[index])
        }))
    }
}

/// A two-way set-associative cache, so a signature costs one cache miss.
#[derive(Default)]
pub(crate) struct SignatureCache {
    /// The newest key of each set, and the one before it. No input is known to hash to zero.
    sets: Mutex<Vec<[[u64; 4]; 2]>>,
    /// Secret, so that nobody can choose whose entry a signature evicts.
    hasher: RandomState,
}

impl SignatureCache {
    fn get_set_index(&self, key: &CacheKey) -> usize {
        self.hasher.hash_one(key.0[0]) as usize % SET_COUNT
    }

    /// Removes the `signatures` that are cached or repeated.
    pub(crate) fn remove_verified<T>(&self, signatures: &mut Vec<(CacheKey, T)>) {
        let sets = self.sets.lock().expect("no holder of the lock panics");
        // The misses of this short loop overlap.
        let get_set = |(key, _): &(CacheKey, T)| sets.get(self.get_set_index(key)).copied();
        let mut found = Vec::from_iter(signatures.iter().map(get_set)).into_iter();
        drop(sets);
        let mut keys = HashSet::with_capacity(signatures.len());
        signatures.retain(|(key, _)| {
            !(found.next().flatten()).is_some_and(|set| set.contains(&key.0)) && keys.insert(*key)
        });
    }

    pub(crate) fn insert_verified(&self, keys: impl IntoIterator<Item = CacheKey>) {
        let mut sets = self.sets.lock().expect("no holder of the lock panics");
        if sets.is_empty() {
            // Zeroed pages take memory only once they are written.
            *sets = vec![[[0; 4]; 2]; SET_COUNT];
        }
        for key in keys {
            let set = &mut sets[self.get_set_index(&key)];
            *set = [key.0, set[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn build_key(index: usize) -> CacheKey {
        CacheKey::from_digest(Sha256::digest(index.to_le_bytes()).into())
    }

    fn count_misses(cache: &SignatureCache, indexes: impl Iterator<Item = usize>) -> usize {
        let mut signatures = Vec::from_iter(indexes.map(|index| (build_key(index), ())));
        cache.remove_verified(&mut signatures);
        signatures.len()
    }

    #[test]
    fn keep_recent_keys_and_evict_old_ones() {
        let cache = SignatureCache::default();
        let insert_keys = |indexes: Range<usize>| cache.insert_verified(indexes.map(build_key));
        insert_keys(0..1000);
        assert!(count_misses(&cache, 0..1000) < 10);
        assert_eq!(count_misses(&cache, (1000..2000).chain(1000..2000)), 1000);
        insert_keys(1000..21_000);
        assert!(count_misses(&cache, 0..1000) < 100);
        insert_keys(21_000..600_000);
        assert!(count_misses(&cache, 0..1000) > 950);
    }
}
