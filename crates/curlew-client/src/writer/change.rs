//! What a writer takes and returns.

use std::ops::Range;
use std::sync::Arc;

use curlew_table::{Entry, Prefix, Route};
use curlew_types::{Certificate, NodeIndex, Outcome, Receipt};
use tokio::time::Instant;

use crate::version_tag::{MAX_GATEWAY_INCREMENT, round_up_version};
use crate::{Error, VersionTag};

/// An update without its version.
#[derive(Clone, Debug)]
pub struct PlannedChange {
    pub prefix: Prefix,
    /// `None` withdraws the prefix.
    pub route: Option<Route>,
    /// The entry that was read, which the update will outrank unless it is a later write.
    pub current: Option<Entry>,
    /// When the read of `current` had ended. A version between `issued_at` and this instant is that
    /// of a later write.
    pub read_at: Instant,
    /// When the user asked for the change. Its epoch and version are those of this instant,
    /// however long it waits for a request.
    pub issued_at: Instant,
    /// Set if the issue is only known to lie between `issued_at` and this instant. The change then
    /// loses to a decided write of that period, and is signed again to outrank any undecided one.
    pub latest_issued_at: Option<Instant>,
    /// Applies only with [`VersionPolicy::Lowest`].
    pub version_tag: Option<VersionTag>,
}

impl PlannedChange {
    /// Returns a change that is issued now.
    pub fn new(prefix: Prefix, route: Option<Route>, current: Option<Entry>) -> Self {
        let issued_at = Instant::now();
        Self {
            prefix,
            route,
            current,
            read_at: issued_at,
            issued_at,
            latest_issued_at: None,
            version_tag: None,
        }
    }

    pub fn get_current_route(&self) -> Option<&Route> {
        self.current.as_ref()?.route.as_ref()
    }

    pub fn is_difference(&self) -> bool {
        self.get_current_route() != self.route.as_ref()
    }

    /// Returns the version of [`VersionPolicy::Lowest`] if this change derives from `base`. That of
    /// a command also outranks what a gateway derives from `base`, and would not write over it.
    pub fn compute_derived_version(&self, base: Option<&Entry>) -> u64 {
        let successor = base.map_or(0, |entry| entry.version.saturating_add(1));
        let base_route = base.and_then(|entry| entry.route.as_ref());
        let lowers_metric = (self.route.as_ref()).is_some_and(|route| {
            base_route.is_none_or(|base| route.get_metric() < base.get_metric())
        });
        let minimum = if self.is_imported() {
            successor
        } else if base.and_then(VersionTag::from_entry).is_some() {
            successor.saturating_add(MAX_GATEWAY_INCREMENT)
        } else if lowers_metric {
            // A larger increment could outrank the next change of the writer of `base`.
            round_up_version(successor, Some(VersionTag::Imported)).saturating_add(1)
        } else {
            successor
        };
        round_up_version(minimum, self.version_tag)
    }

    /// When the change was ready for a request. Its timeouts start there.
    pub(super) fn get_ready_at(&self) -> Instant {
        self.issued_at.max(self.read_at)
    }

    pub(super) fn is_imported(&self) -> bool {
        self.version_tag == Some(VersionTag::Imported)
    }
}

/// How an update ranks against a change that someone else made after `current` was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionPolicy {
    /// The version is the time of `issued_at`, so the later of the two wins.
    Timestamp,
    /// The version is just above that of `current`, so the other change wins. `epoch` is that
    /// of the view that was read, since an update of a later epoch would win with any version.
    Lowest { epoch: u64 },
}

/// The verified result of a list of changes.
#[derive(Clone, Debug)]
pub struct WriteCommit {
    /// One per change, in their order.
    pub outcomes: Vec<Outcome>,
    /// The first covers the changes, and each later one those that were signed again. None covers
    /// the withdrawal of a prefix that a full table is proven to lack, or a request that was
    /// decided just before an epoch that refuses it.
    pub receipts: Vec<Receipt>,
    /// Its view holds every change.
    pub certificate: Certificate,
    /// The node that sent `certificate`.
    pub node: NodeIndex,
}

/// One caller's part of a [`WriteCommit`].
#[derive(Clone, Debug)]
pub struct BatchCommit {
    /// Also covers the changes of the callers that shared the request.
    pub commit: Arc<WriteCommit>,
    /// The indexes of this caller's changes in `commit`.
    pub update_range: Range<usize>,
}

impl BatchCommit {
    /// One per change of this caller, in their order.
    pub fn get_outcomes(&self) -> &[Outcome] {
        &self.commit.outcomes[self.update_range.clone()]
    }
}

/// Several callers may share an error.
pub type BatchResult = Result<BatchCommit, Arc<Error>>;
