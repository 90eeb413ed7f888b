//! The bursts in which a hypervisor runs other guests on a machine's cores.

use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

const MEAN_BURST_DURATION: Duration = Duration::from_millis(25);
/// The median of 40 measured hosts lost a fifth as much time as the worst, and a tenth over three quarters.
const RANK_EXPONENT: f64 = 2.3;
/// Spreads consecutive machines evenly over the ranks, at any machine count.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

#[derive(Clone)]
pub struct StealSchedule {
    rng: ChaCha8Rng,
    /// The mean time between two bursts. `None` without steal.
    mean_gap: Option<Duration>,
    burst: Range<Duration>,
}

impl StealSchedule {
    /// The worst machine loses `max_percent` of its time. `seed` chooses which one that is.
    pub fn new(max_percent: u8, seed: u64, machine_index: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let rank = (rng.random::<f64>() + machine_index as f64 * GOLDEN_RATIO_FRACTION).fract();
        rng.set_stream(machine_index as u64 + 1);
        let fraction = f64::from(max_percent) / 100.0 * rank.powf(RANK_EXPONENT);
        Self {
            rng,
            mean_gap: (fraction > 1e-6).then(|| MEAN_BURST_DURATION.mul_f64(curlew_protocol::tuning::knob("BU", 1.0)).mul_f64(1.0 / fraction - 1.0)),
            burst: Duration::ZERO..Duration::ZERO,
        }
    }

    /// Returns the burst that contains `now`, or else the next one. `now` must not decrease.
    pub fn find_burst(&mut self, now: Duration) -> Option<Range<Duration>> {
        let mean_gap = self.mean_gap?;
        while self.burst.end <= now {
            let start = self.burst.end + mean_gap.mul_f64(self.rng.sample(Exp1));
            self.burst = start..start + MEAN_BURST_DURATION.mul_f64(curlew_protocol::tuning::knob("BU", 1.0)).mul_f64(self.rng.sample(Exp1));
        }
        Some(self.burst.clone())
    }

    pub fn is_stolen(&mut self, now: Duration) -> bool {
        (self.find_burst(now)).is_some_and(|burst| burst.contains(&now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_measured_fractions_from_median_and_worst_machines() {
        let mut percents = Vec::from_iter((0..40).map(|index| {
            let mut schedule = StealSchedule::new(38, 1, index);
            let times = (0..100_000).map(Duration::from_millis);
            times.filter(|time| schedule.is_stolen(*time)).count() / 1000
        }));
        percents.sort_unstable();
        for (rank, expected) in [(20, 6..=10), (36, 27..=33), (39, 34..=40)] {
            assert!(expected.contains(&percents[rank]), "{percents:?}");
        }
        assert!(
            StealSchedule::new(0, 1, 0)
                .find_burst(Duration::ZERO)
                .is_none()
        );
    }
}
