//! Honest nodes forward requests that their receiver does not need.
//! The simulator fails if an honest node bans another.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::Refusal;
use curlew_protocol::message::{BatchBody, BatchId, Message};
use curlew_protocol::tuning::{DECISION_TIMEOUT, DELTA, OVERDUE_TIMEOUT};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Height, NodeIndex, NodeSet, Request, TermVote};

use crate::lane_owners::LaneOwners;
use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, build_large_updates, certify_term, commit_update,
    find_failover_term, get_counters, get_region_peers, get_term, heal_and_converge,
    is_about_requests, select_others, sign_accepted_boot_record, sign_boot_record, start_cluster,
};

/// Each batch of another node's lane that a node has passed on.
type PassedBatches = Rc<RefCell<HashSet<(NodeIndex, BatchId)>>>;

/// Sets the message filter, and records the batches that nodes pass on, which proves that they have
/// accepted them.
fn record_passed_batches(
    simulator: &mut Simulator,
    filter: impl Fn(NodeIndex, NodeIndex, &Message) -> Option<Duration> + 'static,
) -> PassedBatches {
    let batches = PassedBatches::default();
    let recorded = batches.clone();
    simulator.set_message_filter(move |from, to, message| {
        if let Message::LaneBatch { header, .. } = message
            && header.owner != from
        {
            recorded.borrow_mut().insert((from, header.batch_id));
        }
        filter(from, to, message)
    });
    batches
}

fn delay_forwards(simulator: &mut Simulator, sender: NodeIndex, delay: Duration) -> PassedBatches {
    record_passed_batches(simulator, move |from, _, message| {
        Some(delay * u32::from(from == sender && is_about_requests(message)))
    })
}

fn count_passed_batches(batches: &PassedBatches, sender: NodeIndex) -> usize {
    (batches.borrow().iter().filter(|(node, _)| *node == sender)).count()
}

#[track_caller]
fn assert_no_bans(simulator: &Simulator) {
    assert_eq!(simulator.get_statistics().counts.get("bans"), None);
}

#[track_caller]
fn assert_decided(simulator: &Simulator, node: NodeIndex, requests: &[Request]) {
    let view = simulator.get_published_view(node).expect("no view");
    let is_undecided = |request: &&Request| !request.is_dominated_by(view.get_table());
    let undecided_count = requests.iter().filter(is_undecided).count();
    assert_eq!(undecided_count, 0, "of {} requests", requests.len());
}

#[test]
fn keep_honest_forwarder_of_announced_boot_records_connected() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 1))?;
    let [forwarder, faulty @ ..] = select_others::<22>(&simulator, proposer);
    let term = get_term(&simulator);
    let forwarded_count = Rc::new(Cell::new(0));
    let counter = forwarded_count.clone();
    simulator.set_message_filter(move |from, _, message| {
        if let Message::BootRequests(requests) = message
            && from == forwarder
        {
            counter.set(counter.get() + requests.len());
        }
        Some(Duration::ZERO)
    });
    for round in 0..40 {
        for node in faulty {
            for index in (round * 70..).take(70) {
                let request = sign_accepted_boot_record(&simulator, node, index);
                let message = Message::BootRequests(vec![request]);
                simulator.inject_message(node, NodeSet::from_node(forwarder), &message)?;
            }
        }
        // A node passes on one record of each author within `OVERDUE_TIMEOUT`.
        simulator.run_for(OVERDUE_TIMEOUT * 4 / 3)?;
        assert!(forwarded_count.take() >= faulty.len(), "round {round}");
    }
    assert_no_bans(&simulator);
    assert_eq!(get_term(&simulator), term);
    commit_update(&mut simulator, forwarder, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn ban_owner_of_lane_with_boot_record_but_not_its_forwarder() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 1))?;
    let [target, faulty] = select_others(&simulator, proposer);
    let height = Height::new(1, get_term(&simulator) + 1, 0);
    let request = sign_boot_record(&simulator, faulty, height);
    let mut owners = LaneOwners::default();
    owners.send_batch(
        &mut simulator,
        faulty,
        NodeSet::from_node(target),
        &[request],
        true,
    )?;
    simulator.run_for(SECOND)?;
    for node in (get_region_peers(&simulator, target).iter()).chain([target]) {
        assert_eq!(get_counters(&simulator, node).disconnect_count, 1);
    }
    Ok(())
}

