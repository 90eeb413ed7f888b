//! The abstract lattice (`docs/protocol.md` sections 2 and 3).
//!
//! If table X is not below table Y, one update is in X and not in Y. Erasing all other updates
//! from an execution disables none of its steps, so one update is enough to find any violation.

use std::{array, fmt};

use super::config::MAX_RESTARTING_NODE_COUNT;

/// Ordered by rank. The default, with nonce 0, stands for no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootRecord {
    pub height: u8,
    pub nonce: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Table {
    pub has_update: bool,
    pub boot_records: [BootRecord; MAX_RESTARTING_NODE_COUNT],
}

impl Table {
    pub fn join(self, other: Table) -> Table {
        Table {
            has_update: self.has_update || other.has_update,
            boot_records: array::from_fn(|index| {
                self.boot_records[index].max(other.boot_records[index])
            }),
        }
    }

    pub fn dominates(self, other: Table) -> bool {
        self.join(other) == self
    }

    /// Returns the entries that `other` does not dominate.
    pub fn remove_dominated(mut self, other: Table) -> Table {
        self.has_update &= !other.has_update;
        for (record, other_record) in self.boot_records.iter_mut().zip(other.boot_records) {
            if *record <= other_record {
                *record = BootRecord::default();
            }
        }
        self
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut entries = formatter.debug_set();
        if self.has_update {
            entries.entry(&format_args!("update"));
        }
        for (index, BootRecord { height, nonce }) in self.boot_records.iter().enumerate() {
            if *nonce > 0 {
                entries.entry(&format_args!("boot[{index}]=({height}, {nonce})"));
            }
        }
        entries.finish()
    }
}

/// A header with its table. The default is the epoch's starting view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Header {
    pub height: u8,
    pub table: Table,
}

/// Whether each table dominates every table of an equal or lower height.
pub fn is_chain<'a>(headers: impl Iterator<Item = &'a Header> + Clone) -> bool {
    headers.clone().all(|lower| {
        headers
            .clone()
            .all(|upper| upper.height < lower.height || upper.table.dominates(lower.table))
    })
}
