//! The requests that have left a `state_directory` without a receipt.
//!
//! Each is one file with the signed bytes, named by the request id. It is durable before the
//! request is sent, and removed once a certified table dominates it. A full table's refusal
//! changes its extension.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use curlew_storage::files;
use curlew_table::{Entry, Prefix, Record};
use curlew_types::{RequestId, WireRequest};
use parking_lot::Mutex;

use super::refused::RefusedRequests;
use crate::storage_warning::StorageWarning;

const FILE_EXTENSION: &str = "request";
const REFUSED_EXTENSION: &str = "refused";

/// The records of all processes that share a `state_directory`.
pub struct RecordDirectory {
    path: PathBuf,
    /// The records that this process has read or written.
    known_paths: Mutex<HashSet<PathBuf>>,
    warning: StorageWarning,
}

impl RecordDirectory {
    pub fn new(state_directory: &Path, name: &str) -> Self {
        Self {
            path: state_directory.join(format!("{name}.undecided")),
            known_paths: Mutex::default(),
            warning: StorageWarning::default(),
        }
    }

    /// Returns the requests that other writers have recorded since the last call.
    pub fn read_new_requests(&self) -> Vec<WireRequest> {
        let mut known_paths = self.known_paths.lock();
        let paths = self.list_paths();
        let requests = self.read_requests(paths.difference(&known_paths));
        *known_paths = paths;
        requests
    }

    pub fn read_all_requests(&self) -> Vec<WireRequest> {
        self.read_requests(self.list_paths().iter())
    }

    fn list_paths(&self) -> HashSet<PathBuf> {
        let result = fs::read_dir(&self.path)
            .and_then(|listing| listing.map(|file| Ok(file?.path())).collect());
        let mut paths: HashSet<_> = self.check_read(result, &self.path).unwrap_or_default();
        paths.retain(|path: &PathBuf| {
            path.extension()
                .is_some_and(|name| name == FILE_EXTENSION || name == REFUSED_EXTENSION)
        });
        paths
    }

    fn read_requests<'a>(&self, paths: impl Iterator<Item = &'a PathBuf>) -> Vec<WireRequest> {
        paths
            .filter_map(|path| self.check_read(read_request(path), path))
            .collect()
    }

    /// An unreadable record is like one that could not be written. A missing one has its receipt.
    fn check_read<T>(&self, result: io::Result<T>, path: &Path) -> Option<T> {
        match result {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                let consequence = "the write that it records may still be decided, so check the \
                                   routes of the last failed command";
                self.warning
                    .report_error(&files::add_path(error, "read", path), consequence);
                None
            }
            result => result.ok(),
        }
    }

    /// A failure is only a warning: a route must be changeable while the local disk is full, and
    /// its version still orders the request, as it does between two directories.
    pub async fn add_request(&self, request: &WireRequest) {
        let (directory, bytes) = (self.path.clone(), request.get_bytes().clone());
        let path = self.get_path(request.get_id(), FILE_EXTENSION);
        self.known_paths.lock().insert(path.clone());
        let task = tokio::task::spawn_blocking(move || {
            files::create_directory(&directory)?;
            files::write_atomically(&path, bytes)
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
            fs::remove_file(self.get_path(id, extension)).ok();
        }
    }

    /// After a failure, the request stays recorded as an ordinary one.
    pub fn mark_refused(&self, id: RequestId) {
        let path = self.get_path(id, REFUSED_EXTENSION);
        self.known_paths.lock().insert(path.clone());
        fs::rename(self.get_path(id, FILE_EXTENSION), path).ok();
    }

    pub fn is_refused(&self, id: RequestId) -> bool {
        self.get_path(id, REFUSED_EXTENSION).exists()
    }

    fn get_path(&self, id: RequestId, extension: &str) -> PathBuf {
        self.path.join(format!("{id}.{extension}"))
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

pub fn iter_entries(request: &WireRequest) -> impl Iterator<Item = (Prefix, Entry)> {
    (request.iter_records().filter_map(Record::into_entry))
        .map(|(prefix, _, entry)| (prefix, entry))
}

fn read_request(path: &Path) -> io::Result<WireRequest> {
    let message = "its hash differs from its name, so delete it";
    (WireRequest::decode(&fs::read(path)?).ok())
        .filter(|request| path.file_stem() == Some(request.get_id().to_string().as_ref()))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
}
