//! Bounds the undecided work that one ingress has admitted, and shares it fairly among operators.
//!
//! The window is the cost that was decided during the last [`TARGET_LATENCY`], times the node's headroom,
//! and at least an equal share of what the cluster can process in that time. By Little's law, it shrinks
//! only while requests take longer than that and the node is busy.
//! Costs are in the unit of `WireRequest::get_cost`.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use curlew_types::{DELTA, OperatorId};

use super::Load;
use crate::tuning::TARGET_LATENCY;

/// 72,000 requests of one update.
const MAX_WINDOW: usize = 792_000;

/// Of a request with one update.
const BYTES_PER_COST: usize = 10;

/// An admitted request's part of the window, until [`Admission::complete`] or [`Admission::cancel`].
#[derive(Debug)]
#[must_use]
pub struct AdmissionPermit {
    operator: OperatorId,
    cost: usize,
    uses_slot: bool,
}

#[derive(Debug, Default)]
pub struct Admission {
    node_count: usize,
    load: Load,
    /// The time and cost of the decisions within [`TARGET_LATENCY`], and their sum.
    decisions: VecDeque<(Duration, usize)>,
    decided_cost: usize,
    /// The cost in the window by operator, and its sum.
    operator_costs: HashMap<OperatorId, usize, foldhash::fast::RandomState>,
    undecided_cost: usize,
    /// Whether a large request is admitted outside the window.
    is_slot_used: bool,
    credit: usize,
    credit_updated_at: Duration,
    /// The highest `undecided_cost` at a decision since `credit_updated_at`.
    peak_cost: usize,
}

impl Admission {
    pub fn new(node_count: usize) -> Self {
        let mut admission = Self {
            node_count,
            ..Self::default()
        };
        admission.credit = admission.get_window();
        admission
    }

    pub fn get_window(&self) -> usize {
        let share = self.load.get_window_bytes() / BYTES_PER_COST / self.node_count;
        ((self.decided_cost as f64 * self.load.headroom) as usize)
            .max(share)
            .min(MAX_WINDOW)
    }

    pub fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    /// An operator may add a request while its undecided cost is below this value. It is a limit and
    /// reserves nothing, so idle clients take no capacity.
    pub fn get_credit(&self) -> usize {
        self.credit
    }

    /// A refusal changes no limit, and neither does a permit that is cancelled at the same `now`. So
    /// a caller can test a request before it has verified the `operator`.
    pub fn try_admit(
        &mut self,
        operator: OperatorId,
        cost: usize,
        now: Duration,
    ) -> Option<AdmissionPermit> {
        self.update_limits(now);
        let own_cost = self.operator_costs.get(&operator).copied().unwrap_or(0);
        if own_cost >= self.credit {
            return None;
        }
        // Half of an equal share is available even in a full window.
        let operator_count = self.operator_costs.len() + usize::from(own_cost == 0);
        let guaranteed_cost = self.get_window() / (2 * operator_count);
        let uses_slot =
            self.undecided_cost + cost > self.get_window() && own_cost + cost > guaranteed_cost;
        if !uses_slot {
            self.operator_costs.insert(operator, own_cost + cost);
            self.undecided_cost += cost;
        } else if cost > guaranteed_cost && !self.is_slot_used {
            self.is_slot_used = true;
        } else {
            return None;
        }
        Some(AdmissionPermit {
            operator,
            cost,
            uses_slot,
        })
    }

    /// Releases the permit of a request that was decided at `now`.
    pub fn complete(&mut self, permit: AdmissionPermit, now: Duration) {
        self.peak_cost = self.peak_cost.max(self.undecided_cost);
        self.decided_cost += permit.cost;
        match self.decisions.back_mut() {
            Some((time, cost)) if *time >= now => *cost += permit.cost,
            _ => self.decisions.push_back((now, permit.cost)),
        }
        self.cancel(permit);
    }

