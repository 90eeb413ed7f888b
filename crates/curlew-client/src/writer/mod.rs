//! Writes that a later command can cancel.
//!
//! A request without a receipt may still be decided, so its cancellation needs a higher version.
//! With one `state_directory` that always holds, since each request is recorded there before it is
//! sent. Between two, versions follow the certified time, so that one wrong clock cannot reverse them.

mod pipeline;
mod undecided;

use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_table::{Entry, Prefix, Route, Table, Update};
use curlew_types::{Certificate, OperatorKey, Outcome, WireRequest, sign_request};
use parking_lot::Mutex;

pub use self::pipeline::Pipeline;
use self::undecided::{UndecidedRequests, iter_entries, remove_request};
use crate::client::versions::VersionTracker;
use crate::{Client, Commit, Error, Result, get_unix_time_us};

/// The local clock is used while it is at most this far ahead of a current certificate. It is
/// shorter than [`crate::SUBMIT_TIMEOUT`], so time has passed a write's version when that write times out.
const CLOCK_TOLERANCE_US: u64 = 1_500_000;
/// Largest increment over a version that is ahead of the clock.
const MAX_VERSION_INCREMENT: u64 = 100_000;

/// An update without its version.
#[derive(Clone, Debug)]
pub struct PlannedChange {
    pub prefix: Prefix,
    /// `None` withdraws the prefix.
    pub route: Option<Route>,
    /// The entry that was read, which the update will outrank.
    pub current: Option<Entry>,
}

impl PlannedChange {
    pub fn get_current_route(&self) -> Option<&Route> {
        self.current.as_ref()?.route.as_ref()
    }

    pub fn is_difference(&self) -> bool {
        self.get_current_route() != self.route.as_ref()
    }
}

/// How an update ranks against a change that someone else made after `current` was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionPolicy {
    /// The version is the time, so the later of the two wins.
    Timestamp,
    /// The version is the lowest that outranks `current`, so the other change wins.
    Lowest,
}

/// Signs and submits for one operator key.
pub struct Writer {
    client: Client,
    key: OperatorKey,
    state: Mutex<State>,
}

struct State {
    undecided: UndecidedRequests,
    /// The versions of `versions_epoch`. Any version outranks those of an earlier epoch.
    versions: VersionTracker,
    versions_epoch: u64,
    /// The certified time minus the local clock, or 0 while they agree.
    clock_offset_us: i64,
}

/// A signed request of a [`Writer`]. It may be submitted any number of times.
pub struct SignedWrite {
    request: WireRequest,
    record_path: PathBuf,
    is_recorded: bool,
    /// By the local clock.
    signed_at_us: u64,
    clock_offset_us: i64,
}

