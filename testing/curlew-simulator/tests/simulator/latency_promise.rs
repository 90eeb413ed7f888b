//! The latency promise under each fault, with 1,000 clients (`docs/replay.md` lists the requirements).

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use curlew_simulator::LoadReport;
use curlew_simulator::byzantine::Behavior;

use crate::COMMIT_TIMEOUT;
use crate::load::simulate_load;

const LOAD: &str = "--nodes 10 --rate 500 --fault-at-s 1";

/// Runs `scenario`, and runs it longer if the promise applies only to later requests.
fn check_promise(scenario: &str) -> Result<LoadReport> {
    let mut duration_s = 6;
    loop {
        let report = simulate_load(&format!("{scenario} {LOAD} --duration-s {duration_s}"))?;
        assert_eq!(report.total.failed_count, 0, "{scenario}");
        let needed_s = report.promised_from.as_secs() + 3;
        if needed_s <= duration_s {
            let p99 = report
                .find_window_p99(report.promised_from)
                .context("no request")?;
            assert!(p99 <= COMMIT_TIMEOUT, "{scenario}: p99 is {p99:?}");
            return Ok(report);
        }
        ensure!(needed_s <= 20, "{scenario}: the terms keep changing");
        duration_s = needed_s;
    }
}

fn check_each_attack(prefix: &str) -> Result<()> {
    let names = Behavior::value_variants().iter().map(serde_json::to_value);
    for name in names.chain([Ok("mixed".into())]) {
        let scenario = format!(
            "{prefix}{}",
            name?.as_str().context("the name is no string")?
        );
        let changes = check_promise(&scenario)?.term_changes;
        assert!(
            changes.iter().rev().skip(1).all(|change| change.is_faulty),
            "{scenario}: an honest proposer is replaced"
        );
        assert!(
            prefix.is_empty() || changes.first().is_none_or(|change| change.is_faulty),
            "{scenario}: the successor is not faulty"
        );
    }
    Ok(())
}

#[test]
fn keep_latency_promise_under_each_attack() -> Result<()> {
    check_each_attack("")
}

#[test]
fn keep_latency_promise_under_each_attack_by_successor_of_paused_proposer() -> Result<()> {
    check_each_attack("successor-")
}

#[test]
fn keep_latency_promise_under_each_attack_by_two_proposers_in_a_row() -> Result<()> {
    check_each_attack("two-proposers-")
}

#[test]
fn keep_latency_promise_through_crashes_and_after_outages_in_both_client_modes() -> Result<()> {
    for fault in [
        "pause-proposer",
        "kill-busy-region",
        "cut-link",
        "partition-flapping",
        "kill-all",
    ] {
        for mode in ["", " --gateways"] {
            check_promise(&format!("{fault} --fault-duration-s 3{mode}"))?;
        }
    }
    Ok(())
}

#[test]
fn open_no_connections_for_late_receipts() -> Result<()> {
    let [healthy, delayed] = ["healthy", "selective"].map(check_promise);
    let (healthy, delayed) = (healthy?.total, delayed?.total);
    assert!(delayed.hedged_request_count > delayed.request_count as u64 / 2);
    assert!(delayed.opened_connection_count <= healthy.opened_connection_count + 100);
    Ok(())
}
