//! Nodes that start or stop while the rest of the cluster works.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::message::Message;
use curlew_protocol::tuning::{DELTA, SILENCE_TIMEOUT};
use curlew_protocol::{Refusal, Role, catch_up};
use curlew_simulator::{Config, DiskFault, EpochChange, Fault, Simulator, build_update};
use curlew_types::{NodeIndex, NodeSet};

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, certify_term, commit_update, find_failover_term, get_term,
    heal_and_converge, restart_nodes, select_others, start_cluster,
};

fn get_role(simulator: &Simulator, node: NodeIndex) -> Option<Role> {
    simulator.get_status(node).map(|status| status.role)
}

#[test]
fn refuse_cold_start_in_healthy_cluster() -> Result<()> {
    let clock_faults =
        [3_000_000, 3_600_000_000].map(|offset_us| Fault::SetClockOffset { offset_us });
    for fault in clock_faults
        .into_iter()
        .chain([Fault::Pause, Fault::Isolate])
    {
        let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
        let [node] = select_others(&simulator, proposer);
        let nodes = NodeSet::from_node(node);
        hold_at_fence(&mut simulator, nodes, Fault::Kill)?;
        // Every peer has answered before the fault.
        simulator.run_for(SECOND)?;
        simulator.apply_fault(nodes, fault)?;
        simulator.run_for(3 * SECOND)?;
        for end in [Fault::Resume, Fault::Heal] {
            simulator.apply_fault(simulator.get_all_processes(), end)?;
        }
        simulator.run_for(5 * SECOND)?;
        assert_eq!(get_role(&simulator, node), Some(Role::Fenced), "{fault:?}");
        heal_and_converge(&mut simulator)?;
    }
    Ok(())
}

#[test]
fn withdraw_published_view_when_disk_turns_out_old() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 2))?;
    let [node, absent] = select_others(&simulator, proposer);
    let nodes = NodeSet::from_node(node);
    // Every later certificate holds a vote that the saved disk lacks.
    simulator.apply_fault(NodeSet::from_node(absent), Fault::Kill)?;
    simulator.apply_fault(nodes, Fault::SaveDisk)?;
    commit_update(&mut simulator, proposer, TIMEOUT)?;
    simulator.apply_fault(nodes, Fault::Isolate)?;
    restart_nodes(&mut simulator, nodes, Fault::DamageDisk(DiskFault::Old))?;
    simulator.wait_until(TIMEOUT, |simulator| {
        simulator.get_published_view(node).is_some()
    })?;
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    simulator.wait_until(TIMEOUT, |simulator| {
        get_role(simulator, node) == Some(Role::Lost)
    })?;
    assert!(simulator.get_published_view(node).is_none());
    heal_and_converge(&mut simulator).map(drop)
}

#[test]
#[should_panic(expected = "the node serves an older view")]
fn serve_no_older_view_from_old_disk_without_peers() {
    let restart_with_old_disk = || -> Result<_> {
        let (mut simulator, proposer) = start_cluster(Config::new(4, 2))?;
        let [node] = select_others(&simulator, proposer);
        let nodes = NodeSet::from_node(node);
        let get_published_height =
            |simulator: &Simulator| Some(simulator.get_published_view(node)?.get_height());
        simulator.apply_fault(nodes, Fault::SaveDisk)?;
        let served = commit_update(&mut simulator, proposer, TIMEOUT)?.get_height();
        simulator.wait_until(TIMEOUT, |simulator| {
            get_published_height(simulator) >= Some(served)
        })?;
        simulator.apply_fault(nodes, Fault::Isolate)?;
        restart_nodes(&mut simulator, nodes, Fault::DamageDisk(DiskFault::Old))?;
        simulator.run_for(TIMEOUT)?;
        Ok((served, get_published_height(&simulator)))
    };
    let (served, published) = restart_with_old_disk().unwrap();
    assert!(
        published.is_none_or(|height| height >= served),
        "the node serves an older view"
    );
}

#[test]
fn name_lost_disks_and_remedy_when_too_few_nodes_can_vote() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 3))?;
    let lost = NodeSet::from_iter(select_others::<3>(&simulator, proposer));
    restart_nodes(&mut simulator, lost, Fault::DamageDisk(DiskFault::Empty))?;
    simulator.run_for(5 * SECOND)?;
    for node in 0..7 {
        let request = simulator.sign_updates(&[build_update(node.into(), 1, Some(1))])?;
        simulator.submit_request(node, &request);
        simulator.run_for(SECOND / 100)?;
        let reply = simulator.get_reply(&request);
        assert!(
            matches!(reply, Some(Err(Refusal::Unavailable(cause)))
                if cause.contains(&format!("{lost:?}")) && cause.contains("disaster recovery")),
            "node {node}: {reply:?}"
        );
    }
    Ok(())
}

