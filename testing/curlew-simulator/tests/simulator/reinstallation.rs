//! A node that was faulty and is reinstalled with the same keys.

use anyhow::Result;
use curlew_protocol::Role;
use curlew_protocol::message::{BatchBody, Message, Nack};
use curlew_simulator::{Config, DiskFault, Fault, Simulator};
use curlew_types::{Height, NodeIndex, NodeSet, StartingTable, TermVote, WireRequest};

use crate::attacks::build_proposal;
use crate::{
    SECOND, TIMEOUT, get_counters, restart_nodes, select_others, sign_boot_record, start_cluster,
};

fn sign_high_record(simulator: &Simulator, node: NodeIndex) -> WireRequest {
    sign_boot_record(simulator, node, Height::new(1, u64::MAX, 0))
}

fn check_reinstallation(mut simulator: Simulator, node: NodeIndex) -> Result<()> {
    simulator.run_for(2 * SECOND)?;
    let fault = Fault::DamageDisk(DiskFault::Empty);
    restart_nodes(&mut simulator, NodeSet::from_node(node), fault)?;
    simulator.run_for(TIMEOUT)?;
    let role = simulator.get_status(node).unwrap().role;
    assert_eq!(role, Role::Voting, "the reinstalled node does not vote");
    Ok(())
}

#[test]
fn vote_after_own_key_signed_high_boot_record() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let [node] = select_others(&simulator, proposer);
    let message = Message::BootRequests(vec![sign_high_record(&simulator, node)]);
    simulator.inject_message(node, NodeSet::from_node(proposer), &message)?;
    check_reinstallation(simulator, node)
}

/// The voters ban the proposer, so this also covers the end of a ban.
#[test]
fn vote_after_proposing_own_high_boot_record() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let base = simulator.get_status(proposer).unwrap().view.unwrap();
    let request = sign_high_record(&simulator, proposer);
    let proposal = build_proposal(&simulator, proposer, &base, 10_000, &[request]);
    let voters = simulator.get_honest_nodes() - NodeSet::from_node(proposer);
    simulator.inject_message(proposer, voters, &proposal)?;
    check_reinstallation(simulator, proposer)
}

#[test]
fn vote_soon_after_reinstallation_despite_repeated_bans() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let [node] = select_others(&simulator, proposer);
    let peers = simulator.get_honest_nodes() - NodeSet::from_node(node);
    let keys = simulator.get_keys();
    // It names another node as its author.
    let vote = TermVote::sign(&keys.cluster, 1, proposer, &*keys.get_signer(node));
    while get_counters(&simulator, proposer).disconnect_count < 3 {
        simulator.inject_message(node, peers, &Message::TermVote(vote.clone()))?;
        simulator.run_for(SECOND)?;
    }
    check_reinstallation(simulator, node)
}

#[test]
fn keep_proposer_that_omits_high_boot_records() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
    let ([node], term) = (
        select_others(&simulator, proposer),
        simulator.get_term_and_proposer(),
    );
    let request = sign_high_record(&simulator, node);
    let batch = BatchBody::encode([&request]);
    let nack = Message::Nack(Box::new(Nack {
        certificate: None,
        batch_ids: vec![batch.get_id()],
        batches: vec![batch],
    }));
    simulator.inject_message(node, NodeSet::from_node(proposer), &nack)?;
    let others = simulator.get_honest_nodes() - NodeSet::from_node(node);
    simulator.inject_message(node, others, &Message::BootRequests(vec![request]))?;
    simulator.run_for(5 * SECOND)?;
    assert_eq!(simulator.get_term_and_proposer(), term);
    check_reinstallation(simulator, node)
}

#[test]
fn omit_boot_record_of_later_epoch_from_starting_table() -> Result<()> {
    let (simulator, node) = start_cluster(Config::new(4, 1))?;
    let view = simulator.get_status(node).unwrap().view.unwrap();
    let request = sign_boot_record(&simulator, node, Height::new(u64::MAX, 0, 0));
    let starting_table = StartingTable::new(view.into(), [&request].into_iter());
    assert!(!request.is_dominated_by(&starting_table.table));
    Ok(())
}
