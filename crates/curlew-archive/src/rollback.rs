//! Finds the entries that a forced recovery has taken back. Nothing else lowers a rank.

use std::collections::BTreeSet;

use curlew_table::{OriginTable, Prefix};
use curlew_types::{Cluster, Header};

/// Returns the prefixes that are at an earlier state in `table` than in `previous_table`.
pub(crate) fn find_rollbacks(
    cluster: &Cluster,
    (previous_header, previous_table): (&Header, &OriginTable),
    (header, table): (&Header, &OriginTable),
) -> BTreeSet<Prefix> {
    let (mut prefixes, mut removed_prefixes) = (BTreeSet::new(), Vec::new());
    if header.height.epoch == previous_header.height.epoch {
        return prefixes;
    }
    let collection_epoch = get_collection_epoch(cluster, previous_header);
    let has_collection = has_collection_between(cluster, previous_header, header);
    for prefix in table.list_changed_prefixes(previous_table) {
        let is_rollback = match (previous_table.get_entry(&prefix), table.get_entry(&prefix)) {
            (Some(previous), None) if has_collection => {
                removed_prefixes.extend(previous.route.map(|_| prefix));
                false
            }
            (None, Some(entry)) => Some(entry.epoch) < collection_epoch,
            (previous, entry) => entry < previous,
        };
        prefixes.extend(is_rollback.then_some(prefix));
    }
    // Without any other rollback, these may have been withdrawn before the collection.
    if !prefixes.is_empty() {
        prefixes.extend(removed_prefixes);
    }
    prefixes
}

pub(crate) fn has_collection_between(cluster: &Cluster, earlier: &Header, later: &Header) -> bool {
    let file = cluster.select_epoch(later.cluster_hash).get_file();
    earlier.height.epoch < file.get_minimum_table_epoch()
}

/// Returns the epoch below which the table of `header` holds no tombstone, if any has been collected.
pub(crate) fn get_collection_epoch(cluster: &Cluster, header: &Header) -> Option<u64> {
    let file = cluster.select_epoch(header.cluster_hash).get_file();
    Some(file.minimum_request_epoch).filter(|epoch| *epoch > 1)
}
