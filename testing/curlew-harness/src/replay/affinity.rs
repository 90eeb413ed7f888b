//! Assigns cores to honest nodes, faulty nodes and the harness.

use anyhow::{Result, ensure};
use curlew_types::NodeSet;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::Run;

pub struct Cpus {
    pub honest: Vec<usize>,
    /// Empty if faulty nodes share the cores of honest ones.
    pub faulty: Vec<usize>,
}

impl Cpus {
    /// Splits the CPUs of the calling thread.
    pub fn new(faulty_count: usize) -> Result<Self> {
        let mut honest = list_allowed_cpus()?;
        ensure!(
            faulty_count < honest.len(),
            "faulty_cores is {faulty_count}, expected less than the {} available",
            honest.len()
        );
        let faulty = honest.split_off(honest.len() - faulty_count);
        Ok(Self { honest, faulty })
    }
}

pub fn list_allowed_cpus() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count())
        .filter(|cpu| allowed.is_set(*cpu) == Ok(true))
        .collect())
}

/// Applies `Action::SetCores`.
pub fn set_cores(run: &Run, percent: usize, nodes_only: bool) -> Result<()> {
    let cpus = &run.cpus.honest;
    let (node_cpus, other_cpus) = cpus.split_at((cpus.len() * percent).div_ceil(100));
    let harness_cpus = if nodes_only && !other_cpus.is_empty() {
        other_cpus
    } else {
        node_cpus
    };
    move_nodes(run, run.get_measured_nodes(), node_cpus)?;
    move_process(run.testnet.get_status()?.supervisor_pid, harness_cpus)?;
    move_process(std::process::id(), harness_cpus)
}

/// Does nothing if `cpus` is empty.
pub fn move_nodes(run: &Run, nodes: NodeSet, cpus: &[usize]) -> Result<()> {
    if cpus.is_empty() {
        return Ok(());
    }
    let processes = run.testnet.get_status()?.nodes;
    (nodes
        .iter()
        .filter_map(|node| processes[usize::from(node)].pid))
    .try_for_each(|pid| move_process(pid, cpus))
}

/// Restricts a thread, and those that it starts later, to `cpus`. `thread_id` 0 is the caller.
pub fn move_thread(thread_id: i32, cpus: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|cpu| set.set(*cpu))?;
    sched_setaffinity(Pid::from_raw(thread_id), &set)
}

fn move_process(pid: u32, cpus: &[usize]) -> Result<()> {
    for thread in procfs::process::Process::new(pid.cast_signed())?
        .tasks()?
        .flatten()
    {
        match move_thread(thread.tid, cpus) {
            // The thread has ended since it was listed.
            Err(nix::Error::ESRCH) => {}
            result => result?,
        }
    }
    Ok(())
}
