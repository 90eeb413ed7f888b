use std::collections::HashMap;

use blst::MultiPoint;
use blst::min_sig::{self, AggregatePublicKey};

use super::counts::count_ed25519_verifications;
use super::ed25519::PreparedKey;
use super::{
    BlsPublicKey, BlsSignature, Domain, OperatorSignature, PublicKey, Signature, Verifier, bls,
    ed25519, threshold,
};
use crate::cluster::build_field_error;
use crate::{
    ClusterFile, NodeIndex, NodeSet, OperatorId, Result, compute_max_faulty_count, compute_quorum,
};

/// The decoded public keys of a cluster file.
pub(crate) struct ClusterVerifier {
    identity_keys: Vec<PreparedKey>,
    operator_keys: HashMap<OperatorId, PreparedKey>,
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
                .map(|node| PreparedKey::new(PublicKey(node.identity_key)))
                .collect(),
            operator_keys: file
                .operators
                .iter()
                .map(|operator| (operator.id, PreparedKey::new(operator.public_key)))
                .collect(),
            all_nodes: (0..file.nodes.len() as NodeIndex).collect(),
            vote_key_sum: vote_keys.add(),
            vote_keys,
            share_keys,
            beacon_key: decode_key(&file.beacon.public_key, format_args!("beacon.public_key"))?,
        })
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
        key.is_some_and(|key| key.verify_message(domain, message, signature))
    }

    fn verify_operator_signatures(&self, signatures: &[OperatorSignature]) -> bool {
        count_ed25519_verifications(signatures.len());
        let build_item = |signed: &OperatorSignature| {
            self.operator_keys.get(&signed.operator_id)?.build_item(
                Domain::OperatorRequest,
                &signed.message,
                &signed.signature,
            )
        };
        let items: Option<Vec<_>> = signatures.iter().map(build_item).collect();
        items.is_some_and(ed25519::verify_items)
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
