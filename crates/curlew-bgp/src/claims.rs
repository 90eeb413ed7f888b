//! Which routes of the table came from this gateway's peer.
//!
//! An entry names only its operator, whose key may also serve other gateways and commands. So the
//! gateway records each route in a log before it submits it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use curlew_client::VersionTag;
use curlew_storage::files;
use curlew_table::{Entry, OriginId, Prefix, Route};
use curlew_types::frame::{FileFormat, Framing, Tail};
use curlew_types::{View, encode_borsh};

use crate::retry::STORE_RETRY_INTERVAL;

const FORMAT: FileFormat = FileFormat {
    name: "BGP import log",
    magic: *b"CURLEWBG",
    version: 4,
};
const FILE_NAME: &str = "imported";
/// Disk space that stays allocated behind the log's end: the records of about 80,000 changes.
const RESERVED_BYTES: u64 = 16 << 20;
/// The log is rewritten when it has this many records more than four for each claim.
const COMPACTION_RECORD_COUNT: usize = 100_000;
/// Most routes in [`Claim::earlier`].
const MAX_EARLIER_ROUTE_COUNT: usize = 9;

/// The routes that the gateway has written for one prefix. A forced recovery can restore any of them,
/// so the claim outlasts a tombstone collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Claim {
    /// The peer's last route that was certified, or found in the table, until it is replaced.
    pub certified: Option<Route>,
    /// The routes and withdrawals that were submitted since, and may have been decided.
    pub submitted: Vec<Option<Route>>,
    /// The routes that were or may have been certified before, oldest first.
    pub earlier: Vec<Route>,
    /// The operator that wrote `certified`. It is unknown in a log of version 1, where `certified`
    /// can also be another writer's equal route, unless `earlier` holds it too.
    pub operator_id: Option<u32>,
    /// A Bloom filter of the routes that have left `earlier`.
    pub oldest_routes: [u64; 4],
    /// The highest epoch and version that the prefix had at a change of this claim. Only a forced
    /// recovery brings back a lower entry.
    pub highest_rank: (u64, u64),
}

impl Claim {
    /// Returns the claim once `route` is certified.
    pub fn with_certified(&self, route: Route, operator_id: u32) -> Self {
        let is_unchanged = self.certified.as_ref() == Some(&route) && self.submitted.is_empty();
        let mut claim = self.with_retired_routes(|other| *other != route);
        claim.earlier.retain(|other| *other != route);
        Self {
            certified: Some(route),
            submitted: Vec::new(),
            operator_id: (self.operator_id.filter(|_| is_unchanged)).or(Some(operator_id)),
            ..claim
        }
    }

    /// Returns the claim once the table has no route. A revert can still restore an `earlier` one.
    pub fn with_withdrawal(&self) -> Self {
        Self {
            submitted: Vec::new(),
            operator_id: None,
            ..self.with_retired_routes(|_| true)
        }
    }

    /// Returns the claim once its refused requests have expired, and the table has no entry.
    pub fn with_expired_requests(&self) -> Self {
        let was_certified =
            self.certified.is_some() || !self.earlier.is_empty() || self.oldest_routes != [0; 4];
        match was_certified {
            true => self.with_withdrawal(),
            false => Self::default(),
        }
    }

    /// Returns the claim while the table holds another writer's route in `entry`. It ends for the
    /// routes other than the `announced` one, unless their request can still replace `entry`.
    pub fn with_override(
        &self,
        announced: Option<&Route>,
        entry: &Entry,
        operator_id: u32,
    ) -> Self {
        let may_replace_entry = |route: &Route| {
            VersionTag::from_entry(entry).is_some()
                || (entry.route.iter())
                    .any(|other| route == other || route.get_metric() < other.get_metric())
        };
        let mut claim = self.with_retired_routes(|route| {
            let is_submitted = self.submitted.iter().flatten().any(|other| other == route);
            Some(route) != announced && !(is_submitted && may_replace_entry(route))
        });
        // Without a tag, this route is the other writer's whenever it returns.
        let is_in_entry = |route: &Route| entry.route.as_ref() == Some(route);
        if let Some(index) = claim.earlier.iter().position(is_in_entry) {
            claim.move_to_filter(index..index + 1);
        }
        // The peer has returned to an earlier route, which no other writer has put in the table.
        if announced.is_some_and(|route| claim.earlier.contains(route)) {
            claim.certified = announced.cloned();
        }
        if claim.iter_routes().next().is_none() {
            claim = claim.with_withdrawal();
        } else if entry.route != claim.certified {
            // Any equal route of another writer that a log of version 1 has claimed is gone.
            claim.operator_id.get_or_insert(operator_id);
        }
        claim
    }

