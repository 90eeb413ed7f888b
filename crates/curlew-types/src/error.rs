use std::net::IpAddr;

use curlew_table::{OriginId, Prefix, RecordKey};

use crate::{Author, Hash, NodeIndex, OperatorId, PrefixLengths};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{format} is malformed: {reason}")]
    Malformed {
        format: &'static str,
        reason: String,
    },
    #[error("{format} has format_version {version}, expected {max_version}")]
    UnknownVersion {
        format: &'static str,
        version: u32,
        max_version: u32,
    },
    #[error("cluster file field {field} is {value}, expected {expected}")]
    InvalidCluster {
        field: String,
        value: String,
        expected: String,
    },
    #[error("node key file does not match the cluster file: {0}")]
    KeyMismatch(String),
    #[error("cluster_hash is {actual}, expected {expected}")]
    ClusterMismatch { actual: Hash, expected: Hash },
    #[error("node index is {node}, expected below node_count {node_count}")]
    UnknownNode { node: NodeIndex, node_count: usize },
    #[error("request update_count is {0}, expected 1 to {max}", max = crate::MAX_REQUEST_UPDATE_COUNT)]
    InvalidUpdateCount(usize),
    #[error("request size is {0} bytes, expected at most {max}", max = crate::MAX_REQUEST_BYTES)]
    RequestTooLarge(usize),
    #[error("request epoch is {epoch}, expected at most the cluster's epoch {cluster_epoch}")]
    FutureEpoch { epoch: u64, cluster_epoch: u64 },
    #[error("request expired: epoch is {epoch}, minimum_request_epoch is {minimum_request_epoch}")]
    Expired {
        epoch: u64,
        minimum_request_epoch: u64,
    },
    #[error("operator_id {0} is not in the cluster file")]
    UnknownOperator(OperatorId),
    #[error("prefix {prefix} is outside the scopes of operator_id {operator_id}")]
    OutOfScope {
        operator_id: OperatorId,
        prefix: Prefix,
    },
    #[error("prefix {prefix} is outside the {field} {lengths} of operator_id {operator_id}")]
    ForbiddenPrefixLength {
        operator_id: OperatorId,
        prefix: Prefix,
        field: &'static str,
        lengths: PrefixLengths,
    },
    #[error(
        "next hop {next_hop} of prefix {prefix} is outside the next_hop_scopes of operator_id {operator_id}"
    )]
    ForbiddenNextHop {
        operator_id: OperatorId,
        prefix: Prefix,
        next_hop: IpAddr,
    },
    #[error(
        "prefix {0} has a discard or weighted route, which needs a cluster file with format_version 2"
    )]
    UnsupportedRouteType(Prefix),
    #[error("origin is {name:?}, expected one of the cluster file's: {known_names}")]
    UnknownOriginName { name: String, known_names: String },
    #[error("origin_id {0} is not among the cluster file's origins")]
    UnknownOrigin(OriginId),
    #[error("operator_id {operator_id} is not among the operators of origin {name:?}")]
    ForbiddenOrigin {
        operator_id: OperatorId,
        name: String,
    },
    #[error(
        "operator_id {0} lacks may_drain_next_hops, which needs a cluster file with format_version 3"
    )]
    ForbiddenDrain(OperatorId),
    #[error("replacement {next_hop} is outside the next_hop_scopes of operator_id {operator_id}")]
    ForbiddenReplacement {
        operator_id: OperatorId,
        next_hop: IpAddr,
    },
    #[error("a tick needs a cluster file with format_version 3")]
    UnsupportedTick,
    #[error("request signature does not match the cluster file's key for {0}")]
    InvalidRequestSignature(Author),
    #[error("{0} signature is invalid")]
    InvalidSignature(&'static str),
    #[error("certificate signer_count is {signer_count}, expected at least quorum {quorum}")]
    TooFewSigners { signer_count: usize, quorum: usize },
    #[error("cannot aggregate votes: {0}")]
    InvalidAggregation(String),
    #[error("evidence shows no conflict: {0}")]
    NoConflict(String),
    #[error("table root is {actual}, expected the certified root {expected}")]
    RootMismatch { actual: Hash, expected: Hash },
    #[error("the certified table does not dominate the update of {0}")]
    NotDominated(RecordKey),
    #[error(transparent)]
    Table(#[from] curlew_table::Error),
}

impl Error {
    /// Whether a request was refused because of its key or its operator's policy.
    pub fn is_unauthorized(&self) -> bool {
        matches!(
            self,
            Self::UnknownOperator(_)
                | Self::OutOfScope { .. }
                | Self::ForbiddenPrefixLength { .. }
                | Self::ForbiddenNextHop { .. }
                | Self::UnsupportedRouteType(_)
                | Self::UnknownOrigin(_)
                | Self::ForbiddenOrigin { .. }
                | Self::ForbiddenDrain(_)
                | Self::ForbiddenReplacement { .. }
                | Self::InvalidRequestSignature(_)
        )
    }

    pub(crate) fn new_malformed(format: &'static str, reason: impl ToString) -> Self {
        Self::Malformed {
            format,
            reason: reason.to_string(),
        }
    }
}
