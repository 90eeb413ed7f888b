//! One scenario for each kind of fault that has broken other replicated systems.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::message::{Heartbeat, Message};
use curlew_protocol::{Refusal, Role};
use curlew_simulator::{Config, DiskFault, Fault, Simulator, build_prefix, build_update};
use curlew_table::Update;
use curlew_types::{Height, NodeSet};

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, commit_update, get_term, heal_and_converge, restart_nodes,
    select_others, start_cluster,
};

#[test]
fn certify_only_on_side_with_80_keys_when_39_run_twice() -> Result<()> {
    let mut probe = Simulator::new(Config::new(120, 1))?;
    probe.wait_until(TIMEOUT, |probe| {
        probe
            .get_status(0)
            .is_some_and(|status| status.view.is_some())
    })?;
    let (_, proposer) = probe.get_term_and_proposer().context("no proposer")?;
    let twins: NodeSet = select_others::<38>(&probe, proposer)
        .into_iter()
        .chain([proposer])
        .collect();
    let mut simulator = Simulator::new(Config {
        twins,
        ..Config::new(120, 1)
    })?;
    // Split the cluster once every process votes in that proposer's term: the minority cannot cold start.
    // Until then no proposal arrives, or the twins' equivocation would end the term.
    simulator.set_message_filter(|_, _, message| {
        (!matches!(message, Message::Proposal(_) | Message::Envelope(_))).then_some(Duration::ZERO)
    });
    simulator.wait_until(TIMEOUT, |simulator| {
        (0..159).all(|process| {
            simulator.get_status(process).is_some_and(|status| {
                status.proposer == Some(proposer) && status.role == Role::Voting
            })
        })
    })?;
    let honest: Vec<_> = simulator.get_honest_nodes().iter().collect();
    simulator.apply_fault(
        twins | honest[..41].iter().copied().collect(),
        Fault::Isolate,
    )?;
    simulator.set_message_filter(|_, _, _| Some(Duration::ZERO));

    let minority_request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
    simulator.submit_request(honest[80], &minority_request);
    commit_update(&mut simulator, honest[0], TIMEOUT)?;
    simulator.wait_until(TIMEOUT, |simulator| {
        simulator.get_reply(&minority_request).is_some()
    })?;
    assert!(
        simulator.get_highest_sent_vote(honest[80]).is_some(),
        "the proposer's twin must have proposed"
    );
    assert!(matches!(
        simulator.get_reply(&minority_request),
        Some(Err(Refusal::Unavailable(_)))
    ));
    assert!(simulator.get_published_view(honest[80]).is_none());
    Ok(())
}

#[test]
fn commit_with_exactly_quorum_and_not_with_one_less() -> Result<()> {
    for (node_count, quorum) in [(4, 3), (5, 4), (6, 4), (7, 5), (16, 11)] {
        let (mut simulator, _) = start_cluster(Config::new(node_count, 2))?;
        simulator.apply_fault((0..quorum).collect(), Fault::Isolate)?;
        commit_update(&mut simulator, 0, TIMEOUT)?;
        simulator.apply_fault((1..quorum).collect(), Fault::Isolate)?;
        simulator.run_for(SECOND)?;
        let before = (simulator.get_certifiable_height(), get_term(&simulator));
        let request = simulator.sign_updates(&[build_update(1, 1, Some(1))])?;
        simulator.submit_request(1, &request);
        simulator.run_for(4 * SECOND)?;
        assert!(matches!(
            simulator.get_reply(&request),
            Some(Err(Refusal::Unavailable(_)))
        ));
        assert_eq!(
            (simulator.get_certifiable_height(), get_term(&simulator)),
            before
        );
        simulator.clear_faults(simulator.get_all_processes())?;
        simulator.commit_request(1, &request, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn withhold_vote_until_fsync() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 3))?;
    let [node] = select_others(&simulator, proposer);
    simulator.apply_fault(NodeSet::from_node(node), Fault::SetSyncDelay(None))?;
    let height = commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?.get_height();
    assert!(
        simulator
            .get_status(node)
            .is_some_and(|status| status.signed_height >= height)
    );
    assert!(simulator.get_highest_sent_vote(node) < Some(height));
    simulator.apply_fault(NodeSet::from_node(node), Fault::PowerLoss)?;
    heal_and_converge(&mut simulator).map(drop)
}