    /// Returns the claim once `written` has a receipt, and the table holds `entry`. If another writer
    /// has superseded it, that writer or a revert can still restore the previous route.
    pub fn with_receipt(
        &self,
        written: Option<Route>,
        entry: Option<Entry>,
        operator_id: u32,
    ) -> Self {
        // After a withdrawal, an equal route is that of another gateway or a command.
        let claim = self.with_retired_routes(|route| {
            written.is_none() && Some(route) == self.certified.as_ref()
        });
        let is_owned = (entry.as_ref()).is_some_and(|entry| claim.owns_entry(entry, operator_id));
        let route = match entry.and_then(|entry| entry.route) {
            current if is_owned => current,
            current if current == written => claim.certified.clone(),
            _ => written,
        };
        route.map_or_else(
            || claim.with_withdrawal(),
            |route| claim.with_certified(route, operator_id),
        )
    }

    /// Moves the certified and submitted routes for which `is_retired` holds to `earlier`.
    fn with_retired_routes(&self, is_retired: impl Fn(&Route) -> bool) -> Self {
        let mut claim = self.clone();
        for route in self.iter_routes().filter(|route| is_retired(route)) {
            claim.certified.take_if(|other| other == route);
            claim
                .submitted
                .retain(|other| other.as_ref() != Some(route));
            claim.earlier.retain(|other| other != route);
            claim.earlier.push(route.clone());
        }
        let excess_count = claim.earlier.len().saturating_sub(MAX_EARLIER_ROUTE_COUNT);
        claim.move_to_filter(0..excess_count);
        claim
    }

    /// Moves the routes at `indexes` of `earlier` to `oldest_routes`.
    fn move_to_filter(&mut self, indexes: Range<usize>) {
        for route in self.earlier.drain(indexes) {
            for (word, bit) in (self.oldest_routes.iter_mut()).zip(compute_filter_bits(&route)) {
                *word |= bit;
            }
        }
        self.earlier.shrink_to_fit();
    }

    fn iter_routes(&self) -> impl Iterator<Item = &Route> {
        self.certified.iter().chain(self.submitted.iter().flatten())
    }

    pub fn contains(&self, route: &Route) -> bool {
        self.iter_routes().any(|claimed| claimed == route)
    }

    fn has_written(&self, route: &Route) -> bool {
        self.contains(route)
            || self.earlier.contains(route)
            || (self.oldest_routes.iter().zip(compute_filter_bits(route)))
                .all(|(word, bit)| word & bit != 0)
    }

    /// Whether a command has written a claimed route in `entry`. It stays that command's unless the
    /// peer announces it.
    pub fn is_repeated_by_command(&self, entry: &Entry, operator_id: u32) -> bool {
        // The gateway of a log of version 1 set no tag.
        let may_be_import = self.operator_id.is_none() && entry.operator_id == operator_id;
        VersionTag::from_entry(entry).is_none()
            && !may_be_import
            && entry.route.iter().any(|route| self.contains(route))
    }

    /// Whether `entry` holds a route of this gateway, which now signs as `operator_id`.
    pub fn owns_entry(&self, entry: &Entry, operator_id: u32) -> bool {
        let Some(route) = &entry.route else {
            return false;
        };
        let is_own_signer =
            entry.operator_id == operator_id || Some(entry.operator_id) == self.operator_id;
        is_own_signer && self.contains(route)
            || match VersionTag::from_entry(entry) {
                Some(VersionTag::Restored) => self.has_written(route),
                Some(VersionTag::Imported) => {
                    (entry.epoch, entry.version) < self.highest_rank && self.has_written(route)
                }
                // A command has put back the peer's route, or undone the writes of a replaced key.
                None if self.certified.as_ref() == Some(route) => {
                    self.operator_id.is_some() || self.earlier.contains(route)
                }
                None => {
                    (self.operator_id).is_some_and(|writer_id| writer_id != operator_id)
                        && self.earlier.contains(route)
                }
            }
    }
}

