//! The standby continues the term of a silent proposer, and cannot displace a working one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::message::{Message, get_range};
use curlew_protocol::tuning::EXCLUSION_INTERVAL;
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{NodeIndex, NodeSet};

use crate::load::simulate_load;
use crate::{
    COMMIT_TIMEOUT, SECOND, commit_update, get_counters, get_term, heal_and_converge,
    restart_nodes, start_cluster,
};

/// Returns a cluster of 16 nodes, its proposer, its standby and a node of another region.
fn start_with_standby(seed: u64) -> Result<(Simulator, [NodeIndex; 3])> {
    let (simulator, proposer) = start_cluster(Config::new(16, seed))?;
    let pair = simulator.get_proposer_pair();
    let [standby, other] = [
        pair - NodeSet::from_node(proposer),
        simulator.get_honest_nodes() - pair,
    ]
    .map(|nodes| nodes.iter().next().context("no such node"));
    Ok((simulator, [proposer, standby?, other?]))
}

fn list_followers(simulator: &Simulator, proposer: NodeIndex) -> NodeSet {
    let is_following = |node: &NodeIndex| {
        (simulator.get_status(*node)).is_some_and(|status| status.proposer == Some(proposer))
    };
    simulator
        .get_honest_nodes()
        .iter()
        .filter(is_following)
        .collect()
}

#[test]
fn commit_forward_of_killed_proposer_without_election_or_nack() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, [proposer, standby, ingress]) = start_with_standby(seed)?;
        let (term, previous) = (get_term(&simulator), get_counters(&simulator, ingress));
        commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
        let height = commit_update(&mut simulator, ingress, SECOND * 4 / 10)?.get_height();
        assert_eq!((height.term, get_range(height) % 2), (term, 1));
        simulator.run_for(5 * SECOND)?;
        assert_eq!(list_followers(&simulator, standby).len(), 15);
        let counters = get_counters(&simulator, ingress);
        assert_eq!(
            (get_term(&simulator), counters.nack_count),
            (term, previous.nack_count)
        );
    }
    Ok(())
}

#[test]
fn replace_standby_that_stays_down_if_region_has_another_node() -> Result<()> {
    for (node_count, seed, is_change_expected) in [(16, 0, false), (40, 0, true), (40, 1, true)] {
        let (mut simulator, proposer) = start_cluster(Config::new(node_count, seed))?;
        let term = get_term(&simulator);
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
        simulator.run_for(EXCLUSION_INTERVAL - SECOND)?;
        assert_eq!(get_term(&simulator), term);
        simulator.run_for(20 * SECOND)?;
        assert_eq!(get_term(&simulator) > term, is_change_expected);
        assert_eq!(
            simulator.get_proposer_pair().contains(proposer),
            !is_change_expected
        );
    }
    Ok(())
}

/// Each full proposal blocks the protocol thread for over 140 ms.
#[test]
fn keep_proposer_whose_events_outlast_takeover_timeout() -> Result<()> {
    let rewrite = "bulk --rewrite-batch-size 999 --rewrite-count 150000 --gateways";
    let report = simulate_load(&format!(
        "{rewrite} --nodes 16 --rate 500 --cores 0.5 --fault-at-s 1 --duration-s 4"
    ))?;
    assert_eq!((report.takeover_count, report.term_changes.len()), (0, 0));
    Ok(())
}

/// The pauses include those that end just as the standby takes over.
#[test]
fn move_role_back_and_forth_under_pauses_of_any_length() -> Result<()> {
    let (mut simulator, [.., ingress]) = start_with_standby(1)?;
    let term = get_term(&simulator);
    for pause_ms in (20..=200).step_by(3).chain([500, 3_000, 20_000]) {
        let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
        let request = simulator.sign_updates(&[build_update(pause_ms as u32, 1, Some(1))])?;
        simulator.submit_request(ingress, &request);
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Pause)?;
        simulator.run_for(Duration::from_millis(pause_ms))?;
        simulator.clear_faults(NodeSet::from_node(proposer))?;
        commit_update(&mut simulator, ingress, SECOND * 7 / 10)?;
        simulator.run_for(3 * SECOND)?;
        assert!(matches!(simulator.get_reply(&request), Some(Ok(_))));
        let (_, successor) = simulator.get_term_and_proposer().context("no proposer")?;
        assert_eq!(
            list_followers(&simulator, successor).len(),
            16,
            "{pause_ms} ms"
        );
        assert!(pause_ms < 200 || successor != proposer, "{pause_ms} ms");
    }
    assert_eq!(get_term(&simulator), term);
    Ok(())
}

/// Each group hears nothing from the proposer for a while, as the standby does. The quorum needs the larger ones.
#[test]
fn keep_term_when_only_some_nodes_follow_standby() -> Result<()> {
    for follower_count in 0..14 {
        let (mut simulator, [proposer, standby, ingress]) = start_with_standby(2)?;
        let (term, pair) = (get_term(&simulator), simulator.get_proposer_pair());
        let others = (simulator.get_honest_nodes() - pair).iter();
        let deaf: NodeSet = others.take(follower_count).chain([standby]).collect();
        simulator.set_message_filter(move |from, to, message| {
            let is_proposal = matches!(message, Message::Proposal(proposal) if proposal.signed.proposer == proposer);
            (!deaf.contains(to) || (from != proposer && !is_proposal)).then_some(Duration::ZERO)
        });
        simulator.wait_until(SECOND, |simulator| {
            list_followers(simulator, standby) == deaf
        })?;
        simulator.set_message_filter(|_, _, _| Some(Duration::ZERO));
        commit_update(&mut simulator, ingress, SECOND)?;
        simulator.run_for(SECOND)?;
        let counts = [proposer, standby].map(|node| list_followers(&simulator, node).len());
        assert!(
            counts.contains(&16),
            "follower_count {follower_count}: {counts:?}"
        );
        assert_eq!(
            get_term(&simulator),
            term,
            "follower_count {follower_count}"
        );
    }
    Ok(())
}