#[test]
fn keep_receipts_after_power_loss_or_full_disk_on_all_nodes() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(4, 4))?;
    let all = simulator.get_all_processes();
    for index in 1..=20 {
        simulator.commit_updates(0, &[build_update(index, 1, Some(1))], TIMEOUT)?;
        if index % 2 == 0 {
            simulator.apply_fault(
                all,
                Fault::FillDisk {
                    operation_count: index as usize / 2,
                },
            )?;
            simulator.wait_until(TIMEOUT, |simulator| {
                all.iter().any(|node| simulator.get_status(node).is_none())
            })?;
        }
        simulator.apply_fault(all, Fault::PowerLoss)?;
        assert_eq!(
            heal_and_converge(&mut simulator)?
                .get_table()
                .get_route_count(),
            index as usize + 1
        );
    }
    Ok(())
}

#[test]
fn withhold_votes_and_reads_of_lost_disk_until_fence() -> Result<()> {
    for damage in [DiskFault::Empty, DiskFault::MissingFile, DiskFault::Old] {
        let (mut simulator, proposer) = start_cluster(Config::new(4, 5))?;
        let [node, absent] = select_others(&simulator, proposer);
        // Every certificate now holds the node's vote, and none can form without it.
        simulator.apply_fault(NodeSet::from_node(absent), Fault::Isolate)?;
        commit_update(&mut simulator, proposer, TIMEOUT)?;
        for fault in [Fault::DamageDisk(damage), Fault::PowerLoss] {
            restart_nodes(&mut simulator, NodeSet::from_node(node), fault)?;
            simulator.run_for(TIMEOUT)?;
            assert_eq!(
                simulator.get_status(node).map(|status| status.role),
                Some(Role::Lost)
            );
            assert!(
                simulator.get_highest_sent_vote(node).is_none()
                    && simulator.get_published_view(node).is_none()
            );
        }
        heal_and_converge(&mut simulator)?;
    }
    Ok(())
}

#[test]
fn withhold_reads_of_old_disk_while_fresh_certificates_arrive() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 17))?;
    let [node] = select_others(&simulator, proposer);
    let nodes = NodeSet::from_node(node);
    // No later certificate holds the node's vote, so none proves that its disk is old.
    simulator.apply_fault(nodes, Fault::Kill)?;
    simulator.apply_fault(nodes, Fault::SaveDisk)?;
    let height = commit_update(&mut simulator, proposer, TIMEOUT)?.get_height();
    simulator.run_for(5 * SECOND)?;
    simulator.set_message_filter(move |_, to, message| {
        (to != node || !matches!(message, Message::CatchUp(_))).then_some(Duration::ZERO)
    });
    restart_nodes(&mut simulator, nodes, Fault::DamageDisk(DiskFault::Old))?;
    simulator.run_for(TIMEOUT)?;
    let status = simulator.get_status(node).context("the node has stopped")?;
    assert_eq!(status.role, Role::Fenced);
    assert!(status.view.is_some() && status.height < height);
    assert!(simulator.get_published_view(node).is_none());
    heal_and_converge(&mut simulator).map(drop)
}

#[test]
fn keep_withdrawal_after_snapshot_restart_and_replayed_announcement() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(4, 6))?;
    let all = simulator.get_all_processes();
    let announcement = simulator.sign_updates(&[build_update(7, 1, Some(1))])?;
    simulator.commit_request(0, &announcement, TIMEOUT)?;
    simulator.apply_fault(all, Fault::SaveDisk)?;
    simulator.commit_updates(0, &[build_update(7, 2, None)], TIMEOUT)?;
    simulator.wait_until(3 * TIMEOUT, |simulator| {
        simulator.get_statistics().counts.get("snapshots") >= Some(&12)
    })?;
    restart_nodes(
        &mut simulator,
        NodeSet::from_node(3),
        Fault::DamageDisk(DiskFault::Old),
    )?;
    restart_nodes(&mut simulator, all, Fault::PowerLoss)?;
    all.iter()
        .for_each(|node| simulator.submit_request(node, &announcement));
    heal_and_converge(&mut simulator)?;
    for node in all.iter() {
        let entry = simulator
            .get_published_view(node)
            .and_then(|view| view.get_table().get_entry(&build_prefix(7)));
        assert_eq!(
            entry.map(|entry| (entry.version, entry.route)),
            Some((2, None))
        );
    }
    Ok(())
}

