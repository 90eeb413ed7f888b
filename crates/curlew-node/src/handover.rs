//! Carries a data directory from one epoch to the next (`docs/protocol.md` section 10, step 3).
//!
//! The starting table dominates every view of the previous epoch. So it is stored, and later
//! entered, as a small delta on the table that is already on disk.

use std::io;
use std::sync::Arc;

use curlew_protocol::{DurableState, EpochChange, LogRecord, NegativeBalances, RateLimitState};
use curlew_storage::Disk;
use curlew_table::{Collection, Delta, PreparedCollection, Table};
use curlew_types::frame::{FileFormat, Framing, HeaderError};
use curlew_types::{
    Author, BootNonce, Cluster, Decided, Hash, NodeIndex, Request, StartingTable, View,
};
use parking_lot::Mutex;

use crate::previous_view;
use crate::storage::{self, Storage};

/// Holds one frame for each [`StoredStart`].
pub const FILE_NAME: &str = "starting-table";
/// Each run of a coordinator stores two. Past this count, its administrator's oldest is dropped.
const MAX_STORED_START_COUNT: usize = 32;
const FORMAT: FileFormat = FileFormat {
    name: "starting table",
    magic: *b"CURLEWST",
    version: 1,
};

/// Each administrator has a file, so that one key cannot evict the start of another's run.
fn get_file_name(administrator_index: usize) -> String {
    match administrator_index {
        0 => FILE_NAME.into(),
        index => format!("{FILE_NAME}-{index}"),
    }
}

/// What a node stores for the next epoch before that epoch's cluster file exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredStart {
    /// If the cluster file names it, this disk is the member's first in that epoch.
    pub boot_nonce: BootNonce,
    /// From the durable decided table to the starting table. Empty until the seal.
    pub delta: Delta,
}

impl StoredStart {
    /// Adds this start to those on `disk`. The earlier ones stay, because the administrators
    /// may sign the cluster file of an earlier run.
    pub(crate) fn append_to(
        self,
        disk: &dyn Disk,
        administrator_index: usize,
    ) -> storage::Result<()> {
        static WRITE_LOCK: Mutex<()> = Mutex::new(());
        let _guard = WRITE_LOCK.lock();
        let name = get_file_name(administrator_index);
        let mut starts = read_stored_starts(disk, &name)?.unwrap_or_default();
        // Its nonce shows that this process has written and synced it.
        if starts.last() == Some(&self) {
            return Ok(());
        }
        starts.retain(|start| *start != self);
        starts.push(self);
        let newest = &starts[starts.len().saturating_sub(MAX_STORED_START_COUNT)..];
        Ok(disk.replace_file(&name, &encode_stored_starts(newest))?)
    }
}

fn read_stored_starts(disk: &dyn Disk, name: &str) -> storage::Result<Option<Vec<StoredStart>>> {
    (disk
        .read_if_present(name)?
        .as_deref()
        .map(decode_stored_starts))
    .transpose()
}

pub fn encode_stored_starts(starts: &[StoredStart]) -> Vec<u8> {
    let mut bytes = FORMAT.encode_header();
    for StoredStart { boot_nonce, delta } in starts {
        bytes.extend(Framing::PACKED.encode(&[&boot_nonce[..], &delta.encode()].concat()));
    }
    bytes
}

/// Omits what is damaged: a node can fetch the starting table from other members.
pub fn decode_stored_starts(bytes: &[u8]) -> storage::Result<Vec<StoredStart>> {
    let frames = match FORMAT.strip_header(bytes) {
        Err(HeaderError::Damaged { .. }) => return Ok(Vec::new()),
        result => result.map_err(io::Error::other)?,
    };
    let decode_start = |payload: &[u8]| {
        let (&boot_nonce, delta) = payload.split_first_chunk()?;
        let delta = Delta::decode(delta, u32::MAX as usize).ok()?;
        Some(StoredStart { boot_nonce, delta })
    };
    let payloads = Framing::PACKED.scan(frames).payloads;
    Ok(payloads.into_iter().filter_map(decode_start).collect())
}

/// What a node keeps from the epoch that it leaves.
pub struct Handover {
    pub cluster_hash: Hash,
    /// The decided table at the end of the log.
    pub decided: Decided,
    /// See [`DurableState::previous_view`].
    pub previous_view: Option<View>,
    pub pending: Vec<Request>,
    pub is_lost: bool,
    pub rate_limits: RateLimitState,
    /// From the last plan that the node has accepted.
    pub collection: Option<PreparedCollection>,
}

/// The result of [`Handover::enter_epoch`].
pub struct EnteredEpoch {
    pub state: DurableState,
    /// The starting table with the tombstones that the epoch has collected, if the node has stored it.
    pub sealed_table: Option<Table>,
}

