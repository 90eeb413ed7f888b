//! The kinds of fault that a seed draws, and the random parameters of each.

use std::time::Duration;

use anyhow::Result;
use curlew_types::NodeSet;
use rand::RngExt;

use super::Schedule;
use crate::{DiskFault, Fault, LinkQuality};

#[derive(Clone, Copy)]
pub enum FaultKind {
    Partition,
    SplitBrain,
    OneWayCut,
    LinkCuts,
    Flapping,
    BadLinks,
    Crash,
    ClusterPowerLoss,
    Pause,
    SlowDisk,
    FullDisk,
    DamagedDisk,
    OldDisk,
    ClockStep,
}

pub const FAULT_KINDS: [FaultKind; 14] = {
    use FaultKind::*;
    [
        Partition,
        SplitBrain,
        OneWayCut,
        LinkCuts,
        Flapping,
        BadLinks,
        Crash,
        ClusterPowerLoss,
        Pause,
        SlowDisk,
        FullDisk,
        DamagedDisk,
        OldDisk,
        ClockStep,
    ]
};

impl Schedule {
    pub fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        self.simulator.increment_count("faults");
        let (all, targets) = (self.simulator.get_all_processes(), self.choose_targets());
        match kind {
            FaultKind::Partition => self.simulator.apply_fault(targets, Fault::Isolate),
            FaultKind::SplitBrain => {
                // One side is a bare quorum that needs every faulty node. The twins are on the other side.
                let honest = self.simulator.get_honest_nodes();
                let faulty = self.simulator.oracle.get_faulty_nodes();
                let side = faulty | self.choose_subset(honest, self.get_quorum() - faulty.len());
                self.simulator.apply_fault(all, Fault::Heal)?;
                self.simulator.apply_fault(side, Fault::Isolate)?;
                self.run_load(Duration::from_secs(2))
            }
            FaultKind::OneWayCut => {
                let senders = if self.rng.random() {
                    targets
                } else {
                    all - targets
                };
                self.simulator
                    .apply_fault(senders, Fault::CutTo(all - senders))
            }
            FaultKind::LinkCuts => {
                let peers = self.choose_targets();
                self.simulator.apply_fault(targets, Fault::CutTo(peers))?;
                self.simulator.apply_fault(peers, Fault::CutTo(targets))
            }
            FaultKind::Flapping => (0..self.rng.random_range(2..5)).try_for_each(|_| {
                self.simulator.apply_fault(targets, Fault::Isolate)?;
                self.run_load(Duration::from_millis(1400))?;
                self.simulator.apply_fault(all, Fault::Heal)?;
                self.run_load(Duration::from_millis(400))
            }),
            FaultKind::BadLinks => {
                let max_extra_delay = Duration::from_millis(self.rng.random_range(50..3000));
                let [delay_probability, drop_probability, duplicate_probability] =
                    [(); 3].map(|()| self.choose_value([0.0, 0.01, 0.1, 0.3]));
                self.simulator.set_link_quality(LinkQuality {
                    delay_probability,
                    max_extra_delay,
                    drop_probability,
                    duplicate_probability,
                });
                Ok(())
            }
            FaultKind::Crash => {
                let fault = self.choose_value([Fault::Kill, Fault::PowerLoss]);
                self.apply_temporarily(targets, fault, Fault::Start)
            }
            FaultKind::ClusterPowerLoss => {
                self.apply_temporarily(all, Fault::PowerLoss, Fault::Start)?;
                self.run_load(Duration::from_secs(4))
            }
            FaultKind::Pause => self.apply_temporarily(targets, Fault::Pause, Fault::Resume),
            FaultKind::SlowDisk => {
                let max_delay = self
                    .choose_value([None, Some(100), Some(1000)])
                    .map(Duration::from_millis);
                self.simulator
                    .apply_fault(targets, Fault::SetSyncDelay(max_delay))
            }
            FaultKind::FullDisk => {
                // The second round fails during recovery.
                for _ in 0..2 {
                    let operation_count = self.rng.random_range(0..30);
                    self.apply_temporarily(
                        targets,
                        Fault::FillDisk { operation_count },
                        Fault::Start,
                    )?;
                }
                self.apply_temporarily(targets, Fault::Repair, Fault::Start)
            }
            FaultKind::DamagedDisk => {
                let damage = self.choose_value([
                    DiskFault::Empty,
                    DiskFault::BitFlip,
                    DiskFault::TruncatedFile,
                    DiskFault::MissingFile,
                ]);
                self.apply_temporarily(targets, Fault::DamageDisk(damage), Fault::Start)
            }
            FaultKind::OldDisk => {
                self.apply_temporarily(targets, Fault::DamageDisk(DiskFault::Old), Fault::Start)
            }
            FaultKind::ClockStep => {
                let offset_us = self.choose_value([400_000, 1_000_000, 3_000_000, 3_600_000_000])
                    * self.choose_value([-1, 1]);
                let targets = self.choose_value([targets, targets, all]);
                self.simulator
                    .apply_fault(targets, Fault::SetClockOffset { offset_us })
            }
        }
    }

    fn apply_temporarily(&mut self, targets: NodeSet, fault: Fault, undo: Fault) -> Result<()> {
        self.simulator.apply_fault(targets, fault)?;
        let max_duration = Duration::from_millis(self.choose_value([10, 500, 2500]));
        self.run_load(max_duration)?;
        self.simulator.apply_fault(targets, undo)
    }
}
