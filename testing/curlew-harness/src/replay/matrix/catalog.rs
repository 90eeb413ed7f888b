//! Every scenario, by group (`docs/replay.md`).

use curlew_simulator::byzantine::Behavior;
use curlew_testnet::{DiskState, Fault, LinkSelector};

use super::attacks::{iter_attacks, start_attack};
use super::figures::compute_percent;
use super::scenario::{END_S, HEALTHY_P99_PERCENT, PROMISED_P99_MS, RECOVERY_S, Scenario};
use super::table::Target::{Any, AtLeast, AtMost};
use crate::replay::actions::{Action, Attack, SelectorFault};
use crate::replay::outcomes::Outcome;
use crate::replay::report::Report;
use crate::replay::selectors::NodeSelector::{
    self, All, NextProposer, Previous, Proposer, ProposerRegion, Random, Region,
};
use crate::replay::selectors::RegionSelector::{self, OtherRegion, OtherRegions};
use crate::replay::subscribers::SubscriberOptions;
use crate::workload::{
    BULK_OPERATOR, Load, REGION_COUNT, RewriteOptions, get_busiest_region, get_operator_region,
};

/// The region that rejoins.
const CUT_REGION: usize = 4;
const REWRITE_RATE: u32 = 100_000;

pub struct Catalog {
    /// The options of the command line, without a name or an action.
    pub base: Scenario,
    /// The cores of one run.
    pub core_count: usize,
    /// See `Scenario::needs_baseline`.
    pub baseline: Option<f64>,
}

fn build_partition<Side: IntoIterator<Item: Into<RegionSelector>>>(
    sides: impl IntoIterator<Item = Side>,
    one_way: bool,
) -> SelectorFault {
    let sides = sides
        .into_iter()
        .map(|side| side.into_iter().map(Into::into).collect());
    Fault::Partition {
        sides: sides.collect(),
        one_way,
    }
}

/// Cuts the links from `region` to the first `link_count` other regions.
fn cut_region(region: usize, link_count: usize) -> SelectorFault {
    let others = (0..REGION_COUNT)
        .filter(|other| *other != region)
        .take(link_count);
    build_partition([vec![region], others.collect()], false)
}

fn set_all_links(loss_percent: Option<f64>, mbit_s: Option<f64>) -> SelectorFault {
    Fault::SetLink {
        regions: LinkSelector::All,
        loss_percent,
        extra_delay_ms: None,
        mbit_s,
    }
}

fn set_cores(percent: usize, nodes_only: bool) -> Action {
    Action::SetCores {
        percent,
        nodes_only,
    }
}

fn kill_nodes(selector: NodeSelector) -> SelectorFault {
    Fault::Kill {
        nodes: vec![selector],
    }
}

pub fn pause_nodes(selector: NodeSelector) -> SelectorFault {
    Fault::Pause {
        nodes: vec![selector],
    }
}

fn restart_nodes(selector: NodeSelector, disk: DiskState) -> SelectorFault {
    Fault::Restart {
        nodes: vec![selector],
        disk,
    }
}

fn build_rewrite(
    rewrite_count: u32,
    rewrite_start_s: u32,
    rewrite_rate: Option<u32>,
) -> RewriteOptions {
    RewriteOptions {
        rewrite_count,
        rewrite_start_s,
        rewrite_rate,
        rewrite_excluded_region: Some(CUT_REGION),
        has_bulk_operator: false,
    }
}

impl Catalog {
    pub fn list_scenarios(&self) -> Vec<Scenario> {
        let groups = [
            ("crashes", self.list_crashes()),
            ("attacks", self.list_attacks()),
            ("successors", self.list_successor_attacks()),
            ("staggered", self.list_staggered_attacks()),
            ("voters", self.list_voter_attacks()),
            ("recovery", self.list_recoveries()),
            ("maintenance", self.list_maintenance()),
            ("resources", self.list_resource_shortages()),
            ("relays", self.list_relay_scenarios()),
            ("long", self.list_long_scenarios()),
        ];
        let set_group = |(group, scenarios): (_, Vec<Scenario>)| {
            scenarios
                .into_iter()
                .map(move |scenario| scenario.with_changes(|scenario| scenario.group = group))
        };
        groups.into_iter().flat_map(set_group).collect()
    }