#[test]
fn keep_honest_forwarder_of_already_proposed_batches_connected() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 2))?;
    let mut owners = LaneOwners::default();
    let [forwarder, faulty @ ..] = select_others::<22>(&simulator, proposer);
    let term = get_term(&simulator);
    let passed = delay_forwards(&mut simulator, forwarder, SECOND / 2);
    let mut written = Vec::new();
    for version in 1..=100 {
        let mut requests = Vec::new();
        for node in faulty {
            let updates = build_large_updates(u32::from(node) + 1, version, 42);
            let request = simulator.sign_updates(&updates)?;
            owners.send_batch(
                &mut simulator,
                node,
                NodeSet::from_node(forwarder),
                &[request.to_wire()],
                true,
            )?;
            requests.push(request);
        }
        // The requests reach the proposer while the forwarder's copies are in flight.
        simulator.run_for(3 * SECOND / 10)?;
        for request in &requests {
            simulator.submit_request(proposer, request);
        }
        written.extend(requests);
    }
    assert_eq!(get_term(&simulator), term);
    commit_update(&mut simulator, forwarder, COMMIT_TIMEOUT)?;
    assert_eq!(count_passed_batches(&passed, forwarder), written.len());
    assert_decided(&simulator, forwarder, &written);
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn accept_late_requests_for_missed_term_as_proposer() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(16, 3))?;
    let missed_term = find_failover_term(&simulator);
    let absent = certify_term(&simulator, missed_term).get_proposer(&simulator.get_keys().cluster);
    let others =
        simulator.get_honest_nodes() - simulator.get_proposer_pair() - NodeSet::from_node(absent);
    let ingress = others.iter().next().expect("13 nodes remain");
    // After a cut, control messages overtake the queued requests.
    simulator.set_message_filter(move |from, to, message| match message {
        Message::Forward(_) | Message::LaneBatch { .. } if to == absent => Some(10 * SECOND),
        _ => (from != absent && to != absent).then_some(Duration::ZERO),
    });
    simulator.apply_fault(simulator.get_proposer_pair(), Fault::Kill)?;
    let view = simulator.commit_updates(ingress, &build_large_updates(1, 1, 5_000), TIMEOUT)?;
    assert!(view.get_height().term > missed_term);
    heal_and_converge(&mut simulator)?;
    simulator.run_for(10 * SECOND)?;
    commit_update(&mut simulator, absent, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn keep_term_when_just_enough_nodes_for_quorum_of_reports_get_each_batch() -> Result<()> {
    hide_batches_from_proposer(Config::new(120, 4), Duration::ZERO, 1)
}

/// Each message about a lane waits 250 ms at the proposer, and all round trips are the longest.
#[test]
fn keep_term_of_busy_proposer_when_just_enough_nodes_get_each_batch() -> Result<()> {
    let config = Config {
        round_trips_ms: Some(180..=180),
        ..Config::new(120, 4)
    };
    hide_batches_from_proposer(config, SECOND / 4, 150)
}

/// 41 honest nodes get each batch of 39 lanes. The owners report them to all nodes but the proposer,
/// serve no fetch, and complain.
fn hide_batches_from_proposer(
    config: Config,
    proposer_delay: Duration,
    first_update_count: u32,
) -> Result<()> {
    let (mut simulator, proposer) = start_cluster(config)?;
    let faulty: [_; 39] = select_others(&simulator, proposer);
    let honest = simulator.get_honest_nodes() - NodeSet::from_iter(faulty);
    let (voters, term) = (honest - NodeSet::from_node(proposer), get_term(&simulator));
    simulator.set_message_filter(move |_, to, message| {
        (honest.contains(to)
            || !(is_about_requests(message) || matches!(message, Message::LaneFetch { .. })))
        .then_some(proposer_delay * u32::from(to == proposer && is_about_requests(message)))
    });
    let (mut owners, mut requests) = (LaneOwners::default(), Vec::new());
    for version in 1..=10 {
        let update_count = if version == 1 { first_update_count } else { 1 };
        for (index, owner) in faulty.into_iter().enumerate() {
            let request = simulator.sign_updates(&build_large_updates(
                owner.into(),
                version,
                update_count,
            ))?;
            let holders = voters.iter().skip(index).take(41).collect();
            owners.send_batch(&mut simulator, owner, holders, &[request.to_wire()], false)?;
            requests.push(request);
            let height = Height::default();
            simulator.inject_message(owner, honest, &Message::Complaint { term, height })?;
        }
        owners.send_reports(&mut simulator, voters)?;
        simulator.run_for(SECOND / 2)?;
    }
    simulator.run_for(13 * SECOND / 10)?;
    assert_eq!(get_term(&simulator), term);
    assert_decided(&simulator, proposer, &requests);
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn keep_lagging_node_connected_when_it_passes_on_decided_requests() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 5))?;
    let mut owners = LaneOwners::default();
    let [lagging, faulty @ ..] = select_others::<10>(&simulator, proposer);
    let passed = record_passed_batches(&mut simulator, move |_, to, message| {
        let is_dropped =
            to == lagging && matches!(message, Message::Proposal(_) | Message::CatchUp(_));
        (!is_dropped).then_some(Duration::ZERO)
    });
    simulator.commit_updates(proposer, &[build_update(1, 100, None)], COMMIT_TIMEOUT)?;
    simulator.run_for(4 * SECOND)?;
    for node in faulty {
        let request =
            simulator.sign_updates(&build_large_updates(1, u64::from(node) + 1, 5_000))?;
        owners.send_batch(
            &mut simulator,
            node,
            NodeSet::from_node(lagging),
            &[request.to_wire()],
            true,
        )?;
    }
    simulator.run_for(SECOND)?;
    assert_eq!(count_passed_batches(&passed, lagging), faulty.len());
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn use_own_lane_on_time_although_other_lane_shows_request_to_ingress_alone() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 6))?;
    let mut owners = LaneOwners::default();
    let [ingress] = select_others(&simulator, proposer);
    simulator.set_message_filter(move |_, to, message| {
        (to != proposer || !is_about_requests(message)).then_some(Duration::ZERO)
    });
    let previous_count = get_counters(&simulator, ingress).announced_request_count;
    let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    simulator.submit_request(ingress, &request);
    simulator.run_for(SECOND / 5)?;
    owners.send_batch(
        &mut simulator,
        proposer,
        NodeSet::from_node(ingress),
        &[request.to_wire()],
        true,
    )?;
    simulator.run_for(SECOND / 5)?;
    assert_eq!(
        get_counters(&simulator, ingress).announced_request_count,
        previous_count + 1
    );
    Ok(())
}

