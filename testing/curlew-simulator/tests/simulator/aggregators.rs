//! Faulty aggregators and invalid signatures while every region is needed for a quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::message::Message;
use curlew_simulator::adversary::build_attack_factory;
use curlew_simulator::byzantine::{AttackConfig, Behavior};
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Header, NodeSet, SignedProposal, Vote};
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
        if let Message::Partial { partial, .. } = message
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
            &Message::Partial {
                partial,
                is_verified: true,
            },
        )?;
    }
    simulator.run_for(SECOND / 4)?;
    let count = get_counters(&simulator, proposer).bls_verification_count - previous_count;
    assert!(count <= 32, "count is {count}, expected at most node_count");
    assert_eq!(simulator.get_statistics().counts["bans"], 1);
    Ok(())
}

#[derive(Default)]
struct Traffic {
    proposal: Option<SignedProposal>,
    /// The signers of each partial certificate, and whether its sender has verified it.
    partials: Vec<(NodeSet, bool)>,
}

/// Records the proposals and partial certificates, and drops the unawaited votes of `muted`.
fn record_traffic(simulator: &mut Simulator, muted: NodeSet) -> Arc<Mutex<Traffic>> {
    let traffic = Arc::new(Mutex::new(Traffic::default()));
    let (filter_traffic, mut height) = (traffic.clone(), Default::default());
    simulator.set_message_filter(move |from, _, message| {
        let mut traffic = filter_traffic.lock();
        match message {
            Message::Proposal(proposal) if proposal.signed.header.height > height => {
                height = proposal.signed.header.height;
                traffic.proposal = Some(proposal.signed.clone());
            }
            Message::Partial {
                partial,
                is_verified,
            } => traffic.partials.push((partial.signers, *is_verified)),
            Message::Vote {
                is_awaited: false, ..
            } if muted.contains(from) => return None,
            _ => {}
        }
        Some(Duration::ZERO)
    });
    traffic
}

fn wait_for_proposal(
    simulator: &mut Simulator,
    traffic: &Mutex<Traffic>,
) -> Result<SignedProposal> {
    traffic.lock().proposal = None;
    while traffic.lock().proposal.is_none() {
        simulator.run_for(SECOND / 10_000)?;
    }
    traffic.lock().proposal.take().context("no proposal")
}

#[test]
fn verify_one_aggregate_per_view_while_all_votes_are_valid() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(32, 4))?;
    let list_counters =
        |simulator: &Simulator| Vec::from_iter((0..32).map(|node| get_counters(simulator, node)));
    let previous = list_counters(&simulator);
    simulator.run_for(5 * SECOND)?;
    for (previous, current) in previous.iter().zip(list_counters(&simulator)) {
        let vote_count = current.vote_count - previous.vote_count;
        let verification_count = current.bls_verification_count - previous.bls_verification_count;
        assert!(vote_count >= 15 && verification_count <= vote_count + 1);
    }
    Ok(())
}

/// The quorum needs every honest vote of the forger's region.
#[test]
fn ban_only_forger_and_publish_again_after_its_vote_spoils_a_partial_certificate() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(32, 5))?;
    let (cluster, term) = (simulator.get_keys().cluster.clone(), get_term(&simulator));
    let region = cluster.get_region_nodes((cluster.get_region(proposer) + 1) % 8);
    let others = cluster.get_all_nodes() - region - simulator.get_proposer_pair();
    simulator.apply_fault(others.iter().take(9).collect(), Fault::Kill)?;
    simulator.run_for(10 * SECOND)?;
    let traffic = record_traffic(&mut simulator, NodeSet::default());
    let aggregators = wait_for_proposal(&mut simulator, &traffic)?.aggregators & region;
    let forger = (region - aggregators).iter().next().context("no voter")?;
    let traffic = record_traffic(&mut simulator, NodeSet::from_node(forger));
    simulator.run_for(SECOND)?;

    let header = wait_for_proposal(&mut simulator, &traffic)?.header;
    let signer = simulator.get_keys().get_signer(forger);
    let other_header = Header {
        timestamp_us: 0,
        ..header
    };
    let vote = Vote {
        header,
        ..Vote::sign(other_header, forger, &*signer)
    };
    traffic.lock().partials.clear();
    simulator.inject_message(
        forger,
        aggregators,
        &Message::Vote {
            vote,
            is_awaited: true,
        },
    )?;
    simulator.run_for(SECOND)?;
    let partials = std::mem::take(&mut traffic.lock().partials);
    assert!(partials.contains(&(region, false)));
    assert!(partials.contains(&(region - NodeSet::from_node(forger), true)));
    assert_eq!(
        simulator.get_statistics().counts["bans"],
        aggregators.len() as u64
    );
    commit_update(&mut simulator, proposer, SECOND / 2)?;
    assert_eq!(get_term(&simulator), term);
    Ok(())
}

#[test]
fn ignore_unverified_partials_of_sender_after_an_invalid_one() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(32, 3))?;
    let region_peers = get_region_peers(&simulator, proposer);
    let forger = region_peers.iter().next().context("no region peer")?;
    let traffic = record_traffic(&mut simulator, NodeSet::from_node(forger));
    let signer = simulator.get_keys().get_signer(forger);
    let mut counts = Vec::new();
    for _ in 0..10 {
        let header = wait_for_proposal(&mut simulator, &traffic)?.header;
        counts.push(get_counters(&simulator, proposer).bls_verification_count);
        let mut partial = Vote::sign(header, forger, &*signer).to_partial();
        partial.signers = region_peers | NodeSet::from_node(proposer);
        let message = Message::Partial {
            partial,
            is_verified: false,
        };
        simulator.inject_message(forger, NodeSet::from_node(proposer), &message)?;
    }
    assert!(
        counts[1] - counts[0] > 2,
        "no aggregate has failed: {counts:?}"
    );
    // The first rounds clear the suspects.
    assert!(counts[9] - counts[5] <= 4 * 2, "{counts:?}");
    commit_update(&mut simulator, proposer, SECOND / 2).map(drop)
}
