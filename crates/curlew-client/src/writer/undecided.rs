//! The requests that have left a `state_directory` without a receipt.
//!
//! Each is one file with the signed bytes, named by the request id. It is durable before the
//! request is sent, and removed once a certified table dominates it. A full table's refusal
//! changes its extension.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use curlew_storage::{Disk, files};
use curlew_table::{Entry, Prefix};
use curlew_types::{RequestId, WireRequest};
use parking_lot::Mutex;

use super::refused::{RefusedRequests, iter_entries};
use crate::storage_warning::StorageWarning;

const FILE_EXTENSION: &str = ".request";
const REFUSED_EXTENSION: &str = ".refused";

/// The records of all processes that share a `state_directory`.
pub struct RecordDirectory {
    disk: Arc<dyn Disk>,
    /// The records that this process has read or written.
    known_names: Mutex<HashSet<String>>,
    warning: StorageWarning,
}

impl RecordDirectory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            known_names: Mutex::default(),
            warning: StorageWarning::default(),
        }
    }

    /// Returns the requests that other writers have recorded since the last call.
    pub fn read_new_requests(&self) -> Vec<WireRequest> {
        let mut known_names = self.known_names.lock();
        let names = self.list_names();
        let requests = self.read_requests(names.difference(&known_names));
        *known_names = names;
        requests
    }

    pub fn read_all_requests(&self) -> Vec<WireRequest> {
        self.read_requests(self.list_names().iter())
    }

    fn list_names(&self) -> HashSet<String> {
        let mut names = self.check_read(self.disk.list_files()).unwrap_or_default();
        names.retain(|name| name.ends_with(FILE_EXTENSION) || name.ends_with(REFUSED_EXTENSION));
        HashSet::from_iter(names)
    }

    fn read_requests<'a>(&self, names: impl Iterator<Item = &'a String>) -> Vec<WireRequest> {
        (names.filter_map(|name| self.check_read(self.read_request(name)))).collect()
    }

    fn read_request(&self, name: &str) -> io::Result<WireRequest> {
        let error = io::Error::other("its hash differs from its name, so delete it");
        (WireRequest::decode(&self.disk.read_file(name)?).ok())
            .filter(|request| name.starts_with(&format!("{}.", request.get_id())))
            .ok_or_else(|| files::add_path(error, "read", &self.disk.get_path(name)))
    }

    /// An unreadable record is like one that could not be written. A missing one has its receipt.
    fn check_read<T>(&self, result: io::Result<T>) -> Option<T> {
        match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let consequence = "the write that it records may still be decided, so check the \
                                   routes of the last failed command";
                self.warning.report_error(&error, consequence);
                None
            }
            result => result.ok(),
        }
    }

    /// A failure is only a warning: a route must be changeable while the local disk is full, and
    /// its version still orders the request, as it does between two directories.
    pub async fn add_request(&self, request: &WireRequest) {
        let (disk, bytes) = (self.disk.clone(), request.get_bytes().clone());
        let name = format!("{}{FILE_EXTENSION}", request.get_id());
        self.known_names.lock().insert(name.clone());
        let task = tokio::task::spawn_blocking(move || {
            disk.create_directory()?;
            // Two runs of one `revert` sign equal requests.
            disk.replace_shared_file(&name, &bytes)
        });
        if let Err(error) = task.await.unwrap_or_else(|error| Err(error.into())) {
            let consequence = "writes are sent without a record, so cancel one that times out \
                               by writing its prefix again";
            self.warning.report_error(&error, consequence);
        }
    }

    /// A file that remains is harmless: a later writer finds its request dominated.
    pub fn remove_request(&self, id: RequestId) {
        for extension in [FILE_EXTENSION, REFUSED_EXTENSION] {
            self.disk.remove_file(&format!("{id}{extension}")).ok();
        }
    }

    /// After a failure, the request stays recorded as an ordinary one.
    pub fn mark_refused(&self, id: RequestId) {
        let name = format!("{id}{REFUSED_EXTENSION}");
        self.known_names.lock().insert(name.clone());
        self.disk
            .rename_file(&format!("{id}{FILE_EXTENSION}"), &name)
            .ok();
    }

    pub fn is_refused(&self, id: RequestId) -> bool {
        (self.disk.has_file(&format!("{id}{REFUSED_EXTENSION}"))).unwrap_or(false)
    }
}