    pub fn get_faulty_count(&self) -> usize {
        self.base.settings.cluster.nodes.saturating_sub(1) / 3
    }

    pub fn select_busiest_region(&self) -> NodeSelector {
        Region(get_busiest_region(self.base.seed).into())
    }

    fn list_crashes(&self) -> Vec<Scenario> {
        let busiest_region = get_busiest_region(self.base.seed);
        let cut_proposer_region =
            |others| build_partition([vec![RegionSelector::ProposerRegion], others], false);
        let faults = [
            ("kill-proposer", kill_nodes(Proposer)),
            ("pause-proposer", pause_nodes(Proposer)),
            ("kill-region", kill_nodes(ProposerRegion)),
            ("pause-region", pause_nodes(ProposerRegion)),
            ("cut-region", cut_proposer_region(vec![OtherRegions])),
            ("cut-link", cut_proposer_region(vec![OtherRegion(3)])),
            (
                "cut-links",
                cut_proposer_region((0..4).map(OtherRegion).collect()),
            ),
            (
                "kill-busiest-region",
                kill_nodes(self.select_busiest_region()),
            ),
            (
                "pause-busiest-region",
                pause_nodes(self.select_busiest_region()),
            ),
            (
                "cut-busiest-region",
                cut_region(busiest_region, REGION_COUNT),
            ),
            ("cut-busiest-links", cut_region(busiest_region, 4)),
        ];
        let crashes = faults.map(|(name, fault)| {
            let scenario = match fault {
                Fault::Partition { .. } => self
                    .base
                    .build_variant(name, 16)
                    .with_action(3, fault)
                    .with_action(13, Fault::Heal),
                _ => self.base.build_variant(name, 12).with_action(3, fault),
            };
            scenario.with_window_limit(1000).with_gap_limit(1500)
        });
        let healthy = (self
            .base
            .build_variant("healthy", self.base.workload.duration_s.unwrap_or(12)))
        .with_window_limit(1000)
        .with_figure("relay_p99_ms", AtMost(500.0), |report| {
            report.summary.edge_latency_ms.p99
        });
        let connect_storm = (self
            .base
            .build_variant("connect-storm", 12)
            .with_window_limit(2000))
        .with_changes(|scenario| scenario.settings.playback.connect_at_start = true);
        let two_proposers = (self.base.build_variant("two-proposers", 12))
            .with_action(3, pause_nodes(Proposer))
            .with_action(3, pause_nodes(NextProposer))
            .with_window_limit(2000)
            .with_figure("recovered_p99_ms", Any, |report| {
                report
                    .find_worst_window_p99_ms(report.find_last_term_change_s() + RECOVERY_S, |_| {
                        true
                    })
            })
            .with_requirement(PROMISED_P99_MS)
            .with_figure("commit_gap_ms", Any, |report| report.longest_commit_gap_ms)
            .with_figure("paused_proposers", AtLeast(2.0), |report| {
                report.samples[0].measured_node_count as f64
                    - report.get_sample(END_S).measured_node_count as f64
            });
        [healthy, connect_storm]
            .into_iter()
            .chain(crashes)
            .chain([two_proposers])
            .collect()
    }