/// Returns the bit of `route` in each word of [`Claim::oldest_routes`].
fn compute_filter_bits(route: &Route) -> [u64; 4] {
    (crc32fast::hash(&encode_borsh(route)).to_le_bytes()).map(|byte| 1 << (byte % 64))
}

/// A prefix with its claim and its overridden route.
type Record = (Prefix, Claim, Option<Route>);

/// The importer writes the claims, and the exporter reads them.
#[derive(Default)]
pub struct Claims {
    by_prefix: BTreeMap<Prefix, Claim>,
    /// The peer's routes that yield to another writer's. The table does not show them to a drain.
    overridden_routes: BTreeMap<Prefix, Route>,
    unsaved_prefixes: BTreeSet<Prefix>,
    /// The prefixes whose claim has changed, while an exporter runs.
    pub changed_prefixes: Option<BTreeSet<Prefix>>,
    /// The operator as which the gateway now signs.
    pub operator_id: u32,
    /// The origin other than `default` into which the gateway imports. It claims all its routes.
    pub origin_id: Option<OriginId>,
}

impl Claims {
    /// Whether `entry` holds a route that this gateway has imported, and not yet withdrawn. The claim of
    /// a failed request outlasts the peer's route, and does not cover another writer's equal one.
    pub fn is_own_import(&self, prefix: &Prefix, entry: &Entry) -> bool {
        let claim = self.get_claim(prefix);
        entry.route.iter().any(|route| claim.contains(route))
            && claim.owns_entry(entry, self.operator_id)
            && !(claim.submitted.contains(&entry.route)
                && claim.is_repeated_by_command(entry, self.operator_id))
    }

    pub fn get_claim(&self, prefix: &Prefix) -> &Claim {
        static EMPTY: Claim = Claim {
            certified: None,
            submitted: Vec::new(),
            earlier: Vec::new(),
            operator_id: None,
            oldest_routes: [0; 4],
            highest_rank: (0, 0),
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
            self.unsaved_prefixes.insert(prefix);
            if let Some(prefixes) = &mut self.changed_prefixes {
                prefixes.insert(prefix);
            }
        }
    }

    pub fn set_overridden_route(&mut self, prefix: Prefix, route: Option<&Route>) {
        if self.overridden_routes.get(&prefix) != route {
            match route {
                Some(route) => self.overridden_routes.insert(prefix, route.clone()),
                None => self.overridden_routes.remove(&prefix),
            };
            self.unsaved_prefixes.insert(prefix);
        }
    }

    /// The routes that the peer may have announced last.
    pub fn iter_announced_routes(&self, prefix: &Prefix) -> impl Iterator<Item = &Route> {
        let overridden = self.overridden_routes.get(prefix);
        let claimed = self.get_claim(prefix).iter_routes();
        (overridden.into_iter()).chain(claimed.filter(move |_| overridden.is_none()))
    }

    fn count_records(&self) -> usize {
        self.by_prefix.len() + self.overridden_routes.len()
    }

    /// Encodes the [`Record`] of each of `prefixes`.
    fn encode_frame(&self, prefixes: &BTreeSet<Prefix>) -> Vec<u8> {
        let get_record = |prefix| {
            (
                prefix,
                self.get_claim(prefix),
                self.overridden_routes.get(prefix),
            )
        };
        Framing::PACKED.encode(&encode_borsh(&Vec::from_iter(
            prefixes.iter().map(get_record),
        )))
    }

