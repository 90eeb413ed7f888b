//! The log and the snapshot on their own: on the simulated disk, then on real files.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_node::storage::{
    self, Disk, FileDisk, LOG_FILE_NAMES, SNAPSHOT_FILE_NAME, SnapshotProgress, Storage,
    StorageEvent, StorageOptions, StorageThread,
};
use curlew_protocol::{
    Action, Decided, DurableState, EpochChange, Event, LogRecord, LoggedChange, Now, Replica,
    ReplicaConfig, StateMachine,
};
use curlew_simulator::{Keys, SimulatedDisk, build_small_options, build_update};
use curlew_table::{Entry, Record, Table};
use curlew_test_disk::inject_each_failure;
use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Change, Height, View};

const FILE_NAMES: [&str; 3] = [LOG_FILE_NAMES[0], LOG_FILE_NAMES[1], SNAPSHOT_FILE_NAME];

/// A node's history: round `i` votes for and adopts the view with sequence `i + 1`.
struct Workload {
    keys: Keys,
    options: StorageOptions,
    rounds: Vec<([LogRecord; 2], View)>,
}

fn build_options(seed: u64) -> StorageOptions {
    StorageOptions {
        min_log_limit_bytes: 2048,
        growth_bytes: 512,
        chunk_record_count: 3,
        ..build_small_options(seed)
    }
}

fn encode_snapshot_header(version: u32) -> Vec<u8> {
    FileFormat {
        name: "",
        magic: *b"CURLEWDB",
        version,
    }
    .encode_header()
}

fn get_round_count(state: &DurableState) -> usize {
    state.decided.get_height().sequence as usize
}

impl Workload {
    fn new(round_count: u32) -> Result<Self> {
        let (keys, mut table, mut rounds) = (Keys::new(4, 0, false)?, Table::default(), Vec::new());
        for sequence in 1..=round_count {
            let height = Height {
                epoch: 1,
                term: 1,
                sequence: sequence.into(),
            };
            let request = keys.sign_request(
                0,
                &[build_update(
                    sequence * 3 % 8,
                    sequence.into(),
                    Some(sequence),
                )],
            )?;
            table = table.join_records(request.iter_records());
            let view = keys.certify_table(height, table.clone())?;
            let change = LoggedChange::Requests {
                pending_ids: vec![request.get_id()],
                requests: Vec::new(),
            };
            let adoption = LogRecord::Adoption {
                certificate: view.get_certificate().to_wire(),
                change,
            };
            rounds.push((
                [
                    LogRecord::Vote {
                        height,
                        requests: vec![request],
                    },
                    adoption,
                ],
                view,
            ));
        }
        Ok(Self {
            keys,
            options: build_options(0),
            rounds,
        })
    }

    fn build_checkpoint(&self, view: &View) -> LogRecord {
        let (decided, signed_height) = (Decided::Certified(view.clone()), view.get_height());
        DurableState {
            decided,
            signed_height,
            ..DurableState::new_genesis(&self.keys.cluster)
        }
        .to_checkpoint()
    }

    fn create_disk(&self, seed: u64) -> Result<Arc<SimulatedDisk>> {
        let disk = SimulatedDisk::new(seed);
        Storage::create_genesis(disk.clone(), &self.keys.cluster, build_options(seed))?;
        Ok(disk)
    }

    fn recover_state(&self, disk: Arc<dyn Disk>) -> storage::Result<DurableState> {
        Ok(Storage::open(disk, &self.keys.cluster, build_options(u64::MAX))?.1)
    }

