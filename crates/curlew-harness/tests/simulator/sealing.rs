//! The starting table dominates every view that a sealed epoch can certify.

use std::time::Duration;

use anyhow::{Context, Result};
use curlew_harness::simulator::{Config, DiskFault, Fault, Simulator, build_update};
use curlew_types::NodeSet;

use crate::{SECOND, heal_and_converge, restart_nodes, select_others, start_cluster};

/// Submits a request for a new prefix every 10 ms.
fn run_load(simulator: &mut Simulator, request_count: u64) -> Result<()> {
    for index in 0..request_count {
        let prefix_index = simulator.get_time().as_millis() as u32;
        let request = simulator.sign_updates(&[build_update(prefix_index, 1, Some(1))])?;
        simulator.submit_request((index % 4) as u16, &request, false);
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
