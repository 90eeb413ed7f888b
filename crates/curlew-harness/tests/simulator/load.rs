//! Open-loop loads on nodes with limited cores and links. All times are simulated.

use anyhow::Result;
use clap::Parser;
use curlew_harness::simulator::{LoadOptions, LoadReport, run_load};

use crate::SECOND;

fn simulate_load(arguments: &str) -> Result<LoadReport> {
    let arguments = ["simulate-load"].into_iter().chain(arguments.split(' '));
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
