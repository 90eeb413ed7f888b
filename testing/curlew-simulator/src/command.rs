//! `curlew-harness simulate`: runs a range of seeds in parallel.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::{SeedOptions, run_seed};

#[derive(Debug, clap::Args)]
pub struct SimulateArguments {
    /// One seed, or the half-open range A..B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    #[command(flatten)]
    options: SeedOptions,
    /// Number of threads [default: one per core]
    #[arg(long = "threads", value_name = "N")]
    thread_count: Option<NonZeroUsize>,
    /// Stop after this many failed seeds
    #[arg(long = "max-failures", value_name = "N", default_value = "10")]
    max_failure_count: NonZeroUsize,
}

pub(crate) fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => {
            text.parse()?
                ..text
                    .parse::<u64>()?
                    .checked_add(1)
                    .context("the seed is too large")?
        }
    };
    ensure!(
        !seeds.is_empty(),
        "the range is empty, expected A..B with A < B"
    );
    Ok(seeds)
}

pub(crate) fn run_on_threads(thread_count: NonZeroUsize, work: impl Fn() + Sync) {
    thread::scope(|scope| {
        for _ in 0..thread_count.get() {
            scope.spawn(&work);
        }
    });
}

#[derive(Default)]
struct Summary {
    passed_count: u64,
    failed_seeds: Vec<u64>,
    counts: BTreeMap<&'static str, u64>,
}

/// Prints each failure to stderr, and what the passing seeds exercised to stdout.
pub fn run_simulate(arguments: SimulateArguments) -> Result<()> {
    let thread_count = arguments
        .thread_count
        .map_or_else(thread::available_parallelism, Ok)?;
    let (seeds, summary, start) = (
        Mutex::new(arguments.seeds),
        Mutex::new(Summary::default()),
        Instant::now(),
    );
    let take_seed = || {
        seeds
            .lock()
            .next()
            .filter(|_| summary.lock().failed_seeds.len() < arguments.max_failure_count.get())
    };
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let result = run_seed(seed, arguments.options);
            let mut summary = summary.lock();
            match result {
                Ok(statistics) => {
                    summary.passed_count += 1;
                    statistics.counts.into_iter().for_each(|(name, count)| {
                        *summary.counts.entry(name).or_default() += count
                    });
                }
                Err(error) => {
                    eprintln!("{error:#}");
                    summary.failed_seeds.push(seed);
                }
            }
        }
    };
    run_on_threads(thread_count, run_seeds);
    let Summary {
        passed_count,
        mut failed_seeds,
        counts,
    } = summary.into_inner();
    for (name, count) in counts {
        println!("{count:>14} {name}");
    }
    println!(
        "{passed_count} seeds passed and {} failed in {:.1?}",
        failed_seeds.len(),
        start.elapsed()
    );
    failed_seeds.sort_unstable();
    ensure!(
        failed_seeds.is_empty(),
        "failed seeds: {failed_seeds:?}; reproduce one with the same options and --seeds SEED --trace"
    );
    Ok(())
}
