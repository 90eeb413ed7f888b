//! Attacks on progress, including each defect in `journal/004-proposer-change.md`.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::{BatchBody, Message, Proposal, get_range};
use curlew_simulator::{Config, DiskFault, Fault, Simulator, build_update};
use curlew_types::{
    Evidence, Header, Height, NodeIndex, NodeSet, SignedProposal, TermVote, View, WireRequest,
    compute_batch_hash,
};

use crate::lane_owners::LaneOwners;
use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, build_large_updates, certify_term, commit_update,
    find_failover_term, get_region_peers, get_term, heal_and_converge, is_about_requests,
    restart_nodes, select_others, sign_accepted_boot_record, start_cluster,
};

/// Kills the idle `proposer`, so that the test can propose in its name. Returns its decided view.
fn take_over_proposer(simulator: &mut Simulator, proposer: NodeIndex) -> Result<View> {
    simulator.run_for(SECOND)?;
    let view = simulator
        .get_published_view(proposer)
        .context("no view")?
        .clone();
    simulator.mark_faulty(proposer)?;
    simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
    Ok(view)
}

/// Builds a valid proposal of `base` joined with `batch`, in `base`'s term. Each request is a
/// body of its own, and the message holds the last one.
pub fn build_proposal(
    simulator: &Simulator,
    proposer: NodeIndex,
    base: &View,
    sequence: u64,
    batch: &[WireRequest],
) -> Message {
    let (keys, height) = (
        simulator.get_keys(),
        Height {
            sequence,
            ..base.get_height()
        },
    );
    let root = base
        .get_table()
        .join_records(batch.iter().flat_map(WireRequest::iter_records))
        .get_root();
    let header = Header {
        height,
        root,
        ..*base.get_certificate().get_header()
    };
    let mut bodies: Vec<_> = batch
        .iter()
        .map(|request| BatchBody::encode([request]))
        .collect();
    let batch_hash = compute_batch_hash(bodies.iter().map(BatchBody::get_id));
    Message::Proposal(Box::new(Proposal {
        is_for_region: false,
        signed: SignedProposal::sign(
            header,
            base.get_height(),
            batch_hash,
            NodeSet::default(),
            proposer,
            &*keys.get_signer(proposer),
        ),
        term_certificate: certify_term(simulator, height.term).to_wire(),
        certificate: Some(base.get_certificate().to_wire()),
        batch_ids: bodies.iter().map(BatchBody::get_id).collect(),
        batches: bodies.pop().into_iter().collect(),
    }))
}

/// Changes the header or aggregators of the proposal in `message`, and signs it again.
fn edit_proposal(
    simulator: &Simulator,
    message: &mut Message,
    edit: impl FnOnce(&mut Header, &mut NodeSet),
) {
    let Message::Proposal(proposal) = message else {
        panic!("message is not a proposal");
    };
    let SignedProposal {
        mut header,
        parent,
        batch_hash,
        mut aggregators,
        proposer,
        ..
    } = proposal.signed;
    edit(&mut header, &mut aggregators);
    let signer = simulator.get_keys().get_signer(proposer);
    proposal.signed =
        SignedProposal::sign(header, parent, batch_hash, aggregators, proposer, &*signer);
}

#[test]
fn commit_in_time_when_proposer_releases_certificates_late() -> Result<()> {
    for max_delay_ms in [400, 800, 1200, 1600, 2400] {
        let (mut simulator, proposer) = start_cluster(Config::new(7, 1))?;
        let ([ingress], term) = (select_others(&simulator, proposer), get_term(&simulator));
        simulator.mark_faulty(proposer)?;
        // The proposer names no aggregators and handles votes late. The delay grows in small steps,
        // so that certificates keep arriving within the progress timeout.
        for delay_ms in (200..=max_delay_ms).step_by(200) {
            simulator.set_message_filter(move |_, _, message| match message {
                Message::Partial { partial, .. } if partial.header.height.term == term => None,
                Message::Vote { vote, .. } if vote.header.height.term == term => {
                    Some(Duration::from_millis(delay_ms))
                }
                _ => Some(Duration::ZERO),
            });
            simulator.run_for(SECOND / 4)?;
        }
        for _ in 0..3 {
            commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)
                .with_context(|| format!("max_delay_ms {max_delay_ms}"))?;
        }
    }
    Ok(())
}