/// The requests that were undecided when a writer was opened, or have failed in it since.
#[derive(Default)]
pub struct UndecidedRequests {
    requests: Vec<WireRequest>,
    /// The highest update of each prefix, until a certified entry is known to dominate it.
    highest_entries: HashMap<Prefix, Entry>,
    refused: RefusedRequests,
}

impl UndecidedRequests {
    /// Forgets and returns the refused requests whose updates others repeat.
    pub fn add_refused_request(&mut self, request: WireRequest) -> Vec<RequestId> {
        let obsolete_ids = self.refused.add_request(&request);
        self.add_request(request);
        if !obsolete_ids.is_empty() {
            (self.requests).retain(|request| !obsolete_ids.contains(&request.get_id()));
        }
        obsolete_ids
    }

    pub fn is_refused(&self, prefix: Prefix, entry: &Entry) -> bool {
        self.refused.contains_update(prefix, entry)
    }

    pub fn add_request(&mut self, request: WireRequest) {
        for (prefix, entry) in iter_entries(&request) {
            if self.highest_entries.get(&prefix) < Some(&entry) {
                self.highest_entries.insert(prefix, entry);
            }
        }
        self.requests.push(request);
    }

    pub fn get_highest_entries(&self) -> &HashMap<Prefix, Entry> {
        &self.highest_entries
    }

    /// Returns every update, since a lower one may be decided without the highest.
    pub fn list_entries(&self) -> Vec<(Prefix, Entry)> {
        self.requests.iter().flat_map(iter_entries).collect()
    }

    /// Forgets the updates that the `certified` entries dominate, and those of epochs before
    /// `minimum_epoch`. Returns the requests that have no other.
    pub fn remove_dominated(
        &mut self,
        certified: impl Iterator<Item = (Prefix, Entry)>,
        minimum_epoch: u64,
    ) -> Vec<WireRequest> {
        if self.requests.is_empty() {
            self.refused = RefusedRequests::default();
            return Vec::new();
        }
        let entries = &mut self.highest_entries;
        let has_expired = |request: &WireRequest| request.get_epoch() < minimum_epoch;
        if self.requests.iter().any(has_expired) {
            entries.retain(|_, entry| entry.epoch >= minimum_epoch);
        }
        for (prefix, entry) in certified {
            if entries.get(&prefix) <= Some(&entry) {
                entries.remove(&prefix);
            }
        }
        let is_obsolete = |request: &mut WireRequest| {
            has_expired(request)
                || (request.iter_prefixes()).all(|prefix| !entries.contains_key(&prefix))
        };
        self.requests.extract_if(.., is_obsolete).collect()
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::Update;
    use curlew_test_disk::inject_each_failure;
    use curlew_types::genesis::{Spec, generate_cluster};
    use curlew_types::sign_request;

    use super::*;

    #[test]
    fn keep_recorded_request_after_each_disk_failure() {
        let keys = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let update = Update {
            prefix: "192.0.2.0/24".parse().unwrap(),
            version: 1,
            route: None,
        };
        let request = sign_request(&keys.cluster, &keys.operator_keys[0], &[update]).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        inject_each_failure(32, |disk, start_countdown| {
            let records = RecordDirectory::new(disk.clone());
            start_countdown();
            runtime.block_on(records.add_request(&request));
            records.mark_refused(request.get_id());
            disk.set_failure_countdown(None);
            disk.lose_power();
            let restarted = RecordDirectory::new(disk.clone());
            let ids = Vec::from_iter(
                restarted
                    .read_all_requests()
                    .iter()
                    .map(WireRequest::get_id),
            );
            assert!(ids.contains(&request.get_id()) || records.warning.has_reported());
            assert!(!restarted.warning.has_reported(), "a record is torn");
        });
    }
}
