//! The latency promise under each fault, with 1,000 clients (`docs/replay.md` lists the requirements).

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use curlew_simulator::LoadReport;
use curlew_simulator::byzantine::Behavior;

use crate::load::simulate_load;
use crate::{COMMIT_TIMEOUT, SECOND};

const LOAD: &str = "--nodes 10 --rate 500 --fault-at-s 1";
/// A fifth of the peak load, on a fifth of four cores.
const SCALED_PEAK: &str = "--nodes 8 --rate 4000 --cores 0.8 --fault-at-s 2";
/// Even a cluster that has broken the promise keeps it again this long after the fault.
const RECOVERY_S: u64 = 5;
/// The same, from the start of a collusion.
const COLLUSION_RECOVERY_S: u64 = 10;
/// The threads of a test with many scenarios. With one, `scripts/test` waits for these tests alone.
const THREAD_COUNT: usize = 4;

fn assert_promise(report: &LoadReport) {
    let p99 = (report.find_window_p99(report.promised_from)).expect("no request");
    assert!(p99 <= COMMIT_TIMEOUT, "P5 is violated: p99 is {p99:?}");
}

/// No request has failed, and the promise holds for those from `start_s` on alone.
fn assert_recovery(report: &LoadReport, start_s: u64) {
    assert_eq!(report.total.failed_count, 0);
    let p99 = (report.find_window_p99(Duration::from_secs(start_s))).expect("no request");
    assert!(p99 <= COMMIT_TIMEOUT, "p99 from {start_s} s is {p99:?}");
}

/// Runs `scenario`, and runs it longer if the cluster has to recover from it.
fn check_promise(scenario: &str) -> Result<LoadReport> {
    let mut duration_s = 6;
    loop {
        let report = simulate_load(&format!("{LOAD} {scenario} --duration-s {duration_s}"))?;
        assert_eq!(report.total.failed_count, 0, "{scenario}");
        let recovered_s = match &report.term_changes[..] {
            _ if scenario.contains("collude") => 1 + COLLUSION_RECOVERY_S,
            _ if !report.promised_from.is_zero() => report.promised_from.as_secs() + RECOVERY_S,
            [.., last] => last.time.as_secs() + RECOVERY_S,
            _ => 0,
        };
        let needed_s = recovered_s + 3;
        if needed_s <= duration_s {
            assert_recovery(&report, recovered_s);
            assert_promise(&report);
            return Ok(report);
        }
        ensure!(needed_s <= 20, "{scenario}: the terms keep changing");
        duration_s = needed_s;
    }
}

/// A failed request or a late recovery panics with another message than the expected one.
fn check_recovery_then_promise(arguments: &str, recovered_s: u64) {
    let report = simulate_load(&format!("{arguments} --duration-s {}", recovered_s + 3)).unwrap();
    assert_recovery(&report, recovered_s);
    assert_promise(&report);
}

/// Runs `check` on all `scenarios`, in [`THREAD_COUNT`] threads that bear their names.
fn check_in_parallel(
    scenarios: &[String],
    check: impl Fn(&str) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads = scenarios
            .chunks(scenarios.len().div_ceil(THREAD_COUNT))
            .map(|chunk| {
                let builder = thread::Builder::new().name(chunk.join(", "));
                builder.spawn_scoped(scope, || {
                    chunk.iter().try_for_each(|scenario| check(scenario))
                })
            });
        (threads.collect::<Result<Vec<_>, _>>()?.into_iter())
            .try_for_each(|thread| thread.join().expect("a scenario panicked"))
    })
}

fn check_each_attack(prefix: &str, options: &str) -> Result<()> {
    let names = Behavior::value_variants().iter().map(serde_json::to_value);
    let mut scenarios = Vec::new();
    for name in names.chain([Ok("mixed".into())]) {
        scenarios.push(format!(
            "{prefix}{} {options}",
            name?.as_str().context("the name is no string")?
        ));
    }
    check_in_parallel(&scenarios, |scenario| {
        let changes = check_promise(scenario)?.term_changes;
        assert!(
            changes.iter().rev().skip(1).all(|change| change.is_faulty),
            "{scenario}: an honest proposer is replaced"
        );
        assert!(
            !["successor-", "two-proposers-"].contains(&prefix)
                || changes.first().is_none_or(|change| change.is_faulty),
            "{scenario}: the successor is not faulty"
        );
        Ok(())
    })
}

#[test]
fn keep_latency_promise_through_epoch_change() -> Result<()> {
    check_promise("epoch")?;
    check_promise("epoch --replaced-nodes 3").map(drop)
}

