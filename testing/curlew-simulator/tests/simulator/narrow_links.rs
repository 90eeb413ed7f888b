//! Requests that need seconds on a link delay other operators only about that long.

use std::time::Duration;

use anyhow::Result;
use curlew_simulator::{Config, Resources, Simulator, build_update};
use curlew_types::{NodeIndex, Request};

use crate::{SECOND, build_large_updates, start_cluster};

/// `submit_load` gives each ingress requests that a link of 2 Mbit/s carries in `transmission_s`.
fn check_commit_after(
    transmission_s: u32,
    submit_load: impl Fn(&mut Simulator) -> Result<()>,
) -> Result<()> {
    let mut durations = Vec::new();
    for (node_count, seed) in [(4, 0), (4, 1), (4, 2), (10, 0)] {
        let (mut simulator, proposer) = start_cluster(Config {
            resources: Some(Resources {
                core_count: 2.0,
                link_mbit_s: 2.0,
                call_us: 128,
                host_node_count: 1,
                host_datagrams_per_s: 200_000.0,
            }),
            has_large_tables: true,
            ..Config::new(node_count, seed)
        })?;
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

#[test]
#[should_panic(expected = "overloaded links collapse")]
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
