//! Start-time fair queueing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

struct Flow<Item> {
    /// Items with their sizes, indexed by class.
    classes: Vec<VecDeque<(usize, Item)>>,
    item_count: usize,
    size: usize,
    /// The cost that the flow has been charged, on the queue's virtual clock.
    virtual_time: u64,
}

impl<Item> Flow<Item> {
    fn take_item(&mut self, entry: Option<(usize, Item)>) -> Option<Item> {
        let (size, item) = entry?;
        self.item_count -= 1;
        self.size -= size;
        Some(item)
    }
}

/// One FIFO *flow* per key. The flow that has been charged the least goes next, so a key with a
/// backlog does not delay one without. Within a flow, the lowest class goes first.
///
/// An item's *size* counts toward the caller's memory limit. Its *cost* is what the caller passes
/// to [`Self::charge_flow`], which may be known only after the item has been processed.
/// The queue remembers each key until [`Self::remove_flow`].
pub struct FairQueue<Key, Item> {
    flows: BTreeMap<Key, Flow<Item>>,
    /// Exactly the flows with items, in serving order.
    schedule: BTreeSet<(u64, Key)>,
    /// The highest virtual time that has been served.
    virtual_time: u64,
    burst_cost: u64,
    size: usize,
}

impl<Key: Copy + Ord, Item> Default for FairQueue<Key, Item> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<Key: Copy + Ord, Item> FairQueue<Key, Item> {
    /// A flow that uses less than its share accumulates up to `burst_cost`, and is served before
    /// every backlogged flow until it has spent that.
    pub fn new(burst_cost: u64) -> Self {
        Self {
            flows: BTreeMap::new(),
            schedule: BTreeSet::new(),
            virtual_time: burst_cost,
            burst_cost,
            size: 0,
        }
    }

    pub fn push_item(&mut self, key: Key, class: usize, size: usize, item: Item) {
        self.update_flow(key, |flow| {
            if flow.classes.len() <= class {
                flow.classes.resize_with(class + 1, VecDeque::new);
            }
            flow.classes[class].push_back((size, item));
            flow.item_count += 1;
            flow.size += size;
        });
    }

    pub fn pop_item(&mut self) -> Option<(Key, Item)> {
        self.pop_item_if(|_| true)
    }

    /// Removes the next item among the flows whose keys `is_eligible` accepts.
    pub fn pop_item_if(&mut self, mut is_eligible: impl FnMut(Key) -> bool) -> Option<(Key, Item)> {
        let &(virtual_time, key) = self.schedule.iter().find(|(_, key)| is_eligible(*key))?;
        self.virtual_time = self.virtual_time.max(virtual_time);
        let item = self.update_flow(key, |flow| {
            let entry = flow.classes.iter_mut().find_map(VecDeque::pop_front);
            flow.take_item(entry)
        })?;
        Some((key, item))
    }

    /// Removes the item that the flow of `key` would serve last, to enforce a memory limit.
    pub fn evict_item(&mut self, key: Key) -> Option<Item> {
        self.update_flow(key, |flow| {
            let class = flow.classes.iter_mut().rfind(|class| !class.is_empty())?;
            let entry = class.pop_back();
            if class.len() <= class.capacity() / 4 {
                class.shrink_to_fit();
            }
            flow.take_item(entry)
        })
    }

    /// Moves the flow of `key` behind those that have been charged less.
    pub fn charge_flow(&mut self, key: Key, cost: u64) {
        self.update_flow(key, |flow| flow.virtual_time += cost);
    }

    /// Drops the items of `key`, and forgets what it has been charged.
    pub fn remove_flow(&mut self, key: Key) {
        if let Some(flow) = self.flows.remove(&key) {
            self.schedule.remove(&(flow.virtual_time, key));
            self.size -= flow.size;
        }
    }

    /// Returns the key of the backlogged flow with the greatest size.
    pub fn find_largest_flow(&self) -> Option<Key> {
        let keys = self.schedule.iter().map(|&(_, key)| key);
        keys.max_by_key(|&key| self.get_flow_size(key))
    }

    pub fn get_flow_size(&self, key: Key) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.size)
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn is_empty(&self) -> bool {
        self.schedule.is_empty()
    }

    /// Applies `change` to the flow of `key`, and keeps `size` and `schedule` consistent.
    fn update_flow<T>(&mut self, key: Key, change: impl FnOnce(&mut Flow<Item>) -> T) -> T {
        let flow = self.flows.entry(key).or_insert_with(|| Flow {
            classes: Vec::new(),
            item_count: 0,
            size: 0,
            virtual_time: 0,
        });
        self.schedule.remove(&(flow.virtual_time, key));
        self.size -= flow.size;
        flow.virtual_time = flow.virtual_time.max(self.virtual_time - self.burst_cost);
        let result = change(flow);
        self.size += flow.size;
        if flow.item_count > 0 {
            self.schedule.insert((flow.virtual_time, key));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Queue = FairQueue<u8, u64>;

    fn push_items(queue: &mut Queue, key: u8, cost: u64, item_count: usize) {
        (0..item_count).for_each(|_| queue.push_item(key, 0, 1, cost));
    }

    /// Returns the keys of the next `item_count` items, and charges each its value.
    fn serve_items(queue: &mut Queue, item_count: usize) -> Vec<u8> {
        let serve_item = |_| {
            let (key, cost) = queue.pop_item().unwrap();
            queue.charge_flow(key, cost);
            key
        };
        (0..item_count).map(serve_item).collect()
    }

    #[test]
    fn share_cost_equally_between_backlogged_flows() {
        let mut queue = Queue::default();
        push_items(&mut queue, 1, 3, 100);
        push_items(&mut queue, 2, 1, 100);
        assert_eq!(serve_items(&mut queue, 8), [1, 2, 2, 2, 1, 2, 2, 2]);
    }

    #[test]
    fn limit_credit_of_idle_flow_to_burst_cost() {
        let mut queue = Queue::new(3);
        push_items(&mut queue, 1, 1, 100);
        serve_items(&mut queue, 50);
        push_items(&mut queue, 2, 1, 100);
        assert_eq!(serve_items(&mut queue, 8), [2, 2, 2, 2, 1, 2, 1, 2]);
    }

    #[test]
    fn serve_lowest_class_first_and_evict_highest_class_first() {
        let mut queue = Queue::default();
        for (class, item) in [(2, 20), (2, 21), (0, 0), (1, 10)] {
            queue.push_item(1, class, 5, item);
        }
        queue.push_item(2, 0, 19, 99);
        assert_eq!(queue.find_largest_flow(), Some(1));
        assert_eq!(queue.evict_item(1), Some(21));
        assert_eq!((queue.find_largest_flow(), queue.get_size()), (Some(2), 34));
        let items = [(); 4].map(|()| queue.pop_item_if(|key| key == 1));
        assert_eq!(items, [Some((1, 0)), Some((1, 10)), Some((1, 20)), None]);
        queue.remove_flow(2);
        assert!(queue.is_empty() && queue.get_size() == 0);
    }
}