    /// Sets a claim that follows from `view`, with the rank of the prefix in it.
    pub fn update_claim(&mut self, prefix: Prefix, mut claim: Claim, view: &View) {
        let lacks_rank = claim.highest_rank == (0, 0) && claim != Claim::default();
        if lacks_rank || claim != *self.get_claim(&prefix) {
            let rank = (view.get_table().get_entry(&prefix))
                .map_or((view.get_height().epoch, 0), |entry| {
                    (entry.epoch, entry.version)
                });
            claim.highest_rank = claim.highest_rank.max(rank);
            self.set_claim(prefix, claim);
        }
    }

    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.by_prefix.keys().copied()
    }

    /// The prefixes that the gateway has not withdrawn.
    pub fn iter_announced_prefixes(&self) -> impl Iterator<Item = Prefix> {
        (self.by_prefix.iter())
            .filter(|(_, claim)| claim.certified.is_some() || !claim.submitted.is_empty())
            .map(|(prefix, _)| *prefix)
            .chain(self.overridden_routes.keys().copied())
    }
}

/// Frames of [`Record`]s. The last record of a prefix counts.
pub struct ClaimLog {
    path: PathBuf,
    /// `None` while the log needs a snapshot: it is missing or of an earlier format, or a write has failed.
    file: Option<File>,
    retry_at: Instant,
    record_count: usize,
    directory_lock: File,
}

impl ClaimLog {
    pub fn open(directory: &Path) -> io::Result<(Self, Claims)> {
        let directory_lock = files::lock_data_directory(directory)?;
        let path = directory.join(FILE_NAME);
        let stored = read_log(&path)?;
        let log = Self {
            // A snapshot would not fit on a full disk, where this file has reserved space.
            file: (stored.valid_length).and_then(|length| open_for_append(&path, length).ok()),
            retry_at: Instant::now(),
            path,
            record_count: stored.record_count,
            directory_lock,
        };
        Ok((log, stored.claims))
    }

    /// Whether the last call of [`Self::save_changes`] has made all claims durable.
    pub fn is_complete(&self) -> bool {
        self.file.is_some()
    }

    /// Makes every change of `claims` durable. After a failure it does nothing for
    /// `STORE_RETRY_INTERVAL`, and then writes all claims.
    pub fn save_changes(&mut self, claims: &mut Claims) -> io::Result<()> {
        let prefixes = std::mem::take(&mut claims.unsaved_prefixes);
        if Instant::now() < self.retry_at {
            return Ok(());
        }
        let result = self.write_records(&prefixes, claims);
        self.file.take_if(|file| !files::has_path(file, &self.path));
        if result.is_err() && self.file.is_none() {
            self.retry_at = Instant::now() + STORE_RETRY_INTERVAL;
        }
        result
    }

    fn write_records(&mut self, prefixes: &BTreeSet<Prefix>, claims: &Claims) -> io::Result<()> {
        let Some(mut file) = (self.file.take()).filter(|file| files::has_path(file, &self.path))
        else {
            return self.write_snapshot(claims);
        };
        if !prefixes.is_empty() {
            (file.write_all(&claims.encode_frame(prefixes)))
                .and_then(|()| file.sync_data())
                .map_err(|error| files::add_path(error, "write", &self.path))?;
            files::reserve_space(&file, RESERVED_BYTES).ok();
        }
        self.file = Some(file);
        self.record_count += prefixes.len();
        if self.record_count > 4 * claims.count_records() + COMPACTION_RECORD_COUNT {
            // If the snapshot does not fit, the appends go on until the next attempt.
            self.record_count = 4 * claims.count_records();
            self.write_snapshot(claims)?;
        }
        Ok(())
    }

    fn write_snapshot(&mut self, claims: &Claims) -> io::Result<()> {
        let directory = files::get_parent_directory(&self.path);
        if !files::has_path(&self.directory_lock, directory) {
            self.directory_lock = files::lock_data_directory(directory)?;
        }
        let prefixes = claims
            .iter_prefixes()
            .chain(claims.overridden_routes.keys().copied());
        let frame = claims.encode_frame(&prefixes.collect());
        let bytes = [FORMAT.encode_header(), frame].concat();
        files::write_atomically(&self.path, &bytes)?;
        // The replaced file releases its space first.
        self.file = None;
        self.file = Some(open_for_append(&self.path, bytes.len() as u64)?);
        self.record_count = claims.count_records();
        Ok(())
    }
}