#[test]
fn keep_latency_promise_through_epoch_change_with_faulty_nodes() -> Result<()> {
    for attack in ["silent", "withhold", "voters-mixed"] {
        let report = simulate_load(&format!("{attack} {LOAD} --epoch-at-s 4 --duration-s 8"))?;
        assert_eq!(report.total.failed_count, 0, "{attack}");
        assert_promise(&report);
    }
    Ok(())
}

#[test]
fn keep_connections_and_window_of_one_second_through_epoch_change() -> Result<()> {
    for seed in 1..=3 {
        let arguments = format!("epoch --rate 1000 --fault-at-s 3 --duration-s 10 --seed {seed}");
        let report = simulate_load(&arguments)?;
        let p99 = report
            .find_window_p99(Duration::ZERO)
            .context("no request")?;
        assert!(p99 <= SECOND, "seed {seed}: p99 is {p99:?}");
        assert_eq!(report.total.failed_count, 0);
        assert_eq!(report.windows[1].opened_connection_count, 0);
    }
    Ok(())
}

#[test]
fn keep_latency_promise_through_epoch_change_at_peak() {
    check_recovery_then_promise(&format!("epoch {SCALED_PEAK}"), 3 + RECOVERY_S);
}

/// The clients have a fifth of their cores too. Without the epoch change, p99 is under 300 ms.
#[test]
fn keep_latency_promise_through_epoch_change_with_busy_clients() {
    let arguments = format!("epoch {SCALED_PEAK} --client-cores 1.6");
    check_recovery_then_promise(&arguments, 3 + RECOVERY_S);
}

#[test]
fn keep_latency_promise_under_each_attack() -> Result<()> {
    check_each_attack("", "")
}

#[test]
fn keep_latency_promise_under_each_attack_by_successor_of_paused_proposer() -> Result<()> {
    check_each_attack("successor-", "")
}

#[test]
fn keep_latency_promise_under_each_attack_by_two_proposers_in_a_row() -> Result<()> {
    check_each_attack("two-proposers-", "")
}

#[test]
fn keep_latency_promise_under_each_attack_by_standby_of_paused_proposer() -> Result<()> {
    check_each_attack("acting-standby-", "--nodes 16")
}

#[test]
fn keep_latency_promise_under_each_attack_by_proposer_with_honest_standby() -> Result<()> {
    check_each_attack("lone-", "--nodes 16")
}

#[test]
fn keep_latency_promise_through_crashes_and_after_outages_in_both_client_modes() -> Result<()> {
    let faults = [
        "pause-proposer",
        "kill-busy-region",
        "cut-link",
        "partition-flapping",
    ];
    let scenarios = faults
        .map(|fault| ["", " --gateways"].map(|mode| format!("{fault} --fault-duration-s 3{mode}")));
    check_in_parallel(scenarios.as_flattened(), |scenario| {
        check_promise(scenario).map(drop)
    })
}

#[test]
fn open_no_connections_for_late_receipts() -> Result<()> {
    let [healthy, delayed] = ["healthy", "selective"].map(check_promise);
    let (healthy, delayed) = (healthy?.total, delayed?.total);
    assert!(delayed.p99 > SECOND / 2 && delayed.hedged_request_count > 1000);
    assert!(delayed.opened_connection_count <= healthy.opened_connection_count + 100);
    Ok(())
}

#[test]
fn keep_latency_promise_after_restart_of_all_nodes() {
    let arguments = format!("kill-all --fault-duration-s 3 {LOAD}");
    check_recovery_then_promise(&arguments, 4 + RECOVERY_S);
}

#[test]
fn keep_latency_promise_for_gateways_after_restart_of_all_nodes() {
    let arguments = format!("kill-all --fault-duration-s 3 --gateways {LOAD}");
    check_recovery_then_promise(&arguments, 4 + RECOVERY_S);
}

#[test]
fn keep_latency_promise_behind_backlog_of_partition() {
    let arguments = format!("partition-half --retry-without-quorum {SCALED_PEAK} --duration-s 15");
    let reports = Vec::from_iter(
        (1..=5).map(|seed| simulate_load(&format!("{arguments} --seed {seed}")).unwrap()),
    );
    for report in &reports {
        assert_recovery(report, 7 + RECOVERY_S);
    }
    reports.iter().for_each(assert_promise);
}

