//! What nodes conclude from the states in heartbeats: who can propose, and who counts as a voter.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::NonVotingReason;
use curlew_protocol::message::Message;
use curlew_protocol::tuning::EXCLUSION_INTERVAL;
use curlew_simulator::{Config, DiskFault, Fault, Simulator};
use curlew_testnet::Topology;
use curlew_types::{NodeIndex, NodeSet};

use crate::{
    SECOND, TIMEOUT, certify_term, commit_update, find_failover_term, get_term, heal_and_converge,
    restart_nodes, select_others, start_cluster,
};

const CENTRAL_NODE: NodeIndex = 0;

/// Each node has its own region, and the central one is near all others.
fn start_star_cluster() -> Result<Simulator> {
    start_star_cluster_with_seed(1)
}

fn start_star_cluster_with_seed(seed: u64) -> Result<Simulator> {
    let get_round_trip_ms = |from, to| match (from, to) {
        _ if from == to => 2.0,
        (CENTRAL_NODE, _) | (_, CENTRAL_NODE) => 30.0,
        _ => 150.0,
    };
    let topology = Topology {
        regions: (0..4).map(|index| format!("region-{index}")).collect(),
        round_trip_ms: (0..4)
            .map(|from| (0..4).map(|to| get_round_trip_ms(from, to)).collect())
            .collect(),
    };
    let (simulator, proposer) = start_cluster(Config {
        topology: Some(topology),
        ..Config::new(4, seed)
    })?;
    assert_eq!(proposer, CENTRAL_NODE);
    Ok(simulator)
}

/// Also drops envelopes, which may hold any message.
fn drop_messages(simulator: &mut Simulator, nodes: NodeSet, is_dropped: fn(&Message) -> bool) {
    simulator.set_message_filter(move |from, _, message| {
        let is_match = is_dropped(message) || matches!(message, Message::Envelope(_));
        (!is_match || !nodes.contains(from)).then_some(Duration::ZERO)
    });
}

fn is_boot_request(message: &Message) -> bool {
    matches!(message, Message::BootRequests(_))
}

/// Returns how many terms of the central node begin in the next `duration_s`.
fn count_central_terms(simulator: &mut Simulator, duration_s: u32) -> Result<usize> {
    let mut term_count = 0;
    for _ in 0..10 * duration_s {
        let previous = simulator.get_term_and_proposer();
        simulator.run_for(SECOND / 10)?;
        let current = simulator.get_term_and_proposer();
        term_count +=
            usize::from(current != previous && matches!(current, Some((_, CENTRAL_NODE))));
    }
    Ok(term_count)
}

#[test]
fn move_proposer_to_region_only_once_it_votes() -> Result<()> {
    let (mut simulator, nodes) = (start_star_cluster()?, NodeSet::from_node(CENTRAL_NODE));
    drop_messages(&mut simulator, nodes, is_boot_request);
    restart_nodes(&mut simulator, nodes, Fault::Kill)?;
    assert_eq!(count_central_terms(&mut simulator, 100)?, 0);
    drop_messages(&mut simulator, NodeSet::default(), is_boot_request);
    assert_eq!(count_central_terms(&mut simulator, 20)?, 1);
    Ok(())
}

/// The exclusions last 60 s and 120 s.
#[test]
fn exclude_region_that_claims_to_vote_but_never_proposes() -> Result<()> {
    let mut simulator = start_star_cluster()?;
    drop_messages(
        &mut simulator,
        NodeSet::from_node(CENTRAL_NODE),
        |message| matches!(message, Message::Proposal(_)),
    );
    assert_eq!(count_central_terms(&mut simulator, 170)?, 1);
    Ok(())
}

#[test]
fn report_states_of_nodes_behind_cut_link() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(10, 1))?;
    let (observer, remote) = (NodeSet::from_node(0), NodeSet::from_iter(1..5));
    simulator.apply_fault(observer, Fault::CutTo(remote))?;
    simulator.apply_fault(remote, Fault::CutTo(observer))?;
    drop_messages(&mut simulator, NodeSet::from_iter([2, 3]), is_boot_request);
    restart_nodes(&mut simulator, NodeSet::from_node(2), Fault::Kill)?;
    restart_nodes(
        &mut simulator,
        NodeSet::from_node(3),
        Fault::DamageDisk(DiskFault::Empty),
    )?;
    simulator.send_seal(4);
    let expected = [
        (1, None),
        (2, Some(NonVotingReason::Fenced)),
        (3, Some(NonVotingReason::LostDisk)),
        (4, Some(NonVotingReason::Sealed)),
    ];
    simulator.wait_until(TIMEOUT, |simulator| {
        let peers = simulator.get_status(0).expect("node 0 runs").indirect_peers;
        peers
            .iter()
            .map(|peer| (peer.node, peer.non_voting_reason))
            .eq(expected)
    })
}

