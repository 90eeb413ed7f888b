//! Two announcements with overlapping slots, which end their signer's announcements for the term.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::message::{Announcement, BatchBody, Message};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Height, NodeIndex, NodeSet};

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, get_term, restart_nodes, select_others, start_cluster,
};

/// Announces a new request in the slot that starts now.
fn sign_announcement(
    simulator: &mut Simulator,
    node: NodeIndex,
    prefix_index: u32,
) -> Result<(Announcement, BatchBody)> {
    let request = simulator.sign_updates(&[build_update(prefix_index, 1, Some(1))])?;
    let (keys, batch) = (simulator.get_keys(), BatchBody::encode([&*request]));
    let announcement = Announcement::sign(
        &keys.cluster,
        node,
        get_term(simulator),
        simulator.read_clocks(node).unix_us,
        &batch,
        &*keys.get_signer(node),
    );
    Ok((announcement, batch))
}

/// The faulty nodes share a region, and then announce to all others at once, so one offer names both.
#[test]
fn keep_term_when_two_nodes_show_their_conflicts_only_to_proposer() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 1))?;
    let (term, cluster) = (get_term(&simulator), &simulator.get_keys().cluster);
    let faulty_nodes =
        cluster.get_region_nodes((cluster.get_region(proposer) + 1) % cluster.get_region_count());
    assert_eq!(faulty_nodes.len(), 2);
    let proposer = NodeSet::from_node(proposer);
    for node in faulty_nodes.iter() {
        let (first, _) = sign_announcement(&mut simulator, node, 1)?;
        let (second, _) = sign_announcement(&mut simulator, node, 2)?;
        let conflict = Message::AnnouncementConflict(Box::new([first, second]));
        simulator.inject_message(node, proposer, &conflict)?;
    }
    simulator.run_for(SECOND)?;
    let recipients = simulator.get_honest_nodes() - proposer;
    for node in faulty_nodes.iter() {
        let (announcement, batch) = sign_announcement(&mut simulator, node, 3 + u32::from(node))?;
        let message = Message::Announcement {
            announcement,
            batch,
        };
        simulator.inject_message(node, recipients, &message)?;
    }
    simulator.run_for(3 * SECOND)?;
    assert_eq!(get_term(&simulator), term, "an honest proposer is replaced");
    Ok(())
}

/// A faulty proposer ignores one ingress's forwards, and broadcasts any conflict between its
/// announcements. The ingress's clock is 5 s ahead, and is then corrected.
/// Returns whether a request commits there once the clock has passed all earlier slots.
fn check_commit_after_clock_step(has_restart: bool) -> Result<bool> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let ([ingress], term) = (select_others(&simulator, proposer), get_term(&simulator));
    simulator.mark_faulty(proposer)?;
    let announcements = Rc::new(RefCell::new(Vec::<Announcement>::new()));
    let received = announcements.clone();
    simulator.set_message_filter(move |from, to, message| match message {
        Message::Forward { .. } if (from, to) == (ingress, proposer) => None,
        Message::Announcement { announcement, .. } if (from, to) == (ingress, proposer) => {
            received.borrow_mut().push(announcement.clone());
            Some(Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    let ingress_set = NodeSet::from_node(ingress);
    for offset_us in [5_000_000, 0] {
        simulator.apply_fault(ingress_set, Fault::SetClockOffset { offset_us })?;
        if has_restart && offset_us == 0 {
            restart_nodes(&mut simulator, ingress_set, Fault::Kill)?;
            simulator.wait_until_current(ingress_set, Height::default(), TIMEOUT)?;
        }
        for _ in 0..100 {
            let version = simulator.get_time().as_micros() as u64;
            let request = simulator.sign_updates(&[build_update(1, version, None)])?;
            simulator.submit_request(ingress, &request);
            simulator.run_for(SECOND / 20)?;
        }
    }
    let announcements = announcements.take();
    let find_conflict = |(index, second): (usize, &Announcement)| {
        let first = announcements[..index].iter().find(|first| {
            first.slot_us.start < second.slot_us.end && second.slot_us.start < first.slot_us.end
        })?;
        Some(Box::new([first.clone(), second.clone()]))
    };
    if let Some(conflict) = announcements.iter().enumerate().find_map(find_conflict) {
        let message = Message::AnnouncementConflict(conflict);
        simulator.inject_message(proposer, simulator.get_all_processes(), &message)?;
        simulator.set_message_filter(move |from, to, message| {
            let has_requests = matches!(
                message,
                Message::Forward { .. } | Message::Announcement { .. }
            );
            ((from, to) != (ingress, proposer) || !has_requests).then_some(Duration::ZERO)
        });
    }
    simulator.run_for(TIMEOUT)?;
    ensure!(get_term(&simulator) == term, "the term has changed");
    let request = simulator.sign_updates(&[build_update(2, 1, None)])?;
    simulator.submit_request(ingress, &request);
    simulator.run_for(COMMIT_TIMEOUT)?;
    Ok(matches!(simulator.get_reply(&request), Some(Ok(_))))
}

#[test]
fn commit_announced_request_after_clock_step() -> Result<()> {
    assert!(check_commit_after_clock_step(false)?);
    Ok(())
}

#[test]
#[should_panic(expected = "the proposer censors")]
fn commit_announced_request_after_clock_step_and_restart() {
    let is_committed = check_commit_after_clock_step(true).unwrap();
    assert!(is_committed, "the proposer censors the ingress");
}
