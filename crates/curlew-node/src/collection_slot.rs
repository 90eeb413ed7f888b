//! Holds the prepared tombstone collection of the last plan, which keeps that work out of the commit gap.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_table::{PreparedCollection, Table};
use parking_lot::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};

/// The changes of this interval are all that remains to be joined while writes are stopped.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct State {
    collection: Option<PreparedCollection>,
    replacement_count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct CollectionSlot(Arc<Mutex<State>>);

impl CollectionSlot {
    /// Returns the task that advances `collection` to each result of `get_table`, and frees it after `lifetime`.
    pub fn replace_collection(
        &self,
        collection: Option<PreparedCollection>,
        lifetime: Duration,
        get_table: impl Fn() -> Option<Table> + Send + 'static,
    ) -> JoinHandle<()> {
        let (slot, mut state) = (self.clone(), self.0.lock());
        let replacement_count = state.replacement_count + 1;
        *state = State {
            collection,
            replacement_count,
        };
        let deadline = Instant::now() + lifetime;
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(ADVANCE_INTERVAL).await;
                let (slot, table) = (slot.clone(), get_table());
                let advance_collection = move || {
                    let mut state = slot.0.lock();
                    (state.replacement_count == replacement_count).then_some(())?;
                    state.collection.take_if(|_| Instant::now() >= deadline);
                    state.collection.as_mut()?.advance_base(&table?);
                    Some(())
                };
                if !matches!(spawn_blocking(advance_collection).await, Ok(Some(()))) {
                    return;
                }
            }
        })
    }

    pub fn use_collection<T>(
        &self,
        function: impl FnOnce(&mut Option<PreparedCollection>) -> T,
    ) -> T {
        function(&mut self.0.lock().collection)
    }
}

#[cfg(test)]
mod tests {
    use curlew_table::Collection;

    use super::*;

    #[tokio::test]
    async fn free_collection_only_at_end_of_its_own_lifetime() {
        let slot = CollectionSlot::default();
        let replace_collection = |lifetime| {
            slot.replace_collection(
                Some(PreparedCollection::new(
                    Table::default(),
                    Collection::from_epoch(2),
                )),
                lifetime,
                || Some(Table::default()),
            )
        };
        let first_expiry = replace_collection(Duration::ZERO);
        replace_collection(Duration::from_secs(3600));
        first_expiry.await.unwrap();
        assert!(slot.use_collection(|collection| collection.is_some()));
        replace_collection(Duration::ZERO).await.unwrap();
        assert!(slot.use_collection(|collection| collection.is_none()));
    }
}
