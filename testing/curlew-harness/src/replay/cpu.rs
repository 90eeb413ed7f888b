//! CPU time of the machine and of threads, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::thread::JoinHandle;

use anyhow::Result;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

/// Starts a thread whose CPU time the report lists under `name`.
pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let thread = std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(body);
    thread.expect("the process is below its thread limit")
}

fn convert_ticks_to_s(tick_count: u64) -> f64 {
    tick_count as f64 / procfs::ticks_per_second() as f64
}

/// Sums over some CPUs since the machine started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct MachineTime {
    pub busy_s: f64,
    pub idle_s: f64,
    /// Time in which a virtual CPU was runnable and the host ran something else.
    pub steal_s: f64,
}

impl MachineTime {
    pub fn read(cpus: &[usize]) -> Result<Self> {
        let (stats, mut sum) = (KernelStats::current()?, Self::default());
        for time in cpus.iter().filter_map(|cpu| stats.cpu_time.get(*cpu)) {
            let interrupt_ticks = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
            sum.busy_s += convert_ticks_to_s(time.user + time.nice + time.system + interrupt_ticks);
            sum.idle_s += convert_ticks_to_s(time.idle + time.iowait.unwrap_or(0));
            sum.steal_s += convert_ticks_to_s(time.steal.unwrap_or(0));
        }
        Ok(sum)
    }

    /// Returns the stolen fraction of the runnable time since `start`, and the idle fraction of all time.
    pub fn compute_fractions(self, start: Self) -> (f64, f64) {
        let (steal_s, idle_s) = (self.steal_s - start.steal_s, self.idle_s - start.idle_s);
        let runnable_s = (self.busy_s - start.busy_s + steal_s).max(f64::EPSILON);
        (steal_s / runnable_s, idle_s / (runnable_s + idle_s))
    }
}

/// The threads with one name in a set of processes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ThreadUsage {
    /// Their sum since the first sample.
    pub cpu_s: f64,
    /// The most that one of them used since the previous sample.
    pub max_thread_cpu_s: f64,
}

#[derive(Default)]
pub struct ThreadSampler {
    /// By thread id. `None` before the first sample.
    tick_counts: Option<HashMap<i32, u64>>,
    usage: BTreeMap<String, ThreadUsage>,
}

impl ThreadSampler {
    /// Returns the usage of the processes `pids` by thread name, without a trailing index.
    pub fn sample_threads(&mut self, pids: &[u32]) -> BTreeMap<String, ThreadUsage> {
        let is_first = self.tick_counts.is_none();
        let tick_counts = self.tick_counts.get_or_insert_default();
        self.usage
            .values_mut()
            .for_each(|usage| usage.max_thread_cpu_s = 0.0);
        // A process or thread that ends meanwhile is left out.
        let processes = pids
            .iter()
            .flat_map(|pid| Process::new(pid.cast_signed())?.tasks());
        for stat in processes.flatten().flat_map(|thread| thread?.stat()) {
            let tick_count = stat.utime + stat.stime;
            let previous_count = tick_counts.insert(stat.pid, tick_count).unwrap_or(0);
            if !is_first && tick_count > previous_count {
                let name = stat
                    .comm
                    .trim_end_matches(|last: char| last.is_ascii_digit() || last == '-');
                let usage = self.usage.entry(name.to_owned()).or_default();
                let cpu_s = convert_ticks_to_s(tick_count - previous_count);
                usage.cpu_s += cpu_s;
                usage.max_thread_cpu_s = usage.max_thread_cpu_s.max(cpu_s);
            }
        }
        self.usage.clone()
    }
}
