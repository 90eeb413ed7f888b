//! Measures the table's operations in CPU time: `cargo bench -p curlew-table -- --help`.

use std::collections::VecDeque;
use std::fs::File;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use curlew_table::{Delta, Entry, KeyRange, LookupIndex, Prefix, Record, Route, Table};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::prelude::*;

const NEXT_HOP_LIST_COUNT: usize = 4096;
const REQUEST_UPDATE_COUNT: usize = 100;
/// The number of recent tables that stay referenced during the join measurements.
const LIVE_VERSION_COUNT: usize = 20;
/// 34 ms of 20,000 updates per second.
const TICK_UPDATE_COUNT: usize = 680;
/// A node releases old tables when it adopts a certificate, about once in this many ticks.
const ADOPTION_TICK_COUNT: usize = 4;
/// Reading this much memory evicts the table from the caches and the TLB.
const EVICTION_BYTES: usize = 96 << 20;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Section {
    /// The joins of one node under full load, with empty caches at every tick.
    Stream,
    Join,
    Proof,
    Delta,
    Chunk,
    Snapshot,
    Tombstones,
    /// The memory during 10 minutes of updates that follow a burst.
    Burst,
    Lookup,
}

#[derive(Parser)]
struct Options {
    /// The sections to run [default: all].
    sections: Vec<Section>,
    /// A file with one prefix per line. Random /24 and /48 prefixes fill the rest of the table.
    #[arg(long)]
    prefix_file: Option<PathBuf>,
    #[arg(long, default_value_t = 2_000_000)]
    entry_count: usize,
    /// Each next-hop list has between 1 and this many next hops.
    #[arg(long, default_value_t = 3)]
    max_next_hop_count: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Workload {
    rng: StdRng,
    prefixes: Vec<Prefix>,
    /// IPv4 lists have even indexes, IPv6 lists odd ones.
    next_hop_lists: Vec<Vec<IpAddr>>,
    update_count: usize,
    version: u64,
    operator_id: u32,
}

impl Workload {
    fn new(options: &Options) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut prefixes: Vec<Prefix> = Vec::with_capacity(options.entry_count);
        if let Some(path) = &options.prefix_file {
            let lines = BufReader::new(File::open(path).expect("prefix_file is readable")).lines();
            prefixes.extend(
                lines
                    .take(options.entry_count)
                    .map(|line| line.unwrap().parse::<Prefix>().unwrap()),
            );
        }
        while prefixes.len() < options.entry_count {
            prefixes.resize_with(options.entry_count, || match rng.random_bool(0.85) {
                true => {
                    Prefix::new_truncated(Ipv4Addr::from_bits(rng.random()).into(), 24).unwrap()
                }
                false => Prefix::new_truncated(
                    Ipv6Addr::from_bits(0x2a0 << 116 | rng.random::<u128>() >> 12).into(),
                    48,
                )
                .unwrap(),
            });
            prefixes.sort_unstable();
            prefixes.dedup();
        }
        let next_hop_lists = (0..NEXT_HOP_LIST_COUNT)
            .map(|index| {
                (0..rng.random_range(1..=options.max_next_hop_count))
                    .map(|_| match index % 2 {
                        0 => IpAddr::from([10u8, rng.random(), rng.random(), rng.random()]),
                        _ => {
                            IpAddr::from([0x2001u16, 0xdb8, rng.random(), 0, 0, 0, 0, rng.random()])
                        }
                    })
                    .collect()
            })
            .collect();
        Self {
            rng,
            prefixes,
            next_hop_lists,
            update_count: 0,
            version: 1_800_000_000_000_000,
            operator_id: 0,
        }
    }

    fn build_record(&mut self, prefix_index: usize) -> Record {
        if self.update_count.is_multiple_of(REQUEST_UPDATE_COUNT) {
            self.version += self.rng.random_range(1..10_000);
            self.operator_id = self.rng.random_range(0..1000);
        }
        self.update_count += 1;
        let prefix = self.prefixes[prefix_index];
        let list_index = self.rng.random_range(0..NEXT_HOP_LIST_COUNT / 2) * 2
            + usize::from(prefix.get_address().is_ipv6());
        let route = Route::new(
            &self.next_hop_lists[list_index],
            self.rng.random_range(0..1000),
        )
        .ok();
        Record::Route(
            prefix,
            Entry {
                epoch: 1,
                version: self.version,
                operator_id: self.operator_id,
                route,
            },
        )
    }