    fn list_recoveries(&self) -> Vec<Scenario> {
        let build_partition_scenario = |name, partition, heal_s: u32| {
            (self.base.build_variant(name, heal_s + 6))
                .with_action(4, partition)
                .with_action(heal_s, Fault::Heal)
                .with_recovery_limit(heal_s.into(), 1000)
        };
        let build_restart_scenario = |name| {
            (self.base.build_variant(name, 15))
                .with_action(4, kill_nodes(All))
                .with_action(6, restart_nodes(All, DiskState::Kept))
                .with_recovery_limit(6.0, 4000)
        };
        let retry_without_quorum = |scenario: &mut Scenario| {
            scenario.settings.playback.retries.retry_without_quorum = true
        };
        let add_flap = |scenario: Scenario, at_s: u32| {
            scenario
                .with_action(at_s, build_partition([[0, 2, 4, 6], [1, 3, 5, 7]], false))
                .with_action(f64::from(at_s) + 1.3, Fault::Heal)
        };
        let node_count = self.base.settings.cluster.nodes;
        let spare_count = node_count.saturating_sub((node_count + self.get_faulty_count()) / 2 + 1);
        vec![
            build_partition_scenario("partition-half", build_partition([0..4, 4..8], false), 14),
            build_partition_scenario(
                "partition-three-way",
                build_partition([0..3, 3..6, 6..8], false),
                14,
            ),
            build_partition_scenario("partition-one-way", build_partition([0..4, 4..8], true), 14),
            build_partition_scenario("partition-backlog", build_partition([0..4, 4..8], false), 9)
                .with_changes(retry_without_quorum),
            (4..=14)
                .step_by(2)
                .fold(self.base.build_variant("partition-flapping", 21), add_flap)
                .with_recovery_limit(15.3, 1000),
            (self.base.build_variant("quorum", 28))
                .with_action(4, kill_nodes(Random(spare_count)))
                .with_action(14, pause_nodes(Random(1)))
                .with_action(
                    22,
                    Fault::Resume {
                        nodes: vec![Previous],
                    },
                )
                .with_window_limit(2000)
                .with_figure("bare_quorum_p99_ms", Any, |report| {
                    report.find_worst_region_p99_ms(4.0..14.0, |_| true)
                })
                .with_requirement(PROMISED_P99_MS)
                .with_promise_after_recovery(22.0)
                .with_figure("first_commit_ms", AtMost(1000.0), |report| {
                    report.find_first_commit_ms(22.0)
                }),
            build_restart_scenario("kill-all"),
            build_restart_scenario("kill-all-backlog").with_changes(retry_without_quorum),
        ]
    }

    fn list_maintenance(&self) -> Vec<Scenario> {
        fn get_restart_s(region: usize) -> f64 {
            4.0 + 3.0 * region as f64
        }
        let add_restart = |scenario: Scenario, region: usize| {
            scenario
                .with_action(
                    get_restart_s(region),
                    Fault::Terminate {
                        nodes: vec![Region(region.into())],
                    },
                )
                .with_action(
                    get_restart_s(region),
                    restart_nodes(Previous, DiskState::Kept),
                )
        };
        // The region's own requests are those in flight at its signal, and those until the next region's.
        let is_other_region = |outcome: &Outcome| {
            let own_period_s =
                get_restart_s(outcome.region) - 0.5..get_restart_s(outcome.region + 1);
            !own_period_s.contains(&outcome.scheduled_at.as_secs_f64())
        };
        let random_nodes = Random(self.get_faulty_count());
        let prefix_count = self.base.workload.get_prefix_count();
        vec![
            (0..REGION_COUNT)
                .fold(self.base.build_variant("rolling-restart", 28), add_restart)
                .with_window_limit(2000)
                .with_healthy_p99_from(|_| Some(4.0), is_other_region),
            self.build_rewrite_rejoin("rejoin", prefix_count, 0, 4),
            (self.base.build_variant("old-disks", 18))
                .with_action(
                    3,
                    Fault::SaveDisk {
                        nodes: vec![random_nodes.clone()],
                    },
                )
                .with_action(12, restart_nodes(Previous, DiskState::Old))
                .with_window_limit(2000),
            (self.base.build_variant("empty-disks", 13))
                .with_action(3, restart_nodes(random_nodes, DiskState::Empty))
                .with_window_limit(2000),
            self.build_epoch_change("epoch", None),
            (self.base.build_variant("collect-tombstones", 26))
                .with_action(3, Action::CollectTombstones {})
                .with_window_limit(1000)
                .with_gap_limit(3000),
        ]
    }

    fn build_epoch_change(&self, name: &str, attack: Option<Attack>) -> Scenario {
        let mut scenario = self.base.build_variant(name, 18);
        let window_aim_ms = if attack.is_some() { 2000 } else { 1000 };
        if let Some(attack) = attack {
            scenario =
                scenario.with_action(0, start_attack(attack, &[Random(self.get_faulty_count())]));
        }
        scenario
            .with_action(
                3,
                Action::ChangeEpoch {
                    replaced_node_count: 3,
                },
            )
            .with_window_limit(window_aim_ms)
            .with_gap_limit(3000)
    }

