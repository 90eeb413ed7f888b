//! The compressed form of a [`crate::Delta`]: one column per field, in one zstd frame.

use std::io::{self, BufRead, Read, Write};

use foldhash::HashMap;

use crate::encoding::{
    EncodedRecord, MAX_RECORD_BYTES, Reader, check_encoding, check_limit, write_integer,
};
use crate::key::{
    IPV4_CANDIDATE_KIND, IPV6_CANDIDATE_KIND, KEY_SIZES, Key, MAX_KIND, count_common_bytes,
    is_entry_kind,
};
use crate::{Error, Result};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// Bounds the decompressor's window to 1 MiB.
const MAX_WINDOW_LOG: u32 = 20;
/// Bounds the column bytes of one record: its fields with their sizes and dictionary indexes.
const MAX_COLUMN_BYTES_PER_RECORD: usize = MAX_RECORD_BYTES + 32;
/// Bounds what [`build_columns`] adds to a record: two dictionary indexes, two field sizes and a kind.
pub(crate) const MAX_COLUMN_OVERHEAD_BYTES: usize = 13;
/// A key header has two bits for the kind. This value stands for itself and all greater ones, and
/// the kind then precedes the key's trailer.
const ESCAPE_KIND: u8 = 3;
/// A column of at least this size ends its zstd block, so the next one gets its own entropy code.
const MIN_BLOCK_BYTES: usize = 64;
pub(crate) const COLUMN_COUNT: usize = 9;
/// A dictionary starts with room for at most this many fields.
const MAX_RESERVED_FIELD_COUNT: usize = 4096;

/// Writes each distinct field once, and its distance from the end of the dictionary for a repetition.
#[derive(Default)]
struct DictionaryWriter<'a> {
    indexes: HashMap<&'a [u8], u64>,
    /// The previous field and its index.
    previous: Option<(&'a [u8], u64)>,
    index_column: Vec<u8>,
    field_column: Vec<u8>,
}

impl<'a> DictionaryWriter<'a> {
    fn with_capacity(record_count: usize) -> Self {
        let mut writer = Self::default();
        writer
            .indexes
            .reserve(record_count.min(MAX_RESERVED_FIELD_COUNT));
        writer.index_column.reserve(2 * record_count);
        writer
    }

    #[inline(always)]
    fn write_field(&mut self, field: &'a [u8]) {
        let next_index = self.indexes.len() as u64 + 1;
        let index = match self.previous {
            Some((previous, index)) if previous == field => index,
            _ => *self.indexes.entry(field).or_insert(next_index),
        };
        self.previous = Some((field, index));
        // The distance from the newest field is small for runs; 0 introduces a new field.
        write_integer(&mut self.index_column, next_index - index);
        if index == next_index {
            self.field_column.push(field.len() as u8);
            self.field_column.extend_from_slice(field);
        }
    }
}

pub(crate) trait Column {
    fn read_bytes(&mut self, size: usize) -> Result<&[u8]>;

    #[inline(always)]
    fn read_byte(&mut self) -> Result<u8> {
        Ok(self.read_bytes(1)?[0])
    }
}

impl Column for &mut Reader<'_> {
    #[inline(always)]
    fn read_bytes(&mut self, size: usize) -> Result<&[u8]> {
        Reader::read_bytes(self, size)
    }
}

pub(crate) trait Dictionary {
    fn read_field(&mut self) -> Result<&[u8]>;
}

struct DictionaryReader<'a, 'b> {
    fields: Vec<&'a [u8]>,
    index_column: &'b mut Reader<'a>,
    field_column: &'b mut Reader<'a>,
}

impl<'a, 'b> DictionaryReader<'a, 'b> {
    fn new(index_column: &'b mut Reader<'a>, field_column: &'b mut Reader<'a>) -> Self {
        Self {
            fields: Vec::new(),
            index_column,
            field_column,
        }
    }
}

impl Dictionary for DictionaryReader<'_, '_> {
    fn read_field(&mut self) -> Result<&[u8]> {
        let distance = self
            .index_column
            .read_limited_integer("dictionary distance", self.fields.len())?;
        if distance == 0 {
            let size = self.field_column.read_byte()?;
            self.fields.push(self.field_column.read_bytes(size.into())?);
        }
        Ok(self.fields[self.fields.len() - distance.max(1)])
    }
}

/// Returns the offset of a key's *trailer*: a candidate's prefix length and origin, or else the last byte.
#[inline(always)]
fn get_trailer_offset(kind: u8) -> usize {
    let is_candidate = matches!(kind, IPV4_CANDIDATE_KIND | IPV6_CANDIDATE_KIND);
    KEY_SIZES[usize::from(kind)] - if is_candidate { 3 } else { 1 }
}

