//! An operator's `max_updates_per_second` binds all nodes together.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::Refusal;
use curlew_protocol::message::{BatchBody, Message};
use curlew_simulator::{Config, Fault, Operators, build_update};
use curlew_types::{NodeIndex, NodeSet};

use crate::{COMMIT_TIMEOUT, SECOND, get_term, start_cluster};

const RATE: u32 = 10;
const DURATION_S: u32 = 12;
/// The time within which promise P4a requires `unavailable`.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(3300);

#[test]
fn limit_operator_that_submits_through_all_nodes() -> Result<()> {
    for (node_count, update_count, rounds_per_second) in [(16, 1, 10), (16, 25, 2), (7, 9_000, 1)] {
        let (mut simulator, proposer) = start_cluster(Config {
            operators: Operators {
                max_updates_per_second: RATE,
                ..Operators::default()
            },
            ..Config::new(node_count, 1)
        })?;
        let (term, mut requests) = (get_term(&simulator), Vec::new());
        for _ in 0..DURATION_S * rounds_per_second {
            for node in simulator.get_all_processes().iter() {
                let updates = vec![build_update(requests.len() as u32, 1, Some(1)); update_count];
                let request = simulator.sign_updates_as(0, &updates)?;
                simulator.submit_request(node, &request);
                requests.push(request);
            }
            simulator.run_for(SECOND / rounds_per_second)?;
        }
        let other_request = simulator.sign_updates_as(1, &[build_update(1 << 20, 1, None)])?;
        let view = simulator.commit_request(proposer, &other_request, SECOND / 2)?;
        simulator.run_for(COMMIT_TIMEOUT)?;

        let decided = (requests.iter()).filter(|request| request.is_dominated_by(view.get_table()));
        let decided_count = decided.count() * update_count;
        let permitted_count = (RATE * DURATION_S) as usize;
        println!("update_count {update_count}: decided_count {decided_count}");
        assert!(
            (permitted_count * 3 / 4..=2 * permitted_count + update_count).contains(&decided_count)
        );
        for request in &requests {
            let reply = simulator.get_reply(request);
            assert!(
                matches!(reply, Some(Ok(_) | Err(Refusal::Overloaded(_)))),
                "{reply:?}"
            );
        }
        assert_eq!(get_term(&simulator), term);
    }
    Ok(())
}

/// Returns the most receipts above C12's limit at any time, for an operator that submits at every node.
/// Each proposer in turn is cut off for `cut_s` of every 8 s.
fn count_excess_receipts(seed: u64, cut_s: u32) -> Result<i64> {
    const PERIOD_TICK_COUNT: u32 = 8 * RATE;
    let (mut simulator, mut proposer) = start_cluster(Config {
        operators: Operators {
            max_updates_per_second: RATE,
            ..Operators::default()
        },
        ..Config::new(4, seed)
    })?;
    let (nodes, mut requests) = (simulator.get_all_processes(), Vec::new());
    let mut excess_count = i64::MIN;
    for tick in 0..6 * PERIOD_TICK_COUNT {
        if tick % PERIOD_TICK_COUNT == RATE {
            proposer = (simulator.get_term_and_proposer()).map_or(proposer, |(_, node)| node);
            simulator.apply_fault(NodeSet::from_node(proposer), Fault::Isolate)?;
        }
        if tick % PERIOD_TICK_COUNT == (1 + cut_s) * RATE {
            simulator.apply_fault(nodes, Fault::Heal)?;
        }
        for node in nodes.iter().flat_map(|node| [node; 2]) {
            let update = build_update(requests.len() as u32, 1, Some(1));
            let request = simulator.sign_updates_as(0, &[update])?;
            simulator.submit_request(node, &request);
            requests.push(request);
        }
        simulator.run_for(SECOND / RATE)?;
        let has_receipt = |request: &&_| matches!(simulator.get_reply(request), Some(Ok(_)));
        let receipt_count = requests.iter().filter(has_receipt).count() as i64;
        // One update per tick, a burst of two seconds, and one request.
        excess_count = excess_count.max(receipt_count - i64::from(tick + 1 + 2 * RATE + 1));
    }
    Ok(excess_count)
}

