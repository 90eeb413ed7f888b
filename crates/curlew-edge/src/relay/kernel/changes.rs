//! The prefixes whose candidates differ between two views.

use curlew_table::{Entry, Prefix};
use curlew_types::{CandidateSet, SelectedTable};

/// The version and the operator of an entry, which all updates of one request share.
pub(super) type WriteId = Option<(u64, u32)>;

#[derive(Debug, PartialEq)]
pub(super) struct Change {
    pub prefix: Prefix,
    pub candidates: Option<CandidateSet>,
    pub previous_candidates: Option<CandidateSet>,
    pub write_id: WriteId,
}

fn get_write_id(entry: &Entry) -> WriteId {
    Some((entry.version, entry.operator_id))
}

/// `is_same_epoch` says that `table` has every key of `previous`.
pub(super) fn iter_changes<'a>(
    table: &'a SelectedTable,
    previous: &'a SelectedTable,
    is_same_epoch: bool,
) -> Box<dyn Iterator<Item = Change> + 'a> {
    if is_same_epoch && !table.get_table().has_origin_records() {
        // Each prefix has one entry, which the comparison yields. That saves three lookups.
        let replacements = table.get_table().iter_replacements(previous.get_table());
        return Box::new(replacements.filter_map(|(record, older)| {
            let build_set = |(_, origin_id, entry)| {
                table
                    .get_selector()
                    .build_candidate_set(&[(origin_id, entry)])
            };
            let candidate = record.into_entry()?;
            Some(Change {
                prefix: candidate.0,
                write_id: get_write_id(&candidate.2),
                candidates: build_set(candidate),
                previous_candidates: older.and_then(|older| build_set(older.into_entry()?)),
            })
        }));
    }
    Box::new(
        table
            .list_changed_candidates(previous)
            .into_iter()
            .map(|prefix| {
                let entries = table.get_table().list_candidates(&prefix);
                Change {
                    prefix,
                    candidates: table.get_candidates(&prefix),
                    previous_candidates: previous.get_candidates(&prefix),
                    write_id: entries
                        .iter()
                        .filter_map(|(_, entry)| get_write_id(entry))
                        .max(),
                }
            }),
    )
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use curlew_table::{Record, Route, Table};

    use super::*;

    #[test]
    fn yield_same_changes_with_and_without_lookups() {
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
        let (table, previous) = (table.into(), previous.into());
        let [direct, looked_up] = [true, false]
            .map(|is_same_epoch| Vec::from_iter(iter_changes(&table, &previous, is_same_epoch)));
        assert_eq!(direct.len(), 4000);
        assert_eq!(direct, looked_up);
    }
}
