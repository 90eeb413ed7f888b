//! The scenarios with faulty nodes.

use clap::ValueEnum;
use curlew_simulator::byzantine::{Behavior, EXCEEDED_OPERATOR_RATE};
use curlew_testnet::Fault;
use serde_json::json;

use super::catalog::{Catalog, pause_nodes};
use super::scenario::{END_S, PROMISED_P99_MS, RECOVERY_S, Scenario};
use super::table::Figure;
use super::table::Target::{Any, AtMost};
use crate::replay::actions::{Action, Attack};
use crate::replay::selectors::NodeSelector::{
    self, Proposer, ProposerRegion, Random, Standby, Successor, Total,
};
use crate::workload::{REGION_COUNT, get_busiest_region};

pub fn start_attack(behavior: Attack, nodes: &[NodeSelector]) -> Action {
    Action::Byzantine {
        behavior,
        nodes: nodes.to_vec(),
    }
}

/// Returns each attack with its name in `faults.json`.
pub fn iter_attacks() -> impl Iterator<Item = (String, Attack)> {
    let attacks = Behavior::value_variants()
        .iter()
        .copied()
        .map(Attack::Uniform)
        .chain([Attack::Mixed]);
    attacks.map(|attack| {
        (
            json!(attack)
                .as_str()
                .expect("an attack serializes as its name")
                .to_owned(),
            attack,
        )
    })
}

/// Adds the limits of `attack`, whose last group starts at `start_s`.
fn add_attack_targets(mut scenario: Scenario, attack: Attack, start_s: f64) -> Scenario {
    let behavior = match attack {
        Attack::Uniform(behavior) => Some(behavior),
        Attack::Mixed => None,
    };
    if behavior == Some(Behavior::ExceedRate) {
        (scenario.settings.cluster.operator_rate).get_or_insert(EXCEEDED_OPERATOR_RATE);
    }
    scenario
        .with_window_limit(1200)
        // A run that keeps P5 may end before the recovery period starts.
        .with_figure_builder(move |report| {
            let from_s = match behavior {
                Some(Behavior::Collude) => start_s + 10.0,
                _ => report.find_last_term_change_s() + RECOVERY_S,
            };
            let [window_ms, recovered_ms] =
                [0.0, from_s].map(|from_s| report.find_worst_window_p99_ms(from_s, |_| true));
            (recovered_ms.is_some() || !PROMISED_P99_MS.is_met_by(window_ms)).then(|| {
                Figure::new("recovered_p99_ms", recovered_ms, Any).with_requirement(PROMISED_P99_MS)
            })
        })
        .with_figure_builder(move |report| {
            let is_proposer_faulty = report.is_faulty(report.get_sample(END_S).proposer);
            Figure::new(
                "later_p99_ms",
                report.compute_p99_ms(start_s + 10.0..END_S, |_| true),
                AtMost(if is_proposer_faulty { 1000.0 } else { 400.0 }),
            )
        })
        .with_figure("faulty_proposers", Any, |report| {
            let proposers = report.details.proposers.iter();
            proposers.filter(|node| report.is_faulty(**node)).count() as f64
        })
}

impl Catalog {
    pub fn list_attacks(&self) -> Vec<Scenario> {
        let nodes = [
            Proposer,
            self.select_busiest_region(),
            ProposerRegion,
            Total(self.get_faulty_count()),
        ];
        let build_scenario = |(name, attack): (String, _)| {
            add_attack_targets(
                self.base
                    .build_variant(&name, 16)
                    .with_action(3, start_attack(attack, &nodes)),
                attack,
                3.0,
            )
        };
        iter_attacks().map(build_scenario).collect()
    }

    /// The later groups meet the clients that have left the earlier ones.
    pub fn list_staggered_attacks(&self) -> Vec<Scenario> {
        let faulty_count = self.get_faulty_count();
        let voter_count =
            faulty_count.saturating_sub(self.base.settings.cluster.nodes.div_ceil(REGION_COUNT));
        let region_size = (0..self.base.settings.cluster.nodes)
            .skip(get_busiest_region(self.base.seed))
            .step_by(REGION_COUNT)
            .len();
        let first_count = region_size.min(faulty_count.saturating_sub(1));
        let build_scenario = |(name, attack)| {
            let scenario = (self.base.build_variant(&format!("{name}-staggered"), 20))
                .with_action(
                    3,
                    start_attack(attack, &[self.select_busiest_region(), Total(first_count)]),
                )
                .with_action(5, start_attack(attack, &[Total(voter_count)]))
                .with_action(
                    7,
                    start_attack(attack, &[Proposer, ProposerRegion, Total(faulty_count)]),
                );
            add_attack_targets(scenario, attack, 7.0)
        };
        iter_attacks().map(build_scenario).collect()
    }

    pub fn build_voter_attack(&self, name: &str, attack: Attack) -> Scenario {
        (self.base.build_variant(name, 14))
            .with_action(0, start_attack(attack, &[Random(self.get_faulty_count())]))
            // Only starts another interval of the report.
            .with_action(10, Fault::Heal)
    }

    pub fn list_voter_attacks(&self) -> Vec<Scenario> {
        iter_attacks()
            .map(|(name, attack)| {
                add_attack_targets(
                    self.build_voter_attack(&format!("{name}-voters"), attack),
                    attack,
                    0.0,
                )
            })
            .collect()
    }

    /// The honest proposer and its standby are paused, and `nodes`, which include its successor, attack.
    fn build_successor_attack(
        &self,
        name: &str,
        attack: Attack,
        nodes: &[NodeSelector],
    ) -> Scenario {
        let scenario = (self.base.build_variant(&format!("successor-{name}"), 16))
            .with_action(2.9, start_attack(attack, nodes))
            .with_action(3, pause_nodes(Proposer))
            .with_action(3, pause_nodes(Standby));
        add_attack_targets(scenario, attack, 3.0)
    }

    pub fn list_successor_attacks(&self) -> Vec<Scenario> {
        // The paused nodes count among the f.
        let paused_count = 1 + usize::from(self.base.settings.cluster.nodes > REGION_COUNT);
        let nodes = [
            Successor,
            Total(self.get_faulty_count().saturating_sub(paused_count)),
        ];
        let alone = self.build_successor_attack(
            "slow-alone",
            Attack::Uniform(Behavior::Slow),
            &[Successor],
        );
        iter_attacks()
            .map(|(name, attack)| self.build_successor_attack(&name, attack, &nodes))
            .chain([alone])
            .collect()
    }

    /// Both the proposer and its successor are faulty.
    pub fn list_consecutive_attacks(&self) -> Vec<Scenario> {
        let nodes = [
            Proposer,
            Successor,
            self.select_busiest_region(),
            Total(self.get_faulty_count()),
        ];
        let build_scenario = |(name, attack)| {
            let scenario = (self
                .base
                .build_variant(&format!("two-proposers-{name}"), 18))
            .with_action(3, start_attack(attack, &nodes));
            add_attack_targets(scenario, attack, 3.0)
        };
        iter_attacks().map(build_scenario).collect()
    }
}
