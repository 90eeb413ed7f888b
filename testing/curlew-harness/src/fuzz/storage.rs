//! The data directories of a node and of a relay.
//!
//! Each part of an input is a tag that selects a file, then a payload. The payload is appended to
//! the file in a frame with valid checksums, or unframed if the tag has `UNFRAMED_FLAG`.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Result;
use curlew_node::storage::{LOG_FILE_NAMES, SNAPSHOT_FILE_NAME, Storage};
use curlew_protocol::{
    Decided, DurableState, EpochChange, Event, LogRecord, LoggedChange, Now, Replica,
    ReplicaConfig, StateMachine,
};
use curlew_simulator::{Keys, SimulatedDisk, build_small_options, build_update};
use curlew_storage::view_store::ViewStore;
use curlew_table::{Delta, Table};
use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Evidence, Header, Height, View, Vote, WireRequest, encode_borsh};

use super::{PART_SEPARATOR, split_parts};

const UNFRAMED_FLAG: u8 = 0x80;
/// The names in both kinds of directory, by tag.
const FILE_NAMES: [&str; 3] = [LOG_FILE_NAMES[0], LOG_FILE_NAMES[1], SNAPSHOT_FILE_NAME];
const SNAPSHOT_TAG: u8 = 2;
const FILE_HEADER_BYTES: usize = 16;
const RELAY_FORMAT: FileFormat = FileFormat {
    name: "edge relay view",
    magic: *b"CURLEWEV",
    version: 1,
};

static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::new(4, 0, false).unwrap());
/// All views that were ever certified, each with the request that it adds.
static ROUNDS: LazyLock<[(WireRequest, View); 3]> = LazyLock::new(|| {
    let mut table = Table::default();
    [1, 2, 3].map(|index| {
        let request = KEYS
            .sign_request(0, &[build_update(index, 1, (index != 2).then_some(index))])
            .unwrap();
        table = table.join_records(request.iter_records());
        let height = Height {
            epoch: 1,
            term: 1,
            sequence: index.into(),
        };
        (request, KEYS.certify_table(height, table.clone()).unwrap())
    })
});

fn build_frames(input: &[u8], file_tag: u8, framing: Framing) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (tag, payload) in split_parts(input)
        .into_iter()
        .filter_map(<[u8]>::split_first)
    {
        if *tag == file_tag {
            bytes.extend(framing.encode(payload));
        } else if *tag == file_tag | UNFRAMED_FLAG {
            bytes.extend(payload);
        }
    }
    bytes
}

fn build_part(tag: u8, payload: &[u8]) -> Vec<u8> {
    [&[tag], payload].concat()
}

fn build_delta(round_index: usize) -> Delta {
    ROUNDS[round_index].0.iter_records().collect()
}

fn assert_certified(view: &View) {
    let get_identity = |view: &View| (view.get_height(), view.get_table().get_root());
    assert!(
        ROUNDS
            .iter()
            .any(|(_, certified)| get_identity(certified) == get_identity(view)),
        "the view at height {} was never certified",
        view.get_height()
    );
}

fn get_log_framing(segment_number: u8) -> Framing {
    Framing {
        salt: segment_number.into(),
        alignment: build_small_options(0).block_bytes,
    }
}

pub fn build_node_seeds() -> Result<Vec<Vec<u8>>> {
    let [(_, first_view), (request, second_view), (_, third_view)] = &*ROUNDS;
    let genesis = DurableState::new_genesis(&KEYS.cluster);
    let header = *first_view.get_certificate().get_header();
    let sign_vote = |timestamp_us| {
        Vote::sign(
            Header {
                timestamp_us,
                ..header
            },
            1,
            &*KEYS.get_signer(1),
        )
    };
    let records = [
        DurableState {
            decided: Decided::Certified(first_view.clone()),
            ..genesis
        }
        .to_checkpoint(),
        LogRecord::Vote {
            height: second_view.get_height(),
            requests: vec![request.clone()],
        },
        LogRecord::Evidence(Evidence::Votes(sign_vote(1), sign_vote(2)).into()),
        LogRecord::Adoption {
            certificate: second_view.get_certificate().to_wire(),
            change: LoggedChange::Requests {
                pending_ids: vec![request.get_id()],
                requests: Vec::new(),
            },
        },
        LogRecord::Adoption {
            certificate: third_view.get_certificate().to_wire(),
            change: LoggedChange::Delta(build_delta(2).into()),
        },
        LogRecord::Seal,
        LogRecord::StartingTable(build_delta(2).into()),
        LogRecord::Epoch {
            cluster_hash: KEYS.cluster.get_hash(),
            change: EpochChange::Join {
                delta: Arc::default(),
                minimum_request_epoch: Some(2),
            },
            is_lost: true,
        },
    ];
    let build_seed = |record_count: usize| {
        let last_batch = encode_borsh(&(1u64, &records[record_count - 1..record_count]));
        [
            encode_borsh(&(SNAPSHOT_TAG, 0u64, get_log_framing(0).alignment)),
            build_part(
                SNAPSHOT_TAG | UNFRAMED_FLAG,
                &Framing::PACKED.encode(&Delta::default().encode()),
            ),
            build_part(SNAPSHOT_TAG, &build_delta(0).encode()),
            build_part(0, &encode_borsh(&(0u64, &records[..record_count - 1]))),
            build_part(0, &last_batch),
        ]
        .join(PART_SEPARATOR)
    };
    let second_segment = build_part(1, &encode_borsh(&(2u64, &records[..2])));
    let two_segments = [build_seed(2), second_segment].join(PART_SEPARATOR);
    let single_batch = build_part(0, &encode_borsh(&(u64::MAX - 1, &records[..1])));
    let maximum_index = [&split_parts(&two_segments)[..3], &[&single_batch]]
        .concat()
        .join(PART_SEPARATOR);
    Ok((2..=records.len())
        .map(build_seed)
        .chain([two_segments, maximum_index])
        .collect())
}

