//! `curlew-harness simulate-table`: the loads that judge the progress protocol, one line each.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;

use super::report::format_ms;
use super::{LoadOptions, LoadReport, run_load, to_duration};
use crate::command::{parse_seeds, run_on_threads};

/// Each row's name, and its arguments of `simulate-load`. The fault starts after 1 s.
const ROWS: &[(&str, &str)] = &[
    ("peak", "healthy --duration-s 5"),
    ("bulk", "bulk --duration-s 13"),
    ("bulk-narrow", "bulk --region-mbit-s 40 --duration-s 11"),
    (
        "overload",
        "overload --cores 0.8 --fault-duration-s 6 --duration-s 11",
    ),
    (
        "half-cores",
        "half-cores --cores 1 --fault-duration-s 6 --duration-s 11",
    ),
    (
        "slow-links",
        "slow-links --fault-duration-s 6 --duration-s 11",
    ),
    ("kill-proposer", "kill-proposer --duration-s 11"),
    ("kill-region", "kill-region --duration-s 11"),
    (
        "two-successors",
        "two-successors-split_batches --duration-s 11",
    ),
    (
        "three-successors",
        "three-successors-split_batches --duration-s 11",
    ),
    ("collude", "collude --duration-s 13"),
];
/// The rate of receipts and the p99 of admitted requests are measured from this long after the fault's start.
const SETTLING_S: u16 = 3;
/// The last p99 is that of this many final seconds.
const FINAL_S: u16 = 2;

#[derive(Debug, clap::Args)]
pub struct TableOptions {
    /// Rows, or scenarios of simulate-load [default: all rows]
    names: Vec<String>,
    /// One seed, or the half-open range A..B
    #[arg(long, value_name = "A..B", default_value = "1", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Number of threads. At 120 nodes each needs several GiB of memory
    #[arg(long = "threads", value_name = "N", default_value = "4")]
    thread_count: NonZeroUsize,
    /// Print each run's full report too
    #[arg(long = "verbose")]
    is_verbose: bool,
    /// Options of simulate-load that override those of each row
    #[arg(last = true)]
    load_arguments: Vec<String>,
}

fn build_load_options(name: &str, seed: u64, overrides: &[String]) -> Result<LoadOptions> {
    let row = match ROWS.iter().find(|(row_name, _)| *row_name == name) {
        Some((_, arguments)) => (*arguments).to_owned(),
        None => format!("{name} --duration-s 11"),
    };
    let command =
        format!("simulate-load {row} --nodes 120 --fault-at-s 1 --window-s 1 --seed {seed}");
    let arguments = command
        .split(' ')
        .chain(overrides.iter().map(String::as_str));
    Ok(LoadOptions::try_parse_from(arguments)?)
}

fn format_row(options: &LoadOptions, report: &LoadReport) -> String {
    let [fault_at, fault_duration, end] = [
        options.fault_at_s,
        options.fault_duration_s,
        options.duration_s,
    ]
    .map(to_duration);
    let fault_end = match options.scenario.is_active(end, fault_duration) {
        true => end,
        false => end.min(fault_at + fault_duration),
    };
    let settled =
        (fault_at + to_duration(SETTLING_S)).min(fault_end - Duration::from_secs(1))..fault_end;
    let [window, admitted, last] = [
        report.find_window_p99(Duration::ZERO),
        report.find_admitted_p99(settled.clone()),
        report.find_region_p99(end.saturating_sub(to_duration(FINAL_S))..end),
    ]
    .map(|latency| latency.map_or("none".to_owned(), format_ms));
    format!(
        "{window:>9} {admitted:>11} {last:>9} {:>10.0} {:>8} {:>6} {:>12} {:>10}",
        report.compute_receipts_per_s(settled),
        report.total.failed_count + report.rewrite.map_or(0, |rewrite| rewrite.failed_count),
        report.term_changes.len(),
        report.total.opened_connection_count,
        (report.rewrite).map_or(String::new(), |rewrite| format!(
            "{:.0}",
            rewrite.compute_updates_per_s()
        )),
    )
}

/// Prints each line when its run ends.
pub fn run_table(options: TableOptions) -> Result<()> {
    let mut names: Vec<&str> = options.names.iter().map(String::as_str).collect();
    if names.is_empty() {
        names.extend(ROWS.iter().map(|(name, _)| name));
    }
    let mut runs = Vec::new();
    for seed in options.seeds.clone() {
        for &name in &names {
            runs.push((
                name,
                build_load_options(name, seed, &options.load_arguments)?,
            ));
        }
    }
    println!(
        "{:<32} seed window ms admitted ms   last ms receipts/s   failed  terms  connections  rewrite/s",
        "row"
    );
    let (runs, failed_names) = (Mutex::new(runs.into_iter()), Mutex::new(Vec::new()));
    let take_run = || runs.lock().next();
    run_on_threads(options.thread_count, || {
        while let Some((name, load)) = take_run() {
            let result = match run_load(load) {
                Ok(report) if options.is_verbose => {
                    format!("{}\n{report}", format_row(&load, &report))
                }
                Ok(report) => format_row(&load, &report),
                Err(error) => {
                    failed_names.lock().push(name);
                    format!("{error:#}")
                }
            };
            println!("{name:<32} {:>4} {result}", load.seed);
        }
    });
    let failed_names = failed_names.into_inner();
    ensure!(failed_names.is_empty(), "failed rows: {failed_names:?}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_each_row_with_overrides() -> Result<()> {
        for (name, _) in ROWS {
            let options =
                build_load_options(name, 7, &["--nodes=8".into(), "--duration-s=3".into()])?;
            assert_eq!(
                (options.seed, options.node_count, options.duration_s),
                (7, 8, 3)
            );
        }
        assert!(build_load_options("no-such-row", 7, &[]).is_err());
        Ok(())
    }
}
