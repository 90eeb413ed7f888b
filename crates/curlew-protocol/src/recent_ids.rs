//! A bounded map of the most recently inserted ids.

use curlew_types::Hash;
use foldhash::HashMap;

/// Holds between one and two times `capacity`, in the unit of the inserted weights.
pub(crate) struct RecentIds<V> {
    current: HashMap<Hash, V>,
    previous: HashMap<Hash, V>,
    current_weight: usize,
    capacity: usize,
}

impl<V> RecentIds<V> {
    pub fn new(capacity: usize) -> Self {
        Self {
            current: HashMap::default(),
            previous: HashMap::default(),
            current_weight: 0,
            capacity,
        }
    }

    pub fn get(&self, id: &Hash) -> Option<&V> {
        self.current.get(id).or_else(|| self.previous.get(id))
    }

    /// Returns whether `id` is new.
    pub fn insert(&mut self, id: Hash, value: V, weight: usize) -> bool {
        if self.get(&id).is_some() {
            return false;
        }
        if self.current_weight >= self.capacity {
            self.previous.clear();
            std::mem::swap(&mut self.previous, &mut self.current);
            self.current_weight = 0;
        }
        self.current_weight += weight;
        self.current.insert(id, value);
        true
    }
}