    /// Recovers, then runs the remaining rounds. `confirmed_count` follows the rounds that the node may rely on.
    fn run_rounds(
        &self,
        disk: Arc<dyn Disk>,
        confirmed_count: &mut usize,
    ) -> storage::Result<Storage> {
        let (mut storage, state) = Storage::open(disk, &self.keys.cluster, self.options)?;
        assert!(!state.is_lost);
        assert!((*confirmed_count..=*confirmed_count + 1).contains(&get_round_count(&state)));
        assert_eq!(
            state.signed_height.sequence,
            state.decided.get_height().sequence
        );
        *confirmed_count = get_round_count(&state);
        let mut writer = None;
        for (records, view) in &self.rounds[*confirmed_count..] {
            storage.commit_records(records)?;
            *confirmed_count += 1;
            if storage.poll_checkpoint_request(0) {
                storage.commit_records(&[self.build_checkpoint(view)])?;
            }
            writer = storage.take_snapshot_writer().or(writer);
            if writer
                .as_mut()
                .map(|writer| writer.write_chunk(view))
                .transpose()?
                == Some(SnapshotProgress::Finished)
            {
                writer = None;
                storage.finish_snapshot(0)?;
            }
        }
        Ok(storage)
    }
}

#[test]
fn keep_confirmed_records_after_failure_of_each_operation() -> Result<()> {
    let workload = Workload::new(20)?;
    for seed in 0.. {
        let (disk, mut confirmed_count) = (workload.create_disk(seed)?, 0);
        // The second failure hits each operation of the recovery, and the first ones after it.
        let (first_count, second_count) = (seed as usize / 64, seed as usize % 64 / 2);
        disk.set_failure_countdown(Some(first_count));
        if let Ok(storage) = workload.run_rounds(disk.clone(), &mut confirmed_count) {
            assert!(storage.get_statistics().snapshot_count >= 3);
            break;
        }
        if seed % 2 == 0 {
            disk.lose_power();
        }
        disk.set_failure_countdown(Some(second_count));
        let result = workload.run_rounds(disk.clone(), &mut confirmed_count);
        assert!(matches!(result, Ok(_) | Err(storage::Error::Io(_))));
        let disk = disk.copy_image();
        workload.run_rounds(disk.clone(), &mut confirmed_count)?;
        assert_eq!(
            get_round_count(&workload.recover_state(disk.copy_image())?),
            20
        );
    }
    Ok(())
}

/// Only a failure that ends can show that the storage has ignored an error.
#[test]
fn keep_confirmed_records_after_transient_failure_or_full_disk() -> Result<()> {
    let workload = Workload::new(20)?;
    inject_each_failure(4, |disk, start_countdown| {
        Storage::create_genesis(disk.clone(), &workload.keys.cluster, workload.options).unwrap();
        let mut confirmed_count = 0;
        start_countdown();
        let result = workload.run_rounds(disk.clone(), &mut confirmed_count);
        assert!(matches!(result, Ok(_) | Err(storage::Error::Io(_))));
        let disk = disk.copy_image();
        workload.run_rounds(disk, &mut confirmed_count).unwrap();
    });
    Ok(())
}

#[test]
fn report_lost_disk_unless_damage_affects_only_last_frame() -> Result<()> {
    // These lengths end the log before, during and after a snapshot.
    for round_count in 6..12 {
        let workload = Workload::new(round_count)?;
        let disk = workload.create_disk(1)?;
        workload.run_rounds(disk.clone(), &mut 0)?;
        for file_name in FILE_NAMES {
            for offset in (0..disk.read_durable(file_name)?.len()).step_by(3) {
                let (flipped, truncated) = (disk.copy_image(), disk.copy_image());
                flipped.edit_file(file_name, |bytes| bytes[offset] ^= 1 << (offset % 8));
                let state = workload.recover_state(flipped)?;
                assert!(
                    state.is_lost || get_round_count(&state) + 1 >= workload.rounds.len(),
                    "{file_name}, offset {offset}"
                );
                assert!(state.is_lost || file_name != SNAPSHOT_FILE_NAME);
                truncated.edit_file(file_name, |bytes| bytes.truncate(offset));
                let state = workload.recover_state(truncated)?;
                assert!(
                    state.is_lost || get_round_count(&state) == workload.rounds.len(),
                    "{file_name}, length {offset}"
                );
            }
        }
    }
    Ok(())
}

