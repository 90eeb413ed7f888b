//! The wall-clock slots that a node has signed in one term. Two that overlap would end its
//! announcements for that term, so a step of the clock must not cause any.

use std::collections::VecDeque;
use std::ops::Range;

use curlew_safety::MAX_CLOCK_OFFSET_US;

/// Exceeds the slot of a full batch. Slots that are closer than this form one span.
const MIN_GAP_US: u64 = 2_100_000;
const MAX_SPAN_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct SignedSlots {
    spans_us: VecDeque<Range<u64>>,
}

impl SignedSlots {
    /// Returns the start of the next slot, or `None` while the clock repeats a time that has slots.
    pub fn find_start_us(&self, unix_us: u64) -> Option<u64> {
        // The wall clock may run a little slower than the monotonic one.
        let start_us = (self.spans_us.back().map(|span| span.end))
            .filter(|end| (unix_us..unix_us.saturating_add(MAX_CLOCK_OFFSET_US)).contains(end))
            .unwrap_or(unix_us);
        let is_clear = |span: &Range<u64>| {
            span.end <= start_us || span.start >= start_us.saturating_add(MIN_GAP_US)
        };
        self.spans_us.iter().all(is_clear).then_some(start_us)
    }

    pub fn insert(&mut self, slot_us: Range<u64>) {
        match self.spans_us.back_mut() {
            Some(span)
                if (span.end..span.end.saturating_add(MIN_GAP_US)).contains(&slot_us.start) =>
            {
                span.end = slot_us.end
            }
            _ => self.spans_us.push_back(slot_us),
        }
        if self.spans_us.len() > MAX_SPAN_COUNT {
            self.spans_us.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sign_no_overlapping_slots_and_resume_soon_after_clock_steps() {
        for step_ms in [-3_600_000, -3000, -1000, -400, 1000, 3_600_000] {
            let (mut slots, mut signed) = (SignedSlots::default(), Vec::<Range<u64>>::new());
            for time_ms in (0..30_000).step_by(75) {
                let offset_ms = if (5000..15_000).contains(&time_ms) {
                    step_ms
                } else {
                    0
                };
                let start_us =
                    slots.find_start_us((10_000_000_i64 + time_ms + offset_ms) as u64 * 1000);
                let Some(start_us) = start_us else {
                    assert!(
                        time_ms % 10_000 >= 5000 && time_ms % 10_000 < 8100,
                        "step_ms {step_ms}, time_ms {time_ms}"
                    );
                    continue;
                };
                let slot = start_us..start_us + 60_000;
                assert!(
                    signed
                        .iter()
                        .all(|other| other.end <= slot.start || slot.end <= other.start)
                );
                slots.insert(slot.clone());
                signed.push(slot);
            }
        }
    }
}
