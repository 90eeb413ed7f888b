//! Keeps the table within `max_entry_count`. A request's validity never depends on this.

use curlew_table::{RecordKey, Table};
use curlew_types::Request;
use foldhash::HashSet;

use super::tracker::RequestTracker;
use crate::context::Context;
use crate::interface::Refusal;

pub(super) struct Capacity<'a> {
    table: &'a Table,
    max_entry_count: u64,
    /// The new prefixes of the unproposed requests, once the table is nearly full.
    reserved: Option<HashSet<RecordKey>>,
}

impl<'a> Capacity<'a> {
    pub fn new(context: &Context, table: &'a Table) -> Self {
        Self {
            table,
            max_entry_count: context.cluster.get_file().max_entry_count,
            reserved: None,
        }
    }

    /// A refused request fits no larger table either, unless that holds its prefixes.
    pub fn check_request(&self, request: &Request) -> Result<(), Refusal> {
        let (table, max_entry_count) = (self.table, self.max_entry_count);
        if (table.get_entry_count() + request.get_update_count()) as u64 > max_entry_count {
            let new_count = request.iter_missing_entries(table).count();
            let entry_count = (table.get_entry_count() + new_count) as u64;
            if new_count > 0 && entry_count > max_entry_count {
                return Err(Refusal::TableFull {
                    entry_count,
                    max_entry_count,
                });
            }
        }
        Ok(())
    }

    /// Returns whether the table has room for `request` and the unproposed requests of `tracker`.
    /// The caller then adds `request` to `tracker`.
    pub fn try_reserve_entries<T: Default>(
        &mut self,
        tracker: &RequestTracker<T>,
        request: &Request,
    ) -> bool {
        let (table, max_entry_count) = (self.table, self.max_entry_count);
        let has_room = |count: usize| (table.get_entry_count() + count) as u64 <= max_entry_count;
        if has_room(tracker.get_cost() + request.get_update_count()) {
            return true;
        }
        let mut prefixes: HashSet<_> = request.iter_missing_entries(table).collect();
        if prefixes.is_empty() {
            return true;
        }
        let reserved = self.reserved.get_or_insert_with(|| {
            (tracker.iter().filter(|entry| !entry.is_proposed()))
                .flat_map(|entry| entry.request.iter_missing_entries(table))
                .collect()
        });
        prefixes.retain(|prefix| !reserved.contains(prefix));
        let is_reserved = has_room(reserved.len() + prefixes.len());
        if is_reserved {
            reserved.extend(prefixes);
        }
        is_reserved
    }
}
