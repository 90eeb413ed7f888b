//! What single nodes answered, and which error those answers justify.

use std::collections::BTreeMap;
use std::error::Error as _;
use std::fmt::Display;

use curlew_types::NodeIndex;
use tonic::{Code, Status};

use crate::Error;

/// Most characters of a node's message that an error repeats.
const MAX_MESSAGE_LENGTH: usize = 300;

/// Truncates a node's `message` and removes its control characters, since a faulty node chooses it.
pub fn sanitize_message(message: &str) -> String {
    let characters = message.chars().filter(|character| !character.is_control());
    characters.take(MAX_MESSAGE_LENGTH).collect()
}

/// In ascending order of how well a failure explains an `unavailable` error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureKind {
    Unreachable,
    InvalidResponse,
    Unauthorized,
    Refused,
    Overloaded,
    Unavailable,
}

/// The failure of one call to one node.
#[derive(Clone, Debug)]
pub struct NodeFailure {
    pub kind: FailureKind,
    pub message: String,
}

impl NodeFailure {
    pub fn new(kind: FailureKind, message: impl Display) -> Self {
        Self {
            kind,
            message: sanitize_message(&message.to_string()),
        }
    }

    /// Whether it claims that no node will ever accept the request.
    pub fn is_denial(&self) -> bool {
        matches!(self.kind, FailureKind::Unauthorized | FailureKind::Refused)
    }

    pub fn from_invalid_response(error: impl Display) -> Self {
        Self::new(FailureKind::InvalidResponse, error)
    }
}

impl From<Status> for NodeFailure {
    fn from(status: Status) -> Self {
        // Only a status that the local transport produced has a source.
        if let Some(cause) = std::iter::successors(status.source(), |&cause| cause.source()).last()
        {
            return Self::new(FailureKind::Unreachable, cause);
        }
        let kind = match status.code() {
            Code::ResourceExhausted => FailureKind::Overloaded,
            Code::PermissionDenied | Code::Unauthenticated => FailureKind::Unauthorized,
            Code::InvalidArgument | Code::FailedPrecondition => FailureKind::Refused,
            _ => FailureKind::Unavailable,
        };
        Self::new(kind, status.message())
    }
}

/// Each node's last failure for one request.
pub struct FailureTally {
    failures: BTreeMap<NodeIndex, NodeFailure>,
    /// So many nodes include an honest one.
    trusted_count: usize,
}

impl FailureTally {
    pub fn new(trusted_count: usize) -> Self {
        Self {
            failures: BTreeMap::new(),
            trusted_count,
        }
    }

    pub fn add_failure(&mut self, node: NodeIndex, failure: NodeFailure) {
        self.failures.insert(node, failure);
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.failures.contains_key(&node)
    }

    pub fn count_failures(&self, kind: FailureKind) -> usize {
        self.failures
            .values()
            .filter(|failure| failure.kind == kind)
            .count()
    }

    /// Returns an error that no retry can remove, once an honest node has reported it.
    pub fn find_permanent_error(&self) -> Option<Error> {
        let describe = |kind| {
            (self.count_failures(kind) >= self.trusted_count).then(|| self.describe_failures(kind))
        };
        (describe(FailureKind::Unauthorized).map(Error::Unauthorized))
            .or_else(|| describe(FailureKind::Refused).map(Error::Refused))
    }

    /// Returns the error of a request that has run out of time or nodes.
    pub fn build_error(&self) -> Error {
        let answer_count = self.failures.len() - self.count_failures(FailureKind::Unreachable);
        if self.count_failures(FailureKind::Overloaded) * 2 > answer_count {
            return Error::Overloaded(self.describe_failures(FailureKind::Overloaded));
        }
        if self.count_failures(FailureKind::InvalidResponse) >= self.trusted_count {
            return Error::VerificationFailed(self.describe_failures(FailureKind::InvalidResponse));
        }
        Error::Unavailable(
            match self.failures.values().map(|failure| failure.kind).max() {
                Some(kind) => self.describe_failures(kind),
                None => "no node answered before the timeout".into(),
            },
        )
    }

    fn describe_failures(&self, kind: FailureKind) -> String {
        let mut failures = self
            .failures
            .iter()
            .filter(|(_, failure)| failure.kind == kind);
        let first = failures
            .next()
            .map(|(node, failure)| format!("node {node}: {}", failure.message));
        match (first.unwrap_or_default(), failures.count()) {
            (description, 0) => description,
            (description, other_count) => {
                format!("{description} ({} nodes failed this way)", other_count + 1)
            }
        }
    }
}