impl Handover {
    pub fn from_state(state: &DurableState) -> Self {
        Self {
            cluster_hash: state.cluster_hash,
            decided: state.decided.clone(),
            previous_view: state.previous_view.clone(),
            pending: state.pending.clone(),
            is_lost: state.is_lost,
            rate_limits: state.rate_limits.clone(),
            collection: None,
        }
    }

    /// Returns the record that enters the epoch of `cluster` as `node`, and the resulting state.
    /// Without the starting table, the node keeps a part of it, which shortens its fetch.
    fn build_epoch_record(
        &mut self,
        stored: Vec<StoredStart>,
        has_unfinished_snapshot: bool,
        cluster: &Cluster,
        node: Option<NodeIndex>,
    ) -> (LogRecord, EnteredEpoch) {
        let file = cluster.get_file();
        let previous = cluster.select_epoch(self.cluster_hash).get_file();
        let collection =
            (previous.epoch < file.get_minimum_table_epoch()).then(|| file.build_collection());
        // A named disk is the member's first in this epoch, like a genesis disk.
        let is_named = |node| {
            stored
                .iter()
                .any(|stored| cluster.get_node(node).boot_nonce == Some(stored.boot_nonce))
        };
        let is_lost = node.is_none_or(|node| self.is_lost && !is_named(node));
        // After a drain, the empty delta that came with the plan gives the starting table.
        let complete = stored.into_iter().rev().find_map(|stored| {
            let sealed_table = self.decided.get_table().join_delta(&stored.delta);
            let table =
                collect_tombstones(&sealed_table, collection.as_ref(), &mut self.collection);
            (table.get_root() == file.starting_root).then_some((stored.delta, sealed_table, table))
        });
        let (change, sealed_table, table) = match complete {
            Some((delta, sealed_table, table)) => {
                let tables = has_unfinished_snapshot.then_some((&sealed_table, &table));
                (
                    build_change(delta, collection, tables),
                    Some(sealed_table),
                    table,
                )
            }
            None if collection.is_some() => (EpochChange::Discard, None, Table::default()),
            None => {
                let change = build_change(Delta::default(), None, None);
                (change, None, self.decided.get_table().clone())
            }
        };
        let record = LogRecord::Epoch {
            cluster_hash: cluster.get_hash(),
            change,
            is_lost,
        };
        let state = DurableState {
            rate_limits: self
                .convert_negative_balances(cluster, sealed_table.as_ref().unwrap_or(&table)),
            previous_view: (self.decided.get_view().or(self.previous_view.as_ref()))
                .filter(|_| !self.is_lost)
                .cloned(),
            ..DurableState::new_epoch(cluster, table, is_lost)
        };
        (
            record,
            EnteredEpoch {
                state,
                sealed_table,
            },
        )
    }

    /// Adds the pending requests that the seal has decided to the negative balances. `table` is its result,
    /// before any collection of tombstones.
    fn charge_pending(&self, cluster: &Cluster, table: &Table) -> RateLimitState {
        let mut state = self.rate_limits.clone();
        if let Some(view) = self
            .decided
            .get_view()
            .filter(|_| state.negative_balances.is_empty())
        {
            state.unix_us = state
                .unix_us
                .max(view.get_certificate().get_header().timestamp_us);
        }
        let mut update_counts = NegativeBalances::new();
        for request in &self.pending {
            if let Author::Operator(id) = request.get_author()
                && request.is_dominated_by(table)
                && !request.is_dominated_by(self.decided.get_table())
            {
                *update_counts.entry(id).or_default() += request.get_update_count() as u32;
            }
        }
        for (id, update_count) in update_counts {
            // An epoch change may renew the burst of two seconds.
            if let Some(operator) = cluster.get_operator(id)
                && update_count / 2 > operator.max_updates_per_second
            {
                let missing_count = state.negative_balances.entry(id).or_default();
                *missing_count =
                    missing_count.saturating_add(update_count - operator.max_updates_per_second);
            }
        }
        state
    }

    /// Scales the negative balances so that a lower rate in `cluster` lengthens none. A node that was down
    /// cannot tell how much of one had drained before the epoch began.
    fn convert_negative_balances(&self, cluster: &Cluster, table: &Table) -> RateLimitState {
        let previous = cluster.select_epoch(self.cluster_hash);
        let mut state = self.charge_pending(previous, table);
        for (id, missing_count) in &mut state.negative_balances {
            let rates = [previous, cluster]
                .map(|cluster| Some(u64::from(cluster.get_operator(*id)?.max_updates_per_second)));
            if let [Some(previous_rate), Some(rate)] = rates
                && rate < previous_rate
            {
                *missing_count = (u64::from(*missing_count) * rate / previous_rate) as u32;
            }
        }
        state
    }