/// A known issue: a node charges no request that it skips by catching up, and later proposes with that credit.
#[test]
#[should_panic(expected = "C12 is violated")]
fn limit_operator_when_returned_node_becomes_proposer() {
    let excess_count = count_excess_receipts(1, 0).unwrap();
    assert!(
        excess_count <= 0,
        "excess_count is {excess_count} without a cut"
    );
    let counts = [1, 2, 3, 4].map(|seed| count_excess_receipts(seed, 5).unwrap());
    assert!(
        counts.iter().all(|&count| count <= 0),
        "C12 is violated: the excess counts are {counts:?}"
    );
}

/// Returns how many of two requests, each worth 200 s of the rate, are decided within 10 s.
/// The first gets the votes of the proposer and of the node that follows it by `voter_offset`.
fn count_decided_requests_after_shifting_partition(voter_offset: NodeIndex) -> Result<usize> {
    let (mut simulator, proposer) = start_cluster(Config {
        operators: Operators {
            max_updates_per_second: RATE,
            ..Operators::default()
        },
        ..Config::new(4, 1)
    })?;
    let mut sign_request = |index| {
        let updates = vec![build_update(index, 1, Some(1)); 200 * RATE as usize];
        simulator.sign_updates_as(0, &updates)
    };
    let requests = [sign_request(0)?, sign_request(1)?];
    let voter = (proposer + voter_offset) % 4;
    let (nodes, voters) = (
        simulator.get_all_processes(),
        NodeSet::from_iter([proposer, voter]),
    );
    simulator.apply_fault(voters, Fault::Isolate)?;
    simulator.submit_request(proposer, &requests[0]);
    simulator.run_for(4 * SECOND)?;
    simulator.apply_fault(NodeSet::from_node(proposer), Fault::Isolate)?;
    simulator.apply_fault(nodes - NodeSet::from_node(proposer), Fault::Heal)?;
    for _ in 0..200 {
        ((nodes - voters).iter()).for_each(|node| simulator.submit_request(node, &requests[1]));
        simulator.run_for(SECOND / 50)?;
    }
    let other_request = simulator.sign_updates_as(1, &[build_update(2, 1, None)])?;
    let view = simulator.commit_request(voter, &other_request, COMMIT_TIMEOUT)?;
    let decided = (requests.iter()).filter(|request| request.is_dominated_by(view.get_table()));
    Ok(decided.count())
}

#[test]
fn limit_operator_whose_request_has_votes_of_earlier_term() {
    let counts =
        [1, 2, 3].map(|offset| count_decided_requests_after_shifting_partition(offset).unwrap());
    assert!(!counts.contains(&0), "no request is decided: {counts:?}");
    assert_eq!(counts, [1; 3], "C12 is violated");
}

/// Submits three requests, of which two fit, at the nodes that follow the proposer by `node_offsets`.
fn check_max_entry_count(node_offsets: [NodeIndex; 3]) -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config {
        operators: Operators {
            max_entry_count: 250,
            ..Operators::default()
        },
        ..Config::new(4, 1)
    })?;
    let mut requests = Vec::new();
    for (first_index, node_offset) in [0, 100, 200].into_iter().zip(node_offsets) {
        let updates = (first_index..first_index + 100).map(|index| build_update(index, 1, None));
        let request = simulator.sign_updates(&Vec::from_iter(updates))?;
        simulator.submit_request((proposer + node_offset) % 4, &request);
        requests.push(request);
    }
    simulator.run_for(SECOND)?;
    let refusals = Vec::from_iter(requests.iter().filter_map(|request| {
        simulator
            .get_reply(request)
            .expect("the request has no reply")
            .as_ref()
            .err()
    }));
    assert!(!refusals.is_empty(), "max_entry_count is exceeded");
    assert!(matches!(
        refusals[..],
        [curlew_protocol::Refusal::TableFull { .. }]
    ));
    Ok(())
}

#[test]
fn count_concurrent_requests_toward_max_entry_count() -> Result<()> {
    check_max_entry_count([1; 3])
}

#[test]
fn count_requests_of_different_nodes_toward_max_entry_count() {
    check_max_entry_count([1, 2, 3]).unwrap();
}

