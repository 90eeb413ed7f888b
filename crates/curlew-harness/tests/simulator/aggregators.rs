//! Faulty aggregators and invalid signatures while every region is needed for a quorum.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_harness::byzantine::{AttackConfig, Behavior};
use curlew_harness::simulator::adversary::build_attack_factory;
use curlew_harness::simulator::{Config, Simulator, build_update};
use curlew_protocol::message::Message;
use curlew_types::NodeSet;
use parking_lot::Mutex;

use crate::{COMMIT_TIMEOUT, SECOND, TIMEOUT, commit_update, get_term, start_cluster};

#[test]
fn keep_term_when_all_aggregators_fail() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 1))?;
    let term = get_term(&simulator);
    // The aggregators of the next proposal keep their links up, and send nothing else.
    let failed = Arc::new(Mutex::new(None::<NodeSet>));
    let filter_failed = failed.clone();
    simulator.set_message_filter(move |from, _, message| {
        let mut failed = filter_failed.lock();
        if let Message::Proposal(proposal) = message {
            failed.get_or_insert(proposal.signed.aggregators - NodeSet::from_node(proposer));
        }
        let is_dropped = failed.is_some_and(|nodes| nodes.contains(from))
            && !matches!(message, Message::Heartbeat(_));
        (!is_dropped).then_some(Duration::ZERO)
    });
    for version in 1..=5 {
        // Too large to travel with the header.
        let updates: Vec<_> = (0..100)
            .map(|index| build_update(index, version, Some(1)))
            .collect();
        simulator.commit_updates(proposer, &updates, SECOND)?;
    }
    assert!(failed.lock().is_some_and(|nodes| nodes.len() >= 7));
    assert_eq!(get_term(&simulator), term);
    Ok(())
}

#[test]
fn verify_single_term_shares_at_few_nodes() -> Result<()> {
    let faulty_nodes: NodeSet = (0..39).collect();
    let factory = build_attack_factory(AttackConfig {
        behavior: Behavior::BadSignature,
        faulty_nodes,
    });
    let mut simulator = Simulator::new(Config {
        behaviors: faulty_nodes
            .iter()
            .map(|node| (node, factory.clone()))
            .collect(),
        ..Config::new(120, 1)
    })?;
    let honest = simulator.get_honest_nodes();
    let list_statuses = |simulator: &Simulator| -> Vec<_> {
        honest
            .iter()
            .filter_map(|node| simulator.get_status(node))
            .collect()
    };
    while list_statuses(&simulator)
        .iter()
        .any(|status| status.term == 0)
    {
        assert!(
            simulator.get_time() < TIMEOUT,
            "no election within {TIMEOUT:?}"
        );
        simulator.run_for(SECOND / 100)?;
    }
    let checker_count = (list_statuses(&simulator).iter())
        .filter(|status| status.counters.bls_verification_count >= 40)
        .count();
    assert!(
        (1..=20).contains(&checker_count),
        "checker_count is {checker_count}"
    );
    simulator.wait_until_current(honest, Default::default(), TIMEOUT)?;
    let ingress = honest.iter().next().context("no honest node")?;
    commit_update(&mut simulator, ingress, COMMIT_TIMEOUT).map(drop)
}
