//! Timers with the resolution of the load's time step.

use std::collections::BTreeMap;
use std::time::Duration;

/// The time step of the clients.
pub const STEP: Duration = Duration::from_millis(2);

/// By due time, in units of `STEP`.
pub struct Timers<T>(BTreeMap<u128, Vec<T>>);

impl<T> Default for Timers<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Timers<T> {
    pub fn insert(&mut self, time: Duration, value: T) {
        let index = time.as_nanos().div_ceil(STEP.as_nanos());
        self.0.entry(index).or_default().push(value);
    }

    pub fn take_due(&mut self, now: Duration) -> Vec<T> {
        let due = self
            .0
            .extract_if(..=now.as_nanos() / STEP.as_nanos(), |_, _| true);
        due.flat_map(|(_, values)| values).collect()
    }
}