    /// `CUT_REGION` is cut off from second 2 until `heal_s`. Links have 100 Mbit/s from `baseline_s` before that.
    fn build_rejoin(
        &self,
        name: &str,
        heal_s: u32,
        baseline_s: u32,
        max_table_count: f64,
    ) -> Scenario {
        let scenario = self.base.build_variant(name, heal_s + 20);
        let (limit_s, heal_s) = (f64::from(heal_s - baseline_s), f64::from(heal_s));
        let find_p99_ms = |report: &Report, period_s| {
            report.find_worst_region_p99_ms(period_s, |outcome| outcome.region != CUT_REGION)
        };
        scenario
            .with_action(2, cut_region(CUT_REGION, REGION_COUNT))
            .with_action(limit_s, set_all_links(None, Some(100.0)))
            .with_action(heal_s, Fault::Heal)
            .with_figure("healthy_p99_ms", Any, move |report| {
                find_p99_ms(report, limit_s..heal_s)
            })
            .with_figure("later_p99_percent", AtMost(120.0), move |report| {
                compute_percent(
                    find_p99_ms(report, heal_s..heal_s + 20.0),
                    find_p99_ms(report, limit_s..heal_s),
                )
            })
            .with_figure("rejoin_s", AtMost(20.0), move |report| {
                report.find_recovery_s(heal_s, |sample| sample.stale_node_count == 0)
            })
            .with_figure(
                "transferred_tables",
                AtMost(max_table_count),
                move |report| {
                    let [start_bytes, end_bytes] = [heal_s, END_S]
                        .map(|time_s| report.get_sample(time_s).catch_up_bytes as f64);
                    (end_bytes - start_bytes) / report.details.compressed_table_bytes as f64
                },
            )
            .with_figure("rss_before_mib", Any, move |report| {
                report.get_sample(heal_s).max_node_rss_mib
            })
            .with_figure("rss_after_mib", Any, move |report| {
                report.find_sample_maximum(heal_s..END_S, |sample| sample.max_node_rss_mib)
            })
    }

    /// The region misses `update_count` updates in key order.
    fn build_rewrite_rejoin(
        &self,
        name: &str,
        update_count: u32,
        min_heal_s: u32,
        baseline_s: u32,
    ) -> Scenario {
        let rate = self
            .base
            .workload
            .rewrite
            .rewrite_rate
            .unwrap_or(REWRITE_RATE);
        let heal_s = min_heal_s.max(5 + update_count.div_ceil(rate) + baseline_s);
        self.build_rejoin(name, heal_s, baseline_s, 1.5)
            .with_changes(|scenario| {
                scenario.workload.rewrite = build_rewrite(update_count, 3, Some(rate))
            })
    }

