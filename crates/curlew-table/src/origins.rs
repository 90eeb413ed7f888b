//! Reads and proofs of the candidates of all origins, and of the control records.
//!
//! The entries of the origin `default` and those of the others are in two key ranges, both in the
//! order of prefixes. So two paths prove all candidates of a prefix, however many origins exist.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use crate::diff::iter_undominated;
use crate::encoding::EncodedRecord;
use crate::key::{
    IPV4_CANDIDATE_KIND, IPV4_KIND, IPV6_CANDIDATE_KIND, IPV6_KIND, Key, LEASE_KIND, MAX_KIND,
    TICK_KIND, is_entry_kind,
};
use crate::{
    DEFAULT_ORIGIN_ID, DrainTarget, Entry, Error, KeyRange, OriginId, Prefix, Proof, Record,
    RecordKey, Result, Route, Table, VerifiedProof, iter_covering_prefixes,
};

/// One origin's entry of a prefix.
pub type Candidate = (OriginId, Entry);

/// All that decides the routes of some prefixes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SelectionInputs {
    /// For each prefix, its entries by ascending origin, tombstones included.
    pub candidates: Vec<(Prefix, Vec<Candidate>)>,
    /// The leases, ticks and drains that can decide among them.
    pub controls: Vec<Record>,
}

fn to_candidate(record: Record) -> Option<Candidate> {
    let (_, origin_id, entry) = record.into_entry()?;
    Some((origin_id, entry))
}

fn build_drain_key(next_hop: IpAddr) -> RecordKey {
    RecordKey::Drain(DrainTarget::NextHop(next_hop.into()))
}

/// Reads the leases and drains of the origins of `candidates`, the drains of their next hops and of
/// those drains' replacements, and, if there is a lease, the ticks. A prover and a verifier share this.
fn read_controls<'a>(
    candidates: impl Iterator<Item = &'a Candidate>,
    mut read_range: impl FnMut(KeyRange, fmt::Arguments) -> Result<Vec<Record>>,
) -> Result<Vec<Record>> {
    let mut keys = BTreeSet::new();
    for (origin_id, entry) in candidates {
        if let Some(route) = &entry.route {
            keys.extend(route.get_next_hops().iter().copied().map(build_drain_key));
            if *origin_id != DEFAULT_ORIGIN_ID {
                keys.insert(RecordKey::Lease(*origin_id));
                keys.insert(RecordKey::Drain(DrainTarget::Origin(*origin_id)));
            }
        }
    }
    let mut read_keys = |keys: &BTreeSet<RecordKey>| {
        let mut records = Vec::new();
        for key in keys {
            records.extend(read_range(KeyRange::from_key(key), format_args!("{key}"))?);
        }
        Ok::<_, Error>(records)
    };
    let mut controls = read_keys(&keys)?;
    let replacement_keys = controls.iter().filter_map(|record| match record {
        Record::Drain(_, drain) => Some(build_drain_key(drain.state.get_replacement()?)),
        _ => None,
    });
    controls.extend(read_keys(
        &(&BTreeSet::from_iter(replacement_keys) - &keys),
    )?);
    if (controls.iter()).any(|record| matches!(record, Record::Lease(..))) {
        let range = KeyRange::from_kinds(TICK_KIND, TICK_KIND);
        controls.extend(read_range(range, format_args!("the ticks"))?);
    }
    Ok(controls)
}

impl VerifiedProof {
    /// Returns the entries of `prefix` by ascending origin, or an error if the proof could omit one.
    pub fn list_candidates(&self, prefix: &Prefix) -> Result<Vec<Candidate>> {
        let default = self.get_record(&RecordKey::Entry(*prefix, DEFAULT_ORIGIN_ID))?;
        let others = self.list_records(
            KeyRange::from_candidates(prefix, prefix),
            format_args!("the candidates of prefix {prefix}"),
        )?;
        let records = default.into_iter().chain(others);
        Ok(records.filter_map(to_candidate).collect())
    }

    /// Reads the result of [`Table::prove_controls`].
    pub fn list_controls(&self) -> Result<Vec<Record>> {
        let range = KeyRange::from_kinds(LEASE_KIND, MAX_KIND);
        self.list_records(range, format_args!("all leases, ticks and drains"))
    }

    /// Reads the result of [`Table::prove_selection`]. Fails if the proof could omit a record.
    pub fn read_selection(
        &self,
        prefixes: impl IntoIterator<Item = Prefix>,
    ) -> Result<SelectionInputs> {
        let read_prefix = |prefix| Ok((prefix, self.list_candidates(&prefix)?));
        let candidates = Result::<Vec<_>>::from_iter(prefixes.into_iter().map(read_prefix))?;
        let controls = read_controls(
            candidates.iter().flat_map(|(_, candidates)| candidates),
            |range, subject| self.list_records(range, subject),
        )?;
        Ok(SelectionInputs {
            candidates,
            controls,
        })
    }