    /// Durably enters the epoch of `cluster` as `node`.
    pub fn enter_epoch(
        mut self,
        storage: &mut Storage,
        cluster: &Cluster,
        node: Option<NodeIndex>,
    ) -> storage::Result<EnteredEpoch> {
        let disk = storage.get_disk().clone();
        let previous = cluster.select_epoch(self.cluster_hash).get_file();
        let (mut stored, mut file_names) = (Vec::new(), Vec::new());
        for name in (0..previous.administrator_keys.len()).map(get_file_name) {
            if let Some(starts) = read_stored_starts(&*disk, &name)? {
                stored.extend(starts);
                file_names.push(name);
            }
        }
        let (record, entered) =
            self.build_epoch_record(stored, storage.has_unfinished_snapshot(), cluster, node);
        let state = &entered.state;
        if node.is_some() && state.decided.get_height() < cluster.get_starting_height() {
            let requests = self.pending.iter().map(|request| &**request);
            previous_view::save_view(&*disk, &StartingTable::new(self.decided, requests))?;
        }
        // The new rates must not apply to the time before this record.
        storage.commit_records(&[record, LogRecord::RateLimits(state.rate_limits.clone())])?;
        // Its boot nonce must not vouch for this disk again after a later loss.
        for name in file_names {
            disk.remove_file(&name)?;
            disk.sync_directory()?;
        }
        storage.reset_driver();
        tracing::info!(
            epoch = cluster.get_epoch(),
            node,
            is_lost = state.is_lost,
            height = %state.decided.get_height(),
            "entered a new epoch"
        );
        Ok(entered)
    }
}

/// Returns `table` after `collection`, if there is one.
pub(crate) fn collect_tombstones(
    table: &Table,
    collection: Option<&Collection>,
    prepared: &mut Option<PreparedCollection>,
) -> Table {
    match (collection, prepared) {
        (None, _) => table.clone(),
        (Some(collection), Some(prepared)) if prepared.get_collection() == collection => {
            prepared.collect_from(table)
        }
        (Some(collection), _) => table.collect_records(collection),
    }
}

/// Returns the change that joins `delta` and collects tombstones. An unfinished snapshot will lack
/// those, while its log may still hold announcements that they superseded. So if there is one,
/// `snapshot_tables` are the tables before and after the collection, and the change repeats them.
fn build_change(
    mut delta: Delta,
    collection: Option<Collection>,
    snapshot_tables: Option<(&Table, &Table)>,
) -> EpochChange {
    if let Some((sealed_table, collected_table)) = snapshot_tables {
        delta = delta.merge(&sealed_table.diff(collected_table));
    }
    let delta = Arc::new(delta);
    match collection {
        Some(collection) if !collection.removed_origin_ids.is_empty() => {
            EpochChange::JoinAndCollect { delta, collection }
        }
        _ => EpochChange::Join {
            delta,
            minimum_request_epoch: collection.map(|collection| collection.minimum_epoch),
        },
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::{Entry, Record, Route};

    use super::*;

    #[test]
    fn keep_stored_starts_after_each_disk_failure() {
        let starts = [1, 2, 3].map(|byte| StoredStart {
            boot_nonce: [byte; _],
            delta: Delta::default(),
        });
        curlew_test_disk::inject_each_failure(16, |disk, start_countdown| {
            start_countdown();
            let is_stored = |start: &&StoredStart| (*start).clone().append_to(&**disk, 0).is_ok();
            let stored_count = starts.iter().take_while(is_stored).count();
            let loaded = read_stored_starts(&*disk.copy_image(), FILE_NAME).unwrap();
            assert!(
                loaded
                    .unwrap_or_default()
                    .starts_with(&starts[..stored_count])
            );
        });
    }

    #[test]
    fn keep_route_withdrawn_when_log_replays_over_collected_snapshot() {
        let build_table = |version, route| {
            let entry = Entry {
                epoch: 1,
                version,
                operator_id: 0,
                route,
            };
            Table::from_iter([Record::Route("192.0.2.0/24".parse().unwrap(), entry)])
        };
        let sealed_table = build_table(2, None);
        let starting_table = sealed_table.remove_tombstones(2);
        let tables = Some((&sealed_table, &starting_table));
        let change = build_change(Delta::default(), Some(Collection::from_epoch(2)), tables);
        assert_eq!(starting_table.get_entry_count(), 0);
        let replayed = build_table(1, Some(Route::new(&[[192, 0, 2, 1].into()], 0).unwrap()));
        assert_eq!(
            change.apply(&replayed).get_root(),
            starting_table.get_root()
        );
    }
}