#[test]
fn replace_proposer_that_censors_one_request() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
        let ([ingress, accomplices @ ..], term) = (
            select_others::<5>(&simulator, proposer),
            get_term(&simulator),
        );
        let faulty: NodeSet = accomplices.into_iter().chain([proposer]).collect();
        faulty
            .iter()
            .try_for_each(|node| simulator.mark_faulty(node))?;
        let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
        // The proposer and its accomplices ignore the request, so every honest node must complain.
        // An accomplice may be the successor, so they stop at the election.
        let mut censors = faulty;
        simulator.set_message_filter(move |_, to, message| {
            if matches!(message, Message::TermVote(_)) {
                censors = NodeSet::from_node(proposer);
            }
            let is_ignored = (is_about_requests(message) && censors.contains(to))
                || (matches!(message, Message::Nack(_)) && to == proposer);
            (!is_ignored).then_some(Duration::ZERO)
        });
        assert!(
            simulator
                .commit_request(ingress, &request, COMMIT_TIMEOUT)?
                .get_height()
                .term
                > term
        );
    }
    Ok(())
}

#[test]
fn certify_after_proposer_leaves_different_pending_requests_at_each_node() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 2))?;
    let base = take_over_proposer(&mut simulator, proposer)?;
    let silent: NodeSet = select_others::<4>(&simulator, proposer)
        .into_iter()
        .collect();
    simulator.apply_fault(silent, Fault::Kill)?;
    let (quorum, mut requests) = (simulator.get_honest_nodes() - silent, Vec::new());
    for node in quorum.iter() {
        let updates: Vec<_> = (1..=2_000)
            .map(|index| build_update(u32::from(node) * 2_000 + index, 1, Some(index)))
            .collect();
        let request = simulator.sign_updates(&updates)?;
        let proposal = build_proposal(
            &simulator,
            proposer,
            &base,
            1_000 + u64::from(node),
            &[request.to_wire()],
        );
        simulator.inject_message(proposer, NodeSet::from_node(node), &proposal)?;
        requests.push(request);
    }
    let view = commit_update(
        &mut simulator,
        quorum.iter().next().context("quorum is empty")?,
        5 * SECOND,
    )?;
    assert!(
        requests
            .iter()
            .all(|request| request.is_dominated_by(view.get_table()))
    );
    Ok(())
}

#[test]
fn reunite_nodes_that_restart_in_different_terms() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 3))?;
    let ([ahead, behind], term) = (select_others(&simulator, proposer), get_term(&simulator));
    let next_term = find_failover_term(&simulator);
    take_over_proposer(&mut simulator, proposer)?;
    // Only one node collects a quorum of term votes, and the others hear nothing but its complaints.
    simulator.set_message_filter(move |from, _, message| {
        (from != ahead || matches!(message, Message::Complaint { .. })).then_some(Duration::ZERO)
    });
    simulator.run_for(2 * SECOND)?;
    let honest = simulator.get_honest_nodes();
    restart_nodes(&mut simulator, honest, Fault::PowerLoss)?;
    assert_eq!(
        [ahead, behind].map(|node| simulator.get_status(node).map(|status| status.term)),
        [Some(next_term), Some(term)]
    );
    heal_and_converge(&mut simulator).map(drop)
}

#[test]
fn find_equivocation_that_forms_no_certificate() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 4))?;
    let base = take_over_proposer(&mut simulator, proposer)?;
    let honest = simulator.get_honest_nodes();
    let half = NodeSet::from_iter(select_others::<3>(&simulator, proposer));
    for (side, offset_us) in [(half, 1), (honest - half, 2)] {
        let mut proposal = build_proposal(&simulator, proposer, &base, 1000, &[]);
        edit_proposal(&simulator, &mut proposal, |header, aggregators| {
            header.timestamp_us += offset_us;
            *aggregators = honest;
        });
        simulator.inject_message(proposer, side, &proposal)?;
    }
    simulator.run_for(SECOND / 4)?;
    for node in honest.iter() {
        let evidence = simulator.get_status(node).context("no status")?.evidence;
        assert_eq!(evidence.first().map(|item| item.get_node()), Some(proposer));
    }
    Ok(())
}

