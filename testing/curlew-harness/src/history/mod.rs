//! Checks what clients sent and got back against the promises P1 to P4.
//!
//! The checker uses plain maps and its own rank order, so it shares no logic with the trie. Every
//! prefix is checked in the final table. A sample of *watched* prefixes keeps its whole history,
//! against which each read is checked.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Entry, Hash, Height, Prefix};
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use serde::Serialize;

/// The violations of a promise past this count are counted without a description.
const MAX_DESCRIBED_VIOLATION_COUNT: usize = 50;
/// A read extends one of this many latest ranges of its prefix, or starts a new range.
const SEARCHED_RANGE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    #[serde(rename = "P1")]
    Durability,
    #[serde(rename = "P2")]
    Comparability,
    #[serde(rename = "P3")]
    Validity,
    #[serde(rename = "P4")]
    Partitions,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    pub checked_view_count: usize,
    pub checked_read_count: usize,
    pub checked_final_entry_count: usize,
    /// Updates whose receipts are at or below an earlier table.
    pub checked_earlier_update_count: usize,
    /// Replies on a side without a quorum. If this is 0, the run did not test P4.
    pub checked_isolated_reply_count: usize,
    /// Requests with a wrong operator signature that ended in `unauthorized`.
    pub refused_unauthorized_count: usize,
}

impl Verdict {
    fn add_violation(&mut self, promise: Promise, description: String) {
        self.violation_count += 1;
        let described = self.violations.iter().filter(|it| it.promise == promise);
        if described.count() < MAX_DESCRIBED_VIOLATION_COUNT {
            self.violations.push(Violation {
                promise,
                description,
            });
        }
    }
}

/// Selects one prefix in `period` by hash.
#[derive(Clone, Copy)]
pub struct WatchedPrefixes {
    pub period: u64,
}

impl WatchedPrefixes {
    pub fn contains(self, prefix: &Prefix) -> bool {
        compute_fingerprint(prefix).is_multiple_of(self.period)
    }
}

/// What a client on a side without a quorum got for a request or a read.
#[derive(Debug)]
pub enum IsolatedReply {
    Receipt(Height),
    Unavailable,
    OtherRefusal(String),
    FailedRead(String),
    /// A read of a view that may have been certified before the side lost its quorum.
    LastView,
    /// A read of a view whose votes were all signed after that.
    NewView(Height),
}

/// Reads of one prefix that returned the same entry. Checking the two ends checks them all.
struct ReadRange {
    entry: Option<Entry>,
    lowest_height: Height,
    highest_height: Height,
}

#[derive(Default)]
struct PrefixHistory {
    receipts: Vec<(Height, Entry)>,
    reads: Vec<ReadRange>,
}

impl PrefixHistory {
    fn add_read(&mut self, height: Height, entry: Option<Entry>) {
        let mut recent = self.reads.iter_mut().rev().take(SEARCHED_RANGE_COUNT);
        match recent.find(|range| range.entry == entry) {
            Some(range) => {
                range.lowest_height = range.lowest_height.min(height);
                range.highest_height = range.highest_height.max(height);
            }
            None => self.reads.push(ReadRange {
                entry,
                lowest_height: height,
                highest_height: height,
            }),
        }
    }

    fn find_highest_read_rank(&self, max_height: Height) -> Option<Rank> {
        (self.reads.iter())
            .filter(|range| range.lowest_height <= max_height)
            .filter_map(|range| range.entry.as_ref().map(get_rank))
            .max()
    }

    /// Returns both ends of each range, by height.
    fn list_reads(&self) -> Vec<(Height, Option<Entry>)> {
        let get_ends = |range: &ReadRange| {
            [range.lowest_height, range.highest_height].map(|height| (height, range.entry.clone()))
        };
        let mut reads: Vec<_> = self.reads.iter().flat_map(get_ends).collect();
        reads.dedup();
        reads.sort_by_key(|(height, _)| *height);
        reads
    }
}