    fn list_resource_shortages(&self) -> Vec<Scenario> {
        let (baseline, workload) = (self.baseline, &self.base.workload);
        let bulk_region = get_operator_region(BULK_OPERATOR, self.base.seed);
        let mut scenarios = vec![
            (self.base.build_variant("loss", 12))
                .with_action(0, set_all_links(Some(1.0), None))
                .with_window_limit(2000)
                .with_figure("p99_ms", AtMost(800.0), |report| {
                    report.summary.commit_latency_ms.p99
                }),
            (self.base.build_variant("loss-silent", 14))
                .with_action(0, set_all_links(Some(1.0), None))
                .with_action(
                    0,
                    start_attack(
                        Attack::Uniform(Behavior::Silent),
                        &[Random(self.get_faulty_count())],
                    ),
                )
                .with_window_limit(2000)
                .with_figure("later_p99_ms", AtMost(800.0), |report| {
                    report.compute_p99_ms(4.0..END_S, |_| true)
                }),
            (self.base.build_variant("bulk-pause", 17))
                .with_changes(|scenario| scenario.workload.load = Some(Load::Bulk))
                .with_action(4, pause_nodes(Region(bulk_region.into())))
                .with_figure("window_p99_ms", AtMost(1000.0), |report| {
                    report
                        .find_worst_window_p99_ms(0.0, |outcome| outcome.operator != BULK_OPERATOR)
                })
                .with_requirement(PROMISED_P99_MS)
                .with_figure("rewrite_s", AtMost(15.0), |report| {
                    report.find_completion_s(BULK_OPERATOR)
                }),
            (self.base.build_variant("half-cores", 22))
                .with_action(4, set_cores(50, false))
                .with_action(14, set_cores(100, false))
                .with_healthy_p99_from(|_| Some(14.0 + RECOVERY_S), |_| true)
                .with_requirement(HEALTHY_P99_PERCENT),
        ];
        // Without this limit, the clients would need most cores to offer three times the capacity.
        scenarios.extend(self.build_overload("overload", set_cores(25, true), 1.0));
        // A link carries about 22 bytes per update and 80 per request. This is a third of that.
        let bytes_per_s = f64::from(workload.get_rates()[0])
            * (22.0 + 80.0 / f64::from(workload.get_batch_size()));
        scenarios.extend(self.build_overload(
            "slow-links",
            set_all_links(None, Some(bytes_per_s * 8e-6 / 3.0)).into(),
            1.0 / 3.0,
        ));
        for (name, behavior) in [
            ("silent", Behavior::Silent),
            ("flood", Behavior::Flood),
            ("sustained_flood", Behavior::SustainedFlood),
        ] {
            let compute_p99_ms = |report: &Report| report.compute_p99_ms(10.0..END_S, |_| true);
            let mut scenario = (self
                .build_voter_attack(&format!("{name}-own-cores"), Attack::Uniform(behavior)))
            .with_figure("later_p99_ms", AtMost(400.0), compute_p99_ms)
            .with_window_limit(2000);
            if scenario.settings.faulty_cores == 0 {
                scenario.settings.faulty_cores = self.core_count / 4;
            }
            if behavior != Behavior::Silent {
                scenario.needs_baseline = true;
                scenario = scenario
                    .with_figure("percent_of_silent", Any, move |report| {
                        compute_percent(compute_p99_ms(report), baseline)
                    })
                    .with_requirement(AtMost(115.0));
            }
            scenarios.push(scenario);
        }
        scenarios
    }

    /// Returns a search for the capacity under `limit`, in steps around `rate_factor` times the
    /// load's rate, and a scenario that offers three times its result for 10 s, and otherwise half of it.
    fn build_overload(&self, name: &str, limit: Action, rate_factor: f64) -> [Scenario; 2] {
        let (baseline, expected_rate) = (
            self.baseline,
            f64::from(self.base.workload.get_rates()[0]) * rate_factor,
        );
        let build_scenario = |name: &str, duration_s, rates: &[f64]| {
            self.base
                .build_variant(name, duration_s)
                .with_action(0, limit.clone())
                .with_changes(|scenario| {
                    scenario.workload.rate =
                        rates.iter().map(|rate| rate.max(1.0) as u32).collect();
                    scenario.allows_failures = true;
                })
        };
        let rates = [0.25, 0.5, 0.75, 1.0, 1.4, 2.0, 2.8, 4.0].map(|factor| factor * expected_rate);
        let mut search = build_scenario(&format!("{name}-capacity"), 16, &rates).with_figure(
            "best_updates_per_s",
            Any,
            Report::find_best_throughput,
        );
        search.settings.playback.retries.drop_overloaded = true;
        let rates = [0.5, 3.0, 3.0, 0.5, 0.5, 0.5, 0.5]
            .map(|factor| factor * baseline.unwrap_or(expected_rate));
        let mut overload = build_scenario(name, 35, &rates)
            .with_changes(|scenario| scenario.workload.duration_s = Some(35))
            .with_figure("updates_per_s", Any, |report| {
                report.compute_throughput(7..15)
            })
            .with_figure("percent_of_capacity", AtLeast(90.0), move |report| {
                compute_percent(Some(report.compute_throughput(7..15)), baseline)
            })
            // The overload lasts while the clients retry its requests.
            .with_healthy_p99_from(
                |report| Some(report.find_last_reply_s(5.0..15.0)? + RECOVERY_S),
                |_| true,
            )
            .with_requirement(HEALTHY_P99_PERCENT)
            .with_figure("term_changes", AtMost(0.0), |report| {
                report.term_change_count as f64
            })
            .with_figure("lateness_p99_ms", Any, |report| {
                report.submission_lateness_ms.p99
            });
        overload.needs_baseline = true;
        overload.settings.playback.retries.retry_at_once = true;
        [search, overload]
    }