#[test]
fn continue_in_next_term_after_maximum_sequence() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 4))?;
    let base = take_over_proposer(&mut simulator, proposer)?;
    let [ingress] = select_others(&simulator, proposer);
    let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    // The end of the proposer's range.
    let last_sequence = u64::from(u32::MAX);
    let proposal = build_proposal(
        &simulator,
        proposer,
        &base,
        last_sequence,
        &[request.to_wire()],
    );

    let mut future = proposal.clone();
    edit_proposal(&simulator, &mut future, |header, _| {
        header.height.term = u64::MAX
    });
    for message in [future, proposal] {
        simulator.inject_message(proposer, simulator.get_honest_nodes(), &message)?;
        simulator.run_for(SECOND / 10)?;
    }
    assert_eq!(
        simulator.get_highest_sent_vote(ingress),
        Some(Height {
            sequence: last_sequence,
            ..base.get_height()
        })
    );
    let view = commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
    assert!(request.is_dominated_by(view.get_table()));
    Ok(())
}

/// The proposer moves to the last of its own ranges, or to the very last, that of its faulty standby.
#[test]
fn continue_after_maximum_sequence_of_last_ranges() -> Result<()> {
    for range in [u32::MAX - 1, u32::MAX] {
        let (mut simulator, proposer) = start_cluster(Config::new(16, 4))?;
        let base = take_over_proposer(&mut simulator, proposer)?;
        let (term, mut owner) = (base.get_height().term, proposer);
        if range == u32::MAX {
            let cluster = &simulator.get_keys().cluster;
            owner = (certify_term(&simulator, term).get_backup(cluster)).context("no standby")?;
            simulator.mark_faulty(owner)?;
            simulator.apply_fault(NodeSet::from_node(owner), Fault::Kill)?;
        }
        let honest_nodes = simulator.get_honest_nodes();
        let ingress = honest_nodes.iter().last().context("no honest node")?;
        let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
        let sequence = u64::from(range) << u32::BITS | u64::from(u32::MAX);
        let proposal = build_proposal(&simulator, owner, &base, sequence, &[request.to_wire()]);
        let claim = Message::KeepAlive { term, range };
        for (sender, message) in [(proposer, claim), (owner, proposal)] {
            simulator.inject_message(sender, honest_nodes, &message)?;
            simulator.run_for(SECOND / 10)?;
        }
        assert_eq!(
            simulator.get_highest_sent_vote(ingress),
            Some(Height {
                sequence,
                ..base.get_height()
            })
        );
        let view = commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
        assert!(request.is_dominated_by(view.get_table()));
    }
    Ok(())
}

#[test]
fn keep_honest_proposer_under_flood_of_late_boot_records() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 5))?;
    let ([restarted, flooders @ ..], term) = (
        select_others::<6>(&simulator, proposer),
        get_term(&simulator),
    );
    restart_nodes(&mut simulator, NodeSet::from_node(restarted), Fault::Kill)?;
    for index in 0..200 {
        for node in flooders {
            let request = sign_accepted_boot_record(&simulator, node, index);
            // The proposer learns of the request only from the nodes that would complain about it.
            simulator.inject_message(
                node,
                simulator.get_keys().cluster.get_all_nodes() - NodeSet::from_node(proposer),
                &Message::BootRequests(vec![request]),
            )?;
        }
        simulator.run_for(SECOND / 50)?;
    }
    let height = commit_update(&mut simulator, restarted, SECOND)?.get_height();
    assert!(simulator.get_highest_sent_vote(restarted) >= Some(height));
    assert_eq!(get_term(&simulator), term);
    Ok(())
}

#[test]
fn replace_proposer_with_complaints_of_fenced_nodes() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 6))?;
    let ([silent, first, second], term) =
        (select_others(&simulator, proposer), get_term(&simulator));
    simulator.apply_fault([proposer, silent].into_iter().collect(), Fault::Kill)?;
    restart_nodes(
        &mut simulator,
        [first, second].into_iter().collect(),
        Fault::PowerLoss,
    )?;
    // A cold start takes 2 s, so the restarted nodes are still fenced when the term changes.
    simulator.wait_until(3 * SECOND / 2, |simulator| get_term(simulator) > term)?;
    commit_update(&mut simulator, first, 5 * SECOND).map(drop)
}

