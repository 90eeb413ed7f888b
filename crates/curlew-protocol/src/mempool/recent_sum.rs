//! A sum over a sliding time window.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;

/// The sum of the amounts that were added within a scaled `timeout`.
pub(super) struct RecentSum {
    timeout: Duration,
    samples: VecDeque<(Duration, usize)>,
    sum: usize,
}

impl RecentSum {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            samples: VecDeque::new(),
            sum: 0,
        }
    }

    pub fn add_amount(&mut self, amount: usize, now: Duration) {
        self.samples.push_back((now, amount));
        self.sum += amount;
    }

    pub fn remove_expired(&mut self, context: &Context) {
        while let Some((_, amount)) =
            (self.samples).pop_front_if(|(time, _)| context.has_expired(*time, self.timeout))
        {
            self.sum -= amount;
        }
    }

    pub fn get_sum(&self) -> usize {
        self.sum
    }
}
