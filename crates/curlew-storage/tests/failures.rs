//! Each store of this crate, with each disk failure at each operation and then a power loss.

use std::sync::{Arc, LazyLock};

use curlew_storage::chunk_file::ChunkFile;
use curlew_storage::view_store::ViewStore;
use curlew_storage::{Contents, Disk, Segment};
use curlew_table::{Entry, Prefix, Record, Table};
use curlew_test_disk::{SimulatedDisk, inject_each_failure};
use curlew_types::frame::FileFormat;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{
    Adoption, Change, Header, Height, PartialCertificate, View, Vote, verify_certificate,
};

const FORMAT: FileFormat = FileFormat {
    name: "test file",
    magic: *b"TESTFILE",
    version: 1,
};

static GENERATED: LazyLock<Generated> =
    LazyLock::new(|| generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap());

/// Returns consecutive views that each add one record.
fn certify_views(view_count: u8) -> Vec<Adoption> {
    let (cluster, mut table) = (&GENERATED.cluster, Table::default());
    let certify_view = |index: u8| {
        let entry = Entry {
            epoch: 1,
            version: 1,
            operator_id: 0,
            route: None,
        };
        let previous = table.clone();
        table.extend([Record::Route(
            Prefix::new([10, index, 0, 0].into(), 16).unwrap(),
            entry,
        )]);
        let header = Header {
            cluster_hash: cluster.get_hash(),
            height: Height::new(1, 1, index.into()),
            timestamp_us: 0,
            root: table.get_root(),
        };
        let votes: Vec<_> = ((0..).zip(&GENERATED.node_keys))
            .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
            .collect();
        let wire = PartialCertificate::aggregate(&Vec::from_iter(&votes), cluster).unwrap();
        Adoption {
            view: View::new(verify_certificate(wire, cluster).unwrap(), table.clone()).unwrap(),
            base: Height::new(1, 1, u64::from(index) - 1),
            change: Change::Delta(table.diff(&previous).into()),
        }
    };
    (1..=view_count).map(certify_view).collect()
}

fn cut_power(disk: &SimulatedDisk) {
    disk.set_failure_countdown(None);
    disk.lose_power();
}

#[test]
fn keep_old_or_new_value() {
    inject_each_failure(32, |simulated, start_countdown| {
        let file = Segment::new(&(simulated.clone() as _), "value", FORMAT);
        file.replace([1u64]).unwrap();
        start_countdown();
        let is_confirmed = file.replace([2u64]).is_ok();
        cut_power(simulated);
        let value: u64 = file.read_value().unwrap();
        assert!(
            value == 2 || value == 1 && !is_confirmed,
            "value is {value}"
        );
    });
}

#[test]
fn keep_exactly_confirmed_records_when_appends_continue_after_error() {
    inject_each_failure(32, |simulated, start_countdown| {
        let file = Segment::new(&(simulated.clone() as _), "log", FORMAT);
        let (mut confirmed, mut has_failed) = (vec![vec![0u8]], false);
        let mut log = file.open_log(file.replace(&confirmed).unwrap()).unwrap();
        start_countdown();
        for length in [90, 300, 20, 10] {
            let record = vec![length as u8; length];
            match log.append_record(&record) {
                Ok(()) => {
                    confirmed.push(record);
                    has_failed = false;
                }
                Err(_) => has_failed = true,
            }
        }
        cut_power(simulated);
        let contents = file.decode::<Vec<u8>>(&file.read_bytes().unwrap().unwrap());
        let Contents {
            records,
            length,
            is_torn,
        } = contents.unwrap();
        assert!(has_failed || !is_torn);
        assert!(records.starts_with(&confirmed));
        assert!(records.len() <= confirmed.len() + usize::from(has_failed));
        file.open_log(length).unwrap();
        simulated.lose_power();
        assert_eq!(file.read_bytes().unwrap().unwrap().len() as u64, length);
    });
}

/// Opens the store, and writes each of `adoptions` that it lacks. Raises `served_height` to each view
/// that a relay would serve.
fn run_view_store(disk: &Arc<dyn Disk>, adoptions: &[Adoption], served_height: &mut Height) {
    let Ok(mut store) = ViewStore::open_disk(disk, &GENERATED.cluster) else {
        return;
    };
    let stored_height = store.get_view().map(View::get_height).unwrap_or_default();
    assert!(stored_height >= *served_height, "{:?}", store.get_damage());
    // Only that file is overwritten in place.
    assert!((store.get_damage()).is_none_or(|damage| damage.contains("served-height")));
    *served_height = stored_height;
    for adoption in adoptions {
        if adoption.view.get_height() > stored_height && store.write_view(adoption).is_ok() {
            *served_height = adoption.view.get_height();
        }
    }
}

/// The first `start_count` views each take one start, and so one segment.
fn check_view_store(start_count: usize) {
    let adoptions = certify_views(start_count as u8 + 6);
    let (template, mut initial_height) =
        (SimulatedDisk::new(0) as Arc<dyn Disk>, Height::default());
    for adoption in adoptions[..start_count].chunks(1) {
        run_view_store(&template, adoption, &mut initial_height);
    }
    inject_each_failure(4, |simulated, start_countdown| {
        let (disk, mut served_height) = (simulated.clone() as Arc<dyn Disk>, initial_height);
        for name in template.list_files().unwrap() {
            disk.replace_file(&name, &template.read_file(&name).unwrap())
                .unwrap();
        }
        start_countdown();
        run_view_store(&disk, &adoptions[..start_count + 4], &mut served_height);
        // A restart without a power loss finds unsynced data.
        simulated.set_failure_countdown(None);
        run_view_store(
            &(simulated.copy_image() as _),
            &[],
            &mut served_height.clone(),
        );
        run_view_store(&disk, &[], &mut served_height);
        simulated.lose_power();
        run_view_store(&disk, &adoptions, &mut served_height);
        simulated.lose_power();
        let store = ViewStore::open_disk(&disk, &GENERATED.cluster).unwrap();
        assert_eq!(store.get_damage(), None);
        assert_eq!(
            store.get_view().map(View::get_height),
            adoptions.last().map(|last| last.view.get_height())
        );
    });
}

#[test]
fn keep_served_view_in_new_directory() {
    check_view_store(0);
}

#[test]
fn keep_served_view_while_snapshot_replaces_segments() {
    check_view_store(17);
}

#[test]
fn resume_only_from_saved_chunks() {
    let (adoptions, cluster) = (certify_views(3), &GENERATED.cluster);
    let deltas = Vec::from_iter(
        (adoptions.iter()).map(|adoption| adoption.view.get_table().diff(&Table::default())),
    );
    let save_chunks = |disk: &Arc<dyn Disk>| {
        let (file, saved) = ChunkFile::open(disk, cluster, Height::default());
        for (adoption, delta) in adoptions.iter().zip(&deltas) {
            file.save_chunk(adoption.view.get_certificate(), delta);
        }
        saved.map(|saved| saved.deltas).unwrap_or_default()
    };
    inject_each_failure(16, |simulated, start_countdown| {
        let disk = simulated.clone() as Arc<dyn Disk>;
        start_countdown();
        save_chunks(&disk);
        cut_power(simulated);
        let saved = save_chunks(&disk);
        assert!(saved.iter().all(|delta| deltas.contains(delta)));
        assert_eq!(save_chunks(&disk), [saved, deltas.clone()].concat());
    });
}
