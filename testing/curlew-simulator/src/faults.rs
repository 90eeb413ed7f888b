//! The faults that a schedule or a scenario can inject.

use std::time::Duration;

use anyhow::Result;
use curlew_node::storage::{Disk, LOG_FILE_NAMES, SNAPSHOT_FILE_NAME};
use curlew_protocol::Event;
use curlew_types::NodeSet;
use rand::RngExt;

use super::engine::Task;
use super::process::DEFAULT_MAX_SYNC_DELAY;
use super::{LinkQuality, ProcessIndex, SimulatedDisk, Simulator};
use crate::byzantine::{AttackConfig, Behavior};

/// A fault, or the end of one, that [`Simulator::apply_fault`] applies to a set of processes.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Cuts the processes off from all others, in both directions.
    Isolate,
    /// Drops what the processes send to the given ones.
    CutTo(NodeSet),
    /// Ends the cuts between the processes.
    Heal,
    /// Ends the processes. Unsynced writes stay in the page cache.
    Kill,
    /// Ends the processes and tears their unsynced writes.
    PowerLoss,
    /// Starts the processes that are stopped.
    Start,
    /// Tells the processes that they are about to exit. They keep running.
    Stop,
    Pause,
    Resume,
    /// Takes the copy that [`DiskFault::Old`] installs.
    SaveDisk,
    /// A power loss, then damage to the disk.
    DamageDisk(DiskFault),
    /// Fails every disk operation after the next `operation_count` with `ENOSPC`.
    FillDisk {
        operation_count: usize,
    },
    /// Sets the longest duration of a log sync. `None` blocks syncs.
    SetSyncDelay(Option<Duration>),
    SetClockOffset {
        offset_us: i64,
    },
    /// Frees disk space, and restores the sync delay and the wall clock.
    Repair,
}

#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    Empty,
    /// The last copy from [`Fault::SaveDisk`], or the genesis data directory.
    Old,
    BitFlip,
    TruncatedFile,
    MissingFile,
}

impl Simulator {
    pub fn apply_fault(&mut self, processes: NodeSet, fault: Fault) -> Result<()> {
        self.print_trace(|| format!("fault {fault:?} on {processes:?}"));
        processes
            .iter()
            .try_for_each(|index| self.apply_process_fault(index, processes, fault))
    }

    /// Turns honest nodes faulty, for good.
    pub fn start_attack(&mut self, faulty_nodes: NodeSet, behavior: Behavior) -> Result<()> {
        self.start_mixed_attack(faulty_nodes, &[behavior])
    }

    /// The nodes get `behaviors` in rotation.
    pub(super) fn start_mixed_attack(
        &mut self,
        faulty_nodes: NodeSet,
        behaviors: &[Behavior],
    ) -> Result<()> {
        self.print_trace(|| format!("attack {behaviors:?} by {faulty_nodes:?}"));
        (faulty_nodes.iter().zip(behaviors.iter().cycle())).try_for_each(|(node, &behavior)| {
            let attack_config = AttackConfig {
                behavior,
                faulty_nodes,
            };
            self.get_process(node)
                .attack_control
                .start_attack(attack_config);
            self.mark_faulty(node)
        })
    }

    pub fn set_link_quality(&mut self, quality: LinkQuality) {
        self.print_trace(|| format!("fault {quality:?}"));
        self.network.quality = quality;
    }

    /// Ends every fault of `processes` and of the links between them. Damaged disks stay damaged.
    pub fn clear_faults(&mut self, processes: NodeSet) -> Result<()> {
        self.network.filter = None;
        self.set_link_quality(LinkQuality::default());
        [Fault::Heal, Fault::Repair, Fault::Resume, Fault::Start]
            .into_iter()
            .try_for_each(|fault| self.apply_fault(processes, fault))
    }

    fn apply_process_fault(
        &mut self,
        index: ProcessIndex,
        group: NodeSet,
        fault: Fault,
    ) -> Result<()> {
        let this = NodeSet::from_node(index);
        match fault {
            Fault::Isolate => {
                let others = self.get_all_processes() - group;
                self.set_cut(this, others, true);
                self.set_cut(others, this, true);
            }
            Fault::CutTo(receivers) => self.set_cut(this, receivers, true),
            Fault::Heal => self.set_cut(this, group, false),
            Fault::Kill => self.kill_process(index),
            Fault::PowerLoss => {
                self.kill_process(index);
                self.get_process(index).disk.lose_power();
            }
            Fault::Start => self.start_process(index)?,
            Fault::Stop => self.run_task(index, Task::Deliver(Box::new(Event::Stop)))?,
            Fault::Pause => {
                if let Some(running) = self.get_running(index) {
                    running.deferred_tasks.get_or_insert_default();
                }
                self.refresh_links(index);
            }
            Fault::Resume => {
                let tasks = self
                    .get_running(index)
                    .and_then(|running| running.deferred_tasks.take());
                tasks
                    .into_iter()
                    .flatten()
                    .try_for_each(|task| self.run_task(index, task))?;
                self.refresh_links(index);
            }
            Fault::SaveDisk => {
                self.get_process(index).saved_disk = self.get_process(index).disk.copy_image()
            }
            Fault::DamageDisk(damage) => {
                self.apply_process_fault(index, group, Fault::PowerLoss)?;
                self.damage_disk(index, damage)?;
            }
            Fault::FillDisk { operation_count } => self
                .get_process(index)
                .disk
                .set_failure_countdown(Some(operation_count)),
            Fault::SetSyncDelay(max_delay) => {
                self.get_process(index).max_sync_delay = max_delay;
                self.schedule_sync(index);
            }
            Fault::SetClockOffset { offset_us } => {
                self.get_process(index).clock_offset_us = offset_us
            }
            Fault::Repair => {
                self.get_process(index).disk.set_failure_countdown(None);
                self.get_process(index).clock_offset_us = 0;
                self.apply_process_fault(
                    index,
                    group,
                    Fault::SetSyncDelay(Some(DEFAULT_MAX_SYNC_DELAY)),
                )?;
            }
        }
        Ok(())
    }

    fn damage_disk(&mut self, index: ProcessIndex, damage: DiskFault) -> Result<()> {
        let (process, rng) = (&mut self.processes[usize::from(index)], &mut self.rng);
        self.oracle.note_disk_change(process.node);
        let disk = match damage {
            DiskFault::Empty => SimulatedDisk::new(rng.random()),
            DiskFault::Old => process.saved_disk.copy_image(),
            _ => process.disk.copy_image(),
        };
        let file_name =
            [LOG_FILE_NAMES[0], LOG_FILE_NAMES[1], SNAPSHOT_FILE_NAME][rng.random_range(0..3)];
        match damage {
            DiskFault::BitFlip => disk.edit_file(file_name, |bytes| {
                let offset = rng.random_range(0..=bytes.len());
                bytes
                    .get_mut(offset)
                    .into_iter()
                    .for_each(|byte| *byte ^= 1 << rng.random_range(0..8));
            }),
            DiskFault::TruncatedFile => disk.edit_file(file_name, |bytes| {
                bytes.truncate(rng.random_range(0..=bytes.len()))
            }),
            DiskFault::MissingFile if disk.has_file(file_name)? => {
                disk.remove_file(file_name)?;
                disk.sync_directory()?;
            }
            _ => {}
        }
        let previous = std::mem::replace(&mut process.disk, disk);
        process.undamaged_disk.get_or_insert(previous);
        Ok(())
    }
}
