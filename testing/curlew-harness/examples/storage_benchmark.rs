//! Measures the snapshot and the worst-case restart on real files, with real signatures.
//!
//! `cargo run --release --example storage_benchmark -- [ENTRY_COUNT]`

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use curlew_node::storage::{
    FileDisk, SNAPSHOT_FILE_NAME, SnapshotProgress, Storage, StorageOptions,
};
use curlew_protocol::{Decided, DurableState, LogRecord, LoggedChange};
use curlew_simulator::{Keys, build_prefix};
use curlew_table::{Route, Table, Update};
use curlew_types::{Height, View, WireRequest};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Signs announcements with 4,096 distinct next hops and versions spread over an hour.
fn sign_announcements(
    keys: &Keys,
    prefix_indexes: &[u32],
    rng: &mut ChaCha8Rng,
) -> Result<WireRequest> {
    let mut updates = Vec::new();
    for index in prefix_indexes {
        let route = Route::new(
            &[[10, 0, rng.random_range(0..16), rng.random()].into()],
            100,
        )?;
        let version = 1_800_000_000_000_000 + rng.random_range(0..3_600_000_000);
        updates.push(Update {
            prefix: build_prefix(*index),
            version,
            route: Some(route),
        });
    }
    keys.sign_request(0, &updates)
}

fn main() -> Result<()> {
    let entry_count: u32 = std::env::args()
        .nth(1)
        .map_or(Ok(2_000_000), |text| text.parse())?;
    let (keys, rng, options) = (
        Keys::new(4, 0, true)?,
        &mut ChaCha8Rng::seed_from_u64(0),
        StorageOptions::new(0),
    );
    let directory = tempfile::tempdir()?;
    let disk = FileDisk::lock(directory.path())?;
    let measure_restart = |name: &str, expected: &View| -> Result<Storage> {
        let start = Instant::now();
        let (storage, state) = Storage::open(disk.clone(), &keys.cluster, options)?;
        println!(
            "restart from {name}: {:.2?}, log_bytes {}",
            start.elapsed(),
            storage.get_statistics().log_bytes
        );
        ensure!(state.decided.get_table().get_root() == expected.get_table().get_root());
        Ok(storage)
    };
    let build_adoption = |view: &View, change| LogRecord::Adoption {
        certificate: view.get_certificate().to_wire(),
        change,
    };
    Storage::create_genesis(disk.clone(), &keys.cluster, options)?;
    let (mut storage, genesis) = Storage::open(disk.clone(), &keys.cluster, options)?;

    let mut table = Table::default();
    for indexes in (0..entry_count).collect::<Vec<_>>().chunks(10_000) {
        table = table.join_records(sign_announcements(&keys, indexes, rng)?.iter_records());
    }
    let view = keys.certify_table(
        Height {
            epoch: 1,
            term: 1,
            sequence: 1,
        },
        table.clone(),
    )?;
    let adoption = build_adoption(
        &view,
        LoggedChange::Delta(Arc::new(table.diff(&Table::default()))),
    );
    let start = Instant::now();
    storage.commit_records(&[adoption])?;
    println!("commit of a full transfer: {:.2?}", start.elapsed());
    storage = measure_restart("a full transfer", &view)?;

    storage.commit_records(&[DurableState {
        decided: Decided::Certified(view.clone()),
        ..genesis
    }
    .to_checkpoint()])?;
    let (mut writer, start) = (
        storage
            .take_snapshot_writer()
            .context("no snapshot is due")?,
        Instant::now(),
    );
    while writer.write_chunk(&view)? != SnapshotProgress::Finished {}
    println!(
        "unpaced snapshot: {:.2?}, {} bytes",
        start.elapsed(),
        directory.path().join(SNAPSHOT_FILE_NAME).metadata()?.len()
    );
    storage.finish_snapshot(table.get_entry_count())?;
    storage = measure_restart("the snapshot", &view)?;

    // Uniformly random prefixes in requests of 100, up to the log size limit.
    let mut view = view;
    while storage.get_statistics().log_bytes
        < u64::from(entry_count) * options.log_limit_bytes_per_entry
    {
        let indexes: Vec<u32> = (0..10_000)
            .map(|_| rng.random_range(0..entry_count))
            .collect();
        let requests = indexes
            .chunks(100)
            .map(|indexes| sign_announcements(&keys, indexes, rng))
            .collect::<Result<Vec<_>>>()?;
        let height = Height {
            sequence: view.get_height().sequence + 1,
            ..view.get_height()
        };
        view = keys.certify_table(
            height,
            view.get_table()
                .join_records(requests.iter().flat_map(WireRequest::iter_records)),
        )?;
        storage.commit_records(&[build_adoption(
            &view,
            LoggedChange::Requests {
                pending_ids: Vec::new(),
                requests,
            },
        )])?;
    }
    measure_restart("the snapshot and a full log", &view).map(drop)
}
