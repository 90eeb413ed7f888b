//! Tables that share nodes, and that several threads derive, read and drop in any order.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use curlew_table::{Delta, Record, Table, release_idle_memory, release_unused_memory};
use parking_lot::Mutex;
use rand::prelude::*;

use crate::model::{Model, build_table, generate_record, generate_records, is_kept};

const THREAD_COUNT: u64 = 4;
const STEP_COUNT: usize = 400;
const SLOT_COUNT: usize = 12;

#[derive(Clone, Default)]
struct ModeledTable {
    table: Table,
    expected_records: Arc<[Record]>,
}

impl ModeledTable {
    /// Reads every node.
    fn check_contents(&self) {
        assert!(self.table.iter().eq(self.expected_records.iter().cloned()));
        assert_eq!(self.table.get_record_count(), self.expected_records.len());
        assert_eq!(self.table, build_table(&self.expected_records));
    }

    /// Pairs `table` with the model's join of this table and `records`.
    fn expect_join(&self, table: Table, records: &[Record]) -> Self {
        let model = Model::new(self.expected_records.iter().chain(records));
        Self {
            table,
            expected_records: model.to_records().into(),
        }
    }

    fn join_delta(&self, records: &[Record]) -> Self {
        let delta = Delta::from_iter(records.iter().cloned());
        self.expect_join(self.table.join_delta(&delta), records)
    }

    /// Joins one record at a time, forks each version, and drops versions in random order.
    fn join_chain(&self, rng: &mut SmallRng) -> Self {
        let records = generate_records(rng.random(), rng.random_range(0..60));
        let (mut table, mut versions) = (self.table.clone(), Vec::new());
        for record in &records {
            table.extend([record.clone()]);
            versions.extend([table.join_records([generate_record(rng)]), table.clone()]);
            versions.retain(|_| rng.random_bool(0.8));
        }
        self.expect_join(table, &records)
    }

    fn remove_tombstones(&self, minimum_epoch: u64) -> Self {
        let kept_records =
            (self.expected_records.iter()).filter(|record| is_kept(record, minimum_epoch));
        Self {
            table: self.table.remove_tombstones(minimum_epoch),
            expected_records: kept_records.cloned().collect(),
        }
    }

    /// Unwinds through a join and through two descendants of this table.
    fn unwind_join(&self, rng: &mut SmallRng) {
        let result = catch_unwind(AssertUnwindSafe(|| {
            let child = self.table.join_records(generate_records(rng.random(), 20));
            let grandchild = child.join_records(generate_records(rng.random(), 20));
            grandchild.join_records(std::iter::from_fn(|| resume_unwind(Box::new(()))))
        }));
        assert!(result.is_err());
        self.check_contents();
    }
}

fn replace_random_slot(slots: &[Mutex<ModeledTable>], rng: &mut SmallRng) {
    let [parent, other] = [(); 2].map(|()| slots.choose(rng).unwrap().lock().clone());
    let child = match rng.random_range(0..100) {
        // Enough records for a join on two threads.
        0 => parent.join_delta(&generate_records(rng.random(), 12_000)),
        1..20 => ModeledTable::default().join_delta(&generate_records(rng.random(), 300)),
        20..30 => parent.remove_tombstones(rng.random_range(0..4)),
        30..40 => parent.expect_join(parent.table.join(&other.table), &other.expected_records),
        _ => parent.join_chain(rng),
    };
    let replaced = std::mem::replace(&mut *slots.choose(rng).unwrap().lock(), child);
    match rng.random_range(0..10) {
        0 => release_unused_memory(),
        1 => release_idle_memory(),
        2 => parent.unwind_join(rng),
        _ => drop(parent),
    }
    replaced.check_contents();
}

#[test]
fn forked_tables_equal_their_models_while_other_threads_drop_versions() {
    let oldest = ModeledTable::default().join_delta(&generate_records(0, 1000));
    let slots = &[(); SLOT_COUNT].map(|()| Mutex::new(oldest.clone()));
    std::thread::scope(|scope| {
        for seed in 0..THREAD_COUNT {
            let mut rng = SmallRng::seed_from_u64(seed);
            scope.spawn(move || (0..STEP_COUNT).for_each(|_| replace_random_slot(slots, &mut rng)));
        }
    });
    oldest.check_contents();
    drop(oldest);
    slots.iter().for_each(|slot| slot.lock().check_contents());
}
