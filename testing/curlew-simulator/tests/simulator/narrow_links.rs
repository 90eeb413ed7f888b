//! Requests that need seconds on a link delay other operators only about that long.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use anyhow::Result;
use curlew_simulator::{Config, Fault, Resources, Simulator, build_update};
use curlew_table::{Route, Update};
use curlew_types::{NodeIndex, NodeSet, Request};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::{
    COMMIT_TIMEOUT, SECOND, TIMEOUT, build_large_updates, commit_update, restart_nodes,
    select_others, start_cluster,
};

/// Returns a cluster with links of 2 Mbit/s, and its proposer.
fn start_narrow_cluster(node_count: usize, seed: u64) -> Result<(Simulator, NodeIndex)> {
    start_cluster(Config {
        resources: Some(Resources {
            core_count: 2.0,
            link_mbit_s: 2.0,
            region_mbit_s: None,
            call_us: 128,
            steal_percent: 0,
            host_node_count: 1,
            host_datagrams_per_s: 200_000.0,
        }),
        has_large_tables: true,
        ..Config::new(node_count, seed)
    })
}

/// `submit_load` gives each ingress requests that a link of 2 Mbit/s carries in `transmission_s`.
fn check_commit_after(
    transmission_s: u32,
    submit_load: impl Fn(&mut Simulator) -> Result<()>,
) -> Result<()> {
    let mut durations = Vec::new();
    for (node_count, seed) in [(4, 0), (4, 1), (4, 2), (10, 0)] {
        let (mut simulator, proposer) = start_narrow_cluster(node_count, seed)?;
        let started_at = simulator.get_time();
        submit_load(&mut simulator)?;
        let mut max_latency = Duration::ZERO;
        for index in 0.. {
            let submitted_at = simulator.get_time();
            if submitted_at > started_at + 20 * SECOND {
                break;
            }
            let request = simulator.sign_updates_as(1, &[build_update(index, 1, None)])?;
            simulator.commit_request(proposer, &request, 120 * SECOND)?;
            max_latency = max_latency.max(simulator.get_time() - submitted_at);
        }
        durations.push(max_latency);
    }
    println!("{durations:?}");
    // The requests travel to a proposer, and from there to the voters.
    assert!(
        durations
            .iter()
            .all(|duration| *duration <= 2 * (transmission_s + 1) * SECOND)
    );
    Ok(())
}

fn sign_large_request(simulator: &mut Simulator, index: u32, update_count: u32) -> Result<Request> {
    simulator.sign_updates_as(0, &build_large_updates(1_000_000 + index, 1, update_count))
}

#[test]
fn commit_after_large_request_fails_over_to_four_nodes() -> Result<()> {
    check_commit_after(6, |simulator| {
        let request = sign_large_request(simulator, 0, 10_000)?;
        (0..4).try_for_each(|node| {
            simulator.submit_request(node, &request);
            simulator.run_for(SECOND / 2)
        })
    })
}

#[test]
fn commit_after_import_fills_windows_of_four_nodes() -> Result<()> {
    check_commit_after(12, |simulator| {
        for index in 0..40 {
            let request = sign_large_request(simulator, index, 2_000)?;
            simulator.submit_request((index / 10) as NodeIndex, &request);
            simulator.run_for(SECOND / 20)?;
        }
        Ok(())
    })
}

/// The request needs 6 s on a link, and the quorum needs a node that is cut off from the proposer.
#[test]
fn commit_after_large_request_crosses_cut_link() -> Result<()> {
    let mut durations = Vec::new();
    for (seed, has_restart) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut simulator, proposer) = start_narrow_cluster(4, seed)?;
        let [bypassed, forwarder, stopped] = select_others(&simulator, proposer);
        let [left, right] = [proposer, bypassed].map(NodeSet::from_node);
        simulator.apply_fault(left, Fault::CutTo(right))?;
        simulator.apply_fault(right, Fault::CutTo(left))?;
        simulator.apply_fault(NodeSet::from_node(stopped), Fault::Kill)?;
        simulator.run_for(4 * SECOND)?;
        let (_, proposer) = (simulator.get_term_and_proposer()).expect("there is a proposer");
        let request = sign_large_request(&mut simulator, 0, 10_000)?;
        simulator.submit_request(proposer, &request);
        let submitted_at = simulator.get_time();
        simulator.run_for(3 * SECOND)?;
        if has_restart {
            let running = simulator.get_all_processes() - NodeSet::from_node(stopped);
            restart_nodes(&mut simulator, running, Fault::Kill)?;
        }
        let mut max_latency = Duration::ZERO;
        while simulator.get_time() < submitted_at + 40 * SECOND {
            let started_at = simulator.get_time();
            let update = build_update(0, started_at.as_micros() as u64, None);
            let request = simulator.sign_updates_as(1, &[update])?;
            simulator.commit_request(forwarder, &request, 600 * SECOND)?;
            max_latency = max_latency.max(simulator.get_time() - started_at);
        }
        durations.push(max_latency);
    }
    // The request crosses up to two links to a proposer and two to a voter, after a cold start of 2 s.
    assert!(
        durations
            .iter()
            .all(|duration| *duration <= (4 * 7 + 2) * SECOND),
        "{durations:?}"
    );
    Ok(())
}

/// Returns the latency of a write once the quorum needs a node that has missed 1.3 MB of routes.
fn measure_latency_behind_catch_up() -> Result<Duration> {
    let (mut simulator, proposer) = start_narrow_cluster(4, 1)?;
    let [lagging, stopped] = select_others(&simulator, proposer).map(NodeSet::from_node);
    simulator.apply_fault(lagging, Fault::Isolate)?;
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    for indexes in Vec::from_iter(1..=10_000).chunks(100) {
        let updates = indexes.iter().map(|&index| {
            let next_hops = [(); 8].map(|()| {
                IpAddr::from(Ipv6Addr::from_bits(
                    0x2001 << 112 | rng.random::<u128>() >> 16,
                ))
            });
            Update {
                route: Route::new(&next_hops, 1).ok(),
                ..build_update(index, 1, None)
            }
        });
        simulator.commit_updates(proposer, &Vec::from_iter(updates), COMMIT_TIMEOUT)?;
    }
    simulator.apply_fault(simulator.get_all_processes(), Fault::Heal)?;
    simulator.apply_fault(stopped, Fault::Kill)?;
    let healed_at = simulator.get_time();
    commit_update(&mut simulator, proposer, TIMEOUT)?;
    Ok(simulator.get_time() - healed_at)
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_when_quorum_needs_long_catch_up() {
    let latency = measure_latency_behind_catch_up().unwrap();
    assert!(latency <= COMMIT_TIMEOUT, "P5 is violated: {latency:?}");
}

#[test]
fn keep_throughput_under_sustained_overload_of_links() {
    // A link carries about 580 requests/s.
    let arguments = "healthy --nodes 4 --rate 1500 --link-mbit-s 0.5 --gateways --duration-s 10";
    let rate = crate::load::simulate_load(arguments)
        .unwrap()
        .total
        .receipts_per_s;
    assert!(
        rate >= 450.0,
        "overloaded links collapse to {rate} receipts/s"
    );
}