/// A view from `table_epoch` on lacks the tombstones of the epochs below `minimum_request_epoch`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Collection {
    pub table_epoch: u64,
    pub minimum_request_epoch: u64,
}

/// A table from during the trace. It shows a lost update that a later write would hide in the final table.
struct EarlierTable {
    height: Height,
    entries: HashMap<Prefix, Entry>,
    /// The highest rank with a receipt at or below `height`.
    saved_ranks: HashMap<Prefix, Rank>,
}

pub struct History {
    earlier_tables: Vec<EarlierTable>,
    collection: Option<Collection>,
    /// The ranks of the signed withdrawals.
    withdrawals: HashMap<Prefix, Vec<Rank>>,
    watched: WatchedPrefixes,
    watched_histories: HashMap<Prefix, PrefixHistory>,
    /// The highest update with a receipt, for every prefix.
    highest_saved: HashMap<Prefix, Entry>,
    /// Fingerprints of signed updates that are not in `highest_saved` but may end up in the table.
    other_signed: HashSet<u64>,
    roots: BTreeMap<Height, Hash>,
    reader_heights: HashMap<String, Height>,
    verdict: Verdict,
}

fn compute_fingerprint(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

fn compute_update_fingerprint(prefix: &Prefix, entry: &Entry) -> u64 {
    compute_fingerprint((prefix, get_rank(entry), &entry.route))
}

/// The rank without its last component: either of two entries that tie here may win.
type Rank = (u64, u64, u32);

fn get_rank(entry: &Entry) -> Rank {
    (entry.epoch, entry.version, entry.operator_id)
}

impl History {
    pub fn new(watched: WatchedPrefixes) -> Self {
        Self {
            earlier_tables: Vec::new(),
            collection: None,
            withdrawals: HashMap::new(),
            watched,
            watched_histories: HashMap::new(),
            highest_saved: HashMap::new(),
            other_signed: HashSet::new(),
            roots: BTreeMap::new(),
            reader_heights: HashMap::new(),
            verdict: Verdict::default(),
        }
    }

    /// Records an update that an authorized operator signed, with the height of its receipt, if any.
    pub fn record_update(&mut self, prefix: Prefix, entry: Entry, receipt_height: Option<Height>) {
        if entry.route.is_none() {
            (self.withdrawals.entry(prefix).or_default()).push(get_rank(&entry));
        }
        let Some(height) = receipt_height else {
            self.other_signed
                .insert(compute_update_fingerprint(&prefix, &entry));
            return;
        };
        for table in (self.earlier_tables.iter_mut()).filter(|table| table.height >= height) {
            self.verdict.checked_earlier_update_count += 1;
            let saved_rank = table.saved_ranks.entry(prefix).or_default();
            *saved_rank = get_rank(&entry).max(*saved_rank);
        }
        if self.watched.contains(&prefix) {
            self.watched_histories
                .entry(prefix)
                .or_default()
                .receipts
                .push((height, entry.clone()));
        }
        match self
            .highest_saved
            .get(&prefix)
            .map(get_rank)
            .cmp(&Some(get_rank(&entry)))
        {
            std::cmp::Ordering::Less => drop(self.highest_saved.insert(prefix, entry)),
            std::cmp::Ordering::Equal => drop(
                self.other_signed
                    .insert(compute_update_fingerprint(&prefix, &entry)),
            ),
            std::cmp::Ordering::Greater => {}
        }
    }

    /// Records the whole table at `height`. Only updates that are recorded later are checked against it.
    pub fn record_earlier_table(&mut self, height: Height, entries: Vec<(Prefix, Entry)>) {
        self.earlier_tables.push(EarlierTable {
            height,
            entries: entries.into_iter().collect(),
            saved_ranks: HashMap::new(),
        });
    }

    pub fn record_collection(&mut self, collection: Collection) {
        self.collection = Some(collection);
    }

    /// Returns the rank of `entry`. Without one, returns the highest rank of a tombstone that the
    /// view at `height` may lack because of the collection.
    fn find_rank(&self, prefix: &Prefix, height: Height, entry: Option<&Entry>) -> Option<Rank> {
        entry.map(get_rank).or_else(|| {
            let collection = (self.collection).filter(|it| height.epoch >= it.table_epoch)?;
            let ranks = self.withdrawals.get(prefix)?.iter().copied();
            (ranks.filter(|rank| rank.0 < collection.minimum_request_epoch)).max()
        })
    }

    /// Records a certificate that a client or relay accepted.
    pub fn record_view(&mut self, height: Height, root: Hash) {
        let known_root = *self.roots.entry(height).or_insert(root);
        if known_root != root {
            self.verdict.add_violation(
                Promise::Comparability,
                format!("height {height} has the roots {known_root} and {root}"),
            );
        }
    }

    /// Returns the height of the highest recorded view.
    pub fn get_highest_height(&self) -> Height {
        self.roots.keys().next_back().copied().unwrap_or_default()
    }

    /// Records the next read of `reader`, which reads one at a time. All `entries` are watched.
    pub fn record_read(
        &mut self,
        reader: &str,
        height: Height,
        entries: Vec<(Prefix, Option<Entry>)>,
    ) {
        if let Some(previous) = self
            .reader_heights
            .insert(reader.to_owned(), height)
            .filter(|previous| *previous > height)
        {
            self.verdict.add_violation(
                Promise::Comparability,
                format!("{reader} read height {height} after height {previous}"),
            );
        }
        for (prefix, entry) in entries {
            self.verdict.checked_read_count += 1;
            self.watched_histories
                .entry(prefix)
                .or_default()
                .add_read(height, entry);
        }
    }

    /// Records a reply to a client in `region`, whose side had no quorum from request to reply.
    pub fn record_isolated_reply(&mut self, region: usize, reply: &IsolatedReply) {
        self.verdict.checked_isolated_reply_count += 1;
        if !matches!(reply, IsolatedReply::Unavailable | IsolatedReply::LastView) {
            self.verdict.add_violation(
                Promise::Partitions,
                format!("region {region} had no quorum and answered {reply:?}"),
            );
        }
    }

    /// Records that a request with a wrong operator signature ended in `unauthorized`.
    pub fn record_unauthorized_refusal(&mut self) {
        self.verdict.refused_unauthorized_count += 1;
    }

    /// Checks the history and `final_entries`, the table of the view at `final_height`, which is
    /// at or above every receipt.
    pub fn check_promises(
        &mut self,
        final_height: Height,
        final_entries: impl Iterator<Item = (Prefix, Entry)>,
    ) -> Verdict {
        // A read may hold an update that has no receipt. The final table must hold that too.
        let mut read_ranks = HashMap::new();
        for (prefix, history) in std::mem::take(&mut self.watched_histories) {
            read_ranks.extend(
                history
                    .find_highest_read_rank(final_height)
                    .map(|rank| (prefix, rank)),
            );
            self.check_reads(prefix, history);
        }
        for table in std::mem::take(&mut self.earlier_tables) {
            self.check_earlier_table(&table);
            for (prefix, entry) in table.entries {
                let rank = read_ranks.entry(prefix).or_default();
                *rank = get_rank(&entry).max(*rank);
            }
        }
        // The prefixes of `read_ranks` that have a lower entry.
        let mut present = HashSet::new();
        for (prefix, entry) in final_entries {
            self.verdict.checked_final_entry_count += 1;
            if read_ranks
                .get(&prefix)
                .is_some_and(|rank| *rank <= get_rank(&entry))
            {
                read_ranks.remove(&prefix);
            } else if read_ranks.contains_key(&prefix) {
                present.insert(prefix);
            }
            let saved = self.highest_saved.remove(&prefix);
            if saved.as_ref().map(get_rank) > Some(get_rank(&entry)) {
                self.verdict.add_violation(
                    Promise::Durability,
                    format!(
                        "the final table has {entry:?} for {prefix}, below the saved {saved:?}"
                    ),
                );
            } else if saved.as_ref() != Some(&entry)
                && !self
                    .other_signed
                    .contains(&compute_update_fingerprint(&prefix, &entry))
            {
                self.verdict.add_violation(
                    Promise::Validity,
                    format!("the final table has {entry:?} for {prefix}, which no operator signed"),
                );
            }
        }
        let mut saved_entries = std::mem::take(&mut self.highest_saved);
        let is_collected =
            |prefix: &Prefix, rank| self.find_rank(prefix, final_height, None) >= Some(rank);
        read_ranks.retain(|prefix, rank| present.contains(prefix) || !is_collected(prefix, *rank));
        saved_entries.retain(|prefix, saved| !is_collected(prefix, get_rank(saved)));
        for (prefix, saved) in saved_entries {
            self.verdict.add_violation(
                Promise::Durability,
                format!("the final table lacks {prefix}, saved as {saved:?}"),
            );
        }
        for (prefix, rank) in read_ranks {
            self.verdict.add_violation(
                Promise::Comparability,
                format!(
                    "the final table lacks rank {rank:?} of {prefix}, which an earlier view has"
                ),
            );
        }
        Verdict {
            checked_view_count: self.roots.len(),
            ..std::mem::take(&mut self.verdict)
        }
    }

    fn check_earlier_table(&mut self, table: &EarlierTable) {
        for (prefix, saved_rank) in &table.saved_ranks {
            let (height, entry) = (table.height, table.entries.get(prefix));
            if self.find_rank(prefix, height, entry) < Some(*saved_rank) {
                self.verdict.add_violation(
                    Promise::Durability,
                    format!(
                        "the table at height {height} has {entry:?} for {prefix}, below the saved rank {saved_rank:?}"
                    ),
                );
            }
        }
    }

    fn check_reads(&mut self, prefix: Prefix, history: PrefixHistory) {
        let (reads, mut receipts) = (history.list_reads(), history.receipts);
        if reads.is_empty() {
            return;
        }
        receipts.sort_by_key(|(height, _)| *height);
        let saved_fingerprints: HashSet<u64> = receipts
            .iter()
            .map(|(_, entry)| compute_update_fingerprint(&prefix, entry))
            .collect();
        let mut receipts = receipts.iter().peekable();
        let mut saved_rank = None;
        for (index, (height, entry)) in reads.iter().enumerate() {
            while let Some((_, saved)) =
                receipts.next_if(|(receipt_height, _)| receipt_height <= height)
            {
                saved_rank = saved_rank.max(Some(get_rank(saved)));
            }
            let rank = self.find_rank(&prefix, *height, entry.as_ref());
            let previous_rank = (reads[..index].last())
                .and_then(|(height, entry)| self.find_rank(&prefix, *height, entry.as_ref()));
            let mut report = |promise, cause: String| {
                self.verdict.add_violation(
                    promise,
                    format!("{prefix} at height {height} is {entry:?}: {cause}"),
                )
            };
            if rank < saved_rank {
                report(
                    Promise::Durability,
                    format!("a receipt at or below that height has rank {saved_rank:?}"),
                );
            }
            if let Some((previous_height, previous)) = reads[..index].last()
                && (rank < previous_rank || (previous_height == height && previous != entry))
            {
                report(
                    Promise::Comparability,
                    format!("height {previous_height} has {previous:?}"),
                );
            }
            if let Some(fingerprint) = entry
                .as_ref()
                .map(|entry| compute_update_fingerprint(&prefix, entry))
                && !saved_fingerprints.contains(&fingerprint)
                && !self.other_signed.contains(&fingerprint)
            {
                report(Promise::Validity, "no operator signed it".to_owned());
            }
        }
    }
}
