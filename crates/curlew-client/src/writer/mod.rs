//! The one path of all writes, on which a later command outranks an earlier one.
//!
//! A [`Writer`] confirms the epoch and the time with the nodes, ranks each change by the instant
//! at which it was issued, records its request in `state_directory`, submits it, and signs it again
//! if the receipt shows that its rank was too low.

mod batch_window;
mod batch_writer;
mod change;
mod control;
mod isolation;
mod overlap;
mod pipeline;
mod queue_lock;
mod ranks;
mod refusal;
mod refused;
mod retries;
mod successor;
mod undecided;
mod write;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use curlew_table::{DEFAULT_ORIGIN_ID, Entry, OriginId, Prefix, Route, Table};
use curlew_types::{
    MAX_REQUEST_UPDATE_COUNT, OperatorKey, Outcome, WireRequest, sign_origin_request,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

pub use self::batch_writer::BatchWriter;
pub use self::change::{BatchCommit, BatchResult, PlannedChange, VersionPolicy, WriteCommit};
pub use self::pipeline::Pipeline;
use self::queue_lock::LockDirectory;
pub use self::queue_lock::{EarlierWrites, QueueLock};
use self::ranks::{RankAssigner, Synchronization};
use self::refused::iter_entries;
pub use self::retries::retry_read;
use self::undecided::{RecordDirectory, UndecidedRequests};
pub use self::write::Write;
use crate::client::epoch_starts::EpochStarts;
use crate::clock::Clock;
use crate::{Client, Error, Read, Result, SUBMIT_TIMEOUT};

/// Signs and submits for one operator key and one origin.
pub struct Writer {
    client: Client,
    key: OperatorKey,
    origin_id: OriginId,
    /// The newest epoch that the client knew in [`Self::open`].
    initial_epoch: u64,
    epoch_starts: EpochStarts,
    records: RecordDirectory,
    locks: LockDirectory,
    undecided: Mutex<UndecidedRequests>,
    /// Set by the first synchronization.
    assigner: OnceLock<Arc<Mutex<RankAssigner>>>,
    /// Held during a synchronization, so that the callers behind it share its result.
    synchronization_turn: tokio::sync::Mutex<()>,
}

impl Writer {
    /// Loads the undecided requests of the client's `state_directory`. It uses no network.
    pub fn open(client: Client, key: OperatorKey) -> Result<Self> {
        Self::open_for_origin(client, key, DEFAULT_ORIGIN_ID)
    }

    /// Like [`Self::open`]. All its reads, writes and records concern the candidates of `origin_id`.
    pub fn open_for_origin(client: Client, key: OperatorKey, origin_id: OriginId) -> Result<Self> {
        let cluster_id = client.get_cluster().get_file().cluster_id;
        let name = match origin_id {
            DEFAULT_ORIGIN_ID => cluster_id.to_string(),
            _ => format!("{cluster_id}.origin-{origin_id}"),
        };
        let directory = client
            .get_state_directory()
            .join(format!("{name}.undecided"));
        let records = RecordDirectory::new(curlew_storage::FileDisk::share(&directory));
        let writer = Self {
            initial_epoch: client.get_cluster().get_epoch(),
            epoch_starts: EpochStarts::default(),
            locks: LockDirectory::new(client.get_state_directory(), &name),
            client,
            key,
            origin_id,
            records,
            undecided: Mutex::default(),
            assigner: OnceLock::new(),
            synchronization_turn: Default::default(),
        };
        for request in writer.records.read_new_requests() {
            writer.add_recorded_request(request);
        }
        Ok(writer)
    }

    fn add_recorded_request(&self, request: WireRequest) {
        if self.records.is_refused(request.get_id()) {
            self.add_refused_request(request);
        } else {
            self.undecided.lock().add_request(request);
        }
    }

    fn add_refused_request(&self, request: WireRequest) {
        let obsolete_ids = self.undecided.lock().add_refused_request(request);
        for id in obsolete_ids {
            self.records.remove_request(id);
        }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_key(&self) -> &OperatorKey {
        &self.key
    }

    pub fn get_origin_id(&self) -> OriginId {
        self.origin_id
    }

    /// Reads the entries that this writer's origin has for `prefixes`, in their order.
    pub async fn read_entries(&self, prefixes: &[Prefix]) -> Result<Read<Vec<Option<Entry>>>> {
        (self.client.read_origin_entries(self.origin_id, prefixes)).await
    }

    /// Returns the operator's `max_updates_per_second`, or 0 if it is unknown.
    fn get_rate_limit(&self) -> usize {
        (self
            .client
            .get_cluster()
            .get_operator(self.key.get_operator_id()))
        .map_or(0, |operator| operator.max_updates_per_second as usize)
    }

    fn check_key(&self) -> Result<()> {
        let operator_id = self.key.get_operator_id();
        let operator = self.client.get_cluster().get_operator(operator_id);
        if operator.is_none_or(|operator| operator.public_key != self.key.get_public_key()) {
            let message =
                format!("the cluster file has no operator_id {operator_id} with this key");
            return Err(Error::Unauthorized(message));
        }
        Ok(())
    }

    /// Returns a test of whether the operator may update a prefix in the newest known epoch.
    /// Fails for an unknown key, and for an origin that the operator may not write.
    pub fn build_scope_filter(&self) -> Result<impl Fn(&Prefix) -> bool + use<>> {
        let check_change = self.build_policy_check()?;
        Ok(move |prefix: &Prefix| check_change(*prefix, None).is_ok())
    }

    /// Like [`Self::build_scope_filter`], for a prefix with its new route, and with the reason.
    pub fn build_policy_check(
        &self,
    ) -> Result<impl Fn(Prefix, Option<&Route>) -> Result<()> + use<>> {
        self.check_key()?;
        let (client, operator_id) = (self.client.clone(), self.key.get_operator_id());
        (client.get_cluster().get_policy(operator_id))
            .and_then(|policy| policy.check_origin(self.origin_id))
            .map_err(Error::from_invalid_request)?;
        Ok(move |prefix, route: Option<&Route>| {
            (client.get_cluster().get_policy(operator_id))
                .and_then(|policy| policy.check_change(prefix, route))
                .map_err(Error::from_invalid_request)
        })
    }

    /// Makes later commands of the `state_directory` wait. A caller holds the result for changes
    /// that it has issued and not yet submitted.
    pub fn lock_queue(&self) -> QueueLock {
        self.locks.acquire_lock()
    }

    /// Returns the unfinished changes of all writers of the `state_directory`, this one included.
    pub fn find_earlier_writes(&self) -> EarlierWrites {
        self.locks.find_earlier_writes()
    }

    /// Waits until each of `writes`, which were found just before `issued_at`, is in the next fresh
    /// read or in [`Self::find_undecided_entries`], or will never be sent.
    pub async fn wait_for_writes(&self, writes: EarlierWrites, issued_at: Instant) -> Result<()> {
        writes.wait_for_results().await?;
        let (requests, now) = (self.records.read_new_requests(), Instant::now());
        for request in requests {
            let assigner = self.get_assigner(issued_at).await?.lock();
            let is_later = |(_, entry)| assigner.is_later_record(&entry, issued_at, now);
            if !iter_entries(&request).all(is_later) {
                self.add_recorded_request(request);
            }
        }
        Ok(())
    }

    /// Whether a request that has failed, here or before [`Self::open`], can still change `prefix`.
    pub fn has_undecided_update(&self, prefix: &Prefix) -> bool {
        let minimum_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        (self.undecided.lock().get_highest_entries().get(prefix))
            .is_some_and(|entry| entry.epoch >= minimum_epoch)
    }

    /// Returns the updates of earlier commands that can still change the certified `table`, sorted
    /// by prefix and rank. Removes the records of all other requests.
    pub fn find_undecided_entries(&self, table: &Table) -> Vec<(Prefix, Entry)> {
        let (table, mut entries) = (
            table.to_origin_table(self.origin_id),
            self.undecided.lock().list_entries(),
        );
        let get_certified = |(prefix, _): &(Prefix, _)| Some((*prefix, table.get_entry(prefix)?));
        self.remove_dominated(entries.iter().filter_map(get_certified));
        let minimum_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        entries.retain(|(prefix, entry)| {
            entry.epoch >= minimum_epoch && table.get_entry(prefix).as_ref() < Some(entry)
        });
        entries.sort_unstable();
        entries
    }

    /// Whether a full table has refused this one of [`Self::find_undecided_entries`].
    pub fn is_refused_entry(&self, prefix: Prefix, entry: &Entry) -> bool {
        self.undecided.lock().is_refused(prefix, entry)
    }

    /// The sorted prefixes of [`Self::find_undecided_entries`].
    pub fn find_undecided_prefixes(&self, table: &Table) -> Vec<Prefix> {
        let entries = self.find_undecided_entries(table);
        let mut prefixes = Vec::from_iter(entries.into_iter().map(|(prefix, _)| prefix));
        prefixes.dedup();
        prefixes
    }

    /// Removes the records of decided requests, for a caller that holds no table.
    pub async fn remove_decided_records(&self) -> Result<()> {
        let prefixes = Vec::from_iter(self.undecided.lock().get_highest_entries().keys().copied());
        for prefixes in prefixes.chunks(MAX_REQUEST_UPDATE_COUNT) {
            let entries = self.read_entries(prefixes).await?.value;
            let pairs = prefixes.iter().zip(entries);
            self.remove_dominated(pairs.filter_map(|(prefix, entry)| Some((*prefix, entry?))));
        }
        Ok(())
    }

    /// Asks the nodes for the epoch and the time, unless those of `issued_at` are known. Each write
    /// does this by itself. An earlier call only takes the round trip off its path.
    pub async fn synchronize(&self, issued_at: Instant) -> Result<()> {
        self.get_assigner(issued_at).await.map(drop)
    }

    /// Returns the Unix time of `instant` by the nodes' clocks.
    pub async fn read_time_us(&self, instant: Instant) -> Result<u64> {
        let clock = self.get_assigner(instant).await?.lock().get_clock();
        Ok(clock.get_time_us(instant))
    }

    /// Commits `write`. Each request has the timeout of [`Client::submit_request`], and `deadline`
    /// bounds the time to the first receipt. A request stays recorded as undecided if the call
    /// fails, is cancelled or the process ends.
    pub async fn submit_write(
        &self,
        write: &mut Write,
        deadline: Option<Instant>,
    ) -> Result<WriteCommit> {
        let commit = self.commit_changes(write, deadline).await?;
        (self
            .client
            .sync_receipt_height(commit.certificate.get_height()))
        .await;
        Ok(commit)
    }

    async fn commit_changes(
        &self,
        write: &mut Write,
        mut deadline: Option<Instant>,
    ) -> Result<WriteCommit> {
        let _queue_lock = self.lock_queue_for(write);
        let assigner = self.rank_write(write, deadline).await?;
        loop {
            let signed_at = write.attempt.request.is_none().then(Instant::now);
            let commit = match self.submit_pending_changes(write, deadline.take()).await {
                Err(Error::Refused(_)) if self.renew_ranks(&assigner, write).await? => continue,
                // An expired withdrawal of an absent prefix has no tombstone, which it needs if an
                // earlier announcement is renewed.
                Ok(commit)
                    if commit.receipts.is_empty() && self.renew_ranks(&assigner, write).await? =>
                {
                    continue;
                }
                // The receipt of an earlier signature stands.
                Err(error) if error.is_refusal() => {
                    return write.attempt.commit.take().ok_or(error);
                }
                result => result?,
            };
            let assigner = &mut *assigner.lock();
            // Only a view that holds an update of this request is known to be newer than it.
            if let Some(signed_at) = signed_at
                && commit.outcomes.contains(&Outcome::Applied)
            {
                let epoch = self.client.get_cluster().get_epoch();
                assigner.confirm_epoch(epoch, signed_at, Instant::now());
            }
            let corrected_indexes = correct_ranks(assigner, write, &commit);
            if let Some(commit) = write.attempt.add_commit(commit, corrected_indexes) {
                return Ok(commit);
            }
        }
    }

    /// Applies [`RankAssigner::renew_rank`], and returns whether `write` needs another request.
    async fn renew_ranks(&self, assigner: &Mutex<RankAssigner>, write: &mut Write) -> Result<bool> {
        let minimum_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        if write.policy != VersionPolicy::Timestamp
            || write.ranks.iter().all(|rank| rank.epoch >= minimum_epoch)
        {
            return Ok(false);
        }
        self.confirm_epoch_starts(write).await?;
        let mut assigner = assigner.lock();
        assigner.set_epoch_starts(self.epoch_starts.get_starts(&self.client));
        let (now, mut is_renewed) = (Instant::now(), false);
        for (change, rank) in write.changes.iter().zip(&mut write.ranks) {
            is_renewed |= assigner.renew_rank(change, rank, minimum_epoch, now);
        }
        write.attempt.request.take_if(|_| is_renewed);
        Ok(is_renewed)
    }

    /// A derived write has the epoch of its view, so it needs no node's report.
    async fn confirm_epoch_starts(&self, write: &Write) -> Result<()> {
        match write.changes.iter().map(|change| change.issued_at).min() {
            Some(issued_at) if write.policy == VersionPolicy::Timestamp => {
                Box::pin(self.epoch_starts.confirm_starts(&self.client, issued_at)).await
            }
            _ => Ok(()),
        }
    }

    /// No command waits for a gateway, whose changes it outranks.
    fn lock_queue_for(&self, write: &Write) -> Option<QueueLock> {
        (!write.changes.iter().all(PlannedChange::is_imported)).then(|| self.lock_queue())
    }

    async fn get_assigner(&self, issued_at: Instant) -> Result<&Arc<Mutex<RankAssigner>>> {
        let _turn = self.synchronization_turn.lock().await;
        let previous = self.assigner.get();
        if let Some(assigner) = previous
            && (assigner.lock()).is_synchronized(issued_at, &Clock::read_local())
        {
            return Ok(assigner);
        }
        let started_at = Instant::now();
        let previous_clock = previous.map(|assigner| assigner.lock().get_clock());
        let has_stepped = previous
            .is_some_and(|assigner| assigner.lock().has_clock_stepped(&Clock::read_local()));
        let clock = self.client.read_clock(previous_clock, has_stepped).await;
        let result = Synchronization {
            started_at,
            clock: clock.map_err(Error::report_lag_as_unavailable)?,
            epoch: self.client.get_cluster().get_epoch(),
            local_clock: Clock::read_local(),
        };
        let assigner = (self.assigner)
            .get_or_init(|| Arc::new(Mutex::new(RankAssigner::new(self.initial_epoch, &result))));
        assigner.lock().handle_synchronization(&result);
        Ok(assigner)
    }

    /// Gives `write` its ranks, unless it has them. Of two writes, the one that is ranked later wins.
    async fn rank_write(
        &self,
        write: &mut Write,
        deadline: Option<Instant>,
    ) -> Result<Arc<Mutex<RankAssigner>>> {
        if let Some(assigner) = &write.assigner {
            return Ok(Arc::clone(assigner));
        }
        let issued_at = write.changes.iter().map(|change| change.issued_at).max();
        let synchronization = async {
            let shared = self
                .get_assigner(issued_at.unwrap_or_else(Instant::now))
                .await?;
            self.confirm_epoch_starts(write).await.map(|()| shared)
        };
        let shared = match deadline {
            Some(deadline) => timeout_at(deadline, synchronization).await.map_err(|_| {
                Error::Unavailable(
                    "nothing was signed: the nodes did not confirm the epoch and the time".into(),
                )
            })??,
            None => synchronization.await?,
        };
        self.assign_ranks(write, shared);
        Ok(Arc::clone(shared))
    }

    fn assign_ranks(&self, write: &mut Write, shared: &Arc<Mutex<RankAssigner>>) {
        let issued_at = write.changes.iter().map(|change| change.issued_at).max();
        // For a write that has waited, a new record may be that of a later command.
        let recorded_requests = match issued_at {
            Some(issued_at) if issued_at.elapsed() > SUBMIT_TIMEOUT => Vec::new(),
            _ => self.records.read_new_requests(),
        };
        let (mut assigner, now) = (shared.lock(), Instant::now());
        assigner.observe_epoch(self.client.get_cluster().get_epoch(), now);
        assigner.set_epoch_starts(self.epoch_starts.get_starts(&self.client));
        for (prefix, entry) in recorded_requests.iter().flat_map(iter_entries) {
            assigner.observe_entry(prefix, &entry, now);
        }
        let undecided = self.undecided.lock();
        write.ranks = assigner.assign_ranks(
            &write.changes,
            write.policy,
            undecided.get_highest_entries(),
        );
        write.assigner = Some(Arc::clone(shared));
    }

    /// Checks what the nodes of the newest known epoch would, except for the table's size.
    fn check_changes(
        &self,
        write: &Write,
        indexes: impl IntoIterator<Item = usize>,
        check_policy: impl Fn(Prefix, Option<&Route>) -> Result<()>,
    ) -> Result<()> {
        let minimum_request_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        indexes.into_iter().try_for_each(|index| {
            let (change, epoch) = (&write.changes[index], write.ranks[index].epoch);
            if epoch < minimum_request_epoch {
                let error = curlew_types::Error::Expired {
                    epoch,
                    minimum_request_epoch,
                };
                return Err(Error::Refused(error.to_string()));
            }
            (change.route.iter().try_for_each(Route::check_next_hops))
                .map_err(|error| Error::InvalidRequest(error.to_string()))?;
            check_policy(change.prefix, change.route.as_ref())
        })
    }

    /// A request has one epoch, so it takes the earliest. Its receipt then corrects the others.
    fn sign_pending_changes(&self, write: &mut Write) -> Result<WireRequest> {
        let indexes = write.attempt.pending_indexes.iter().copied();
        self.check_changes(write, indexes.clone(), self.build_policy_check()?)?;
        let epoch = indexes.clone().map(|index| write.ranks[index].epoch).min();
        let newest = self.client.get_cluster();
        let cluster = (newest.iter_epochs())
            .find(|cluster| Some(cluster.get_epoch()) == epoch)
            .unwrap_or(newest);
        for index in indexes.clone() {
            write.ranks[index].epoch = cluster.get_epoch();
        }
        let updates = Vec::from_iter(indexes.map(|index| write.build_update(index)));
        sign_origin_request(cluster, &self.key, self.origin_id, &updates)
            .map_err(Error::from_invalid_request)
    }

    async fn submit_pending_changes(
        &self,
        write: &mut Write,
        mut deadline: Option<Instant>,
    ) -> Result<WriteCommit> {
        let is_first_submission = write.attempt.request.is_none();
        let request = match write.attempt.request.clone() {
            Some(request) => request,
            None => {
                let request = self.sign_pending_changes(write)?;
                let started_at = Instant::now();
                self.records.add_request(&request).await;
                // A slow disk is not the nodes' delay.
                deadline = deadline.map(|deadline| deadline + started_at.elapsed());
                write.attempt.request.insert(request).clone()
            }
        };
        let clock = write.get_clock();
        let result = (self
            .client
            .submit_with_clock(request.clone(), deadline, clock))
        .await;
        let result = match result {
            Ok(commit) => Ok(WriteCommit {
                outcomes: commit.outcomes,
                receipts: vec![commit.receipt],
                certificate: commit.certificate,
                node: commit.node,
            }),
            Err(error) if error.is_refusal() => {
                Box::pin(self.resolve_refusal(&request, error)).await
            }
            Err(error) => Err(error),
        };
        match &result {
            Ok(_) => {
                self.records.remove_request(request.get_id());
                self.remove_dominated(iter_entries(&request));
            }
            Err(_) if !is_first_submission => {}
            Err(error) if error.is_refusal() => {
                write.attempt.request = None;
                // A gateway retries without end, and its claims cover its refused routes.
                let is_own_route = |index: &usize| {
                    let change = &write.changes[*index];
                    change.route.is_some() && !change.is_imported()
                };
                if error.is_full_table() && write.attempt.pending_indexes.iter().any(is_own_route) {
                    self.records.mark_refused(request.get_id());
                    self.add_refused_request(request);
                } else {
                    self.records.remove_request(request.get_id());
                }
            }
            Err(_) => self.undecided.lock().add_request(request),
        }
        result
    }

    /// Removes the records of the requests that have expired, or that `certified` entries dominate.
    fn remove_dominated(&self, certified: impl Iterator<Item = (Prefix, Entry)>) {
        let minimum_epoch = self.client.get_cluster().get_file().minimum_request_epoch;
        let requests = (self.undecided.lock()).remove_dominated(certified, minimum_epoch);
        for request in &requests {
            self.records.remove_request(request.get_id());
        }
    }
}

/// Applies [`RankAssigner::correct_rank`] to the changes of `commit`, and returns the indexes of
/// those that need another request.
fn correct_ranks(
    assigner: &mut RankAssigner,
    write: &mut Write,
    commit: &WriteCommit,
) -> Vec<usize> {
    let Some(receipt) = commit.receipts.first() else {
        return Vec::new();
    };
    let (receipt_epoch, now) = (commit.certificate.get_height().epoch, Instant::now());
    let is_final = receipt_epoch == receipt.request.get_epoch()
        && !commit.outcomes.contains(&Outcome::Superseded)
        && (write.changes.iter()).all(|change| change.latest_issued_at.is_none());
    if is_final {
        return Vec::new();
    }
    let proven = receipt.verify_proof();
    let superseding_entries: HashMap<_, _> = (proven.into_iter())
        .flat_map(|proven| proven.superseding_entries)
        .collect();
    let mut indexes = write.attempt.pending_indexes.clone();
    let mut outcomes = commit.outcomes.iter();
    indexes.retain(|&index| {
        let (change, rank) = (&write.changes[index], &mut write.ranks[index]);
        // An applied change may itself supersede an earlier one of its request.
        let is_superseded = outcomes.next() == Some(&Outcome::Superseded);
        let superseding = (superseding_entries.get(&change.prefix)).filter(|_| is_superseded);
        let corrected =
            assigner.correct_rank(change, write.policy, *rank, receipt_epoch, superseding, now);
        *rank = corrected.unwrap_or(*rank);
        corrected.is_some()
    });
    indexes
}
