//! Generates a table and a trace with Poisson arrivals, Zipf prefixes and one busy region.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use curlew_table::Prefix;
use indexmap::IndexSet;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp, Zipf};

use super::{FAULTS_FILE, TABLE_FILE, TRACE_FILE, WorkloadSpec, get_operator_region};

const NEXT_HOP_LIST_COUNT: u32 = 4096;
const MAX_METRIC: u32 = 255;
const IPV6_PROBABILITY: f64 = 0.15;
const WITHDRAWAL_PROBABILITY: f64 = 0.05;

#[derive(clap::Args)]
pub struct GenerateOptions {
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Selects the prefixes and the trace. The busiest region is the seed modulo 8.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[command(flatten)]
    pub spec: WorkloadSpec,
}

pub fn generate_workload(options: &GenerateOptions) -> Result<()> {
    let GenerateOptions {
        output_directory,
        seed,
        spec,
    } = options;
    let (prefix_count, batch_size) = (spec.get_prefix_count(), spec.get_batch_size());
    let (rates, zipf_exponent) = (spec.get_rates(), &spec.zipf_exponent);
    let duration_us = f64::from(spec.get_duration_s()) * 1e6;
    let updated_prefixes = spec.updated_prefixes.unwrap_or(prefix_count);
    ensure!(
        updated_prefixes <= prefix_count,
        "updated_prefixes {updated_prefixes} exceeds the prefix count {prefix_count}"
    );
    ensure!(
        batch_size <= updated_prefixes,
        "batch_size {batch_size} exceeds the prefix count {updated_prefixes}"
    );
    ensure!(
        (0.0..=1.2).contains(zipf_exponent),
        "zipf_exponent is {zipf_exponent}, expected 0 to 1.2"
    );
    fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;

    let rng = &mut ChaCha8Rng::seed_from_u64(*seed);
    let prefixes = choose_prefixes(prefix_count as usize, spec.prefix_file.as_deref(), rng)?;
    let next_hop_lists: Vec<String> = (0..NEXT_HOP_LIST_COUNT)
        .map(|index| format_next_hops(index, rng))
        .collect();
    let (ipv4_lists, ipv6_lists) = next_hop_lists.split_at(IPV4_LIST_COUNT as usize);
    let choose_route = |prefix: &Prefix, rng: &mut ChaCha8Rng| {
        let lists = if prefix.get_address().is_ipv4() {
            ipv4_lists
        } else {
            ipv6_lists
        };
        format!(
            "{},{}",
            lists.choose(rng).expect("each family has lists"),
            rng.random_range(0..=MAX_METRIC)
        )
    };

    let mut table = BufWriter::new(File::create(output_directory.join(TABLE_FILE))?);
    writeln!(table, "prefix,next_hop,metric")?;
    let mut sorted_prefixes = prefixes.clone();
    sorted_prefixes.sort_unstable();
    for prefix in &sorted_prefixes {
        writeln!(table, "{prefix},{}", choose_route(prefix, rng))?;
    }
    // A later writeback would delay the fsync calls of the nodes that are being measured.
    table.into_inner()?.sync_all()?;

    let mut trace = BufWriter::new(File::create(output_directory.join(TRACE_FILE))?);
    writeln!(
        trace,
        "time_us,region,operator,action,prefix,next_hop,metric"
    )?;
    let ranks = Zipf::new(f64::from(updated_prefixes), *zipf_exponent)?;
    let build_gaps_us = |time_us: f64| {
        let step_index = (time_us / duration_us * rates.len() as f64) as usize;
        Exp::new(f64::from(rates[step_index.min(rates.len() - 1)]) / f64::from(batch_size) / 1e6)
    };
    let rewrite = spec.get_rewrite();
    let suspension_us = rewrite.get_suspension_us();
    let mut rewrites = rewrite.iter_requests(prefixes.len(), *seed).peekable();
    let format_request = |time_us: u64, operator| {
        format!(
            "{time_us},{},{operator}",
            get_operator_region(operator, *seed)
        )
    };
    let mut time_us = 0.0;
    loop {
        time_us += rng.sample(build_gaps_us(time_us)?);
        let has_ended = time_us >= duration_us;
        while let Some(request) =
            rewrites.next_if(|request| has_ended || request.time_us <= time_us as u64)
        {
            let request_fields = format_request(request.time_us, request.operator);
            for prefix in request.rows.into_iter().map(|row| &sorted_prefixes[row]) {
                let route = choose_route(prefix, rng);
                writeln!(trace, "{request_fields},announce,{prefix},{route}")?;
            }
        }
        if has_ended {
            break;
        }
        if suspension_us.contains(&(time_us as u64)) {
            continue;
        }
        let request_fields = format_request(time_us as u64, spec.choose_operator(rng));
        let mut batch = IndexSet::new();
        while batch.len() < batch_size as usize {
            batch.insert(rng.sample(ranks) as usize - 1);
        }
        for prefix in batch.into_iter().map(|index| &prefixes[index]) {
            if rng.random_bool(WITHDRAWAL_PROBABILITY) {
                writeln!(trace, "{request_fields},withdraw,{prefix},,")?;
            } else {
                writeln!(
                    trace,
                    "{request_fields},announce,{prefix},{}",
                    choose_route(prefix, rng)
                )?;
            }
        }
    }
    trace.into_inner()?.sync_all()?;
    Ok(fs::write(output_directory.join(FAULTS_FILE), "[]\n")?)
}

