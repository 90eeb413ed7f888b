//! The timeouts on long links, and against a proposer that stays just inside them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::message::Message;
use curlew_protocol::tuning::OVERDUE_TIMEOUT;
use curlew_simulator::adversary::build_attack_factory;
use curlew_simulator::byzantine::{AttackConfig, Behavior};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::NodeSet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::{
    COMMIT_TIMEOUT, SECOND, build_large_updates, find_failover_term, get_counters, get_term,
    is_about_requests, start_cluster,
};

const REQUEST_INTERVAL: Duration = Duration::from_millis(25);

/// Submits `request_count` requests at the honest nodes in turn, and returns their sorted latencies.
fn measure_latencies(simulator: &mut Simulator, request_count: usize) -> Result<Vec<Duration>> {
    let nodes: Vec<_> = simulator.get_honest_nodes().iter().collect();
    let mut submissions = (0..).zip(nodes.iter().cycle()).take(request_count);
    let (mut pending, mut latencies) = (Vec::new(), Vec::new());
    while latencies.len() < request_count {
        let now = simulator.get_time();
        if let Some((index, &node)) = submissions.next() {
            let update = build_update(index, now.as_micros() as u64, Some(1));
            let request = simulator.sign_updates(&[update])?;
            simulator.submit_request(node, &request);
            pending.push((request, now));
        }
        let committed = pending.extract_if(.., |(request, _)| {
            matches!(simulator.get_reply(request), Some(Ok(_)))
        });
        latencies.extend(committed.map(|(_, submitted_at)| now - submitted_at));
        ensure!(
            pending.iter().all(|(_, time)| now < *time + COMMIT_TIMEOUT),
            "no receipt within {COMMIT_TIMEOUT:?}\n{simulator}"
        );
        simulator.run_for(REQUEST_INTERVAL)?;
    }
    latencies.sort();
    Ok(latencies)
}

#[test]
fn keep_term_and_rarely_use_lanes_with_long_round_trips() -> Result<()> {
    for round_trips_ms in [100..=300, 300..=300, 150..=450, 450..=450] {
        let (mut simulator, _) = start_cluster(Config {
            round_trips_ms: Some(round_trips_ms.clone()),
            ..Config::new(16, 1)
        })?;
        let count_lane_requests = |simulator: &Simulator| -> u64 {
            (simulator.get_honest_nodes().iter())
                .map(|node| get_counters(simulator, node).announced_request_count)
                .sum()
        };
        let (term, previous_count) = (get_term(&simulator), count_lane_requests(&simulator));
        let latencies = measure_latencies(&mut simulator, 200)?;
        let lane_request_count = count_lane_requests(&simulator) - previous_count;
        println!(
            "{round_trips_ms:?}: {lane_request_count} requests in lanes, median {:?}",
            latencies[100]
        );
        assert!(lane_request_count <= 10);
        assert_eq!(get_term(&simulator), term);

        let next_term = find_failover_term(&simulator);
        simulator.apply_fault(simulator.get_proposer_pair(), Fault::Kill)?;
        simulator.run_for(5 * SECOND)?;
        assert_eq!(get_term(&simulator), next_term);
    }
    Ok(())
}

/// The timers of other nodes' lanes alone would begin the complaints only after 1.2 s.
#[test]
fn replace_proposer_that_delays_all_nodes_by_own_complaints() -> Result<()> {
    for seed in 0..3 {
        let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
        let next_term = find_failover_term(&simulator);
        simulator.mark_faulty(proposer)?;
        simulator.set_message_filter(move |_, to, message| {
            (to != proposer || !is_about_requests(message)).then_some(Duration::ZERO)
        });
        let max_latency = measure_latencies(&mut simulator, 200)?[199];
        assert!(
            max_latency <= SECOND * 12 / 10,
            "seed {seed}: max_latency {max_latency:?}"
        );
        assert_eq!(get_term(&simulator), next_term);
    }
    Ok(())
}

#[test]
fn commit_in_time_under_slow_proposer_that_keeps_its_term() -> Result<()> {
    for seed in 0..3 {
        let (_, proposer) = start_cluster(Config::new(16, seed))?;
        let faulty_nodes: NodeSet = (proposer..).take(5).map(|node| node % 16).collect();
        let factory = build_attack_factory(AttackConfig {
            behavior: Behavior::Selective,
            faulty_nodes,
        });
        let (mut simulator, proposer) = start_cluster(Config {
            behaviors: faulty_nodes
                .iter()
                .map(|node| (node, factory.clone()))
                .collect(),
            ..Config::new(16, seed)
        })?;
        assert!(faulty_nodes.contains(proposer));
        let term = get_term(&simulator);
        let latencies = measure_latencies(&mut simulator, 800)?;
        println!(
            "seed {seed}: median {:?}, maximum {:?}",
            latencies[400], latencies[799]
        );
        assert_eq!(get_term(&simulator), term);
        assert!(
            latencies[400] >= OVERDUE_TIMEOUT * 9 / 10,
            "the attack is too weak"
        );
    }
    Ok(())
}

