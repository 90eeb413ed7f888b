//! Judges the claims that no node will ever accept a request.

use curlew_types::{NodeIndex, NodeSet, WireRequest, verify_request};

use crate::failure::{FailureKind, FailureTally, NodeFailure};
use crate::{Connector, Error};

/// The failures of one request.
pub struct Failures {
    tally: FailureTally,
    pub failure_count: usize,
    /// The nodes that have denied the request.
    pub denying_nodes: NodeSet,
    /// The nodes that have answered in another way, and so may have admitted it.
    reached_nodes: NodeSet,
    /// A node has reported a full table, the only refusal on which honest nodes can differ.
    is_table_full: bool,
    /// Set once nodes without a stream have been asked: those that have not answered.
    pub called_nodes: Option<NodeSet>,
}

impl Failures {
    pub fn new(connector: &Connector) -> Self {
        Self {
            tally: FailureTally::new(connector.get_trusted_count()),
            failure_count: 0,
            denying_nodes: NodeSet::default(),
            reached_nodes: NodeSet::default(),
            is_table_full: false,
            called_nodes: None,
        }
    }

    /// Returns the error of `request` if this is its first denial, and the cluster file confirms it.
    pub fn add_failure(
        &mut self,
        node: NodeIndex,
        failure: &NodeFailure,
        request: &WireRequest,
        connector: &Connector,
    ) -> Option<Error> {
        self.tally.add_failure(node, failure.clone());
        self.failure_count += 1;
        if let Some(nodes) = &mut self.called_nodes {
            nodes.remove(node);
        }
        if !failure.is_denial() {
            if !matches!(
                failure.kind,
                FailureKind::Unreachable | FailureKind::Overloaded
            ) {
                self.reached_nodes.insert(node);
            }
            return None;
        }
        self.is_table_full |= failure.message.contains("max_entry_count");
        (self.denying_nodes.insert(node) && self.denying_nodes.len() == 1)
            .then(|| find_request_error(request, connector))?
    }

    pub fn has_failed(&self, node: NodeIndex) -> bool {
        self.tally.contains(node)
    }

    /// Returns the refusal that an honest node has confirmed. A stream `is_holding` the request
    /// until its node has answered.
    pub fn find_refusal(&self, is_holding: bool) -> Option<Error> {
        let may_be_admitted = is_holding
            || self.called_nodes.is_some_and(|nodes| !nodes.is_empty())
            || !(self.reached_nodes - self.denying_nodes).is_empty();
        Some(match self.tally.find_permanent_error()? {
            refusal @ Error::Refused(_) if self.is_table_full && may_be_admitted => {
                Error::from_partial_refusal(refusal)
            }
            Error::Refused(reason) if self.is_table_full => Error::from_full_table(&reason),
            error => error,
        })
    }
}

/// Validity depends on the bytes and the cluster file alone, so the client can judge it.
fn find_request_error(request: &WireRequest, connector: &Connector) -> Option<Error> {
    Some(
        match verify_request(request.clone(), connector.get_cluster()).err()? {
            // `InvalidRequest` would mean that the request had no effect.
            error @ curlew_types::Error::Expired { .. } => {
                Error::Refused(format!("{error}; its own epoch may have decided it"))
            }
            error => Error::from_invalid_request(error),
        },
    )
}
