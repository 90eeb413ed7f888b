//! Lets each administrator check the `starting_root` that a coordinator has computed
//! (`docs/protocol.md` section 10). Otherwise one key would choose the next epoch's whole table.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Table;

use crate::backup::{decode_backup, encode_backup};
use crate::cluster::check_range;
use crate::frame::FileFormat;
use crate::{
    Cluster, ClusterFile, Domain, Error, Hash, NodeIndex, Result, SealReplies, SealReply,
    Signature, Signer, View, encode_borsh, verify_requests,
};

const FORMAT: FileFormat = FileFormat {
    name: "starting root proof",
    magic: *b"CURLEWSR",
    version: 1,
};

/// A seal reply with its sender's signature, not verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedSealReply {
    pub reply: SealReply,
    signature: Signature,
}

impl SignedSealReply {
    pub fn sign(reply: SealReply, cluster: &Cluster, signer: &dyn Signer) -> Self {
        let signature = signer.sign_message(Domain::SealReply, &build_message(cluster, &reply));
        Self { reply, signature }
    }

    /// Checks that `node` signed the reply in the epoch of `cluster`. Does not check its requests.
    pub fn verify_signature(&self, cluster: &Cluster, node: NodeIndex) -> Result<()> {
        let (verifier, message) = (cluster.get_verifier(), build_message(cluster, &self.reply));
        if !verifier.verify_message(node, Domain::SealReply, &message, &self.signature) {
            return Err(Error::InvalidSignature("seal reply"));
        }
        Ok(())
    }
}

fn build_message(cluster: &Cluster, reply: &SealReply) -> Vec<u8> {
    [cluster.get_hash().0, Hash::compute(&encode_borsh(reply)).0].concat()
}

/// Encodes the inputs from which [`SealReplies::build_starting_table`] has built the table that
/// follows `cluster`.
pub fn encode_starting_root_proof(
    cluster: &Cluster,
    view: &View,
    replies: &[(NodeIndex, SignedSealReply)],
) -> Vec<u8> {
    let body = encode_borsh(&(cluster.get_file(), encode_backup(view), replies));
    [FORMAT.encode_header(), body].concat()
}

/// Checks that the starting table of `file` holds every update that the previous epoch can ever
/// certify, and only authorized ones. Epoch 1 starts with the empty table, and needs no `proof`.
pub fn verify_starting_root(file: &ClusterFile, proof: &[u8]) -> Result<()> {
    let table = match file.previous_hash {
        Some(previous_hash) => rebuild_table(previous_hash, proof)?,
        None => Table::default(),
    };
    let root = file.compute_starting_root(&table);
    check_range("starting_root", file.starting_root, root, root)
}

fn rebuild_table(previous_hash: Hash, proof: &[u8]) -> Result<Table> {
    let (file, backup, signed_replies): (_, Vec<u8>, Vec<(NodeIndex, SignedSealReply)>) =
        borsh::from_slice(FORMAT.strip_header(proof).map_err(build_error)?).map_err(build_error)?;
    let cluster = Cluster::new(file)?;
    cluster.check_hash(previous_hash)?;
    let view = decode_backup(&backup, &cluster)?;
    // A request that the table omits can still displace another, so all of them are verified.
    let requests: BTreeMap<_, _> = (signed_replies.iter())
        .flat_map(|(_, signed)| &signed.reply.pending)
        .map(|request| (request.get_id(), request))
        .collect();
    verify_requests(requests.into_values().cloned().collect(), &cluster)?;
    let mut replies = SealReplies::default();
    for (node, signed) in signed_replies {
        signed.verify_signature(&cluster, node)?;
        if signed.reply.decided_height <= view.get_height() {
            replies.insert(node, signed.reply);
        }
    }
    let quorum = cluster.get_quorum();
    let Some(starting_table) = replies.build_starting_table(&cluster, quorum, view, drop) else {
        return Err(build_error(format!(
            "it has {} usable seal replies, expected at least quorum {quorum}",
            replies.get_count()
        )));
    };
    Ok(starting_table.table)
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    Error::new_malformed(FORMAT.name, cause)
}
