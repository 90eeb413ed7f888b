//! The bodies of the fuzz targets, shared by libFuzzer and the seeded tests (`docs/fuzzing.md`).

mod files;
mod import;
mod origins;
mod peers;
mod probe;
mod relays;
mod sealing;
mod signed;
mod storage;
mod table;

use std::fmt::Debug;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::encode_borsh;

pub use peers::build_replica_sweep;

/// Separates the parts of an input. Unlike a length prefix, it survives insertions and deletions.
const PART_SEPARATOR: &[u8] = b"\xfe--\xfe";

pub struct Target {
    pub name: &'static str,
    /// Returns valid inputs, the same on every call.
    pub build_seeds: fn() -> Result<Vec<Vec<u8>>>,
    /// Returns the error with which the input is refused, if any. Panics on a violated property.
    pub check_input: fn(&[u8]) -> Result<()>,
}

macro_rules! list_targets {
    ($($name:ident: $build_seeds:path, $check_input:path;)*) => {
        &[$(Target { name: stringify!($name), build_seeds: $build_seeds, check_input: $check_input }),*]
    };
}

pub const TARGETS: &[Target] = list_targets! {
    backup: files::build_backup_seeds, files::check_backup;
    chunk: table::build_chunk_seeds, table::check_chunk;
    chunk_query: table::build_query_seeds, table::check_query;
    cluster_file: signed::build_cluster_seeds, signed::check_cluster_file;
    delta: table::build_delta_seeds, table::check_delta;
    delta_columns: table::build_column_seeds, table::check_columns;
    evidence: signed::build_evidence_seeds, signed::check_evidence;
    height_file: files::build_height_seeds, files::check_height_file;
    import: import::build_seeds, import::check_file;
    key_file: signed::build_key_seeds, signed::check_key_file;
    link_probe: probe::build_seeds, probe::check_probe;
    message: peers::build_message_seeds, peers::check_message;
    node_storage: storage::build_node_seeds, storage::check_node_files;
    origins: origins::build_seeds, origins::check_input;
    proof: table::build_proof_seeds, table::check_proof;
    receipt: signed::build_receipt_seeds, signed::check_receipt;
    relay_reports: relays::build_seeds, relays::check_reports;
    relay_storage: storage::build_relay_seeds, storage::check_relay_files;
    replica: peers::build_replica_seeds, peers::check_replicas;
    request: signed::build_request_seeds, signed::check_request;
    seal_message: sealing::build_seeds, sealing::check_message;
    starting_table: files::build_starting_table_seeds, files::check_starting_table;
};

pub fn find_target(name: &str) -> Result<&'static Target> {
    let target = TARGETS.iter().find(|target| target.name == name);
    target.with_context(|| format!("no fuzz target has the name {name:?}"))
}

impl Target {
    pub fn write_seeds(&self, corpus_directory: &Path) -> Result<()> {
        std::fs::create_dir_all(corpus_directory)?;
        for (index, seed) in (self.build_seeds)()?.iter().enumerate() {
            std::fs::write(corpus_directory.join(format!("seed-{index}")), seed)?;
        }
        Ok(())
    }

    /// Returns whether `input` is accepted. An error is formatted, since that can panic too.
    pub fn run_input(&self, input: &[u8]) -> bool {
        (self.check_input)(input)
            .inspect_err(|error| assert!(!format!("{error:#}").is_empty()))
            .is_ok()
    }
}

fn split_parts(mut input: &[u8]) -> Vec<&[u8]> {
    let mut parts = Vec::new();
    while let Some(end) = input
        .windows(PART_SEPARATOR.len())
        .position(|window| window == PART_SEPARATOR)
    {
        parts.push(&input[..end]);
        input = &input[end + PART_SEPARATOR.len()..];
    }
    parts.push(input);
    parts
}

/// Decodes `input`, and checks that it is the only encoding of its value.
fn decode_canonical<T: BorshSerialize + BorshDeserialize + Debug>(input: &[u8]) -> Result<T> {
    let value = borsh::from_slice(input)?;
    assert_eq!(encode_borsh(&value), input, "{value:?} has two encodings");
    Ok(value)
}