    /// `--subscribers` replaces `default_count`.
    fn get_subscriber_count(&self, default_count: usize) -> usize {
        match self.base.settings.playback.subscribers.subscribers {
            0 => default_count,
            count => count,
        }
    }

    fn list_relay_scenarios(&self) -> Vec<Scenario> {
        let baseline = self.baseline;
        let build_fan_out = |name, subscriber_count| {
            (self.base.build_variant(name, 12))
                .with_changes(|scenario| {
                    let options = &mut scenario.settings.playback.subscribers;
                    (options.subscribers, options.subscriber_node) = (subscriber_count, Some(4));
                    scenario.needs_baseline = subscriber_count > 0;
                })
                .with_figure("p99_ms", Any, |report| report.summary.commit_latency_ms.p99)
                .with_figure("node_cores", Any, |report| {
                    report.get_sample(END_S).subscriber_node_cpu_s / report.get_sample(END_S).time_s
                })
        };
        let burst = build_rewrite(self.base.workload.get_prefix_count() / 8, 7, None);
        vec![
            build_fan_out("fan-out-baseline", 0),
            build_fan_out("fan-out", self.get_subscriber_count(1000))
                .with_figure("percent_of_baseline", AtMost(110.0), move |report| {
                    compute_percent(report.summary.commit_latency_ms.p99, baseline)
                })
                .with_figure(
                    "current_subscribers",
                    AtLeast(self.get_subscriber_count(1000) as f64),
                    |report| report.get_sample(END_S).subscribers.current_count as f64,
                )
                .with_figure("bytes_per_update", AtMost(24.0), |report| {
                    report.get_sample(END_S).subscriber_bytes_per_update
                }),
            self.build_transfers(),
            (self.base.build_variant("burst", 17))
                .with_changes(|scenario| scenario.workload.rewrite = burst)
                .with_action(4, cut_region(CUT_REGION, REGION_COUNT))
                .with_figure("healthy_relay_p99_ms", AtMost(500.0), |report| {
                    report.find_worst_other_region(1.0..3.5, CUT_REGION, |summary| {
                        summary.edge_latency_ms.p99
                    })
                })
                .with_figure("burst_at_relays_ms", AtMost(5000.0), |report| {
                    report.find_worst_other_region(7.0..END_S, CUT_REGION, |summary| {
                        summary.edge_latency_ms.max
                    })
                }),
            (self.base.build_variant("relay-load", 1))
                .with_changes(|scenario| scenario.settings.playback.edge_relays = 1)
                .with_figure("relay_load_s", Any, |report| report.relay_load_s),
        ]
    }

    /// Empty subscribers all download the table from one node.
    fn build_transfers(&self) -> Scenario {
        const START_S: f64 = 10.0;
        let subscriber_count = self.get_subscriber_count(334);
        let find_duration_s = move |report: &Report| {
            report.find_recovery_s(START_S, |sample| {
                sample.subscribers.current_count == subscriber_count
            })
        };
        (self.base.build_variant("transfers", 26))
            .with_changes(|scenario| {
                scenario.settings.playback.subscribers = SubscriberOptions {
                    subscribers: subscriber_count,
                    subscriber_node: Some(0),
                    subscriber_start_s: Some(START_S as u64),
                };
            })
            .with_figure("all_current_after_s", AtMost(15.0), find_duration_s)
            .with_figure("subscriptions", AtMost(subscriber_count as f64), |report| {
                report.get_sample(END_S).subscribers.subscription_count as f64
            })
            .with_figure("percent_of_earlier_p99", AtMost(120.0), move |report| {
                let end_s = START_S + find_duration_s(report)?;
                compute_percent(
                    report.compute_p99_ms(START_S..end_s, |_| true),
                    report.compute_p99_ms(2.0..START_S - 1.0, |_| true),
                )
            })
    }