#[test]
fn keep_latency_promise_when_quorum_needs_lagging_nodes() {
    let arguments = "lagging-quorum --nodes 8 --batch-size 100 --gateways --fault-duration-s 70";
    check_recovery_then_promise(arguments, 72 + RECOVERY_S);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_under_collusion_at_peak() {
    let report = simulate_load(&format!("collude {SCALED_PEAK} --duration-s 15")).unwrap();
    assert_eq!(report.total.failed_count, 0);
    assert_promise(&report);
}

/// Each of the operators stays below the rate at which the throttle paces it.
#[test]
fn keep_latency_promise_under_collusion_of_100_operators() {
    let load = "--nodes 10 --rate 2000 --cores 1.5 --fault-at-s 1 --duration-s 6";
    for seed in 1..=5 {
        let arguments = format!("voters-collude --colluding-operators 100 {load} --seed {seed}");
        let report = simulate_load(&arguments).unwrap();
        assert_eq!(report.total.failed_count, 0);
        assert_promise(&report);
    }
}

/// The operator offers twice the peak in single updates, through nodes that the others use too.
#[test]
fn keep_latency_promise_beside_busy_operator() {
    let rewrite = "--rewrite-batch-size 1 --rewrite-rate 40000 --rewrite-count 160000";
    let load = "--nodes 8 --rate 4000 --cores 1.2 --fault-at-s 1 --duration-s 6";
    let report = simulate_load(&format!("bulk {rewrite} {load}")).unwrap();
    assert_eq!(
        (report.total.failed_count, report.term_changes.len()),
        (0, 0)
    );
    assert_promise(&report);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_under_selective_proposer_with_faulty_home_region() {
    let arguments = format!("{LOAD} selective --silent-ingress --nodes 16 --duration-s 6");
    let report = simulate_load(&arguments).unwrap();
    assert_eq!(report.total.failed_count, 0);
    assert_promise(&report);
}

#[test]
fn keep_latency_promise_under_three_withholding_proposers_in_a_row() {
    let arguments = format!("three-proposers-withhold {LOAD}");
    check_recovery_then_promise(&arguments, 3 + RECOVERY_S);
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_under_two_withholding_successors_at_peak() {
    let load = "--nodes 16 --rate 4000 --cores 0.5 --gateways --fault-at-s 1";
    check_recovery_then_promise(&format!("two-successors-withhold {load}"), 3 + RECOVERY_S);
}

#[test]
fn keep_latency_promise_with_half_of_the_cores() {
    let arguments = format!("half-cores {SCALED_PEAK}");
    check_recovery_then_promise(&arguments, 7 + RECOVERY_S);
}

#[test]
fn keep_latency_promise_behind_backlog_of_restart_at_peak() {
    for seed in 1..=5 {
        let arguments = format!("kill-all --retry-without-quorum {SCALED_PEAK} --seed {seed}");
        check_recovery_then_promise(&arguments, 7 + RECOVERY_S);
    }
}

/// The busiest node needs 0.6 cores even before the fault.
#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_with_half_of_the_needed_cores() {
    let arguments = "half-cores --nodes 8 --rate 4000 --cores 0.6 --fault-at-s 2";
    check_recovery_then_promise(arguments, 7 + RECOVERY_S);
}

/// The steal time of the worst machine in the measurements on busy hosts.
const BUSY_HOSTS: &str = "--steal-percent 38";

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_under_withholding_proposer_at_peak() {
    let arguments = format!("withhold --nodes 16 {BUSY_HOSTS} --fault-at-s 1 --duration-s 5");
    assert_promise(&simulate_load(&arguments).unwrap());
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_behind_backlog_of_restart_on_busy_hosts() {
    let load = "--nodes 8 --rate 4000 --cores 0.6 --fault-at-s 2 --duration-s 12";
    let arguments = format!("kill-all --retry-without-quorum {load} {BUSY_HOSTS}");
    assert_promise(&simulate_load(&arguments).unwrap());
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_behind_backlog_of_heal_on_busy_hosts() {
    let load =
        format!("--nodes 8 --rate 4000 --cores 0.5 {BUSY_HOSTS} --fault-at-s 1 --duration-s 12");
    assert_recovery(&simulate_load(&format!("healthy {load}")).unwrap(), 0);
    let arguments = format!("partition-half --retry-without-quorum --fault-duration-s 7 {load}");
    assert_promise(&simulate_load(&arguments).unwrap());
}

#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_through_epoch_change_on_busy_hosts() {
    let load = "--nodes 16 --cores 1.2 --fault-at-s 1 --duration-s 5";
    assert_promise(&simulate_load(&format!("epoch {load} {BUSY_HOSTS}")).unwrap());
}

/// A fifth of the peak load and of the rewrite. The peak load alone fits the links.
#[test]
#[should_panic(expected = "P5 is violated")]
fn keep_latency_promise_beside_rewrite_on_full_links() {
    let load = "--nodes 16 --rate 4000 --region-mbit-s 4 --fault-at-s 1 --duration-s 8";
    let healthy = simulate_load(&format!("healthy {load}")).unwrap();
    assert_recovery(&healthy, 0);
    let rewrite = "--rewrite-rate 40000 --rewrite-count 400000";
    assert_promise(&simulate_load(&format!("bulk {load} {rewrite}")).unwrap());
}
