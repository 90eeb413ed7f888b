//! Progress while links stay cut, and right after a long cut.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::message::Message;
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{NodeIndex, NodeSet};

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, certify_term, commit_update, find_failover_term,
    get_region_peers, get_term, restart_nodes, select_others, start_cluster,
};

/// Cuts one link, and kills the proposer or the fourth node. Returns a node at the cut.
fn start_with_cut_link(seed: u64, kills_proposer: bool) -> Result<(Simulator, NodeIndex)> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, seed))?;
    let [left, right, other] = select_others(&simulator, proposer);
    for (from, to) in [(left, right), (right, left)] {
        simulator.apply_fault(
            NodeSet::from_node(from),
            Fault::CutTo(NodeSet::from_node(to)),
        )?;
    }
    simulator.run_for(5 * SECOND)?;
    let killed = if kills_proposer { proposer } else { other };
    simulator.apply_fault(NodeSet::from_node(killed), Fault::Kill)?;
    Ok((simulator, left))
}

#[test]
fn elect_proposer_across_cut_link() -> Result<()> {
    for seed in 0..3 {
        let (mut simulator, node) = start_with_cut_link(seed, true)?;
        commit_update(&mut simulator, node, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn start_cold_across_cut_link() -> Result<()> {
    for seed in 0..3 {
        let (mut simulator, node) = start_with_cut_link(seed, false)?;
        restart_nodes(&mut simulator, NodeSet::from_node(node), Fault::Kill)?;
        commit_update(&mut simulator, node, TIMEOUT)?;
    }
    Ok(())
}

/// Returns a faulty node, and an honest one on its side of the cut. Together they lack one vote.
fn start_long_cut(
    apply_fault: impl Fn(&mut Simulator, NodeIndex) -> Result<()>,
) -> Result<(Simulator, NodeIndex, NodeIndex)> {
    let (mut simulator, honest) = start_cluster(Config::new(4, 1))?;
    let [faulty, isolated] = select_others(&simulator, honest);
    apply_fault(&mut simulator, faulty)?;
    simulator.run_for(5 * SECOND)?;
    simulator.apply_fault(NodeSet::from_node(isolated), Fault::Isolate)?;
    let request = simulator.sign_updates(&[build_update(1, 1, None)])?;
    simulator.submit_request(honest, &request);
    simulator.run_for(150 * SECOND)?;
    Ok((simulator, faulty, honest))
}

#[test]
fn report_hung_disk_or_slow_clock_and_commit_in_time_after_long_cut() -> Result<()> {
    for fault in [
        Fault::SetSyncDelay(None),
        Fault::SetClockOffset {
            offset_us: -1_000_000,
        },
    ] {
        let (mut simulator, faulty, honest) = start_long_cut(|simulator, node| {
            simulator.apply_fault(NodeSet::from_node(node), fault)
        })?;
        // A node with a slow clock votes for its own proposals.
        let (_, proposer) = simulator
            .get_term_and_proposer()
            .expect("there is a proposer");
        if proposer == faulty && !matches!(fault, Fault::SetSyncDelay(_)) {
            let term = get_term(&simulator);
            simulator.wait_until(10 * TIMEOUT, |simulator| get_term(simulator) > term)?;
            simulator.run_for(SECOND)?;
        }
        let status = simulator.get_status(honest).expect("the node runs");
        let stalled = status
            .peers
            .iter()
            .filter(|peer| peer.non_voting_reason.is_some());
        assert_eq!(Vec::from_iter(stalled.map(|peer| peer.node)), [faulty]);
        simulator.run_for(60 * SECOND)?;
        if matches!(fault, Fault::SetSyncDelay(_)) {
            assert_eq!(get_term(&simulator), status.term);
        }
        simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
        commit_update(&mut simulator, honest, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

fn sign_only_term_votes(simulator: &mut Simulator, node: NodeIndex) -> Result<()> {
    simulator.set_message_filter(move |from, to, message| {
        let may_hold_header = matches!(
            message,
            Message::Vote { .. }
                | Message::Partial { .. }
                | Message::Proposal(_)
                | Message::Envelope(_)
        );
        (![from, to].contains(&node) || !may_hold_header).then_some(Duration::ZERO)
    });
    simulator.mark_faulty(node)
}

/// The term outlasts the 1,024 proposals that a node stores, since a hung disk stops the elections.
/// Empty proposals have even sequences.
#[test]
fn let_returning_node_vote_in_long_term_without_certificate() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let honest = certify_term(&simulator, find_failover_term(&simulator))
        .get_proposer(&simulator.get_keys().cluster);
    let others = simulator.get_all_processes() - NodeSet::from_iter([proposer, honest]);
    for (node, fault) in others
        .iter()
        .zip([Fault::SetSyncDelay(None), Fault::Isolate])
    {
        simulator.apply_fault(NodeSet::from_node(node), fault)?;
        simulator.run_for(5 * SECOND)?;
    }
    simulator.wait_until(2_000 * SECOND, |simulator| {
        (simulator.get_status(honest)).is_some_and(|status| status.signed_height.sequence > 2_100)
    })?;
    let term = get_term(&simulator);
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    let view = commit_update(&mut simulator, honest, COMMIT_TIMEOUT)?;
    assert_eq!(view.get_height().term, term);
    Ok(())
}

/// Returns a cluster whose terms have failed for 400 s, and the proposer of a term that has just begun.
fn start_after_failed_terms() -> Result<(Simulator, NodeIndex)> {
    let (mut simulator, _) = start_cluster(Config::new(4, 1))?;
    simulator.set_message_filter(|_, _, message| {
        (!matches!(message, Message::Proposal(_) | Message::Envelope(_))).then_some(Duration::ZERO)
    });
    simulator.run_for(400 * SECOND)?;
    let term = get_term(&simulator);
    simulator.wait_until(400 * SECOND, |simulator| get_term(simulator) > term)?;
    simulator.run_for(SECOND)?;
    let (_, proposer) = simulator
        .get_term_and_proposer()
        .expect("there is a proposer");
    Ok((simulator, proposer))
}

#[test]
fn replace_restarted_proposer_in_time_after_many_failed_terms() -> Result<()> {
    let (mut simulator, proposer) = start_after_failed_terms()?;
    simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
    simulator.clear_faults(simulator.get_all_processes())?;
    let [ingress] = select_others(&simulator, proposer);
    commit_update(&mut simulator, ingress, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn replace_proposer_with_fast_clock_in_time_after_many_failed_terms() -> Result<()> {
    let (mut simulator, proposer) = start_after_failed_terms()?;
    simulator.clear_faults(simulator.get_all_processes())?;
    let offset_us = 3_600_000_000;
    simulator.apply_fault(
        NodeSet::from_node(proposer),
        Fault::SetClockOffset { offset_us },
    )?;
    let [ingress] = select_others(&simulator, proposer);
    commit_update(&mut simulator, ingress, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn replace_withholding_proposer_in_time_after_many_failed_terms() -> Result<()> {
    let (mut simulator, proposer) = start_after_failed_terms()?;
    simulator.mark_faulty(proposer)?;
    simulator.set_message_filter(move |from, _, message| {
        let is_withheld =
            from == proposer && matches!(message, Message::Proposal(_) | Message::Envelope(_));
        (!is_withheld).then_some(Duration::ZERO)
    });
    let [ingress] = select_others(&simulator, proposer);
    commit_update(&mut simulator, ingress, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn commit_in_time_after_long_cut_under_proposer_that_signs_only_term_votes() -> Result<()> {
    let (mut simulator, faulty, honest) = start_long_cut(sign_only_term_votes)?;
    for is_proposer_expected in [false, true] {
        simulator.wait_until(2_000 * SECOND, |simulator| {
            let status = simulator.get_status(honest).expect("the node runs");
            (status.proposer == Some(faulty)) == is_proposer_expected
        })?;
    }
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    commit_update(&mut simulator, honest, COMMIT_TIMEOUT)?;
    Ok(())
}

#[test]
fn commit_or_report_no_quorum_when_one_link_joins_two_halves() {
    let (mut simulator, proposer) = start_cluster(Config::new(8, 1)).unwrap();
    let [remote, half @ ..] = select_others::<5>(&simulator, proposer);
    simulator
        .apply_fault(NodeSet::from_iter(half), Fault::Isolate)
        .unwrap();
    simulator
        .apply_fault(NodeSet::from_iter([half[0], remote]), Fault::Heal)
        .unwrap();
    simulator.run_for(TIMEOUT).unwrap();
    let status = simulator.get_status(remote).unwrap();
    assert!(
        status.reachable.len() < simulator.get_keys().cluster.get_quorum()
            || commit_update(&mut simulator, remote, TIMEOUT).is_ok(),
        "a quorum is reported without commits"
    );
}

/// A voter that the quorum needs has links only to the proposer's region peer and to a faulty node.
#[test]
fn commit_through_region_peer_although_faulty_node_claims_path() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 1))?;
    let mut remote = simulator.get_all_processes();
    let mut take_region = |node| {
        remote -= get_region_peers(&simulator, node) | NodeSet::from_node(node);
        remote.iter().next().expect("there are four regions")
    };
    let voter = take_region(proposer);
    let faulty = take_region(voter);
    let stopped = get_region_peers(&simulator, voter) | get_region_peers(&simulator, faulty);
    let connected = get_region_peers(&simulator, proposer) | NodeSet::from_iter([voter, faulty]);
    let (left, right) = (
        NodeSet::from_node(voter),
        simulator.get_all_processes() - connected,
    );
    simulator.apply_fault(left, Fault::CutTo(right))?;
    simulator.apply_fault(right, Fault::CutTo(left))?;
    simulator.run_for(5 * SECOND)?;
    let term = get_term(&simulator);
    simulator.mark_faulty(faulty)?;
    simulator.set_message_filter(move |from, to, message| {
        (![from, to].contains(&faulty) || matches!(message, Message::Heartbeat(_)))
            .then_some(Duration::ZERO)
    });
    let others =
        (simulator.get_all_processes() - stopped - connected - NodeSet::from_node(proposer)).iter();
    simulator.apply_fault(stopped.iter().chain(others).take(4).collect(), Fault::Kill)?;
    simulator.run_for(5 * SECOND)?;
    let view = commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
    assert_eq!(view.get_height().term, term);
    Ok(())
}