#[test]
fn commit_through_ingress_that_alone_has_banned_proposer() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 7))?;
    let [ingress] = select_others(&simulator, proposer);
    let keys = simulator.get_keys();
    let invalid_vote = TermVote::sign(&keys.cluster, 0, ingress, &*keys.get_signer(proposer));
    simulator.inject_message(
        proposer,
        NodeSet::from_node(ingress),
        &Message::TermVote(invalid_vote),
    )?;
    simulator.run_for(SECOND)?;
    assert_eq!(simulator.get_statistics().counts["bans"], 1);
    for _ in 0..3 {
        commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn forward_requests_that_only_previous_term_proposed() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 8))?;
    let base = take_over_proposer(&mut simulator, proposer)?;
    let next_term = find_failover_term(&simulator);
    let (mut requests, mut owners) = (Vec::new(), LaneOwners::default());
    for node in simulator.get_honest_nodes().iter() {
        let request = simulator.sign_updates(&[build_update(node.into(), 1, Some(1))])?;
        let mut message = build_proposal(
            &simulator,
            proposer,
            &base,
            1_000 + u64::from(node),
            &[request.to_wire()],
        );
        // Nobody votes for this timestamp, so no nack brings the request to the next proposer.
        edit_proposal(&simulator, &mut message, |header, _| {
            header.timestamp_us = u64::MAX
        });
        simulator.inject_message(proposer, NodeSet::from_node(node), &message)?;
        owners.send_batch(
            &mut simulator,
            proposer,
            NodeSet::from_node(node),
            &[request.to_wire()],
            false,
        )?;
        simulator.submit_request(node, &request);
        requests.push(request);
    }
    simulator.run_for(3 * SECOND)?;
    assert_eq!(get_term(&simulator), next_term);
    let [node] = select_others(&simulator, proposer);
    let table = simulator
        .get_published_view(node)
        .context("no view")?
        .get_table();
    assert!(
        requests
            .iter()
            .all(|request| request.is_dominated_by(table))
    );
    Ok(())
}

#[test]
fn neither_verify_nor_keep_decided_requests_that_proposer_pads_batches_with() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(64, 9))?;
    let node = (get_region_peers(&simulator, proposer).iter().next()).context("no region peer")?;
    simulator.commit_updates(node, &build_large_updates(1, u64::MAX, 100), COMMIT_TIMEOUT)?;
    let base = take_over_proposer(&mut simulator, proposer)?;
    // The term lasts until the batches have arrived.
    simulator.set_message_filter(|_, _, message| {
        matches!(message, Message::Proposal(_) | Message::Batches(_)).then_some(Duration::ZERO)
    });
    let signature_count = simulator.get_usage(node).operator_signature_count;
    for sequence in 1_000..1_003 {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < 3 << 20 {
            let version = sequence * 1_000 + batch.len() as u64;
            let request = simulator.sign_updates(&build_large_updates(1, version, 100))?;
            let message = Message::Batches(vec![BatchBody::encode([&*request])]);
            simulator.inject_message(proposer, NodeSet::from_node(node), &message)?;
            byte_count += request.get_bytes().len();
            batch.push(request.to_wire());
        }
        let proposal = build_proposal(&simulator, proposer, &base, sequence, &batch);
        simulator.inject_message(proposer, NodeSet::from_node(node), &proposal)?;
        simulator.run_for(SECOND / 2)?;
        let status = simulator.get_status(node).context("no status")?;
        assert_eq!(
            (status.signed_height.sequence, status.pending_request_count),
            (sequence, 0)
        );
        assert_eq!(
            simulator.get_usage(node).operator_signature_count,
            signature_count
        );
    }
    Ok(())
}

