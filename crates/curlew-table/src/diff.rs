//! Comparison of two tries in time proportional to their difference.

use crate::encoding::EncodedRecord;
use crate::node::Node;

/// Returns, in key order, the records of `newer` that `older` does not dominate.
pub(crate) fn iter_undominated<'a>(
    newer: &'a Node,
    older: &'a Node,
) -> impl Iterator<Item = EncodedRecord<'a>> {
    iter_differing_leaves(newer, older).flat_map(|(leaf, older)| {
        let mut older_records = older.iter_leaf_records().peekable();
        leaf.iter_leaf_records().filter(move |&record| {
            let older_record = if older.block.is_branch() {
                older.find_record(&record.to_key())
            } else {
                while older_records
                    .next_if(|older| older.compare_keys(record).is_lt())
                    .is_some()
                {}
                older_records.next_if(|older| older.get_key() == record.get_key())
            };
            older_record.is_none_or(|older| older.get_value() < record.get_value())
        })
    })
}

/// Pairs each leaf of `newer` outside the common subtrees with a node of `older` that holds all
/// of `older`'s records for the keys of that leaf.
fn iter_differing_leaves<'a>(
    newer: &'a Node,
    older: &'a Node,
) -> impl Iterator<Item = (&'a Node, &'a Node)> {
    let mut stack = vec![(newer, older)];
    std::iter::from_fn(move || {
        loop {
            let (newer, older) = stack.pop()?;
            if newer.is_empty() || !older.is_empty() && newer.get_hash() == older.get_hash() {
                continue;
            }
            let Some(branch) = newer.block.get_branch() else {
                return Some((newer, older));
            };
            let digit_count = branch.path.get_digit_count();
            match older.block.get_branch() {
                Some(older) if older.path.get_digit_count() < digit_count => {
                    let digit = older.path.get_next_digit(&branch.path.get_first_key().0);
                    stack.push((newer, &older.children[digit]));
                }
                Some(older) if older.path.get_digit_count() == digit_count => {
                    stack.extend(branch.children.iter().zip(&older.children).rev());
                }
                _ => stack.extend(branch.children.iter().rev().map(|child| (child, older))),
            }
        }
    })
}