/// Covers the strongest such attack whatever the timeouts are, since the delay grows until it ends the term.
#[test]
fn commit_in_time_at_each_delay_of_reports_until_term_ends() -> Result<()> {
    for seed in 0..3 {
        for delay_ms in (200..).step_by(50) {
            let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
            let faulty_nodes: NodeSet = (proposer..).take(5).map(|node| node % 16).collect();
            for node in faulty_nodes.iter() {
                simulator.mark_faulty(node)?;
            }
            // Too few to complain: the others are served at once.
            let delayed_nodes: NodeSet = simulator.get_honest_nodes().iter().take(8).collect();
            simulator.set_message_filter(move |from, to, message| match message {
                Message::Forward(_) if to == proposer && delayed_nodes.contains(from) => None,
                Message::LaneReport(_) if to == proposer => Some(Duration::from_millis(delay_ms)),
                Message::Complaint { .. } | Message::TermVote(_) if faulty_nodes.contains(from) => {
                    None
                }
                _ => Some(Duration::ZERO),
            });
            let term = get_term(&simulator);
            let latencies = measure_latencies(&mut simulator, 200)?;
            println!(
                "seed {seed}, delay_ms {delay_ms}: median {:?}, maximum {:?}",
                latencies[100], latencies[199]
            );
            if get_term(&simulator) != term {
                assert!(delay_ms > 200, "the first delay already ends the term");
                break;
            }
        }
    }
    Ok(())
}

/// The load has the bytes of 20,000 updates/s. Its first burst gives the proposer a backlog to start from.
#[test]
fn commit_in_time_under_proposer_that_releases_requests_in_bursts() -> Result<()> {
    for (release_interval_ms, burst_count) in [(2_500, 80), (2_900, 200)] {
        let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
        simulator.mark_faulty(proposer)?;
        let time_to_release = Rc::new(Cell::new(Duration::ZERO));
        let delay = time_to_release.clone();
        simulator.set_message_filter(move |_, to, message| match message {
            message if to == proposer && is_about_requests(message) => Some(delay.get()),
            _ => Some(Duration::ZERO),
        });
        let nodes = Vec::from(simulator.get_honest_nodes());
        let mut submissions = (1..).zip(nodes.iter().cycle());
        let (mut pending, mut max_latency_ms) = (Vec::new(), 0);
        for time_ms in (0..10_000).step_by(50) {
            let request_count = if time_ms == 0 { burst_count } else { 2 };
            for (index, &node) in submissions.by_ref().take(request_count) {
                let request = simulator.sign_updates(&build_large_updates(index, 1, 53))?;
                simulator.submit_request(node, &request);
                pending.push((request, time_ms));
            }
            simulator.run_for(Duration::from_millis(50))?;
            let now_ms = time_ms + 50;
            time_to_release.set(Duration::from_millis(
                release_interval_ms - now_ms % release_interval_ms,
            ));
            max_latency_ms = max_latency_ms.max(now_ms - pending[0].1);
            pending.retain(|(request, _)| !matches!(simulator.get_reply(request), Some(Ok(_))));
        }
        println!("release_interval_ms {release_interval_ms}: max_latency_ms {max_latency_ms}");
        assert!(Duration::from_millis(max_latency_ms) <= COMMIT_TIMEOUT);
    }
    Ok(())
}

#[test]
fn report_timed_out_request_until_next_receipt() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let node = (proposer + 1) % 4;
    simulator.set_message_filter(|_, _, message| {
        let may_hold_vote = matches!(
            message,
            Message::Vote { .. } | Message::Partial { .. } | Message::Envelope(_)
        );
        (!may_hold_vote).then_some(Duration::ZERO)
    });
    for expected in [true, false] {
        let request = simulator.sign_updates(&[build_update(0, 1, None)])?;
        simulator.submit_request(node, &request);
        simulator.run_for(4 * SECOND)?;
        let status = simulator.get_status(node).expect("the node runs");
        assert_eq!(status.has_timed_out_request, expected);
        simulator.clear_faults(simulator.get_all_processes())?;
    }
    Ok(())
}