#[test]
fn stay_lost_after_missing_file_despite_power_loss_at_each_operation() -> Result<()> {
    let workload = Workload::new(8)?;
    for seed in 0..1200 {
        let disk = workload.create_disk(seed)?;
        workload.run_rounds(disk.clone(), &mut 0)?;
        disk.remove_file(FILE_NAMES[seed as usize % 3])?;
        disk.sync_directory()?;
        disk.set_failure_countdown(Some(seed as usize % 40));
        assert!(
            !workload
                .recover_state(disk.clone())
                .is_ok_and(|state| !state.is_lost)
        );
        assert!(
            workload.recover_state(disk.copy_image())?.is_lost,
            "seed {seed}"
        );
    }
    Ok(())
}

#[test]
fn refuse_other_cluster_unknown_version_and_second_genesis() -> Result<()> {
    let workload = Workload::new(3)?;
    let disk = workload.create_disk(0)?;
    workload.run_rounds(disk.clone(), &mut 0)?;
    let result = Storage::open(
        disk.clone(),
        &Keys::new(5, 0, false)?.cluster,
        build_options(0),
    );
    assert!(matches!(result, Err(storage::Error::OtherCluster(_))));
    let result = Storage::create_genesis(disk.clone(), &workload.keys.cluster, build_options(0));
    assert!(matches!(result, Err(storage::Error::NotEmpty { .. })));
    assert_eq!(get_round_count(&workload.recover_state(disk.clone())?), 3);

    let header = encode_snapshot_header(99);
    disk.edit_file(SNAPSHOT_FILE_NAME, |bytes| *bytes = header.clone());
    let error = workload.recover_state(disk.clone()).unwrap_err();
    assert_eq!(
        error.to_string(),
        "cannot read snapshot: data directory format version is 99, expected 2; start the newer release that wrote it"
    );
    assert_eq!(disk.read_durable(SNAPSHOT_FILE_NAME)?, header);
    Ok(())
}

#[test]
fn lock_real_directory_and_keep_one_set_of_damaged_files() -> Result<()> {
    let (workload, directory) = (Workload::new(0)?, tempfile::tempdir()?);
    let disk = FileDisk::lock(directory.path())?;
    assert!(
        FileDisk::lock(directory.path())
            .is_err_and(|error| error.to_string().contains("another process"))
    );
    assert!(workload.recover_state(disk.clone())?.is_lost);
    for contents in ["first", "second", "third"] {
        fs::write(directory.path().join(SNAPSHOT_FILE_NAME), contents)?;
        assert!(workload.recover_state(disk.clone())?.is_lost);
        assert_eq!(
            fs::read_to_string(directory.path().join("snapshot.damaged"))?,
            contents
        );
        assert_eq!(fs::read_dir(directory.path())?.count(), 6);
    }
    Ok(())
}

/// Frames with the default alignment take the `O_DIRECT` path, which smaller blocks do not.
#[test]
fn keep_confirmed_records_in_reused_real_files_with_default_alignment() -> Result<()> {
    let (mut workload, directory) = (Workload::new(40)?, tempfile::tempdir()?);
    workload.options = StorageOptions {
        min_log_limit_bytes: 30_001,
        growth_bytes: 8192,
        ..StorageOptions::new(0)
    };
    let disk = FileDisk::lock(directory.path())?;
    Storage::create_genesis(disk.clone(), &workload.keys.cluster, workload.options)?;
    let mut snapshot_count = 0;
    for round in std::mem::take(&mut workload.rounds) {
        let mut confirmed_count = workload.rounds.len();
        workload.rounds.push(round);
        let storage = workload.run_rounds(disk.clone(), &mut confirmed_count)?;
        snapshot_count += storage.get_statistics().snapshot_count;
        let state = workload.recover_state(disk.clone())?;
        assert_eq!(get_round_count(&state), workload.rounds.len());
    }
    assert!(snapshot_count >= 3);
    Ok(())
}

