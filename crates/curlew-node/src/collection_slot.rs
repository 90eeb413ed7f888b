//! Holds the prepared tombstone collection of the last plan, which keeps that work out of the commit gap.

use std::sync::Arc;
use std::time::Duration;

use curlew_table::PreparedCollection;
use parking_lot::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};

#[derive(Default)]
struct State {
    collection: Option<PreparedCollection>,
    replacement_count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct CollectionSlot(Arc<Mutex<State>>);

impl CollectionSlot {
    /// Returns the task that frees `collection` after `lifetime`.
    pub fn replace_collection(
        &self,
        collection: Option<PreparedCollection>,
        lifetime: Duration,
    ) -> JoinHandle<()> {
        let (slot, mut state) = (self.clone(), self.0.lock());
        let replacement_count = state.replacement_count + 1;
        *state = State {
            collection,
            replacement_count,
        };
        let free_collection = move || {
            let mut state = slot.0.lock();
            if state.replacement_count == replacement_count {
                state.collection = None;
            }
        };
        tokio::spawn(async move {
            tokio::time::sleep(lifetime).await;
            spawn_blocking(free_collection).await.ok();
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
    use curlew_table::{Collection, Table};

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
