//! CPU time of the machine and of threads, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::thread::JoinHandle;

use anyhow::Result;
use procfs::process::{Process, Task};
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
    /// The time that they were runnable and waited for a core, since the first sample.
    pub queued_s: f64,
}

#[derive(Default)]
pub struct ThreadSampler {
    /// The nanoseconds on a core and in a run queue, by thread id. `None` before the first sample.
    times_ns: Option<HashMap<i32, [u64; 2]>>,
    usage: BTreeMap<String, ThreadUsage>,
}

impl ThreadSampler {
    /// Returns the usage of the processes `pids` by thread name, without a trailing index.
    pub fn sample_threads(&mut self, pids: &[u32]) -> BTreeMap<String, ThreadUsage> {
        let is_first = self.times_ns.is_none();
        let times_ns = self.times_ns.get_or_insert_default();
        self.usage
            .values_mut()
            .for_each(|usage| usage.max_thread_cpu_s = 0.0);
        // A process or thread that ends meanwhile is left out.
        let processes = pids
            .iter()
            .flat_map(|pid| Process::new(pid.cast_signed())?.tasks());
        let read_thread = |thread: Task| Some((thread.stat().ok()?, thread.schedstat().ok()?));
        for (stat, times) in processes.flatten().flatten().filter_map(read_thread) {
            let current_ns = [times.sum_exec_runtime, times.run_delay];
            let previous_ns = times_ns.insert(stat.pid, current_ns).unwrap_or_default();
            let [cpu_s, queued_s] = [0, 1]
                .map(|index| current_ns[index].saturating_sub(previous_ns[index]) as f64 / 1e9);
            if !is_first && cpu_s > 0.0 {
                let name = stat
                    .comm
                    .trim_end_matches(|last: char| last.is_ascii_digit() || last == '-');
                let usage = self.usage.entry(name.to_owned()).or_default();
                usage.cpu_s += cpu_s;
                usage.queued_s += queued_s;
                usage.max_thread_cpu_s = usage.max_thread_cpu_s.max(cpu_s);
            }
        }
        self.usage.clone()
    }
}
