//! Runs each fuzz target on its valid inputs, and on seeded mutations of them.

use std::collections::BTreeSet;

use curlew_harness::fuzz::{TARGETS, find_target};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const EXTREME_INTEGERS: [u64; 6] = [0, 1, 0x80, 1 << 63, u64::MAX - 1, u64::MAX];

fn mutate_input(input: &mut Vec<u8>, other_seed: &[u8], rng: &mut ChaCha8Rng) {
    if input.is_empty() {
        return;
    }
    let start = rng.random_range(0..input.len());
    let end = input.len().min(start + (1 << rng.random_range(0..4)));
    match rng.random_range(0..12) {
        0 => input.truncate(start),
        1 => input.insert(start, rng.random()),
        2 => drop(input.drain(start..end)),
        3 => {
            let source = &other_seed[rng.random_range(0..other_seed.len())..];
            input.splice(
                start..end,
                source.iter().copied().take(rng.random_range(1..64)),
            );
        }
        4..=6 => {
            let integer = EXTREME_INTEGERS.choose(rng).unwrap().to_le_bytes();
            input[start..end].copy_from_slice(&integer[..end - start]);
        }
        7 => input[start] = rng.random(),
        _ => input[start] ^= 1 << rng.random_range(0..8),
    }
}

fn check_mutations(name: &str, input_count: usize) {
    let target = find_target(name).unwrap();
    let seeds = (target.build_seeds)().unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        (target.check_input)(seed)
            .unwrap_or_else(|error| panic!("seed {index} is refused: {error:#}"));
    }
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut outcomes = BTreeSet::new();
    for seed in seeds.iter().cycle().take(input_count) {
        let mut input = seed.clone();
        while input == *seed || rng.random_bool(0.3) {
            mutate_input(&mut input, seeds.choose(&mut rng).unwrap(), &mut rng);
        }
        let outcome = std::panic::catch_unwind(|| target.run_input(&input));
        outcomes
            .insert(outcome.unwrap_or_else(|_| panic!("input is b\"{}\"", input.escape_ascii())));
    }
    assert_eq!(
        outcomes,
        [false, true].into(),
        "expected both refused and accepted mutations"
    );
}

macro_rules! define_tests {
    ($($test:ident: $name:literal, $input_count:literal;)*) => {
        const TESTED_NAMES: &[&str] = &[$($name),*];
        $(#[test]
        fn $test() {
            check_mutations($name, $input_count);
        })*
    };
}

define_tests! {
    mutate_backups: "backup", 3_000;
    mutate_chunks: "chunk", 3_000;
    mutate_chunk_queries: "chunk_query", 3_000;
    mutate_cluster_files: "cluster_file", 500;
    mutate_deltas: "delta", 5_000;
    mutate_delta_columns: "delta_columns", 5_000;
    mutate_evidence: "evidence", 1_000;
    mutate_height_files: "height_file", 5_000;
    mutate_route_files: "import", 3_000;
    mutate_key_files: "key_file", 1_000;
    mutate_link_probes: "link_probe", 5_000;
    mutate_messages: "message", 20_000;
    mutate_node_files: "node_storage", 3_000;
    mutate_origin_inputs: "origins", 3_000;
    mutate_proofs: "proof", 10_000;
    mutate_receipts: "receipt", 1_000;
    mutate_relay_reports: "relay_reports", 20_000;
    mutate_relay_files: "relay_storage", 500;
    mutate_messages_of_live_replica: "replica", 100;
    mutate_requests: "request", 3_000;
    mutate_seal_messages: "seal_message", 3_000;
    mutate_starting_tables: "starting_table", 5_000;
}

#[test]
fn cover_each_target_with_test_and_binary() {
    let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
    assert_eq!(names, TESTED_NAMES);
    let manifest = include_str!("../../fuzz/Cargo.toml");
    for name in names {
        assert!(
            manifest.contains(&format!("fuzz_targets/{name}.rs")),
            "target {name} has no binary"
        );
    }
}

/// Mutations rarely turn one kind of message into a valid other one.
#[test]
fn seed_each_kind_of_message() {
    let seeds = (find_target("message").unwrap().build_seeds)().unwrap();
    let seeded_tags = BTreeSet::from_iter(seeds.iter().map(|seed| seed[0]));
    let is_known = |tag: &u8| {
        let error = curlew_protocol::message::Message::decode(&[*tag]).unwrap_err();
        !error.to_string().contains("variant")
    };
    assert_eq!(seeded_tags, (0..=u8::MAX).filter(is_known).collect());
}

/// A simulation is too slow for random mutation to hit every integer field.
#[test]
#[ignore = "takes minutes"]
fn write_maximum_integer_at_each_offset_of_each_message() {
    let target = find_target("replica").unwrap();
    let inputs = curlew_harness::fuzz::build_replica_sweep().unwrap();
    let failures: Vec<_> = inputs
        .iter()
        .filter(|input| std::panic::catch_unwind(|| assert!(target.run_input(input))).is_err())
        .collect();
    println!("input_count is {}", inputs.len());
    assert!(failures.is_empty(), "failed inputs: {failures:?}");
}
