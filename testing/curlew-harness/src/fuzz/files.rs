//! The files that consist of a header and packed frames: backups, starting tables and height files.

use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use curlew_node::handover::{StoredStart, decode_stored_starts, encode_stored_starts};
use curlew_storage::height_file::HeightRecord;
use curlew_table::{Delta, Table};
use curlew_types::backup::{decode_backup, encode_backup};
use curlew_types::frame::Framing;
use curlew_types::{View, encode_borsh};

use super::signed::{GENERATED, HEIGHT, build_view};
use super::{PART_SEPARATOR, split_parts};

const FILE_HEADER_BYTES: usize = 16;
/// An input that starts with this byte continues with the file. Any other continues with the
/// frames' payloads, which get valid checksums.
const UNFRAMED_TAG: u8 = 0;

static VIEW: LazyLock<View> = LazyLock::new(|| build_view().unwrap());
static BACKUP: LazyLock<Vec<u8>> = LazyLock::new(|| encode_backup(&VIEW));

fn build_seeds(valid_file: &[u8]) -> Vec<Vec<u8>> {
    let payloads = Framing::PACKED
        .scan(&valid_file[FILE_HEADER_BYTES..])
        .payloads;
    vec![
        [&[UNFRAMED_TAG], valid_file].concat(),
        [vec![!UNFRAMED_TAG], payloads.join(PART_SEPARATOR)].concat(),
    ]
}

fn build_file(input: &[u8], valid_file: &[u8]) -> Result<Vec<u8>> {
    let (&tag, contents) = input.split_first().context("the input is empty")?;
    if tag == UNFRAMED_TAG {
        return Ok(contents.to_vec());
    }
    let mut file = valid_file[..FILE_HEADER_BYTES].to_vec();
    for payload in split_parts(contents) {
        file.extend(Framing::PACKED.encode(payload));
    }
    Ok(file)
}

pub fn build_backup_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(build_seeds(&BACKUP))
}

pub fn check_backup(input: &[u8]) -> Result<()> {
    let view = decode_backup(&build_file(input, &BACKUP)?, &GENERATED.cluster)?;
    assert_eq!(
        encode_borsh(view.get_certificate()),
        encode_borsh(VIEW.get_certificate())
    );
    assert!(view.get_table().iter().eq(VIEW.get_table().iter()));
    Ok(())
}

const HEIGHT_RECORD: HeightRecord = HeightRecord {
    height: HEIGHT,
    is_complete: true,
};

pub fn build_height_seeds() -> Result<Vec<Vec<u8>>> {
    Ok(build_seeds(&HEIGHT_RECORD.encode()))
}

pub fn check_height_file(input: &[u8]) -> Result<()> {
    let file = build_file(input, &HEIGHT_RECORD.encode())?;
    let record = HeightRecord::decode(&file)?;
    let is_lost = !record.is_complete && file.iter().all(|byte| *byte == 0);
    assert!(is_lost || file.starts_with(&record.encode()));
    Ok(())
}

pub fn build_starting_table_seeds() -> Result<Vec<Vec<u8>>> {
    let starts =
        [Delta::default(), VIEW.get_table().diff(&Table::default())].map(|delta| StoredStart {
            boot_nonce: [1; 16],
            delta,
        });
    Ok(build_seeds(&encode_stored_starts(&starts)))
}

pub fn check_starting_table(input: &[u8]) -> Result<()> {
    let starts = decode_stored_starts(&build_file(input, &encode_stored_starts(&[]))?)?;
    ensure!(!starts.is_empty(), "the file is damaged");
    assert_eq!(
        decode_stored_starts(&encode_stored_starts(&starts)).unwrap(),
        starts
    );
    for start in starts {
        let table = VIEW
            .get_table()
            .join_delta(&start.delta)
            .remove_tombstones(2);
        assert_eq!(table.get_root(), Table::from_iter(table.iter()).get_root());
    }
    Ok(())
}