#[test]
fn catch_up_over_slow_links_after_cut_longer_than_delta_retention() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 7))?;
    let [node] = select_others(&simulator, proposer);
    simulator.apply_fault(NodeSet::from_node(node), Fault::Isolate)?;
    for start in [1, 10_001, 20_001] {
        let updates: Vec<_> = (start..start + 10_000)
            .map(|index| build_update(index, 1, Some(index)))
            .collect();
        simulator.commit_updates(proposer, &updates, TIMEOUT)?;
    }
    simulator.run_for(300 * SECOND)?;
    simulator.clear_faults(simulator.get_all_processes())?;
    simulator.set_message_filter(move |_, to, message| {
        Some(if to == node && matches!(message, Message::CatchUp(_)) {
            SECOND / 2
        } else {
            Duration::ZERO
        })
    });
    let deadline = simulator.get_time() + TIMEOUT;
    while simulator
        .get_published_view(node)
        .is_none_or(|view| view.get_table().get_route_count() <= 30_000)
    {
        assert!(simulator.get_time() < deadline, "{simulator}");
        commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn keep_term_when_nodes_rejoin() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 8))?;
    let cluster = simulator.get_keys().cluster.clone();
    let region = cluster.get_region_nodes((cluster.get_region(proposer) + 1) % 8);
    let others = select_others::<5>(&simulator, proposer);
    for nodes in [
        NodeSet::from_node(others[0]),
        region,
        others.into_iter().collect(),
    ] {
        for fault in [
            Fault::Isolate,
            Fault::Kill,
            Fault::Pause,
            Fault::DamageDisk(DiskFault::Empty),
        ] {
            (simulator, _) = start_cluster(Config::new(16, 8))?;
            let term = get_term(&simulator);
            simulator.apply_fault(nodes, fault)?;
            commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
            simulator.run_for(2 * SECOND)?;
            heal_and_converge(&mut simulator)?;
            assert_eq!(get_term(&simulator), term, "{fault:?} on {nodes:?}");
        }
    }
    Ok(())
}

#[test]
fn keep_term_when_cut_changes_best_proposer_region() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, proposer) = start_cluster(Config::new(7, seed))?;
        let term = get_term(&simulator);
        for node in select_others::<6>(&simulator, proposer) {
            simulator.apply_fault(NodeSet::from_node(node), Fault::Isolate)?;
            simulator.run_for(6 * SECOND)?;
            heal_and_converge(&mut simulator)?;
            assert_eq!(get_term(&simulator), term, "seed {seed}, node {node}");
        }
    }
    Ok(())
}

#[test]
fn pass_fence_despite_false_height_and_withheld_table() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(10, 9))?;
    let [node, liar, withholder] = select_others(&simulator, proposer);
    let (sender, heartbeats) = std::sync::mpsc::channel();
    simulator.mark_faulty(withholder)?;
    simulator.set_message_filter(move |from, to, message| match message {
        Message::CatchUp(_) if from == liar || from == withholder => None,
        Message::Heartbeat(heartbeat)
            if (from, to) == (liar, node) && heartbeat.height.sequence != u64::MAX =>
        {
            sender
                .send(heartbeat.clone())
                .expect("the receiver outlives the simulation");
            None
        }
        _ => Some(Duration::ZERO),
    });
    let height = commit_update(&mut simulator, proposer, TIMEOUT)?.get_height();
    simulator.run_for(SECOND)?;
    restart_nodes(
        &mut simulator,
        NodeSet::from_node(node),
        Fault::DamageDisk(DiskFault::Empty),
    )?;
    let template = heartbeats.try_recv()?;
    for epoch in [u64::MAX, 1, 0] {
        let heartbeat = Heartbeat {
            height: Height {
                epoch,
                term: u64::MAX,
                sequence: u64::MAX,
            },
            ..*template.clone()
        };
        simulator.inject_message(
            liar,
            NodeSet::from_node(node),
            &Message::Heartbeat(Box::new(heartbeat)),
        )?;
        simulator.run_for(SECOND / 3)?;
    }
    simulator.apply_fault(NodeSet::from_node(liar), Fault::Kill)?;
    simulator.wait_until_current(NodeSet::from_node(node), height, 5 * SECOND)
}

#[test]
fn commit_and_replay_extreme_requests() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(4, 10))?;
    let default_route = Update {
        prefix: "0.0.0.0/0".parse()?,
        ..build_update(0, u64::MAX, Some(u32::MAX))
    };
    let host_withdrawal = Update {
        prefix: "255.255.255.255/32".parse()?,
        version: 0,
        route: None,
    };
    simulator.commit_updates(0, &[default_route, host_withdrawal], TIMEOUT)?;
    simulator.commit_updates(
        1,
        &vec![build_update(1, u64::MAX, Some(0)); curlew_types::MAX_REQUEST_UPDATE_COUNT],
        TIMEOUT,
    )?;
    simulator.apply_fault(simulator.get_all_processes(), Fault::PowerLoss)?;
    assert_eq!(
        heal_and_converge(&mut simulator)?
            .get_table()
            .get_route_count(),
        3
    );
    Ok(())
}

