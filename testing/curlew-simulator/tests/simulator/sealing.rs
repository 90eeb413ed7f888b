//! The starting table dominates every view that a sealed epoch can certify, and reaches every honest
//! member of the next.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_simulator::{
    Config, DiskFault, EpochChange, Fault, Simulator, build_prefix, build_update,
};
use curlew_types::NodeSet;

use crate::{
    SECOND, TIMEOUT, commit_update, heal_and_converge, restart_nodes, select_others, start_cluster,
};

/// Submits a request for a new prefix every 10 ms.
fn run_load(simulator: &mut Simulator, request_count: u64) -> Result<()> {
    for index in 0..request_count {
        let prefix_index = simulator.get_time().as_millis() as u32;
        let request = simulator.sign_updates(&[build_update(prefix_index, 1, Some(1))])?;
        simulator.submit_request((index % 4) as u16, &request);
        simulator.run_for(Duration::from_millis(10))?;
    }
    Ok(())
}

#[test]
fn dominate_votes_in_flight_and_after_power_loss() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, proposer) = start_cluster(Config::new(4, seed))?;
        run_load(&mut simulator, 50)?;
        let sealed = select_others::<3>(&simulator, proposer);
        for node in sealed {
            simulator.send_seal(node);
            run_load(&mut simulator, seed)?;
        }
        simulator.wait_until(SECOND, |simulator| {
            simulator.build_starting_table().is_some()
        })?;
        let table = simulator
            .build_starting_table()
            .context("no starting table")?;
        restart_nodes(
            &mut simulator,
            sealed.into_iter().collect(),
            Fault::PowerLoss,
        )?;
        run_load(&mut simulator, 1000)?;
        simulator.check_starting_table(&table)?;
    }
    Ok(())
}

#[test]
fn discard_reply_of_node_that_lost_its_seal() -> Result<()> {
    let (mut simulator, proposer) = start_cluster(Config::new(4, 1))?;
    let [reinstalled, others @ ..] = select_others::<3>(&simulator, proposer);
    simulator.send_seal(reinstalled);
    simulator.run_for(SECOND)?;
    restart_nodes(
        &mut simulator,
        NodeSet::from_node(reinstalled),
        Fault::DamageDisk(DiskFault::Empty),
    )?;
    heal_and_converge(&mut simulator)?;

    others
        .into_iter()
        .for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    assert!(simulator.build_starting_table().is_none());
    simulator.send_seal(reinstalled);
    simulator.run_for(SECOND)?;
    simulator.check_starting_table(
        &simulator
            .build_starting_table()
            .context("no starting table")?,
    )
}

#[test]
fn start_epoch_after_holder_of_starting_table_falls_silent() -> Result<()> {
    for (seed, collects_tombstones, is_replaced) in [
        (0, false, false),
        (1, false, true),
        (2, true, false),
        (3, true, true),
    ] {
        let (mut simulator, _) = start_cluster(Config::new(4, seed))?;
        let (holders, late) = (NodeSet::from_iter(0..3), NodeSet::from_node(3));
        simulator.commit_updates(3, &[build_update(7, 1, Some(1))], TIMEOUT)?;
        simulator.apply_fault(late, Fault::Kill)?;
        simulator.commit_updates(1, &[build_update(7, 2, None)], TIMEOUT)?;
        holders.iter().for_each(|node| simulator.send_seal(node));
        simulator.run_for(SECOND)?;
        let replaced_nodes = if is_replaced {
            late
        } else {
            NodeSet::default()
        };
        simulator.change_epoch(EpochChange {
            holders,
            replaced_nodes,
            collects_tombstones,
            ..EpochChange::default()
        })?;
        simulator.mark_faulty(0)?;

        let view = heal_and_converge(&mut simulator)?;
        let route = view
            .get_table()
            .get_entry(&build_prefix(7))
            .map(|entry| entry.route);
        assert_eq!(route, (!collects_tombstones).then_some(None));
    }
    Ok(())
}

/// Node 3 misses the withdrawal, and keeps the route through both epoch changes.
#[test]
fn commit_request_of_ended_epoch_after_lagging_collection() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, _) = start_cluster(Config::new(4, seed))?;
        let (holders, late) = (NodeSet::from_iter(0..3), NodeSet::from_node(3));
        let change_epoch = |simulator: &mut Simulator, collects_tombstones| {
            holders.iter().for_each(|node| simulator.send_seal(node));
            simulator.run_for(SECOND)?;
            simulator.change_epoch(EpochChange {
                holders,
                collects_tombstones,
                is_lagging: true,
                ..EpochChange::default()
            })?;
            simulator.apply_fault(holders, Fault::Start)?;
            simulator.run_for(3 * SECOND)
        };
        simulator.commit_updates(3, &[build_update(7, 1, Some(1))], TIMEOUT)?;
        simulator.apply_fault(late, Fault::Kill)?;
        simulator.commit_updates(1, &[build_update(7, 2, None)], TIMEOUT)?;
        change_epoch(&mut simulator, false)?;
        let in_flight = [8, 9].map(|index| build_update(index, 1, Some(1)));
        let request = simulator.sign_updates(&in_flight)?;
        simulator.commit_updates(1, &[build_update(8, 2, None)], TIMEOUT)?;
        change_epoch(&mut simulator, true)?;
        simulator.submit_request(1, &request);
        simulator.run_for(3 * SECOND)?;

        let view = heal_and_converge(&mut simulator)?;
        let has_route = |index| {
            let entry = view.get_table().get_entry(&build_prefix(index));
            entry.map(|entry| entry.route.is_some())
        };
        assert_eq!([7, 8, 9].map(has_route), [None, Some(false), Some(true)]);
    }
    Ok(())
}

