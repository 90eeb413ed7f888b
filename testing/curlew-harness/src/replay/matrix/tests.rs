use clap::{Args, FromArgMatches};
use curlew_testnet::TestnetSpec;

use super::*;
use crate::replay::actions::{Action, check_faults};
use crate::replay::selectors::Selection;
use crate::replay::terms::predict_successor;
use crate::workload::{REGION_COUNT, get_busiest_region};

fn parse_options(arguments: &str) -> MatrixOptions {
    let command = MatrixOptions::augment_args(clap::Command::new("matrix").no_binary_name(true));
    MatrixOptions::from_arg_matches(&command.try_get_matches_from(arguments.split(' ')).unwrap())
        .unwrap()
}

#[test]
fn keep_baseline_in_shard_of_its_scenario() {
    let list_runs = |shard| {
        let options = parse_options(&format!(
            "healthy flood-own-cores --seeds 4,5 --shard {shard}"
        ));
        let runs = options.list_sequences().unwrap().concat();
        runs.iter()
            .map(|run| options.format_run_name(run))
            .collect::<Vec<_>>()
            .join(" ")
    };
    assert_eq!(
        ["1/3", "2/3", "3/3"].map(list_runs),
        [
            "healthy-16-4 silent-own-cores-16-5 flood-own-cores-16-5",
            "silent-own-cores-16-4 flood-own-cores-16-4",
            "healthy-16-5"
        ]
    );
    assert!(parse_options("helthy").list_sequences().is_err());
}

#[test]
fn attack_with_exactly_f_nodes_that_include_proposer_and_busiest_region() {
    for node_count in [8, 16, 25] {
        let hosts = (1..=REGION_COUNT)
            .map(|index| format!("127.0.1.{index}=region-{index}").parse().unwrap());
        let spec = TestnetSpec {
            operator_count: 1,
            ..TestnetSpec::from_hosts(node_count, 7000, hosts.collect())
        };
        let directory = tempfile::tempdir().unwrap();
        let testnet = Testnet::create(directory.path(), &spec).unwrap();
        let options = parse_options(&format!("--nodes {node_count}"));
        let (_, successor) = predict_successor(&testnet, (0, 1)).unwrap();
        for seed in 0..3 {
            for scenario in options.select_scenarios(seed, None).unwrap().concat() {
                let (name, actions) = (&scenario.name, &scenario.actions);
                check_faults(actions, &testnet).unwrap();
                let times_s = actions.iter().map(|scheduled| scheduled.at_s);
                assert!(
                    times_s
                        .chain([scenario.workload.get_duration_s().into()])
                        .is_sorted(),
                    "{name}"
                );
                let mut selection = Selection {
                    proposer: 1,
                    is_proposer_known: true,
                    ..Selection::default()
                };
                for scheduled in actions {
                    scheduled.select_nodes(&mut selection, &testnet).unwrap();
                }
                if actions
                    .iter()
                    .any(|scheduled| matches!(scheduled.action, Action::Byzantine { .. }))
                {
                    let expected_count = match name.as_str() {
                        "successor-slow-alone" => 1,
                        _ => {
                            (node_count - 1) / 3
                                - usize::from(scenario.group == "successors")
                                    * (1 + usize::from(node_count > REGION_COUNT))
                        }
                    };
                    assert_eq!(selection.faulty.len(), expected_count, "{name}");
                }
                let has_two_proposers = name.starts_with("two-proposers-");
                if has_two_proposers || scenario.group == "successors" {
                    assert!(selection.faulty.contains(successor), "{name}");
                }
                let includes_proposer = matches!(scenario.group, "attacks" | "staggered");
                assert_eq!(
                    selection.faulty.contains(1),
                    includes_proposer || has_two_proposers,
                    "{name}"
                );
                let busiest_nodes = testnet
                    .get_cluster()
                    .get_region_nodes(get_busiest_region(seed));
                assert!(
                    !includes_proposer || (busiest_nodes - selection.faulty).is_empty(),
                    "{name}"
                );
            }
        }
    }
}