#[test]
fn propose_request_whose_first_sender_is_banned() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 7))?;
    let faulty =
        (get_region_peers(&simulator, proposer).iter().next()).context("no region peer")?;
    let (keys, to) = (simulator.get_keys().clone(), NodeSet::from_node(proposer));
    // The rest happens within the tick that this request starts.
    let first = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    simulator.submit_request(proposer, &first);
    let request = simulator.sign_updates(&[build_update(2, 1, Some(1))])?;
    let forward = Message::Forward(BatchBody::encode([&*request]));
    simulator.inject_message(faulty, to, &forward)?;
    simulator.run_for(Duration::from_millis(3))?;
    simulator.submit_request(proposer, &request);
    let invalid_vote = TermVote::sign(&keys.cluster, 0, proposer, &*keys.get_signer(faulty));
    simulator.inject_message(faulty, to, &Message::TermVote(invalid_vote))?;
    simulator.run_for(3 * SECOND / 10)?;
    assert_eq!(simulator.get_statistics().counts["bans"], 1);
    assert!(matches!(simulator.get_reply(&request), Some(Ok(_))));
    Ok(())
}

#[test]
fn keep_honest_forwarder_of_large_batches_connected() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 8))?;
    let mut owners = LaneOwners::default();
    let [forwarder, faulty @ ..] = select_others::<10>(&simulator, proposer);
    let passed = delay_forwards(&mut simulator, forwarder, SECOND / 2);
    let mut requests = Vec::new();
    for node in faulty {
        let request = simulator.sign_updates(&build_large_updates(node.into(), 1, 5_000))?;
        owners.send_batch(
            &mut simulator,
            node,
            NodeSet::from_node(forwarder),
            &[request.to_wire()],
            true,
        )?;
        requests.push(request);
    }
    simulator.run_for(3 * SECOND / 10)?;
    for (node, request) in faulty.into_iter().zip(&requests) {
        simulator.submit_request(node, request);
    }
    simulator.run_for(SECOND)?;
    assert_eq!(count_passed_batches(&passed, forwarder), requests.len());
    assert_decided(&simulator, proposer, &requests);
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn admit_quiet_operator_while_another_holds_twice_the_limit() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 5))?;
    let [ingress] = select_others(&simulator, proposer);
    let mut version = 0;
    let mut submit_updates = |simulator: &mut Simulator, operator_id, update_count| {
        version += 1;
        let updates: Vec<_> = (0..update_count)
            .map(|index| build_update(index, version, Some(1)))
            .collect();
        let request = simulator.sign_updates_as(operator_id, &updates)?;
        simulator.submit_request(ingress, &request);
        simulator.run_for(SECOND / 100).map(|()| request)
    };
    // The limit grows with the throughput, and falls below what is queued once commits stop.
    for index in 0..400 {
        if index == 300 {
            simulator.set_message_filter(move |from, _, message| {
                (from != ingress || !is_about_requests(message)).then_some(Duration::ZERO)
            });
        }
        submit_updates(&mut simulator, 0, 1000)?;
    }
    let busy = submit_updates(&mut simulator, 0, 1000)?;
    let quiet = submit_updates(&mut simulator, 1, 1)?;
    assert!(matches!(
        simulator.get_reply(&busy),
        Some(Err(Refusal::Overloaded(_)))
    ));
    assert!(simulator.get_reply(&quiet).is_none());
    Ok(())
}

#[test]
fn wait_longer_for_forwards_under_load() -> Result<()> {
    let delay = Some(SECOND / 5);
    for (request_count, forward_delay, expected_lane_count) in
        [(1, delay, 1), (100, delay, 0), (100, None, 100)]
    {
        let (mut simulator, proposer) = start_cluster(Config::new(16, 0))?;
        let [ingress] = select_others(&simulator, proposer);
        simulator.set_message_filter(move |_, _, message| match message {
            Message::Forward(_) => forward_delay,
            _ => Some(Duration::ZERO),
        });
        let previous_count = get_counters(&simulator, ingress).announced_request_count;
        for index in 0..request_count {
            let request = simulator.sign_updates(&[build_update(index, 1, Some(1))])?;
            simulator.submit_request(ingress, &request);
        }
        simulator.run_for(DECISION_TIMEOUT + DELTA)?;
        assert_eq!(
            get_counters(&simulator, ingress).announced_request_count - previous_count,
            expected_lane_count,
            "request_count {request_count}, forward_delay {forward_delay:?}"
        );
    }
    Ok(())
}
