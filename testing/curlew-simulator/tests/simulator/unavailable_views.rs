//! A quorum knows a certificate whose table no node delivers.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::catch_up::{self, Query};
use curlew_protocol::message::Message;
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{Header, NodeIndex, NodeSet, WireCertificate};

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, commit_update, restart_nodes, select_others, start_cluster,
};

/// The cold start waits 2 s after the plan of a transfer, and 2 s for reports that follow a certificate.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(4).saturating_add(COMMIT_TIMEOUT);

fn is_chunk_request(message: &Message) -> bool {
    matches!(message, Message::CatchUp(message) if matches!(
        &**message,
        catch_up::Message::Request(request) if matches!(request.query, Query::Chunk { .. })
    ))
}

/// Returns the only holder of the newest view, and the two other signers. These are stopped, and
/// their view is 3 s older. The fourth node is further behind, and has the plan of a transfer of
/// the newest view. No node retains its deltas.
fn start_transfer_from_only_holder(seed: u64) -> Result<(Simulator, NodeIndex, [NodeIndex; 2])> {
    let (mut simulator, holder) = start_cluster(Config::new(4, seed))?;
    let [lagging, signers @ ..] = select_others::<3>(&simulator, holder);
    simulator.apply_fault(NodeSet::from_node(lagging), Fault::Isolate)?;
    commit_update(&mut simulator, holder, TIMEOUT)?;
    // A restarted node retains the changes of its last second.
    simulator.run_for(3 * SECOND)?;

    let min_timestamp_us = simulator.read_clocks(holder).unix_us + 3_000_000;
    simulator.set_message_filter(move |_, to, message| {
        let is_new = |header: &Header| header.timestamp_us >= min_timestamp_us;
        let is_old = |wire: &WireCertificate| !is_new(&wire.header);
        let is_delivered = match message {
            Message::Vote { vote, .. } => to == holder && is_new(&vote.header),
            Message::Partial { partial, .. } => to == holder && is_new(&partial.header),
            Message::Proposal(proposal) => proposal.certificate.iter().all(is_old),
            Message::Heartbeat(heartbeat) => heartbeat.certificate.iter().all(is_old),
            Message::Certificate(_) | Message::Envelope(_) => false,
            _ => true,
        };
        is_delivered.then_some(Duration::ZERO)
    });
    simulator.apply_fault(NodeSet::from_node(signers[0]), Fault::Pause)?;
    simulator.run_for(3 * SECOND)?;
    simulator.apply_fault(NodeSet::from_node(signers[0]), Fault::Resume)?;
    let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    simulator.commit_request(holder, &request, TIMEOUT)?;
    simulator.apply_fault(NodeSet::from_iter(signers), Fault::Kill)?;

    simulator
        .set_message_filter(|_, _, message| (!is_chunk_request(message)).then_some(Duration::ZERO));
    restart_nodes(&mut simulator, NodeSet::from_node(holder), Fault::Kill)?;
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    simulator.wait_until(TIMEOUT, |simulator| {
        (simulator.get_status(lagging))
            .and_then(|status| status.catch_up)
            .is_some_and(|progress| progress.is_bulk)
    })?;
    Ok((simulator, holder, signers))
}

fn check_recovery(simulator: &mut Simulator, signers: [NodeIndex; 2], seed: u64) -> Result<()> {
    simulator.apply_fault(NodeSet::from_iter(signers), Fault::Start)?;
    commit_update(simulator, signers[0], RECOVERY_TIMEOUT)
        .with_context(|| format!("seed {seed}"))
        .map(drop)
}

#[test]
fn commit_while_catching_up_to_unreachable_view() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, holder, signers) = start_transfer_from_only_holder(seed)?;
        simulator.apply_fault(NodeSet::from_node(holder), Fault::Kill)?;
        simulator.set_message_filter(|_, _, _| Some(Duration::ZERO));
        check_recovery(&mut simulator, signers, seed)?;
    }
    Ok(())
}

#[test]
fn commit_while_faulty_node_offers_view_and_withholds_its_chunks() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, holder, signers) = start_transfer_from_only_holder(seed)?;
        simulator.mark_faulty(holder)?;
        simulator.set_message_filter(move |from, to, message| {
            let is_withheld = match message {
                Message::Heartbeat(_) => false,
                Message::CatchUp(_) => {
                    to == holder && (signers.contains(&from) || is_chunk_request(message))
                }
                _ => from == holder || to == holder,
            };
            (!is_withheld).then_some(Duration::ZERO)
        });
        check_recovery(&mut simulator, signers, seed)?;
    }
    Ok(())
}

#[test]
fn fetch_lost_proposal_while_far_behind_unreachable_view() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, holder, signers) = start_transfer_from_only_holder(seed)?;
        simulator.apply_fault(NodeSet::from_node(holder), Fault::Kill)?;
        // Each node loses its first copy of the proposal that starts a chain.
        let mut lost_proposals = HashSet::new();
        simulator.set_message_filter(move |_, to, message| {
            let is_lost = matches!(message, Message::Proposal(proposal)
                if proposal.signed.parent.term < proposal.signed.header.height.term
                    && lost_proposals.insert((to, proposal.signed.header.height)));
            (!is_lost).then_some(Duration::ZERO)
        });
        check_recovery(&mut simulator, signers, seed)?;
    }
    Ok(())
}