#[test]
fn commit_in_time_when_quorum_needs_starved_nodes_whose_catch_up_upstreams_stall() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, proposer) = start_cluster(Config::new(16, seed))?;
        let next_term = find_failover_term(&simulator);
        let successor =
            certify_term(&simulator, next_term).get_proposer(&simulator.get_keys().cluster);
        // Nodes 0 to 7 are in different regions, and each starved node's only region peer is faulty.
        let others: Vec<_> = (0..8)
            .filter(|node| ![proposer % 8, successor % 8].contains(node))
            .collect();
        let starved: NodeSet = others[..3].iter().copied().chain([successor]).collect();
        let faulty: NodeSet = starved
            .iter()
            .map(|node| (node + 8) % 16)
            .chain([proposer])
            .collect();
        faulty
            .iter()
            .try_for_each(|node| simulator.mark_faulty(node))?;
        simulator.set_message_filter(move |from, to, message| {
            let is_withheld = match message {
                Message::Proposal(proposal) => {
                    let height = proposal.signed.header.height;
                    height.term < next_term && (starved.contains(to) || get_range(height) > 0)
                }
                Message::Vote { vote, .. } => {
                    faulty.contains(from) && vote.header.height.term >= next_term
                }
                Message::CatchUp(message) => {
                    faulty.contains(from)
                        && !matches!(
                            **message,
                            catch_up::Message::Reply {
                                reply: Reply::Pending,
                                ..
                            }
                        )
                }
                Message::Partial {
                    partial: signed, ..
                }
                | Message::Certificate(signed) => {
                    faulty.contains(from) && signed.header.height.term >= next_term
                }
                // The standby, which is honest, must not continue the term.
                Message::KeepAlive { range, .. } => *range > 0,
                Message::Envelope(_) => true,
                _ => false,
            };
            (!is_withheld).then_some(Duration::ZERO)
        });
        simulator.commit_updates(others[3], &[build_update(1, 1, Some(1))], SECOND)?;
        simulator.apply_fault(NodeSet::from_node(proposer), Fault::Kill)?;
        let view = commit_update(&mut simulator, others[3], COMMIT_TIMEOUT)?;
        assert_eq!(view.get_height().term, next_term, "seed {seed}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "evidence against an honest node")]
fn sign_no_height_twice_across_loss_of_disk() {
    const SEQUENCE: u64 = 1_000_000;
    let (mut simulator, proposer) = start_cluster(Config::new(7, 1)).unwrap();
    let [voter] = select_others(&simulator, proposer);
    let (voters, (sender, votes)) = (NodeSet::from_node(voter), std::sync::mpsc::channel());
    simulator.set_message_filter(move |_, _, message| match message {
        Message::Vote { vote, .. } if vote.header.height.sequence == SEQUENCE => {
            sender.send(vote.clone()).unwrap();
            None
        }
        _ => Some(Duration::ZERO),
    });
    for _ in 0..2 {
        let base = simulator.get_published_view(voter).unwrap().clone();
        let proposal = build_proposal(&simulator, proposer, &base, SEQUENCE, &[]);
        simulator
            .inject_message(proposer, voters, &proposal)
            .unwrap();
        simulator.run_for(SECOND).unwrap();
        restart_nodes(&mut simulator, voters, Fault::DamageDisk(DiskFault::Empty)).unwrap();
        (simulator.wait_until_current(voters, base.get_height(), TIMEOUT)).unwrap();
    }
    let first = votes.try_recv().expect("the first proposal got no vote");
    for second in votes.try_iter() {
        let result = Evidence::Votes(first.clone(), second).verify(&simulator.get_keys().cluster);
        assert!(result.is_err(), "evidence against an honest node");
    }
}

/// During a loss of the quorum, a faulty proposer has two nodes vote for 75 MB of requests.
/// Returns one of them.
fn inflate_pending_requests() -> Result<(Simulator, NodeIndex)> {
    let (mut simulator, proposer) = start_cluster(Config {
        has_large_tables: true,
        ..Config::new(4, 1)
    })?;
    let [isolated, voters @ ..] = select_others::<3>(&simulator, proposer);
    simulator.apply_fault(NodeSet::from_node(isolated), Fault::Isolate)?;
    take_over_proposer(&mut simulator, proposer)?;
    simulator.run_for(SECOND)?;
    let base = simulator
        .get_published_view(voters[0])
        .context("no view")?
        .clone();
    let (mut parent, mut table) = (base.get_height(), base.get_table().clone());
    for index in 0..50 {
        let updates = build_large_updates(1_000 + index, 1, 10_000);
        let request = simulator.sign_updates_as(1, &updates)?.to_wire();
        table = table.join_records(request.iter_records());
        let mut message = build_proposal(
            &simulator,
            proposer,
            &base,
            parent.sequence + 100,
            &[request],
        );
        if let Message::Proposal(proposal) = &mut message {
            proposal.signed.parent = std::mem::replace(&mut parent, proposal.signed.header.height);
        }
        edit_proposal(&simulator, &mut message, |header, _| {
            header.root = table.get_root()
        });
        simulator.inject_message(proposer, NodeSet::from_iter(voters), &message)?;
        simulator.run_for(SECOND / 2)?;
    }
    Ok((simulator, voters[0]))
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_after_proposer_inflates_pending_requests() {
    let (mut simulator, voter) = inflate_pending_requests().unwrap();
    (simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)).unwrap();
    let request = (simulator.sign_updates_as(0, &[build_update(0, 1, None)])).unwrap();
    let healed_at = simulator.get_time();
    (simulator.commit_request(voter, &request, TIMEOUT)).unwrap();
    let latency = simulator.get_time() - healed_at;
    assert!(latency <= COMMIT_TIMEOUT, "P5 is violated: {latency:?}");
}
