//! One large request blocks its operator until the rate has made up for it, whatever the nodes forget.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::Refusal;
use curlew_protocol::message::Message;
use curlew_simulator::{Config, DiskFault, EpochChange, Fault, Operators, Simulator, build_update};
use curlew_types::{Height, NodeSet};

use crate::{SECOND, TIMEOUT, restart_nodes, start_cluster};

const RATE: u32 = 10;
const REFILL_DURATION_S: u32 = 100;

fn start_limited_cluster() -> Result<Simulator> {
    let (simulator, _) = start_cluster(Config {
        operators: Operators {
            max_updates_per_second: RATE,
            ..Operators::default()
        },
        ..Config::new(4, 1)
    })?;
    Ok(simulator)
}

fn wait_until_voting(simulator: &mut Simulator) -> Result<()> {
    simulator.wait_until_current(simulator.get_all_processes(), Height::default(), TIMEOUT)?;
    simulator.run_for(2 * SECOND)
}

/// Node 3 misses the large request, and gets its routes by catching up.
fn check_negative_balance_after(
    fault: impl FnOnce(&mut Simulator, NodeSet) -> Result<()>,
) -> Result<()> {
    let mut simulator = start_limited_cluster()?;
    let nodes = simulator.get_all_processes();
    simulator.apply_fault(NodeSet::from_node(3), Fault::Isolate)?;
    let updates = (0..RATE * REFILL_DURATION_S).map(|index| build_update(index, 1, Some(1)));
    let request = simulator.sign_updates_as(0, &Vec::from_iter(updates))?;
    simulator.commit_request(0, &request, TIMEOUT)?;
    let refilled_at = simulator.get_time() + REFILL_DURATION_S * SECOND;
    simulator.run_for(5 * SECOND)?;
    simulator.apply_fault(nodes, Fault::Heal)?;
    simulator.run_for(5 * SECOND)?;

    fault(&mut simulator, nodes)?;
    wait_until_voting(&mut simulator)?;
    simulator.run_for(refilled_at - simulator.get_time() - 5 * SECOND)?;
    for node in nodes.iter() {
        let request = simulator.sign_updates_as(0, &[build_update(node.into(), 2, None)])?;
        simulator.submit_request(node, &request);
        simulator.run_for(SECOND / 100)?;
        let reply = simulator.get_reply(&request);
        assert!(
            matches!(reply, Some(Err(Refusal::Overloaded(_)))),
            "node {node}: {reply:?}"
        );
    }
    simulator.run_for(6 * SECOND)?;
    for node in nodes.iter() {
        let request = simulator.sign_updates_as(0, &[build_update(node.into(), 3, None)])?;
        simulator.commit_request(node, &request, SECOND)?;
    }
    Ok(())
}

#[test]
fn keep_negative_balance_when_each_node_loses_its_disk_in_turn() -> Result<()> {
    check_negative_balance_after(|simulator, nodes| {
        nodes.iter().try_for_each(|node| {
            restart_nodes(
                simulator,
                NodeSet::from_node(node),
                Fault::DamageDisk(DiskFault::Empty),
            )?;
            wait_until_voting(simulator)
        })
    })
}

#[test]
fn keep_negative_balance_across_checkpoints_and_power_loss_of_all_nodes() -> Result<()> {
    check_negative_balance_after(|simulator, nodes| {
        for _ in 0..2 {
            restart_nodes(simulator, nodes, Fault::PowerLoss)?;
            simulator.run_for(30 * SECOND)?;
        }
        restart_nodes(simulator, nodes, Fault::PowerLoss)
    })
}

#[test]
fn keep_negative_balance_in_next_epoch() -> Result<()> {
    check_negative_balance_after(|simulator, holders| {
        holders.iter().for_each(|node| simulator.send_seal(node));
        simulator.run_for(SECOND)?;
        simulator.change_epoch(EpochChange {
            holders,
            ..EpochChange::default()
        })?;
        simulator.apply_fault(holders, Fault::Start)
    })
}

#[test]
fn restore_no_ended_negative_balance_when_node_starts_in_epoch_with_lower_rate() -> Result<()> {
    let mut simulator = start_limited_cluster()?;
    let updates = (0..RATE * 20).map(|index| build_update(index, 1, Some(1)));
    let request = simulator.sign_updates_as(0, &Vec::from_iter(updates))?;
    simulator.commit_request(3, &request, TIMEOUT)?;
    simulator.run_for(SECOND)?;
    simulator.apply_fault(NodeSet::from_node(3), Fault::Kill)?;
    simulator.run_for(20 * SECOND)?;
    (0..3).for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    simulator.change_epoch(EpochChange {
        holders: (0..3).collect(),
        max_updates_per_second: Some(1),
        ..EpochChange::default()
    })?;
    simulator.apply_fault(simulator.get_all_processes(), Fault::Start)?;
    wait_until_voting(&mut simulator)?;
    let request = simulator.sign_updates_as(0, &[build_update(0, 2, None)])?;
    simulator.commit_request(3, &request, 2 * SECOND).map(drop)
}

#[test]
fn charge_request_that_seal_decides() -> Result<()> {
    check_charge_of_sealed_request(Some(1), false)?;
    check_charge_of_sealed_request(None, false)
}

#[test]
fn charge_withdrawals_that_seal_of_collection_decides() -> Result<()> {
    check_charge_of_sealed_request(None, true)
}

fn check_charge_of_sealed_request(metric: Option<u32>, collects_tombstones: bool) -> Result<()> {
    let mut simulator = start_limited_cluster()?;
    let holders = simulator.get_all_processes();
    simulator.set_message_filter(|_, _, message| {
        let may_hold_vote = matches!(
            message,
            Message::Vote { .. } | Message::Partial { .. } | Message::Envelope(_)
        );
        (!may_hold_vote).then_some(Duration::ZERO)
    });
    let updates = (0..RATE * REFILL_DURATION_S).map(|index| build_update(index, 1, metric));
    let request = simulator.sign_updates_as(0, &Vec::from_iter(updates))?;
    simulator.submit_request(0, &request);
    simulator.run_for(SECOND / 2)?;
    holders.iter().for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    simulator.change_epoch(EpochChange {
        holders,
        collects_tombstones,
        ..EpochChange::default()
    })?;
    simulator.clear_faults(holders)?;
    wait_until_voting(&mut simulator)?;
    let request = simulator.sign_updates_as(0, &[build_update(0, 2, None)])?;
    simulator.submit_request(0, &request);
    simulator.run_for(SECOND)?;
    let reply = simulator.get_reply(&request);
    assert!(
        matches!(reply, Some(Err(Refusal::Overloaded(_)))),
        "the request was not charged: {reply:?}"
    );
    simulator.run_for(REFILL_DURATION_S * SECOND)?;
    simulator.commit_request(0, &request, SECOND).map(drop)
}