#[test]
fn keep_proposer_and_decide_no_refused_request_while_all_nodes_fill_table() -> Result<()> {
    for seed in 0..3 {
        let (mut simulator, proposer) = start_cluster(Config {
            operators: Operators {
                max_entry_count: 1000,
                ..Operators::default()
            },
            ..Config::new(8, seed)
        })?;
        let (term, mut requests) = (get_term(&simulator), Vec::new());
        for index in 0..300 {
            let updates = (10 * index..10 * index + 10).map(|index| build_update(index, 1, None));
            let request = simulator.sign_updates(&Vec::from_iter(updates))?;
            simulator.submit_request((index % 8) as _, &request);
            requests.push(request);
            simulator.run_for(SECOND / 100)?;
        }
        simulator.run_for(4 * SECOND)?;
        let replies = requests.iter().map(|request| simulator.get_reply(request));
        let refusals = replies
            .filter(|reply| matches!(reply, Some(Err(curlew_protocol::Refusal::TableFull { .. }))));
        let status = simulator.get_status(proposer).expect("the node runs");
        assert_eq!(
            (
                status.table.get_entry_count(),
                refusals.count(),
                status.term
            ),
            (1000, 200, term)
        );
    }
    Ok(())
}

/// Every node refuses a request for a full table. A faulty one then sends it to the proposer.
#[test]
fn drop_refused_request_that_faulty_node_forwards() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config {
        operators: Operators {
            max_entry_count: 10,
            ..Operators::default()
        },
        ..Config::new(4, 1)
    })?;
    let updates = Vec::from_iter((0..11).map(|index| build_update(index, 1, Some(1))));
    simulator.commit_updates(proposer, &updates[..10], SECOND)?;
    let request = simulator.sign_updates(&updates[10..])?;
    for node in 0..4 {
        simulator.submit_request(node, &request);
        simulator.run_for(SECOND)?;
        let reply = simulator.get_reply(&request);
        assert!(matches!(
            reply,
            Some(Err(curlew_protocol::Refusal::TableFull { .. }))
        ));
    }
    let [faulty] = crate::select_others(&simulator, proposer);
    let message = Message::Forward(BatchBody::encode([&*request]));
    simulator.inject_message(faulty, curlew_types::NodeSet::from_node(proposer), &message)?;
    simulator.run_for(2 * SECOND)?;
    let table = simulator.get_status(proposer).expect("the node runs").table;
    assert!(
        !request.is_dominated_by(&table),
        "a refused request is decided"
    );
    Ok(())
}

/// Returns what a node answers to an operator over its limit, `timeout` after its
/// messages have stopped arriving anywhere. The node still receives certificates.
fn get_refusal_behind_one_way_cut(node_count: usize, timeout: Duration) -> Result<Refusal> {
    let (mut simulator, proposer) = start_cluster(Config {
        operators: Operators {
            max_updates_per_second: RATE,
            ..Operators::default()
        },
        ..Config::new(node_count, 1)
    })?;
    // Heartbeats become rarer once the links are measured.
    simulator.run_for(8 * SECOND)?;
    let updates = Vec::from_iter((0..100 * RATE).map(|index| build_update(index, 1, Some(1))));
    let request = simulator.sign_updates_as(0, &updates)?;
    simulator.commit_request(proposer, &request, COMMIT_TIMEOUT)?;
    let ingress = (proposer + 1) % node_count as NodeIndex;
    let all_nodes = simulator.get_all_processes();
    simulator.apply_fault(NodeSet::from_node(ingress), Fault::CutTo(all_nodes))?;
    simulator.run_for(timeout)?;
    let request = simulator.sign_updates_as(0, &[build_update(0, 2, None)])?;
    simulator.submit_request(ingress, &request);
    simulator.run_for(SECOND / 10)?;
    match simulator.get_reply(&request) {
        Some(Err(refusal)) => Ok(refusal.clone()),
        reply => anyhow::bail!("reply is {reply:?}, expected a refusal"),
    }
}

#[test]
fn report_unavailable_to_limited_operator_behind_one_way_cut() -> Result<()> {
    // Above 24 nodes, a heartbeat's lifetime alone exceeds the timeout.
    for node_count in [16, 32] {
        let refusal = get_refusal_behind_one_way_cut(node_count, REFUSAL_TIMEOUT)?;
        assert!(matches!(refusal, Refusal::Unavailable(_)), "{refusal:?}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "P4a is violated: Overloaded")]
fn report_unavailable_to_limited_operator_soon_after_one_way_cut() {
    let refusal = get_refusal_behind_one_way_cut(16, SECOND).unwrap();
    let is_unavailable = matches!(refusal, Refusal::Unavailable(_));
    assert!(is_unavailable, "P4a is violated: {refusal:?}");
}
