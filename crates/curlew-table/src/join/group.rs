//! The join of sorted records into a group of subtrees, on one thread.
//!
//! The join descends breadth-first and rewrites the leaves, then rebuilds the branches level by
//! level. The nodes of a level are independent, so their cache misses overlap.

use std::ops::Range;

use crate::encoding::{EncodedRecord, merge_records};
use crate::hash::Hash;
use crate::key::{DIGIT_BITS, FAN_OUT, count_common_digits, get_digit};
use crate::node::block::Block;
use crate::node::{Branch, Counts, MAX_BRANCH_MESSAGE_BYTES, MAX_LEAF_RECORD_COUNT, Node, Path};
use crate::prefetch::prefetch_value;
use crate::version::Edit;

/// A task's node is prefetched this many tasks before its use.
const PREFETCH_DISTANCE: usize = 24;
/// New branches are hashed once there are this many, while they are still in the level 1 cache.
const HASH_BATCH_SIZE: usize = 32;

/// A record with a copy of its key's head, so that the descent does not read the record's bytes.
#[derive(Clone, Copy)]
pub(super) struct KeyedRecord<'a> {
    key_head: u64,
    record: EncodedRecord<'a>,
}

impl<'a> KeyedRecord<'a> {
    pub fn new(record: EncodedRecord<'a>) -> Self {
        Self {
            key_head: record.get_key_head(),
            record,
        }
    }

    #[inline(always)]
    fn get_key_digit(&self, index: usize) -> usize {
        match (u64::BITS as usize).checked_sub((index + 1) * DIGIT_BITS) {
            Some(shift) => (self.key_head >> shift) as usize % FAN_OUT,
            None => get_digit(self.record.get_key(), index),
        }
    }

    /// Equals [`Path::count_matching_digits`] of the record's key.
    #[inline(always)]
    fn count_path_digits(&self, path: &Path) -> usize {
        let difference = path.get_first_key().get_head() ^ self.key_head;
        if difference.leading_zeros() as usize / DIGIT_BITS >= path.get_digit_count() {
            return path.get_digit_count();
        }
        path.count_matching_digits(self.record.get_key())
    }
}

/// The join of some records into one subtree.
pub(super) struct Task<'a> {
    old: &'a Node,
    /// A copy of `old.block`, which is read when `old` may have left the cache.
    old_block: Block,
    /// `None` if the subtree is unchanged.
    pub new: Option<Node>,
    /// Indexes into [`GroupJoin::records`].
    records: Range<u32>,
    /// Indexes into [`GroupJoin::tasks`]. Empty if the result is a leaf.
    children: Range<u32>,
    /// The counts of `new` minus those of `old`.
    count_change: Counts,
    /// The position of the subtree in its parent.
    digit: u8,
    /// The length of the resulting branch's path.
    digit_count: u8,
}

impl Task<'_> {
    pub fn get_record_range(&self) -> Range<usize> {
        widen_range(&self.records)
    }
}

pub(super) struct GroupJoin<'a, 'edit, 'parent> {
    pub edit: &'edit mut Edit<'parent>,
    /// The input, then all records of each leaf that has become too large.
    pub records: Vec<KeyedRecord<'a>>,
    /// In breadth-first order.
    pub tasks: Vec<Task<'a>>,
    /// New blocks with the indexes of their tasks, which their hashes complete.
    unhashed: Vec<(usize, Block)>,
    buffer: Vec<u8>,
}

fn widen_range(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}

impl<'a, 'edit, 'parent> GroupJoin<'a, 'edit, 'parent> {
    pub fn new(edit: &'edit mut Edit<'parent>) -> Self {
        Self {
            edit,
            records: Vec::new(),
            tasks: Vec::new(),
            unhashed: Vec::new(),
            buffer: Vec::new(),
        }
    }

