//! Verifies signatures with the keys of one cluster file.

use std::sync::Arc;

use blst::MultiPoint;
use blst::min_sig::{self, AggregatePublicKey};
use foldhash::HashMap;

use super::build_field_error;
use crate::crypto::counts::count_ed25519_verifications;
use crate::crypto::operator_batch::verify_items;
use crate::crypto::operator_key::{Item, OperatorPublicKey};
use crate::crypto::signature_cache::{CacheKey, SignatureCache};
use crate::crypto::{
    BlsPublicKey, BlsSignature, Domain, OperatorSignature, PublicKey, Signature, Verifier, bls,
    ed25519, threshold,
};
use crate::{
    ClusterFile, NodeIndex, NodeSet, OperatorId, Result, compute_max_faulty_count, compute_quorum,
};

/// The decoded public keys of a cluster file.
pub(crate) struct ClusterVerifier {
    identity_keys: Vec<PublicKey>,
    operator_keys: HashMap<OperatorId, OperatorPublicKey>,
    signature_cache: Arc<SignatureCache>,
    all_nodes: NodeSet,
    vote_keys: Vec<min_sig::PublicKey>,
    vote_key_sum: AggregatePublicKey,
    share_keys: Vec<min_sig::PublicKey>,
    beacon_key: min_sig::PublicKey,
}

fn decode_key(key: &BlsPublicKey, field: std::fmt::Arguments<'_>) -> Result<min_sig::PublicKey> {
    bls::decode_key(key)
        .ok_or_else(|| build_field_error(field, key, "a G2 point other than the identity"))
}

impl ClusterVerifier {
    /// `file` lists at least one node.
    pub(crate) fn new(file: &ClusterFile) -> Result<Self> {
        let vote_keys = (file.nodes.iter().enumerate())
            .map(|(index, node)| {
                decode_key(&node.vote_key, format_args!("nodes[{index}].vote_key"))
            })
            .collect::<Result<Vec<_>>>()?;
        let share_keys = (file.beacon.share_keys.iter().enumerate())
            .map(|(index, key)| decode_key(key, format_args!("beacon.share_keys[{index}]")))
            .collect::<Result<_>>()?;
        Ok(Self {
            identity_keys: file
                .nodes
                .iter()
                .map(|node| PublicKey(node.identity_key))
                .collect(),
            operator_keys: file
                .operators
                .iter()
                .map(|operator| (operator.id, OperatorPublicKey::new(operator.public_key)))
                .collect(),
            signature_cache: Arc::default(),
            all_nodes: (0..file.nodes.len() as NodeIndex).collect(),
            vote_key_sum: vote_keys.add(),
            vote_keys,
            share_keys,
            beacon_key: decode_key(&file.beacon.public_key, format_args!("beacon.public_key"))?,
        })
    }

    /// Shares `signature_cache` with the verifiers of other epochs. Its entries cover the public key.
    pub(crate) fn with_cache(self, signature_cache: Arc<SignatureCache>) -> Self {
        Self {
            signature_cache,
            ..self
        }
    }

    /// Checks that every quorum of term votes, and no smaller set, combines into a term certificate.
    /// An epoch with any other beacon could never elect a proposer.
    pub(crate) fn check_beacon(&self) -> Result<()> {
        let quorum = compute_quorum(self.share_keys.len());
        if !threshold::is_valid_sharing(&self.beacon_key, &self.share_keys, quorum) {
            return Err(build_field_error(
                "beacon.share_keys",
                "inconsistent with beacon.public_key",
                format_args!(
                    "shares with threshold {quorum}, in the order in which they were dealt"
                ),
            ));
        }
        Ok(())
    }

    /// Sums the keys of a non-empty subset of the nodes. For a majority, subtracting the absent
    /// keys from the total takes fewer additions.
    fn sum_vote_keys(&self, signers: NodeSet) -> AggregatePublicKey {
        let absent = self.all_nodes - signers;
        if signers.len() <= absent.len() {
            let keys: Vec<_> = signers
                .iter()
                .map(|node| self.vote_keys[usize::from(node)])
                .collect();
            return keys.add();
        }
        let mut sum = self.vote_key_sum;
        if !absent.is_empty() {
            sum.sub_aggregate(&self.sum_vote_keys(absent));
        }
        sum
    }
}

impl Verifier for ClusterVerifier {
    fn verify_message(
        &self,
        node: NodeIndex,
        domain: Domain,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        count_ed25519_verifications(1);
        let key = self.identity_keys.get(usize::from(node));
        key.is_some_and(|&key| ed25519::verify_message(key, domain, message, signature))
    }

