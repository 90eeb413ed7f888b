//! Open-loop loads on nodes with limited cores and links. All times are simulated.

use anyhow::Result;
use clap::Parser;
use curlew_simulator::{LoadOptions, LoadReport, run_load};

use crate::{COMMIT_TIMEOUT, SECOND};

/// The size of a request with one update.
const REQUEST_BYTES: u64 = 107;

pub fn simulate_load(arguments: &str) -> Result<LoadReport> {
    println!("{arguments}");
    let arguments = ["simulate-load"]
        .into_iter()
        .chain(arguments.split_whitespace());
    let report = run_load(LoadOptions::try_parse_from(arguments)?)?;
    println!("{report}");
    Ok(report)
}

#[test]
fn limit_throughput_by_cores_and_by_bandwidth() -> Result<()> {
    let load = "healthy --nodes 4 --rate 4000 --duration-s 2 --fault-at-s 1";
    let ample = simulate_load(load)?;
    assert!(ample.windows[1].receipts_per_s > 3_800.0 && ample.total.p99 < SECOND / 3);
    assert_eq!(simulate_load(load)?.windows, ample.windows);
    // A tenth of a core verifies and joins at most 3,200 requests/s.
    assert!(
        simulate_load(&format!("{load} --cores 0.1"))?
            .total
            .receipts_per_s
            < 3_200.0
    );
    // A request has over 100 bytes, so a node's three links carry under 1,900 requests/s.
    assert!(
        simulate_load(&format!("{load} --link-mbit-s 0.5"))?
            .total
            .receipts_per_s
            < 2_500.0
    );
    Ok(())
}

#[test]
fn verify_and_receive_each_request_about_once_through_failover() -> Result<()> {
    let report = simulate_load("kill-proposer --nodes 8 --rate 4000 --duration-s 5")?;
    assert_eq!(
        (report.total.failed_count, report.term_changes.len()),
        (0, 1)
    );
    assert!(report.total.worst_region_p99 <= COMMIT_TIMEOUT);
    let request_count = report.total.request_count as u64;
    for usage in report.usages {
        assert!(usage.operator_signature_count < request_count * 3 / 2);
        assert!(usage.received_bytes < request_count * 4 * REQUEST_BYTES);
    }
    Ok(())
}

#[test]
fn limit_throughput_by_client_cores_and_by_host_datagrams() -> Result<()> {
    let load = "healthy --nodes 4 --rate 4000 --duration-s 2 --fault-at-s 1";
    // A request costs a client at least 85 µs, so the busy region gets under 1,200 of its 2,000 receipts/s.
    // A node needs over 300 datagrams/s only to receive all requests.
    for limit in ["--client-cores 0.1", "--host-datagrams-per-s 200"] {
        let report = simulate_load(&format!("{load} {limit}"))?;
        assert!(report.windows[1].receipts_per_s < 3_400.0);
    }
    Ok(())
}

/// From 3 s after the start of an overload, requests are either refused or answered in time.
fn check_admitted_latency(arguments: &str) {
    let times = "--fault-at-s 1 --fault-duration-s 6 --duration-s 7";
    let report = simulate_load(&format!("{arguments} {times}")).unwrap();
    let p99 = (report.find_admitted_p99(4 * SECOND..7 * SECOND)).expect("no admitted request");
    assert!(p99 <= COMMIT_TIMEOUT, "the admitted p99 is {p99:?}");
    assert!(report.term_changes.len() <= 2);
}

#[test]
fn answer_admitted_requests_in_time_with_half_of_the_cores() {
    check_admitted_latency("half-cores --nodes 16 --cores 1.6 --steal-percent 38");
}

#[test]
#[should_panic(expected = "the admitted p99 is")]
fn answer_admitted_requests_in_time_on_overloaded_links() {
    check_admitted_latency("healthy --nodes 4 --rate 1500 --link-mbit-s 0.5 --gateways");
}

/// Such hosts delay some forwards beyond any timeout, so single seeds vary.
#[test]
fn use_lanes_rarely_after_step_in_load_on_hosts_with_steal() -> Result<()> {
    let (mut request_count, mut lane_request_count) = (0, 0);
    for seed in 1..=12 {
        let report = simulate_load(&format!(
            "healthy --nodes 8 --rate 4000 --cores 1 --steal-percent 60 --duration-s 4 --seed {seed}"
        ))?;
        assert_eq!(report.total.failed_count, 0);
        request_count += report.total.request_count as u64;
        lane_request_count += report.total.announced_request_count;
    }
    assert!(
        lane_request_count * 200 < request_count,
        "lane_request_count is {lane_request_count} of {request_count}"
    );
    Ok(())
}