/// The stopping proposer keeps working, so no timeout can end its term.
#[test]
fn hand_over_role_of_stopping_proposer() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
        let (next_term, [ingress]) = (
            find_failover_term(&simulator),
            select_others(&simulator, proposer),
        );
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Stop)?;
        simulator.wait_until(SECOND / 3, |simulator| get_term(simulator) == next_term)?;
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
        commit_update(&mut simulator, ingress, SECOND / 2)?;
        simulator.run_for(2 * SECOND)?;
        assert_eq!(get_term(&simulator), next_term);
    }
    Ok(())
}

/// Only f = 1 node may cold start from an old disk. The simulator restarts the other three, which
/// discards the request that waits at `ingress`.
#[test]
fn resubmit_request_when_ingress_restarts_at_cold_start() -> Result<()> {
    for ingress in 0..4 {
        let (mut simulator, _) = start_cluster(Config::new(4, 4))?;
        let nodes = simulator.get_all_processes();
        simulator.apply_fault(nodes, Fault::SaveDisk)?;
        restart_nodes(&mut simulator, nodes, Fault::DamageDisk(DiskFault::Old))?;
        simulator.wait_until(SECOND, |simulator| {
            (simulator.get_status(ingress)).is_some_and(|status| status.reachable.len() >= 3)
        })?;
        assert_eq!(get_role(&simulator, ingress), Some(Role::Fenced));
        commit_update(&mut simulator, ingress, TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn keep_term_until_quorum_has_passed_fence() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, absent) = start_cluster(Config::new(16, seed))?;
        let (nodes, next_term) = (
            simulator.get_all_processes(),
            find_failover_term(&simulator),
        );
        // Without one node, the others wait for the whole timeout of a cold start.
        simulator.apply_fault(nodes, Fault::PowerLoss)?;
        simulator.apply_fault(nodes - NodeSet::from_node(absent), Fault::Start)?;
        simulator.wait_until(TIMEOUT, |simulator| {
            (nodes.iter()).any(|node| get_role(simulator, node) == Some(Role::Voting))
        })?;
        assert_eq!(get_term(&simulator), next_term, "seed {seed}");
        let [ingress] = select_others(&simulator, absent);
        commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn change_term_once_at_restart_of_all_nodes() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, _) = start_cluster(Config::new(16, seed))?;
        let (nodes, next_term) = (
            simulator.get_all_processes(),
            find_failover_term(&simulator),
        );
        restart_nodes(&mut simulator, nodes, Fault::PowerLoss)?;
        simulator.wait_until(TIMEOUT, |simulator| {
            (nodes.iter()).any(|node| get_role(simulator, node) == Some(Role::Voting))
        })?;
        let view = commit_update(&mut simulator, 0, COMMIT_TIMEOUT)?;
        assert_eq!(view.get_height().term, next_term, "seed {seed}");
    }
    Ok(())
}

/// A transfer takes several round trips more than a delta, and the cold start waits for it.
#[test]
fn fetch_last_views_as_delta_after_restart_of_all_nodes() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
        let nodes = simulator.get_all_processes();
        let lagging = NodeSet::from_iter(select_others::<5>(&simulator, proposer));
        simulator.apply_fault(lagging, Fault::Kill)?;
        let view = commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
        simulator.apply_fault(nodes - lagging, Fault::PowerLoss)?;
        simulator.set_message_filter(move |from, _, message| {
            if let Message::CatchUp(message) = message
                && let catch_up::Message::Request(request) = &**message
            {
                let is_plan = matches!(request.query, catch_up::Query::Plan { .. });
                assert!(!is_plan, "seed {seed}: node {from} starts a chunk transfer");
            }
            Some(Duration::ZERO)
        });
        simulator.apply_fault(nodes, Fault::Start)?;
        simulator.wait_until_current(nodes, view.get_height(), TIMEOUT)?;
    }
    Ok(())
}

/// Three of four nodes restart with disks from before a commit. The fourth holds it, and reports late.
#[test]
fn wait_for_late_report_before_cold_start() -> Result<()> {
    let (mut simulator, witness) = start_cluster(Config::new(4, 1))?;
    let nodes = NodeSet::from_iter(select_others::<3>(&simulator, witness));
    simulator.apply_fault(nodes, Fault::SaveDisk)?;
    commit_update(&mut simulator, witness, TIMEOUT)?;
    simulator.apply_fault(NodeSet::from_node(witness), Fault::Pause)?;
    restart_nodes(&mut simulator, nodes, Fault::DamageDisk(DiskFault::Old))?;
    simulator.run_for(SECOND * 19 / 10)?;
    for node in nodes.iter() {
        assert_eq!(get_role(&simulator, node), Some(Role::Fenced));
    }
    Ok(())
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_after_restart_without_one_node() {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1)).unwrap();
    let nodes = select_others::<3>(&simulator, proposer);
    (simulator.apply_fault(simulator.get_all_processes(), Fault::PowerLoss)).unwrap();
    (simulator.apply_fault(NodeSet::from_iter(nodes), Fault::Start)).unwrap();
    check_latency_once_quorum_connects(&mut simulator, nodes[0]);
}

