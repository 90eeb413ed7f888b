//! Honest nodes forward requests that their receiver does not need.
//! The simulator fails if an honest node bans another.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::Refusal;
use curlew_protocol::message::{Announcement, BatchBody, BatchId, Message};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Height, NodeIndex, NodeSet, Request, TermVote};

use crate::{
    Announcer, COMMIT_TIMEOUT, SECOND, TIMEOUT, build_large_updates, certify_term, commit_update,
    find_failover_term, get_counters, get_region_peers, get_term, heal_and_converge, select_others,
    sign_accepted_boot_record, sign_boot_record, start_cluster,
};

fn is_for_proposer(message: &Message) -> bool {
    matches!(message, Message::Forward { .. } | Message::Offer(_))
}

/// Each batch that a node offered after another had announced it.
type Offers = Rc<RefCell<HashSet<(NodeIndex, BatchId)>>>;

/// Sets the message filter, and records the offers. A node silently ignores an announcement with a
/// wrong slot or term, so only its offer proves that it has accepted one.
fn record_offers(
    simulator: &mut Simulator,
    filter: impl Fn(NodeIndex, NodeIndex, &Message) -> Option<Duration> + 'static,
) -> Offers {
    let offers = Offers::default();
    let recorded = offers.clone();
    simulator.set_message_filter(move |from, to, message| {
        if let Message::Offer(announcements) = message {
            let offered = announcements
                .iter()
                .filter(|offer| offer.node != from)
                .map(|offer| (from, offer.batch_id));
            recorded.borrow_mut().extend(offered);
        }
        filter(from, to, message)
    });
    offers
}

fn delay_forwards(simulator: &mut Simulator, sender: NodeIndex, delay: Duration) -> Offers {
    record_offers(simulator, move |from, _, message| {
        let is_delayed = from == sender && is_for_proposer(message);
        Some(if is_delayed { delay } else { Duration::ZERO })
    })
}

fn count_offers(offers: &Offers, sender: NodeIndex) -> usize {
    let offers = offers.borrow();
    offers.iter().filter(|(node, _)| *node == sender).count()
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
    for second in 0..40 {
        for node in faulty {
            for index in (second * 70..).take(70) {
                let request = sign_accepted_boot_record(&simulator, node, index);
                let message = Message::BootRequests(vec![request]);
                simulator.inject_message(node, NodeSet::from_node(forwarder), &message)?;
            }
        }
        simulator.run_for(SECOND)?;
        assert!(forwarded_count.take() >= faulty.len(), "second {second}");
    }
    assert_no_bans(&simulator);
    assert_eq!(get_term(&simulator), term);
    commit_update(&mut simulator, forwarder, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn ban_node_that_announces_boot_record_in_batch() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 1))?;
    let [target, faulty] = select_others(&simulator, proposer);
    let offers = delay_forwards(&mut simulator, target, Duration::ZERO);
    let height = Height::new(1, get_term(&simulator) + 1, 0);
    let request = sign_boot_record(&simulator, faulty, height);
    Announcer::default().announce_requests(&mut simulator, faulty, target, &[request])?;
    simulator.run_for(SECOND)?;
    assert_eq!(get_counters(&simulator, target).disconnect_count, 1);
    assert_eq!(count_offers(&offers, target), 0);
    Ok(())
}

