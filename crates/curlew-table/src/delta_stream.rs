//! Decodes a delta in parts. Only its dictionaries stay in memory.

use std::io::{self, BufReader, Read, Take};

use indexmap::IndexSet;

use crate::compression::{
    Column, Dictionary, RecordDecoder, convert_io_error, open_frame, read_header,
};
use crate::encoding::{EncodedRecords, Reader, check_encoding, get_integer_size, validate_records};
use crate::{Delta, Result};

const PART_RECORD_COUNT: usize = 4096;

struct ColumnStream<'a> {
    input: Take<BufReader<Box<dyn Read + 'a>>>,
    buffer: Vec<u8>,
}

impl Column for &mut ColumnStream<'_> {
    fn read_bytes(&mut self, size: usize) -> Result<&[u8]> {
        self.buffer.resize(size, 0);
        (self.input.read_exact(&mut self.buffer)).map_err(convert_io_error)?;
        Ok(&self.buffer)
    }
}

struct DictionaryStream<C> {
    fields: IndexSet<Box<[u8]>>,
    index_column: C,
    field_column: C,
}

impl<C: Column> Dictionary for DictionaryStream<C> {
    fn read_field(&mut self) -> Result<&[u8]> {
        let mut integer = [self.index_column.read_byte()?; 9];
        let size = get_integer_size(integer[0]);
        integer[1..size].copy_from_slice(self.index_column.read_bytes(size - 1)?);
        let distance =
            Reader(&integer).read_limited_integer("dictionary distance", self.fields.len())?;
        if distance == 0 {
            let size = self.field_column.read_byte()?;
            // Only repeated fields could fill memory without taking space in the input.
            let (index, is_new) =
                (self.fields).insert_full(self.field_column.read_bytes(size.into())?.into());
            check_encoding(
                is_new,
                "index of a repeated field",
                index,
                "distinct fields",
            )?;
        }
        Ok(&self.fields[self.fields.len() - distance.max(1)])
    }
}

pub(crate) struct DeltaStream<'a> {
    record_count: usize,
    columns: Vec<ColumnStream<'a>>,
}

impl<'a> DeltaStream<'a> {
    pub fn open(bytes: &'a [u8], max_record_count: usize) -> Result<Self> {
        let mut reader = Reader(bytes);
        let (record_count, column_sizes) = read_header(&mut reader, max_record_count)?;
        let mut offset = 0;
        let open_column = |size: usize| {
            let mut decoder: Box<dyn Read> = Box::new(open_frame(reader.0)?);
            io::copy(&mut decoder.by_ref().take(offset), &mut io::sink())?;
            offset += size as u64;
            Ok(ColumnStream {
                input: BufReader::new(decoder).take(size as u64),
                buffer: Vec::new(),
            })
        };
        let columns = io::Result::from_iter(column_sizes.into_iter().map(open_column))
            .map_err(convert_io_error)?;
        Ok(Self {
            record_count,
            columns,
        })
    }

    /// Returns the valid parts in key order. The caller must stop at an error.
    pub fn iter_parts(&mut self) -> impl Iterator<Item = Result<Delta>> {
        let columns = self
            .columns
            .first_chunk_mut()
            .expect("all columns are open");
        let mut decoder = RecordDecoder::new(columns.each_mut(), |index_column, field_column| {
            DictionaryStream {
                fields: IndexSet::new(),
                index_column,
                field_column,
            }
        });
        let (record_count, mut last_record) = (self.record_count, Vec::new());
        (0..record_count)
            .step_by(PART_RECORD_COUNT)
            .map(move |index| {
                let part_count = PART_RECORD_COUNT.min(record_count - index);
                let bytes = decoder.append_records(
                    std::mem::take(&mut last_record),
                    part_count,
                    usize::MAX,
                )?;
                validate_records(&bytes)?;
                last_record.extend(
                    EncodedRecords(&bytes)
                        .last()
                        .into_iter()
                        .flat_map(|record| record.0),
                );
                Ok(Delta::from_sorted(
                    EncodedRecords(&bytes).skip(usize::from(index > 0)),
                ))
            })
    }

    pub fn check_end(&self) -> Result<()> {
        let byte_count = self
            .columns
            .iter()
            .map(|column| column.input.limit() as usize)
            .sum();
        check_encoding(byte_count == 0, "trailing_byte_count", byte_count, "0")
    }
}