    fn build_batch(&mut self, record_count: usize, is_skewed: bool) -> Vec<Record> {
        let prefix_count = self.prefixes.len();
        (0..record_count)
            .map(|_| {
                let index = match is_skewed {
                    true => sample_skewed_index(&mut self.rng, prefix_count),
                    false => self.rng.random_range(0..prefix_count),
                };
                self.build_record(index)
            })
            .collect()
    }

    fn sample_prefixes(&mut self, prefix_count: usize) -> Vec<Prefix> {
        (0..prefix_count)
            .map(|_| *self.prefixes.choose(&mut self.rng).unwrap())
            .collect()
    }
}

/// Follows Zipf's law with exponent 0.9, with the ranks scattered over `0..count`.
fn sample_skewed_index(rng: &mut StdRng, count: usize) -> usize {
    let rank = (1.0 + rng.random::<f64>() * ((count as f64).powf(0.1) - 1.0)).powi(10);
    rank as usize * 2_654_435_761 % count
}

fn get_cpu_us(who: UsageWho) -> i64 {
    let usage = getrusage(who).unwrap();
    (usage.user_time() + usage.system_time()).num_microseconds()
}

/// Returns the result of `operation` and its CPU time in microseconds.
fn measure_cpu<T>(operation: impl FnOnce() -> T) -> (T, f64) {
    let start_us = get_cpu_us(UsageWho::RUSAGE_SELF);
    let result = black_box(operation());
    (
        result,
        (get_cpu_us(UsageWho::RUSAGE_SELF) - start_us) as f64,
    )
}

fn add_cpu_time<T>(total_us: &mut f64, operation: impl FnOnce() -> T) -> T {
    let (result, time_us) = measure_cpu(operation);
    *total_us += time_us;
    result
}

/// Returns the mean CPU time of `operation` in microseconds.
fn measure_each<I, T>(
    inputs: impl ExactSizeIterator<Item = I>,
    mut operation: impl FnMut(I) -> T,
) -> f64 {
    let input_count = inputs.len() as f64;
    measure_cpu(|| inputs.for_each(|input| drop(black_box(operation(input))))).1 / input_count
}

fn get_resident_bytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status
        .lines()
        .find(|line| line.starts_with("VmRSS:"))
        .unwrap();
    line.split_whitespace()
        .nth(1)
        .unwrap()
        .parse::<f64>()
        .unwrap()
        * 1024.0
}

fn measure_stream(workload: &mut Workload, table: &mut Table, initial_bytes: f64) {
    // Scatters the nodes over the heap, as in a process that has run for a while.
    for _ in 0..500 {
        *table = table.join_records(workload.build_batch(TICK_UPDATE_COUNT, false));
    }
    let eviction_buffer = vec![1u8; EVICTION_BYTES];
    let evict_caches = || black_box(black_box(&eviction_buffer).iter().step_by(64).max());
    let mut versions = VecDeque::new();
    let mut samples_us = [const { Vec::new() }; 2];
    for _ in 0..40 {
        for _ in 0..ADOPTION_TICK_COUNT {
            evict_caches();
            let batch = workload.build_batch(TICK_UPDATE_COUNT, true);
            let (joined, join_us) = measure_cpu(|| table.join_records(batch));
            versions.push_front(std::mem::replace(table, joined));
            samples_us[0].push(join_us);
        }
        evict_caches();
        let ((), release_us) =
            measure_cpu(|| versions.truncate(LIVE_VERSION_COUNT - ADOPTION_TICK_COUNT));
        samples_us[1].push(release_us / ADOPTION_TICK_COUNT as f64);
    }
    drop(eviction_buffer);
    let [join_us, release_us] = samples_us.map(|mut samples| {
        samples.sort_by(f64::total_cmp);
        samples[samples.len() / 2] / TICK_UPDATE_COUNT as f64
    });
    println!(
        "stream, median per update: join {join_us:.2} us, release {release_us:.2} us; {:.1} resident bytes/entry",
        (get_resident_bytes() - initial_bytes) / table.get_entry_count() as f64,
    );
}

