//! Faulty aggregators and invalid signatures while every region is needed for a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::message::Message;
use curlew_simulator::adversary::build_attack_factory;
use curlew_simulator::byzantine::{AttackConfig, Behavior};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Header, NodeSet, Vote};
use parking_lot::Mutex;

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, commit_update, get_counters, get_region_peers, get_term,
    start_cluster,
};

#[test]
fn keep_term_when_all_aggregators_fail() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 1))?;
    let term = get_term(&simulator);
    // The first new aggregator of each region, up to `f` nodes, sends only heartbeats.
    let cluster = simulator.get_keys().cluster.clone();
    let failed = Arc::new(Mutex::new(NodeSet::default()));
    let filter_failed = failed.clone();
    let mut named = NodeSet::from_node(proposer);
    simulator.set_message_filter(move |from, _, message| {
        let mut failed = filter_failed.lock();
        if let Message::Proposal(proposal) = message {
            let added = proposal.signed.aggregators - named;
            named |= added;
            let failing: NodeSet = (0..cluster.get_region_count())
                .filter_map(|region| (added & cluster.get_region_nodes(region)).iter().next())
                .take(cluster.get_max_faulty_count() - failed.len())
                .collect();
            assert!(
                !failed.is_empty() || failing == added,
                "an initial aggregator works"
            );
            *failed |= failing;
        }
        let is_dropped = failed.contains(from) && !matches!(message, Message::Heartbeat(_));
        (!is_dropped).then_some(Duration::ZERO)
    });
    for version in 1..=5 {
        // Too large to travel with the header.
        let updates: Vec<_> = (0..100)
            .map(|index| build_update(index, version, Some(1)))
            .collect();
        // One round of replacements is enough, so only the first request waits.
        let timeout = if version == 1 { SECOND } else { SECOND / 3 };
        simulator.commit_updates(proposer, &updates, timeout)?;
    }
    assert!(failed.lock().len() >= 14);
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

#[test]
fn publish_all_votes_in_first_round_of_new_aggregator() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config {
        round_trips_ms: Some(100..=100),
        ..Config::new(64, 2)
    })?;
    let term = get_term(&simulator);
    let signer_counts = Arc::new(Mutex::new(BTreeMap::new()));
    let (filter_counts, mut first_height) = (signer_counts.clone(), None);
    simulator.set_message_filter(move |from, _, message| {
        if let Message::Partial(partial) = message
            && partial.header.height.term > term
            && partial.header.height == *first_height.get_or_insert(partial.header.height)
        {
            filter_counts.lock().insert(from, partial.signers.len());
        }
        Some(Duration::ZERO)
    });
    simulator.apply_fault(simulator.get_proposer_pair(), Fault::Kill)?;
    simulator.run_for(2 * SECOND)?;
    // The killed proposer's region has 6 voters, and the others have 8.
    assert_eq!(signer_counts.lock().values().min(), Some(&6));
    Ok(())
}

#[test]
fn identify_forged_partial_behind_valid_ones_of_its_sender() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(32, 3))?;
    let region_peers = get_region_peers(&simulator, proposer);
    let forger = region_peers.iter().next().context("no region peer")?;
    let proposed = Arc::new(Mutex::new(None));
    let filter_proposed = proposed.clone();
    simulator.set_message_filter(move |from, _, message| {
        if let Message::Proposal(proposal) = message
            && from == proposer
        {
            *filter_proposed.lock() = Some(proposal.signed.header);
        }
        (from != forger || !matches!(message, Message::Vote { .. })).then_some(Duration::ZERO)
    });
    simulator.wait_until(SECOND, |_| proposed.lock().is_some())?;
    let header = proposed.lock().context("no proposal")?;
    let previous_count = get_counters(&simulator, proposer).bls_verification_count;

    // Valid signatures on headers that nobody has proposed, in rounds that are checked first.
    let signer = simulator.get_keys().get_signer(forger);
    let mut height = header.height;
    height.sequence -= 1;
    let mut partials: Vec<_> = (0..15)
        .map(|timestamp_us| Header {
            height,
            timestamp_us,
            ..header
        })
        .chain([header])
        .map(|header| Vote::sign(header, forger, &*signer).to_partial())
        .collect();
    partials[15].signers = region_peers | NodeSet::from_node(proposer);
    for partial in partials {
        simulator.inject_message(
            forger,
            NodeSet::from_node(proposer),
            &Message::Partial(partial),
        )?;
    }
    simulator.run_for(SECOND / 4)?;
    let count = get_counters(&simulator, proposer).bls_verification_count - previous_count;
    assert!(count <= 32, "count is {count}, expected at most node_count");
    assert_eq!(simulator.get_statistics().counts["bans"], 1);
    Ok(())
}
