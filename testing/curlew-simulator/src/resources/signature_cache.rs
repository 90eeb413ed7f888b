//! The operators' signatures that a node has recently verified. Their copies cost it nothing.

use std::cell::RefCell;
use std::collections::HashSet;

use curlew_types::{OperatorSignature, Signature};

use super::costs;

/// One and a half seconds of the peak load.
const GENERATION_ENTRY_COUNT: usize = 30_000;

/// The current generation and the previous one, with the first bytes of each signature.
#[derive(Default)]
pub struct SignatureCache([HashSet<[u8; 8]>; 2]);

thread_local! {
    /// All nodes share one verifier, so the node that runs puts its cache here.
    static ACTIVE_CACHE: RefCell<Option<SignatureCache>> = RefCell::default();
}

fn get_key(signature: &Signature) -> [u8; 8] {
    *signature.0.first_chunk().expect("a signature has 64 bytes")
}

impl SignatureCache {
    pub fn insert_signature(&mut self, signature: &Signature) {
        let [current, previous] = &mut self.0;
        if current.len() == GENERATION_ENTRY_COUNT {
            *previous = std::mem::take(current);
        }
        current.insert(get_key(signature));
    }

    /// Runs `operation`, whose verifications use this cache.
    pub fn run_with_cache<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        ACTIVE_CACHE.set(Some(std::mem::take(self)));
        let result = operation();
        *self = ACTIVE_CACHE.take().expect("calls do not nest");
        result
    }
}

/// Charges the verification of the distinct `signatures` that the active cache lacks.
pub fn charge_verification(signatures: &[OperatorSignature], is_valid: bool) {
    ACTIVE_CACHE.with_borrow_mut(|cache| {
        let Some(cache) = cache else {
            return costs::charge_operator_signatures(signatures.len());
        };
        let keys = signatures.iter().map(|signed| get_key(&signed.signature));
        let new_keys = keys.filter(|key| !cache.0.iter().any(|keys| keys.contains(key)));
        costs::charge_operator_signatures(new_keys.collect::<HashSet<_>>().len());
        for signed in signatures.iter().filter(|_| is_valid) {
            cache.insert_signature(&signed.signature);
        }
    });
}