    /// Reads the result of [`Table::prove_longest_match`]. The prefixes are ordered longest first.
    pub fn read_lookup(&self, address: IpAddr) -> Result<SelectionInputs> {
        let range = KeyRange::from_kinds(IPV4_CANDIDATE_KIND, MAX_KIND);
        if self.list_records(range, format_args!("")) != Ok(Vec::new()) {
            return self.read_selection(iter_covering_prefixes(address));
        }
        let found = self.find_longest_match(address)?;
        let candidate = found.map(|(prefix, entry)| (prefix, vec![(DEFAULT_ORIGIN_ID, entry)]));
        Ok(SelectionInputs {
            candidates: Vec::from_iter(candidate),
            controls: Vec::new(),
        })
    }
}

impl Table {
    /// Whether the table has a candidate of an origin other than `default`, or a control record.
    pub fn has_origin_records(&self) -> bool {
        let is_counted = |kind| kind >= IPV4_CANDIDATE_KIND;
        (self.get_root_node().count_by_kind(is_counted)).get_record_count() > 0
    }

    /// Returns all leases, ticks and drains.
    pub fn list_controls(&self) -> Vec<Record> {
        let records = self.iter_narrow_range(KeyRange::from_kinds(LEASE_KIND, MAX_KIND));
        records.map(EncodedRecord::decode).collect()
    }

    pub fn list_ticks(&self) -> Vec<Record> {
        let records = self.iter_narrow_range(KeyRange::from_kinds(TICK_KIND, TICK_KIND));
        records.map(EncodedRecord::decode).collect()
    }

    pub fn get_origin_entry(&self, prefix: &Prefix, origin_id: OriginId) -> Option<Entry> {
        let key = Key::from_record_key(&RecordKey::Entry(*prefix, origin_id));
        Some(self.get_root_node().find_record(&key)?.decode_entry()?.1)
    }

    /// Returns the entries of `prefix` by ascending origin, tombstones included.
    pub fn list_candidates(&self, prefix: &Prefix) -> Vec<Candidate> {
        let default = self.get_root_node().find_record(&Key::from_prefix(prefix));
        (default.into_iter())
            .chain(self.iter_narrow_range(KeyRange::from_candidates(prefix, prefix)))
            .filter_map(|record| to_candidate(record.decode()))
            .collect()
    }

    /// Returns how many entries of origins other than `default` the `prefix` has.
    pub fn count_candidates(&self, prefix: &Prefix) -> usize {
        (self.iter_narrow_range(KeyRange::from_candidates(prefix, prefix))).count()
    }