#[test]
fn withhold_votes_until_holder_of_starting_table_returns() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(4, 0))?;
    let (all, holders) = (simulator.get_all_processes(), NodeSet::from_node(0));
    simulator.commit_updates(0, &[build_update(7, 1, Some(1))], TIMEOUT)?;
    all.iter().for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    simulator.change_epoch(EpochChange {
        holders,
        replaced_nodes: all - holders,
        damaged_nodes: all - holders,
        ..EpochChange::default()
    })?;
    simulator.apply_fault(all - holders, Fault::Start)?;
    simulator.run_for(10 * SECOND)?;
    assert_eq!(simulator.get_certifiable_height(), None);

    let view = heal_and_converge(&mut simulator)?;
    assert!(view.get_table().get_entry(&build_prefix(7)).is_some());
    Ok(())
}

/// The oracle fails if the node with the empty disk bans the late node for a delta that assumes
/// the late node's old table.
#[test]
fn serve_empty_disk_after_catching_up_from_previous_epoch() -> Result<()> {
    for seed in 0..4 {
        let (mut simulator, _) = start_cluster(Config::new(4, seed))?;
        let holders = NodeSet::from_iter(0..3);
        simulator.commit_updates(3, &[build_update(7, 1, Some(1))], TIMEOUT)?;
        simulator.apply_fault(NodeSet::from_node(3), Fault::Kill)?;
        commit_update(&mut simulator, 0, TIMEOUT)?;
        holders.iter().for_each(|node| simulator.send_seal(node));
        simulator.run_for(SECOND)?;
        simulator.change_epoch(EpochChange {
            holders,
            ..EpochChange::default()
        })?;
        simulator.apply_fault(holders, Fault::Start)?;
        let height = commit_update(&mut simulator, 0, TIMEOUT)?.get_height();
        simulator.wait_until_current(holders, height, TIMEOUT)?;
        heal_and_converge(&mut simulator)?;

        restart_nodes(
            &mut simulator,
            NodeSet::from_node(0),
            Fault::DamageDisk(DiskFault::Empty),
        )?;
        heal_and_converge(&mut simulator)?;
    }
    Ok(())
}

/// That view may hold millions of collected tombstones.
#[test]
fn release_view_of_previous_epoch_at_first_publication() -> Result<()> {
    let (mut simulator, _) = start_cluster(Config::new(4, 0))?;
    let holders = simulator.get_all_processes();
    simulator.commit_updates(0, &[build_update(7, 1, None)], TIMEOUT)?;
    holders.iter().for_each(|node| simulator.send_seal(node));
    simulator.run_for(SECOND)?;
    simulator.change_epoch(EpochChange {
        holders,
        collects_tombstones: true,
        ..EpochChange::default()
    })?;
    let count_previous_views = |simulator: &Simulator| {
        let statuses = holders.iter().filter_map(|node| simulator.get_status(node));
        statuses.filter_map(|status| status.previous_view).count()
    };
    simulator.apply_fault(holders, Fault::Start)?;
    assert_eq!(count_previous_views(&simulator), 4);
    heal_and_converge(&mut simulator)?;
    assert_eq!(count_previous_views(&simulator), 0);
    Ok(())
}

#[test]
fn certify_proposals_in_flight_before_seal_and_store_no_table() -> Result<()> {
    for seed in 0..8 {
        let (mut simulator, proposer) = start_cluster(Config::new(7, seed))?;
        run_load(&mut simulator, 50)?;
        let status = simulator
            .get_status(proposer)
            .context("the proposer has stopped")?;
        assert!(
            status.pending_request_count > 0,
            "seed {seed}: no proposal is in flight"
        );
        let nodes = simulator.get_all_processes();
        nodes.iter().for_each(|node| simulator.send_seal(node));
        simulator.run_for(SECOND)?;
        for node in nodes.iter() {
            let height = simulator
                .get_published_view(node)
                .map(|view| view.get_height());
            assert_eq!(
                height,
                Some(status.signed_height),
                "seed {seed}, node {node}"
            );
        }
        simulator.change_epoch(EpochChange::default())?;
        assert_eq!(
            simulator.get_statistics().counts["epoch_changes_without_store"],
            1
        );
        heal_and_converge(&mut simulator)?;
    }
    Ok(())
}
