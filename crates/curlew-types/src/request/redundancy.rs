//! Removes the valid requests that a faulty node can add to a message in any amount.

use std::collections::{BTreeMap, HashSet};

use super::WireRequest;

/// Removes dominated and repeated `requests`, and all but each node's highest boot request.
/// Returns their size in bytes.
pub fn remove_redundant_requests(
    requests: &mut Vec<WireRequest>,
    is_dominated: impl Fn(&WireRequest) -> bool,
) -> usize {
    let mut highest_boot_requests = BTreeMap::new();
    for request in requests.iter() {
        if let Some(record) = request.get_boot_record() {
            let rank = (record, request.get_id());
            let highest = highest_boot_requests
                .entry(request.get_author())
                .or_insert(rank);
            *highest = rank.max(*highest);
        }
    }
    let mut ids = HashSet::with_capacity(requests.len());
    let redundant = requests.extract_if(.., |request| {
        let highest = highest_boot_requests.get(&request.get_author());
        highest.is_some_and(|(_, id)| *id != request.get_id())
            || !ids.insert(request.get_id())
            || is_dominated(request)
    });
    redundant.map(|request| request.get_bytes().len()).sum()
}
