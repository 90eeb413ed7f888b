//! A bounded map of the most recently inserted request ids.

use curlew_types::RequestId;
use foldhash::HashMap;

/// Holds between one and two times `capacity`, in the unit of the inserted weights.
pub(super) struct RecentIds<V> {
    current: HashMap<RequestId, V>,
    previous: HashMap<RequestId, V>,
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

    pub fn get(&self, id: &RequestId) -> Option<&V> {
        self.current.get(id).or_else(|| self.previous.get(id))
    }

    /// Returns whether `id` is new.
    pub fn insert(&mut self, id: RequestId, value: V, weight: usize) -> bool {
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