#[test]
fn blame_no_proposer_for_own_pause() -> Result<()> {
    let (mut simulator, [_, standby, other]) = start_with_standby(0)?;
    for node in [standby, other].repeat(5) {
        let previous = get_counters(&simulator, node).takeover_count;
        simulator.apply_fault(NodeSet::from_node(node), Fault::Pause)?;
        simulator.run_for(SECOND / 5)?;
        simulator.clear_faults(NodeSet::from_node(node))?;
        for _ in 0..100 {
            simulator.run_for(Duration::from_millis(1))?;
            let status = simulator.get_status(node).context("the node is down")?;
            assert_eq!(
                (status.complaint, status.counters.takeover_count),
                (None, previous)
            );
        }
    }
    Ok(())
}

#[test]
fn follow_no_claim_while_proposer_is_heard() -> Result<()> {
    let (mut simulator, [proposer, standby, other]) = start_with_standby(3)?;
    simulator.mark_faulty(standby)?;
    simulator.mark_faulty(other)?;
    let (term, honest) = (get_term(&simulator), simulator.get_honest_nodes());
    for _ in 0..100 {
        for range in (1..8).chain([u32::MAX - 1, u32::MAX]) {
            for sender in [standby, other] {
                simulator.inject_message(sender, honest, &Message::KeepAlive { term, range })?;
            }
        }
        simulator.run_for(Duration::from_millis(13))?;
        assert_eq!(list_followers(&simulator, proposer), honest);
    }
    let height = commit_update(&mut simulator, proposer, SECOND / 2)?.get_height();
    assert!(height.term == term && get_range(height) <= 8, "{height}");
    Ok(())
}

#[test]
fn use_lane_although_faulty_proposer_keeps_moving_role() -> Result<()> {
    let (mut simulator, [proposer, standby, ingress]) = start_with_standby(0)?;
    simulator.mark_faulty(proposer)?;
    simulator.mark_faulty(standby)?;
    simulator.set_message_filter(|_, _, message| {
        (!matches!(message, Message::Forward(_) | Message::Envelope(_))).then_some(Duration::ZERO)
    });
    let (term, request) = (
        get_term(&simulator),
        simulator.sign_updates(&[build_update(0, 1, Some(1))])?,
    );
    simulator.submit_request(ingress, &request);
    for range in 1..=25 {
        let message = Message::KeepAlive { term, range };
        simulator.inject_message(proposer, NodeSet::from_node(ingress), &message)?;
        simulator.run_for(Duration::from_millis(20))?;
    }
    let counters = get_counters(&simulator, ingress);
    assert!(counters.takeover_count >= 10, "the attack is too weak");
    assert_eq!(counters.announced_request_count, 1);
    Ok(())
}

/// The standby loses power around its first proposals, which reach no honest node.
#[test]
fn sign_no_height_twice_across_restart_of_standby() -> Result<()> {
    for delay_ms in [0, 1, 2, 5, 20] {
        let (mut simulator, [proposer, standby, ingress]) = start_with_standby(0)?;
        let (term, is_hidden) = (get_term(&simulator), Rc::new(Cell::new(true)));
        let signed = Rc::new(RefCell::new(BTreeMap::new()));
        let (filter_is_hidden, filter_signed) = (is_hidden.clone(), signed.clone());
        simulator.set_message_filter(move |from, to, message| {
            if let Message::Proposal(proposal) = message {
                let (mut signed, header) = (filter_signed.borrow_mut(), proposal.signed.header);
                assert_eq!(*signed.entry(header.height).or_insert(header), header);
            }
            (!filter_is_hidden.get() || ![from, to].contains(&standby)).then_some(Duration::ZERO)
        });
        simulator.wait_until(SECOND, |simulator| {
            !list_followers(simulator, standby).is_empty()
        })?;
        simulator.run_for(Duration::from_millis(delay_ms))?;
        restart_nodes(
            &mut simulator,
            NodeSet::from_node(standby),
            Fault::PowerLoss,
        )?;
        is_hidden.set(false);
        simulator.run_for(10 * SECOND)?;
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
        let view = commit_update(&mut simulator, ingress, SECOND / 2)?;
        assert_eq!(view.get_height().term, term, "delay_ms {delay_ms}");
    }
    Ok(())
}

#[test]
fn keep_term_while_both_nodes_crash_in_turn() -> Result<()> {
    let (mut simulator, [.., ingress]) = start_with_standby(0)?;
    let term = get_term(&simulator);
    for expected_range in 1..=4 {
        let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
        restart_nodes(
            &mut simulator,
            NodeSet::from_node(proposer),
            Fault::PowerLoss,
        )?;
        let height = commit_update(&mut simulator, ingress, SECOND / 2)?.get_height();
        assert_eq!((height.term, get_range(height)), (term, expected_range));
        heal_and_converge(&mut simulator)?;
    }
    Ok(())
}

#[test]
fn keep_honest_proposer_beside_usurping_standby() -> Result<()> {
    for seed in 1..=3 {
        let report = simulate_load(&format!(
            "standby-usurp --nodes 32 --rate 500 --fault-at-s 1 --duration-s 6 --seed {seed}"
        ))?;
        assert_eq!((report.takeover_count, report.term_changes.len()), (0, 0));
        assert!(report.find_window_p99(Duration::ZERO) <= Some(SECOND));
    }
    Ok(())
}
