//! The file in which one process stores its part of a distributed replay: a version header, then
//! a zstd stream of a preamble and items in borsh.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::num::NonZeroU64;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Entry, Hash, Height, Prefix};
use curlew_types::frame::FileFormat;
use serde::{Deserialize, Serialize};

use crate::replay::phases::HostObservation;
use crate::replay::recorder::HistoryEvent;
use crate::replay::report::Measurements;
use crate::replay::subscribers::SubscriberTotals;

const FILE_FORMAT: FileFormat = FileFormat {
    name: "recording",
    magic: *b"CURLEWRC",
    version: 3,
};

/// Equal in all recordings of one replay.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    pub cluster_id: Hash,
    /// `None` in a recording without requests or reads.
    pub watched_period: Option<NonZeroU64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item {
    Event(HistoryEvent),
    FinalEntry(Prefix, Entry),
}

/// The end of a recording, in JSON.
#[derive(Serialize, Deserialize)]
pub enum Trailer {
    Load {
        table_load_s: f64,
    },
    Play {
        start_time: u64,
        regions: Vec<usize>,
        measurements: Measurements,
    },
    Observe {
        start_time: u64,
        observation: HostObservation,
        subscriber_count: usize,
        /// One for each second of the trace.
        subscriber_totals: Vec<SubscriberTotals>,
    },
    EpochChange,
    FinalTable {
        height: Height,
        root: Hash,
        compressed_table_bytes: usize,
    },
}

pub struct RecordingWriter(BufWriter<zstd::Encoder<'static, File>>);

impl RecordingWriter {
    /// Overwrites no file: the checks need the recording of every update in the table.
    pub fn create(path: &Path, preamble: Preamble) -> Result<Self> {
        let mut file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(&FILE_FORMAT.encode_header())?;
        let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        let mut writer = BufWriter::new(encoder);
        borsh::to_writer(&mut writer, &preamble)?;
        Ok(Self(writer))
    }

    pub fn write_items(mut self, mut items: impl Iterator<Item = Item>) -> io::Result<Self> {
        items.try_for_each(|item| borsh::to_writer(&mut self.0, &Some(item)))?;
        Ok(self)
    }

    pub fn write_trailer(mut self, trailer: &Trailer) -> io::Result<()> {
        borsh::to_writer(&mut self.0, &None::<Item>)?;
        serde_json::to_writer(&mut self.0, trailer)?;
        self.0.into_inner()?.finish()?.sync_all()
    }
}

pub struct RecordingReader(BufReader<zstd::Decoder<'static, BufReader<File>>>);

impl RecordingReader {
    pub fn open(path: &Path) -> Result<(Self, Preamble)> {
        let (mut file, mut header) = (File::open(path)?, FILE_FORMAT.encode_header());
        file.read_exact(&mut header)?;
        FILE_FORMAT.strip_header(&header)?;
        let mut reader = BufReader::new(zstd::Decoder::new(file)?);
        let preamble = Preamble::deserialize_reader(&mut reader)?;
        Ok((Self(reader), preamble))
    }

    /// Passes each item to `handle_item`. Fails if the file is damaged or its writer did not finish.
    pub fn read_items(mut self, mut handle_item: impl FnMut(Item)) -> Result<Trailer> {
        while let Some(item) = Option::<Item>::deserialize_reader(&mut self.0)? {
            handle_item(item);
        }
        Ok(serde_json::from_reader(self.0)?)
    }
}
