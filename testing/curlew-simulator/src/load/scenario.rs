//! The named faults of a load.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_types::{NodeSet, TermVote};
use rand::seq::{IteratorRandom, SliceRandom};
use serde::Deserialize;

use super::workload::Workload;
use crate::byzantine::{Behavior, predict_successor};
use crate::oracle::derive_thresholds;
use crate::{DiskFault, Fault, LinkQuality, Simulator};

const FLAP_INTERVAL_MS: u128 = 2_000;
const FLAP_DURATION_MS: u128 = 1_300;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    Healthy,
    KillProposer,
    PauseProposer,
    KillRegion,
    KillBusyRegion,
    /// f random nodes other than the proposer restart with empty disks.
    EmptyDisks,
    /// Cuts the proposer's region from the busy one, or from another if they are the same.
    CutLink,
    /// 1% of the messages are retransmitted, and f nodes are silent.
    Loss,
    PartitionHalf,
    PartitionFlapping,
    /// The first f nodes are cut off. At the heal, so many others are killed that a quorum needs them.
    LaggingQuorum,
    KillAll,
    /// Nothing but an epoch change.
    Epoch,
    HalfCores,
    /// One more client rewrites `rewrite_count` prefixes.
    Bulk,
    /// The links between regions carry a third of the load.
    SlowLinks,
    /// Three times the rate.
    Overload,
    /// A behavior of `None` is the mix of the basic ones.
    #[serde(skip)]
    Attack(Attackers, Option<Behavior>),
}

/// Who attacks first. The busy region, the proposer's region and random nodes follow, up to f.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attackers {
    /// Its successor is honest.
    Proposer,
    /// The proposer and its standby are paused, and count among the f nodes.
    Successor,
    TwoProposers,
    ThreeProposers,
    /// As `Successor`, with two faulty proposers in a row.
    TwoSuccessors,
    ThreeSuccessors,
    /// The standby of an honest proposer. The successor is honest.
    Standby,
    /// The same, but the proposer is paused.
    ActingStandby,
    /// The proposer, whose standby and successor are honest.
    LoneProposer,
    /// Random nodes of all regions, but neither the proposer nor its successor.
    Voters,
}

impl Attackers {
    /// Returns how many proposers in a row are faulty or paused, from the current one on.
    fn count_faulty_proposers(self) -> usize {
        match self {
            Self::Voters => 0,
            Self::Proposer | Self::Standby | Self::ActingStandby | Self::LoneProposer => 1,
            Self::Successor | Self::TwoProposers => 2,
            Self::ThreeProposers | Self::TwoSuccessors => 3,
            Self::ThreeSuccessors => 4,
        }
    }

    /// Returns those of the proposer and its `standby` that are paused, that attack, and that stay honest.
    fn assign_roles(self, proposer: NodeSet, standby: NodeSet) -> [NodeSet; 3] {
        let none = NodeSet::default();
        match self {
            Self::Successor | Self::TwoSuccessors | Self::ThreeSuccessors => {
                [proposer | standby, none, none]
            }
            Self::Proposer | Self::TwoProposers | Self::ThreeProposers => [none, proposer, none],
            Self::Standby => [none, standby, proposer],
            Self::ActingStandby => [proposer, standby, none],
            Self::LoneProposer => [none, proposer, standby],
            Self::Voters => [none, none, proposer],
        }
    }
}

impl FromStr for Scenario {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let parse_attack = |(prefix, attackers)| {
            let behavior = match name.strip_prefix(prefix)? {
                "mixed" => None,
                name => Some(serde_json::from_value(name.into()).ok()?),
            };
            Some(Self::Attack(attackers, behavior))
        };
        let prefixes = [
            ("", Attackers::Proposer),
            ("successor-", Attackers::Successor),
            ("two-proposers-", Attackers::TwoProposers),
            ("three-proposers-", Attackers::ThreeProposers),
            ("two-successors-", Attackers::TwoSuccessors),
            ("three-successors-", Attackers::ThreeSuccessors),
            ("standby-", Attackers::Standby),
            ("acting-standby-", Attackers::ActingStandby),
            ("lone-", Attackers::LoneProposer),
            ("voters-", Attackers::Voters),
        ];
        (serde_json::from_value(name.into()).ok())
            .or_else(|| prefixes.into_iter().find_map(parse_attack))
            .context("expected a scenario that docs/simulator.md lists")
    }
}