    fn verify_operator_signatures(&self, signatures: &[OperatorSignature]) -> bool {
        let mut unverified = Vec::with_capacity(signatures.len());
        for signed in signatures {
            let Some(key) = self.operator_keys.get(&signed.operator_id) else {
                return false;
            };
            unverified.push((CacheKey::new(key.bytes, signed), Item { key, signed }));
        }
        self.signature_cache.remove_verified(&mut unverified);
        if unverified.is_empty() {
            return true;
        }
        count_ed25519_verifications(unverified.len());
        let is_valid = verify_items(unverified.iter().map(|(_, item)| *item).collect());
        if is_valid {
            (self.signature_cache).insert_verified(unverified.iter().map(|(key, _)| *key));
        }
        is_valid
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        bls::aggregate_signatures(signatures)
    }

    fn verify_votes(&self, signers: NodeSet, message: &[u8], signature: &BlsSignature) -> bool {
        if signers.is_empty() || !(signers - self.all_nodes).is_empty() {
            return false;
        }
        let key = self.sum_vote_keys(signers).to_public_key();
        if key == min_sig::PublicKey::default() {
            // Only colluding nodes can prove possession of keys that cancel. Refusing the sum of
            // their valid votes would start a search for an invalid vote that finds none.
            return signers.len() <= compute_max_faulty_count(self.all_nodes.len())
                && bls::is_identity(signature);
        }
        bls::verify_signature(&key, Domain::Vote, message, signature)
    }

    fn verify_term_share(&self, node: NodeIndex, message: &[u8], share: &BlsSignature) -> bool {
        let key = self.share_keys.get(usize::from(node));
        key.is_some_and(|key| bls::verify_signature(key, Domain::TermVote, message, share))
    }

    fn combine_term_shares(&self, shares: &[(NodeIndex, BlsSignature)]) -> Option<BlsSignature> {
        threshold::combine_shares(shares)
    }

    fn verify_term_signature(&self, message: &[u8], signature: &BlsSignature) -> bool {
        bls::verify_signature(&self.beacon_key, Domain::TermVote, message, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::test_vectors::{GROUP_ORDER, iter_small_order_encodings};
    use crate::genesis::{Spec, generate_cluster};

    #[test]
    fn cache_signature_only_if_valid_and_only_for_its_key_and_message() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let mut verifier = ClusterVerifier::new(generated.cluster.get_file()).unwrap();
        let secret_keys = [[1; 32], [2; 32]].map(ed25519_zebra::SigningKey::from);
        let keys = secret_keys.each_ref().map(ed25519::get_public_key);
        verifier.operator_keys = (0..).zip(keys.map(OperatorPublicKey::new)).collect();
        let valid = OperatorSignature {
            operator_id: 0,
            message: [3; 64],
            signature: ed25519::sign_message(&secret_keys[0], Domain::OperatorRequest, &[3; 64]),
        };
        let mut forged = [valid; 4];
        forged[0].operator_id = 1;
        forged[1].operator_id = 2;
        forged[2].message[63] ^= 1;
        forged[3].signature.0[32] ^= 1;
        for expected_miss_count in [1, 0] {
            for signed in forged {
                assert!(!verifier.verify_operator_signatures(&[valid, signed]));
                assert!(!verifier.verify_operator_signatures(&[signed]));
            }
            let mut misses = vec![(CacheKey::new(keys[0], &valid), ())];
            verifier.signature_cache.remove_verified(&mut misses);
            assert_eq!(misses.len(), expected_miss_count);
            assert!(verifier.verify_operator_signatures(&[valid]));
        }
    }

    /// Nodes verify one request in different batches, so the result must not depend on the batch.
    #[test]
    fn follow_zip_215_in_single_and_batch_verification() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let mut verifier = ClusterVerifier::new(generated.cluster.get_file()).unwrap();
        let (secret_key, message) = (ed25519_zebra::SigningKey::from([1; 32]), [2; 64]);
        let key = OperatorPublicKey::new(ed25519::get_public_key(&secret_key));
        verifier.operator_keys.insert(0, key);
        let valid = ed25519::sign_message(&secret_key, Domain::OperatorRequest, &message);
        let scalars = [
            (vec![0; 32], true),
            (vec![1; 32], false),
            (hex::decode(GROUP_ORDER).unwrap(), false),
        ];
        for key in iter_small_order_encodings().map(PublicKey) {
            assert!(!ed25519::is_valid_key(key));
            verifier
                .operator_keys
                .insert(1, OperatorPublicKey::new(key));
            for point in iter_small_order_encodings() {
                for (scalar, is_valid) in &scalars {
                    let crafted = Signature([&point[..], scalar].concat().try_into().unwrap());
                    let batch = [(0, valid), (1, crafted)].map(|(operator_id, signature)| {
                        OperatorSignature {
                            operator_id,
                            message,
                            signature,
                        }
                    });
                    let large_batch = [&[batch[0]; 15][..], &batch].concat();
                    for signatures in [&batch[1..], &batch, &large_batch] {
                        verifier.signature_cache = Arc::default();
                        let result = verifier.verify_operator_signatures(signatures);
                        assert_eq!(result, *is_valid, "key {key}, signature {crafted}");
                    }
                }
            }
        }
    }
}