    /// Releases the permit of a request that was not decided.
    pub fn cancel(&mut self, permit: AdmissionPermit) {
        if permit.uses_slot {
            self.is_slot_used = false;
        } else if let Some(own_cost) = self.operator_costs.get_mut(&permit.operator) {
            self.undecided_cost -= permit.cost;
            *own_cost -= permit.cost;
            if *own_cost == 0 {
                self.operator_costs.remove(&permit.operator);
            }
        }
    }

    /// Once per Δ, moves the credit toward the max-min fair share of five eighths of the window. So a
    /// few heavy operators cause a shorter queue than an overload by all.
    fn update_limits(&mut self, now: Duration) {
        while let Some((_, cost)) = self
            .decisions
            .pop_front_if(|(time, _)| *time + TARGET_LATENCY <= now)
        {
            self.decided_cost -= cost;
        }
        if now < self.credit_updated_at + DELTA {
            return;
        }
        self.credit_updated_at = now;
        let peak_cost = std::mem::take(&mut self.peak_cost).max(self.undecided_cost);
        let (window, target_cost) = (self.get_window(), self.get_window() * 5 / 8);
        let credit = match self.operator_costs.values().max() {
            Some(largest_cost) if peak_cost > target_cost => self.credit.min(largest_cost * 7 / 8),
            _ => self.credit * target_cost / peak_cost.max(1),
        };
        self.credit = credit.clamp(window.div_ceil(self.operator_costs.len().max(1)), window);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL_COST: usize = 11;
    const STEP: Duration = Duration::from_millis(10);
    const UNLIMITED: usize = usize::MAX;

    /// An ingress before a queue that serves `cost_per_second`, followed by a fixed `delay`.
    struct Model {
        admission: Admission,
        cost_per_second: usize,
        delay: Duration,
        now: Duration,
        queue_empty_at: Duration,
        undecided: VecDeque<(Duration, AdmissionPermit)>,
        latency: Duration,
    }

    impl Model {
        fn new(node_count: usize, cost_per_second: usize, delay_ms: u64) -> Self {
            let mut admission = Admission::new(node_count);
            admission.set_load(Load {
                headroom: 1.0,
                ..Load::default()
            });
            Self {
                admission,
                cost_per_second,
                delay: Duration::from_millis(delay_ms),
                now: Duration::ZERO,
                queue_empty_at: Duration::ZERO,
                undecided: VecDeque::new(),
                latency: Duration::ZERO,
            }
        }

        /// `loads` holds each operator's request cost and requests per step. Returns each operator's
        /// admitted requests per second.
        fn run_loads(&mut self, loads: &[(usize, usize)], duration_s: usize) -> Vec<usize> {
            let mut counts = vec![0; loads.len()];
            for _ in 0..100 * duration_s {
                self.now += STEP;
                while let Some((_, permit)) =
                    self.undecided.pop_front_if(|(time, _)| *time <= self.now)
                {
                    self.admission.complete(permit, self.now);
                }
                for (operator, &(cost, request_count)) in loads.iter().enumerate() {
                    let is_admitted = |_: &usize| self.submit_request(operator as OperatorId, cost);
                    counts[operator] += (0..request_count).take_while(is_admitted).count();
                }
            }
            counts.iter().map(|count| count / duration_s).collect()
        }

        fn submit_request(&mut self, operator: OperatorId, cost: usize) -> bool {
            let Some(permit) = self.admission.try_admit(operator, cost, self.now) else {
                return false;
            };
            let service_time = Duration::from_secs_f64(cost as f64 / self.cost_per_second as f64);
            self.queue_empty_at = self.queue_empty_at.max(self.now) + service_time;
            self.latency = self.queue_empty_at + self.delay - self.now;
            self.undecided.push_back((self.now + self.latency, permit));
            true
        }
    }

    #[test]
    fn admit_300_small_requests_without_any_decision() {
        for (node_count, expected) in [(120, 300), (16, 2250)] {
            let mut model = Model::new(node_count, 1, 0);
            assert_eq!(model.run_loads(&[(SMALL_COST, UNLIMITED)], 1), [expected]);
        }
    }

    #[test]
    fn grow_to_offered_rate_within_two_seconds() {
        for (node_count, load) in [
            (8, (SMALL_COST, 430)),
            (16, (1010, 2)),
            (120, (SMALL_COST, 25)),
        ] {
            let mut model = Model::new(node_count, 2_000_000, 250);
            model.run_loads(&[load], 2);
            assert_eq!(
                model.run_loads(&[load], 2),
                [100 * load.1],
                "node_count {node_count}"
            );
        }
    }

    #[test]
    fn grow_for_large_requests_that_exceed_target_latency_without_queue() {
        let mut model = Model::new(120, 2_000_000, 850);
        model.admission.set_load(Load::default());
        let loads = [(10_010, UNLIMITED)];
        model.run_loads(&loads, 3);
        // Each of the seven streams of a rewrite at 200,000 updates/s carries three requests per second.
        assert!(model.run_loads(&loads, 2)[0] >= 3);
    }

    #[test]
    fn keep_throughput_and_bound_latency_when_capacity_halves() {
        let mut model = Model::new(120, 0, 200);
        for cost_per_second in [220_000, 110_000] {
            model.cost_per_second = cost_per_second;
            let loads = [(SMALL_COST, UNLIMITED); 10];
            model.run_loads(&loads, 5);
            let rates = model.run_loads(&loads, 5);
            let fair_rate = cost_per_second / SMALL_COST / loads.len();
            assert!(
                rates.iter().all(|&rate| rate > fair_rate * 9 / 10),
                "{rates:?}"
            );
            assert!(
                model.latency <= TARGET_LATENCY + STEP,
                "{:?}",
                model.latency
            );
        }
    }

    #[test]
    fn never_refuse_small_operator_beside_bulk_writer() {
        for bulk_cost in [SMALL_COST, 1010, 10_010] {
            let mut model = Model::new(120, 200_000, 200);
            let loads = [(bulk_cost, UNLIMITED), (SMALL_COST, 1)];
            assert_eq!(model.run_loads(&loads, 5)[1], 100, "bulk_cost {bulk_cost}");
            let rates = model.run_loads(&loads, 5);
            assert_eq!(rates[1], 100, "bulk_cost {bulk_cost}");
            assert!(
                rates[0] * bulk_cost > 180_000,
                "bulk_cost {bulk_cost}: {rates:?}"
            );
        }
    }

    #[test]
    fn give_later_operator_an_equal_share() {
        let mut model = Model::new(16, 110_000, 200);
        model.run_loads(&[(SMALL_COST, UNLIMITED)], 5);
        let loads = [(SMALL_COST, UNLIMITED), (10 * SMALL_COST, UNLIMITED)];
        model.run_loads(&loads, 1);
        let rates = model.run_loads(&loads, 4);
        assert!(rates[0] > 4500 && rates[1] > 450, "{rates:?}");
    }

    #[test]
    fn admit_quiet_operator_after_window_falls_below_undecided_cost() {
        let mut model = Model::new(16, 1_000_000, 200);
        model.run_loads(&[(1010, UNLIMITED)], 5);
        model.now += TARGET_LATENCY;
        assert!(!model.submit_request(0, SMALL_COST));
        assert!(model.admission.undecided_cost > 4 * model.admission.get_window());
        assert!(model.submit_request(1, SMALL_COST));
    }

    #[test]
    fn follow_service_rate_without_any_decision() {
        let mut admission = Admission::new(120);
        for (bytes_per_second, expected_window) in [(4_500_000.0, 3000), (300_000.0, 200)] {
            admission.set_load(Load {
                bytes_per_second,
                headroom: 1.0,
            });
            assert_eq!(admission.get_window(), expected_window);
        }
    }

    #[test]
    fn admit_one_request_larger_than_window() {
        let mut model = Model::new(120, 1, 0);
        assert!(model.submit_request(0, 10_010));
        assert!(!model.submit_request(1, 10_010));
        assert_eq!(model.run_loads(&[(SMALL_COST, UNLIMITED)], 1), [300]);
    }
}