impl Scenario {
    /// Returns the factor by which the fault multiplies the rate.
    pub(super) fn get_rate_factor(self) -> u32 {
        if matches!(self, Self::Overload) { 3 } else { 1 }
    }

    /// Whether some clients cannot reach a quorum while the fault is in effect.
    pub(super) fn removes_quorum(self) -> bool {
        matches!(
            self,
            Self::PartitionHalf | Self::PartitionFlapping | Self::LaggingQuorum | Self::KillAll
        )
    }

    /// Whether clients lack a quorum, or the load exceeds the peak or the links, while the fault is in effect.
    pub(super) fn suspends_latency_promise(self) -> bool {
        self.removes_quorum() || matches!(self, Self::Overload | Self::SlowLinks)
    }

    pub(super) fn restarts_nodes(self) -> bool {
        matches!(self, Self::EmptyDisks | Self::KillAll)
    }

    /// Returns whether the fault is in effect `elapsed` after its start. Those with a recovery
    /// to measure end after `duration`.
    pub(super) fn is_active(self, elapsed: Duration, duration: Duration) -> bool {
        match self {
            Self::PartitionFlapping => {
                elapsed < duration && elapsed.as_millis() % FLAP_INTERVAL_MS < FLAP_DURATION_MS
            }
            Self::PartitionHalf
            | Self::LaggingQuorum
            | Self::KillAll
            | Self::HalfCores
            | Self::SlowLinks
            | Self::Overload => elapsed < duration,
            _ => true,
        }
    }

