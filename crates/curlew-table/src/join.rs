//! Construction of trie nodes: joining sorted records into a trie, and removing tombstones.

use crate::encoding::{EncodedRecord, EncodedRecords};
use crate::key::{FAN_OUT, count_common_digits};
use crate::node::{MAX_LEAF_RECORD_COUNT, Node, Path};
use crate::prefetch::{MAX_PREFETCH_KEY_COUNT, prefetch_paths};

/// Splits sorted `records`, which all start with `path`, by their next digit.
fn split_records<'a, 'b>(
    mut records: &'a [EncodedRecord<'b>],
    path: &Path,
) -> [&'a [EncodedRecord<'b>]; FAN_OUT] {
    std::array::from_fn(|digit| {
        let count =
            records.partition_point(|record| path.get_next_digit(record.get_key()) <= digit);
        let part;
        (part, records) = records.split_at(count);
        part
    })
}

/// Builds the trie of `records`, which have strictly increasing keys.
pub(crate) fn build_node(records: &[EncodedRecord], buffer: &mut Vec<u8>) -> Node {
    match records {
        [] => Node::Empty,
        [first, .., last] if records.len() > MAX_LEAF_RECORD_COUNT => {
            let path = Path::new(
                first.get_key(),
                count_common_digits(first.get_key(), last.get_key()),
            );
            let children = split_records(records, &path).map(|part| build_node(part, buffer));
            Node::new_branch(path, children, buffer)
        }
        _ => {
            buffer.clear();
            records
                .iter()
                .for_each(|record| buffer.extend_from_slice(record.0));
            let route_count = records
                .iter()
                .filter(|record| record.is_live_route())
                .count();
            Node::new_leaf(buffer, records.len(), route_count)
        }
    }
}

/// Joins `records`, which have strictly increasing keys, into a copy of `node`.
pub(crate) fn join_sorted(node: &Node, records: &[EncodedRecord]) -> Node {
    join_node(node, records, false, &mut Vec::new())
}

fn join_node(
    node: &Node,
    records: &[EncodedRecord],
    is_prefetched: bool,
    buffer: &mut Vec<u8>,
) -> Node {
    let (Some(first), Some(last)) = (records.first(), records.last()) else {
        return node.clone();
    };
    let Node::Branch(branch) = node else {
        return join_leaf(node, records, buffer);
    };
    let fits_in_cache = records.len() <= MAX_PREFETCH_KEY_COUNT;
    if fits_in_cache && !is_prefetched {
        prefetch_paths(node, records.iter().map(|record| record.get_key()));
    }
    let digit_count = branch
        .path
        .count_matching_digits(first.get_key())
        .min(branch.path.count_matching_digits(last.get_key()));
    let path = Path::new(first.get_key(), digit_count);
    let mut children = branch.children.each_ref();
    if digit_count < branch.path.get_digit_count() {
        children = [&Node::Empty; FAN_OUT];
        children[path.get_next_digit(&branch.path.get_first_key().0)] = node;
    }
    let parts = split_records(records, &path);
    let children = std::array::from_fn(|digit| {
        join_node(children[digit], parts[digit], fits_in_cache, buffer)
    });
    Node::new_branch(path, children, buffer)
}

/// Copies each run of unchanged records at once, and reads nothing of them but their keys.
fn join_leaf(leaf: &Node, records: &[EncodedRecord], buffer: &mut Vec<u8>) -> Node {
    if leaf.is_empty() {
        return build_node(records, buffer);
    }
    let (mut record_count, mut route_count) = (leaf.get_record_count(), leaf.get_route_count());
    let mut remainder = leaf.iter_leaf_records();
    let mut is_changed = false;
    buffer.clear();
    for &record in records {
        buffer.extend_from_slice(remainder.skip_below(record));
        match remainder
            .clone()
            .next()
            .filter(|old| old.compare_keys(record).is_eq())
        {
            Some(old) if old.get_value() >= record.get_value() => continue,
            Some(old) => {
                route_count -= usize::from(old.is_live_route());
                remainder.next();
            }
            None => record_count += 1,
        }
        route_count += usize::from(record.is_live_route());
        buffer.extend_from_slice(record.0);
        is_changed = true;
    }
    buffer.extend_from_slice(remainder.0);
    if !is_changed {
        leaf.clone()
    } else if record_count <= MAX_LEAF_RECORD_COUNT {
        Node::new_leaf(buffer, record_count, route_count)
    } else {
        build_node(&EncodedRecords(buffer).collect::<Vec<_>>(), &mut Vec::new())
    }
}

/// Returns `node` without the tombstones of epochs below `minimum_epoch`.
pub(crate) fn remove_tombstones(node: &Node, minimum_epoch: u64, buffer: &mut Vec<u8>) -> Node {
    if node.get_route_count() == node.get_record_count() {
        return node.clone();
    }
    let Node::Branch(branch) = node else {
        let records: Vec<_> = node
            .iter_leaf_records()
            .filter(|record| !record.is_expired_tombstone(minimum_epoch))
            .collect();
        return if records.len() == node.get_record_count() {
            node.clone()
        } else {
            build_node(&records, buffer)
        };
    };
    let children = branch
        .children
        .each_ref()
        .map(|child| remove_tombstones(child, minimum_epoch, buffer));
    let record_count: usize = children.iter().map(Node::get_record_count).sum();
    if record_count == node.get_record_count() {
        node.clone()
    } else if let Some(only_child) = children
        .iter()
        .find(|child| child.get_record_count() == record_count)
    {
        only_child.clone()
    } else if record_count <= MAX_LEAF_RECORD_COUNT {
        let records: Vec<_> = children.iter().flat_map(Node::iter_leaf_records).collect();
        build_node(&records, buffer)
    } else {
        Node::new_branch(branch.path, children, buffer)
    }
}