    fn iter_narrow_range(&self, range: KeyRange) -> impl Iterator<Item = EncodedRecord<'_>> {
        (self.get_root_node().find_enclosing_subtree(&range)).iter_records(range)
    }

    /// Returns each prefix from `first` to `last` that has an entry, with [`Self::list_candidates`].
    pub fn iter_candidates(
        &self,
        first: Prefix,
        last: Prefix,
    ) -> impl Iterator<Item = (Prefix, Vec<Candidate>)> + '_ {
        let ranges = [KeyRange::from_prefixes, KeyRange::from_candidates];
        let mut streams = ranges.map(|build_range| {
            (self
                .get_root_node()
                .iter_records(build_range(&first, &last)))
            .filter_map(|record| record.decode().into_entry())
            .peekable()
        });
        std::iter::from_fn(move || {
            let next_prefixes = streams.iter_mut().filter_map(|stream| stream.peek());
            let prefix = next_prefixes.map(|(prefix, ..)| *prefix).min()?;
            let mut candidates = Vec::new();
            for stream in &mut streams {
                while let Some((_, origin_id, entry)) = stream.next_if(|next| next.0 == prefix) {
                    candidates.push((origin_id, entry));
                }
            }
            Some((prefix, candidates))
        })
    }

    /// Returns a superset of the prefixes that contain or equal `prefix` and have an entry of any
    /// origin, longest first.
    pub fn list_covering_prefixes(&self, prefix: Prefix) -> Vec<Prefix> {
        let mut lengths = Vec::new();
        let build_candidate_key = |prefix: &Prefix| Key::from_candidate(prefix, OriginId::MIN);
        let leaves = (self.iter_covering_leaves(prefix, Key::from_prefix))
            .chain(self.iter_covering_leaves(prefix, build_candidate_key));
        for (leaf, leaf_lengths) in leaves {
            // The candidates of one prefix can fill several leaves, but then it shares none.
            if leaf_lengths.start() == leaf_lengths.end() {
                lengths.push(*leaf_lengths.end());
                continue;
            }
            let prefixes = leaf
                .iter_leaf_records()
                .filter_map(EncodedRecord::get_prefix);
            let covering = prefixes.filter(|other| other.contains(&prefix));
            lengths.extend(covering.map(|other| other.get_length()));
        }
        lengths.sort_unstable();
        lengths.dedup();
        (lengths.into_iter().rev())
            .filter_map(|length| Prefix::new_truncated(prefix.get_address(), length).ok())
            .collect()
    }

    /// Returns the sorted prefixes for which an origin that passes `is_included` has another entry
    /// than in `other`, or an entry in only one table.
    pub fn list_changed_origin_prefixes(
        &self,
        other: &Table,
        is_included: impl Fn(OriginId) -> bool,
    ) -> Vec<Prefix> {
        let mut prefixes = Vec::from_iter(
            (self.iter_changed_records(other))
                .filter(|record| is_included(record.get_origin_id()))
                .filter_map(EncodedRecord::get_prefix),
        );
        // A merge sort, since the prefixes are in at most four sorted runs.
        prefixes.sort();
        prefixes.dedup();
        prefixes
    }

    /// Returns the origins that have another entry than in `other` for some prefix.
    pub fn list_changed_origins(&self, other: &Table) -> BTreeSet<OriginId> {
        (self.iter_changed_records(other))
            .filter(|record| is_entry_kind(record.get_kind()))
            .map(EncodedRecord::get_origin_id)
            .collect()
    }

    /// Whether only leases and ticks differ from `other`'s. They change while nobody writes a route.
    pub fn equals_except_leases(&self, other: &Table) -> bool {
        (self.iter_changed_records(other))
            .all(|record| matches!(record.get_kind(), LEASE_KIND | TICK_KIND))
    }

    /// Yields the records of each table that the other does not dominate.
    fn iter_changed_records<'a>(
        &'a self,
        other: &'a Table,
    ) -> impl Iterator<Item = EncodedRecord<'a>> {
        let (own_root, other_root) = (self.get_root_node(), other.get_root_node());
        iter_undominated(own_root, other_root).chain(iter_undominated(other_root, own_root))
    }

    /// Proves all candidates of `prefixes`, and the control records that can decide among them.
    pub fn prove_selection(&self, prefixes: impl IntoIterator<Item = Prefix>) -> Proof {
        if !self.has_origin_records() {
            // The top of the trie then shows that no other record exists.
            return self.prove_prefixes(prefixes);
        }
        let (mut keys, mut candidates) = (Vec::new(), Vec::new());
        for prefix in BTreeSet::from_iter(prefixes) {
            for build_range in [KeyRange::from_prefixes, KeyRange::from_candidates] {
                let records = self.reveal_range(build_range(&prefix, &prefix), &mut keys);
                candidates.extend(records.into_iter().filter_map(to_candidate));
            }
        }
        read_controls(candidates.iter(), |range, _| {
            Ok(self.reveal_range(range, &mut keys))
        })
        .expect("reading a table does not fail");
        keys.sort_unstable();
        self.prove_keys(&keys)
    }

    /// Proves all leases, ticks and drains.
    pub fn prove_controls(&self) -> Proof {
        let mut keys = Vec::new();
        self.reveal_range(KeyRange::from_kinds(LEASE_KIND, MAX_KIND), &mut keys);
        self.prove_keys(&keys)
    }

    /// Returns the records of `range`, and appends the sorted keys whose proof covers it: a subtree
    /// that overlaps a range holds one of its ends or one of its records.
    fn reveal_range(&self, range: KeyRange, keys: &mut Vec<Key>) -> Vec<Record> {
        keys.push(range.start);
        let records = (self.iter_narrow_range(range))
            .inspect(|record| keys.push(record.to_key()))
            .map(EncodedRecord::decode)
            .collect();
        keys.push(range.end);
        records
    }

    pub fn to_origin_table(&self, origin_id: OriginId) -> OriginTable {
        OriginTable {
            table: self.clone(),
            origin_id,
        }
    }
}

/// The entries of one origin, as its writers see them. `clone` is O(1).
#[derive(Clone, Debug, Default)]
pub struct OriginTable {
    table: Table,
    origin_id: OriginId,
}

impl OriginTable {
    /// Returns the table of all origins.
    pub fn get_table(&self) -> &Table {
        &self.table
    }

    pub fn get_origin_id(&self) -> OriginId {
        self.origin_id
    }

    pub fn get_entry(&self, prefix: &Prefix) -> Option<Entry> {
        self.table.get_origin_entry(prefix, self.origin_id)
    }

    /// Returns the routes and tombstones in the order of prefixes.
    pub fn iter_entries(&self) -> impl Iterator<Item = (Prefix, Entry)> + '_ {
        let range = match self.origin_id {
            DEFAULT_ORIGIN_ID => KeyRange::from_kinds(IPV4_KIND, IPV6_KIND),
            _ => KeyRange::from_kinds(IPV4_CANDIDATE_KIND, IPV6_CANDIDATE_KIND),
        };
        (self.table.get_root_node().iter_records(range))
            .filter(|record| record.get_origin_id() == self.origin_id)
            .filter_map(EncodedRecord::decode_entry)
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = (Prefix, Route)> + '_ {
        (self.iter_entries()).filter_map(|(prefix, entry)| Some((prefix, entry.route?)))
    }

    /// Returns the prefixes whose entry differs from that of the same origin in `other`.
    pub fn list_changed_prefixes(&self, other: &OriginTable) -> Vec<Prefix> {
        (self.table).list_changed_origin_prefixes(&other.table, |id| id == self.origin_id)
    }
}