fn measure_burst_memory(workload: &mut Workload, table: &mut Table, initial_bytes: f64) {
    let mut versions = Vec::new();
    for _ in 0..20 {
        table.extend(workload.build_batch(10_000, false));
        versions.push(table.clone());
    }
    drop(versions);
    for time_s in (0..=600).step_by(3) {
        if time_s % 120 == 0 {
            let megabytes = (get_resident_bytes() - initial_bytes) / 1e6;
            println!("{time_s} s after a burst: {megabytes:.0} MB");
        }
        for _ in 0..3 * 20_000 / TICK_UPDATE_COUNT {
            table.extend(workload.build_batch(TICK_UPDATE_COUNT, true));
        }
        curlew_table::release_idle_memory();
    }
}

fn measure_joins(workload: &mut Workload, table: &mut Table, initial_bytes: f64) {
    for (batch_size, is_skewed) in [100, 400, 10_000]
        .into_iter()
        .flat_map(|size| [(size, false), (size, true)])
    {
        let mut versions = VecDeque::new();
        let start_us = get_cpu_us(UsageWho::RUSAGE_THREAD) - get_cpu_us(UsageWho::RUSAGE_SELF);
        let mut samples_us: Vec<_> = (0..15)
            .map(|_| {
                let records = workload.build_batch(30_000, is_skewed);
                measure_each(records.chunks(batch_size), |batch| {
                    *table = table.join_records(batch.iter().cloned());
                    versions.push_front(table.clone());
                    versions.truncate(LIVE_VERSION_COUNT);
                    table.get_root()
                }) / batch_size as f64
            })
            .collect();
        let other_threads_us =
            start_us + get_cpu_us(UsageWho::RUSAGE_SELF) - get_cpu_us(UsageWho::RUSAGE_THREAD);
        samples_us.sort_by(f64::total_cmp);
        println!(
            "join, batches of {batch_size}, {}: median {:.2} us/update, minimum {:.2}, mean on other threads {:.2}; {:.1} resident bytes/entry",
            if is_skewed { "skewed" } else { "uniform" },
            samples_us[samples_us.len() / 2],
            samples_us[0],
            other_threads_us as f64 / (15.0 * 30_000.0),
            (get_resident_bytes() - initial_bytes) / table.get_entry_count() as f64,
        );
    }
}

fn measure_proofs(workload: &mut Workload, table: &Table) {
    let root = table.get_root();
    for (name, prefix_count) in [("1 prefix", 1), ("100 prefixes", 100), ("longest match", 1)] {
        let prefixes = workload.sample_prefixes(50_000);
        let build_proof = |prefixes: &[Prefix]| match name {
            "longest match" => table.prove_longest_match(prefixes[0].get_address()),
            _ => table.prove_prefixes(prefixes.iter().copied()),
        };
        let build_us = measure_each(prefixes.chunks(prefix_count), build_proof);
        let proofs: Vec<_> = prefixes[..5000]
            .chunks(prefix_count)
            .map(build_proof)
            .collect();
        let verify_us = measure_each(
            proofs.iter().zip(prefixes.chunks(prefix_count)),
            |(proof, prefixes)| {
                let proof = proof.verify(&root).unwrap();
                prefixes
                    .iter()
                    .for_each(|prefix| drop(black_box(proof.get_entry(prefix))));
            },
        );
        let size = proofs
            .iter()
            .map(|proof| proof.get_bytes().len())
            .sum::<usize>()
            / proofs.len();
        println!("proof, {name}: {size} bytes, build {build_us:.1} us, verify {verify_us:.1} us");
    }
}

fn measure_deltas(workload: &mut Workload, table: &Table) {
    for batch_size in [100, 400, 10_000] {
        let batch_count = 20_000 / batch_size;
        let tables: Vec<_> = (0..batch_count)
            .map(|_| table.join_records(workload.build_batch(batch_size, false)))
            .collect();
        let diff_us = measure_each(tables.iter(), |newer| newer.diff(table));
        let deltas: Vec<_> = tables.iter().map(|newer| newer.diff(table)).collect();
        let encode_us = measure_each(deltas.iter(), Delta::encode);
        let encodings: Vec<_> = deltas.iter().map(Delta::encode).collect();
        let decode_us = measure_each(encodings.iter(), |bytes| {
            Delta::decode(bytes, batch_size).unwrap()
        });
        let size = encodings.iter().map(Vec::len).sum::<usize>() as f64 / batch_count as f64;
        let [size, diff_us, encode_us, decode_us] =
            [size, diff_us, encode_us, decode_us].map(|value| value / batch_size as f64);
        println!(
            "delta of {batch_size}, per update: {size:.1} bytes, diff {diff_us:.2} us, encode {encode_us:.2} us, decode {decode_us:.2} us"
        );
    }
}

