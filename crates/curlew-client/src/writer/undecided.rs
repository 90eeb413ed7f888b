//! The requests that have left a `state_directory` without a receipt.
//!
//! Each is one file with the signed bytes, named by the request id. It is durable before the
//! request is sent, and removed once a certified table dominates it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use curlew_storage::files;
use curlew_table::{Entry, Prefix, Record};
use curlew_types::{Cluster, WireRequest};

const FILE_EXTENSION: &str = "request";

/// The requests that were undecided at [`Self::load`], or have failed in this process since.
pub struct UndecidedRequests {
    directory: PathBuf,
    requests: Vec<WireRequest>,
    /// The highest update of each prefix, until a certified entry is known to dominate it.
    entries: HashMap<Prefix, Entry>,
}

impl UndecidedRequests {
    pub fn load(state_directory: &Path, cluster: &Cluster) -> io::Result<Self> {
        let name = format!("{}.undecided", cluster.get_file().cluster_id);
        let directory = state_directory.join(name);
        files::create_directory(&directory)?;
        let mut undecided = Self {
            directory: directory.clone(),
            requests: Vec::new(),
            entries: HashMap::new(),
        };
        let listing = fs::read_dir(&directory);
        for file in listing.map_err(|error| files::add_path(error, "list", &directory))? {
            let path = file?.path();
            if path.extension().is_none_or(|name| name != FILE_EXTENSION) {
                continue;
            }
            match read_request(&path) {
                Ok(request) if request.get_epoch() < cluster.get_file().minimum_request_epoch => {
                    remove_request(&path);
                }
                Ok(request) => undecided.add_request(request),
                // Another process has just received its receipt.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(files::add_path(error, "read", &path)),
            }
        }
        Ok(undecided)
    }

    pub fn add_request(&mut self, request: WireRequest) {
        for (prefix, entry) in iter_entries(&request) {
            if self.entries.get(&prefix) < Some(&entry) {
                self.entries.insert(prefix, entry);
            }
        }
        self.requests.push(request);
    }

    pub fn get_entries(&self) -> &HashMap<Prefix, Entry> {
        &self.entries
    }

    pub fn get_path(&self, request: &WireRequest) -> PathBuf {
        self.directory.join(get_file_name(request))
    }

    /// Forgets the updates that the `certified` entries dominate.
    pub fn remove_dominated(&mut self, certified: impl Iterator<Item = (Prefix, Entry)>) {
        if self.requests.is_empty() {
            return;
        }
        for (prefix, entry) in certified {
            if self.entries.get(&prefix) <= Some(&entry) {
                self.entries.remove(&prefix);
            }
        }
        let is_dominated = |request: &mut WireRequest| {
            (request.iter_prefixes()).all(|prefix| !self.entries.contains_key(&prefix))
        };
        for request in self.requests.extract_if(.., is_dominated) {
            remove_request(&self.directory.join(get_file_name(&request)));
        }
    }
}

pub fn iter_entries(request: &WireRequest) -> impl Iterator<Item = (Prefix, Entry)> {
    request.iter_records().filter_map(|record| match record {
        Record::Route(prefix, entry) => Some((prefix, entry)),
        Record::Boot(..) => None,
    })
}

/// A file that remains is harmless: a later writer finds its request dominated.
pub fn remove_request(path: &Path) {
    fs::remove_file(path).ok();
}

fn get_file_name(request: &WireRequest) -> String {
    format!("{}.{FILE_EXTENSION}", request.get_id())
}

fn read_request(path: &Path) -> io::Result<WireRequest> {
    let message = "its hash differs from its name; delete it, and check the routes of the last failed command";
    (WireRequest::decode(&fs::read(path)?).ok())
        .filter(|request| path.ends_with(get_file_name(request)))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
}