    pub fn add_subtree(&mut self, root: &'a Node, records: &[KeyedRecord<'a>]) {
        let start = self.records.len();
        self.records.extend_from_slice(records);
        self.push_task(root, 0, start..self.records.len());
    }

    /// Completes `tasks`, which another group with `records` has skipped.
    pub fn complete_tasks(&mut self, tasks: &mut [&mut Task<'a>], records: &[KeyedRecord<'a>]) {
        self.records.clear();
        for task in &*tasks {
            self.add_subtree(task.old, &records[task.get_record_range()]);
        }
        self.tasks.reserve(16 + 8 * self.records.len());
        let levels = self.descend_levels(1);
        self.build_levels(levels);
        for (task, result) in tasks.iter_mut().zip(self.tasks.drain(..)) {
            (task.new, task.count_change) = (result.new, result.count_change);
        }
    }

    /// Skips the tasks with fewer than `min_record_count` records. Returns each level's tasks.
    pub fn descend_levels(&mut self, min_record_count: usize) -> Vec<Range<usize>> {
        let mut levels = Vec::new();
        let mut level = 0..self.tasks.len();
        while !level.is_empty() {
            for index in level.clone() {
                if let Some(task) = self.tasks.get(index + PREFETCH_DISTANCE) {
                    if !task.old_block.is_branch() {
                        prefetch_value(&self.records[task.records.start as usize].record.0[0]);
                    }
                    prefetch_value(&task.old.block);
                    task.old_block.prefetch_contents();
                }
                if self.tasks[index].records.len() >= min_record_count {
                    self.descend_task(index);
                }
            }
            levels.push(level.clone());
            level = level.end..self.tasks.len();
        }
        levels
    }

    pub fn build_levels(&mut self, levels: Vec<Range<usize>>) {
        self.hash_new_nodes();
        for level in levels.into_iter().rev() {
            for index in level.rev() {
                if let Some(task) = self.tasks.get(index.wrapping_sub(PREFETCH_DISTANCE))
                    && task.old_block.is_branch()
                {
                    task.old_block.prefetch_contents();
                }
                self.build_branch(index);
                if self.unhashed.len() == HASH_BATCH_SIZE {
                    self.hash_new_nodes();
                }
            }
            self.hash_new_nodes();
        }
    }

    /// Completes the tasks of the blocks in `unhashed`.
    fn hash_new_nodes(&mut self) {
        let mut message = [0; MAX_BRANCH_MESSAGE_BYTES];
        for (index, block) in self.unhashed.drain(..) {
            let hash = Hash::compute(match block.get_branch() {
                Some(branch) => branch.encode_message(&mut message),
                None => block.get_leaf_bytes(),
            });
            self.tasks[index].new = Some(Node { block, hash });
        }
    }

    #[inline(always)]
    fn push_task(&mut self, old: &'a Node, digit: usize, records: Range<usize>) {
        self.tasks.push(Task {
            old,
            // SAFETY: the task borrows `old`.
            old_block: unsafe { old.block.copy_pointer() },
            new: None,
            records: records.start as u32..records.end as u32,
            children: 0..0,
            count_change: Counts::default(),
            digit: digit as u8,
            digit_count: 0,
        });
    }

    /// Builds the result of a task if it is a leaf, and adds the child tasks of any other.
    #[inline(always)]
    fn descend_task(&mut self, index: usize) {
        let (old, range) = (
            self.tasks[index].old,
            widen_range(&self.tasks[index].records),
        );
        let Some(branch) = old.block.get_branch() else {
            if range.len() > MAX_LEAF_RECORD_COUNT || !self.join_leaf(index) {
                self.split_leaf(index);
            }
            return;
        };
        let path = &branch.path;
        let digit_count = (self.records[range.start].count_path_digits(path))
            .min(self.records[range.end - 1].count_path_digits(path));
        if digit_count == path.get_digit_count() {
            self.push_child_tasks(index, digit_count, |digit| &branch.children[digit]);
        } else {
            // A key leaves the branch's path, so the branch gets a new parent.
            let old_digit = get_digit(&path.get_first_key().0, digit_count);
            let get_child = |digit| {
                if digit == old_digit {
                    old
                } else {
                    &Node::EMPTY
                }
            };
            self.push_child_tasks(index, digit_count, get_child);
        }
    }

    #[inline(always)]
    fn push_child_tasks(
        &mut self,
        index: usize,
        digit_count: usize,
        get_child: impl Fn(usize) -> &'a Node,
    ) {
        let first_child = self.tasks.len() as u32;
        let Range { mut start, end } = widen_range(&self.tasks[index].records);
        while let [first, rest @ ..] = &self.records[start..end] {
            let digit = first.get_key_digit(digit_count);
            let count =
                1 + rest.partition_point(|record| record.get_key_digit(digit_count) == digit);
            self.push_task(get_child(digit), digit, start..start + count);
            start += count;
        }
        self.tasks[index].children = first_child..self.tasks.len() as u32;
        self.tasks[index].digit_count = digit_count as u8;
    }

    /// Returns `false`, and changes nothing, if the result has too many records for a leaf. Copies
    /// each run of unchanged records at once.
    fn join_leaf(&mut self, index: usize) -> bool {
        let task = &mut self.tasks[index];
        let mut remainder = task.old.iter_leaf_records();
        let (mut count_change, mut is_changed) = (Counts::default(), false);
        self.buffer.clear();
        for &KeyedRecord { record, .. } in &self.records[widen_range(&task.records)] {
            self.buffer.extend_from_slice(remainder.skip_below(record));
            if let Some(old) = remainder.clone().next()
                && old.compare_keys(record).is_eq()
            {
                if old.get_value() >= record.get_value() {
                    self.edit.may_have_lost_record = true;
                    continue;
                }
                count_change -= Counts::from_record(old);
                remainder.next();
            }
            count_change += Counts::from_record(record);
            self.buffer.extend_from_slice(record.0);
            is_changed = true;
        }
        let added_count = count_change.get_record_count();
        if added_count > 0 && task.old.get_record_count() + added_count > MAX_LEAF_RECORD_COUNT {
            return false;
        }
        if is_changed {
            self.buffer.extend_from_slice(remainder.0);
            self.edit.replace_block(&task.old_block);
            task.count_change = count_change;
            let block = self.edit.allocator.allocate_leaf(&self.buffer);
            self.unhashed.push((index, block));
        }
        true
    }

    /// Continues the task as the insertion of the leaf's records and its own into a new branch.
    fn split_leaf(&mut self, index: usize) {
        let task = &mut self.tasks[index];
        if !task.old.is_empty() {
            let added = self.records[widen_range(&task.records)].to_vec();
            task.records.start = self.records.len() as u32;
            let disjoint_count = task.old.get_record_count() + added.len();
            let added = added.iter().map(|keyed| keyed.record);
            let merged = merge_records(task.old.iter_leaf_records(), added);
            self.records.extend(merged.map(KeyedRecord::new));
            task.records.end = self.records.len() as u32;
            self.edit.may_have_lost_record |= task.records.len() < disjoint_count;
            task.count_change -= task.old.get_counts();
            self.edit.replace_block(&task.old_block);
        }
        let Range { start, end } = widen_range(&task.records);
        let [first_key, last_key] =
            [start, end - 1].map(|index| self.records[index].record.get_key());
        let digit_count = count_common_digits(first_key, last_key);
        self.push_child_tasks(index, digit_count, |_| &Node::EMPTY);
    }

    /// Builds the branch of a task that has child tasks, which must be complete.
    #[inline(always)]
    fn build_branch(&mut self, index: usize) {
        let child_range = widen_range(&self.tasks[index].children);
        if (self.tasks[child_range.clone()].iter()).all(|child| child.new.is_none()) {
            return;
        }
        let (earlier, children) = self.tasks[..child_range.end].split_at_mut(child_range.start);
        let task = &mut earlier[index];
        let digit_count = task.digit_count.into();
        let mut new_parent;
        let source = match task.old_block.get_branch() {
            Some(old) if old.path.get_digit_count() == digit_count => {
                self.edit.replace_block(&task.old_block);
                old
            }
            old => {
                let key = self.records[task.records.start as usize].record.get_key();
                new_parent = Branch::new(Path::new(key, digit_count));
                if let Some(old) = old {
                    let digit = new_parent.path.get_next_digit(&old.path.get_first_key().0);
                    // SAFETY: if a child task has replaced the node, its result overwrites this.
                    new_parent.children[digit] = unsafe { task.old.copy_pointer() };
                    new_parent.counts = old.counts;
                }
                &new_parent
            }
        };
        let mut count_change = Counts::default();
        let block = self.edit.allocator.allocate_branch(source, |branch| {
            for child in children {
                if let Some(node) = child.new.take() {
                    branch.children[usize::from(child.digit)] = node;
                    count_change += child.count_change;
                }
            }
            branch.counts += count_change;
        });
        task.count_change += count_change;
        self.unhashed.push((index, block));
    }
}
