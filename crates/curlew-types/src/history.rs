//! The recent changes from which lagging readers are served.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Adoption, Certificate, Change, Height, WireCertificate};

/// Default retention by header timestamp.
const DEFAULT_MAX_AGE: Duration = Duration::from_secs(60);
/// Default memory limit: about a minute at 20,000 updates per second.
const DEFAULT_MAX_BYTES: usize = 32 << 20;

#[derive(Clone, Debug)]
struct Step {
    base: Height,
    certificate: Certificate,
    change: Change,
    byte_count: usize,
    /// `ViewHistory::pushed_record_count` before this step.
    record_offset: u64,
}

/// A gapless chain of the newest adoptions, without their tables.
#[derive(Clone, Debug)]
pub struct ViewHistory {
    steps: VecDeque<Step>,
    pushed_record_count: u64,
    byte_count: usize,
    max_age: Duration,
    max_bytes: usize,
}

impl Default for ViewHistory {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_AGE, DEFAULT_MAX_BYTES)
    }
}

impl ViewHistory {
    pub fn new(max_age: Duration, max_bytes: usize) -> Self {
        Self {
            steps: VecDeque::new(),
            pushed_record_count: 0,
            byte_count: 0,
            max_age,
            max_bytes,
        }
    }

    /// Ignores an adoption that is not above the newest. One whose base is above the newest
    /// leaves a gap, and starts a new chain.
    pub fn push(&mut self, adoption: &Adoption) {
        let certificate = adoption.view.get_certificate().clone();
        if let Some(newest) = self.steps.back().map(|step| step.certificate.get_height()) {
            if certificate.get_height() <= newest {
                return;
            }
            if adoption.base > newest {
                *self = Self::new(self.max_age, self.max_bytes);
            }
        }
        let timestamp_us = certificate.get_header().timestamp_us;
        let byte_count = adoption.change.get_memory_bytes() + size_of::<(Step, WireCertificate)>();
        self.byte_count += byte_count;
        self.steps.push_back(Step {
            base: adoption.base,
            certificate,
            change: adoption.change.clone(),
            byte_count,
            record_offset: self.pushed_record_count,
        });
        self.pushed_record_count += adoption.change.get_record_count() as u64;
        while let Some(oldest) = self.steps.front()
            && (self.byte_count > self.max_bytes
                || oldest.certificate.get_age(timestamp_us) > self.max_age)
        {
            self.byte_count -= oldest.byte_count;
            self.steps.pop_front();
        }
    }

    pub fn get_oldest_base(&self) -> Option<Height> {
        self.steps.front().map(|step| step.base)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }

    /// Each change after the decided table at `height`, oldest first, with the certificate of the
    /// table that it leads to. `None` if they are not all retained.
    pub fn iter_since(
        &self,
        height: Height,
    ) -> Option<impl Iterator<Item = (&Certificate, &Change)>> {
        let steps = self.steps.range(self.find_start(height)?..);
        Some(steps.map(|step| (&step.certificate, &step.change)))
    }

    /// The number of records in [`Self::iter_since`], in logarithmic time.
    pub fn count_records_since(&self, height: Height) -> Option<usize> {
        let first = self.steps.get(self.find_start(height)?);
        Some(first.map_or(0, |step| {
            (self.pushed_record_count - step.record_offset) as usize
        }))
    }

    /// The index of the first step above `height`, if the chain reaches down to `height`.
    fn find_start(&self, height: Height) -> Option<usize> {
        let start = self
            .steps
            .partition_point(|step| step.certificate.get_height() <= height);
        (self.steps.get(start).or(self.steps.back())?.base <= height).then_some(start)
    }
}