    pub(super) fn start_fault(
        self,
        simulator: &mut Simulator,
        workload: &mut Workload,
    ) -> Result<()> {
        let cluster = simulator.keys.cluster.clone();
        let (term, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
        let sign_vote = |term, node| {
            Ok(TermVote::sign(
                &cluster,
                term,
                node,
                &*simulator.keys.get_signer(node),
            ))
        };
        let faulty_count = match self {
            Self::Attack(attackers, _) => attackers.count_faulty_proposers(),
            _ => 1,
        };
        let mut proposers = vec![(term, proposer)];
        for index in 0..faulty_count.max(1) {
            proposers.push(predict_successor(&cluster, proposers[index], sign_vote)?);
        }
        let (faulty_proposers, honest_proposers) = proposers.split_at(faulty_count);
        let [faulty_proposers, honest_proposers] = [faulty_proposers, honest_proposers]
            .map(|terms| NodeSet::from_iter(terms.iter().map(|(_, node)| *node)));
        let standby = simulator.get_proposer_pair() - NodeSet::from_node(proposer);
        let [paused, attacking, honest] = match self {
            Self::Attack(attackers, _) => attackers,
            _ => Attackers::Proposer,
        }
        .assign_roles(NodeSet::from_node(proposer), standby);
        let (all_nodes, busy_nodes) = (
            cluster.get_all_nodes(),
            cluster.get_region_nodes(workload.busy_region),
        );
        let get_region_nodes = |node| cluster.get_region_nodes(cluster.get_region(node));
        let proposer_region = get_region_nodes(proposer);
        let mut nodes: Vec<_> = all_nodes.iter().collect();
        nodes.shuffle(&mut simulator.rng);
        nodes.sort_by_key(|node| {
            (
                !(paused | attacking).contains(*node),
                honest.contains(*node),
                !faulty_proposers.contains(*node),
                honest_proposers.contains(*node),
                faulty_count > 0 && !busy_nodes.contains(*node),
                faulty_count > 0 && !proposer_region.contains(*node),
            )
        });
        let faulty_nodes: NodeSet = nodes[..derive_thresholds(nodes.len()).0]
            .iter()
            .copied()
            .collect();
        match self {
            Self::Healthy | Self::Overload => Ok(()),
            Self::KillProposer => simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill),
            Self::PauseProposer => {
                simulator.apply_fault(NodeSet::from_node(proposer), Fault::Pause)
            }
            Self::KillRegion => simulator.apply_fault(proposer_region, Fault::Kill),
            Self::KillBusyRegion => simulator.apply_fault(busy_nodes, Fault::Kill),
            Self::EmptyDisks => {
                let others = (all_nodes - NodeSet::from_node(proposer)).iter();
                let lost =
                    NodeSet::from_iter(others.sample(&mut simulator.rng, faulty_nodes.len()));
                simulator.apply_fault(lost, Fault::DamageDisk(DiskFault::Empty))?;
                simulator.apply_fault(lost, Fault::Start)
            }
            Self::CutLink => {
                let other = nodes
                    .into_iter()
                    .find(|node| !proposer_region.contains(*node));
                let other_region = get_region_nodes(other.context("the cluster has one region")?);
                simulator.apply_fault(proposer_region, Fault::CutTo(other_region))?;
                simulator.apply_fault(other_region, Fault::CutTo(proposer_region))
            }
            Self::Loss => {
                simulator.set_link_quality(LinkQuality {
                    delay_probability: 0.01,
                    max_extra_delay: Duration::from_millis(400),
                    ..LinkQuality::default()
                });
                simulator.start_attack(faulty_nodes, Behavior::Silent)
            }
            Self::PartitionHalf | Self::PartitionFlapping => {
                let side = all_nodes
                    .iter()
                    .filter(|node| cluster.get_region(*node).is_multiple_of(2));
                simulator.apply_fault(side.collect(), Fault::Isolate)
            }
            Self::LaggingQuorum => {
                let (faulty_count, _) = derive_thresholds(nodes.len());
                simulator.apply_fault(
                    all_nodes.iter().take(faulty_count).collect(),
                    Fault::Isolate,
                )
            }
            Self::KillAll => simulator.apply_fault(all_nodes, Fault::PowerLoss),
            Self::Epoch => Ok(()),
            Self::Bulk => {
                workload.start_rewrite(simulator.now);
                Ok(())
            }
            Self::SlowLinks => {
                simulator.set_region_bandwidth(Some(workload.compute_mbit_s() / 3.0));
                Ok(())
            }
            Self::HalfCores => {
                scale_cores(simulator, workload, 0.5);
                Ok(())
            }
            Self::Attack(_, behavior) => {
                let behaviors = behavior.map_or(Behavior::ALL.to_vec(), |behavior| vec![behavior]);
                simulator.start_mixed_attack(faulty_nodes - paused, &behaviors)?;
                if workload.options.has_silent_ingress {
                    workload.clients.streams.silent_nodes = faulty_nodes;
                }
                simulator.apply_fault(paused, Fault::Pause)
            }
        }
    }

    pub(super) fn end_fault(
        self,
        simulator: &mut Simulator,
        workload: &mut Workload,
    ) -> Result<()> {
        if matches!(self, Self::HalfCores) {
            scale_cores(simulator, workload, 2.0);
        }
        if matches!(self, Self::SlowLinks) {
            simulator.set_region_bandwidth(workload.options.resources.region_mbit_s);
        }
        simulator.clear_faults(simulator.get_all_processes())?;
        if matches!(self, Self::LaggingQuorum) {
            let nodes = simulator.keys.cluster.get_all_nodes();
            let (_, quorum) = derive_thresholds(nodes.len());
            simulator.apply_fault(nodes.iter().skip(quorum).collect(), Fault::Kill)?;
        }
        Ok(())
    }
}

fn scale_cores(simulator: &mut Simulator, workload: &mut Workload, factor: f64) {
    workload.clients.core_count *= factor;
    if let Some(resources) = simulator.config.resources {
        simulator.set_core_count(resources.core_count * factor);
    }
}