/// Returns how many leading bytes of a key of `kind` are stored in the key column. The trailer of an
/// entry's key starts with its prefix length, which implies the trailing zeros.
#[inline(always)]
fn get_significant_size(kind: u8, first_trailer_byte: u8) -> usize {
    let max_size = get_trailer_offset(kind);
    if is_entry_kind(kind) {
        max_size.min(1 + usize::from(first_trailer_byte).div_ceil(8))
    } else {
        max_size
    }
}

/// Faster than `extend_from_slice` for the usual 0 to 3 bytes.
#[inline(always)]
fn push_bytes(column: &mut Vec<u8>, bytes: &[u8]) {
    bytes.iter().for_each(|byte| column.push(*byte));
}

fn build_columns<'a>(
    records: impl Iterator<Item = EncodedRecord<'a>>,
    record_count: usize,
) -> [Vec<u8>; COLUMN_COUNT] {
    let [
        mut key_headers,
        mut key_trailers,
        mut keys,
        mut suffix_sizes,
        mut suffixes,
    ] = [(); 5].map(|()| Vec::with_capacity(2 * record_count));
    let [mut integers, mut next_hops] = [record_count; 2].map(DictionaryWriter::with_capacity);
    let mut previous_key: &[u8] = &[];
    let mut padded_key;
    for record in records {
        let key = record.get_key();
        if previous_key.len() < key.len() {
            padded_key = Key::from_bytes(previous_key);
            previous_key = &padded_key.0;
        }
        let kind = record.get_kind();
        let trailer = &key[get_trailer_offset(kind)..];
        let significant = &key[1..get_significant_size(kind, trailer[0])];
        let common_size = count_common_bytes(significant, &previous_key[1..]);
        key_headers.push(kind.min(ESCAPE_KIND) << 6 | common_size as u8);
        if kind >= ESCAPE_KIND {
            key_trailers.push(kind);
        }
        push_bytes(&mut key_trailers, trailer);
        if let Some((first, rest)) = significant[common_size..].split_first() {
            keys.push(first.wrapping_sub(previous_key[1 + common_size]));
            push_bytes(&mut keys, rest);
        }
        previous_key = key;

        let [integer_field, next_hop_field, suffix] = record.split_value();
        integers.write_field(integer_field);
        next_hops.write_field(next_hop_field);
        suffix_sizes.push(suffix.len() as u8);
        push_bytes(&mut suffixes, suffix);
    }
    [
        key_headers,
        key_trailers,
        keys,
        integers.index_column,
        integers.field_column,
        next_hops.index_column,
        next_hops.field_column,
        suffix_sizes,
        suffixes,
    ]
}

/// Reverses [`build_columns`]. The caller validates the records.
pub(crate) struct RecordDecoder<C, D> {
    columns: [C; 5],
    dictionaries: [D; 2],
    previous_key: Key,
}

impl<C: Column, D: Dictionary> RecordDecoder<C, D> {
    pub fn new(columns: [C; COLUMN_COUNT], open_dictionary: impl Fn(C, C) -> D) -> Self {
        let [
            key_headers,
            key_trailers,
            keys,
            integer_indexes,
            integer_fields,
            next_hop_indexes,
            next_hop_fields,
            suffix_sizes,
            suffixes,
        ] = columns;
        Self {
            columns: [key_headers, key_trailers, keys, suffix_sizes, suffixes],
            dictionaries: [
                open_dictionary(integer_indexes, integer_fields),
                open_dictionary(next_hop_indexes, next_hop_fields),
            ],
            previous_key: Key::MIN,
        }
    }