fn measure_snapshot(workload: &mut Workload, table: &Table) {
    let (mut remainder, mut chunks) = (Some(KeyRange::FULL), Vec::new());
    let [mut read_us, mut encode_us, mut decode_us, mut join_us] = [0.0; 4];
    while let Some(range) = remainder {
        let delta;
        (delta, remainder) = add_cpu_time(&mut read_us, || table.read_range(range, 16_384));
        chunks.push(add_cpu_time(&mut encode_us, || delta.encode()));
    }
    let mut loaded = Table::default();
    for chunk in &chunks {
        let delta = add_cpu_time(&mut decode_us, || Delta::decode(chunk, 16_384).unwrap());
        add_cpu_time(&mut join_us, || loaded = loaded.join_delta(&delta));
    }
    assert_eq!(&loaded, table);
    let [read_ms, encode_ms, decode_ms, join_ms] =
        [read_us, encode_us, decode_us, join_us].map(|time_us| time_us / 1e3);
    println!(
        "snapshot: {} bytes, read {read_ms:.0} ms, encode {encode_ms:.0} ms, decode {decode_ms:.0} ms, join {join_ms:.0} ms",
        chunks.iter().map(Vec::len).sum::<usize>()
    );
    for is_skewed in [false, true] {
        let records = workload.build_batch(500_000, is_skewed);
        let ((), replay_us) = measure_cpu(|| loaded.extend(records));
        println!(
            "log replay, is_skewed {is_skewed}: {:.2} us/update",
            replay_us / 500_000.0
        );
    }
}

/// Withdraws a share of the prefixes, at random or in one range, and collects their tombstones.
fn measure_tombstone_removal(workload: &mut Workload, table: &mut Table) {
    for (percentage, is_range) in [(1, false), (10, false), (50, true), (80, false)] {
        let mut records = Vec::from_iter(table.iter());
        if !is_range {
            records.shuffle(&mut workload.rng);
        }
        records.truncate(records.len() * percentage / 100);
        records.shuffle(&mut workload.rng);
        for record in &mut records {
            if let Record::Route(_, entry) = record {
                (entry.route, entry.version) = (None, entry.version + 1);
            }
        }
        for batch in records.chunks(TICK_UPDATE_COUNT) {
            *table = table.join_records(batch.iter().cloned());
        }
        curlew_table::release_unused_memory();
        let (initial_count, initial_bytes) = (table.get_entry_count(), get_resident_bytes());
        let (collected, removal_us) = measure_cpu(|| table.remove_tombstones(2));
        let extra_bytes = get_resident_bytes() - initial_bytes;
        *table = collected;
        curlew_table::release_unused_memory();
        println!(
            "removal of {} of {initial_count} entries: {:.0} ms, {:.1} MB more, then {:.1} MB less",
            initial_count - table.get_entry_count(),
            removal_us / 1e3,
            extra_bytes / 1e6,
            (initial_bytes - get_resident_bytes()) / 1e6,
        );
    }
}

fn measure_transfer(name: &str, mut reader: Table, server: &Table) {
    let (mut query_bytes, mut chunk_bytes, mut chunk_count, mut server_us) = (0, 0, 0, 0.0);
    let mut remainder = Some(KeyRange::FULL);
    let ((), total_us) = measure_cpu(|| {
        while let Some(range) = remainder {
            let query = reader.build_chunk_query(range, chunk_count);
            let (chunk, build_us) = measure_cpu(|| server.build_chunk(&query));
            let verified = reader
                .verify_chunk(&query, &chunk, &server.get_root())
                .unwrap();
            reader = reader.join_delta(&verified.delta);
            remainder = verified.remainder;
            server_us += build_us;
            query_bytes += borsh::object_length(&query).unwrap();
            chunk_bytes += borsh::object_length(&chunk).unwrap();
            chunk_count += 1;
        }
    });
    assert_eq!(&reader, server);
    println!(
        "transfer, {name}: {chunk_count} chunks, {query_bytes} query bytes, {chunk_bytes} chunk bytes, server {:.0} ms, reader {:.0} ms",
        server_us / 1e3,
        (total_us - server_us) / 1e3,
    );
}

