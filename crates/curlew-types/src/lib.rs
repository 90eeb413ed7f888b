//! Cluster file, keys, requests, certificates and receipts: encoding and verification. No I/O.
//!
//! Each signed object has a wire type, which anyone can decode, and a verified type, which only
//! its `verify_*` function constructs. `docs/formats.md` specifies the bytes.

mod author;
pub mod backup;
mod certificate;
mod cluster;
mod control_update;
mod crypto;
mod decided;
mod epoch;
mod error;
mod evidence;
pub mod frame;
pub mod genesis;
mod history;
mod keys;
mod lease_clock;
mod node_public_keys;
mod node_set;
mod proposal;
mod receipt;
mod request;
mod selection;
mod starting_root;
mod term;
mod text;
mod view;

pub use author::Author;
pub use certificate::{
    Certificate, Header, PartialCertificate, Vote, WireCertificate, verify_certificate,
};
pub use cluster::{
    AdministratorSignature, Beacon, CLUSTER_FORMAT_VERSION, Cluster, ClusterFile, DEFAULT_LEASE_S,
    DEFAULT_ORIGIN_NAME, DerCertificate, EncryptedShare, FileChange, Labels, MIN_LEASE_S, NodeInfo,
    OperatorInfo, OriginInfo, Policy, PrefixLengths,
};
pub use control_update::ControlUpdate;
pub use crypto::{
    BlsPublicKey, BlsSignature, Domain, OperatorSignature, PublicKey, Signature, Signer,
    VerificationCounts, Verifier, get_verification_counts,
};
pub use curlew_table::{Hash, Height, NodeKey};
pub use decided::{Decided, decode_optional_certificate};
pub use epoch::{BootNonce, CoordinatorToken, Seal, SealReplies, SealReply, StartingTable};
pub use error::{Error, Result};
pub use evidence::Evidence;
pub use history::ViewHistory;
pub use keys::{AdministratorKey, BeaconShare, NodeKeys, OperatorKey, deal_beacon};
pub use lease_clock::{LeaseTicker, TICK_INTERVAL};
pub use node_public_keys::NodePublicKeys;
pub use node_set::NodeSet;
pub use proposal::{SignedProposal, compute_batch_hash};
pub use receipt::{Outcome, ProvenUpdates, Receipt, VerifiedReceipt};
pub use request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_UPDATE_COUNT, Request, WireRequest, prefetch_requests,
    remove_redundant_requests, sign_boot_request, sign_control_request, sign_control_request_with,
    sign_origin_request, sign_request, sign_request_with, sign_tick_request,
    verify_pending_requests, verify_request, verify_requests,
};
pub use selection::{
    Availability, CandidateSet, CandidateState, Explanation, OriginState, OriginStates,
    ReaderProfile, Selected, SelectedTable, Selector,
};
pub use starting_root::{
    SignedSealReply, decode_proof_height, encode_starting_root_proof, verify_starting_root,
};
pub use term::{
    Candidates, TermCertificate, TermVote, WireTermCertificate, combine_term_votes,
    verify_term_certificate,
};
pub use text::{FORMAT_VERSION, format_toml, parse_toml, parse_versioned_toml};
pub use view::{Adoption, Change, CompressedChange, SavedChunks, View, merge_changes};

/// Index into [`ClusterFile::nodes`].
pub type NodeIndex = u16;
/// Index into [`ClusterFile::regions`].
pub type RegionIndex = usize;
/// [`OperatorInfo::id`]: stable across epochs, and part of each entry's rank.
pub type OperatorId = u32;
/// SHA-256 of a request's bytes, signature included.
pub type RequestId = Hash;

/// Maximum number of nodes in a cluster: the width of a [`NodeSet`].
pub const MAX_NODE_COUNT: usize = 256;

/// Δ: the smallest bound on the one-way delay between two honest nodes, processing included.
pub const DELTA: std::time::Duration = std::time::Duration::from_millis(100);

/// Returns the borsh encoding of `value`.
pub fn encode_borsh(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Ends every error about `max_entry_count`.
pub const TABLE_FULL_REMEDY: &str = "withdrawn prefixes count too: remove them with \
    `curlew admin collect-tombstones`, or raise max_entry_count with `curlew admin set-limit`";

/// f in `docs/protocol.md` section 1.
pub fn compute_max_faulty_count(node_count: usize) -> usize {
    node_count.saturating_sub(1) / 3
}

/// q in `docs/protocol.md` section 1: any two sets of q nodes share more than f.
pub fn compute_quorum(node_count: usize) -> usize {
    (node_count + compute_max_faulty_count(node_count)) / 2 + 1
}
