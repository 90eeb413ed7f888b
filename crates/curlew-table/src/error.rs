//! Errors of this crate.

use std::net::IpAddr;

use crate::{Hash, MAX_NEXT_HOP_COUNT, NextHop, Prefix};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("prefix {text:?} is invalid, expected ADDRESS/LENGTH such as 192.0.2.0/24")]
    InvalidPrefix { text: String },
    #[error("prefix length is {length}, expected at most {max_length} for address {address}")]
    InvalidPrefixLength {
        address: IpAddr,
        length: u8,
        max_length: u8,
    },
    #[error("prefix {address}/{length} has host bits set, expected {network}")]
    HostBitsSet {
        address: IpAddr,
        length: u8,
        network: Prefix,
    },
    #[error("route next_hop_count is {next_hop_count}, expected 1 to {MAX_NEXT_HOP_COUNT}")]
    InvalidNextHopCount { next_hop_count: usize },
    #[error("next hop {text:?} is invalid, expected IP or IP@WEIGHT with a weight from 1 to 255")]
    InvalidNextHop { text: String },
    #[error("weights is {weights:?}, expected 1 to 255 for each of the leading next hops")]
    InvalidWeights { weights: Vec<u8> },
    #[error("next hop {next_hop} follows one without a weight, expected weighted next hops first")]
    WeightedBackup { next_hop: NextHop },
    #[error("next hop {address} has two weights, expected distinct weighted next hops")]
    RepeatedNextHop { address: IpAddr },
    #[error("discard is true, expected empty next_hops and weights")]
    DiscardWithNextHops,
    #[error("next hop {address} is {class}, expected the unicast address of a router")]
    ImpossibleNextHop {
        address: IpAddr,
        class: &'static str,
    },
    #[error("hash {text:?} is invalid, expected 64 hexadecimal digits")]
    InvalidHash { text: String },
    #[error("{format} format_version is {format_version}, expected {expected_version}")]
    UnknownFormatVersion {
        format: &'static str,
        format_version: u8,
        expected_version: u8,
    },
    #[error("encoded data is truncated: {available_bytes} bytes remain, expected {expected_bytes}")]
    Truncated {
        available_bytes: usize,
        expected_bytes: usize,
    },
    #[error("encoded {parameter} is {value}, expected {expected}")]
    InvalidEncoding {
        parameter: &'static str,
        value: u64,
        expected: &'static str,
    },
    #[error("encoded {parameter} is {value}, expected at most {limit}")]
    LimitExceeded {
        parameter: &'static str,
        value: u64,
        limit: u64,
    },
    /// Unlike the other errors of decoding, this one can result from a valid delta.
    #[error("decoded delta exceeds max_bytes {max_bytes}")]
    DeltaTooLarge { max_bytes: usize },
    #[error("key range is {range}, expected its start to be below its end")]
    EmptyKeyRange { range: String },
    #[error("chunk is invalid: {reason}")]
    InvalidChunk { reason: String },
    #[error("zstd frame is invalid: {reason}")]
    Decompression { reason: String },
    #[error("proof has root {actual_root}, expected {expected_root}")]
    RootMismatch {
        actual_root: Hash,
        expected_root: Hash,
    },
    #[error("the table's root is {actual_root}, expected {expected_root}")]
    JoinMismatch {
        actual_root: Hash,
        expected_root: Hash,
    },
    #[error("proof does not cover {subject}")]
    IncompleteProof { subject: String },
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}
