//! Which routes of the table came from this gateway's peer.
//!
//! An entry names only its operator, whose key may also serve other gateways and commands. So the
//! gateway records each route in a log before it submits it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_table::{Prefix, Route};
use curlew_types::encode_borsh;
use curlew_types::frame::{FileFormat, Framing, Tail};

const FORMAT: FileFormat = FileFormat {
    name: "BGP import log",
    magic: *b"CURLEWBG",
    version: 1,
};
/// The log is rewritten when it has this many records more than four for each claim.
const COMPACTION_RECORD_COUNT: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Claim {
    /// The peer's last route that was certified, or found in the table.
    pub certified: Option<Route>,
    /// The routes and withdrawals that were submitted since, and may have been decided.
    pub submitted: Vec<Option<Route>>,
}

impl Claim {
    pub fn from_certified(certified: Option<Route>) -> Self {
        Self {
            certified,
            submitted: Vec::new(),
        }
    }

    pub fn contains(&self, route: &Route) -> bool {
        (self.submitted.iter().flatten().chain(&self.certified)).any(|claimed| claimed == route)
    }
}

/// The importer writes the claims, and the exporter reads them.
#[derive(Default)]
pub struct Claims {
    by_prefix: BTreeMap<Prefix, Claim>,
    unsaved_records: Vec<(Prefix, Claim)>,
    /// The prefixes whose claim has changed, while an exporter runs.
    pub changed_prefixes: Option<BTreeSet<Prefix>>,
}

impl Claims {
    pub fn get_claim(&self, prefix: &Prefix) -> &Claim {
        static EMPTY: Claim = Claim {
            certified: None,
            submitted: Vec::new(),
        };
        self.by_prefix.get(prefix).unwrap_or(&EMPTY)
    }

    pub fn set_claim(&mut self, prefix: Prefix, claim: Claim) {
        let previous = if claim == Claim::default() {
            self.by_prefix.remove(&prefix)
        } else {
            self.by_prefix.insert(prefix, claim.clone())
        };
        if previous.unwrap_or_default() != claim {
            self.unsaved_records.push((prefix, claim));
            if let Some(prefixes) = &mut self.changed_prefixes {
                prefixes.insert(prefix);
            }
        }
    }

    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.by_prefix.keys().copied()
    }
}

/// Frames of `(Prefix, Claim)` records. The last record of a prefix counts.
pub struct ClaimLog {
    path: PathBuf,
    file: File,
    record_count: usize,
    _directory_lock: File,
}

impl ClaimLog {
    pub fn open(directory: &Path) -> io::Result<(Self, Claims)> {
        let directory_lock = files::lock_data_directory(directory)?;
        let path = directory.join("imported");
        let claims = read_claims(&path).map_err(|error| files::add_path(error, "read", &path))?;
        let log = Self {
            file: write_snapshot(&path, &claims)?,
            path,
            record_count: claims.by_prefix.len(),
            _directory_lock: directory_lock,
        };
        Ok((log, claims))
    }

    /// Returns once every change of `claims` is durable.
    pub fn save_changes(&mut self, claims: &mut Claims) -> io::Result<()> {
        let records = std::mem::take(&mut claims.unsaved_records);
        self.record_count += records.len();
        if self.record_count > 4 * claims.by_prefix.len() + COMPACTION_RECORD_COUNT {
            self.file = write_snapshot(&self.path, claims)?;
            self.record_count = claims.by_prefix.len();
        } else if !records.is_empty() {
            (self
                .file
                .write_all(&Framing::PACKED.encode(&encode_borsh(&records))))
            .and_then(|()| self.file.sync_data())
            .map_err(|error| files::add_path(error, "write", &self.path))?;
        }
        Ok(())
    }
}

fn read_claims(path: &Path) -> io::Result<Claims> {
    let mut claims = Claims::default();
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(claims),
        result => result?,
    };
    let scan = Framing::PACKED.scan(FORMAT.strip_header(&bytes).map_err(io::Error::other)?);
    // Only the last append can be torn: the first frame was written atomically.
    if scan.tail == Tail::LaterFrame || scan.payloads.is_empty() {
        return Err(io::Error::other(
            "a frame has an invalid checksum; delete the file, and see \"Lost state\" in docs/bgp.md",
        ));
    }
    for payload in scan.payloads {
        for (prefix, claim) in borsh::from_slice::<Vec<(Prefix, Claim)>>(payload)? {
            claims.set_claim(prefix, claim);
            claims.unsaved_records.clear();
        }
    }
    Ok(claims)
}

/// Replaces the file at `path`, and opens it for appending.
fn write_snapshot(path: &Path, claims: &Claims) -> io::Result<File> {
    let frame = Framing::PACKED.encode(&encode_borsh(&Vec::from_iter(&claims.by_prefix)));
    files::write_atomically(path, [FORMAT.encode_header(), frame].concat())?;
    (File::options().append(true).open(path)).map_err(|error| files::add_path(error, "open", path))
}