#[test]
fn replace_proposers_whose_clocks_are_ahead_of_half_of_the_nodes() -> Result<()> {
    for seed in 0..6 {
        let (mut simulator, proposer) = start_cluster(Config::new(4, seed))?;
        for (index, offset_us) in (0..).zip([350_000, 350_000, -350_000, -350_000]) {
            let nodes = NodeSet::from_node((proposer + index) % 4);
            simulator.apply_fault(nodes, Fault::SetClockOffset { offset_us })?;
        }
        crate::commit_update(&mut simulator, proposer, 3 * TIMEOUT)?;
    }
    Ok(())
}

/// Cuts off the best-placed node, and heals the cut while its catch-up gets no answers.
fn start_with_lagging_node(seed: u64) -> Result<(Simulator, NodeIndex)> {
    let (mut simulator, lagging) = (start_star_cluster_with_seed(seed)?, CENTRAL_NODE);
    let [ingress] = select_others(&simulator, lagging);
    simulator.apply_fault(NodeSet::from_node(lagging), Fault::Isolate)?;
    commit_update(&mut simulator, ingress, TIMEOUT)?;
    simulator.run_for(EXCLUSION_INTERVAL + TIMEOUT)?;
    simulator.set_message_filter(|_, _, message| {
        (!matches!(message, Message::CatchUp(_))).then_some(Duration::ZERO)
    });
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    Ok((simulator, lagging))
}

#[test]
fn neither_elect_nor_count_lagging_node() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, lagging) = start_with_lagging_node(seed)?;
        let (term, [observer]) = (get_term(&simulator), select_others(&simulator, lagging));
        let list_stalled = |simulator: &Simulator| {
            let peers = simulator.get_status(observer).expect("the node runs").peers;
            Vec::from_iter(
                peers
                    .iter()
                    .filter(|peer| peer.non_voting_reason == Some(NonVotingReason::CatchingUp))
                    .map(|peer| peer.node),
            )
        };
        simulator.run_for(TIMEOUT)?;
        assert_eq!(get_term(&simulator), term, "seed {seed}");
        assert_eq!(list_stalled(&simulator), [lagging], "seed {seed}");
        heal_and_converge(&mut simulator)?;
        simulator.wait_until(SECOND, |simulator| list_stalled(simulator).is_empty())?;
    }
    Ok(())
}

#[test]
fn replace_proposer_with_slow_disk_and_never_move_back() -> Result<()> {
    let (mut simulator, nodes) = (start_star_cluster()?, NodeSet::from_node(CENTRAL_NODE));
    simulator.apply_fault(nodes, Fault::SetSyncDelay(Some(5 * SECOND / 2)))?;
    simulator.wait_until(TIMEOUT, |simulator| {
        matches!(simulator.get_term_and_proposer(), Some((_, proposer)) if proposer != CENTRAL_NODE)
    })?;
    assert_eq!(count_central_terms(&mut simulator, 170)?, 0);
    Ok(())
}

#[test]
fn keep_term_while_quorum_waits_for_lagging_node() -> Result<()> {
    let (mut simulator, lagging) = start_with_lagging_node(1)?;
    let [killed] = select_others(&simulator, lagging);
    let next_term = find_failover_term(&simulator);
    simulator.apply_fault(NodeSet::from_node(killed), Fault::Kill)?;
    simulator.run_for(TIMEOUT)?;
    assert!(get_term(&simulator) <= next_term);
    heal_and_converge(&mut simulator).map(drop)
}

#[test]
fn accept_proposer_that_has_stopped_and_restarted_behind_cut_link() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let [restarted, observer, other] = select_others(&simulator, proposer);
    let [left, right] = [restarted, observer].map(NodeSet::from_node);
    simulator.apply_fault(left, Fault::Stop)?;
    simulator.run_for(SECOND / 2)?;
    simulator.apply_fault(left, Fault::CutTo(right))?;
    simulator.apply_fault(right, Fault::CutTo(left))?;
    restart_nodes(&mut simulator, left, Fault::Kill)?;
    simulator.run_for(5 * SECOND)?;

    let certificate = (get_term(&simulator) + 1..)
        .map(|term| certify_term(&simulator, term))
        .find(|certificate| certificate.get_proposer(&simulator.get_keys().cluster) == restarted)
        .expect("the range is infinite");
    let message = Message::TermCertificate(certificate.to_wire());
    simulator.inject_message(other, left | right, &message)?;
    commit_update(&mut simulator, observer, TIMEOUT)?;
    let status = simulator.get_status(observer).expect("the node runs");
    assert_eq!((status.proposer, status.complaint), (Some(restarted), None));
    Ok(())
}
