//! The copy-on-write join of sorted records into a trie.
//!
//! The top of the trie divides the records among disjoint subtrees. Those are joined in groups
//! that fit in a cache, by several threads if there are many. The result does not depend on them.
#![expect(unsafe_code, reason = "the new trie shares nodes through raw pointers")]

mod group;

use std::sync::{Arc, LazyLock};
use std::thread;

use group::{GroupJoin, KeyedRecord, Task};
use parking_lot::Mutex;

use crate::encoding::EncodedRecord;
use crate::node::Node;
use crate::pool::LocalPool;
use crate::version::{Edit, Version};

/// Bounds the records, and so the temporary memory, of one pass over the trie.
pub(crate) const MAX_PASS_RECORD_COUNT: usize = 1 << 14;
/// The branches on the paths to this many records fit in a level 2 cache.
const MAX_GROUP_RECORD_COUNT: usize = 384;
/// A pass uses at most one thread per this many records, which take about a millisecond.
const MIN_THREAD_RECORD_COUNT: usize = 1500;

/// More threads cost much more CPU time (`journal/116-parallel-join.md`).
static MAX_THREAD_COUNT: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |count| count.get().min(2)));

/// Joins `records`, which have strictly increasing keys, into `version`. Returns `None` if that dominates
/// them, and whether it may dominate any of them.
pub(crate) fn join_records<'a>(
    version: Option<&Arc<Version>>,
    records: impl Iterator<Item = EncodedRecord<'a>>,
) -> (Option<Arc<Version>>, bool) {
    let mut records = records.map(KeyedRecord::new).peekable();
    let mut edit = Edit::new(version, LocalPool::new());
    let mut root = None;
    while records.peek().is_some() {
        let records = records.by_ref().take(MAX_PASS_RECORD_COUNT).collect();
        let old_root = root
            .as_ref()
            .unwrap_or(version.map_or(&Node::EMPTY, |version| version.get_root()));
        root = join_pass(old_root, records, &mut edit).or(root);
    }
    let may_have_lost_record = edit.may_have_lost_record;
    // SAFETY: a node is the subject of one task of a pass, which replaces it exactly if its
    // result lacks it. Every changed result becomes a child of its parent task's result.
    let version = root.map(|root| unsafe { edit.finish(root) });
    (version, may_have_lost_record)
}

/// Returns `None` if `root` dominates `records`.
fn join_pass<'a>(root: &'a Node, records: Vec<KeyedRecord<'a>>, edit: &mut Edit) -> Option<Node> {
    let thread_count = (records.len() / MIN_THREAD_RECORD_COUNT).min(*MAX_THREAD_COUNT);
    let mut top = GroupJoin::new(edit);
    top.add_subtree(root, &records);
    let levels = top.descend_levels(MAX_GROUP_RECORD_COUNT + 1);

    let subtrees = (top.tasks.iter_mut())
        .filter(|task| task.get_record_range().len() <= MAX_GROUP_RECORD_COUNT);
    let subtrees = Mutex::new(subtrees.peekable());
    let join_groups = |edit: &mut Edit| {
        let mut group = GroupJoin::new(edit);
        loop {
            let mut tasks = take_group(&mut subtrees.lock());
            if tasks.is_empty() {
                return;
            }
            group.complete_tasks(&mut tasks, &top.records);
        }
    };
    thread::scope(|scope| {
        let start_worker = |_| {
            let mut edit = top.edit.split_edit(LocalPool::new());
            let run_worker = move || {
                join_groups(&mut edit);
                edit
            };
            // If a thread cannot start, the others take its groups.
            let builder = thread::Builder::new().name("join".into());
            builder.spawn_scoped(scope, run_worker).ok()
        };
        let workers: Vec<_> = (1..thread_count).filter_map(start_worker).collect();
        join_groups(top.edit);
        for worker in workers {
            top.edit
                .merge_edit(worker.join().expect("a join does not panic"));
        }
    });

    top.build_levels(levels);
    top.tasks[0].new.take()
}

fn take_group<'a, 'b>(
    subtrees: &mut std::iter::Peekable<impl Iterator<Item = &'b mut Task<'a>>>,
) -> Vec<&'b mut Task<'a>> {
    let mut record_count = 0;
    let take_subtree = || {
        record_count += subtrees.peek()?.get_record_range().len();
        subtrees.next_if(|_| record_count <= MAX_GROUP_RECORD_COUNT)
    };
    std::iter::from_fn(take_subtree).collect()
}