#[test]
fn keep_honest_forwarder_of_already_proposed_announcements_connected() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 2))?;
    let mut announcer = Announcer::default();
    let [forwarder, faulty @ ..] = select_others::<22>(&simulator, proposer);
    let term = get_term(&simulator);
    let offers = delay_forwards(&mut simulator, forwarder, SECOND / 2);
    let mut announced = Vec::new();
    for version in 1..=100 {
        let mut requests = Vec::new();
        for node in faulty {
            let updates = build_large_updates(u32::from(node) + 1, version, 42);
            let request = simulator.sign_updates(&updates)?;
            announcer.announce_requests(&mut simulator, node, forwarder, &[request.to_wire()])?;
            requests.push(request);
        }
        // The requests reach the proposer while the forwarder's copies are in flight.
        simulator.run_for(3 * SECOND / 10)?;
        for request in &requests {
            simulator.submit_request(proposer, request);
        }
        announced.extend(requests);
    }
    assert_eq!(get_term(&simulator), term);
    commit_update(&mut simulator, forwarder, COMMIT_TIMEOUT)?;
    assert_eq!(count_offers(&offers, forwarder), announced.len());
    assert_decided(&simulator, forwarder, &announced);
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn accept_late_requests_for_missed_term_as_proposer() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 3))?;
    let missed_term = find_failover_term(&simulator);
    let absent = certify_term(&simulator, missed_term).get_proposer(&simulator.get_keys().cluster);
    let [first, second] = select_others(&simulator, proposer);
    let ingress = if first == absent { second } else { first };
    // After a cut, control messages overtake the queued requests.
    simulator.set_message_filter(move |from, to, message| match message {
        Message::Forward { .. } if to == absent => Some(10 * SECOND),
        _ => (from != absent && to != absent).then_some(Duration::ZERO),
    });
    simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
    let view = simulator.commit_updates(ingress, &build_large_updates(1, 1, 5_000), TIMEOUT)?;
    assert!(view.get_height().term > missed_term);
    heal_and_converge(&mut simulator)?;
    simulator.run_for(10 * SECOND)?;
    commit_update(&mut simulator, absent, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn keep_term_when_each_node_alone_gets_an_announcement() -> Result<()> {
    announce_to_each_node_alone(Config::new(120, 4), Duration::ZERO, 1)
}

/// Each offer waits 250 ms at the proposer, and all round trips are the longest.
#[test]
fn keep_term_of_busy_proposer_when_each_node_alone_gets_an_announcement() -> Result<()> {
    let config = Config {
        round_trips_ms: Some(180..=180),
        ..Config::new(120, 4)
    };
    announce_to_each_node_alone(config, SECOND / 4, 150)
}

fn announce_to_each_node_alone(
    config: Config,
    forward_delay: Duration,
    first_update_count: u32,
) -> Result<()> {
    let (mut simulator, proposer) = start_cluster(config)?;
    let mut announcer = Announcer::default();
    let faulty: [_; 39] = select_others(&simulator, proposer);
    let honest = simulator.get_honest_nodes() - NodeSet::from_iter(faulty);
    let term = get_term(&simulator);
    let offers = record_offers(&mut simulator, move |_, _, message| {
        Some(forward_delay * u32::from(is_for_proposer(message)))
    });
    let mut announced = Vec::new();
    for version in 1..=10 {
        // Each faulty node uses up to three slots per round. Receivers would ignore a higher rate.
        let slot_length_us = Announcement::get_min_slot_length_us(&simulator.get_keys().cluster);
        simulator.run_for(Duration::from_micros(3 * slot_length_us))?;
        let update_count = if version == 1 { first_update_count } else { 1 };
        for (target, &sender) in honest.iter().zip(faulty.iter().cycle()) {
            let request = simulator.sign_updates(&build_large_updates(
                target.into(),
                version,
                update_count,
            ))?;
            announcer.announce_requests(&mut simulator, sender, target, &[request.to_wire()])?;
            announced.push(request);
            simulator.inject_message(
                sender,
                honest,
                &Message::Complaint {
                    term,
                    height: Height::default(),
                },
            )?;
        }
    }
    simulator.run_for(13 * SECOND / 10)?;
    assert_eq!(get_term(&simulator), term);
    for target in (honest - NodeSet::from_node(proposer)).iter() {
        assert_eq!(count_offers(&offers, target), 10, "target {target}");
    }
    assert_decided(&simulator, proposer, &announced);
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn keep_lagging_node_connected_when_decided_requests_are_announced_to_it() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 5))?;
    let mut announcer = Announcer::default();
    let [lagging, faulty @ ..] = select_others::<10>(&simulator, proposer);
    let offers = record_offers(&mut simulator, move |_, to, message| {
        let is_dropped =
            to == lagging && matches!(message, Message::Proposal(_) | Message::CatchUp(_));
        (!is_dropped).then_some(Duration::ZERO)
    });
    simulator.commit_updates(proposer, &[build_update(1, 100, None)], COMMIT_TIMEOUT)?;
    simulator.run_for(4 * SECOND)?;
    for node in faulty {
        let request =
            simulator.sign_updates(&build_large_updates(1, u64::from(node) + 1, 5_000))?;
        announcer.announce_requests(&mut simulator, node, lagging, &[request.to_wire()])?;
    }
    simulator.run_for(SECOND)?;
    assert_eq!(count_offers(&offers, lagging), faulty.len());
    assert_no_bans(&simulator);
    Ok(())
}

#[test]
fn announce_on_time_after_announcement_to_ingress_alone() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 6))?;
    let mut announcer = Announcer::default();
    let [ingress] = select_others(&simulator, proposer);
    simulator
        .set_message_filter(|_, _, message| (!is_for_proposer(message)).then_some(Duration::ZERO));
    let previous_count = get_counters(&simulator, ingress).announced_request_count;
    let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    simulator.submit_request(ingress, &request);
    simulator.run_for(SECOND / 5)?;
    announcer.announce_requests(&mut simulator, proposer, ingress, &[request.to_wire()])?;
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
    let forward = Message::Forward {
        term_certificate: certify_term(&simulator, get_term(&simulator)).to_wire(),
        batch: BatchBody::encode([&*request]),
    };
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
fn keep_honest_forwarder_of_large_announcements_connected() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 8))?;
    let mut announcer = Announcer::default();
    let [forwarder, faulty @ ..] = select_others::<10>(&simulator, proposer);
    let offers = delay_forwards(&mut simulator, forwarder, SECOND / 2);
    let mut requests = Vec::new();
    for node in faulty {
        let request = simulator.sign_updates(&build_large_updates(node.into(), 1, 5_000))?;
        announcer.announce_requests(&mut simulator, node, forwarder, &[request.to_wire()])?;
        requests.push(request);
    }
    simulator.run_for(3 * SECOND / 10)?;
    for (node, request) in faulty.into_iter().zip(&requests) {
        simulator.submit_request(node, request);
    }
    simulator.run_for(SECOND)?;
    assert_eq!(count_offers(&offers, forwarder), requests.len());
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
                let has_requests = matches!(
                    message,
                    Message::Forward { .. } | Message::Announcement { .. } | Message::Offer(_)
                );
                (from != ingress || !has_requests).then_some(Duration::ZERO)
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
