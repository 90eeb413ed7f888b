//! Copy-on-write changes of a trie: joining sorted records, and removing tombstones.

use crate::builder::{Builder, Subtree};
use crate::encoding::{EncodedRecord, EncodedRecords};
use crate::key::FAN_OUT;
use crate::node::{MAX_LEAF_RECORD_COUNT, Node, Path};
use crate::prefetch::{MAX_PREFETCH_KEY_COUNT, prefetch_paths};

/// Joins `records`, which have strictly increasing keys, into a copy of `node`.
pub(crate) fn join_sorted(node: &Node, records: &[EncodedRecord]) -> Node {
    join_node(
        node,
        records,
        &mut Builder::with_capacity(records.len().min(MAX_PREFETCH_KEY_COUNT)),
    )
}

/// Splits `records` into groups whose paths fit in the cache, and builds one group at a time.
fn join_node(node: &Node, records: &[EncodedRecord], builder: &mut Builder) -> Node {
    let root = if records.len() <= MAX_PREFETCH_KEY_COUNT {
        prefetch_paths(node, records.iter().map(|record| record.get_key()));
        plan_group(node, records, builder)
    } else {
        plan_join(node, records, builder, |child, part, builder| {
            Subtree::Existing(join_node(child, part, builder))
        })
    };
    builder.build_subtree(root)
}

fn plan_group(node: &Node, records: &[EncodedRecord], builder: &mut Builder) -> Subtree {
    plan_join(node, records, builder, plan_group)
}

fn plan_join(
    node: &Node,
    records: &[EncodedRecord],
    builder: &mut Builder,
    join_child: impl Fn(&Node, &[EncodedRecord], &mut Builder) -> Subtree,
) -> Subtree {
    let (Node::Branch(branch), Some(first), Some(last)) = (node, records.first(), records.last())
    else {
        return join_leaf(node, records, builder);
    };
    let (mut path, mut children) = (branch.path, branch.children.each_ref());
    let mut digit_count = branch.path.count_matching_digits(first.get_key());
    if records.len() > 1 {
        digit_count = digit_count.min(branch.path.count_matching_digits(last.get_key()));
    }
    if digit_count < branch.path.get_digit_count() {
        // A key leaves the branch's path, so the branch gets a new parent.
        path = Path::new(first.get_key(), digit_count);
        children = [&Node::Empty; FAN_OUT];
        children[path.get_next_digit(&branch.path.get_first_key().0)] = node;
    }
    let parts = path.split_by_digit(records, |record| record.get_key());
    let children = std::array::from_fn(|digit| match parts[digit] {
        [] => Subtree::Existing(children[digit].clone()),
        part => join_child(children[digit], part, builder),
    });
    builder.plan_branch(path, children)
}

/// Copies each run of unchanged records at once, and reads nothing of them but their keys.
fn join_leaf(leaf: &Node, records: &[EncodedRecord], builder: &mut Builder) -> Subtree {
    if leaf.is_empty() {
        return builder.plan_records(records);
    }
    let (mut record_count, mut route_count) = (leaf.get_record_count(), leaf.get_route_count());
    let mut remainder = leaf.iter_leaf_records();
    let mut is_changed = false;
    let buffer = &mut builder.messages;
    let start = buffer.len();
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
        buffer.truncate(start);
        Subtree::Existing(leaf.clone())
    } else if record_count <= MAX_LEAF_RECORD_COUNT {
        builder.plan_leaf(start, record_count, route_count)
    } else {
        let bytes = buffer.split_off(start);
        builder.plan_records(&EncodedRecords(&bytes).collect::<Vec<_>>())
    }
}

/// Returns `node` without the tombstones of epochs below `minimum_epoch`.
pub(crate) fn remove_tombstones(node: &Node, minimum_epoch: u64, builder: &mut Builder) -> Node {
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
            builder.build_records(&records)
        };
    };
    let children = branch
        .children
        .each_ref()
        .map(|child| remove_tombstones(child, minimum_epoch, builder));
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
        builder.build_records(&records)
    } else {
        let root = builder.plan_branch(branch.path, children.map(Subtree::Existing));
        builder.build_subtree(root)
    }
}
