//! One node's cores, shared between its threads in proportion to their scheduler weights.

use std::collections::VecDeque;
use std::time::Duration;

use super::costs::Cost;

/// The thread pools of a node, by descending scheduler weight.
#[derive(Clone, Copy)]
pub enum Pool {
    Protocol,
    Mesh,
    Api,
    Handshakes,
    Responses,
    Admission,
    Verification,
    Jobs,
}

pub const POOL_NAMES: [&str; POOLS.len()] = [
    "protocol",
    "mesh",
    "api",
    "handshakes",
    "responses",
    "admission",
    "verification",
    "jobs",
];

/// The thread count and the Linux scheduler weight of each [`Pool`].
const POOLS: [(usize, f64); 8] = [
    (1, 1024.0),
    (1, 1024.0),
    (2, 335.0),
    (1, 335.0),
    (1, 335.0),
    (4, 335.0),
    (4, 335.0),
    (3, 335.0),
];

struct Work<T> {
    remaining_s: f64,
    /// The most cores that it can use.
    parallelism: f64,
    /// The cores that it uses now.
    rate: f64,
    output: T,
}

/// Each pool starts its work in order of submission.
pub struct Processor<T> {
    queues: [VecDeque<Work<T>>; POOLS.len()],
    updated_at: Duration,
}

impl<T> Processor<T> {
    pub fn new() -> Self {
        Self {
            queues: Default::default(),
            updated_at: Duration::ZERO,
        }
    }

    /// The work makes no progress before the next [`Self::assign_cores`].
    pub fn push_work(&mut self, pool: Pool, cost: Cost, output: T) {
        self.queues[pool as usize].push_back(Work {
            remaining_s: cost.processor_time.as_secs_f64(),
            parallelism: (cost.processor_time.div_duration_f64(cost.elapsed_time)).max(1.0),
            rate: 0.0,
            output,
        });
    }

    pub fn dump(&self) -> Vec<u32> {
        self.queues.iter().map(|q| (q.iter().map(|w| w.remaining_s).sum::<f64>() * 1000.0) as u32).collect()
    }

    pub fn is_idle(&self, pool: Pool) -> bool {
        self.queues[pool as usize].is_empty()
    }

    fn iter_running(&mut self) -> impl Iterator<Item = (&mut Work<T>, f64)> {
        (self.queues.iter_mut().zip(POOLS)).flat_map(|(queue, (thread_count, weight))| {
            (queue.iter_mut().take(thread_count)).map(move |work| {
                let weight = weight * work.parallelism;
                (work, weight)
            })
        })
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        for (work, _) in self.iter_running() {
            work.remaining_s = (work.remaining_s - work.rate * elapsed_s).max(0.0);
        }
    }

    pub fn pop_finished(&mut self, now: Duration) -> Option<T> {
        self.advance_time(now);
        (self.queues.iter_mut().zip(POOLS)).find_map(|(queue, (thread_count, _))| {
            let index =
                (queue.iter().take(thread_count)).position(|work| work.remaining_s == 0.0)?;
            Some(queue.remove(index)?.output)
        })
    }

    /// No work makes progress before the next [`Self::assign_cores`].
    pub fn suspend_threads(&mut self, now: Duration) {
        self.advance_time(now);
        self.iter_running().for_each(|(work, _)| work.rate = 0.0);
    }

    /// Divides `core_count` between the running threads. Returns the time of the next completion.
    pub fn assign_cores(&mut self, mut core_count: f64, now: Duration) -> Option<Duration> {
        self.advance_time(now);
        let mut total_weight: f64 = self.iter_running().map(|(_, weight)| weight).sum();
        let durations = self.iter_running().map(|(work, weight)| {
            work.rate = (core_count * weight / total_weight).min(work.parallelism);
            core_count -= work.rate;
            total_weight -= weight;
            Duration::from_secs_f64(work.remaining_s / work.rate)
        });
        Some(now + durations.min()? + Duration::from_nanos(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the completion time of each of `pools`' work of 100 ms, in milliseconds.
    fn run_work<const COUNT: usize>(core_count: f64, pools: [Pool; COUNT]) -> [u128; COUNT] {
        let (mut processor, mut now) = (Processor::new(), Duration::ZERO);
        for (index, pool) in pools.into_iter().enumerate() {
            processor.push_work(pool, Duration::from_millis(100).into(), index);
        }
        let mut times_ms = [0; COUNT];
        while let Some(time) = processor.assign_cores(core_count, now) {
            now = time;
            while let Some(index) = processor.pop_finished(now) {
                times_ms[index] = now.as_millis();
            }
        }
        times_ms
    }

    #[test]
    fn limit_work_by_threads_cores_and_weights() {
        assert_eq!(run_work(8.0, [Pool::Protocol; 2]), [100, 200]);
        assert_eq!(run_work(8.0, [Pool::Jobs; 4]), [100, 100, 100, 200]);
        assert_eq!(run_work(0.5, [Pool::Jobs; 2]), [400, 400]);
        assert_eq!(run_work(1.0, [Pool::Jobs, Pool::Protocol]), [200, 132]);
    }
}
