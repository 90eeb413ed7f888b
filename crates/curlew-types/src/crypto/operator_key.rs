//! An operator's public key, and one signature under it.

use super::{OperatorSignature, PublicKey};

pub(crate) struct OperatorPublicKey {
    pub bytes: PublicKey,
    /// Computed at its first use. `None` if `bytes` encodes no point.
    #[cfg(all(feature = "commonware", target_arch = "x86_64"))]
    pub decompressed: std::sync::OnceLock<Option<Box<commonware_cryptography::ed25519::PublicKey>>>,
}

impl OperatorPublicKey {
    pub fn new(bytes: PublicKey) -> Self {
        Self {
            bytes,
            #[cfg(all(feature = "commonware", target_arch = "x86_64"))]
            decompressed: Default::default(),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    pub key: &'a OperatorPublicKey,
    pub signed: &'a OperatorSignature,
}
