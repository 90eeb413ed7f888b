//! Finds out whether a refused request was decided in an earlier epoch.
//!
//! An epoch can revoke an operator, tighten its policy or expire its requests. Its nodes then refuse
//! a request in flight, and issue no receipt for it, even if their table holds its updates.

use curlew_types::{Outcome, WireRequest};

use super::Writer;
use super::change::WriteCommit;
use super::refused::iter_entries;
use crate::{Error, Result};

impl Writer {
    /// Returns the result that a fresh read proves, or `refusal` if `request` has had no effect.
    pub(super) async fn resolve_refusal(
        &self,
        request: &WireRequest,
        refusal: Error,
    ) -> Result<WriteCommit> {
        match self.read_outcomes(request).await {
            Ok(commit) => commit.ok_or(refusal),
            Err(error) => Err(Error::Unavailable(format!(
                "the request may have been decided before the nodes rejected it, \
                 and reading its prefixes has failed ({error})"
            ))),
        }
    }

    async fn read_outcomes(&self, request: &WireRequest) -> Result<Option<WriteCommit>> {
        let is_current = || self.client.get_cluster().get_epoch() == request.get_epoch();
        // The read learns a new epoch.
        if is_current() && self.client.read_certificate().await.is_ok() && is_current() {
            return Ok(None);
        }
        self.client.read_fresh_certificate().await?;
        let prefixes = Vec::from_iter(request.iter_prefixes());
        let read = self.read_entries(&prefixes).await?;
        let minimum_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        let has_expired = request.get_epoch() < minimum_epoch;
        let iter_pairs = || {
            iter_entries(request)
                .map(|(_, entry)| entry)
                .zip(&read.value)
        };
        let is_decided = iter_pairs().any(|(entry, held)| held.as_ref() == Some(&entry));
        let outcomes = iter_pairs().map(|(entry, held)| match held {
            Some(held) if *held == entry => Some(Outcome::Applied),
            // A later epoch alone does not make `held` a later write.
            Some(held) => (*held > entry && (is_decided || held.version > entry.version))
                .then_some(Outcome::Superseded),
            // The collection has removed its tombstone, or that of a later withdrawal.
            None if entry.route.is_none() => has_expired.then_some(Outcome::Applied),
            None => is_decided.then_some(Outcome::Superseded),
        });
        Ok(outcomes.collect::<Option<_>>().map(|outcomes| WriteCommit {
            outcomes,
            receipts: Vec::new(),
            certificate: read.certificate,
            node: read.node,
        }))
    }
}
