//! A tombstone collection that is computed ahead of time, while the table still grows.

use crate::Table;

/// Gives the result of [`Table::remove_tombstones`] in time proportional to the table's changes.
pub struct PreparedCollection {
    minimum_epoch: u64,
    base: Table,
    collected: Table,
}

impl PreparedCollection {
    /// Takes as long as the collection itself.
    pub fn new(base: Table, minimum_epoch: u64) -> Self {
        Self {
            collected: base.remove_tombstones(minimum_epoch),
            minimum_epoch,
            base,
        }
    }

    pub fn get_minimum_epoch(&self) -> u64 {
        self.minimum_epoch
    }

    /// Returns `table` without its tombstones of epochs below the minimum, and makes it the base.
    /// That is fast if it dominates the base, and has gained no such tombstone.
    pub fn collect_from(&mut self, table: &Table) -> Table {
        let growth = table.dominates(&self.base).then(|| table.diff(&self.base));
        // A join cannot remove the route that such a tombstone supersedes.
        let growth =
            growth.filter(|delta| delta.remove_tombstones(self.minimum_epoch).len() == delta.len());
        self.collected = match growth {
            Some(delta) => self.collected.join_delta(&delta),
            None => table.remove_tombstones(self.minimum_epoch),
        };
        self.base = table.clone();
        self.collected.clone()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Entry, Prefix, Record, Route};

    #[test]
    fn equal_direct_collection_for_any_sequence_of_tables() {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
        let route = Route::new(&[[192, 0, 2, 1].into()], 0).unwrap();
        for _ in 0..200 {
            let mut tables = vec![Table::default()];
            let mut collection = PreparedCollection::new(Table::default(), 2);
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
                let table = parent.join_records([Record::Route(prefix, entry)]);
                assert_eq!(
                    collection.collect_from(&table).get_root(),
                    table.remove_tombstones(2).get_root()
                );
                tables.push(table);
            }
        }
    }
}
