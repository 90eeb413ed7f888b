//! Keeps faulty nodes on their own cores, as they would be on their own machines.

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// Returns the CPUs for honest nodes, and the last `faulty_count` ones for faulty nodes.
pub fn split_cpus(faulty_count: usize) -> Result<(Vec<usize>, Vec<usize>)> {
    let allowed = sched_getaffinity(Pid::this())?;
    let mut cpus: Vec<usize> = (0..CpuSet::count())
        .filter(|cpu| allowed.is_set(*cpu) == Ok(true))
        .collect();
    ensure!(
        faulty_count < cpus.len(),
        "faulty_cores is {faulty_count}, expected less than the {} available",
        cpus.len()
    );
    let faulty_cpus = cpus.split_off(cpus.len() - faulty_count);
    Ok((cpus, faulty_cpus))
}

/// Restricts every thread of the process `pid` to `cpus`.
pub fn move_process(pid: u32, cpus: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|cpu| set.set(*cpu))?;
    for thread in procfs::process::Process::new(pid.cast_signed())?
        .tasks()?
        .flatten()
    {
        match sched_setaffinity(Pid::from_raw(thread.tid), &set) {
            // The thread has ended since it was listed.
            Err(nix::Error::ESRCH) => {}
            result => result?,
        }
    }
    Ok(())
}
