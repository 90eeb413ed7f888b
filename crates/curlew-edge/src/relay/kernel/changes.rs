//! The prefixes that a view changes.

use curlew_table::{Entry, Prefix};
use curlew_types::{Change, SelectedTable};
use foldhash::HashMap;

/// Returns the prefixes whose candidates may differ between the tables, one list for each write.
/// `changes` lead from `previous` to `table` within one epoch, and save their comparison.
pub(super) fn list_writes(
    table: &SelectedTable,
    previous: &SelectedTable,
    changes: Option<Vec<Change>>,
) -> Vec<Vec<Prefix>> {
    // All updates of one request share these.
    let get_write_id = |entry: &Entry| (entry.version, entry.operator_id);
    let mut writes = HashMap::<_, Vec<Prefix>>::default();
    // A record can then also change whether other prefixes take part in longest matches.
    let has_unavailable = [table, previous]
        .iter()
        .any(|table| table.get_selector().has_unavailable());
    if let Some(changes) = changes.filter(|_| !has_unavailable) {
        let records = changes.iter().flat_map(Change::iter_records);
        for (prefix, _, entry) in records.filter_map(|record| record.into_entry()) {
            (writes.entry(Some(get_write_id(&entry))).or_default()).push(prefix);
        }
    } else {
        for prefix in table.list_changed_candidates(previous) {
            let entries = table.get_table().list_candidates(&prefix);
            let write_id = entries.iter().map(|(_, entry)| get_write_id(entry)).max();
            writes.entry(write_id).or_default().push(prefix);
        }
    }
    writes.into_values().collect()
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use curlew_table::{Record, Route, Table};

    use super::*;

    #[test]
    fn list_same_writes_with_and_without_changes() {
        let build_record = |index: u32, version: u64| {
            let address = IpAddr::from(Ipv4Addr::from_bits(index.wrapping_mul(2_654_435_761)));
            let next_hop = IpAddr::from([10, 0, version as u8, index as u8]);
            let route = Route::new(&[next_hop], index)
                .ok()
                .filter(|_| index % 5 != version as u32);
            let entry = Entry {
                epoch: 1,
                version,
                operator_id: index % 3,
                route,
            };
            Record::Route(address.into(), entry)
        };
        let previous = Table::from_iter((0..2000).map(|index| build_record(index, 1)));
        let table =
            previous.join_records((1000..9000).step_by(2).map(|index| build_record(index, 2)));
        let changes = vec![Change::Delta(table.diff(&previous).into())];
        let (table, previous) = (table.into(), previous.into());
        let [direct, compared] = [Some(changes), None].map(|changes| {
            let mut writes = list_writes(&table, &previous, changes);
            writes.sort();
            writes
        });
        assert_eq!((direct.len(), direct.concat().len()), (3, 4000));
        assert_eq!(direct, compared);
    }
}