impl Writer {
    /// Loads the undecided requests of `state_directory`. `certificate` must have just been read.
    pub fn open(
        client: Client,
        key: OperatorKey,
        state_directory: &Path,
        certificate: &Certificate,
    ) -> Result<Self> {
        let now_us = get_unix_time_us();
        let state = Mutex::new(State {
            undecided: UndecidedRequests::load(state_directory, client.get_cluster())?,
            versions: VersionTracker::default(),
            versions_epoch: client.get_cluster().get_epoch(),
            clock_offset_us: compute_offset(certificate.get_header().timestamp_us, now_us, now_us),
        });
        Ok(Self { client, key, state })
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_key(&self) -> &OperatorKey {
        &self.key
    }

    /// Returns a test of whether the operator may update a prefix in the newest known epoch.
    /// Fails for an unknown key.
    pub fn build_scope_filter(&self) -> Result<impl Fn(&Prefix) -> bool + use<>> {
        let check_change = self.build_policy_check()?;
        Ok(move |prefix: &Prefix| check_change(*prefix, None).is_ok())
    }

    /// Like [`Self::build_scope_filter`], for a prefix with its new route, and with the reason.
    pub fn build_policy_check(
        &self,
    ) -> Result<impl Fn(Prefix, Option<&Route>) -> Result<()> + use<>> {
        let (client, operator_id) = (self.client.clone(), self.key.get_operator_id());
        let operator = client.get_cluster().get_operator(operator_id);
        if operator.is_none_or(|operator| operator.public_key != self.key.get_public_key()) {
            let message = format!("the cluster file has no operator {operator_id} with this key");
            return Err(Error::Unauthorized(message));
        }
        Ok(move |prefix, route: Option<&Route>| {
            (client.get_cluster().get_policy(operator_id))
                .and_then(|policy| policy.check_change(prefix, route))
                .map_err(Error::from_invalid_request)
        })
    }

    /// Returns the prefixes that an earlier command's request can still change in the certified
    /// `table`, sorted. Removes the records of all other requests.
    pub fn find_undecided_prefixes(&self, table: &Table) -> Vec<Prefix> {
        let undecided = &mut self.state.lock().undecided;
        let mut prefixes: Vec<_> = undecided.get_entries().keys().copied().collect();
        undecided.remove_dominated(
            (prefixes.iter()).filter_map(|prefix| Some((*prefix, table.get_entry(prefix)?))),
        );
        prefixes.retain(|prefix| undecided.get_entries().contains_key(prefix));
        prefixes.sort_unstable();
        prefixes
    }

    /// Signs `changes` as one request, which outranks the undecided requests of earlier commands.
    pub fn sign_changes(
        &self,
        changes: &[PlannedChange],
        policy: VersionPolicy,
    ) -> Result<SignedWrite> {
        let (cluster, state) = (self.client.get_cluster(), &mut *self.state.lock());
        if std::mem::replace(&mut state.versions_epoch, cluster.get_epoch()) != cluster.get_epoch()
        {
            state.versions = VersionTracker::default();
        }
        let signed_at_us = get_unix_time_us();
        let now_us = signed_at_us.saturating_add_signed(state.clock_offset_us);
        let get_version = |entry: Option<&Entry>| {
            Some(
                entry
                    .filter(|entry| entry.epoch == cluster.get_epoch())?
                    .version,
            )
        };
        let lowest_updates = changes.iter().map(|change| {
            let above_current = get_version(change.current.as_ref()).map(|version| match policy {
                VersionPolicy::Timestamp => compute_successor(version, now_us),
                VersionPolicy::Lowest => version.saturating_add(1),
            });
            let above_undecided = get_version(state.undecided.get_entries().get(&change.prefix))
                .map(|version| version.saturating_add(1));
            Update {
                prefix: change.prefix,
                version: above_current.max(above_undecided).unwrap_or(0),
                route: change.route.clone(),
            }
        });
        let mut updates: Vec<_> = lowest_updates.collect();
        if policy == VersionPolicy::Timestamp {
            state.versions.raise_versions(&mut updates, now_us);
        }
        let request =
            sign_request(cluster, &self.key, &updates).map_err(Error::from_invalid_request)?;
        Ok(SignedWrite {
            record_path: state.undecided.get_path(&request),
            request,
            is_recorded: false,
            signed_at_us,
            clock_offset_us: state.clock_offset_us,
        })
    }

    /// Like [`Client::submit_request`], or with a `deadline` [`Client::submit_request_until`].
    /// `write` stays recorded as undecided if the call fails, is cancelled or the process ends.
    pub async fn submit_write(
        &self,
        write: &mut SignedWrite,
        deadline: Option<tokio::time::Instant>,
    ) -> Result<Commit> {
        let (request, is_first_attempt) = (write.request.clone(), !write.is_recorded);
        if is_first_attempt {
            let (path, bytes) = (write.record_path.clone(), request.get_bytes().clone());
            let task = tokio::task::spawn_blocking(move || files::write_atomically(&path, bytes));
            task.await.map_err(std::io::Error::from)??;
            write.is_recorded = true;
        }
        let result = match deadline {
            Some(deadline) => self.client.submit_request_until(request, deadline).await,
            None => self.client.submit_request(request).await,
        };
        match &result {
            Ok(commit) => self.handle_commit(write, commit),
            Err(Error::Unauthorized(_) | Error::InvalidRequest(_) | Error::Refused(_))
                if is_first_attempt => {}
            Err(_) => {
                if is_first_attempt {
                    (self.state.lock().undecided).add_request(write.request.clone());
                }
                return result;
            }
        }
        remove_request(&write.record_path);
        write.is_recorded = false;
        result
    }

    fn handle_commit(&self, write: &SignedWrite, commit: &Commit) {
        let superseding_entries = list_superseding_entries(commit);
        let (state, local_us) = (&mut *self.state.lock(), get_unix_time_us());
        (state.undecided).remove_dominated(iter_entries(&write.request));
        // Only a view that holds an update of `write` is known to be newer than it.
        if commit.outcomes.contains(&Outcome::Applied) {
            let certified_us = commit.certificate.get_header().timestamp_us;
            state.clock_offset_us = compute_offset(certified_us, write.signed_at_us, local_us);
        }
        let now_us = local_us.saturating_add_signed(state.clock_offset_us);
        for (prefix, entry) in superseding_entries {
            if entry.epoch == state.versions_epoch {
                (state.versions).observe_version(prefix, entry.version, now_us);
            }
        }
    }
}

impl SignedWrite {
    /// Whether `commit` shows that this write took its versions from a stale view, so that an
    /// earlier write may outrank it. A concurrent write with a correct clock does not count.
    pub fn has_stale_versions(&self, commit: &Commit) -> bool {
        let signed_at_us = self
            .signed_at_us
            .saturating_add_signed(self.clock_offset_us);
        let superseding_entries = list_superseding_entries(commit);
        if self.clock_offset_us == 0 {
            let now_us = get_unix_time_us();
            (superseding_entries.iter()).any(|(_, entry)| entry.version > now_us)
        } else {
            !superseding_entries.is_empty()
                || commit.certificate.get_header().timestamp_us > signed_at_us + CLOCK_TOLERANCE_US
        }
    }
}

fn list_superseding_entries(commit: &Commit) -> Vec<(Prefix, Entry)> {
    if !commit.outcomes.contains(&Outcome::Superseded) {
        return Vec::new();
    }
    let proven = commit.receipt.verify_proof();
    proven.map_or(Vec::new(), |proven| proven.superseding_entries)
}

/// Returns the correction of the local clock, given a timestamp `certified_us` that was current
/// at some time between the local times `earliest_us` and `now_us`.
fn compute_offset(certified_us: u64, earliest_us: u64, now_us: u64) -> i64 {
    if (earliest_us.saturating_sub(CLOCK_TOLERANCE_US)..=now_us).contains(&certified_us) {
        0
    } else {
        certified_us.wrapping_sub(now_us) as i64
    }
}

/// Returns a version above `version`. If that is ahead of the clock, the result grows by 1 each
/// second, so the later of two writers who read the same entry outranks the other.
fn compute_successor(version: u64, now_us: u64) -> u64 {
    let increment = version.checked_sub(now_us).map_or(1, |lead_us| {
        MAX_VERSION_INCREMENT - lead_us / 1_000_000 % MAX_VERSION_INCREMENT
    });
    version.saturating_add(increment)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_US: u64 = 1_800_000_000_000_000;

    #[test]
    fn replace_clock_only_if_certificate_contradicts_it() {
        for (clock_error_us, expected_offset_us) in [
            (0, 0),
            (1_500_000, 0),
            (60_000_000, -60_000_000),
            (-60_000_000, 60_000_000),
        ] {
            let local_us = NOW_US.saturating_add_signed(clock_error_us);
            assert_eq!(
                compute_offset(NOW_US, local_us, local_us),
                expected_offset_us
            );
        }
        assert_eq!(compute_offset(NOW_US, NOW_US, NOW_US + 9_000_000), 0);
    }

    #[test]
    fn order_successors_of_future_version_by_time() {
        let version = NOW_US + 3_600_000_000;
        let first = compute_successor(version, NOW_US);
        assert_eq!(first, version + 96_400);
        assert_eq!(compute_successor(version, NOW_US + 3_000_000), first + 3);
        assert_eq!(compute_successor(NOW_US - 1, NOW_US), NOW_US);
        assert_eq!(compute_successor(u64::MAX - 1, NOW_US), u64::MAX);
    }
}