/// Removes what follows `valid_length`, which is a torn append.
fn open_for_append(path: &Path, valid_length: u64) -> io::Result<File> {
    let file = (File::options().append(true).open(path))
        .map_err(|error| files::add_path(error, "open", path))?;
    // Any truncation releases the reserve.
    if file.metadata()?.len() > valid_length {
        (file.set_len(valid_length).and_then(|()| file.sync_data()))
            .map_err(|error| files::add_path(error, "truncate", path))?;
    }
    // Without the reserve, a full disk only stops the announcements earlier.
    files::reserve_space(&file, RESERVED_BYTES).ok();
    Ok(file)
}

/// Reads the claims in `directory` without its lock. The log may end in an unfinished append.
pub fn read_claims(directory: &Path) -> io::Result<Claims> {
    Ok(read_log(&directory.join(FILE_NAME))?.claims)
}

#[derive(Default)]
struct StoredLog {
    claims: Claims,
    record_count: usize,
    /// The end of the last whole frame, if the file has the current format.
    valid_length: Option<u64>,
}

fn read_log(path: &Path) -> io::Result<StoredLog> {
    match files::read_durable(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(StoredLog::default()),
        result => decode_log(&result?).map_err(|error| files::add_path(error, "read", path)),
    }
}

fn decode_log(bytes: &[u8]) -> io::Result<StoredLog> {
    let (mut claims, mut record_count) = (Claims::default(), 0);
    let format = ((1..FORMAT.version).map(|version| FileFormat { version, ..FORMAT }))
        .find(|format| format.strip_header(bytes).is_ok())
        .unwrap_or(FORMAT);
    let scan = Framing::PACKED.scan(format.strip_header(bytes).map_err(io::Error::other)?);
    // Only the last append can be torn: the first frame was written atomically.
    if scan.tail == Tail::LaterFrame || scan.payloads.is_empty() {
        return Err(io::Error::other(
            "a frame has an invalid checksum; delete the file, and see \"Stored state\" in docs/bgp.md",
        ));
    }
    for payload in scan.payloads {
        let records = match format.version {
            1 => decode_version_1(payload)?,
            2 => decode_version_2(payload)?,
            3 => decode_version_3(payload)?,
            _ => borsh::from_slice(payload)?,
        };
        record_count += records.len();
        for (prefix, mut claim, overridden_route) in records {
            if format.version == 1 {
                // Only an earlier record shows that the gateway has submitted `certified` itself.
                let previous = claims.get_claim(&prefix);
                claim
                    .earlier
                    .extend(claim.certified.clone().filter(|route| {
                        previous.submitted.contains(&claim.certified)
                            || previous.earlier.contains(route)
                    }));
            }
            claims.set_claim(prefix, claim);
            claims.set_overridden_route(prefix, overridden_route.as_ref());
            claims.unsaved_prefixes.clear();
        }
    }
    Ok(StoredLog {
        claims,
        record_count,
        valid_length: (format.version == FORMAT.version)
            .then_some((FORMAT.encode_header().len() + scan.valid_length) as u64),
    })
}

fn decode_version_1(payload: &[u8]) -> io::Result<Vec<Record>> {
    let build_record = |(prefix, certified, submitted)| {
        let claim = Claim {
            certified,
            submitted,
            ..Claim::default()
        };
        (prefix, claim, None)
    };
    let records: Vec<_> = borsh::from_slice(payload)?;
    Ok(records.into_iter().map(build_record).collect())
}

fn decode_version_2(payload: &[u8]) -> io::Result<Vec<Record>> {
    let build_record = |(prefix, certified, submitted, earlier, operator_id)| {
        let claim = Claim {
            certified,
            submitted,
            earlier,
            operator_id,
            ..Claim::default()
        };
        (prefix, claim, None)
    };
    let records: Vec<_> = borsh::from_slice(payload)?;
    Ok(records.into_iter().map(build_record).collect())
}

fn decode_version_3(payload: &[u8]) -> io::Result<Vec<Record>> {
    let records: Vec<_> = borsh::from_slice(payload)?;
    Ok((records
        .into_iter()
        .map(|(prefix, claim)| (prefix, claim, None)))
    .collect())
}