    /// All processes lose half their cores for 10 s, twice in five minutes.
    fn build_repeated_core_loss(&self) -> Scenario {
        let add_loss = |scenario: Scenario, (name, start_s, next_s): (&str, f64, f64)| {
            let end_s = start_s + 10.0;
            scenario
                .with_action(start_s, set_cores(50, false))
                .with_action(end_s, set_cores(100, false))
                .with_figure(&format!("{name}_p99_percent"), Any, move |report| {
                    let compute_p99_ms =
                        |start_s: f64| report.compute_p99_ms(start_s..start_s + 10.0, |_| true);
                    compute_percent(
                        compute_p99_ms(end_s + RECOVERY_S),
                        compute_p99_ms(start_s - 11.0),
                    )
                })
                .with_requirement(HEALTHY_P99_PERCENT)
                .with_figure(&format!("{name}_recovered_p99_ms"), Any, move |report| {
                    let is_before_next_loss =
                        |outcome: &Outcome| outcome.scheduled_at.as_secs_f64() < next_s - 2.0;
                    report.find_worst_window_p99_ms(end_s + RECOVERY_S, is_before_next_loss)
                })
                .with_requirement(PROMISED_P99_MS)
        };
        [("first", 60.0, 180.0), ("second", 180.0, END_S)]
            .into_iter()
            .fold(self.base.build_variant("half-cores-twice", 300), add_loss)
    }

    fn list_long_scenarios(&self) -> Vec<Scenario> {
        // A cut until then outlasts the retention of deltas.
        const HEAL_S: u32 = 67;
        let prefix_count = self.base.workload.get_prefix_count();
        let mut long_cut = self.build_rewrite_rejoin("long-cut", 35 * prefix_count, HEAL_S, 20);
        let quarter_s = long_cut
            .actions
            .last()
            .expect("the last action is the heal")
            .at_s
            / 4.0;
        for quarter in 1..=4 {
            let get_period_s =
                move || quarter_s * f64::from(quarter - 1)..quarter_s * f64::from(quarter);
            long_cut = long_cut
                .with_figure(&format!("quarter_{quarter}_rss_mib"), Any, move |report| {
                    report.find_sample_maximum(get_period_s(), |sample| sample.max_node_rss_mib)
                })
                .with_figure(&format!("quarter_{quarter}_disk_mib"), Any, move |report| {
                    report.find_sample_maximum(get_period_s(), |sample| sample.max_node_disk_mib)
                });
        }
        let subscriber_count = self.get_subscriber_count(40_000);
        let mut scenarios = vec![
            long_cut,
            self.build_rewrite_rejoin("full-rejoin", prefix_count, HEAL_S, 20),
            (self.build_rejoin("small-rejoin", HEAL_S, 20, 0.1)).with_changes(|scenario| {
                scenario.workload.updated_prefixes = Some(prefix_count / 1000)
            }),
            (self.base.build_variant("storm", 40))
                .with_changes(|scenario| {
                    scenario.workload.rate = vec![self.base.workload.get_rates()[0].div_ceil(40)];
                    scenario.settings.playback.subscribers.subscribers = subscriber_count;
                })
                .with_action(10, kill_nodes(ProposerRegion))
                .with_gap_limit(1500)
                .with_figure(
                    "subscribers_before",
                    AtLeast(subscriber_count as f64),
                    |report| report.get_sample(10.0).subscribers.current_count as f64,
                )
                .with_figure("all_current_after_s", AtMost(30.0), move |report| {
                    report.find_recovery_s(10.0, |sample| {
                        sample.subscribers.current_count == subscriber_count
                    })
                }),
            self.build_repeated_core_loss(),
        ];
        scenarios.extend(self.list_consecutive_attacks());
        scenarios.extend(
            iter_attacks().map(|(name, attack)| {
                self.build_epoch_change(&format!("epoch-{name}"), Some(attack))
            }),
        );
        scenarios
    }
}