fn measure_lookups(workload: &mut Workload, table: &Table) {
    let addresses: Vec<_> = workload
        .sample_prefixes(1_000_000)
        .iter()
        .map(|prefix| match prefix.get_address() {
            IpAddr::V4(address) => {
                IpAddr::from(address | Ipv4Addr::from_bits(workload.rng.random::<u8>().into()))
            }
            IpAddr::V6(address) => {
                IpAddr::from(address | Ipv6Addr::from_bits(workload.rng.random::<u64>().into()))
            }
        })
        .collect();
    let lookup_us = measure_each(addresses.iter(), |&address| {
        table.find_longest_match(address)
    });
    println!(
        "longest match in the trie: {:.2} million/s",
        1.0 / lookup_us
    );

    let initial_bytes = get_resident_bytes();
    let (mut index, build_us) = measure_cpu(|| LookupIndex::new(table));
    let entry_bytes = (get_resident_bytes() - initial_bytes) / table.get_entry_count() as f64;
    let get_next_hop =
        |result: Option<(Prefix, &Entry)>| Some(result?.1.route.as_ref()?.get_next_hops()[0]);
    let skewed: Vec<_> = (0..addresses.len())
        .map(|_| addresses[sample_skewed_index(&mut workload.rng, addresses.len())])
        .collect();
    let (ipv4, ipv6): (Vec<_>, _) = addresses.iter().copied().partition(IpAddr::is_ipv4);
    for (name, addresses) in [
        ("uniform", addresses),
        ("skewed", skewed),
        ("IPv4", ipv4),
        ("IPv6", ipv6),
    ] {
        let single_us = measure_each(addresses.iter(), |&address| {
            get_next_hop(index.find_longest_match(address))
        });
        let group_us = measure_each(addresses.chunks(64), |group| {
            index
                .find_longest_matches(group)
                .for_each(|result| _ = black_box(get_next_hop(result)))
        });
        println!(
            "longest match in the index, {name}: {:.2} million/s, {:.2} in groups of 64",
            1.0 / single_us,
            64.0 / group_us
        );
    }
    let update_us: f64 = (0..100)
        .map(|_| {
            let table = index
                .get_table()
                .join_records(workload.build_batch(400, false));
            measure_cpu(|| index.set_table(&table)).1 / 40_000.0
        })
        .sum();
    println!(
        "index: build {:.0} ms, {entry_bytes:.1} resident bytes/entry, {update_us:.2} us/update",
        build_us / 1e3
    );
}

fn main() {
    let options = Options::parse();
    // `cargo test --all-targets` runs this program without `--bench`.
    if !options.bench {
        return;
    }
    let is_selected = |section| options.sections.is_empty() || options.sections.contains(&section);
    let initial_bytes = get_resident_bytes() + (options.entry_count * size_of::<Prefix>()) as f64;
    let mut workload = Workload::new(&options);
    let (mut table, build_us) = measure_cpu(|| {
        (0..options.entry_count)
            .map(|index| workload.build_record(index))
            .collect::<Table>()
    });
    let entry_bytes = (get_resident_bytes() - initial_bytes) / options.entry_count as f64;
    println!(
        "generate and build: {:.0} ms, {entry_bytes:.1} resident bytes/entry",
        build_us / 1e3
    );

    if is_selected(Section::Stream) {
        measure_stream(&mut workload, &mut table, initial_bytes);
    }
    if is_selected(Section::Burst) {
        measure_burst_memory(&mut workload, &mut table, initial_bytes);
    }
    if is_selected(Section::Join) {
        measure_joins(&mut workload, &mut table, initial_bytes);
    }
    if is_selected(Section::Proof) {
        measure_proofs(&mut workload, &table);
    }
    if is_selected(Section::Delta) {
        measure_deltas(&mut workload, &table);
    }
    if is_selected(Section::Chunk) {
        measure_transfer("empty reader", Table::default(), &table);
        let newer = table.join_records(workload.build_batch(options.entry_count / 1000, false));
        measure_transfer("0.1% changed", table.clone(), &newer);
    }
    if is_selected(Section::Snapshot) {
        measure_snapshot(&mut workload, &table);
    }
    if is_selected(Section::Lookup) {
        measure_lookups(&mut workload, &table);
    }
    if is_selected(Section::Tombstones) {
        measure_tombstone_removal(&mut workload, &mut table);
    }
}
