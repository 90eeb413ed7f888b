//! Reads what the importer compares for each prefix, concurrently with the comparison.

use std::sync::mpsc::sync_channel;

use curlew_table::{Entry, Prefix, Table};

use crate::rib::{Announcement, Rib};

/// Prefixes that are read with one acquisition of the RIB's lock.
const CHUNK_PREFIX_COUNT: usize = 1_000;
/// Most chunks that are read ahead of their consumer.
const MAX_QUEUED_CHUNK_COUNT: usize = 8;

pub struct PrefixState {
    pub prefix: Prefix,
    /// The entry of the certified table.
    pub current: Option<Entry>,
    pub announcement: Option<Announcement>,
}

/// Calls `visit` for each of `prefixes`, in order. A second thread reads all chunks but the first.
pub fn visit_prefix_states(
    prefixes: &[Prefix],
    table: &Table,
    rib: &Rib,
    visit: impl FnMut(PrefixState),
) {
    let read_chunk = |chunk: &[Prefix]| {
        let build_state = |(&prefix, announcement)| PrefixState {
            prefix,
            current: table.get_entry(&prefix),
            announcement,
        };
        Vec::from_iter(
            chunk
                .iter()
                .zip(rib.list_announcements(chunk))
                .map(build_state),
        )
    };
    let (first, rest) = prefixes.split_at(prefixes.len().min(CHUNK_PREFIX_COUNT));
    std::thread::scope(|scope| {
        let receiver = (!rest.is_empty()).then(|| {
            let (sender, receiver) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
            scope.spawn(move || {
                rest.chunks(CHUNK_PREFIX_COUNT)
                    .try_for_each(|chunk| sender.send(read_chunk(chunk)))
            });
            receiver
        });
        let later_states = receiver.into_iter().flatten().flatten();
        read_chunk(first)
            .into_iter()
            .chain(later_states)
            .for_each(visit);
    });
}

#[cfg(test)]
mod tests {
    use curlew_table::{DEFAULT_ORIGIN_ID, Record, Route};

    use super::*;

    #[test]
    fn visit_each_prefix_in_order_with_its_entry_and_announcement() {
        let build_prefix = |index: u32| Prefix::new((index << 8).to_be_bytes().into(), 24).unwrap();
        let build_route =
            |index: u32| Route::new(&[[192, 0, 2, 1 + index as u8 % 7].into()], index).unwrap();
        let build_entry = |index: u32| Entry {
            epoch: 1,
            version: index.into(),
            operator_id: 0,
            route: None,
        };
        let total_count = (MAX_QUEUED_CHUNK_COUNT as u32 + 3) * CHUNK_PREFIX_COUNT as u32 + 1;
        let table = Table::default().join_records((0..total_count).step_by(2).map(|index| {
            Record::from_entry(build_prefix(index), DEFAULT_ORIGIN_ID, build_entry(index))
        }));
        let rib = Rib::default();
        rib.apply_changes(Vec::from_iter(
            (0..total_count)
                .step_by(3)
                .map(|index| (build_prefix(index), Some(build_route(index)))),
        ));
        for prefix_count in [0, 1, CHUNK_PREFIX_COUNT as u32, total_count] {
            let (prefixes, mut index) = (Vec::from_iter((0..prefix_count).map(build_prefix)), 0);
            visit_prefix_states(&prefixes, &table, &rib, |state| {
                assert_eq!(state.prefix, build_prefix(index));
                assert_eq!(state.current, (index % 2 == 0).then(|| build_entry(index)));
                let expected = (index % 3 == 0).then(|| Announcement::Current(build_route(index)));
                assert_eq!(state.announcement, expected);
                index += 1;
            });
            assert_eq!(index, prefix_count);
        }
    }
}
