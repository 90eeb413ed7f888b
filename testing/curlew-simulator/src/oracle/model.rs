//! The lattice as a plain map, so that the oracle does not rely on the trie's join or inclusion.

use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_table::{BootRecord, Entry, Hash, NodeKey, Prefix, Record, RecordKey, Table};

/// Cloning is cheap, and a join that changes nothing copies nothing.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ModelTable {
    routes: Rc<BTreeMap<Prefix, Entry>>,
    boot_records: Rc<BTreeMap<NodeKey, BootRecord>>,
    /// Candidates, leases, ticks and drains.
    origin_records: Rc<BTreeMap<RecordKey, Record>>,
}

fn insert_maximum<K: Ord + Clone, V: Ord + Clone>(map: &mut Rc<BTreeMap<K, V>>, key: K, value: V) {
    if map.get(&key) < Some(&value) {
        Rc::make_mut(map).insert(key, value);
    }
}

fn is_superset<K: Ord, V: Ord>(larger: &Rc<BTreeMap<K, V>>, smaller: &Rc<BTreeMap<K, V>>) -> bool {
    Rc::ptr_eq(larger, smaller)
        || smaller
            .iter()
            .all(|(key, value)| larger.get(key) >= Some(value))
}

impl ModelTable {
    pub fn join_records(&mut self, records: impl IntoIterator<Item = Record>) {
        for record in records {
            match record {
                Record::Route(prefix, entry) => insert_maximum(&mut self.routes, prefix, entry),
                Record::Boot(key, record) => insert_maximum(&mut self.boot_records, key, record),
                _ => insert_maximum(&mut self.origin_records, record.get_key(), record),
            }
        }
    }

    pub fn dominates(&self, other: &Self) -> bool {
        is_superset(&self.routes, &other.routes)
            && is_superset(&self.boot_records, &other.boot_records)
            && is_superset(&self.origin_records, &other.origin_records)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = Record> {
        let routes = self
            .routes
            .iter()
            .map(|(prefix, entry)| Record::Route(*prefix, entry.clone()));
        routes
            .chain(
                self.boot_records
                    .iter()
                    .map(|(key, record)| Record::Boot(*key, *record)),
            )
            .chain(self.origin_records.values().cloned())
    }

    pub fn get_boot_record(&self, key: &NodeKey) -> Option<BootRecord> {
        self.boot_records.get(key).copied()
    }

    /// Builds a trie from nothing, which also checks that a root depends on the contents alone.
    pub fn compute_root(&self) -> Hash {
        Table::default()
            .join_records(self.iter_records())
            .get_root()
    }
}
