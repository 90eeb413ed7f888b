//! Removes the valid requests that a faulty node can add to a message in any amount.

use std::collections::BTreeMap;

use foldhash::{HashSet, HashSetExt};

use super::WireRequest;

/// Removes dominated and repeated `requests`, and all but each node's highest boot request and
/// highest tick. Returns their size in bytes.
pub fn remove_redundant_requests(
    requests: &mut Vec<WireRequest>,
    is_dominated: impl Fn(&WireRequest) -> bool,
) -> usize {
    // The requests may be unverified, so the claimed key of a boot record must not select its slot.
    let get_slot =
        |request: &WireRequest| (request.get_author(), request.get_boot_record().is_some());
    let mut highest_node_requests = BTreeMap::new();
    for request in requests.iter() {
        if let Some(record) = request.get_node_record() {
            let rank = Some((record, request.get_id()));
            let highest = highest_node_requests.entry(get_slot(request)).or_default();
            *highest = rank.max(std::mem::take(highest));
        }
    }
    let mut ids = HashSet::with_capacity(requests.len());
    let redundant = requests.extract_if(.., |request| {
        let highest = highest_node_requests.get(&get_slot(request));
        (highest.and_then(Option::as_ref)).is_some_and(|(_, id)| *id != request.get_id())
            || !ids.insert(request.get_id())
            || is_dominated(request)
    });
    redundant.map(|request| request.get_bytes().len()).sum()
}
