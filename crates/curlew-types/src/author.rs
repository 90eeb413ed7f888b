//! The author of a request.

use std::fmt;

use curlew_table::OriginId;

use crate::{NodeIndex, OperatorId};

/// Whose queues and rate limit a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Author {
    Operator(OperatorId),
    Node(NodeIndex),
    /// A renewal, which any operator of the origin can sign. It never waits for that operator's routes.
    Origin(OriginId),
}

impl fmt::Display for Author {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operator(operator_id) => write!(formatter, "operator_id {operator_id}"),
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Origin(origin_id) => write!(formatter, "origin_id {origin_id}"),
        }
    }
}