/// The first lists hold IPv4 next hops, and the others IPv6 next hops.
const IPV4_LIST_COUNT: u32 = NEXT_HOP_LIST_COUNT / 4 * 3;

/// Returns one to three next hops. The first one is unique to `index`.
fn format_next_hops(index: u32, rng: &mut ChaCha8Rng) -> String {
    let hop_count = rng.random_range(1..=3);
    let format_hop = |position: u32| {
        let host = position * NEXT_HOP_LIST_COUNT
            + if position == 0 {
                index
            } else {
                rng.random_range(0..NEXT_HOP_LIST_COUNT)
            }
            + 1;
        match index < IPV4_LIST_COUNT {
            true => Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 0).to_bits() + host).to_string(),
            false => format!("2001:db8::{host:x}"),
        }
    };
    (0..hop_count).map(format_hop).collect::<Vec<_>>().join("|")
}

/// Returns `count` distinct prefixes in random order, which is their order of popularity.
fn choose_prefixes(
    count: usize,
    prefix_file: Option<&Path>,
    rng: &mut ChaCha8Rng,
) -> Result<Vec<Prefix>> {
    let mut prefixes = IndexSet::with_capacity(count);
    if let Some(path) = prefix_file {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        for (index, line) in BufReader::new(flate2::read::MultiGzDecoder::new(file))
            .lines()
            .enumerate()
        {
            let get_location = || format!("{} line {}", path.display(), index + 1);
            prefixes.insert(
                line.with_context(get_location)?
                    .trim()
                    .parse()
                    .with_context(get_location)?,
            );
        }
    }
    while prefixes.len() < count {
        let (address, lengths): (IpAddr, _) = match rng.random_bool(IPV6_PROBABILITY) {
            true => (
                Ipv6Addr::from_bits(1 << 125 | rng.random::<u128>() >> 4).into(),
                [32, 40, 44, 48, 48, 48],
            ),
            false => (
                Ipv4Addr::from_bits(rng.random_range(1 << 24..224 << 24)).into(),
                [20, 22, 23, 24, 24, 24],
            ),
        };
        prefixes.insert(Prefix::new_truncated(
            address,
            lengths[rng.random_range(0..lengths.len())],
        )?);
    }
    let mut prefixes: Vec<Prefix> = prefixes.into_iter().collect();
    prefixes.shuffle(rng);
    prefixes.truncate(count);
    Ok(prefixes)
}
