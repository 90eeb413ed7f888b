//! Two batches at one position, which close their owner's lane.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::message::{BatchBody, LaneHeader, Message};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Height, NodeSet, WireRequest};

use crate::lane_owners::{LaneOwners, sign_lane_header};
use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, get_term, restart_nodes, select_others, start_cluster,
};

fn sign_request(simulator: &mut Simulator, prefix_index: u32) -> Result<WireRequest> {
    Ok((simulator.sign_updates(&[build_update(prefix_index, 1, Some(1))])?).to_wire())
}

/// The faulty nodes then give all other nodes a batch, which the proposer would no longer take.
#[test]
fn keep_term_when_two_nodes_show_their_forks_only_to_proposer() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 1))?;
    let (term, cluster) = (get_term(&simulator), &simulator.get_keys().cluster);
    let faulty_nodes =
        cluster.get_region_nodes((cluster.get_region(proposer) + 1) % cluster.get_region_count());
    assert_eq!(faulty_nodes.len(), 2);
    let proposer = NodeSet::from_node(proposer);
    for node in faulty_nodes.iter() {
        let requests = [
            sign_request(&mut simulator, 1)?,
            sign_request(&mut simulator, 2)?,
        ];
        let headers = requests
            .map(|request| sign_lane_header(&simulator, node, 9, &BatchBody::encode([&request])));
        simulator.inject_message(node, proposer, &Message::LaneFork(Box::new(headers)))?;
    }
    simulator.run_for(SECOND)?;
    let (recipients, mut owners) = (
        simulator.get_honest_nodes() - proposer,
        LaneOwners::default(),
    );
    for node in faulty_nodes.iter() {
        let request = sign_request(&mut simulator, 3 + u32::from(node))?;
        owners.send_batch(&mut simulator, node, recipients, &[request], false)?;
    }
    owners.send_reports(&mut simulator, recipients)?;
    simulator.run_for(3 * SECOND)?;
    assert_eq!(get_term(&simulator), term, "an honest proposer is replaced");
    for node in simulator.get_honest_nodes().iter() {
        let closed_lanes = simulator.get_status(node).map(|status| status.closed_lanes);
        assert_eq!(closed_lanes, Some(faulty_nodes), "node {node}");
    }
    Ok(())
}

/// A faulty proposer ignores one ingress's forwards, and broadcasts any fork of its lane. The ingress's
/// clock is 5 s ahead, and is then corrected. A request must still commit there.
fn check_commit_after_clock_step(has_restart: bool) -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let ([ingress], term) = (select_others(&simulator, proposer), get_term(&simulator));
    simulator.mark_faulty(proposer)?;
    let headers = Rc::new(RefCell::new(Vec::<LaneHeader>::new()));
    let received = headers.clone();
    simulator.set_message_filter(move |from, to, message| {
        match message {
            Message::Forward(_) if (from, to) == (ingress, proposer) => return None,
            Message::LaneBatch { header, .. } if header.owner == ingress => {
                received.borrow_mut().push(header.clone())
            }
            _ => {}
        }
        Some(Duration::ZERO)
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
    let mut first_headers = HashMap::new();
    let fork = headers.take().into_iter().find_map(|header| {
        let first = first_headers
            .entry(header.position)
            .or_insert(header.clone());
        (first.batch_id != header.batch_id).then(|| Box::new([first.clone(), header]))
    });
    ensure!(
        first_headers.len() >= 100,
        "the ingress has not used its lane"
    );
    if let Some(fork) = fork {
        simulator.inject_message(
            proposer,
            simulator.get_all_processes(),
            &Message::LaneFork(fork),
        )?;
    }
    simulator.run_for(TIMEOUT)?;
    ensure!(get_term(&simulator) == term, "the term has changed");
    let request = simulator.sign_updates(&[build_update(2, 1, None)])?;
    simulator.submit_request(ingress, &request);
    simulator.run_for(COMMIT_TIMEOUT)?;
    ensure!(
        matches!(simulator.get_reply(&request), Some(Ok(_))),
        "the proposer censors the ingress"
    );
    Ok(())
}

#[test]
fn commit_through_lane_after_clock_step() -> Result<()> {
    check_commit_after_clock_step(false)
}

#[test]
fn commit_through_lane_after_clock_step_and_restart() -> Result<()> {
    check_commit_after_clock_step(true)
}