#[test]
fn stabilize_term_after_one_way_cut_at_each_node() -> Result<()> {
    // With 7 nodes every node is its region's aggregator, and one is the proposer.
    for (node, is_outbound) in (0..7).flat_map(|node| [(node, false), (node, true)]) {
        let (mut simulator, _) = start_cluster(Config::new(7, 11))?;
        let (all, [ingress]) = (
            simulator.get_all_processes(),
            select_others(&simulator, node),
        );
        let senders = if is_outbound {
            NodeSet::from_node(node)
        } else {
            all - NodeSet::from_node(node)
        };
        simulator.apply_fault(senders, Fault::CutTo(all - senders))?;
        commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
        simulator.run_for(2 * SECOND)?;
        let term = get_term(&simulator);
        for _ in 0..8 {
            commit_update(&mut simulator, ingress, SECOND)?;
        }
        assert_eq!(
            get_term(&simulator),
            term,
            "node {node}, is_outbound {is_outbound}"
        );
    }
    Ok(())
}

#[test]
fn relay_around_cut_between_ingress_and_proposer_regions() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(16, 12))?;
    let (cluster, ingress) = (simulator.get_keys().cluster.clone(), (proposer + 1) % 16);
    let [first, second] =
        [proposer, ingress].map(|node| cluster.get_region_nodes(cluster.get_region(node)));
    simulator.apply_fault(first, Fault::CutTo(second))?;
    simulator.apply_fault(second, Fault::CutTo(first))?;
    for _ in 0..10 {
        commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?;
    }
    let status = simulator
        .get_status(ingress)
        .context("the ingress has stopped")?;
    assert!(status.counters.bypassed_message_count > 0);
    Ok(())
}

#[test]
fn resume_after_clock_steps() -> Result<()> {
    for offset_us in [1_000_000, -1_000_000, 3_600_000_000, -3_600_000_000] {
        for group in 0..3 {
            let (mut simulator, proposer) = start_cluster(Config::new(7, 13))?;
            let [ingress, first, second] = select_others(&simulator, proposer);
            let nodes = [
                NodeSet::from_node(proposer),
                [first, second].into_iter().collect(),
                simulator.get_all_processes(),
            ][group];
            let term = get_term(&simulator);
            simulator.apply_fault(nodes, Fault::SetClockOffset { offset_us })?;
            let height = commit_update(&mut simulator, ingress, COMMIT_TIMEOUT)?.get_height();
            // Only a proposer whose clock is ahead of the voters' clocks gets no votes.
            assert_eq!(
                height.term > term,
                group == 0 && offset_us > 0,
                "offset_us {offset_us} on {nodes:?}"
            );
            heal_and_converge(&mut simulator)?;
        }
    }
    Ok(())
}

#[test]
fn keep_term_when_39_of_120_nodes_step_clocks_and_restart() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(120, 14))?;
    let nodes = NodeSet::from_iter(select_others::<39>(&simulator, proposer));
    let term = get_term(&simulator);
    let offset_us = -3_600_000_000;
    for fault in [
        Fault::SetClockOffset { offset_us },
        Fault::Isolate,
        Fault::Kill,
    ] {
        simulator.apply_fault(nodes, fault)?;
        commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
        simulator.run_for(SECOND)?;
        heal_and_converge(&mut simulator)?;
        assert_eq!(get_term(&simulator), term, "{fault:?}");
    }
    Ok(())
}

#[test]
fn report_zero_age_to_client_whose_clock_is_behind() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 15))?;
    let view = commit_update(&mut simulator, proposer, COMMIT_TIMEOUT)?;
    let certificate = view.get_certificate();
    let timestamp_us = certificate.get_header().timestamp_us;
    assert_eq!(
        certificate.get_age(timestamp_us - 3_600_000_000),
        Duration::ZERO
    );
    assert_eq!(
        certificate.get_age(timestamp_us + 3_600_000_000),
        3_600 * SECOND
    );
    Ok(())
}

#[test]
fn refuse_overload_without_term_change_while_peer_stops_reading() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(7, 16))?;
    let [ingress, paused] = select_others(&simulator, proposer);
    let term = get_term(&simulator);
    simulator.apply_fault(NodeSet::from_node(paused), Fault::Pause)?;
    let mut requests = Vec::new();
    for version in 1..=30 {
        let request = simulator.sign_updates(&vec![build_update(1, version, Some(1)); 5_000])?;
        simulator.submit_request(ingress, &request);
        requests.push(request);
    }
    simulator.run_for(COMMIT_TIMEOUT)?;
    let (committed, refused): (Vec<_>, Vec<_>) = requests
        .iter()
        .map(|request| simulator.get_reply(request))
        .partition(|reply| matches!(reply, Some(Ok(_))));
    assert!(!committed.is_empty() && !refused.is_empty());
    for reply in refused {
        assert!(
            matches!(reply, Some(Err(Refusal::Overloaded(_)))),
            "{reply:?}"
        );
    }
    assert_eq!(get_term(&simulator), term);
    heal_and_converge(&mut simulator).map(drop)
}