pub fn check_node_files(input: &[u8]) -> Result<()> {
    let (disk, cluster) = (SimulatedDisk::new(0), &KEYS.cluster);
    Storage::create_genesis(disk.clone(), cluster, build_small_options(0)).unwrap();
    for (tag, file_name) in (0..).zip(FILE_NAMES) {
        disk.edit_file(file_name, |bytes| {
            if tag == SNAPSHOT_TAG {
                bytes.truncate(FILE_HEADER_BYTES);
                bytes.extend(build_frames(input, tag, Framing::PACKED));
            } else {
                let framing = get_log_framing(tag);
                *bytes = [
                    build_frames(input, tag, framing),
                    vec![0; framing.alignment],
                ]
                .concat();
            }
        });
    }
    let open_storage = || Storage::open(disk.clone(), cluster, build_small_options(2));
    let (mut storage, state) = open_storage()?;
    state
        .decided
        .get_view()
        .into_iter()
        .for_each(assert_certified);

    // The recovered directory must keep its state, and a new record, through a power loss.
    storage.commit_records(&[LogRecord::Seal]).unwrap();
    drop(storage);
    disk.lose_power();
    let expected = DurableState {
        is_sealed: true,
        ..state.clone()
    };
    assert_eq!(
        encode_borsh(&open_storage().unwrap().1.to_checkpoint()),
        encode_borsh(&expected.to_checkpoint())
    );

    let config = ReplicaConfig {
        cluster: cluster.clone(),
        node: 0,
        signer: KEYS.get_signer(0),
        seed: [0; 32],
    };
    let get_time = |seconds| Now {
        monotonic: Duration::from_secs(seconds),
        unix_us: seconds * 1_000_000,
    };
    let mut replica = Replica::new(config, state, get_time(0));
    for seconds in 0..4 {
        replica.handle_event(get_time(seconds), Event::Timer);
    }
    assert_eq!(replica.get_status().height, expected.decided.get_height());
    anyhow::ensure!(
        expected.decided.get_table().get_record_count() > 0,
        "no table is recovered"
    );
    Ok(())
}

pub fn build_relay_seeds() -> Result<Vec<Vec<u8>>> {
    let (mut parts, mut seeds) = (Vec::new(), Vec::new());
    let first_frame = Framing::PACKED.encode(&KEYS.cluster.get_file().cluster_id.0);
    for (index, tag) in [SNAPSHOT_TAG, 0, 1].into_iter().enumerate() {
        let certificate = ROUNDS[index].1.get_certificate().to_wire();
        parts.push(build_part(tag | UNFRAMED_FLAG, &first_frame));
        parts.push(encode_borsh(&(
            tag,
            build_delta(index).encode(),
            Some(certificate),
        )));
        seeds.push(parts.join(PART_SEPARATOR));
    }
    Ok(seeds)
}

pub fn check_relay_files(input: &[u8]) -> Result<()> {
    let directory = tempfile::tempdir().unwrap();
    for (tag, file_name) in (0..).zip(FILE_NAMES) {
        let frames = build_frames(input, tag, Framing::PACKED);
        if !frames.is_empty() {
            std::fs::write(
                directory.path().join(file_name),
                [RELAY_FORMAT.encode_header(), frames].concat(),
            )
            .unwrap();
        }
    }
    let store = ViewStore::open(directory.path(), &KEYS.cluster)?;
    store.get_view().into_iter().for_each(assert_certified);
    anyhow::ensure!(store.get_view().is_some(), "no view is recovered");
    Ok(())
}
