//! What a tombstone collection removes, and its computation ahead of time, while the table still grows.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::EncodedRecord;
use crate::key::{LEASE_KIND, ORIGIN_DRAIN_KIND};
use crate::removal::remove_records;
use crate::{Delta, OriginId, Table};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Collection {
    /// The tombstones of earlier epochs are removed.
    pub minimum_epoch: u64,
    /// Sorted. All candidates, leases and drains of these origins are removed.
    pub removed_origin_ids: Vec<OriginId>,
}

impl Collection {
    pub fn from_epoch(minimum_epoch: u64) -> Self {
        Self {
            minimum_epoch,
            removed_origin_ids: Vec::new(),
        }
    }

    pub(crate) fn removes_record(&self, record: EncodedRecord) -> bool {
        self.removes_origin_of(record) || record.is_expired_tombstone(self.minimum_epoch)
    }

    fn removes_origin_of(&self, record: EncodedRecord) -> bool {
        let get_origin_id = || match record.get_key() {
            &[LEASE_KIND | ORIGIN_DRAIN_KIND, high, low] => {
                Some(OriginId::from_be_bytes([high, low]))
            }
            _ => Some(record.get_origin_id()).filter(|id| *id != crate::DEFAULT_ORIGIN_ID),
        };
        !self.removed_origin_ids.is_empty()
            && get_origin_id().is_some_and(|id| self.removed_origin_ids.binary_search(&id).is_ok())
    }
}

/// Gives the result of [`Table::collect_records`] in time proportional to the table's changes.
pub struct PreparedCollection {
    collection: Collection,
    base: Table,
    collected: Table,
}

impl PreparedCollection {
    /// Takes as long as the collection itself.
    pub fn new(base: Table, collection: Collection) -> Self {
        Self {
            collected: base.collect_records(&collection),
            collection,
            base,
        }
    }

    pub fn get_collection(&self) -> &Collection {
        &self.collection
    }

    /// Makes `table` the base if it dominates that, which leaves less for [`Self::collect_from`].
    pub fn advance_base(&mut self, table: &Table) {
        if table.dominates(&self.base) {
            self.collect_from(table);
        }
    }

    /// Returns `table` after the collection, and makes it the base. That is fast if it dominates the
    /// base, and has gained no expired tombstone.
    pub fn collect_from(&mut self, table: &Table) -> Table {
        let collection = &self.collection;
        let growth = table.dominates(&self.base).then(|| {
            let delta = table.diff(&self.base);
            Delta::from_sorted(
                (delta.iter_encoded()).filter(|record| !collection.removes_origin_of(*record)),
            )
        });
        // A join cannot remove the route that such a tombstone supersedes.
        let growth = growth.filter(|delta| {
            !delta
                .iter_encoded()
                .any(|record| collection.removes_record(record))
        });
        self.collected = match growth {
            Some(delta) => self.collected.join_delta(&delta),
            None => table.collect_records(collection),
        };
        self.base = table.clone();
        self.collected.clone()
    }
}

impl Table {
    /// Omits the tombstones of epochs below `minimum_epoch` (`docs/protocol.md` section 10), in time
    /// proportional to the number of all tombstones.
    #[must_use]
    pub fn remove_tombstones(&self, minimum_epoch: u64) -> Table {
        self.collect_records(&Collection::from_epoch(minimum_epoch))
    }

    /// Like [`Self::remove_tombstones`], and also removes the records of removed origins, for which it reads all.
    pub fn collect_records(&self, collection: &Collection) -> Table {
        let keeps_routes = collection.removed_origin_ids.is_empty();
        let version = self.version.as_ref().and_then(|version| {
            remove_records(version, keeps_routes, |record| {
                collection.removes_record(record)
            })
        });
        Table {
            version: version.or_else(|| self.version.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Entry, Lease, Prefix, Record, Route};

    #[test]
    fn equal_direct_collection_for_any_sequence_of_tables() {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
        let route = Route::new(&[[192, 0, 2, 1].into()], 0).unwrap();
        for _ in 0..200 {
            let mut tables = vec![Table::default()];
            let rule = Collection {
                minimum_epoch: 2,
                removed_origin_ids: vec![1],
            };
            let mut collection = PreparedCollection::new(Table::default(), rule.clone());
            for version in 1..30 {
                let prefix = Prefix::new([10, 0, 0, rng.random_range(0..6)].into(), 32).unwrap();
                let entry = Entry {
                    epoch: rng.random_range(1..=2),
                    version,
                    operator_id: 0,
                    route: rng.random_bool(0.5).then(|| route.clone()),
                };
                // Some tables branch off an earlier one.
                let parent = &tables[tables.len().saturating_sub(rng.random_range(1..=2))];
                let (origin_id, epoch) = (rng.random_range(0..3), entry.epoch);
                let lease = Lease {
                    epoch,
                    clock_ms: version,
                    operator_id: 0,
                };
                let table = parent.join_records([
                    Record::from_entry(prefix, origin_id, entry),
                    Record::Lease(rng.random_range(1..3), lease),
                ]);
                let is_kept = |record: &Record| match record.clone().into_entry() {
                    Some((_, id, entry)) => id != 1 && (entry.route.is_some() || entry.epoch == 2),
                    None => !matches!(record, Record::Lease(1, _)),
                };
                let expected = Table::from_iter(table.iter().filter(is_kept)).get_root();
                assert_eq!(table.collect_records(&rule).get_root(), expected);
                let (base, other) = (
                    collection.base.clone(),
                    &tables[rng.random_range(0..tables.len())],
                );
                collection.advance_base(other);
                assert_eq!(
                    &collection.base,
                    if other.dominates(&base) { other } else { &base }
                );
                assert_eq!(collection.collect_from(&table).get_root(), expected);
                tables.push(table);
            }
        }
    }
}