    /// Appends the next `record_count` records to `output`, which may reach `max_bytes`.
    pub fn append_records(
        &mut self,
        mut output: Vec<u8>,
        record_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<u8>> {
        let [key_headers, key_trailers, keys, suffix_sizes, suffixes] = &mut self.columns;
        let [integers, next_hops] = &mut self.dictionaries;
        for _ in 0..record_count {
            let key_header = key_headers.read_byte()?;
            let mut kind = key_header >> 6;
            if kind == ESCAPE_KIND {
                kind = key_trailers.read_byte()?;
                let is_valid = (ESCAPE_KIND..=MAX_KIND).contains(&kind);
                check_encoding(is_valid, "escaped key kind", kind.into(), "3 to 8")?;
            }
            let trailer_range = get_trailer_offset(kind)..KEY_SIZES[usize::from(kind)];
            let trailer = key_trailers.read_bytes(trailer_range.len())?;
            let significant_size = get_significant_size(kind, trailer[0]);
            let common_size = check_limit(
                "common key size",
                (key_header & 63).into(),
                significant_size - 1,
            )?;
            let mut key = self.previous_key;
            key.0[0] = kind;
            if let Some((first, rest)) = key.0[1 + common_size..significant_size].split_first_mut()
            {
                *first = first.wrapping_add(keys.read_byte()?);
                rest.copy_from_slice(keys.read_bytes(rest.len())?);
            }
            key.0[significant_size..].fill(0);
            match *trailer {
                [last_byte] => key.0[trailer_range.start] = last_byte,
                _ => key.0[trailer_range].copy_from_slice(trailer),
            }
            self.previous_key = key;

            let suffix = suffixes.read_bytes(suffix_sizes.read_byte()?.into())?;
            let fields = [
                key.get_bytes(),
                integers.read_field()?,
                next_hops.read_field()?,
                suffix,
            ];
            let size = 1 + fields.iter().map(|field| field.len() as u64).sum::<u64>();
            check_size(output.len() + size as usize, max_bytes)?;
            output.push(check_limit("record size", size, MAX_RECORD_BYTES)? as u8);
            fields
                .iter()
                .for_each(|field| output.extend_from_slice(field));
        }
        Ok(output)
    }
}

fn compress_columns(output: Vec<u8>, columns: &[Vec<u8>]) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
    encoder.set_pledged_src_size(Some(columns.iter().map(|column| column.len() as u64).sum()))?;
    encoder.window_log(MAX_WINDOW_LOG)?;
    for column in columns {
        encoder.write_all(column)?;
        if column.len() >= MIN_BLOCK_BYTES {
            encoder.flush()?;
        }
    }
    encoder.finish()
}

pub(crate) fn open_frame<R: BufRead>(frame: R) -> io::Result<impl Read> {
    let mut decoder = zstd::Decoder::with_buffer(frame)?.single_frame();
    decoder.window_log_max(MAX_WINDOW_LOG)?;
    Ok(decoder)
}

pub(crate) fn convert_io_error(error: io::Error) -> Error {
    Error::Decompression {
        reason: error.to_string(),
    }
}

fn decompress_frame(frame: &mut &[u8], max_size: u64) -> io::Result<Vec<u8>> {
    let decoder = open_frame(frame)?;
    let mut output = Vec::new();
    decoder.take(max_size).read_to_end(&mut output)?;
    Ok(output)
}

pub(crate) fn compress_records<'a>(
    records: impl Iterator<Item = EncodedRecord<'a>>,
    record_count: usize,
) -> Vec<u8> {
    let mut output = vec![FORMAT_VERSION];
    write_integer(&mut output, record_count as u64);
    if record_count == 0 {
        return output;
    }
    let columns = build_columns(records, record_count);
    columns
        .iter()
        .for_each(|column| write_integer(&mut output, column.len() as u64));
    compress_columns(output, &columns).expect("compression into memory does not fail")
}

fn check_size(size: usize, max_bytes: usize) -> Result<()> {
    if size > max_bytes {
        return Err(Error::DeltaTooLarge { max_bytes });
    }
    Ok(())
}

/// Returns `record_count` and the size of each column, and leaves `reader` at the zstd frame.
pub(crate) fn read_header(
    reader: &mut Reader,
    max_record_count: usize,
) -> Result<(usize, [usize; COLUMN_COUNT])> {
    reader.read_format_version("delta", FORMAT_VERSION)?;
    let record_count = reader.read_limited_integer("delta record_count", max_record_count)?;
    let mut max_size = record_count.saturating_mul(MAX_COLUMN_BYTES_PER_RECORD);
    let mut column_sizes = [0; COLUMN_COUNT];
    for size in column_sizes.iter_mut().filter(|_| record_count > 0) {
        *size = reader.read_limited_integer("delta column size", max_size)?;
        max_size -= *size;
    }
    Ok((record_count, column_sizes))
}

/// Returns the concatenated records of an encoded delta. The caller validates them.
pub(crate) fn decompress_records(
    bytes: &[u8],
    max_record_count: usize,
    max_bytes: usize,
) -> Result<Vec<u8>> {
    let mut reader = Reader(bytes);
    let (record_count, column_sizes) = read_header(&mut reader, max_record_count)?;
    if record_count == 0 {
        return reader.check_end().map(|()| Vec::new());
    }
    let total_size = column_sizes.iter().sum();
    check_size(total_size, max_bytes)?;
    // One more byte than expected reveals a frame that is too long.
    let content = decompress_frame(&mut reader.0, (total_size as u64).saturating_add(1))
        .map_err(convert_io_error)?;
    let mut content = Reader(&content);
    let mut columns = [const { Reader(&[]) }; COLUMN_COUNT];
    for (column, size) in columns.iter_mut().zip(column_sizes) {
        column.0 = content.read_bytes(size)?;
    }
    content.check_end()?;
    reader.check_end()?;
    let records = RecordDecoder::new(columns.each_mut(), DictionaryReader::new).append_records(
        Vec::new(),
        record_count,
        max_bytes,
    )?;
    columns.iter().try_for_each(Reader::check_end)?;
    Ok(records)
}