#[test]
fn bound_real_files_with_storage_thread_after_large_record() -> Result<()> {
    let timeout = Duration::from_secs(120);
    let (workload, directory) = (Workload::new(60)?, tempfile::tempdir()?);
    let disk = FileDisk::lock(directory.path())?;
    Storage::create_genesis(disk.clone(), &workload.keys.cluster, build_options(0))?;
    let (storage, _) = Storage::open(disk.clone(), &workload.keys.cluster, build_options(0))?;
    let (sender, events) = mpsc::channel();
    let thread = StorageThread::start(storage, move |event| drop(sender.send(event)))?;
    let updates: Vec<_> = (0..10_000)
        .map(|index| build_update(index, 0, Some(index)))
        .collect();
    thread.persist(LogRecord::Vote {
        height: Height::default(),
        requests: vec![workload.keys.sign_request(0, &updates)?; 20],
    });

    let (mut persisted_count, mut checkpoint_count) = (1, 0);
    for (records, view) in &workload.rounds {
        records
            .iter()
            .for_each(|record| thread.persist(record.clone()));
        persisted_count += 2;
        loop {
            match events.recv_timeout(timeout)? {
                StorageEvent::Synced { record_count, .. } if record_count == persisted_count => {
                    break;
                }
                StorageEvent::Synced { .. } => {}
                StorageEvent::CheckpointRequested => {
                    thread.persist(workload.build_checkpoint(view));
                    persisted_count += 1;
                    checkpoint_count += 1;
                }
                StorageEvent::Failed(error) => return Err(error.into()),
            }
        }
        thread.publish(view);
        let start = Instant::now();
        while thread.get_statistics().snapshot_count < checkpoint_count {
            assert!(start.elapsed() < timeout);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    drop(thread);
    for file_name in FILE_NAMES {
        assert!(disk.read_durable(file_name)?.len() < 5000, "{file_name}");
    }
    assert_eq!(get_round_count(&workload.recover_state(disk)?), 60);
    Ok(())
}

#[test]
fn report_nothing_after_storage_thread_fails() -> Result<()> {
    let workload = Workload::new(1)?;
    let disk = workload.create_disk(0)?;
    let (storage, _) = Storage::open(disk.clone(), &workload.keys.cluster, build_options(0))?;
    let (sender, events) = mpsc::channel();
    let thread = StorageThread::start(storage, move |event| drop(sender.send(event)))?;
    let [vote, adoption] = workload.rounds[0].0.clone();
    disk.set_failure_countdown(Some(1));
    thread.persist(vote);
    assert!(matches!(events.recv()?, StorageEvent::Failed(_)));
    disk.set_failure_countdown(None);
    thread.persist(adoption);
    drop(thread);
    assert!(events.recv().is_err());
    Ok(())
}

#[test]
fn recover_compressed_change_of_transfer() -> Result<()> {
    let workload = Workload::new(1)?;
    let (records, first) = &workload.rounds[0];
    let build_record = |index| {
        let address = std::net::IpAddr::V4(std::net::Ipv4Addr::from_bits(index));
        let entry = Entry {
            epoch: 1,
            version: 1,
            operator_id: 0,
            route: None,
        };
        Record::Route(address.into(), entry)
    };
    let table = first
        .get_table()
        .join_records((0..140_000).map(build_record));
    let change = Change::from_difference(&table, first.get_table());
    assert_eq!(change.get_record_count(), 140_000);
    assert!(change.iter_records().eq((0..140_000).map(build_record)));
    let Change::Compressed(change) = change else {
        panic!("a change of 140,000 records is not compressed");
    };
    let view = workload.keys.certify_table(
        Height {
            sequence: 2,
            ..first.get_height()
        },
        table,
    )?;

    let disk = workload.create_disk(1)?;
    let (mut storage, _) = Storage::open(disk.clone(), &workload.keys.cluster, build_options(0))?;
    storage.commit_records(records)?;
    storage.commit_records(&[LogRecord::Adoption {
        certificate: view.get_certificate().to_wire(),
        change: LoggedChange::Compressed(change.get_parts()),
    }])?;
    assert_eq!(
        workload.recover_state(disk)?.decided.get_table(),
        view.get_table()
    );
    Ok(())
}

#[test]
fn upgrade_version_1_despite_power_loss_at_each_operation() -> Result<()> {
    let (workload, old_header) = (Workload::new(30)?, encode_snapshot_header(1));
    for operation_count in 0.. {
        let disk = workload.create_disk(operation_count as u64)?;
        workload.run_rounds(disk.clone(), &mut 0)?;
        disk.edit_file(SNAPSHOT_FILE_NAME, |bytes| {
            bytes[..old_header.len()].copy_from_slice(&old_header)
        });
        disk.set_failure_countdown(Some(operation_count));
        let is_opened = workload.recover_state(disk.clone()).is_ok();
        disk.lose_power();
        disk.set_failure_countdown(None);
        let snapshot = disk.read_durable(SNAPSHOT_FILE_NAME)?;
        assert_eq!(get_round_count(&workload.recover_state(disk)?), 30);
        if is_opened {
            assert!(snapshot.starts_with(&encode_snapshot_header(2)));
            break;
        }
    }
    Ok(())
}

#[test]
fn refuse_and_keep_log_with_unknown_record() -> Result<()> {
    let workload = Workload::new(0)?;
    let disk = workload.create_disk(0)?;
    let snapshot = disk.read_durable(SNAPSHOT_FILE_NAME)?;
    let preamble = (Framing::PACKED.scan(&snapshot[encode_snapshot_header(1).len()..])).payloads[0];
    let framing = Framing {
        salt: u64::from_le_bytes(preamble[..8].try_into()?),
        alignment: workload.options.block_bytes,
    };
    let file_name = LOG_FILE_NAMES[(framing.salt % 2) as usize];
    // Batch index 1, with one record whose tag is 255.
    let frame = framing.encode(&[1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 255]);
    disk.edit_file(file_name, |bytes| {
        let offset = framing.scan(bytes).valid_length;
        bytes.splice(offset..offset, frame.clone());
    });
    let log = disk.read_durable(file_name)?;
    let error = workload.recover_state(disk.clone()).unwrap_err();
    assert!(error.to_string().contains("newer release"), "{error}");
    assert_eq!(disk.read_durable(file_name)?, log);
    Ok(())
}

#[test]
fn request_no_checkpoint_for_size_of_previous_checkpoint() -> Result<()> {
    let workload = Workload::new(0)?;
    let (disk, cluster) = (workload.create_disk(0)?, &workload.keys.cluster);
    let (mut storage, mut state) = Storage::open(disk.clone(), cluster, workload.options)?;
    let request = (workload.keys).sign_request(0, &crate::build_large_updates(0, 1, 100))?;
    state.pending = vec![curlew_types::verify_request(request, cluster)?];
    storage.commit_records(&[state.to_checkpoint()])?;
    assert!(!storage.is_log_full(0));
    let (mut storage, _) = Storage::open(disk, cluster, workload.options)?;
    assert!(!storage.is_log_full(0));
    storage.commit_records(&[state.to_checkpoint()])?;
    assert!(storage.is_log_full(0));
    Ok(())
}

#[test]
fn serve_last_view_after_restart_in_epoch_without_view() -> Result<()> {
    let workload = Workload::new(3)?;
    let (disk, cluster) = (workload.create_disk(0)?, workload.keys.cluster.clone());
    let record = LogRecord::Epoch {
        cluster_hash: cluster.get_hash(),
        change: EpochChange::Discard,
        is_lost: false,
    };
    workload
        .run_rounds(disk.clone(), &mut 0)?
        .commit_records(&[record])?;
    let config = ReplicaConfig {
        cluster,
        node: 0,
        signer: workload.keys.get_signer(0),
        seed: [0; 32],
    };
    let get_time = |time_s| Now {
        monotonic: Duration::from_secs(time_s),
        unix_us: 0,
    };
    let mut replica = Replica::new(config, workload.recover_state(disk)?, get_time(0));
    for (time_s, expected_sequence) in [(1, None), (2, Some(3))] {
        let actions = replica.handle_event(get_time(time_s), Event::Timer);
        let sequence = actions.iter().find_map(|action| match action {
            Action::Publish(adoption) => Some(adoption.view.get_height().sequence),
            _ => None,
        });
        assert_eq!(sequence, expected_sequence);
    }
    Ok(())
}