/// Commits an update as soon as `node` reaches three of four nodes.
fn check_latency_once_quorum_connects(simulator: &mut Simulator, node: NodeIndex) {
    let is_connected = |simulator: &Simulator| {
        (simulator.get_status(node)).is_some_and(|status| status.reachable.len() == 3)
    };
    simulator.wait_until(TIMEOUT, is_connected).unwrap();
    let connected_at = simulator.get_time();
    commit_update(simulator, node, 2 * COMMIT_TIMEOUT).unwrap();
    let latency = simulator.get_time() - connected_at;
    assert!(latency <= COMMIT_TIMEOUT, "P5 is violated: {latency:?}");
}

/// Node 3 misses the seal and the starting table, and enters the next epoch as node 2 fails.
fn check_latency_with_node_that_missed_seal(is_named: bool, seed: u64) {
    let (mut simulator, _) = start_cluster(Config::new(4, seed)).unwrap();
    (0..3).for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND).unwrap();
    let change = EpochChange {
        holders: (0..3).collect(),
        ..EpochChange::default()
    };
    simulator.change_epoch(change).unwrap();
    if !is_named {
        (simulator.apply_fault(NodeSet::from_node(3), Fault::Kill)).unwrap();
    }
    (simulator.apply_fault(NodeSet::from_iter([0, 1, 3]), Fault::Start)).unwrap();
    check_latency_once_quorum_connects(&mut simulator, 0);
}

#[test]
fn keep_latency_promise_when_quorum_needs_node_that_missed_seal() {
    (0..8).for_each(|seed| check_latency_with_node_that_missed_seal(true, seed));
}

/// The cluster file does not name the process of node 3, so it needs a cold start.
#[test]
fn keep_latency_promise_when_quorum_needs_node_that_missed_plan() {
    (0..8).for_each(|seed| check_latency_with_node_that_missed_seal(false, seed));
}

/// Begins an epoch whose file does not name the processes of `unnamed_nodes`, and starts `nodes`, the
/// unnamed ones 1 s later. Returns the number of cold starts in the 1.9 s from then on.
fn count_early_cold_starts(unnamed_nodes: NodeSet, nodes: NodeSet, seed: u64) -> Result<u64> {
    let (mut simulator, _) = start_cluster(Config::new(4, seed))?;
    (0..4).for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    simulator.change_epoch(EpochChange::default())?;
    let get_count = |simulator: &Simulator| simulator.get_statistics().counts["cold_starts"];
    let previous_count = get_count(&simulator);
    simulator.apply_fault(unnamed_nodes, Fault::Kill)?;
    simulator.apply_fault(nodes - unnamed_nodes, Fault::Start)?;
    simulator.run_for(SECOND)?;
    simulator.apply_fault(unnamed_nodes, Fault::Start)?;
    simulator.run_for(SECOND * 19 / 10)?;
    Ok(get_count(&simulator) - previous_count)
}

#[test]
fn shorten_cold_start_timeout_only_in_stalled_new_epoch_with_honest_voter() -> Result<()> {
    for seed in 0..8 {
        let count_cold_starts = |unnamed_nodes: &[NodeIndex], nodes: &[NodeIndex]| {
            let [unnamed_nodes, nodes] = [unnamed_nodes, nodes].map(|nodes| nodes.iter().copied());
            count_early_cold_starts(unnamed_nodes.collect(), nodes.collect(), seed)
        };
        assert_eq!(count_cold_starts(&[3], &[0, 1, 3])?, 1);
        // The others are a quorum, so node 3 can pass the fence.
        assert_eq!(count_cold_starts(&[3], &[0, 1, 2, 3])?, 0);
        // The only voter may be faulty, and node 2 may hold certificates that the old disks lack.
        assert_eq!(count_cold_starts(&[1, 3], &[0, 1, 3])?, 0);
    }
    Ok(())
}

/// Restarts `nodes`, and drops their boot requests, so that they stay at the fence.
fn hold_at_fence(simulator: &mut Simulator, nodes: NodeSet, fault: Fault) -> Result<()> {
    simulator.set_message_filter(move |from, _, message| {
        let may_hold_boot_record =
            matches!(message, Message::BootRequests(_) | Message::Envelope(_));
        (!nodes.contains(from) || !may_hold_boot_record).then_some(Duration::ZERO)
    });
    restart_nodes(simulator, nodes, fault)
}

#[test]
fn replace_proposer_with_lost_disk_before_any_timeout() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, _) = start_cluster(Config::new(16, seed))?;
        let next_term = find_failover_term(&simulator);
        let successor =
            certify_term(&simulator, next_term).get_proposer(&simulator.get_keys().cluster);
        let fault = Fault::DamageDisk(DiskFault::Empty);
        hold_at_fence(&mut simulator, NodeSet::from_node(successor), fault)?;
        simulator.run_for(2 * SECOND)?;
        simulator.apply_fault(simulator.get_proposer_pair(), Fault::Kill)?;
        simulator.wait_until(TIMEOUT, |simulator| get_term(simulator) == next_term)?;
        // The first message of a term has one more delay.
        let timeout = SILENCE_TIMEOUT + DELTA;
        simulator.wait_until(timeout, |simulator| get_term(simulator) > next_term)?;
    }
    Ok(())
}
