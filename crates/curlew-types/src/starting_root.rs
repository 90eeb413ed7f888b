//! Lets each administrator check the `starting_root` that a coordinator has computed
//! (`docs/protocol.md` section 10). Otherwise one key would choose the next epoch's whole table.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Table;

use crate::backup::{decode_backup, decode_table, encode_backup, encode_table};
use crate::cluster::check_range;
use crate::frame::FileFormat;
use crate::{
    Cluster, ClusterFile, Decided, Domain, Error, Hash, Height, NodeIndex, Result, SealReplies,
    SealReply, Signature, Signer, encode_borsh, verify_requests,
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
    decided: &(impl Clone + Into<Decided>),
    replies: &[(NodeIndex, SignedSealReply)],
) -> Vec<u8> {
    // An epoch without a certificate has an empty backup, and its own starting table at the end.
    let (backup, records) = match decided.clone().into() {
        Decided::Certified(view) => (encode_backup(&view), Vec::new()),
        Decided::Starting { table, .. } => (Vec::new(), encode_table(&table)),
    };
    let body = encode_borsh(&(cluster.get_file(), backup, replies));
    [FORMAT.encode_header(), body, records].concat()
}

/// Returns the height of the table from which `proof` starts. It need not hold a quorum of replies.
pub fn decode_proof_height(proof: &[u8], cluster: &Cluster) -> Result<Height> {
    decode_proof(cluster.get_hash(), proof).map(|(_, decided, _)| decided.get_height())
}

/// Checks that the starting table of `file` holds every update that the previous epoch can ever
/// certify, and only authorized ones. Epoch 1 starts with the empty table, and needs no `proof`.
pub fn verify_starting_root(file: &ClusterFile, proof: &[u8]) -> Result<()> {
    let (table, clock_ms) = match file.previous_hash {
        Some(previous_hash) => rebuild_table(previous_hash, proof)?,
        None => (Table::default(), 0),
    };
    let root = file.compute_starting_root(&table);
    check_range("starting_root", file.starting_root, root, root)?;
    let field = "starting_lease_clock_ms";
    check_range(field, file.starting_lease_clock_ms, clock_ms, clock_ms)
}

type IndexedReplies = Vec<(NodeIndex, SignedSealReply)>;

fn decode_proof(previous_hash: Hash, proof: &[u8]) -> Result<(Cluster, Decided, IndexedReplies)> {
    let mut bytes = FORMAT.strip_header(proof).map_err(build_error)?;
    let (file, backup, replies): (_, Vec<u8>, _) =
        BorshDeserialize::deserialize(&mut bytes).map_err(build_error)?;
    let cluster = Cluster::new(file)?;
    cluster.check_hash(previous_hash)?;
    let decided = match (&backup[..], bytes) {
        ([], records) => {
            let table = decode_table(records, cluster.get_file().starting_root)?;
            Decided::new(None, table, &cluster)?
        }
        (backup, []) => decode_backup(backup, &cluster)?.into(),
        _ => return Err(build_error("it has bytes after the seal replies")),
    };
    Ok((cluster, decided, replies))
}

/// Also returns the table's lease clock.
fn rebuild_table(previous_hash: Hash, proof: &[u8]) -> Result<(Table, u64)> {
    let (cluster, view, signed_replies) = decode_proof(previous_hash, proof)?;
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
    let clock_ms = cluster.read_lease_clock_ms(&starting_table.table);
    Ok((starting_table.table, clock_ms))
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    Error::new_malformed(FORMAT.name, cause)
}