#[test]
fn report_timestamp_lag_of_proposer_with_slow_clock() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    for (offset_us, expected_lags_ms) in [(0, 0..=0), (-1_500_000, 1200..=1500)] {
        simulator.apply_fault(
            NodeSet::from_node(proposer),
            Fault::SetClockOffset { offset_us },
        )?;
        simulator.run_for(2 * SECOND)?;
        let status = simulator
            .get_status((proposer + 1) % 4)
            .expect("the node runs");
        assert!(expected_lags_ms.contains(&status.timestamp_lag.as_millis()));
    }
    Ok(())
}

#[test]
fn replace_proposer_that_backdates_most_views() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let term = get_term(&simulator);
    simulator.mark_faulty(proposer)?;
    for (offset_us, duration_ms) in [(-3_600_000_000, 260), (0, 260)].repeat(4) {
        simulator.apply_fault(
            NodeSet::from_node(proposer),
            Fault::SetClockOffset { offset_us },
        )?;
        let request = simulator.sign_updates(&[build_update(
            0,
            simulator.get_time().as_micros() as u64,
            None,
        )])?;
        for node in simulator.get_honest_nodes().iter() {
            simulator.submit_request(node, &request);
        }
        simulator.run_for(Duration::from_millis(duration_ms))?;
    }
    assert!(get_term(&simulator) > term, "the proposer keeps its term");
    Ok(())
}

/// 400 requests of 8 KB each within 2 s must all have a receipt 2 s after the last.
#[test]
fn commit_heavy_load_of_ingress_whose_forwards_proposer_ignores() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config {
        has_large_tables: true,
        ..Config::new(16, 1)
    })?;
    let [ingress] = crate::select_others(&simulator, proposer);
    simulator.mark_faulty(proposer)?;
    simulator.set_message_filter(move |from, to, message| {
        let is_ignored =
            (from, to) == (ingress, proposer) && matches!(message, Message::Forward(_));
        (!is_ignored).then_some(Duration::ZERO)
    });
    let mut requests = Vec::new();
    for index in 0..400 {
        let request = simulator.sign_updates(&build_large_updates(index, 1, 53))?;
        simulator.submit_request(ingress, &request);
        requests.push(request);
        simulator.run_for(Duration::from_millis(5))?;
    }
    simulator.run_for(COMMIT_TIMEOUT)?;
    requests.retain(|request| !matches!(simulator.get_reply(request), Some(Ok(_))));
    assert_eq!(requests.len(), 0, "the proposer censors requests");
    Ok(())
}

/// No timeout of the smallest delay bound covers these syncs.
#[test]
fn commit_although_quorum_needs_slow_disks() -> Result<()> {
    for (slow_count, sync_ms) in [(3, 1_000), (3, 2_500), (7, 1_000), (7, 2_500)] {
        let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
        let delay = Duration::from_millis(sync_ms);
        let nodes = simulator.get_all_processes().iter().take(slow_count);
        simulator.apply_fault(nodes.collect(), Fault::SetSyncDelay(Some(delay)))?;
        simulator.run_for(10 * SECOND)?;
        for _ in 0..10 {
            crate::commit_update(&mut simulator, proposer, 6 * delay)?;
        }
    }
    Ok(())
}

#[test]
fn join_each_request_once_across_failed_terms() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
    let count_joins =
        |simulator: &Simulator| get_counters(simulator, proposer).joined_request_count;
    let previous = get_counters(&simulator, proposer);
    simulator.set_message_filter(|_, _, message| {
        let may_hold_vote = matches!(
            message,
            Message::Vote { .. } | Message::Partial { .. } | Message::Envelope(_)
        );
        (!may_hold_vote).then_some(Duration::ZERO)
    });
    for index in 0..100 {
        let request = simulator.sign_updates(&[build_update(index, 1, Some(1))])?;
        simulator.submit_request(proposer, &request);
    }
    simulator.run_for(5 * SECOND)?;
    let term_change_count = get_counters(&simulator, proposer).term_change_count;
    assert!(term_change_count >= previous.term_change_count + 4);
    assert_eq!(count_joins(&simulator), previous.joined_request_count + 100);
    Ok(())
}

/// The shortest round trips stay short, as on links with deep queues.
#[test]
fn commit_although_most_messages_take_seconds() -> Result<()> {
    for seed in 0..3 {
        let (mut simulator, proposer) = start_cluster(Config::new(7, seed))?;
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        simulator
            .set_message_filter(move |_, _, _| Some(2 * SECOND * u32::from(rng.random_bool(0.7))));
        simulator.run_for(30 * SECOND)?;
        let term = get_term(&simulator);
        for _ in 0..5 {
            crate::commit_update(&mut simulator, proposer, 30 * SECOND)?;
        }
        assert_eq!(get_term(&simulator), term);
    }
    Ok(())
}
